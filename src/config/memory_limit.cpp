#include "config/memory_limit.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>

#include "base/file.h"
#include "base/units.h"
#include "config/config.h"

namespace memtide {
namespace {

constexpr uint64_t kMaxKernelFileBytes = 64 * kKiB;

// The lowest value of `file_name` in `group` and its ancestors. "max" and a missing file mean no limit.
uint64_t read_hierarchy_limit(const std::filesystem::path& mount_point, std::filesystem::path group,
                              std::string_view file_name) {
  uint64_t lowest_limit = UINT64_MAX;
  for (group = group.relative_path();; group = group.parent_path()) {
    uint64_t limit = 0;
    if (absl::SimpleAtoi(read_file(mount_point / group / file_name, kMaxKernelFileBytes).value_or(""),
                         &limit)) {
      lowest_limit = std::min(lowest_limit, limit);
    }
    if (group.empty()) return lowest_limit;
  }
}

}  // namespace

uint64_t get_machine_memory_bytes() {
  return static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
}

uint64_t read_cgroup_memory_limit(const std::filesystem::path& root) {
  const std::string memberships = read_file(root / "proc/self/cgroup", kMaxKernelFileBytes).value_or("");
  const std::filesystem::path mount_point = root / "sys/fs/cgroup";
  uint64_t limit = UINT64_MAX;
  for (const auto line : absl::StrSplit(memberships, '\n')) {
    // ID:CONTROLLERS:PATH. Version 2 lists no controllers.
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    if (fields[1].empty()) {
      limit = std::min(limit, read_hierarchy_limit(mount_point, fields[2], "memory.max"));
    } else if (fields[1] == "memory") {
      limit =
          std::min(limit, read_hierarchy_limit(mount_point / "memory", fields[2], "memory.limit_in_bytes"));
    }
  }
  return limit;
}

Result<> check_pool_fits_memory(const Config& config) {
  const uint64_t machine_bytes = get_machine_memory_bytes();
  const uint64_t available_bytes = std::min(machine_bytes, read_cgroup_memory_limit("/"));
  const uint64_t pool_bytes = config.get_pool_bytes();
  const uint64_t overhead_bytes = pool_bytes / 50 + 24 * kMiB;
  if (pool_bytes + overhead_bytes <= available_bytes) return {};
  return make_error(
      "the pool of {} (the sum of the tenants' sizes) and {} of overhead exceed the {} memory of {}",
      format_size(pool_bytes), format_size(overhead_bytes),
      available_bytes == machine_bytes ? "machine's" : "cgroup's", format_size(available_bytes));
}

}  // namespace memtide
