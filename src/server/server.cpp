#include "server/server.h"

#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include "base/log.h"
#include "base/system/cpu_time.h"
#include "base/system/stoppable_call.h"
#include "config/resource_limits.h"
#include "migration/handover/program.h"
#include "server/control_loop.h"
#include "server/move/move_service.h"
#include "server/placement/placement_manager.h"
#include "server/state_store.h"
#include "server/upgrade/handover_config.h"
#include "server/upgrade/upgrader.h"

namespace memtide {
namespace {

using Context = ControlLoop::Context;

std::vector<NamedCounter> get_transport_counters(const PeerTransport& transport) {
  const PageServerCounters served = transport.get_page_server_counters();
  const BorrowerCounters& failed = transport.get_borrower_counters();
  return {
      {"page_server_reads", "Reads served to borrowers.", served.read_count},
      {"page_server_read_bytes", "Bytes sent to borrowers.", served.read_bytes},
      {"page_server_writes", "Chunks of pages received from borrowers.", served.write_count},
      {"page_server_written_bytes", "Bytes received from borrowers.", served.written_bytes},
      {"page_server_fenced_operations", "Reads and writes that the fence refused.", served.fenced_count},
      {"lender_suspicions", "Times that a lender became suspect after a reset or a timeout.",
       failed.suspicion_count},
      {"shed_reads", "Remote reads that were not sent because the link was full.", failed.shed_read_count},
      {"overdue_reads", "Remote reads that failed because the lender was silent past the deadline.",
       failed.overdue_read_count},
      {"hedged_reads", "Remote reads that were repeated at another copy because the lender was late.",
       failed.hedged_read_count},
      {"failover_reads", "Remote reads that were repeated at another copy instead of failing.",
       failed.failover_read_count},
  };
}

CacheSnapshot make_cache_snapshot(const RunningTenant& tenant, TimePoint now) {
  const ConnectionCounters connections = tenant.get_connection_counters();
  const ReplicaReport replicas = tenant.get_cache().get_replica_report(now);
  return {.counters = tenant.get_cache().get_counters(),
          .usage = tenant.get_cache().get_usage(now),
          .connections = connections,
          .latency = tenant.get_latency(),
          .warming = tenant.get_warming_status(),
          .maintenance_cpu_time = tenant.get_maintenance_cpu_time(),
          .peer_sent_bytes = tenant.get_transfer().get_written_bytes(),
          .peer_received_bytes = tenant.get_transfer().get_read_bytes() + connections.remote_read_bytes,
          .lender_survival_share = replicas.lender_survival_share,
          .rack_survival_share = replicas.rack_survival_share,
          .replicated_bytes = replicas.written_bytes};
}

void log_rejected_reload(const std::string& error) {
  log_event(LogLevel::kError, "reload_rejected", "error={:?} action={:?}", error,
            "the previous configuration stays in force");
}

void log_lowered_buffers(const Config& configured, const Config& fitted) {
  const std::vector<std::string> changes = describe_changes(configured, fitted);
  if (changes.empty()) return;
  log_event(LogLevel::kWarning, "max_buffered_lowered", "cause={:?} changes={:?}", "the memory limit",
            fmt::format("{}", fmt::join(changes, "; ")));
}

// A new name on a removed tenant's port is a rename, and more often a misspelling than a wish to empty it.
Result<> check_renames(const Config& current, const Config& next, const ReloadReport& report) {
  for (const auto& [name, item_count] : report.removed_tenants) {
    if (item_count == 0) continue;
    const uint16_t port = std::ranges::find(current.tenants, name, &TenantConfig::name)->listen.port;
    for (const TenantConfig& added : next.tenants) {
      if (added.listen.port != port ||
          std::ranges::count(current.tenants, added.name, &TenantConfig::name) > 0)
        continue;
      return make_error(
          "the new name {:?} would empty tenant {:?}, which has {} items; correct the name, or run "
          "`memtide reload --force`",
          added.name, name, item_count);
    }
  }
  return {};
}

bool starts_warming(const TenantConfig& next, const CacheSnapshot& cache, const WarmingFile& file) {
  return next.warm_from && !file.has_ended(next) &&
         (!cache.warming || cache.warming->source != to_string(*next.warm_from));
}

}  // namespace

Result<Config> load_config_until_stopped(const std::filesystem::path& path) {
  // Starts with the server, which must be able to revoke a password at its thread limit. It is never joined,
  // since it may wait for a stalled disk.
  static auto* const reader_thread = new boost::asio::thread_pool(1);
  std::future<Result<Config>> config =
      boost::asio::post(*reader_thread, std::packaged_task([path] { return load_config(path); }));
  if (wait_until_stopped(config)) return config.get();
  return make_error("the server is stopping, and {} or a file that it names is not read yet", path.string());
}

Server::Server(std::filesystem::path config_path, std::unique_ptr<StateStore> store,
               std::unique_ptr<ControlLoop> control, std::unique_ptr<PlacementManager> placement)
    : config_path_(std::move(config_path)),
      store_(std::move(store)),
      control_(std::move(control)),
      placement_(std::move(placement)),
      moves_(std::make_unique<MoveService>(*control_, *placement_, store_->get_usage(),
                                           placement_->get_config()->trading.lease_term)) {
  for (const Move& move : placement_->list_undecided_arrivals()) moves_->resolve_arrival(move);
}

Server::~Server() {
  start_stopping();
  admin_.reset();
}

void Server::start_stopping() {
  is_stopping_ = true;
  upgrades_.close();
  moves_->cancel();
}

Result<std::unique_ptr<Server>> Server::start(const Config& config,
                                              const std::filesystem::path& config_path) {
  auto loaded = call_until_stopped([config, config_path] {
    auto store = std::make_unique<StateStore>(config, config_path);
    SavedState state = store->load_state();
    Result<InitialPlacement> placement = load_initial_placement(config, config_path, state);
    return std::tuple(std::move(store), std::move(state), std::move(placement),
                      std::make_unique<WarmingService>(config, config_path));
  });
  if (!loaded) return make_error("the server is stopping, and its state directory is not read yet");
  auto& [store, state, initial, warming] = *loaded;
  const Result<Config> placed = initial.and_then(&InitialPlacement::derive_config);
  const Result<Config> fitted =
      placed.and_then([](const Config& unfitted) { return fit_to_memory(unfitted, read_memory_limits()); });
  if (!fitted) return tl::unexpected(fitted.error());
  log_lowered_buffers(*placed, *fitted);
  const auto shared_config = std::make_shared<const Config>(*fitted);
  Result<std::unique_ptr<ControlLoop>> control = ControlLoop::start(shared_config, state, std::move(warming));
  if (!control) return tl::unexpected(control.error());
  auto placement = std::make_unique<PlacementManager>(**control, shared_config, std::move(*initial),
                                                      std::vector<SavedForwarder>());
  std::unique_ptr<Server> server(
      new Server(config_path, std::move(store), std::move(*control), std::move(placement)));
  return server->start_admin({}).map([&] { return std::move(server); });
}

// Clients wait for the control loop, so the usage history is read afterwards.
Result<std::unique_ptr<Server>> Server::resume(const Handover& handover,
                                               const std::filesystem::path& config_path) {
  const Envelope& envelope = handover.envelope;
  Result<RestoredConfig> restored = restore_config(envelope, config_path);
  if (!restored) return tl::unexpected(restored.error());
  const auto config = std::make_shared<const Config>(std::move(restored->config));
  set_log_level(config->node.log_level);
  Result<std::unique_ptr<ControlLoop>> control = ControlLoop::resume(
      config, handover, std::make_unique<WarmingService>(*config, config_path, envelope.warming_records));
  if (!control) return tl::unexpected(control.error());
  // No records count as saved, since the previous program may have failed to write them.
  InitialPlacement initial{
      .config_path = config_path, .file = std::move(restored->file), .records = std::move(restored->records)};
  initial.directory->merge_entries(restored->directory);
  auto placement =
      std::make_unique<PlacementManager>(**control, config, std::move(initial), envelope.forwarders);
  const Duration pause = Clock::now() - envelope.pause_time;
  auto store = call_until_stopped([config, config_path, history = envelope.usage_history] {
    return std::make_unique<StateStore>(*config, config_path, history);
  });
  if (!store) return make_error("the server is stopping, and its usage file is not read yet");
  std::unique_ptr<Server> server(
      new Server(config_path, std::move(*store), std::move(*control), std::move(placement)));
  server->last_reload_failed_ = envelope.last_reload_failed;
  return server->start_admin(adopt_listeners(envelope.admin_listeners)).map([&] {
    log_event(LogLevel::kInfo, "server_upgraded", "previous_release={:?} pause_seconds={:.3f} connections={}",
              envelope.release, to_seconds(pause), envelope.count_connections());
    server->admin_->finish_upgrade(envelope, pause);
    return std::move(server);
  });
}

Result<> Server::start_admin(ListeningSockets sockets) {
  return AdminServer::start(*this, store_->get_usage(), std::move(sockets))
      .map([&](std::unique_ptr<AdminServer> admin) { admin_ = std::move(admin); });
}

void Server::run_requested_upgrade(const std::vector<int>& foreign_descriptors) {
  upgrades_.run_command([&](const UpgradeCommand& command) {
    const std::unique_lock lock = placement_->lock_config();
    const std::shared_ptr<const Config> config = get_config();
    if (Result<> is_idle = placement_->check_idle(); !is_idle) return is_idle.error();
    if (Result<> saved = control_->get_warming().get_file().save_ends(); !saved) return saved.error();
    log_event(LogLevel::kInfo, "upgrade_started", "program={:?}", get_program_path().string());
    Envelope envelope{.last_reload_failed = last_reload_failed_,
                      .command = command,
                      .foreign_descriptors = foreign_descriptors,
                      .placements = placement_->format_records(),
                      .directory = placement_->encode_directory()};
    if (const Result<Config> next =
            load_config_file().and_then(std::bind_front(&Server::derive_config, this));
        !next || !describe_changes(*config, *next).empty()) {
      envelope.command.warning =
          fmt::format("{} differs from the configuration in force, which stays until `memtide reload`",
                      std::filesystem::absolute(config_path_).string());
    }
    save_files(/*is_stopping=*/true);
    return upgrade_server(
        {*config, config_path_, *control_, *admin_, placement_->get_forwarding(), store_->get_usage()},
        std::move(envelope));
  });
}

Result<ReloadReport> Server::reload_config(ReloadMode mode, bool is_forced) {
  const std::unique_lock lock = placement_->lock_config();
  const std::shared_ptr<const Config> previous = get_config();
  Result<ReloadReport> report = load_and_apply_config(mode, is_forced);
  if (mode == ReloadMode::kDryRun) return report;
  last_reload_failed_ = !report;
  if (!report) {
    log_rejected_reload(report.error());
    return report;
  }
  for (const auto& [name, item_count] : report->removed_tenants)
    log_event(LogLevel::kWarning, "tenant_removed", "tenant={:?} discarded_items={}", name, item_count);
  if (is_forced) placement_->finish_catch_up();
  // The state has the reservations of removed tenants, and the fingerprints of the keys.
  if (!report->removed_tenants.empty() || previous->node.cluster_keys != get_config()->node.cluster_keys)
    start_state_save();
  log_event(LogLevel::kInfo, "config_reloaded", "path={:?} changes={:?}", report->path,
            fmt::format("{}", fmt::join(report->changes, "; ")));
  return report;
}

void Server::record_failed_reload() {
  const std::unique_lock lock = placement_->lock_config();
  if (last_reload_failed_) return;
  const Result<ReloadReport> report = load_and_apply_config(ReloadMode::kDryRun, /*is_forced=*/false);
  if (report && report->changes.empty()) return;
  last_reload_failed_ = true;
  log_rejected_reload(report ? fmt::format("the reload command failed, so these changes are not in force: {}",
                                           fmt::join(report->changes, "; "))
                             : report.error());
}

Result<ReloadReport> Server::load_and_apply_config(ReloadMode mode, bool is_forced) {
  return load_config_file().and_then([&](const Config& file) {
    return derive_config(file).and_then([&](Config derived) {
      const auto config = std::make_shared<const Config>(std::move(derived));
      Result<ReloadReport> report = apply_config(config, mode, is_forced);
      if (report) report->warning = placement_->describe_ignored_tables(file);
      if (report && mode == ReloadMode::kApply) placement_->adopt_config(file, config);
      return report;
    });
  });
}

Result<Config> Server::derive_config(const Config& file) const {
  return check_reloadable(*placement_->get_config(), file)
      .and_then([&] { return placement_->derive_config(file); })
      .and_then([&](Config config) { return control_->fit_config(std::move(config)); });
}

Result<Config> Server::load_config_file() const {
  try {
    return load_config_until_stopped(config_path_);
  } catch (const std::bad_alloc&) {
    return make_error("out of memory while reading {}", config_path_.string());
  }
}

Result<ReloadReport> Server::apply_config(const std::shared_ptr<const Config>& next, ReloadMode mode,
                                          bool is_forced) {
  const std::shared_ptr<const Config> current = get_config();
  ReloadReport report{.path = std::filesystem::absolute(config_path_).string(),
                      .changes = describe_changes(*current, *next)};
  Result<> keeps_items;
  for (const auto& [name, cache] : get_snapshot().caches) {
    const auto tenant = std::ranges::find(next->tenants, name, &TenantConfig::name);
    if (tenant == next->tenants.end()) {
      report.removed_tenants.push_back({name, cache.usage.item_count});
    } else if (cache.usage.item_count > 0 &&
               starts_warming(*tenant, cache, control_->get_warming().get_file())) {
      report.changes.push_back(
          fmt::format("tenant {:?}: the new warm_from discards its {} items", name, cache.usage.item_count));
      keeps_items = make_error(
          "a new warm_from would empty tenant {:?}, whose {} items may differ from the source's; run "
          "`memtide reload --force`",
          name, cache.usage.item_count);
    }
  }
  // A truncated file is more likely than a wish to empty the server.
  if (next->tenants.empty() &&
      std::ranges::any_of(report.removed_tenants, &ReloadReport::RemovedTenant::item_count))
    keeps_items =
        make_error("the file has no tenant, which would empty the server; run `memtide reload --force`");
  return (is_forced ? Result<>() : keeps_items)
      .and_then([&] { return is_forced ? Result<>() : check_renames(*current, *next, report); })
      .and_then([&] { return control_->reload_config(next, mode); })
      .map([&] {
        if (mode == ReloadMode::kApply) set_log_level(next->node.log_level);
        return report;
      });
}

void Server::start_state_save() {
  const std::scoped_lock lock(state_mutex_);
  const std::shared_ptr<const Config> config = get_config();
  store_->start_state_save(control_->run_task([&](const Context& context) {
    return capture_state(context.tracker, config->node.cluster_keys, context.now);
  }));
}

Result<> Server::save_state() {
  start_state_save();
  return store_->wait_for_state_save();
}

void Server::save_files(bool is_stopping) {
  if (!is_stopping && store_->is_writing()) return;
  save_changed_members(/*must_be_settled=*/!is_stopping);
  store_->start_due_saves(is_stopping);
}

void Server::save_changed_members(bool must_be_settled) {
  const StatusSnapshot status =
      control_->run_task([](const Context& context) { return context.tracker.get_status(context.now); });
  const MembershipStatus& membership = status.membership;
  const bool is_settled = std::exchange(previous_digest_, membership.digest) == membership.digest;
  const bool is_alone = status.member_count + membership.dead_count + membership.stopped_count == 1;
  if ((is_alone && saved_digest_ == 0) || (must_be_settled && !is_settled)) return;
  if (std::exchange(saved_digest_, membership.digest) != membership.digest) start_state_save();
}

void Server::update_placement() { placement_->run_due_work(); }

std::shared_ptr<const Config> Server::get_config() { return placement_->get_config(); }

bool Server::is_waiting() { return placement_->is_waiting(); }

ServerSnapshot Server::get_snapshot() {
  PlacementSnapshot placement = placement_->get_snapshot();
  placement.free_bytes = control_->get_free_pool_bytes(*get_config());
  return control_->run_task([&](const Context& context) {
    ServerSnapshot snapshot{.tracker = context.tracker.get_status(context.now),
                            .counters = get_transport_counters(context.transport),
                            .last_reload_failed = last_reload_failed_,
                            .process_cpu_time = get_cpu_time(CLOCK_PROCESS_CPUTIME_ID),
                            .placement = std::move(placement)};
    snapshot.counters.push_back(
        {"completed_moves", "Tenants that have moved from this server.", completed_move_count_});
    snapshot.counters.push_back(
        {"failed_moves", "Moves from this server that have failed.", failed_move_count_});
    for (const auto& [id, tenant] : context.tenants.get_tenants())
      snapshot.caches[tenant->get_name()] = make_cache_snapshot(*tenant, context.now);
    for (const LeaseSnapshot& lease : snapshot.tracker.borrowed) {
      if (Lender* lender = context.control_plane.find_lender(lease.peer_incarnation))
        snapshot.lender_latencies[lease.peer_node] = lender->get_read_latency().get_counts();
    }
    return snapshot;
  });
}

LedgerSnapshot Server::get_ledger() {
  return control_->run_task([](const Context& context) { return context.tracker.get_ledger(context.now); });
}

std::vector<MemberSnapshot> Server::get_members() {
  return control_->run_task([](const Context& context) { return context.tracker.get_members(); });
}

std::vector<CurveSample> Server::get_curve(const std::string& tenant) {
  const double page_bytes = get_config()->node.page_bytes;
  return control_->run_task([&](const Context& context) {
    std::vector<CurveSample> samples;
    const RunningTenant* running = context.tenants.find_tenant(tenant);
    const MissCurve* curve = running == nullptr ? nullptr : running->get_curve();
    if (curve == nullptr || curve->get_rate <= 0) return samples;
    for (const MissCurve::Point& point : curve->get_points()) {
      samples.push_back({static_cast<double>(point.cache_bytes) / page_bytes, point.miss_ratio});
    }
    return samples;
  });
}

std::vector<Trade> Server::get_recent_trades() {
  return control_->run_task([](const Context& context) { return context.tracker.get_recent_trades(); });
}

uint32_t Server::recall_pages() {
  // A step's effects run after the whole step, so a small first step makes the first pages usable sooner.
  constexpr uint32_t kFirstStepPages = 256;
  uint32_t page_count = 0;
  for (const uint32_t max_page_count : {kFirstStepPages, kUnlimitedPages}) {
    page_count += control_->run_task([&](const Context& context) {
      return context.tracker.recall_lent_pages(max_page_count, context.now);
    });
  }
  log_event(LogLevel::kInfo, "operator_recall", "pages={}", page_count);
  return page_count;
}

void Server::start_drain(std::optional<Duration> notice) {
  control_->run_task([&](const Context& context) {
    notice ? context.tracker.start_drain(*notice, context.now)
           : context.tracker.start_open_ended_drain(context.now);
  });
  log_event(LogLevel::kInfo, "drain_started", "notice_seconds={}",
            notice ? fmt::to_string(to_seconds(*notice)) : "none");
}

void Server::prepare_shutdown(Duration timeout) {
  control_->run_task([&](const Context& context) { context.tracker.prepare_shutdown(timeout, context.now); });
}

bool Server::poll_shutdown() {
  return control_->run_task(
      [](const Context& context) { return context.tracker.poll_shutdown(context.now); });
}

void Server::stop_drain() {
  control_->run_task([](const Context& context) { context.tracker.stop_drain(context.now); });
  log_event(LogLevel::kInfo, "drain_stopped", "node={:?}", get_config()->node.name);
}

Result<> Server::reserve_pages(const std::string& tenant, uint32_t page_count, Duration duration) {
  return control_
      ->run_task([&](const Context& context) {
        return context.tracker.reserve_pages(tenant, page_count, duration, context.now);
      })
      .map([&] {
        log_event(LogLevel::kInfo, "reservation_set", "tenant={:?} pages={} seconds={}", tenant, page_count,
                  to_seconds(duration));
      });
}

Result<MoveReport> Server::move_tenant(const MoveCommand& command) {
  std::vector<MemberSnapshot> members = get_members();
  if (members.front().node.name == command.destination) return make_error("the destination is this server");
  std::erase_if(members, [&](const MemberSnapshot& member) {
    return !member.is_member() || member.node.name != command.destination;
  });
  if (members.size() != 1)
    return make_error("{} running servers are named {:?}", members.size(), command.destination);
  return placement_->start_departure(command.tenant, members.front().node, command.listen)
      .and_then([&](const Move& move) {
        const Result<MoveSummary> summary = moves_->move_tenant(move);
        MoveReport report = placement_->finish_departure(command.tenant);
        ++(summary ? completed_move_count_ : failed_move_count_);
        return summary.map([&](const MoveSummary& result) {
          report.item_count = result.item_count;
          report.byte_count = result.byte_count;
          report.copy_time = result.copy_time;
          report.pause_time = result.pause_time;
          log_event(LogLevel::kInfo, "tenant_moved",
                    "tenant={:?} node={:?} listen={} items={} pause_seconds={:.3f}", command.tenant,
                    command.destination, report.listen, report.item_count, to_seconds(report.pause_time));
          return report;
        });
      });
}

Result<std::vector<std::string>> Server::stop_forwarding(const std::string& tenant) {
  return placement_->stop_forwarding(tenant);
}

Result<> Server::forget_server(const std::string& name) {
  Result<> forgotten = control_->run_task(
      [&](const Context& context) { return context.tracker.forget_server(name, context.now); });
  // The directory can name a server that the members have forgotten already.
  const size_t shard_count = placement_->forget_server(name);
  if (!forgotten && shard_count == 0) return forgotten;
  log_event(LogLevel::kInfo, "server_forgotten", "node={:?} removed_shards={}", name, shard_count);
  return {};
}

}  // namespace memtide
