// A simulated fleet whose market actions the test makes itself. Promises 2 and 4 are checked at each step.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <utility>

#include "cluster/core/messages.pb.h"
#include "tools/sim/faults/fleet.h"
#include "tools/sim/faults/promise_checker.h"
#include "tools/sim/faults/random_policy.h"

namespace memtide {

// Each server starts with two tenants, "first" and "second".
inline constexpr TenantId kFirst = 1;
inline constexpr TenantId kSecond = 2;
inline constexpr uint32_t kSizePages = 40;
inline constexpr uint32_t kFloorPages = 10;

// By default, it serves requests from the first tenant.
class ScriptedPolicy : public sim::InactivePolicy {
 public:
  TimePoint plan_trades(Market& market) override {
    market_ = &market;
    return TimePoint::max();
  }
  RequestAnswer answer_request(const PageRequest&, const MarketView&) override { return answer; }
  void on_request_outcome(const RequestOutcome& outcome, TimePoint) override { outcomes.push_back(outcome); }
  std::string get_bid(TenantId, Incarnation, const MarketView&) override { return bid; }
  Supply get_supply(const MarketView&) override { return supply; }

  Market& get_market() { return *market_; }

  RequestAnswer answer{.donations = {{kFirst, kUnlimitedPages}}};
  std::vector<RequestOutcome> outcomes;
  std::string bid;
  Supply supply{.idle_pages = 1, .lendable_pages = 1};

 private:
  Market* market_ = nullptr;
};

class ScriptedFleetTest : public testing::Test {
 protected:
  explicit ScriptedFleetTest(const sim::CacheTiming& timing = {}) : cache_timing(timing) {}

  static sim::ServerOptions make_server_options() {
    return {
        .settings = {.seeds = {sim::get_server_address(0)},
                     .tenants = {{.name = "first", .size_pages = kSizePages, .floor_pages = kFloorPages},
                                 {.name = "second", .size_pages = kSizePages, .floor_pages = kFloorPages}}}};
  }

  void start_servers(size_t count, const sim::ServerOptions& options = make_server_options()) {
    for (; count > 0; --count) {
      fleet.start_server(fleet.add_server(options));
    }
  }

  void run_for(Duration duration) { fleet.get_events().run_for(duration); }
  void run_step(size_t server, sim::ServerProcess::Step step) {
    fleet.get_process(server)->run_step(std::move(step));
  }

  // Makes one market action, and returns its result. No simulated time passes.
  uint32_t run_action(size_t server, const std::function<uint32_t(Market&)>& action) {
    uint32_t page_count = 0;
    run_step(server, [&](Tracker& tracker, TimePoint now) {
      tracker.run_tick(now);
      page_count = action(policies.at(server)->get_market());
      tracker.run_tick(now);
    });
    return page_count;
  }

  // The first tenant of `borrower` requests pages, and the grant has time to arrive.
  uint32_t borrow_pages(size_t borrower, size_t lender, uint32_t page_count) {
    const uint32_t accepted = run_action(borrower, [&](Market& market) {
      return market.request_pages(kFirst, get_incarnation(lender), page_count, "bid", {.text = "test"});
    });
    run_for(std::chrono::milliseconds(10));
    return accepted;
  }

  // The first tenant of server 0 recalls pages from the first tenant of `borrower`.
  uint32_t recall_pages(size_t borrower, uint32_t page_count, Duration notice = {}) {
    return run_action(0, [&](Market& market) {
      return market.recall_pages({get_incarnation(borrower), kFirst}, page_count, kFirst, notice, {});
    });
  }

  void reload_server(size_t server, const std::function<void(TrackerSettings&)>& change) {
    TrackerSettings settings = fleet.get_server_options(server).settings;
    change(settings);
    fleet.reload_server(server, settings);
  }

  void isolate_server(size_t server) {
    for (size_t peer = 0; peer < fleet.get_server_count(); ++peer) {
      fleet.get_network().block_link(server, peer);
      fleet.get_network().block_link(peer, server);
    }
  }

  Incarnation get_incarnation(size_t server) const {
    return fleet.get_process(server)->get_node().incarnation;
  }
  StatusSnapshot get_status(size_t server) const {
    return fleet.get_process(server)->get_tracker().get_status(fleet.get_process(server)->get_local_time());
  }
  const sim::ModelCache& get_cache(size_t server, TenantId tenant = kFirst) const {
    return fleet.get_process(server)->get_tenants().at(tenant).cache;
  }
  void expect_exact_ownership() const { EXPECT_NO_THROW(sim::PromiseChecker::check_exact_ownership(fleet)); }

  std::map<size_t, ScriptedPolicy*> policies;
  bool checks_steps = true;
  bool delivers_gossip = true;
  // A control message is lost if this returns false.
  std::function<bool(const wire::Control&)> filter_control = [](const auto&) { return true; };
  sim::PromiseChecker checker;
  const sim::CacheTiming cache_timing;
  sim::Fleet fleet{{.seed = 1,
                    .make_policy =
                        [this](size_t server, uint64_t) {
                          auto policy = std::make_unique<ScriptedPolicy>();
                          policies[server] = policy.get();
                          return policy;
                        },
                    .cache_timing = cache_timing,
                    .after_step =
                        [this](size_t server) {
                          if (checks_steps) {
                            checker.check_step(fleet, server);
                          }
                        },
                    .filter_message =
                        [this](size_t, size_t, const std::string& bytes, bool is_gossip) {
                          wire::Control message;
                          return is_gossip ? delivers_gossip
                                           : message.ParseFromString(bytes) && filter_control(message);
                        }}};
};

}  // namespace memtide
