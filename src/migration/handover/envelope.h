// What a server hands to its next program, besides the arena and the control plane's state. Descriptors keep
// their numbers. Each visit_state is part of the format: see serialization/state_codec.h.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/types.h"
#include "migration/handover/saved_endpoint.h"

namespace memtide {

struct SavedTransport {
  void visit_state(auto& visit) { visit(stream_descriptor, datagram_descriptor, write_sequence, fence); }

  int stream_descriptor = -1;  // These two are bound to the peer port.
  int datagram_descriptor = -1;
  uint64_t write_sequence = 0;  // Of the latest write to any lender.
  std::string fence;            // From PageFence::save_state.
};

// The operator's request, which the next program answers.
struct UpgradeCommand {
  void visit_state(auto& visit) { visit(descriptor, caller, arguments, warning); }

  int descriptor = -1;
  IpAddress caller{};
  std::string arguments;
  std::string warning;  // For the response.
};

struct Envelope {
  void visit_state(auto& visit) {
    visit(process_id, release, pause_time, unix_clock_offset, config_files, worker_count, last_reload_failed,
          incarnation, max_page_count, arena_descriptor, transport, endpoints, admin_listeners, command,
          foreign_descriptors, placements, forwarders, host_name, warming_records, usage_history, directory);
  }

  // All that the server owns.
  std::vector<int> list_descriptors() const {
    std::vector<int> descriptors{arena_descriptor, transport.stream_descriptor, transport.datagram_descriptor,
                                 command.descriptor};
    for (const SavedListener& listener : admin_listeners) descriptors.push_back(listener.descriptor);
    for (const auto& [tenant, endpoint] : endpoints) {
      for (const SavedListener& listener : endpoint.listeners) descriptors.push_back(listener.descriptor);
      for (const SavedConnection& connection : endpoint.connections)
        descriptors.push_back(connection.descriptor);
    }
    for (const SavedForwarder& forwarder : forwarders) {
      for (const SavedListener& listener : forwarder.listeners) descriptors.push_back(listener.descriptor);
      for (const SavedRelay& relay : forwarder.relays) {
        descriptors.push_back(relay.client.descriptor);
        if (relay.upstream_descriptor >= 0) descriptors.push_back(relay.upstream_descriptor);
      }
    }
    return descriptors;
  }

  size_t count_connections() const {
    size_t connection_count = 0;
    for (const auto& [tenant, endpoint] : endpoints) connection_count += endpoint.connections.size();
    for (const SavedForwarder& forwarder : forwarders) connection_count += forwarder.relays.size();
    return connection_count;
  }

  // Those of the connections.
  size_t count_client_descriptors() const {
    size_t descriptor_count = count_connections();
    for (const SavedForwarder& forwarder : forwarders) {
      for (const SavedRelay& relay : forwarder.relays)
        descriptor_count += relay.upstream_descriptor >= 0 ? 1 : 0;
    }
    return descriptor_count;
  }

  int process_id = 0;  // No other process may serve this state.
  std::string release;
  TimePoint pause_time;  // When the server stopped serving clients.
  Duration unix_clock_offset{};
  std::map<std::string, std::string> config_files;  // The texts of the configuration in force, by path.
  uint32_t worker_count = 0;                        // Its default depends on the CPUs at the first start.
  bool last_reload_failed = false;
  Incarnation incarnation = 0;
  uint32_t max_page_count = 0;
  int arena_descriptor = -1;
  SavedTransport transport;
  std::map<std::string, SavedEndpoint> endpoints;  // By tenant name.
  std::vector<SavedListener> admin_listeners;
  UpgradeCommand command;
  std::vector<int> foreign_descriptors;  // Those that the process had at its first start, such as a lock's.
  std::string placements;  // The records in force, as in their file. Empty if no tenant has ever moved.
  std::vector<SavedForwarder> forwarders;
  // Release 0.4.0 lacks the rest, so the program after it reads the machine and the files instead.
  std::string host_name;                                      // Of HostDefaults.
  std::optional<std::vector<WarmingRecord>> warming_records;  // See WarmingFile::get_saved_records.
  std::string usage_history;                                  // As in its file.
  std::string directory;                                      // The encoded DirectoryEntries.
};

}  // namespace memtide
