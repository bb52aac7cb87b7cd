#include "cache/command/access_times.h"

#include <algorithm>
#include <bit>

#include "base/arithmetic.h"
#include "base/hash.h"

namespace memtide {
namespace {

constexpr uint64_t kTenantBytesPerTableByte = 1024;
constexpr uint64_t kMinTableBytes = 64 * kKiB;
constexpr uint64_t kTagMask = ~uint64_t{UINT32_MAX};
constexpr uint64_t kTokenCount = uint64_t{1} << AccessTimes::kCasTokenBits;

}  // namespace

// The first token is in the lowest eighth of the range, so tokens increase for at least 7 years.
AccessTimes::AccessTimes(uint64_t tenant_bytes, uint32_t worker_count, uint64_t secret)
    : worker_count_(worker_count),
      first_token_(1 + (hash_integer(0, secret) % (kTokenCount / 8))),
      sequences_(worker_count),
      table_(std::bit_floor(std::max(tenant_bytes / kTenantBytesPerTableByte, kMinTableBytes))) {}

void AccessTimes::record_write(uint64_t key_hash, UnixSeconds now) {
  get_start_time(now);  // No item may be older than the start.
  record_access(key_hash, now);
}

void AccessTimes::record_access(uint64_t key_hash, UnixSeconds now) {
  const std::atomic_ref<uint64_t> entry = get_entry(key_hash);
  const uint64_t new_entry = (key_hash & kTagMask) | now;
  // A hot key's cache line is written once a second.
  if (entry.load(std::memory_order_relaxed) != new_entry) entry.store(new_entry, std::memory_order_relaxed);
}

uint32_t AccessTimes::get_idle_seconds(uint64_t key_hash, uint64_t cas, UnixSeconds now) {
  if (!records_reads_.load(std::memory_order_relaxed)) records_reads_.store(true, std::memory_order_relaxed);
  uint64_t access_time = get_start_time(now);
  // A token outside the range issued so far is a client's. Another worker's `now` can be one second ahead.
  const uint64_t write_time = access_time + ((cas - first_token_) / kTokensPerSecond);
  if (write_time <= uint64_t{now} + 1) access_time = write_time;
  const uint64_t entry = get_entry(key_hash).load(std::memory_order_relaxed);
  if (((entry ^ key_hash) & kTagMask) == 0) access_time = std::max(access_time, entry & ~kTagMask);
  return subtract_saturating(now, static_cast<UnixSeconds>(access_time));
}

void AccessTimes::start_second(uint32_t worker_index, UnixSeconds now) {
  const uint64_t elapsed_seconds = subtract_saturating(now, get_start_time(now));
  const uint64_t token_range = kTokenCount - kTokensPerSecond - first_token_;
  sequences_[worker_index] = {
      .second = now,
      .first_token = first_token_ + (elapsed_seconds * kTokensPerSecond % token_range),
      .offset = worker_index};
}

UnixSeconds AccessTimes::get_start_time(UnixSeconds now) {
  UnixSeconds start_time = start_time_.load(std::memory_order_relaxed);
  return start_time == 0 && start_time_.compare_exchange_strong(start_time, now) ? now : start_time;
}

std::atomic_ref<uint64_t> AccessTimes::get_entry(uint64_t key_hash) const {
  const size_t index = key_hash & ((table_.size() / sizeof(uint64_t)) - 1);
  return std::atomic_ref(reinterpret_cast<uint64_t*>(table_.data())[index]);
}

}  // namespace memtide
