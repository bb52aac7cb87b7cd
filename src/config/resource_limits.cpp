#include "config/resource_limits.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/arithmetic.h"
#include "base/system/file.h"
#include "base/units.h"

namespace memtide {
namespace {

using std::filesystem::path;

constexpr uint64_t kMaxKernelFileBytes = 64 * kKiB;
constexpr uint64_t kFixedOverheadBytes = 24 * kMiB;
constexpr uint64_t kPoolBytesPerOverheadByte = 50;
// A segment's metadata, the tables of pages, and an entry of a /v1/ledger response.
constexpr uint64_t kMinOverheadBytesPerPage = kKiB;
// Address space that is mostly not resident: libraries, the threads that every server has, and one tenant.
constexpr uint64_t kFixedAddressSpaceBytes = 192 * kMiB;
// The stacks of a worker and of its share of the background threads.
constexpr uint64_t kAddressSpaceBytesPerWorker = 16 * kMiB;

// The directories of this process's groups for `controller`, and of their ancestors.
std::vector<path> list_cgroup_directories(const path& root, const std::string& controller) {
  const std::string memberships = read_file(root / "proc/self/cgroup", kMaxKernelFileBytes).value_or("");
  std::vector<path> directories;
  for (const auto line : absl::StrSplit(memberships, '\n')) {
    // ID:CONTROLLERS:PATH. Version 2 lists no controllers, and version 1 mounts each hierarchy under its
    // list.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    const std::vector<std::string> controllers = absl::StrSplit(fields[1], ',');
    if (!fields[1].empty() && std::ranges::count(controllers, controller) == 0) continue;
    directories.push_back(root / "sys/fs/cgroup" / fields[1]);
    for (const path& component : path(fields[2]).relative_path())
      directories.push_back(directories.back() / component);
  }
  return directories;
}

// The word at `index` in the file. "max", -1 and a missing file mean no limit.
uint64_t read_limit(const path& file, size_t index = 0) {
  const std::vector<std::string> words =
      absl::StrSplit(read_file(file, kMaxKernelFileBytes).value_or(""), ' ');
  uint64_t limit = 0;
  return index < words.size() && absl::SimpleAtoi(words[index], &limit) ? limit : UINT64_MAX;
}

uint64_t get_unused_address_space_bytes(const Config& config) {
  return kFixedAddressSpaceBytes + config.node.worker_threads * kAddressSpaceBytesPerWorker +
         subtract_saturating<size_t>(config.tenants.size(), 1) * kAddressSpaceBytesPerTenant;
}

uint64_t get_overhead_bytes(const Config& config) {
  const uint64_t pool_bytes = config.get_pool_bytes();
  return std::max(pool_bytes / kPoolBytesPerOverheadByte,
                  pool_bytes / config.node.page_bytes * kMinOverheadBytesPerPage) +
         kFixedOverheadBytes;
}

// A get holds a whole borrowed value.
uint64_t get_min_buffer_bytes(const TenantConfig& tenant) {
  return tenant.max_remote_bytes == 0 ? kMinBufferedBytes
                                      : std::max(kMinBufferedBytes, tenant.max_value_bytes);
}

uint64_t sum_buffer_bytes(const Config& config) {
  uint64_t buffer_bytes = 0;
  for (const TenantConfig& tenant : config.tenants)
    buffer_bytes += std::max(tenant.max_buffered_bytes, get_min_buffer_bytes(tenant));
  return buffer_bytes;
}

// With full buffers, and without a training or the metadata of borrowed memory.
uint64_t get_needed_bytes(const Config& config) {
  return config.get_pool_bytes() + get_overhead_bytes(config) + sum_buffer_bytes(config);
}

// Half of what is spare, so the address space that is reserved for a larger pool does not lower it at a
// reload.
uint64_t get_max_metadata_bytes(const Config& config, const MemoryLimits& limits, uint64_t available_bytes) {
  const uint64_t limit_bytes =
      std::min({limits.machine_bytes, limits.cgroup_bytes,
                subtract_saturating(limits.address_space_bytes, get_unused_address_space_bytes(config))});
  uint64_t training_bytes = 0;
  for (const TenantConfig& tenant : config.tenants) {
    if (tenant.compresses_values) training_bytes = std::max(training_bytes, get_training_bytes(tenant));
  }
  const uint64_t needed_bytes = get_needed_bytes(config) + training_bytes;
  return std::min({config.max_metadata_bytes, subtract_saturating(limit_bytes, needed_bytes) / 2,
                   subtract_saturating(available_bytes, needed_bytes)});
}

}  // namespace

MemoryLimits read_memory_limits(const path& root) {
  MemoryLimits limits{.machine_bytes =
                          static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE)};
  for (const path& directory : list_cgroup_directories(root, "memory")) {
    for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"})
      limits.cgroup_bytes = std::min(limits.cgroup_bytes, read_limit(directory / name));
  }
  if (rlimit limit{}; getrlimit(RLIMIT_AS, &limit) == 0) limits.address_space_bytes = limit.rlim_cur;
  // It counts every private, writable mapping.
  if (rlimit limit{}; getrlimit(RLIMIT_DATA, &limit) == 0 && limit.rlim_cur < limits.address_space_bytes) {
    limits.address_space_bytes = limit.rlim_cur;
    limits.address_space_option = 'd';
  }
  return limits;
}

uint32_t count_available_cpus(const path& root) {
  cpu_set_t mask;
  // The call fails on a machine with more CPUs than the mask holds.
  uint64_t cpu_count =
      sched_getaffinity(0, sizeof(mask), &mask) == 0 ? CPU_COUNT(&mask) : std::thread::hardware_concurrency();
  for (const path& directory : list_cgroup_directories(root, "cpu")) {
    const uint64_t quota =
        std::min(read_limit(directory / "cpu.max"), read_limit(directory / "cpu.cfs_quota_us"));
    const uint64_t period =
        std::min(read_limit(directory / "cpu.max", 1), read_limit(directory / "cpu.cfs_period_us"));
    if (quota != UINT64_MAX && quota > 0 && period > 0)
      cpu_count = std::min(cpu_count, (quota - 1) / period + 1);
  }
  return std::max<uint64_t>(cpu_count, 1);
}

uint64_t get_training_bytes(const TenantConfig& tenant) {
  // Connections normally leave three quarters of max_buffered unused.
  return std::min(tenant.max_training_bytes, tenant.max_buffered_bytes / 4 * 3);
}

Result<Config> fit_to_memory(Config config, const MemoryLimits& limits, uint64_t reserved_pool_bytes,
                             uint64_t used_metadata_bytes) {
  const uint64_t unused_bytes = get_unused_address_space_bytes(config) +
                                subtract_saturating(reserved_pool_bytes, config.get_pool_bytes());
  const uint64_t available_bytes = std::min({limits.machine_bytes, limits.cgroup_bytes,
                                             subtract_saturating(limits.address_space_bytes, unused_bytes)});
  uint64_t min_buffer_bytes = 0;
  for (const TenantConfig& tenant : config.tenants) min_buffer_bytes += get_min_buffer_bytes(tenant);
  const uint64_t pool_bytes = config.get_pool_bytes();
  const uint64_t overhead_bytes = get_overhead_bytes(config) + min_buffer_bytes;
  if (pool_bytes + overhead_bytes + used_metadata_bytes > available_bytes) {
    const std::string limit =
        available_bytes == limits.machine_bytes ? "the machine's memory of " + format_size(available_bytes)
        : available_bytes == limits.cgroup_bytes
            ? "the cgroup's memory of " + format_size(available_bytes)
            : fmt::format(
                  "the address space limit (ulimit -{}) of {}, less {} for libraries, stacks and tables",
                  limits.address_space_option, format_size(limits.address_space_bytes),
                  format_size(unused_bytes));
    const std::string metadata_note =
        used_metadata_bytes == 0
            ? ""
            : fmt::format(
                  "; the overhead includes {} for the metadata of borrowed memory, which a restart frees",
                  format_size(used_metadata_bytes));
    return make_error("the pool of {} (the sum of the tenants' sizes) and {} of overhead exceed {}{}",
                      format_size(pool_bytes), format_size(overhead_bytes + used_metadata_bytes), limit,
                      metadata_note);
  }
  const uint64_t spare_bytes = available_bytes - pool_bytes - overhead_bytes - used_metadata_bytes;
  const uint64_t optional_bytes = sum_buffer_bytes(config) - min_buffer_bytes;
  // One tenant at a time trains a dictionary. A tenth of the overhead is for that.
  const uint64_t training_bytes = subtract_saturating(spare_bytes, optional_bytes) + (overhead_bytes / 10);
  for (TenantConfig& tenant : config.tenants)
    tenant.max_training_bytes = std::min(tenant.max_training_bytes, training_bytes);
  config.max_metadata_bytes =
      std::max(used_metadata_bytes, get_max_metadata_bytes(config, limits, available_bytes));
  if (optional_bytes <= spare_bytes) return config;
  const double share = static_cast<double>(spare_bytes) / static_cast<double>(optional_bytes);
  for (TenantConfig& tenant : config.tenants) {
    const uint64_t min_bytes = std::min(tenant.max_buffered_bytes, get_min_buffer_bytes(tenant));
    const auto kept_bytes =
        static_cast<uint64_t>(share * static_cast<double>(tenant.max_buffered_bytes - min_bytes));
    tenant.max_buffered_bytes = min_bytes + kept_bytes / kKiB * kKiB;
  }
  return config;
}

uint64_t get_free_pool_bytes(const Config& config, const MemoryLimits& limits, uint64_t reserved_pool_bytes,
                             uint64_t used_metadata_bytes) {
  constexpr uint64_t kMachineBytesPerSystemByte = 10;
  const uint64_t limit_bytes = std::min(
      limits.machine_bytes - (limits.machine_bytes / kMachineBytesPerSystemByte), limits.cgroup_bytes);
  const uint64_t spare_bytes =
      subtract_saturating(limit_bytes, get_needed_bytes(config) + used_metadata_bytes + kMinBufferedBytes);
  return std::min(spare_bytes - (spare_bytes / kPoolBytesPerOverheadByte),
                  subtract_saturating(reserved_pool_bytes, config.get_pool_bytes()));
}

uint64_t get_max_pool_bytes(const Config& config, const MemoryLimits& limits) {
  const uint64_t pool_bytes = config.get_pool_bytes();
  uint64_t training_bytes = 0;
  for (const TenantConfig& tenant : config.tenants)
    training_bytes = std::max(training_bytes, tenant.max_training_bytes);
  const uint64_t needed_bytes =
      get_needed_bytes(config) + training_bytes + get_unused_address_space_bytes(config);
  // The other half of the spare address space is for what a larger pool needs besides its pages.
  const uint64_t growth_bytes = subtract_saturating(limits.address_space_bytes, needed_bytes) / 2;
  return pool_bytes + std::min(growth_bytes, subtract_saturating(limits.machine_bytes, pool_bytes));
}

}  // namespace memtide
