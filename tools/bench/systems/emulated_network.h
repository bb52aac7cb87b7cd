// Gives each server of a workload a network namespace, with an emulated link to its peers and a veth pair to
// the clients. The namespaces have no names, so the kernel removes them and their devices when this process
// and its children have exited. Not thread-safe.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <vector>

#include "config/config.h"
#include "tools/bench/link/packet_relay.h"

namespace memtide::bench {

// Moves the calling thread, for the rest of its life, to a new network namespace with a loopback interface.
// The threads and processes that it starts afterwards inherit the namespace.
Result<> enter_client_namespace(const std::filesystem::path& log_directory);

class EmulatedNetwork {
 public:
  // Requires enter_client_namespace on the calling thread. Each network of one client namespace needs its own
  // `network_index`, below 255. `directory` receives the cluster key and the output of `ip`.
  static Result<std::unique_ptr<EmulatedNetwork>> create(const Link& link, const PauseSchedules& schedules,
                                                         size_t network_index,
                                                         const std::filesystem::path& directory);

  // Sets the listen addresses, the cluster key and the admitted clients. There is one config for each server.
  void configure_servers(std::vector<Config>& configs) const;
  // For each server, the arguments that run a command in its namespace.
  std::vector<std::vector<std::string>> list_command_prefixes() const;
  // The sum over all links so far. Thread-safe.
  uint64_t get_peer_bytes() const { return relay_.get_delivered_bytes(); }

 private:
  EmulatedNetwork(LinkModel model, size_t network_index, std::filesystem::path directory)
      : network_index_(network_index), directory_(std::move(directory)), relay_(std::move(model)) {}

  Result<> write_cluster_key() const;
  // Moves the calling thread to the new namespace.
  Result<> create_server_namespace();
  Result<> add_server(uint32_t mtu);
  std::string get_namespace_path(size_t server_index) const;
  // `host_number` is 1 for the clients' end of the veth pair, and 2 for the server's.
  std::string get_veth_address(size_t server_index, int host_number) const;

  size_t network_index_;
  std::filesystem::path directory_;
  std::vector<std::unique_ptr<FILE, int (*)(FILE*)>> namespace_files_;
  PacketRelay relay_;
};

}  // namespace memtide::bench
