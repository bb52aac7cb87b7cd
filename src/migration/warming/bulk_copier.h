// Copies the source's items that no client has asked for. It reads a dump of the keys on a connection of its
// own, and has the absent ones fetched like a client's misses, a few at a time and at a bounded rate.
// Not thread-safe.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/statistics/warming_status.h"
#include "migration/warming/source_protocol.h"
#include "migration/warming/warming_host.h"

namespace memtide {

class BulkCopier {
 public:
  using Fetcher = std::function<void(std::shared_ptr<WarmingTicket>)>;

  // The references outlive it. It sets `listed_keys` and `last_error` of `status`, and reads `copied_items`
  // and `source_items`.
  BulkCopier(WarmingHost& host, const WarmingSettings& settings, WarmingStatus& status, Fetcher fetch_items)
      : host_(host), settings_(settings), status_(status), fetch_items_(std::move(fetch_items)) {}

  // The copy proceeds only while this is called.
  void on_tick();
  // The next tick starts the current pass again.
  void cancel_pass();
  // The next tick starts the first pass.
  void restart_copy();
  // Call for each listed key that the source then misses.
  void record_miss(std::string_view key);
  // For a copy that an earlier program has completed.
  void skip_copy() { set_state(WarmingState::kCopied); }
  // kCopying, kCopied or kFull.
  WarmingState get_state() const { return state_; }
  bool has_copied_all() const { return state_ == WarmingState::kCopied && !has_dropped_items(); }

 private:
  struct Pass {
    std::unique_ptr<SourceLink> link;
    SourceReplyParser parser{0};
    bool is_waiting = false;  // For a callback.
    bool has_listed_all = false;
    absl::flat_hash_set<uint64_t> missed_hashes;
    uint64_t repeated_miss_count = 0;
  };

  // Each of the first three leads to the next through a callback, and the last to the first.
  void continue_pass();
  void read_dump();
  void fetch_keys(const std::vector<std::string>& keys);
  // Since the start of the copy.
  bool has_dropped_items() const { return host_.count_dropped_items() != initial_dropped_count_; }
  // The source still has the items that a lender has lost.
  bool must_copy_again() { return has_dropped_items() && !host_.is_cache_full(); }
  void set_state(WarmingState state);
  void finish_pass();
  void fail_pass(std::string error);

  WarmingHost& host_;
  const WarmingSettings& settings_;
  WarmingStatus& status_;
  const Fetcher fetch_items_;
  WarmingState state_ = WarmingState::kCopying;
  std::shared_ptr<Pass> pass_;                            // Callbacks hold it weakly.
  uint32_t pass_count_ = 0;                               // Of the finished passes without a repeated miss.
  absl::flat_hash_set<uint64_t> previous_missed_hashes_;  // Of the last finished pass.
  uint64_t initial_dropped_count_ = host_.count_dropped_items();
  uint64_t copied_before_pass_ = 0;
  uint32_t retry_tick_count_ = 0;
  int64_t credit_bytes_ = 0;
};

}  // namespace memtide
