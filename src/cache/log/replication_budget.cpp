#include "cache/log/replication_budget.h"

#include <ctime>
#include <utility>

#include "base/types.h"

namespace memtide {
namespace {

constexpr Duration kSampleInterval = std::chrono::milliseconds(100);
// Above this utilization, requests begin to queue for a CPU.
constexpr double kMaxCpuUtilization = 0.6;
// A quarter of the smallest pool of transfer buffers. It is also what paces a restoration.
constexpr uint64_t kMaxReservedBytes = 2 * kMiB;

}  // namespace

bool ReplicationBudget::has_spare_cpu(TimePoint now) {
  if (cpu_count_ == 0) return true;
  const std::scoped_lock lock(mutex_);
  if (now >= sample_time_ + kSampleInterval) {
    timespec time{};
    clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
    const Duration cpu_time = std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
    has_spare_cpu_ = to_seconds(cpu_time - std::exchange(cpu_time_, cpu_time)) <
                     kMaxCpuUtilization * cpu_count_ * to_seconds(now - std::exchange(sample_time_, now));
  }
  return has_spare_cpu_;
}

ReplicationBudget::Reservation ReplicationBudget::try_reserve_bytes(uint32_t byte_count, bool is_read_back) {
  if (reserved_bytes_->fetch_add(byte_count) >= kMaxReservedBytes / (is_read_back ? 2 : 1)) {
    *reserved_bytes_ -= byte_count;
    return nullptr;
  }
  return {reserved_bytes_.get(), [counter = reserved_bytes_, byte_count](void*) { *counter -= byte_count; }};
}

}  // namespace memtide
