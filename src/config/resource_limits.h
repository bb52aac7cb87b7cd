// The limits on this process's memory and CPU time, and what a configuration needs of them. The limits come
// from the machine, from resource limits and affinity, and from control groups of version 1 or 2.
#pragma once

#include <cstdint>
#include <filesystem>

#include "config/config.h"

namespace memtide {

// Mostly the table of segment ids, which is mapped for its limit and resident only where it is used.
inline constexpr uint64_t kAddressSpaceBytesPerTenant = 18 * kMiB;

// UINT64_MAX means no limit.
struct MemoryLimits {
  uint64_t machine_bytes = UINT64_MAX;
  uint64_t cgroup_bytes = UINT64_MAX;         // The lower of memory.max and memory.high.
  uint64_t address_space_bytes = UINT64_MAX;  // The lower of `ulimit -v` and `ulimit -d`.
  char address_space_option = 'v';
};

// `root` is the directory that holds proc/ and sys/.
MemoryLimits read_memory_limits(const std::filesystem::path& root = "/");

// The CPUs in the affinity mask, or the CPU quota rounded up if that is less.
uint32_t count_available_cpus(const std::filesystem::path& root = "/");

// The most memory that the training of one of the tenant's dictionaries takes.
uint64_t get_training_bytes(const TenantConfig& tenant);

// Lowers the tenants' max_buffered in proportion until the whole server fits `limits`. Fails if it does not
// fit with the smallest buffers. `reserved_pool_bytes` is the address space that a running server holds for
// its pool, and `used_metadata_bytes` what its tenants have taken of Config::max_metadata_bytes.
Result<Config> fit_to_memory(Config config, const MemoryLimits& limits, uint64_t reserved_pool_bytes = 0,
                             uint64_t used_metadata_bytes = 0);

// The largest tenant that a running server can receive without lowering any max_buffered. A tenth of the
// machine's memory stays for the system.
uint64_t get_free_pool_bytes(const Config& config, const MemoryLimits& limits, uint64_t reserved_pool_bytes,
                             uint64_t used_metadata_bytes);

// The size up to which a reload can grow the pool, for which the server reserves address space. At least the
// pool.
uint64_t get_max_pool_bytes(const Config& config, const MemoryLimits& limits);

}  // namespace memtide
