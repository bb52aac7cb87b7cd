// The configuration with which an upgraded server continues.
#pragma once

#include "config/resource_limits.h"
#include "migration/handover/envelope.h"

namespace memtide {

// Parses the texts that the previous program had in force, whatever the files hold now, and fits the result
// to the memory limits. Only a reload applies changed files.
inline Result<Config> restore_config(const Envelope& envelope, const std::filesystem::path& config_path) {
  return load_config(config_path, {envelope.config_files}).and_then([&](Config config) {
    config.node.worker_threads = envelope.worker_count;
    const uint64_t reserved_bytes = uint64_t{envelope.max_page_count} * config.node.page_bytes;
    return fit_to_memory(std::move(config), read_memory_limits(), reserved_bytes);
  });
}

}  // namespace memtide
