#include "tools/sim/faults/fleet.h"

#include "tools/sim/faults/violation.h"

namespace memtide::sim {

std::string get_server_address(size_t server) { return fmt::format("cache-{:03}:7400", server); }

Fleet::Fleet(FleetOptions options)
    : options_(std::move(options)), random_(options_.seed), network_(events_, random_) {}

size_t Fleet::add_server(ServerOptions options) {
  servers_by_address_.emplace(get_server_address(servers_.size()), servers_.size());
  servers_.push_back({.options = std::move(options)});
  return servers_.size() - 1;
}

void Fleet::start_server(size_t server) {
  Host& host = servers_.at(server);
  const TrackerOptions tracker_options{.node = {.incarnation = random_.draw_bits() | 1,
                                                .name = fmt::format("cache-{:03}", server),
                                                .peer_address = get_server_address(server),
                                                .admin_address = fmt::format("cache-{:03}:7401", server),
                                                .zone = host.options.zone,
                                                .page_bytes = host.options.page_bytes,
                                                .rack = host.options.rack},
                                       .max_page_count = host.options.max_page_count,
                                       .random_seed = random_.draw_bits(),
                                       .lease_term = host.options.lease_term,
                                       .max_borrower_connections = host.options.max_borrower_connections};
  std::unique_ptr<MarketPolicy> policy = options_.make_policy(server, random_.draw_bits());
  host.process = std::make_shared<ServerProcess>(
      ServerProcess::Environment{
          .events = events_,
          .random = random_,
          .cache_timing = options_.cache_timing,
          .send_message = [this, server](const auto& address, const auto& bytes,
                                         bool is_gossip) { send_message(server, address, bytes, is_gossip); },
          .after_step = [this, server] { options_.after_step(server); }},
      tracker_options, std::move(policy));
  reload_server(server, host.options.settings);
}

void Fleet::shut_down_server(size_t server) {
  if (ServerProcess* process = get_process(server)) {
    process->run_step([](Tracker& tracker, TimePoint now) { tracker.shut_down(now); });
  }
  crash_server(server);
}

void Fleet::reload_server(size_t server, TrackerSettings settings) {
  Host& host = servers_.at(server);
  host.options.settings = std::move(settings);
  host.process->run_step([settings = host.options.settings](Tracker& tracker, TimePoint now) {
    require_success(tracker.apply_settings(settings, now));
  });
}

void Fleet::send_message(size_t from, const std::string& address, const std::string& bytes, bool is_gossip) {
  const auto entry = servers_by_address_.find(address);
  if (entry == servers_by_address_.end() || !options_.filter_message(from, entry->second, bytes, is_gossip)) {
    return;
  }
  network_.transmit_message(from, entry->second, [this, to = entry->second, bytes, is_gossip] {
    if (ServerProcess* process = get_process(to)) {
      process->run_step([bytes, is_gossip](Tracker& tracker, TimePoint now) {
        require_success(is_gossip ? tracker.on_gossip_message(bytes, now)
                                  : tracker.on_control_message(bytes, now));
      });
    }
  });
}

}  // namespace memtide::sim
