#include "tools/sim/faults/fault_scenario.h"

#include "base/hash.h"
#include "market/auction/market_policy.h"
#include "tools/sim/faults/fault_injector.h"
#include "tools/sim/faults/promise_checker.h"
#include "tools/sim/faults/random_policy.h"
#include "tools/sim/faults/synthetic_workload.h"
#include "tools/sim/faults/tenant_mover.h"
#include "tools/sim/faults/violation.h"

namespace memtide::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecoveryLimit = 10s;
// Records can agree only between trades, so trading stops this long before the check at the latest. The
// longest notice of the random policy fits into it.
constexpr Duration kSettlingTime = 2500ms;
constexpr Duration kRecoveryResolution = 100ms;
// A member that crashes just before the faults end is probed, suspected and removed within this time.
constexpr Duration kMembershipLimit = 20s;

// Passes decisions through until `is_trading` becomes false.
class SwitchedPolicy : public MarketPolicy {
 public:
  SwitchedPolicy(std::unique_ptr<MarketPolicy> policy, const bool& is_trading)
      : policy_(std::move(policy)), is_trading_(is_trading) {}

  void on_tenant_report(TenantId tenant, const TenantReport& report, TimePoint now) override {
    policy_->on_tenant_report(tenant, report, now);
  }
  void on_request_outcome(const RequestOutcome& outcome, TimePoint now) override {
    policy_->on_request_outcome(outcome, now);
  }
  void on_leases_changed(Incarnation borrower, std::span<const LentLease> leases) override {
    policy_->on_leases_changed(borrower, leases);
  }
  TimePoint plan_trades(Market& market) override {
    return is_trading_ ? policy_->plan_trades(market) : TimePoint::max();
  }
  RequestAnswer answer_request(const PageRequest& request, const MarketView& view) override {
    return is_trading_ ? policy_->answer_request(request, view) : RequestAnswer{};
  }
  RequestAnswer find_idle_pages(uint32_t page_count, const MarketView& view) override {
    return policy_->find_idle_pages(page_count, view);
  }
  std::string get_bid(TenantId tenant, Incarnation lender, const MarketView& view) override {
    return policy_->get_bid(tenant, lender, view);
  }
  Supply get_supply(const MarketView& view) override { return policy_->get_supply(view); }
  TenantPrices get_prices(TenantId tenant) const override { return policy_->get_prices(tenant); }
  std::string save_state() const override { return policy_->save_state(); }
  Result<> restore_state(std::string_view bytes) override { return policy_->restore_state(bytes); }

 private:
  std::unique_ptr<MarketPolicy> policy_;
  const bool& is_trading_;
};

class FaultScenario {
 public:
  explicit FaultScenario(const ScenarioOptions& options)
      : options_(options),
        fleet_(make_fleet_options()),
        injector_(fleet_, [this](const std::string& text) { trace_event(text); }),
        mover_(fleet_, [this](const std::string& text) { trace_event(text); }) {}

  ScenarioResult run_scenario() {
    try {
      inject_faults();
      await_recovery();
      fleet_.get_events().run_for(kMembershipLimit - kRecoveryLimit);
      check_membership();
      PromiseChecker::check_exact_ownership(fleet_);
    } catch (const std::exception& error) {
      result_.violation = add_timestamp(error.what());
    }
    result_.fault_counts = injector_.get_fault_counts();
    count_events();
    return result_;
  }

 private:
  std::unique_ptr<MarketPolicy> make_policy(uint64_t seed) const {
    return std::make_unique<SwitchedPolicy>(
        options_.policy == PolicyKind::kRandom ? make_random_policy(seed) : make_market_policy(seed),
        is_trading_);
  }

  // It draws no random number of the fleet, so upgrades must not change the messages of a run.
  void upgrade_at_random(ServerProcess& process) {
    const uint64_t bits = hash_integer(step_count_, options_.seed);
    if (static_cast<double>(bits) >= options_.upgrade_rate * 0x1p64) return;
    process.upgrade_tracker(make_policy(bits));
    ++result_.upgrade_count;
  }

  FleetOptions make_fleet_options() {
    Random random(~options_.seed);
    return {.seed = options_.seed,
            .make_policy = [this](size_t, uint64_t seed) { return make_policy(seed); },
            .cache_timing = {.max_delay = random.draw_boolean(0.5) ? 1ms : 60ms,
                             .max_batch_pages = random.draw_integer(8, 32)},
            .after_step =
                [this](size_t server) {
                  ++step_count_;
                  upgrade_at_random(*fleet_.get_process(server));
                  trace_trades(*fleet_.get_process(server));
                  checker_.check_step(fleet_, server);
                },
            .filter_message =
                [this](size_t, size_t to, const std::string& bytes, bool) {
                  result_.message_digest = hash_bytes(bytes, result_.message_digest + to);
                  return true;
                }};
  }

  void inject_faults() {
    Random& random = fleet_.get_random();
    for (uint32_t count = random.draw_integer(4, 7); count > 0; --count) {
      fleet_.start_server(fleet_.add_server(draw_server_options(random)));
    }
    if (options_.policy == PolicyKind::kProduction) {
      workload_.emplace(fleet_);
    }
    const Duration max_gap = random.draw_duration(300ms, 3s);
    EventQueue& events = fleet_.get_events();
    while (events.get_time().time_since_epoch() < options_.fault_duration) {
      events.run_for(random.draw_duration({}, max_gap));
      injector_.inject_random_fault();
      if (options_.moves_tenants) mover_.start_random_move();
    }
    mover_.end_moves();
    injector_.heal_faults();
  }

  // Half of the runs keep trading, which must not delay recovery. The others measure its time.
  void await_recovery() {
    const Duration trading_time = fleet_.get_random().draw_boolean(0.5) ? kRecoveryLimit - kSettlingTime : 0s;
    fleet_.get_events().run_for(trading_time);
    is_trading_ = false;
    for (Duration elapsed = trading_time; elapsed < kRecoveryLimit; elapsed += kRecoveryResolution) {
      if (trading_time == 0s && !is_ownership_exact()) {
        result_.recovery_time = elapsed + kRecoveryResolution;
      }
      fleet_.get_events().run_for(kRecoveryResolution);
    }
    PromiseChecker::check_exact_ownership(fleet_);
  }

  bool is_ownership_exact() const {
    try {
      PromiseChecker::check_exact_ownership(fleet_);
      return true;
    } catch (const Violation&) {
      return false;
    }
  }

  // No dead incarnation is a member. While a seed is running, all running servers are members everywhere.
  void check_membership() const {
    std::set<Incarnation> running;
    for (const ServerProcess* process : list_processes()) {
      running.insert(process->get_node().incarnation);
    }
    for (const ServerProcess* process : list_processes()) {
      std::vector<MemberSnapshot> members = process->get_tracker().get_members();
      std::erase_if(members, std::not_fn(&MemberSnapshot::is_member));
      const auto is_running = [&](const auto& member) { return running.contains(member.node.incarnation); };
      require_condition(std::ranges::all_of(members, is_running) &&
                            (members.size() == running.size() || injector_.are_seeds_lost()),
                        "membership: {} lists {} members, which are not the {} running servers",
                        process->get_node().name, members.size(), running.size());
    }
  }

  std::vector<const ServerProcess*> list_processes() const {
    std::vector<const ServerProcess*> processes;
    for (size_t server = 0; server < fleet_.get_server_count(); ++server) {
      if (const ServerProcess* process = fleet_.get_process(server)) {
        processes.push_back(process);
      }
    }
    return processes;
  }

  // The counters of the incarnations that are running at the end.
  void count_events() {
    auto& counts = result_.event_counts;
    counts["checked steps"] = step_count_;
    for (const ServerProcess* process : list_processes()) {
      const TrackerCounters counters = process->get_tracker().get_status(process->get_local_time()).counters;
      counts["pages transferred"] += counters.transferred_pages;
      counts["pages granted"] += counters.granted_pages;
      counts["pages recalled"] += counters.recalled_pages;
      counts["pages returned"] += counters.returned_pages;
      counts["pages expired"] += counters.expired_pages;
      counts["replica pages revoked"] += counters.revoked_replica_pages;
      counts["replica pages promoted"] += counters.promoted_pages;
      counts["reconciliations"] += counters.reconciliations;
      if (!options_.moves_tenants) continue;
      counts["pages transferred to a new home"] += counters.moved_pages;
      counts["pages adopted"] += process->get_adopted_page_count();
    }
  }

  std::string add_timestamp(const std::string& text) {
    return fmt::format("{:.6f} s: {}", to_seconds(fleet_.get_events().get_time().time_since_epoch()), text);
  }

  void trace_event(const std::string& text) {
    if (options_.trace) {
      options_.trace(add_timestamp(text));
    }
  }

  void trace_trades(const ServerProcess& process) {
    if (!options_.trace) {
      return;
    }
    uint64_t& traced_sequence = traced_sequences_[process.get_node().incarnation];
    for (const Trade& trade : process.get_tracker().get_recent_trades()) {
      if (trade.sequence > traced_sequence) {
        traced_sequence = trade.sequence;
        trace_event(fmt::format("{}: {} pages from {}/{} to {}/{} {}", process.get_node().name,
                                trade.page_count, trade.from_node, trade.from_tenant, trade.to_node,
                                trade.to_tenant, trade.reason.text));
      }
    }
  }

  const ScenarioOptions& options_;
  bool is_trading_ = true;
  Fleet fleet_;
  FaultInjector injector_;
  TenantMover mover_;
  PromiseChecker checker_;
  std::optional<SyntheticWorkload> workload_;
  uint64_t step_count_ = 0;
  std::map<Incarnation, uint64_t> traced_sequences_;
  ScenarioResult result_;
};

}  // namespace

ScenarioResult run_fault_scenario(const ScenarioOptions& options) {
  return FaultScenario(options).run_scenario();
}

}  // namespace memtide::sim
