#include "tools/sim/scale/tracker_fleet.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <barrier>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "base/hash.h"
#include "cluster/tracker/tracker.h"
#include "market/auction/market_policy.h"

namespace memtide::sim::scale {
namespace {

constexpr uint64_t kStepsPerSecond = 50;
constexpr uint32_t kSeedCount = 3;
// A server reports at most this often.
constexpr double kMinReportSeconds = 0.1;
constexpr uint64_t kStepsPerLinkCheck = kStepsPerSecond / 2;
// Reads queue at a link that is utilized more than this.
constexpr double kFullUtilization = 0.9;
// Beyond this, borrowers shed enough reads to find the lender slow.
constexpr double kSlowUtilization = 1.05;

// An offer is known to all once it has had this many idle pages for this many seconds.
constexpr uint32_t kKnownOfferPages = 8;
constexpr uint32_t kKnownOfferSeconds = 4;

struct Message {
  uint32_t destination = 0;
  bool is_gossip = false;
  std::string bytes;
};

// The host name is the server's index.
std::string format_address(uint32_t server_index) { return fmt::format("{}:1", server_index); }

void require_success(const Result<>& result) {
  if (!result) throw std::logic_error(result.error());
}

class ScaleServer {
 public:
  ScaleServer(const FleetModel& model, uint32_t index, const FleetOptions& options);

  void run_step(double seconds);
  // Called after each whole second.
  void sample_counters(double seconds);
  bool has_known_idle_offer() const { return idle_offer_seconds_ >= kKnownOfferSeconds; }
  void settle_lost_items(bool had_idle_offer) {
    for (auto& [id, tenant] : tenants_) tenant->settle_lost_items(had_idle_offer);
  }
  void collect_remote_reads(std::map<Incarnation, RemoteReads>& reads_by_lender);
  // The `reads` of this server's borrowers count as misses beyond `capacity_bytes`. Returns the link's
  // utilization.
  double apply_link_limit(const RemoteReads& reads, double capacity_bytes);
  void report_lender_event(Incarnation lender, LenderEvent event);
  void add_to_result(RunResult& result);
  Incarnation get_incarnation() const { return incarnation_; }

  std::vector<Message> inbox;
  std::vector<Message> outbox;

 private:
  // Calls the tracker, and counts the time spent in it.
  template <typename Function>
  void run_timed(Function function) {
    const TimePoint start = Clock::now();
    function();
    if (seconds_ >= model_.measure_start_seconds) result_.tracker_seconds += to_seconds(Clock::now() - start);
  }
  TimePoint get_time() const { return to_time_point(seconds_); }
  TenantModel& get_advanced_tenant(TenantId id);
  void tick_tracker();
  void apply_effects();

  void apply_effect(effect::SendControl& send) { send_message(send.address, false, std::move(send.bytes)); }
  void apply_effect(effect::SendGossip& send) { send_message(send.address, true, std::move(send.bytes)); }
  void apply_effect(effect::StartTenant& start);
  void apply_effect(effect::AddLocalPages& add) {
    get_advanced_tenant(add.tenant).add_local_pages(add.pages);
  }
  void apply_effect(effect::SetTargetPageCount& target);
  void apply_effect(effect::AddRemotePages& add) {
    get_advanced_tenant(add.tenant).add_remote_pages(add.lender, add.pages);
  }
  void apply_effect(effect::ReleaseRemotePages& release);
  void apply_effect(effect::AddReplicaPages& add) {
    tenants_.at(add.tenant)->get_replicas().add_pages(add.lender, add.pages);
  }
  void apply_effect(effect::PromoteReplicaPages& promotion) {
    TenantModel& tenant = get_advanced_tenant(promotion.tenant);
    tenant.add_remote_pages(promotion.lender,
                            tenant.get_replicas().remove_pages(promotion.lender, promotion.pages));
  }
  void apply_effect(effect::LimitReplicaPages& limit) {
    tenants_.at(limit.tenant)->get_replicas().limit_pages(limit.max_page_count);
  }
  void apply_effect(effect::DropRemotePages& drop) {
    get_advanced_tenant(drop.tenant).drop_remote_pages(drop.lender, drop.pages);
  }
  void apply_effect(auto& /*other*/) {}  // The arena, the page server and the log are not simulated.
  void send_message(const std::string& address, bool is_gossip, std::string bytes) {
    outbox.push_back({static_cast<uint32_t>(std::stoul(address)), is_gossip, std::move(bytes)});
  }

  const FleetModel& model_;
  Incarnation incarnation_ = 0;
  std::unique_ptr<Tracker> tracker_;
  std::map<TenantId, std::unique_ptr<TenantModel>> tenants_;
  std::map<TenantId, size_t> tenant_indexes_;  // In the model.
  uint32_t idle_offer_seconds_ = 0;
  double seconds_ = 0;
  double report_seconds_ = 0;
  TrackerCounters counters_;  // At the last sample.
  RunResult result_;
};

ScaleServer::ScaleServer(const FleetModel& model, uint32_t index, const FleetOptions& options)
    : model_(model) {
  TrackerSettings settings{options.mode};
  for (uint32_t seed = 0; seed < kSeedCount; ++seed)
    settings.seeds.push_back(format_address(seed % model.server_count));
  uint64_t random_seed = 0;
  uint32_t page_count = 0;
  for (size_t tenant_index = 0; tenant_index < model.tenants.size(); ++tenant_index) {
    const FleetModel::Tenant& tenant = model.tenants[tenant_index];
    if (tenant.server_index != index) continue;
    settings.tenants.emplace_back(tenant.settings).name = std::to_string(tenant_index);
    random_seed = tenant.seed;
    page_count += tenant.settings.size_pages;
  }
  const NodeIdentity node{.incarnation = hash_integer(index, random_seed) | 1,
                          .name = std::to_string(index),
                          .peer_address = format_address(index),
                          .admin_address = format_address(index),
                          .page_bytes = model.page_bytes};
  incarnation_ = node.incarnation;
  tracker_ = std::make_unique<Tracker>(TrackerOptions{node, page_count, random_seed},
                                       make_market_policy(random_seed, options.market), get_time());
  tracker_->set_replica_lister([this](TenantId tenant, Incarnation first_lender, uint32_t max_page_count) {
    return tenants_.at(tenant)->get_replicas().list_pages(first_lender, max_page_count);
  });
  require_success(tracker_->apply_settings(settings, get_time()));
  apply_effects();
}

void ScaleServer::run_step(double seconds) {
  seconds_ = seconds;
  if (!inbox.empty()) {
    run_timed([&] {
      for (const Message& message : inbox) {
        require_success(message.is_gossip ? tracker_->on_gossip_message(message.bytes, get_time())
                                          : tracker_->on_control_message(message.bytes, get_time()));
      }
    });
    inbox.clear();
    apply_effects();
  }
  const bool needs_report =
      seconds >= report_seconds_ + kMinReportSeconds &&
      std::ranges::any_of(tenants_, [&](const auto& entry) { return entry.second->needs_report(seconds); });
  if (needs_report || tracker_->get_next_tick() <= get_time()) tick_tracker();
}

void ScaleServer::tick_tracker() {
  if (seconds_ >= report_seconds_ + kMinReportSeconds) {
    report_seconds_ = seconds_;
    for (auto& entry : tenants_) {
      entry.second->advance_to(seconds_);
      ModelReplicas& replicas = entry.second->get_replicas();
      for (const auto& [lender, pages] : replicas.take_unused_pages())
        tracker_->on_remote_pages_released(entry.first, lender, pages, get_time());
      run_timed([&] {
        TenantReport report = entry.second->make_report();
        replicas.add_to_report(report);
        tracker_->on_tenant_report(entry.first, report, get_time());
      });
    }
  }
  run_timed([&] { tracker_->run_tick(get_time()); });
  apply_effects();
}

void ScaleServer::sample_counters(double seconds) {
  const StatusSnapshot status = tracker_->get_status(get_time());
  idle_offer_seconds_ = status.supply.idle_pages >= kKnownOfferPages ? idle_offer_seconds_ + 1 : 0;
  const TrackerCounters old = std::exchange(counters_, status.counters);
  if (seconds <= model_.measure_start_seconds) return;
  const auto get_increase = [&](uint64_t TrackerCounters::* counter) {
    return static_cast<double>(counters_.*counter - old.*counter);
  };
  const double request_count = get_increase(&TrackerCounters::requests_received);
  result_.requests += request_count;
  const double replica_request_count = get_increase(&TrackerCounters::replica_requests_received);
  result_.replica_requests += replica_request_count;
  result_.peak_replica_requests = std::max(result_.peak_replica_requests, replica_request_count);
  result_.peak_lender_requests =
      std::max(result_.peak_lender_requests, request_count + replica_request_count);
  result_.remote_pages += status.lent_pages;
  result_.replica_pages += status.replica_pages;
  std::map<std::string_view, uint32_t> largest_leases;
  for (const LeaseSnapshot& lease : status.borrowed)
    largest_leases[lease.tenant] = std::max(largest_leases[lease.tenant], lease.page_count);
  for (const auto& [tenant, page_count] : largest_leases) result_.largest_lease_pages += page_count;
  result_.refused_requests += get_increase(&TrackerCounters::requests_refused);
  result_.messages += get_increase(&TrackerCounters::control_messages_sent) +
                      get_increase(&TrackerCounters::gossip_messages_sent);
}

void ScaleServer::collect_remote_reads(std::map<Incarnation, RemoteReads>& reads_by_lender) {
  for (auto& [id, tenant] : tenants_) tenant->collect_remote_reads(reads_by_lender);
}

double ScaleServer::apply_link_limit(const RemoteReads& reads, double capacity_bytes) {
  const double utilization = reads.bytes / capacity_bytes;
  if (utilization > 1 && seconds_ > model_.measure_start_seconds)
    result_.misses += reads.count * (1 - (1 / utilization));
  return utilization;
}

void ScaleServer::report_lender_event(Incarnation lender, LenderEvent event) {
  tracker_->on_lender_event(lender, event, get_time());
  apply_effects();
}

void ScaleServer::add_to_result(RunResult& result) {
  for (auto& [id, tenant] : tenants_) get_advanced_tenant(id).add_to_result(tenant_indexes_.at(id), result);
  result.misses += result_.misses;
  result.messages += result_.messages;
  result.requests += result_.requests;
  result.replica_requests += result_.replica_requests;
  result.peak_replica_requests = std::max(result.peak_replica_requests, result_.peak_replica_requests);
  result.remote_pages += result_.remote_pages;
  result.replica_pages += result_.replica_pages;
  result.largest_lease_pages += result_.largest_lease_pages;
  result.refused_requests += result_.refused_requests;
  result.peak_lender_requests = std::max(result.peak_lender_requests, result_.peak_lender_requests);
  result.tracker_seconds += result_.tracker_seconds;
}

TenantModel& ScaleServer::get_advanced_tenant(TenantId id) {
  TenantModel& tenant = *tenants_.at(id);
  tenant.advance_to(seconds_);
  return tenant;
}

void ScaleServer::apply_effects() {
  for (std::vector<Effect> effects; !(effects = tracker_->take_effects()).empty();) {
    for (Effect& effect : effects) std::visit([&](auto& alternative) { apply_effect(alternative); }, effect);
  }
}

void ScaleServer::apply_effect(effect::StartTenant& start) {
  const PageFlow flow(model_.measure_start_seconds, model_.end_seconds);
  const size_t index = tenant_indexes_[start.tenant] = std::stoul(start.settings.name);
  tenants_[start.tenant] = model_.tenants[index].make_model(flow);
  tenants_[start.tenant]->add_local_pages(start.pages);
}

void ScaleServer::apply_effect(effect::SetTargetPageCount& target) {
  const auto pages = get_advanced_tenant(target.tenant).set_target_page_count(target.page_count);
  run_timed([&] { tracker_->on_local_pages_released(target.tenant, pages, get_time()); });
}

void ScaleServer::apply_effect(effect::ReleaseRemotePages& release) {
  const auto pages =
      get_advanced_tenant(release.tenant).release_remote_pages(release.lender, release.page_count);
  run_timed([&] { tracker_->on_remote_pages_released(release.tenant, release.lender, pages, get_time()); });
}

void check_links(std::span<const std::unique_ptr<ScaleServer>> servers, uint64_t link_bytes_per_second) {
  const double capacity_bytes =
      static_cast<double>(link_bytes_per_second) * kStepsPerLinkCheck / kStepsPerSecond;
  std::map<Incarnation, RemoteReads> reads_by_lender;
  for (const auto& server : servers) server->collect_remote_reads(reads_by_lender);
  for (const auto& lender : servers) {
    const double utilization =
        lender->apply_link_limit(reads_by_lender[lender->get_incarnation()], capacity_bytes);
    if (utilization <= kFullUtilization) continue;
    for (const auto& server : servers) {
      server->report_lender_event(lender->get_incarnation(), LenderEvent::kCongested);
      if (utilization > kSlowUtilization)
        server->report_lender_event(lender->get_incarnation(), LenderEvent::kSlow);
    }
  }
}

}  // namespace

uint32_t get_default_thread_count() { return std::clamp(std::thread::hardware_concurrency(), 1U, 16U); }

RunResult run_tracker_fleet(const FleetModel& model, const FleetOptions& options) {
  std::vector<std::unique_ptr<ScaleServer>> servers(model.server_count);
  const auto last_step = static_cast<uint64_t>(model.end_seconds * kStepsPerSecond);
  uint64_t step = 0;
  const auto get_seconds = [&] { return static_cast<double>(step) / kStepsPerSecond; };
  std::atomic<uint32_t> next_index = 0;

  std::barrier barrier(options.thread_count, [&]() noexcept {
    if (options.link_bytes_per_second > 0 && step % kStepsPerLinkCheck == 0)
      check_links(servers, options.link_bytes_per_second);
    for (const auto& server : servers) {
      for (Message& message : server->outbox)
        servers[message.destination]->inbox.push_back(std::move(message));
      server->outbox.clear();
    }
    if (step % kStepsPerSecond == 0) {
      const bool has_idle_offer = std::ranges::any_of(servers, &ScaleServer::has_known_idle_offer);
      for (const auto& server : servers) server->settle_lost_items(has_idle_offer);
      options.report_progress(get_seconds());
    }
    ++step;
    next_index = 0;
  });
  const auto run_steps = [&] {
    while (step <= last_step) {
      for (uint32_t index = next_index++; index < servers.size(); index = next_index++) {
        if (step == 0) servers[index] = std::make_unique<ScaleServer>(model, index, options);
        servers[index]->run_step(get_seconds());
        if (step % kStepsPerSecond == 0) servers[index]->sample_counters(get_seconds());
      }
      barrier.arrive_and_wait();
    }
  };
  {
    std::vector<std::jthread> threads(options.thread_count);
    for (std::jthread& thread : threads) thread = std::jthread(run_steps);
  }

  RunResult result;
  result.tenants.resize(model.tenants.size());
  for (const auto& server : servers) server->add_to_result(result);
  return result;
}

}  // namespace memtide::sim::scale
