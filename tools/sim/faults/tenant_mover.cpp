#include "tools/sim/faults/tenant_mover.h"

#include "tools/sim/faults/violation.h"

namespace memtide::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxCopyTime = 1s;
constexpr Duration kMaxCommitDelay = 10s;  // Longer than a ticket is valid.
constexpr Duration kClaimTimeout = 2s;
constexpr Duration kMaxMoveTime = 15s;

}  // namespace

TenantMover::Home TenantMover::draw_home(bool is_source) {
  Home home{.server = random_.draw_integer(0, fleet_.get_server_count() - 1)};
  const ServerProcess* process = fleet_.get_process(home.server);
  if (process == nullptr) return home;
  home.incarnation = process->get_node().incarnation;
  for (const auto& [id, tenant] : process->get_tenants()) {
    if (busy_tenants_.contains({home.incarnation, id})) continue;
    if (home.tenant == kNoTenant || (is_source && tenant.cache.get_remote_page_count() > 0)) home.tenant = id;
  }
  return home;
}

ServerProcess* TenantMover::find_process(const Home& home) const {
  ServerProcess* process = fleet_.get_process(home.server);
  if (process == nullptr || process->is_paused() || process->get_node().incarnation != home.incarnation)
    return nullptr;
  const auto tenant = process->get_tenants().find(home.tenant);
  return tenant == process->get_tenants().end() || tenant->second.is_stopping ? nullptr : process;
}

void TenantMover::start_random_move() {
  const Home source = draw_home(/*is_source=*/true);
  const Home destination = draw_home(/*is_source=*/false);
  ServerProcess* process = find_process(source);
  if (process == nullptr || find_process(destination) == nullptr || source.server == destination.server)
    return;
  trace_(fmt::format("tenant {} of server {} starts to move to tenant {} of server {}", source.tenant,
                     source.server, destination.tenant, destination.server));
  process->run_step([&](Tracker& tracker, TimePoint now) {
    tracker.authorize_lease_transfer(source.tenant, destination.incarnation, now);
  });
  EventQueue& events = fleet_.get_events();
  for (const Home& home : {source, destination}) {
    busy_tenants_.emplace(home.incarnation, home.tenant);
    events.schedule_after(kMaxMoveTime,
                          [this, home] { busy_tenants_.erase({home.incarnation, home.tenant}); });
  }
  events.schedule_after(random_.draw_boolean(0.2) ? 0s : random_.draw_duration({}, kMaxCopyTime),
                        [this, source, destination] { commit_move(source, destination); });
}

void TenantMover::commit_move(const Home& source, const Home& destination) {
  ServerProcess* process = find_process(source);
  if (process == nullptr) return;
  if (has_ended_ || random_.draw_boolean(0.1)) {
    process->run_step(
        [&](Tracker& tracker, TimePoint now) { tracker.cancel_lease_transfer(source.tenant, now); });
    return;
  }
  trace_(fmt::format("server {} commits the move of tenant {}", source.server, source.tenant));
  ServerProcess::MoveCommit commit;
  process->run_step([&](Tracker&, TimePoint) { commit = process->commit_move(source.tenant); });
  for (uint32_t count = random_.draw_boolean(0.1) ? 0 : random_.draw_integer(1, 2); count > 0; --count) {
    fleet_.get_events().schedule_after(
        random_.draw_duration({}, random_.draw_boolean(0.8) ? 20ms : kMaxCommitDelay),
        [this, destination, commit] { deliver_commit(destination, commit); });
  }
  if (random_.draw_boolean(0.1)) {
    trace_(fmt::format("server {} restarts", source.server));
    fleet_.start_server(source.server);
  } else if (random_.draw_boolean(0.5)) {
    remove_tenant(source);
  }
}

void TenantMover::deliver_commit(const Home& destination, const ServerProcess::MoveCommit& commit) {
  ServerProcess* process = find_process(destination);
  if (process == nullptr || has_ended_) return;
  trace_(fmt::format("server {} claims leases for tenant {}", destination.server, destination.tenant));
  process->run_step([&](Tracker&, TimePoint) {
    require_success(process->accept_move(destination.tenant, commit, kClaimTimeout));
  });
}

void TenantMover::remove_tenant(const Home& home) {
  const std::string name = fleet_.get_process(home.server)->get_tenants().at(home.tenant).name;
  TrackerSettings settings = fleet_.get_server_options(home.server).settings;
  std::erase_if(settings.tenants, [&](const TenantSettings& tenant) { return tenant.name == name; });
  if (!settings.tenants.empty()) fleet_.reload_server(home.server, std::move(settings));
}

}  // namespace memtide::sim
