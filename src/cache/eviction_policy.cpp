#include "cache/eviction_policy.h"

#include <algorithm>
#include <cmath>

namespace memtide {

uint32_t EvictionPolicy::get_probation_pages(uint32_t local_pages, uint32_t remote_pages) {
  return std::max(1U, std::min((local_pages + remote_pages) / 10, local_pages / 2));
}

std::optional<uint32_t> EvictionPolicy::age_item(uint32_t frequency, uint32_t /*record_bytes*/) {
  if (frequency == 0) return std::nullopt;
  return frequency - 1;
}

bool EvictionPolicy::admits_item(uint32_t /*record_bytes*/) { return draw_uniform() < admission_rate_; }

void EvictionPolicy::record_eviction(GhostKind kind, uint32_t record_bytes) {
  evicted_bytes_[static_cast<size_t>(kind)] += record_bytes;
  window_evicted_bytes_ += record_bytes;
}

void EvictionPolicy::update(std::array<int64_t, 2> ghost_hits, uint64_t entry_count, uint64_t live_bytes) {
  if (entry_count == 0 || live_bytes == 0) return;
  mean_record_bytes_ = static_cast<double>(live_bytes) / static_cast<double>(entry_count);
  const double turnover = static_cast<double>(window_evicted_bytes_) / static_cast<double>(live_bytes);
  window_evicted_bytes_ = 0;
  for (size_t kind = 0; kind < 2; ++kind) {
    ghost_hits_[kind] += static_cast<double>(ghost_hits[kind] - last_ghost_hits_[kind]);
    ghost_hits_[kind] *= std::exp(-2 * turnover);
    evicted_bytes_[kind] *= std::exp(-2 * turnover);
  }
  last_ghost_hits_ = ghost_hits;
  const bool is_probation_better =
      ghost_hits_[0] * evicted_bytes_[1] > 1.2 * ghost_hits_[1] * evicted_bytes_[0];
  admission_rate_ = std::clamp(admission_rate_ + ((is_probation_better ? 2 : -2) * turnover), 0.03, 0.9);
}

}  // namespace memtide
