#include "server/placement/placement_manager.h"

#include <fmt/format.h>

#include <thread>

#include "base/log.h"
#include "base/random.h"
#include "base/system/file.h"
#include "base/units.h"
#include "config/resource_limits.h"
#include "server/placement/held_clients.h"

namespace memtide {
namespace {

using Context = ControlLoop::Context;

// A changed directory is exchanged once a second for this long, and afterwards at this interval.
constexpr Duration kExchangeInterval = std::chrono::seconds(10);
// For the connections that were within a value at the commit.
constexpr Duration kPartialValueTimeout = std::chrono::seconds(30);
// After a move, for the clients that have been idle.
constexpr Duration kSpareConnectionTimeout = std::chrono::seconds(5);
// A tenant that waits for a silent lender stops later.
constexpr Duration kStopTimeout = std::chrono::seconds(10);
constexpr Duration kStopPollInterval = std::chrono::milliseconds(2);

// The seeds, and the homes of the shards that this server has had.
std::vector<std::string> list_informed_peers(const NodeConfig& node, const PlacementRecords& records) {
  std::set<std::string> addresses;
  for (const HostPort& seed : node.seeds) addresses.insert(to_string(seed));
  for (const auto& [id, placement] : records.placements) addresses.insert(placement.location.peer_address);
  addresses.erase(to_string(node.peer_advertise));
  addresses.erase(to_string(node.peer_listen));
  return {addresses.begin(), addresses.end()};
}

void log_learned_location(const ShardLocation& location) {
  log_event(LogLevel::kInfo, "move_learned", "tenant={:?} shard={:?} node={:?}", location.id.tenant,
            location.id.shard, location.node);
}

void log_failure(const Result<>& result, const char* action) {
  if (!result)
    log_event(LogLevel::kError, "placement_failed", "action={:?} error={:?}", action, result.error());
}

}  // namespace

Result<InitialPlacement> load_initial_placement(const Config& file,
                                                const std::filesystem::path& config_path) {
  InitialPlacement initial{.path = get_state_path(file, config_path, "placement"), .file = file};
  const Result<PlacementRecords> saved = load_placements(initial.path, file.node.name);
  if (!saved) return tl::unexpected(saved.error());
  PlacementRecords& records = initial.records = *saved;
  records.adopt_config(file);
  // A server that has lost its files depends on an answer, so it asks twice.
  std::error_code ignored;
  const int attempt_count =
      std::filesystem::exists(get_state_path(file, config_path, "state"), ignored) ? 1 : 2;
  for (int attempt = 0; attempt < attempt_count && !initial.directory->has_exchanged(); ++attempt)
    initial.directory->fetch_locations(file.node, list_informed_peers(file.node, records));
  const Config config = records.override_config(file).value_or(file);
  for (const ShardLocation& location : initial.directory->list_locations()) {
    if (!records.arrivals.contains(location.id.tenant) && records.adopt_location(location, config))
      log_learned_location(location);
  }
  for (auto& [id, placement] : records.placements) {
    ShardLocation& location = placement.location;
    if (location.node != file.node.name || location.peer_address == to_string(file.node.peer_advertise))
      continue;
    location.peer_address = to_string(file.node.peer_advertise);
    ++location.address_revision;
    location.signature = location.compute_signature(placement.secret);
  }
  initial.needs_save = records.placements != saved->placements;
  return initial;
}

PlacementManager::PlacementManager(ControlLoop& control, std::shared_ptr<const Config> config,
                                   InitialPlacement initial, const std::vector<SavedForwarder>& forwarders)
    : control_(control),
      path_(std::move(initial.path)),
      directory_(std::move(initial.directory)),
      forwarding_(control, *directory_, initial.file.node.name),
      file_(std::move(initial.file)),
      records_(std::move(initial.records)),
      needs_save_(initial.needs_save),
      saved_text_(needs_save_ ? "" : format_placements(records_, file_.node.name)),
      config_(std::move(config)) {
  control_.run_task([&](const Context& context) {
    context.transport.set_channel_handler(
        Channel::kPlacement, [directory = directory_](TcpSocket socket, PeerSession session) {
          const auto executor = socket.get_executor();
          spawn_task(executor, directory->answer_exchange(std::move(socket), std::move(session)));
        });
  });
  publish_state();
  for (const SavedForwarder& saved : forwarders) {
    const ShardId id{saved.tenant, saved.shard};
    if (const Result<> prepared = forwarding_.prepare_forwarder(id); !prepared)
      throw std::runtime_error(prepared.error());
    const ShardPlacement* placement = records_.find_placement(id);
    forwarding_.start_forwarding(
        id, placement != nullptr ? placement->old_address.value_or(TenantConfig()) : TenantConfig(),
        adopt_listeners(saved.listeners), saved.relays);
  }
  update_forwarders();
  if (const std::string ignored = describe_ignored_tables(file_); !ignored.empty())
    log_event(LogLevel::kInfo, "tenant_elsewhere", "message={:?}", ignored);
}

std::shared_ptr<const Config> PlacementManager::get_config() const {
  const std::scoped_lock lock(snapshot_mutex_);
  return config_;
}

PlacementSnapshot PlacementManager::get_snapshot() const {
  std::map<ShardId, ForwardingCounters> counters = forwarding_.get_counters();
  const std::scoped_lock lock(snapshot_mutex_);
  PlacementSnapshot snapshot = snapshot_;
  for (PlacementSnapshot::Shard& shard : snapshot.shards)
    shard.forwarding = counters[{shard.tenant, shard.shard}];
  return snapshot;
}

std::vector<MoveId> PlacementManager::run_due_work() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return {};
  const TimePoint now = Clock::now();
  release_partial_values(now);
  if (departures_.empty() && now >= spare_deadline_) forwarding_.close_spare_connections();
  if (const uint64_t digest = directory_->get_digest(); std::exchange(adopted_digest_, digest) != digest) {
    change_time_ = now;
    adopt_locations();
  }
  if (needs_apply_) log_failure(apply_config(/*must_fit=*/false), "apply the placement records");
  update_forwarders();
  if (needs_save_) log_failure(save_records(), "save the placement file");
  exchange_with_random_member(now);
  std::vector<MoveId> abandoned_ids;
  for (const auto& [tenant, arrival] : records_.arrivals) {
    const auto members =
        control_.run_task([](const Context& context) { return context.tracker.get_forgotten_members(); });
    if (std::ranges::count(members, arrival.move.source_name,
                           [](const MemberSnapshot& member) { return member.node.name; }) > 0)
      abandoned_ids.push_back(arrival.move.id);
  }
  return abandoned_ids;
}

void PlacementManager::exchange_with_random_member(TimePoint now) {
  const bool has_exchanged = directory_->has_exchanged();
  if (has_exchanged && adopted_digest_ == 0) return;
  if (now < next_exchange_time_ && (!has_exchanged || now >= change_time_ + kExchangeInterval)) return;
  std::vector<MemberSnapshot> members =
      control_.run_task([](const Context& context) { return context.tracker.get_members(); });
  members.erase(members.begin());
  std::erase_if(members, [&](const MemberSnapshot& member) {
    return !member.is_member() || member.node.page_bytes != file_.node.page_bytes;
  });
  if (members.empty()) return;
  // Retries back off, since their handshakes could keep overloaded peers from finishing any in time.
  retry_interval_ = std::min(2 * retry_interval_, kExchangeInterval);
  next_exchange_time_ = now + (has_exchanged ? kExchangeInterval : retry_interval_);
  exchange_directory({members[generate_secret() % members.size()].node.peer_address});
}

Result<Move> PlacementManager::start_departure(const std::string& tenant, const NodeIdentity& destination,
                                               const std::optional<HostPort>& listen) {
  const std::scoped_lock lock(mutex_);
  if (is_moving(tenant)) return make_error("tenant {:?} is moving already", tenant);
  adopt_locations();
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
  ShardPlacement placement{.location = {.id = id,
                                        .move_count = (known != nullptr ? known->location.move_count : 0) + 1,
                                        .node = destination.name,
                                        .peer_address = destination.peer_address},
                           .secret = known != nullptr ? known->secret : "",
                           .is_configured = find_shard(file_, id) != nullptr,
                           .old_address = select_old_address(*running)};
  if (placement.secret.empty())
    placement.secret = fmt::format("{:016x}{:016x}", generate_secret(), generate_secret());
  placement.location.signature = placement.location.compute_signature(placement.secret);
  // Its clients' bytes would be the tenant's only plaintext on the network.
  if (moved.tls && !stays_on_machine) placement.old_address->unix_socket.clear();
  TenantOffer offer{placement.location, placement.secret, node.zone, format_tenant(moved),
                    listen.has_value()};
  offer.authorization = offer.compute_authorization(node.operator_key);
  move.settings = encode_state(offer);
  return forwarding_.prepare_forwarder(id).map([&] {
    departures_[tenant] = {.destination = destination.name, .placement = placement};
    publish_state();
    return move;
  });
}

MoveReport PlacementManager::finish_departure(const std::string& tenant) {
  const std::scoped_lock lock(mutex_);
  const Departure& departure = departures_.at(tenant);
  spare_deadline_ = Clock::now() + kSpareConnectionTimeout;
  MoveReport result{.shard = departure.placement.location.id.shard, .listen = departure.new_listen};
  // The server is stopping, and its record of the departure must outlast any later write.
  if (departure.is_recorded && !departure.has_left) return result;
  departures_.erase(tenant);
  adopted_digest_ = 0;
  publish_state();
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
  const std::scoped_lock lock(mutex_);
  const PlacementRecords previous = records_;
  std::vector<std::string> addresses;
  for (auto& [id, placement] : records_.placements) {
    if (!placement.old_address || (!tenant.empty() && tenant != id.tenant)) continue;
    addresses.push_back(to_string(placement.old_address->listen));
    placement.old_address.reset();
  }
  if (const Result<> saved = check_idle().and_then([&] { return save_records(); }); !saved) {
    records_ = previous;
    return tl::unexpected(saved.error());
  }
  update_forwarders();
  publish_state();
  return addresses;
}

Result<Config> PlacementManager::derive_config(const Config& file) const {
  for (const Config* side : {&file, &file_}) {
    for (const TenantConfig& tenant : side->tenants) {
      const TenantConfig* other = (side == &file ? file_ : file).find_tenant(tenant.name);
      if ((departures_.contains(tenant.name) || admissions_.contains(tenant.name)) &&
          (other == nullptr || *other != tenant))
        return make_error("tenant {:?} is moving, so its table cannot change now; try again", tenant.name);
    }
  }
  return records_.override_config(file).map([&](Config config) {
    for (const auto& [name, tenant] : moving_tenants_) {
      std::erase_if(config.tenants, [&](const TenantConfig& other) { return other.name == tenant.name; });
      config.tenants.push_back(tenant);
    }
    return config;
  });
}

void PlacementManager::adopt_config(Config file, std::shared_ptr<const Config> config) {
  file_ = std::move(file);
  {
    const std::scoped_lock lock(snapshot_mutex_);
    config_ = std::move(config);
  }
  needs_apply_ = false;
  records_.adopt_config(file_);
  adopt_locations();
  publish_state();
  update_forwarders();
  log_failure(save_records(), "save the placement file");
}

std::string PlacementManager::describe_ignored_tables(const Config& file) const {
  std::vector<std::string> descriptions;
  for (const auto& [id, placement] : records_.placements) {
    if (placement.location.node != file.node.name && find_shard(file, id) != nullptr)
      descriptions.push_back(
          fmt::format("tenant {:?} has moved to {:?}", id.tenant, placement.location.node));
  }
  if (descriptions.empty()) return "";
  return fmt::format("{}. Such a table is ignored: remove it, or give a new tenant another `shard`",
                     fmt::join(descriptions, ", and "));
}

Result<> PlacementManager::check_idle() const {
  if (needs_apply_)
    return make_error("a moved tenant has not started or stopped yet; see placement_failed in the log");
  if (departures_.empty() && admissions_.empty()) return {};
  return make_error("tenant {:?} is moving; try again later",
                    departures_.empty() ? admissions_.begin()->first : departures_.begin()->first);
}

std::string PlacementManager::format_records() const {
  return records_.empty() ? "" : format_placements(records_, file_.node.name);
}

Result<> PlacementManager::record_departure(const Move& move) {
  forwarding_.open_spare_connections(move.destination_address, control_.run_task([&](const Context& context) {
    return context.tenants.find_tenant(move.tenant)->get_connection_counters().open_connections;
  }));
  const std::scoped_lock lock(mutex_);
  Departure& departure = departures_.at(move.tenant);
  departure.placement.departure_id = move.id;
  departure.is_recorded = true;
  return save_records();
}

Result<> PlacementManager::erase_departure(const Move& move) {
  const std::scoped_lock lock(mutex_);
  Departure& departure = departures_.at(move.tenant);
  if (!std::exchange(departure.is_recorded, false)) return {};
  return save_records().map_error([&](const std::string& error) {
    departure.is_recorded = true;
    return error;
  });
}

bool PlacementManager::has_departure(MoveId id) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(records_.placements,
                             [&](const auto& entry) { return entry.second.departure_id == id; }) ||
         std::ranges::any_of(departures_, [&](const auto& entry) {
           return entry.second.is_recorded && entry.second.placement.departure_id == id;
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
  departure.has_left = true;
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
  exchange_directory(list_informed_peers(file_.node, records_));
}

void PlacementManager::remove_tenant(const Move& move) {
  std::unique_lock lock(mutex_);
  std::unique_ptr<TenantEndpoint> endpoint = std::move(departures_.at(move.tenant).endpoint);
  lock.unlock();
  endpoint.reset();
  lock.lock();
  moving_tenants_.erase(move.tenant);
  log_failure(apply_config(/*must_fit=*/false), "remove the moved tenant");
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
  const auto previous = admissions_.find(move.tenant);
  const bool is_repeated = previous != admissions_.end() && previous->second.move.id == move.id;
  if (!is_repeated && is_moving(move.tenant))
    return make_error("a tenant {:?} is moving there already", move.tenant);
  TenantOffer offer;
  Result<TenantConfig> tenant = decode_state(move.settings, offer).and_then([&] {
    return is_repeated ? moving_tenants_.at(move.tenant)
                       : place_tenant(move, offer, file_, *config_, records_);
  });
  if (!tenant) return tl::unexpected(tenant.error());
  const ShardId& id = offer.location.id;
  Arrival arrival{move,
                  {.location = offer.location,
                   .secret = offer.secret,
                   .is_configured = find_shard(file_, id) != nullptr}};
  if (!arrival.placement.is_configured) arrival.placement.settings = format_tenant(*tenant);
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
  const std::scoped_lock lock(mutex_);
  records_.arrivals[move.tenant] = admissions_.at(move.tenant);
  return save_records();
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
  adopted_digest_ = 0;
  // A record that stays on the disk is harmless: the source repeats that the move has not committed.
  log_failure(save_records(), "save the placement file");
  log_failure(apply_config(/*must_fit=*/false), "remove the arriving tenant");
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
  const std::scoped_lock lock(mutex_);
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
  if (Result<> saved = save_records(); !saved) return saved;
  admissions_.erase(admission);
  adopted_digest_ = 0;
  publish_state();
  exchange_directory(list_informed_peers(file_.node, records_));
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

// After a failure, the file has the saved text unless the failure followed the rename.
Result<> PlacementManager::save_records() {
  PlacementRecords durable = records_;
  for (const auto& [tenant, departure] : departures_) {
    if (departure.is_recorded) durable.placements[departure.placement.location.id] = departure.placement;
  }
  const std::string text = format_placements(durable, file_.node.name);
  Result<> saved = text == saved_text_ ? Result<>() : replace_secret_file(path_, text);
  std::error_code ignored;
  if (saved) {
    saved_text_ = text;
  } else if (std::filesystem::is_regular_file(path_, ignored) &&
             read_file(path_, saved_text_.size()).value_or("") != saved_text_) {
    saved_text_.clear();
  }
  needs_save_ = !saved;
  return saved.map_error([](const std::string& error) { return error + "; set state_directory"; });
}

void PlacementManager::publish_state() {
  std::map<ShardId, ShardRoute> routes;
  PlacementSnapshot snapshot;
  for (const auto& [id, placement] : records_.placements) {
    const bool is_here = placement.location.node == file_.node.name;
    const TenantConfig* tenant = find_shard(*config_, id);
    routes[id] = {.secret = placement.secret,
                  .location = placement.location,
                  .is_served = is_here && tenant != nullptr && !tenant->is_moving,
                  .continues_requests = partial_value_deadlines_.contains(id.tenant)};
    directory_->merge_location(placement.location);
    snapshot.shards.push_back(
        {.tenant = id.tenant,
         .shard = id.shard,
         .node = placement.location.node,
         .move_count = placement.location.move_count,
         .old_listen = placement.old_address ? to_string(placement.old_address->listen) : ""});
  }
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
  snapshot_ = std::move(snapshot);
}

void PlacementManager::update_forwarders() {
  for (const auto& [id, counters] : forwarding_.get_counters()) {
    const ShardPlacement* placement = records_.find_placement(id);
    if (!departures_.contains(id.tenant) && (placement == nullptr || !placement->old_address))
      forwarding_.remove_forwarder(id);
  }
  for (const auto& [id, placement] : records_.placements) {
    if (!placement.old_address || !forwarding_.get_sockets(id).empty() || find_shard(*config_, id) != nullptr)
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

void PlacementManager::adopt_locations() {
  bool has_changed = false;
  for (const ShardLocation& location : directory_->list_locations()) {
    if (is_moving(location.id.tenant) || !records_.adopt_location(location, *config_)) continue;
    log_learned_location(location);
    has_changed = true;
  }
  if (!has_changed) return;
  needs_save_ = true;
  log_failure(apply_config(/*must_fit=*/false), "follow a move that the fleet knows");
}

void PlacementManager::exchange_directory(std::vector<std::string> addresses) {
  control_.run_task([&](const Context& context) {
    for (std::string& address : addresses) {
      spawn_task(control_.get_io_context().get_executor(),
                 directory_->exchange_with(context.transport.get_connector(), std::move(address)));
    }
  });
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

bool PlacementManager::is_moving(const std::string& tenant) const {
  return departures_.contains(tenant) || admissions_.contains(tenant) || records_.arrivals.contains(tenant);
}

}  // namespace memtide
