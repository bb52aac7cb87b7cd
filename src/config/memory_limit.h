// The memory limit that control groups of version 1 or 2 impose on this process.
#pragma once

#include <cstdint>
#include <filesystem>

namespace memtide {

// Returns bytes, or UINT64_MAX without a limit. `root` is the directory that holds proc/ and sys/.
uint64_t read_cgroup_memory_limit(const std::filesystem::path& root);

}  // namespace memtide
