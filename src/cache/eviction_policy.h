// Decides which items survive the cleaning of their segment. It sees only numbers, never the log.
//
// The queues are those of S3-FIFO: a short probation queue filters items that are never read, and the main
// and overflow queues reinsert items that were read since their last pass. An unread item leaves probation
// for the main queue only while ghost hits show that such items are worth more than the main queue's coldest.
// Not thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <random>

#include "cache/index.h"

namespace memtide {

class EvictionPolicy {
 public:
  explicit EvictionPolicy(uint64_t seed) : random_(seed) {}

  static uint32_t get_probation_pages(uint32_t local_pages, uint32_t remote_pages);

  // Returns the frequency with which an item stays for another pass, or nothing if it does not.
  std::optional<uint32_t> age_item(uint32_t frequency, uint32_t record_bytes);
  // Whether an unread item moves on from probation although other items are then evicted.
  bool admits_item(uint32_t record_bytes);

  void record_eviction(GhostKind kind, uint32_t record_bytes);
  // Called after each cleaned segment, with cumulative ghost hits.
  void update(std::array<int64_t, 2> ghost_hits, uint64_t entry_count, uint64_t live_bytes);

 private:
  double draw_uniform() { return static_cast<double>(random_()) / std::minstd_rand::max(); }

  std::minstd_rand random_;
  double mean_record_bytes_ = 256;
  double admission_rate_ = 0.1;
  std::array<int64_t, 2> last_ghost_hits_{};
  std::array<double, 2> ghost_hits_{};
  std::array<double, 2> evicted_bytes_{};
  uint64_t window_evicted_bytes_ = 0;
};

}  // namespace memtide
