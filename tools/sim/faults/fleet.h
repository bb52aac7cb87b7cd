// A simulated fleet: server processes on a simulated network, in simulated time. The same seed and the
// same calls give the same run. Not thread-safe, but separate fleets share nothing.
//
//   Fleet fleet({.seed = 1, .make_policy = ...});
//   fleet.start_server(fleet.add_server({.settings = {.seeds = {get_server_address(0)}, .tenants = ...}}));
//   fleet.get_events().run_for(10s);
//   fleet.get_process(0)->run_step([&](Tracker& tracker, TimePoint now) { tracker.on_tenant_report(...); });
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "tools/sim/faults/network.h"
#include "tools/sim/faults/server_process.h"

namespace memtide::sim {

std::string get_server_address(size_t server);

struct ServerOptions {
  TrackerSettings settings;
  std::string zone;
  std::string rack;
  uint32_t page_bytes = kMiB;
  uint32_t max_page_count = 1U << 24;
  Duration lease_term = TrackerOptions().lease_term;
  uint64_t max_borrower_connections = UINT64_MAX;
};

struct FleetOptions {
  uint64_t seed = 0;
  std::function<std::unique_ptr<MarketPolicy>(size_t server, uint64_t seed)> make_policy;
  CacheTiming cache_timing;
  // Called after each step of a server and its effects.
  std::function<void(size_t server)> after_step = [](size_t) {};
  // Called for each message as it is sent. A message is lost if this returns false.
  std::function<bool(size_t from, size_t to, const std::string& bytes, bool is_gossip)> filter_message =
      [](auto&&...) { return true; };
};

class Fleet {
 public:
  explicit Fleet(FleetOptions options);
  Fleet(const Fleet&) = delete;
  Fleet& operator=(const Fleet&) = delete;

  // Returns the index of the new server, which is not running yet.
  size_t add_server(ServerOptions options);
  // Starts a new incarnation, in place of any running one.
  void start_server(size_t server);
  void crash_server(size_t server) { servers_.at(server).process.reset(); }
  // As SIGTERM does. A paused server crashes instead.
  void shut_down_server(size_t server);
  // As SIGHUP does. `settings` must be valid, and the server running and not paused.
  void reload_server(size_t server, TrackerSettings settings);

  size_t get_server_count() const { return servers_.size(); }
  // Null if the server is not running.
  ServerProcess* get_process(size_t server) const { return servers_.at(server).process.get(); }
  const ServerOptions& get_server_options(size_t server) const { return servers_.at(server).options; }
  EventQueue& get_events() { return events_; }
  Network& get_network() { return network_; }
  Random& get_random() { return random_; }

 private:
  struct Host {
    ServerOptions options;
    std::shared_ptr<ServerProcess> process;
  };

  void send_message(size_t from, const std::string& address, const std::string& bytes, bool is_gossip);

  FleetOptions options_;
  EventQueue events_;
  Random random_;
  Network network_;
  std::vector<Host> servers_;
  std::unordered_map<std::string, size_t> servers_by_address_;
};

}  // namespace memtide::sim
