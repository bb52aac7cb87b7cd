// The limits on this process's memory: the machine's, and those of control groups of version 1 or 2.
#pragma once

#include <cstdint>
#include <filesystem>

namespace memtide {

uint64_t get_machine_memory_bytes();

// Returns bytes, or UINT64_MAX without a limit. `root` is the directory that holds proc/ and sys/.
uint64_t read_cgroup_memory_limit(const std::filesystem::path& root);

}  // namespace memtide
