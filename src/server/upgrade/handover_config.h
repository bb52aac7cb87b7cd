// The configuration with which an upgraded server continues.
#pragma once

#include "config/host_defaults.h"
#include "config/resource_limits.h"
#include "migration/handover/envelope.h"
#include "serialization/state_codec.h"
#include "server/placement/placement_records.h"

namespace memtide {

struct RestoredConfig {
  Config file;
  PlacementRecords records;
  Config config;  // In force.
  DirectoryEntries directory;
};

// Parses the texts that the previous program had in force, whatever the files hold now, and fits the result
// to the memory limits. Only a reload applies changed files. Sets this process's HostDefaults.
inline Result<RestoredConfig> restore_config(const Envelope& envelope,
                                             const std::filesystem::path& config_path) {
  if (!envelope.host_name.empty()) get_host_defaults().host_name = envelope.host_name;
  get_host_defaults().worker_count = envelope.worker_count;
  DirectoryEntries directory;
  if (const Result<> decoded = decode_state(envelope.directory, directory); !decoded)
    return tl::unexpected(decoded.error());
  return load_config(config_path, {envelope.config_files}).and_then([&](const Config& file) {
    const uint64_t reserved_bytes = uint64_t{envelope.max_page_count} * file.node.page_bytes;
    return parse_placements(envelope.placements, file.node.name)
        .and_then([&](const PlacementRecords& records) {
          return records.override_config(file)
              .and_then([&](Config config) {
                return fit_to_memory(std::move(config), read_memory_limits(), reserved_bytes);
              })
              .map([&](Config config) {
                return RestoredConfig{file, records, std::move(config), std::move(directory)};
              });
        });
  });
}

}  // namespace memtide
