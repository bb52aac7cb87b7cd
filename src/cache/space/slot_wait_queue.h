// Decides which writes wait for a free slot, in which order, and when items are evicted to end a wait.
//
// A writer that outruns its link must wait or evict, and the requests behind it wait too. The first of these
// rules that applies wins:
// 1. While lent pages will return, every write waits for them, until none has arrived for kMaxWriterWait.
// 2. A write waits for the network only while leased slots are free or compactable. After kMaxWriterWait
//    without a slot or a transfer, none waits until a transfer has succeeded.
// 3. A fill never waits for a congested link. A new session passes for one, so fills have an allowance
//    as in rule 5 otherwise, which also counts their waits for the cleaner.
// 4. A loader gets backpressure. It leaves half of the free slots and clean copies to the other writes. It
//    alone also waits for compression, while that frees slots and the tenant does not evict in any case.
// 5. Those together wait for at most 1/200 of the time, with a burst of kMaxWriterWait.
//
// It keeps only the earliest start of a wait for each WriterKind, so an abandoned write needs no call.
// Thread-safe, except that only the maintenance thread calls the methods so marked.
#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "base/waiter_list.h"
#include "cache/space/space_snapshot.h"
#include "cache/store/item_store.h"
#include "cache/store/writer_kind.h"

namespace memtide {

class SlotWaitQueue {
 public:
  SlotWaitQueue(ItemStore& store, WaiterList& waiters) : store_(store), waiters_(waiters) {}

  // Advances only while a writer waits for a slot and this process runs.
  Duration get_clock() const { return clock_; }
  // In these, `start` is that clock minus the sum of the write's waits so far.
  // Gives the client head of `placement` space for `min_bytes`. Returns false if the write has to wait.
  bool try_open_segment(const Placement& placement, uint32_t min_bytes, WriterKind kind, Duration start);
  // For a write that is about to wait in `waiters`, for a slot or for a step of maintenance.
  void add_writer(WriterKind kind, Duration start);
  // For a write that has waited, and now has its space.
  void end_turn(Duration start);

  bool has_parked_writer() const { return has_parked_writer_; }
  // True if a parked writer may take none of the free slots, unless it is a loader that awaits compression.
  bool has_blocked_writer(const LogStatus& log) const;
  // True if leased pages take items too slowly for the writers.
  bool has_slow_uploads(TimePoint now) const { return now < slow_upload_end_time_.load(); }
  void set_awaits_lent_pages(bool is_enabled) { awaits_lent_pages_ = is_enabled; }

  // Maintenance, as are all further methods. Ends the writers' wait if one of them can take a slot.
  MaintenanceStatus wake_writers(const SpaceSnapshot& snapshot);
  // Call it after wake_writers. It releases `maintenance_lock` while it calls the waiters.
  void notify_writers(std::unique_lock<std::mutex>& maintenance_lock);
  // `is_full` means that the leased pages evict too.
  WaitDecision decide_wait(const SpaceSnapshot& snapshot, bool is_full);
  // Call it instead of an eviction that rule 1 forbids.
  void await_lent_pages();

  void visit_state(auto& visit) { visit(awaits_lent_pages_); }

 private:
  static constexpr Duration kNoWait = Duration::max();

  // The writes of one WriterKind.
  struct Lane {
    Duration parked_start = kNoWait;  // The earliest start of a wait.
    Duration woken_start = kNoWait;   // Likewise, of a woken write that has priority until turn_end_time_.
    Duration allowance = kMaxWriterWait;  // Of rule 5.
    bool was_blocked = false;             // In the previous step.
    bool has_opened_segment = false;      // Since enough slots were last free.
  };

  // These require the mutex.
  Lane& get_lane(WriterKind kind) { return lanes_[static_cast<size_t>(kind)]; }
  Duration get_wait(const Lane& lane) const { return get_clock() - std::min(lane.parked_start, get_clock()); }
  bool is_loader(const Lane& lane) const {
    return &lane == &lanes_[static_cast<size_t>(WriterKind::kLoader)];
  }
  uint32_t count_retained_slots(const Lane& lane) const;
  bool is_blocked(const Lane& lane, const LogStatus& log) const;
  void update_margin(const SpaceSnapshot& snapshot, uint64_t segment_count);
  void record_progress(const SpaceSnapshot& snapshot, uint64_t segment_count);
  void advance_clocks(const SpaceSnapshot& snapshot, bool is_full);
  bool needs_eviction(WriterKind kind, const SpaceSnapshot& snapshot);

  ItemStore& store_;
  WaiterList& waiters_;
  std::atomic<Duration> clock_{};
  std::atomic<bool> has_parked_writer_{false};
  std::atomic<bool> awaits_lent_pages_{false};
  std::atomic<TimePoint> slow_upload_end_time_{TimePoint::min()};

  mutable std::mutex mutex_;
  std::array<Lane, 3> lanes_;
  double margin_count_ = 0;              // The free slots that loaders leave while `awaits_network_`.
  double compression_margin_count_ = 0;  // Likewise, while `awaits_compression_`.
  uint32_t clean_count_ = 0;             // Clean copies count towards both.
  bool awaits_network_ = false;          // Rule 2 allows a wait for the network.
  bool awaits_compression_ = false;      // Of rule 4.
  bool has_loader_credit_ = false;       // The next loader takes a slot of the margin.
  bool has_timed_out_ = false;           // Of rule 2.
  Duration slot_wait_{};                 // Since the last client segment.
  Duration transfer_wait_{};             // Since the last transfer that has succeeded.
  Duration link_wait_{};           // The recent wait while the link was the limit. It falls at other times.
  Duration page_wait_{};           // Of rule 1, since page_count_ last rose.
  bool awaited_page_ = false;      // In the previous step.
  bool has_woken_writer_ = false;  // Until notify_writers.
  TimePoint step_time_;
  TimePoint turn_end_time_;
  uint32_t page_count_ = 0;
  uint64_t client_segment_count_ = 0;
  uint64_t transfer_count_ = 0;
};

}  // namespace memtide
