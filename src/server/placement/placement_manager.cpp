#include "server/placement/placement_manager.h"

#include <fmt/format.h>

#include <thread>

#include "base/log.h"
#include "base/random.h"
#include "base/units.h"
#include "config/resource_limits.h"
#include "server/placement/directory_sync.h"
#include "server/placement/held_clients.h"

namespace memtide {
namespace {

using Context = ControlLoop::Context;

// For the connections that were within a value at the commit.
constexpr Duration kPartialValueTimeout = std::chrono::seconds(30);
// A tenant that waits for a silent lender stops later.
constexpr Duration kStopTimeout = std::chrono::seconds(10);
constexpr Duration kStopPollInterval = std::chrono::milliseconds(2);

PlacementSnapshot::Shard describe_location(const ShardLocation& location) {
  return {.tenant = location.id.tenant,
          .shard = location.id.shard,
          .node = location.node,
          .move_count = location.move_count,
          .revision = location.address_revision,
          .is_removed = location.is_removed};
}

void log_failure(const Result<>& result, const char* action) {
  if (!result)
    log_event(LogLevel::kError, "placement_failed", "action={:?} error={:?}", action, result.error());
}

}  // namespace

PlacementManager::PlacementManager(ControlLoop& control, std::shared_ptr<const Config> config,
                                   InitialPlacement initial, const std::vector<SavedForwarder>& forwarders)
    : control_(control),
      directory_file_(std::make_shared<ReplacedFile>(
          get_state_path(initial.file, initial.config_path, "directory"), "directory")),
      records_file_(get_state_path(initial.file, initial.config_path, "placement"), "placement"),
      directory_(std::move(initial.directory)),
      exchanges_(control, directory_),
      forwarding_(control, *directory_, initial.file.node.name),
      file_(initial.records.apply_default_shards(std::move(initial.file))),
      records_(std::move(initial.records)),
      saved_records_(std::move(initial.saved_records)),
      is_new_name_(initial.is_new_name),
      has_caught_up_(initial.has_caught_up),
      config_(std::move(config)) {
  exchanges_.get_secret_recovery().set_operator_key(file_.node.operator_key);
  publish_state();
  exchanges_.start_answering();
  for (const SavedForwarder& saved : forwarders) {
    const ShardId id{saved.tenant, saved.shard};
    if (const Result<> prepared = forwarding_.prepare_forwarder(id); !prepared)
      throw std::runtime_error(prepared.error());
    const ShardPlacement* placement = records_.find_placement(id);
    forwarding_.start_forwarding(
        id, placement != nullptr ? placement->old_address.value_or(TenantConfig()) : TenantConfig(),
        adopt_listeners(saved.listeners), saved.relays);
  }
  sync_records();
  // A file under a new name must have the ports that the server takes over from an earlier name.
  if (has_caught_up_ || !is_new_name_) directory_->start_saving(directory_file_, file_.node.name);
  if (has_caught_up_) {
    log_ignored_tables();
  } else {
    catch_up_thread_ =
        std::jthread([this, members = initial.saved_members, stop = catch_up_stop_.get_token()] {
          pthread_setname_np(pthread_self(), "catch-up");
          if (!exchanges_.wait_for_majority([this] { return get_config()->node; }, members, stop)) return;
          const std::scoped_lock lock(mutex_);
          finish_catch_up();
        });
  }
}

PlacementManager::~PlacementManager() { catch_up_stop_.request_stop(); }

void PlacementManager::finish_catch_up() {
  if (has_caught_up_) return;
  catch_up_stop_.request_stop();
  catch_up_records(records_, *directory_, file_, is_new_name_);
  file_ = records_.apply_default_shards(std::move(file_));
  has_caught_up_ = true;
  log_failure(apply_config(/*must_fit=*/false), "open the tenants' ports");
  sync_records();
  if (is_new_name_) directory_->start_saving(directory_file_, file_.node.name);
  log_event(LogLevel::kInfo, "caught_up", "tenants={}", config_->tenants.size());
  log_ignored_tables();
}

void PlacementManager::log_ignored_tables() const {
  if (const std::string ignored = describe_ignored_tables(file_); !ignored.empty())
    log_event(LogLevel::kInfo, "tenant_elsewhere", "message={:?}", ignored);
}

std::shared_ptr<const Config> PlacementManager::get_config() const {
  const std::scoped_lock lock(snapshot_mutex_);
  return config_;
}

PlacementSnapshot PlacementManager::get_snapshot() const {
  std::map<ShardId, ForwardingCounters> counters = forwarding_.get_counters();
  const bool waits = is_waiting();
  const std::scoped_lock lock(snapshot_mutex_);
  PlacementSnapshot snapshot = snapshot_;
  snapshot.is_waiting = waits;
  for (PlacementSnapshot::Shard& shard : snapshot.shards)
    shard.forwarding = counters[{shard.tenant, shard.shard}];
  return snapshot;
}

bool PlacementManager::is_waiting() const {
  return !has_caught_up_ || std::ranges::any_of(get_config()->tenants, has_closed_port);
}

void PlacementManager::run_due_work() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !has_caught_up_) return;
  const TimePoint now = Clock::now();
  release_partial_values(now);
  if (needs_apply_) log_failure(apply_config(/*must_fit=*/false), "apply the placement records");
  if (exchanges_.get_secret_recovery().restore_secrets(records_) ||
      directory_->get_digest() != adopted_digest_)
    sync_records();
  update_forwarders();
  records_file_.retry_save();
  directory_file_->retry_save();
  exchanges_.start_due_exchanges(file_.node, records_, now);
}

Result<Move> PlacementManager::start_departure(const std::string& tenant, const NodeIdentity& destination,
                                               const std::optional<HostPort>& listen) {
  const std::scoped_lock lock(mutex_);
  if (!has_caught_up_) return make_error("the server waits for its seeds");
  if (list_moving_tenants().contains(tenant)) return make_error("tenant {:?} is moving already", tenant);
  if (Result<> has_space = directory_->check_free_space(); !has_space)
    return tl::unexpected(has_space.error());
  sync_records();
  const Result<Config> config = records_.override_config(file_);
  if (!config) return tl::unexpected(config.error());
  const TenantConfig* running = config->find_tenant(tenant);
  if (running == nullptr || config_->find_tenant(tenant) == nullptr)
    return make_error("the server has no tenant {:?}", tenant);
  if (running->warm_from)
    return make_error("tenant {:?} has warm_from; remove that and reload first", tenant);
  const NodeConfig& node = file_.node;
  Move move{.tenant = tenant,
            .source_name = node.name,
            .source_address = to_string(node.peer_advertise),
            .destination_name = destination.name,
            .destination_address = destination.peer_address};
  const bool stays_on_machine = is_same_machine(move.source_address, move.destination_address);
  TenantConfig moved = *running;
  moved.shard = config->get_shard(moved);
  moved.listen = listen.value_or(moved.listen);
  if (is_loopback(moved.listen.host) && !stays_on_machine)
    return make_error("tenant {:?} listens on loopback, so no client could reach it on another machine",
                      tenant);
  const ShardId id{tenant, moved.shard};
  const ShardPlacement* known = records_.find_placement(id);
  ShardPlacement placement{.secret = known != nullptr ? known->secret : "",
                           .is_configured = find_shard(file_, id) != nullptr,
                           .old_address = select_old_address(*running, stays_on_machine)};
  if (placement.secret.empty())
    placement.secret = fmt::format("{:016x}{:016x}", generate_secret(), generate_secret());
  ShardLocation pending = directory_->find_location(id);
  pending.node = node.name;
  pending.peer_address = move.source_address;
  pending.raise_revision(placement.secret);
  pending.pending_move = {.node = destination.name, .peer_address = destination.peer_address};
  pending.pending_move->signature = pending.commit_pending_move().compute_signature(placement.secret);
  placement.location = pending.commit_pending_move();
  TenantOffer offer{placement.location, placement.secret, node.zone, format_tenant(moved),
                    listen.has_value()};
  offer.default_idle_age = file_.trading.idle_age;
  offer.authorization = offer.compute_authorization(node.operator_key);
  move.settings = encode_state(offer);
  return forwarding_.prepare_forwarder(id).map([&] {
    departures_[tenant] = {
        .destination = destination.name, .pending_location = pending, .placement = placement};
    publish_state();
    return move;
  });
}

MoveReport PlacementManager::finish_departure(const std::string& tenant) {
  const std::scoped_lock lock(mutex_);
  const Departure& departure = departures_.at(tenant);
  MoveReport result{.shard = departure.placement.location.id.shard, .listen = departure.new_listen};
  departures_.erase(tenant);
  sync_records();
  return result;
}

std::vector<Move> PlacementManager::list_undecided_arrivals() {
  const std::scoped_lock lock(mutex_);
  std::vector<Move> moves;
  moves.reserve(records_.arrivals.size());
  for (const auto& [tenant, arrival] : records_.arrivals) moves.push_back(arrival.move);
  return moves;
}

Result<std::vector<std::string>> PlacementManager::stop_forwarding(const std::string& tenant) {
  std::unique_lock lock(mutex_);
  if (Result<> is_idle = check_idle(); !is_idle) return tl::unexpected(is_idle.error());
  sync_records();
  std::vector<std::string> addresses;
  for (const uint16_t port : release_lost_ports(records_, *directory_, file_.node, tenant))
    addresses.push_back(to_string(HostPort{get_tenant_host(file_.node), port}));
  for (auto& [id, placement] : records_.placements) {
    if (!placement.old_address || (!tenant.empty() && tenant != id.tenant)) continue;
    addresses.push_back(to_string(placement.old_address->listen));
    placement.old_address.reset();
  }
  sync_records(/*announces=*/false);
  exchanges_.announce_directory(file_.node, records_);
  lock.unlock();
  if (const Result<> saved = records_file_.wait_for_save(); !saved)
    return make_error("the addresses are closed, but may forward again after a restart: {}", saved.error());
  return addresses;
}

size_t PlacementManager::forget_server(const std::string& node) {
  const std::scoped_lock lock(mutex_);
  const uint64_t digest = directory_->get_digest();
  const size_t shard_count = node == file_.node.name ? 0 : mark_shards_removed(*directory_, node);
  sync_records();
  if (directory_->get_digest() != digest) exchanges_.announce_directory(file_.node, records_);
  return shard_count;
}

Result<Config> PlacementManager::derive_config(const Config& loaded_file) const {
  if (!has_caught_up_) return close_tenant_ports(loaded_file, records_);
  const Config file = records_.apply_default_shards(loaded_file);
  for (const Config* side : {&file, &file_}) {
    for (const TenantConfig& tenant : side->tenants) {
      const TenantConfig* other = (side == &file ? file_ : file).find_tenant(tenant.name);
      if ((departures_.contains(tenant.name) || admissions_.contains(tenant.name)) &&
          (other == nullptr || *other != tenant))
        return make_error("tenant {:?} is moving, so its table cannot change now; try again", tenant.name);
    }
  }
  PlacementRecords records = records_;
  locate_new_tables(records, *directory_, file);
  if (Result<> checked = check_new_tables(file, records); !checked) return tl::unexpected(checked.error());
  return records.override_config(file).map([&](Config config) {
    for (const auto& [name, tenant] : moving_tenants_) {
      std::erase_if(config.tenants, [&](const TenantConfig& other) { return other.name == tenant.name; });
      config.tenants.push_back(tenant);
    }
    return config;
  });
}

Result<> PlacementManager::check_new_tables(const Config& file, const PlacementRecords& records) const {
  PortAssignments lost_ports = directory_->find_reserved_ports(file.node);
  std::erase_if(lost_ports, [&](const auto& entry) { return records.port_revisions.contains(entry.first); });
  for (const TenantConfig& table : file.tenants) {
    const ShardId id{table.name, file.get_shard(table)};
    const TenantConfig* current = file_.find_tenant(table.name);
    if (current == nullptr || current->listen.port != table.listen.port) {
      if (Result<> is_free = check_reserved_port(table, file, lost_ports); !is_free) return is_free;
    }
    // The directory lacks a shard that has never moved, but its name is then that of its server.
    if (id.shard == file.node.name || find_shard(file_, id) != nullptr ||
        directory_->find_location(id).move_count > 0 || list_moving_tenants().contains(id.tenant))
      continue;
    for (const MemberSnapshot& member : list_other_members(control_)) {
      if (member.is_member() && member.node.name == id.shard &&
          std::ranges::count(member.summary.tenant_names, id.tenant) > 0)
        return make_error(
            "server {0:?} runs tenant {1:?}, so shard {0:?} would have two homes; move it first", id.shard,
            id.tenant);
    }
  }
  return {};
}

void PlacementManager::adopt_config(Config file, std::shared_ptr<const Config> config) {
  file_ = records_.apply_default_shards(std::move(file));
  exchanges_.get_secret_recovery().set_operator_key(file_.node.operator_key);
  {
    const std::scoped_lock lock(snapshot_mutex_);
    config_ = std::move(config);
  }
  needs_apply_ = false;
  if (!has_caught_up_) return;
  locate_new_tables(records_, *directory_, file_);
  records_.adopt_config(file_);
  sync_records();
  log_failure(records_file_.wait_for_save(), "save the placement file");
}

std::string PlacementManager::describe_ignored_tables(const Config& file) const {
  const Config tables = records_.apply_default_shards(file);
  PlacementRecords records = records_;
  locate_new_tables(records, *directory_, tables);
  std::vector<std::string> descriptions;
  for (const auto& [id, placement] : records.placements) {
    if (placement.location.node != file.node.name && find_shard(tables, id) != nullptr)
      descriptions.push_back(
          fmt::format("tenant {:?} has moved to {:?}", id.tenant, placement.location.node));
  }
  if (descriptions.empty()) return "";
  return fmt::format("{}. Such a table is ignored: remove it, or give a new tenant another `shard`",
                     fmt::join(descriptions, ", and "));
}

Result<> PlacementManager::check_idle() const {
  if (!has_caught_up_) return make_error("the server waits for its seeds; see waiting_for_seeds in the log");
  if (needs_apply_)
    return make_error("a moved tenant has not started or stopped yet; see placement_failed in the log");
  if (departures_.empty() && admissions_.empty()) return {};
  return make_error("tenant {:?} is moving; try again later",
                    departures_.empty() ? admissions_.begin()->first : departures_.begin()->first);
}

std::string PlacementManager::format_records() const {
  return records_.empty() ? "" : format_placements(records_, file_.node.name);
}

Result<> PlacementManager::wait_until_replicated() {
  return records_file_.wait_for_save().and_then(
      [&] { return exchanges_.replicate_directory(get_config()->node); });
}

Result<> PlacementManager::record_departure(const Move& move) {
  const uint64_t connection_count = control_.run_task([&](const Context& context) {
    return context.tenants.find_tenant(move.tenant)->get_connection_counters().open_connections;
  });
  if (Result<> has_descriptors = forwarding_.check_descriptors(connection_count); !has_descriptors)
    return has_descriptors;
  std::unique_lock lock(mutex_);
  Departure& departure = departures_.at(move.tenant);
  ShardPlacement& committed = departure.placement;
  committed.departure_id = committed.location.move_id = departure.pending_location.pending_move.value().id =
      move.id;
  ShardPlacement& placement = records_.placements[committed.location.id];
  placement.location = departure.pending_location;
  placement.secret = committed.secret;
  placement.is_configured = committed.is_configured;
  sync_records(/*announces=*/false);
  lock.unlock();
  return wait_until_replicated();
}

// This server's disk or any other's suffices for the next process to see that the move has ended. If all of
// them fail, that process gives the shard to the destination, so there are still no two homes.
Result<> PlacementManager::erase_departure(const Move& move) {
  std::unique_lock lock(mutex_);
  const auto entry = records_.placements.find(departures_.at(move.tenant).pending_location.id);
  if (entry == records_.placements.end() || !entry->second.location.pending_move) return {};
  entry->second.location.pending_move.reset();
  entry->second.location.raise_revision(entry->second.secret);
  sync_records();
  lock.unlock();
  log_failure(records_file_.wait_for_save(), "record that the move has failed");
  return {};
}

bool PlacementManager::has_departure(MoveId id) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(records_.placements,
                             [&](const auto& entry) { return entry.second.departure_id == id; }) ||
         std::ranges::count(directory_->list_entries().locations, id, &ShardLocation::move_id) > 0 ||
         std::ranges::any_of(records_.arrivals, [&](const auto& entry) {  // From a source of release 0.4.0.
           const ShardLocation& location = entry.second.placement.location;
           return entry.second.move.id == id &&
                  directory_->find_location(location.id).signature == location.signature;
         });
}

Result<> PlacementManager::hold_clients(const Move& move) {
  return hold_tenant_clients(control_, move.tenant);
}

void PlacementManager::resume_clients(const Move& move) { resume_tenant_clients(control_, move.tenant); }

void PlacementManager::forward_clients(const Move& move) {
  const std::scoped_lock lock(mutex_);
  Departure& departure = departures_.at(move.tenant);
  const ShardId id = departure.placement.location.id;
  const TenantConfig& address = departure.placement.old_address.value();
  departure.new_listen = move.endpoints;
  records_.placements[id] = departure.placement;
  (moving_tenants_[move.tenant] = *config_->find_tenant(move.tenant)).is_moving = true;
  publish_state();
  ListeningSockets sockets = control_.get_sockets(move.tenant);
  std::erase_if(sockets, [&](const auto& socket) {
    return address.unix_socket.empty() && !socket->get_path().empty();
  });
  DetachedClients clients = detach_tenant_clients(
      control_, move.tenant,
      !address.unix_socket.empty() || is_same_machine(move.source_address, move.destination_address));
  departure.endpoint = std::move(clients.endpoint);
  forwarding_.start_forwarding(id, address, sockets, std::move(clients.relays));
}

void PlacementManager::remove_tenant(const Move& move) {
  std::unique_lock lock(mutex_);
  std::unique_ptr<TenantEndpoint> endpoint = std::move(departures_.at(move.tenant).endpoint);
  lock.unlock();
  endpoint.reset();
  lock.lock();
  moving_tenants_.erase(move.tenant);
  log_failure(apply_config(/*must_fit=*/false), "remove the moved tenant");
  // After the pause, which its handshakes would extend.
  exchanges_.announce_directory(file_.node, records_);
  const ShardId id = departures_.at(move.tenant).placement.location.id;
  lock.unlock();
  // So that an upgrade can follow the move at once.
  const auto is_stopping = [](const Context& context) { return context.tracker.has_stopping_tenant(); };
  for (const TimePoint deadline = Clock::now() + kStopTimeout;
       (control_.run_task(is_stopping) || forwarding_.has_partial_requests(id)) && Clock::now() < deadline;)
    std::this_thread::sleep_for(kStopPollInterval);
}

Result<std::string> PlacementManager::admit_tenant(const Move& move, uint32_t page_count) {
  const std::scoped_lock lock(mutex_);
  if (!has_caught_up_) return make_error("it waits for its seeds");
  const auto previous = admissions_.find(move.tenant);
  const bool is_repeated = previous != admissions_.end() && previous->second.move.id == move.id;
  if (!is_repeated && list_moving_tenants().contains(move.tenant))
    return make_error("a tenant {:?} is moving there already", move.tenant);
  TenantOffer offer;
  Result<TenantConfig> tenant = decode_state(move.settings, offer).and_then([&] {
    return is_repeated ? moving_tenants_.at(move.tenant)
                       : place_tenant(move, offer, file_, *config_, records_,
                                      directory_->find_reserved_ports(file_.node));
  });
  if (!tenant) return tl::unexpected(tenant.error());
  const ShardId& id = offer.location.id;
  Arrival arrival{move,
                  {.location = offer.location,
                   .secret = offer.secret,
                   .is_configured = find_shard(file_, id) != nullptr}};
  if (!arrival.placement.is_configured) arrival.placement.settings = format_tenant(*tenant);
  arrival.placement.location.move_id = move.id;
  arrival.move.settings.clear();
  arrival.move.endpoints = to_string(tenant->listen);

  const std::map<std::string, TenantConfig> previous_tenants = moving_tenants_;
  const uint64_t held_bytes = is_repeated ? tenant->size_bytes : 0;
  tenant->size_bytes = std::max(tenant->size_bytes, uint64_t{page_count} * file_.node.page_bytes);
  tenant->floor_bytes = tenant->size_bytes;
  tenant->is_moving = true;
  if (const uint64_t free_bytes = control_.get_free_pool_bytes(*config_);
      tenant->size_bytes - held_bytes > free_bytes)
    return make_error("it has room for {}, and the tenant needs {}", format_size(free_bytes),
                      format_size(tenant->size_bytes));
  moving_tenants_[move.tenant] = *tenant;
  if (const Result<> applied = apply_config(/*must_fit=*/true, forwarding_.get_sockets(id)); !applied) {
    moving_tenants_ = previous_tenants;
    return tl::unexpected(applied.error());
  }
  if (!is_repeated) admissions_[move.tenant] = arrival;
  publish_state();
  return arrival.move.endpoints;
}

Result<> PlacementManager::record_arrival(const Move& move) {
  std::unique_lock lock(mutex_);
  records_.arrivals[move.tenant] = admissions_.at(move.tenant);
  sync_records(/*announces=*/false);
  lock.unlock();
  return wait_until_replicated();
}

std::optional<std::string> PlacementManager::find_source_address(const Move& move) {
  const auto is_source = [&](const MemberSnapshot& member) { return member.node.name == move.source_name; };
  std::vector<MemberSnapshot> members = list_other_members(control_);
  std::erase_if(members, std::not_fn(is_source));
  // Its record of an earlier address is forgotten too, without an operator.
  if (!members.empty()) {
    return std::ranges::max(members, {},
                            [&](const MemberSnapshot& member) {
                              return std::pair(member.is_member(),
                                               member.node.peer_address == move.source_address);
                            })
        .node.peer_address;
  }
  const bool is_forgotten = std::ranges::any_of(
      control_.run_task([](const Context& context) { return context.tracker.get_forgotten_members(); }),
      [&](const MemberSnapshot& member) {
        return is_source(member) && member.node.peer_address == move.source_address;
      });
  return is_forgotten ? std::nullopt : std::optional(move.source_address);
}

Result<> PlacementManager::discard_arrival(const Move& move) {
  const std::scoped_lock lock(mutex_);
  const auto admission = admissions_.find(move.tenant);
  const bool is_admitted = admission != admissions_.end() && admission->second.move.id == move.id;
  const bool is_recorded = std::erase_if(records_.arrivals, [&](const auto& entry) {
                             return entry.second.move.id == move.id;
                           }) > 0;
  if (!is_admitted && !is_recorded) return {};
  if (is_admitted) {
    admissions_.erase(admission);
    moving_tenants_.erase(move.tenant);
  }
  log_failure(apply_config(/*must_fit=*/false), "remove the arriving tenant");
  // A record that stays on the disk is harmless: the source repeats that the move has not committed.
  sync_records();
  return {};
}

void PlacementManager::open_endpoint(const Move& move) {
  const std::scoped_lock lock(mutex_);
  const Arrival& arrival = admissions_.at(move.tenant);
  std::vector<SavedConnection> connections = forwarding_.reclaim_clients(arrival.placement.location.id);
  const bool has_connections = !connections.empty();
  // Any of them may have an abandoned write, so no request runs until all are back.
  if (has_connections)
    attach_tenant_clients(control_, moving_tenants_.at(move.tenant), std::move(connections));
  settle_arrival(arrival);
  partial_value_deadlines_[move.tenant] = Clock::now() + kPartialValueTimeout;
  log_failure(apply_config(/*must_fit=*/false), "serve the moved tenant");
  if (has_connections) resume_tenant_clients(control_, move.tenant);
}

Result<> PlacementManager::confirm_arrival(const Move& move) {
  std::unique_lock lock(mutex_);
  if (const auto recorded = records_.arrivals.find(move.tenant);
      recorded != records_.arrivals.end() && recorded->second.move.id == move.id) {
    const Arrival arrival = recorded->second;
    admissions_[move.tenant] = arrival;
    // The record keeps the tenant out of this configuration, which so discards the items that have arrived.
    moving_tenants_.erase(move.tenant);
    if (Result<> applied = apply_config(/*must_fit=*/false); !applied) return applied;
    const ListeningSockets sockets = forwarding_.get_sockets(arrival.placement.location.id);
    settle_arrival(arrival);
    // run_due_work retries it, and meanwhile a reload can free the tenant's port.
    log_failure(apply_config(/*must_fit=*/false, sockets), "serve the moved tenant");
  }
  const auto admission = admissions_.find(move.tenant);
  if (admission == admissions_.end() || admission->second.move.id != move.id) return {};
  sync_records();
  lock.unlock();
  if (Result<> saved = records_file_.wait_for_save(); !saved) return saved;
  lock.lock();
  admissions_.erase(move.tenant);
  sync_records(/*announces=*/false);
  exchanges_.announce_directory(file_.node, records_);
  return {};
}

void PlacementManager::settle_arrival(const Arrival& arrival) {
  const ShardId& id = arrival.placement.location.id;
  forwarding_.remove_forwarder(id);
  records_.placements[id] = arrival.placement;
  records_.arrivals.erase(id.tenant);
  moving_tenants_.erase(id.tenant);
}

Result<> PlacementManager::apply_config(bool must_fit, const ListeningSockets& spare_sockets) {
  needs_apply_ |= !must_fit;
  return derive_config(file_)
      .and_then([&](const Config& config) {
        Result<Config> fitted = control_.fit_config(config);
        return fitted || must_fit ? fitted : config;
      })
      .and_then([&](Config fitted) {
        auto config = std::make_shared<const Config>(std::move(fitted));
        return control_.reload_config(config, ReloadMode::kApply, spare_sockets).map([&] {
          {
            const std::scoped_lock lock(snapshot_mutex_);
            config_ = std::move(config);
          }
          needs_apply_ = false;
          publish_state();
        });
      });
}

void PlacementManager::sync_records(bool announces) {
  if (!has_caught_up_) return;
  adopted_digest_ = directory_->get_digest();
  const std::set<std::string> moving_tenants = list_moving_tenants();
  if (follow_directory(records_, *directory_, *config_, moving_tenants)) {
    update_forwarders();  // A shard that has returned needs the port of its old address.
    log_failure(apply_config(/*must_fit=*/false), "follow a move that the fleet knows");
  }
  const bool has_published = publish_records(records_, *directory_, file_, *config_, moving_tenants);
  if (records_ != saved_records_) {
    saved_records_ = records_;
    records_file_.start_save(
        [records = records_, node = file_.node.name] { return format_placements(records, node); });
  } else {
    records_file_.retry_save();
  }
  publish_state();
  update_forwarders();
  auto homes = std::make_shared<std::vector<PlacementSnapshot::Shard>>();
  for (const ShardLocation& location : directory_->list_entries().locations) {
    if (location.move_count > 0) homes->push_back(describe_location(location));
  }
  {
    const std::scoped_lock lock(snapshot_mutex_);
    snapshot_.directory = std::move(homes);
  }
  if (has_published && announces) exchanges_.announce_directory(file_.node, records_);
}

void PlacementManager::publish_state() {
  std::map<ShardId, ShardRoute> routes;
  PlacementSnapshot snapshot;
  for (const auto& [id, placement] : records_.placements) {
    const bool is_here = placement.location.node == file_.node.name;
    const TenantConfig* tenant = find_shard(*config_, id);
    routes[id] = {.secret = placement.secret,
                  .location = placement.location,
                  .is_served = has_caught_up_ && is_here && tenant != nullptr && !tenant->is_moving,
                  .continues_requests = partial_value_deadlines_.contains(id.tenant)};
    if (placement.location.move_count == 0) continue;
    snapshot.shards.push_back(describe_location(placement.location));
    if (placement.is_forwarded())
      snapshot.shards.back().old_listen = to_string(placement.old_address->listen);
  }
  merge_records(records_, *directory_);
  std::map<std::string, Arrival> arrivals = records_.arrivals;
  for (const auto& [tenant, admission] : admissions_) arrivals[tenant] = admission;
  for (const auto& [tenant, arrival] : arrivals) {
    const ShardId& id = arrival.placement.location.id;
    ShardRoute& route = routes[id];
    route.secret = arrival.placement.secret;
    route.is_arriving = !route.is_served;
    snapshot.moves.push_back({tenant, id.shard, arrival.move.source_name, file_.node.name});
  }
  for (const auto& [tenant, departure] : departures_)
    snapshot.moves.push_back(
        {tenant, departure.placement.location.id.shard, file_.node.name, departure.destination});
  forwarding_.set_routes(std::move(routes));
  const std::scoped_lock lock(snapshot_mutex_);
  snapshot.directory = std::move(snapshot_.directory);
  snapshot_ = std::move(snapshot);
}

void PlacementManager::update_forwarders() {
  for (const auto& [id, counters] : forwarding_.get_counters()) {
    const ShardPlacement* placement = records_.find_placement(id);
    if (!departures_.contains(id.tenant) && (placement == nullptr || !placement->is_forwarded()))
      forwarding_.remove_forwarder(id);
  }
  for (const auto& [id, placement] : records_.placements) {
    if (!placement.is_forwarded() || !forwarding_.get_sockets(id).empty() ||
        find_shard(*config_, id) != nullptr)
      continue;
    const Config addresses{.tenants = {*placement.old_address}};
    const Result<TenantSockets> sockets = forwarding_.prepare_forwarder(id).and_then(
        [&] { return open_tenant_sockets(addresses, {}, ReloadMode::kApply); });
    if (!sockets) {
      log_event(LogLevel::kWarning, "forwarding_failed", "tenant={:?} error={:?}", id.tenant,
                sockets.error());
      continue;
    }
    set_unix_socket_modes(addresses);
    forwarding_.start_forwarding(id, *placement.old_address, sockets->at(id.tenant), {});
  }
}

void PlacementManager::release_partial_values(TimePoint now) {
  for (const auto& [name, deadline] : std::map(partial_value_deadlines_)) {
    if (now < deadline || departures_.contains(name)) continue;
    partial_value_deadlines_.erase(name);
    publish_state();
    control_.run_task([&](const Context& context) {
      const RunningTenant* tenant = context.tenants.find_tenant(name);
      if (tenant == nullptr || !tenant->has_endpoint()) return;
      tenant->get_endpoint().wait_for_forwarded_connections();
      tenant->get_cache().release_restored_chains();
    });
  }
}

std::set<std::string> PlacementManager::list_moving_tenants() const {
  std::set<std::string> tenants;
  for (const auto& [tenant, departure] : departures_) tenants.insert(tenant);
  for (const auto& [tenant, admission] : admissions_) tenants.insert(tenant);
  for (const auto& [tenant, arrival] : records_.arrivals) tenants.insert(tenant);
  return tenants;
}

}  // namespace memtide
