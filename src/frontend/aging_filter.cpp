#include "frontend/aging_filter.h"

#include <algorithm>

#include "base/hash.h"

namespace memtide {
namespace {

constexpr uint64_t kProbeCount = 10;
// A half with fewer bits for each key is loaded: more than 5 in 10^8 other keys are false positives.
constexpr size_t kLoadedBitsPerKey = 48;

size_t get_bit_index(const std::vector<bool>& bits, uint64_t key, uint64_t probe) {
  return hash_integer(key, probe) % bits.size();
}

}  // namespace

AgingFilter::Half& AgingFilter::select_half(PollNumber pending_poll) {
  const size_t older_index = halves_[1].first_poll < halves_[0].first_poll ? 1 : 0;
  const Half& older = halves_[older_index];
  if (older.first_poll < pending_poll && older.key_count * kLoadedBitsPerKey >= older.bits.size())
    return halves_[1 - older_index];
  return *std::ranges::min_element(halves_, {}, &Half::key_count);
}

void AgingFilter::add_key(uint64_t key, PollNumber poll, PollNumber pending_poll, size_t max_bits) {
  Half& half = select_half(pending_poll);
  if (half.bits.empty()) half.bits.resize(1 + (max_bits / 2));
  for (uint64_t probe = 0; probe < kProbeCount; ++probe)
    half.bits[get_bit_index(half.bits, key, probe)] = true;
  ++half.key_count;
  half.first_poll = std::min(half.first_poll, poll);
  half.last_poll = std::max(half.last_poll, poll);
}

bool AgingFilter::may_contain_key(uint64_t key, PollNumber first_poll) const {
  return std::ranges::any_of(halves_, [&](const Half& half) {
    if (half.bits.empty() || half.last_poll < first_poll) return false;
    for (uint64_t probe = 0; probe < kProbeCount; ++probe) {
      if (!half.bits[get_bit_index(half.bits, key, probe)]) return false;
    }
    return true;
  });
}

PollNumber AgingFilter::drop_old_keys(PollNumber pending_poll) {
  PollNumber dropped_poll = 0;
  for (Half& half : halves_) {
    if (half.last_poll >= pending_poll) continue;
    dropped_poll = std::max(dropped_poll, half.last_poll);
    half = {};
  }
  return dropped_poll;
}

}  // namespace memtide
