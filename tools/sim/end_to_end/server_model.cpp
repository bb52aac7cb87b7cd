#include "tools/sim/end_to_end/server_model.h"

#include <utility>

#include "market/auction/market_policy.h"
#include "tools/sim/faults/violation.h"

namespace memtide::sim {
namespace {

// After MaintenanceStatus::kPolling.
constexpr Duration kPollInterval = std::chrono::microseconds(100);
// A timer takes some time even if it is due.
constexpr Duration kTimerDelay = std::chrono::microseconds(10);

}  // namespace

struct ServerModel::Tenant {
  std::unique_ptr<ManagedCache> managed;
  std::unique_ptr<TenantContext> context;
  std::shared_ptr<const AccessPolicy> policy;
  bool is_maintenance_requested = false;
  bool is_maintenance_active = false;  // A step is queued or takes its CPU time.
};

ServerModel::ServerModel(Environment environment, Config config, uint64_t seed)
    : environment_(std::move(environment)),
      config_(std::move(config)),
      random_(seed),
      incarnation_(random_.draw_bits() | 1),
      start_time_(environment_.machine.get_time()),
      machine_(environment_.machine),
      arena_(config_.node.page_bytes, config_.to_pages(config_.get_pool_bytes())),
      fence_(arena_),
      tracker_({.node = make_node_identity(config_.node, incarnation_),
                .max_page_count = arena_.get_max_page_count(),
                .random_seed = seed + 1,
                .lease_term = config_.trading.lease_term,
                .worker_count = config_.node.worker_threads},
               make_market_policy(random_.draw_bits()), start_time_),
      control_plane_(tracker_, *this, start_time_),
      transfer_(std::bind_front(&ServerModel::get_link, this), page_io_settings_, config_.node.page_bytes),
      reader_(machine_, std::bind_front(&ServerModel::get_link, this), page_io_settings_),
      maintenance_threads_(machine_, get_background_thread_count(config_)) {
  page_io_settings_.read_timeout = config_.trading.read_timeout;
  while (workers_.size() < config_.node.worker_threads) workers_.emplace_back(ThreadModel(machine_, 1));
  require_success(tracker_.apply_settings(make_tracker_settings(config_), start_time_));
  finish_step();
}

ServerModel::~ServerModel() = default;

ServerModel::Tenant& ServerModel::get_tenant(const std::string& name) { return *tenants_.at(name); }

const Cache& ServerModel::get_cache(const std::string& tenant_name) {
  return *get_tenant(tenant_name).managed->get_cache();
}

ConnectionModel& ServerModel::open_connection(const std::string& tenant_name,
                                              ConnectionModel::ReplyHandler on_replies) {
  const Tenant& tenant = get_tenant(tenant_name);
  const auto worker_index = static_cast<uint32_t>(connections_.size() % workers_.size());
  Worker& worker = workers_[worker_index];
  return connections_.emplace_back(
      SessionContext{*tenant.context, tenant.policy, worker_index, reader_, worker.batch}, machine_,
      worker.thread, environment_.cpu, std::move(on_replies));
}

void ServerModel::post_tracker_task(std::function<void(Tracker&, TimePoint)> task) {
  post_task([this, deferred = std::move(task)] { deferred(tracker_, get_time()); });
}

void ServerModel::post_task(std::function<void()> task) {
  machine_.schedule_after({}, [this, deferred = std::move(task)] {
    deferred();
    finish_step();
  });
}

void ServerModel::finish_step() {
  control_plane_.execute_effects();
  const TimePoint wake_time = std::max(control_plane_.get_wake_time(), get_time()) + kTimerDelay;
  if (wake_time >= wake_time_) return;
  wake_time_ = wake_time;
  machine_.schedule_after(wake_time - get_time(), [this, wake_time] {
    if (wake_time != wake_time_) return;
    wake_time_ = TimePoint::max();
    control_plane_.run_due_work(get_time());
    finish_step();
  });
}

void ServerModel::send_to_peer(const std::string& address, std::string bytes, bool is_gossip) {
  // Deferred, since the first messages precede the construction of the peers.
  machine_.schedule_after({}, [this, address, message = std::move(bytes), is_gossip] {
    ServerModel& peer = environment_.find_server(address);
    machine_.send_bytes(peer.machine_, message.size(), [&peer, message, is_gossip](TimePoint) {
      require_success(is_gossip ? peer.tracker_.on_gossip_message(message, peer.get_time())
                                : peer.tracker_.on_control_message(message, peer.get_time()));
      peer.finish_step();
    });
  });
}

PageLink& ServerModel::get_link(Lender& lender) {
  std::unique_ptr<PageLink>& link = links_[&lender];
  if (link) return *link;
  ServerModel& peer = environment_.find_server(lender.get_address());
  link = std::make_unique<PageLink>(
      PageEndpoint{incarnation_, machine_, fence_},
      PageEndpoint{peer.incarnation_, peer.machine_, peer.fence_}, lender.shared_from_this(),
      page_io_settings_, [this, incarnation = peer.incarnation_](LenderEvent event) {
        if (event == LenderEvent::kReachable) transfer_.notify_waiters();
        post_task([this, incarnation, event] { tracker_.on_lender_event(incarnation, event, get_time()); });
      });
  return *link;
}

ManagedCache& ServerModel::start_tenant(const effect::StartTenant& start, CacheCallbacks callbacks) {
  Tenant& tenant = *(tenants_[start.settings.name] = std::make_unique<Tenant>());
  callbacks.request_maintenance = [this, &tenant] { request_maintenance(tenant); };
  tenant.managed = std::make_unique<ManagedCache>(start,
                                                  CacheOptions{.worker_count = config_.node.worker_threads,
                                                               .secret = random_.draw_bits(),
                                                               .runs_in_virtual_time = true,
                                                               .callbacks = std::move(callbacks)},
                                                  arena_, transfer_, start_time_);
  const TenantConfig& config = *std::ranges::find(config_.tenants, start.settings.name, &TenantConfig::name);
  tenant.managed->apply_config(config);
  tenant.context = std::make_unique<TenantContext>(tenant.managed->get_cache(), config_.node.worker_threads,
                                                   config_.node.page_bytes);
  tenant.policy = std::make_shared<AccessPolicy>(config);
  request_maintenance(tenant);
  return *tenant.managed;
}

void ServerModel::stop_tenant(TenantId tenant, std::function<void()> /*on_stopped*/) {
  throw Violation(fmt::format("{}: tenant {} stops without a reload", config_.node.name, tenant));
}

void ServerModel::request_maintenance(Tenant& tenant) {
  tenant.is_maintenance_requested = true;
  if (!std::exchange(tenant.is_maintenance_active, true))
    maintenance_threads_.post_task([this, &tenant] { return run_maintenance_step(tenant); });
}

Duration ServerModel::run_maintenance_step(Tenant& tenant) {
  tenant.is_maintenance_requested = false;
  Cache& cache = *tenant.managed->get_cache();
  const CacheCounters counters = cache.get_counters();
  const MaintenanceStatus status = cache.run_maintenance(get_time(), to_unix_time(get_time()));
  const Duration cpu_time = environment_.cpu.get_step_time(counters, cache.get_counters());
  const Duration delay = status == MaintenanceStatus::kPolling ? cpu_time + kPollInterval : cpu_time;
  machine_.schedule_after(delay, [this, &tenant, status] {
    tenant.is_maintenance_active = false;
    if (status != MaintenanceStatus::kIdle || tenant.is_maintenance_requested) request_maintenance(tenant);
  });
  return cpu_time;
}

}  // namespace memtide::sim
