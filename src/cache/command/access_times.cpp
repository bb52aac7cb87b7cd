#include "cache/command/access_times.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/arithmetic.h"
#include "base/hash.h"

namespace memtide {
namespace {

constexpr uint64_t kTenantBytesPerTableByte = 1024;
constexpr uint64_t kMinTableBytes = 64 * kKiB;
constexpr uint64_t kTagMask = ~uint64_t{UINT32_MAX};
constexpr uint64_t kTokenCount = uint64_t{1} << AccessTimes::kCasTokenBits;
constexpr Duration kTimePerToken = std::chrono::microseconds(1);
constexpr uint64_t kMaxLeadTokens = AccessTimes::kMaxLead / kTimePerToken;

}  // namespace

// The first token is in the lowest eighth of the range, so tokens increase for at least 7 years.
AccessTimes::AccessTimes(uint64_t tenant_bytes, uint32_t worker_count, uint64_t secret)
    : token_step_(std::bit_ceil(worker_count)),
      first_token_(1 + (hash_integer(0, secret) % (kTokenCount / 8))),
      sequences_(worker_count),
      table_(std::bit_floor(std::max(tenant_bytes / kTenantBytesPerTableByte, kMinTableBytes))) {}

void AccessTimes::record_write(uint64_t key_hash, TimePoint now, UnixSeconds unix_now) {
  get_start_time(now);  // No item may be older than the start.
  record_access(key_hash, unix_now);
}

void AccessTimes::record_access(uint64_t key_hash, UnixSeconds now) {
  const std::atomic_ref<uint64_t> entry = get_entry(key_hash);
  const uint64_t new_entry = (key_hash & kTagMask) | now;
  // A hot key's cache line is written once a second.
  if (entry.load(std::memory_order_relaxed) != new_entry) entry.store(new_entry, std::memory_order_relaxed);
}

// A token outside the range issued so far is a client's. Another worker's `now` can be ahead of this one.
std::optional<TimePoint> AccessTimes::get_write_time(uint64_t cas, TimePoint now) {
  const TimePoint start_time = get_start_time(now);
  const int64_t max_offset =
      (std::max(now, start_time) + std::chrono::seconds(1) - start_time) / kTimePerToken;
  if (std::cmp_greater(cas - first_token_, max_offset)) return std::nullopt;
  return start_time + (static_cast<int64_t>(cas - first_token_) * kTimePerToken);
}

uint32_t AccessTimes::get_idle_seconds(uint64_t key_hash, uint64_t cas, TimePoint now, UnixSeconds unix_now) {
  if (!records_reads_.load(std::memory_order_relaxed)) records_reads_.store(true, std::memory_order_relaxed);
  const Duration age = now - get_write_time(cas, now).value_or(get_start_time(now));
  const auto seconds = static_cast<uint32_t>(
      std::chrono::round<std::chrono::seconds>(std::max(age, Duration::zero())).count());
  const uint64_t entry = get_entry(key_hash).load(std::memory_order_relaxed);
  if (((entry ^ key_hash) & kTagMask) != 0) return seconds;
  return std::min(seconds, subtract_saturating(unix_now, static_cast<UnixSeconds>(entry)));
}

void AccessTimes::advance_sequence(uint32_t worker_index, TimePoint now) {
  const uint64_t elapsed_tokens = std::max(now - get_start_time(now), Duration::zero()) / kTimePerToken;
  const uint64_t token_range = kTokenCount - kMaxLeadTokens - first_token_;
  const uint64_t clock_token = first_token_ + (elapsed_tokens % token_range & ~(token_step_ - 1));
  Sequence& sequence = sequences_[worker_index];
  sequence.time = now;
  sequence.max_token = clock_token + kMaxLeadTokens;
  if (sequence.token < clock_token + worker_index || sequence.token > sequence.max_token)
    sequence.token = clock_token + worker_index;
}

TimePoint AccessTimes::get_start_time(TimePoint now) {
  TimePoint start_time = start_time_.load(std::memory_order_relaxed);
  return start_time == TimePoint::min() && start_time_.compare_exchange_strong(start_time, now) ? now
                                                                                                : start_time;
}

std::atomic_ref<uint64_t> AccessTimes::get_entry(uint64_t key_hash) const {
  const size_t index = key_hash & ((table_.size() / sizeof(uint64_t)) - 1);
  return std::atomic_ref(reinterpret_cast<uint64_t*>(table_.data())[index]);
}

}  // namespace memtide
