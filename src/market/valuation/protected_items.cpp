#include "market/valuation/protected_items.h"

#include "market/curve/change_test.h"

namespace memtide {
namespace {

// Unread items are for sale if under this share of them is ever read.
constexpr double kNegligibleShare = 0.01;

// Only the aged stores have had their time to be read. They say nothing about a new surge or a new bulk load.
bool is_rarely_read(const MissCurve& curve, Duration idle_age, const AgeCounts& stores) {
  // One more sample, so that a small count of stores is no evidence.
  const double read_count = curve.history.read_writes + (1 / curve.sampling_rate);
  return curve.surge_seconds >= to_seconds(idle_age) &&
         stores.young <= kChangeFactor * stores.recently_aged && read_count < kNegligibleShare * stores.aged;
}

}  // namespace

double find_protected_write_bytes(const MissCurve& curve, Duration idle_age) {
  return is_rarely_read(curve, idle_age, curve.write_ages) ? 0 : curve.unread_write_bytes;
}

double find_protected_bytes(const MissCurve& curve, Duration idle_age) {
  // Fills are protected until a reuse has been measured. So are the items from before a resize, which
  // restarts the history.
  const bool has_young_keys = curve.new_key_ages.young > 0 || curve.history_seconds < to_seconds(idle_age);
  if (curve.history.max_reuse_bytes == 0 && has_young_keys &&
      !is_rarely_read(curve, idle_age, curve.new_key_ages)) {
    return curve.active_bytes;
  }
  return find_protected_write_bytes(curve, idle_age);
}

bool can_keep_protected_items(const MissCurve& curve, Duration idle_age, uint64_t held_bytes) {
  const double protected_bytes = find_protected_bytes(curve, idle_age);
  return protected_bytes > 0 && protected_bytes <= static_cast<double>(held_bytes);
}

bool has_cold_items(const MissCurve& curve, uint64_t held_bytes) {
  const auto end_bytes = static_cast<double>(held_bytes);
  return curve.active_bytes <= end_bytes && (curve.max_reuse_bytes <= end_bytes ||
                                             curve.get_avoided_miss_rate(curve.active_bytes, end_bytes) <= 0);
}

}  // namespace memtide
