#include "cache/space/slot_wait_queue.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// The time within which a runnable thread is expected to run. A write has priority over those that have
// waited this much less, and keeps it for this long once it has been woken. A longer gap between steps is a
// pause of this process, which is no fault of the network.
constexpr Duration kSchedulingDelay = std::chrono::milliseconds(10);
// Of rule 5.
constexpr int kWaitShareDivisor = 200;
// The loaders' margin grows by one slot in this many client segments, since they wait for that slot too.
constexpr double kSegmentsPerMarginSlot = 4;
// A wait that is close to its timeout shows slow uploads, so that the market can fetch local pages in time.
constexpr Duration kSlowUploadWait = kMaxWriterWait * 3 / 4;
// A loader waits this long for each slot from compression. That leaves it time for the network's.
constexpr Duration kMaxCompressionWait = kMaxWriterWait * 5 / 8;

// Otherwise writers wait for a CPU or for each other, which is no reason to evict. The items of pages that
// are being released use all of `max_bandwidth`, however little is written.
bool is_link_limit(const SpaceSnapshot& snapshot) {
  const RemoteStatus& remote = snapshot.remote;
  return remote.is_link_limited || remote.unavailable_slot_count > 0 ||
         (remote.is_throttled && remote.releasing_slot_count + snapshot.release_count == 0);
}

}  // namespace

bool SlotWaitQueue::try_open_segment(const Placement& placement, uint32_t min_bytes, WriterKind kind,
                                     Duration start) {
  std::unique_lock lock(mutex_);
  Lane& lane = get_lane(kind);
  // Workers wake in no useful order, so without priority the same connections would lose every slot.
  const bool has_turn = start - kSchedulingDelay <= std::min(lane.parked_start, lane.woken_start);
  if (has_turn) lane.woken_start = kNoWait;
  const bool has_space =
      has_turn && store_.get_log().open_segment(placement, min_bytes, count_retained_slots(lane));
  lane.has_opened_segment |= has_space;
  if (has_space && kind == WriterKind::kLoader) has_loader_credit_ = false;
  lock.unlock();
  store_.get_options().callbacks.request_maintenance();
  return has_space;
}

void SlotWaitQueue::add_writer(WriterKind kind, Duration start) {
  waiters_.begin_wait();
  std::unique_lock lock(mutex_);
  Lane& lane = get_lane(kind);
  lane.parked_start = std::min(lane.parked_start, start);
  has_parked_writer_ = true;
  lock.unlock();
  store_.get_options().callbacks.request_maintenance();
}

void SlotWaitQueue::end_turn(Duration start) {
  std::unique_lock lock(mutex_);
  for (Lane& lane : lanes_) {
    if (lane.woken_start == start) lane.woken_start = kNoWait;
    if (lane.parked_start == start) lane.parked_start = get_clock();  // Others may be parked too.
  }
  lock.unlock();
  store_.get_options().callbacks.request_maintenance();
}

uint32_t SlotWaitQueue::count_retained_slots(const Lane& lane) const {
  if (!is_loader(lane) || !(awaits_network_ || awaits_compression_) || has_loader_credit_) return 0;
  return subtract_saturating(
      static_cast<uint32_t>(awaits_compression_ ? compression_margin_count_ : margin_count_), clean_count_);
}

bool SlotWaitQueue::is_blocked(const Lane& lane, const LogStatus& log) const {
  return lane.parked_start != kNoWait && log.client_slot_count <= count_retained_slots(lane);
}

bool SlotWaitQueue::has_blocked_writer(const LogStatus& log) const {
  if (!has_parked_writer_) return false;
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(lanes_, [&](const Lane& lane) {
    return is_blocked(lane, log) && !(awaits_compression_ && is_loader(lane));
  });
}

// A writer that finds no space after all waits again.
MaintenanceStatus SlotWaitQueue::wake_writers(const SpaceSnapshot& snapshot) {
  const std::scoped_lock lock(mutex_);
  bool has_ready_lane = false;
  bool awaits_turn = false;
  for (Lane& lane : lanes_) {
    if (snapshot.now >= turn_end_time_) lane.woken_start = kNoWait;
    if (lane.parked_start == kNoWait || is_blocked(lane, snapshot.log)) continue;
    (lane.woken_start == kNoWait ? has_ready_lane : awaits_turn) = true;
  }
  if (!has_ready_lane) return awaits_turn ? MaintenanceStatus::kPolling : MaintenanceStatus::kIdle;
  for (Lane& lane : lanes_) {
    if (get_wait(lane) > kSchedulingDelay) {
      lane.woken_start = std::min(lane.woken_start, lane.parked_start);
      turn_end_time_ = snapshot.now + kSchedulingDelay;
    }
    lane.parked_start = kNoWait;
  }
  has_parked_writer_ = false;
  has_woken_writer_ = true;
  return MaintenanceStatus::kIdle;
}

// A woken worker often preempts this thread, and the other maintenance threads would wait for it.
void SlotWaitQueue::notify_writers(std::unique_lock<std::mutex>& maintenance_lock) {
  if (!std::exchange(has_woken_writer_, false)) return;
  maintenance_lock.unlock();
  waiters_.notify_waiters();
  maintenance_lock.lock();
}

WaitDecision SlotWaitQueue::decide_wait(const SpaceSnapshot& snapshot, bool is_full) {
  std::unique_lock lock(mutex_);
  clean_count_ = snapshot.clean_count;
  advance_clocks(snapshot, is_full);
  const uint64_t segment_count = snapshot.log.client_segment_count -
                                 std::exchange(client_segment_count_, snapshot.log.client_segment_count);
  update_margin(snapshot, segment_count);
  record_progress(snapshot, segment_count);
  // A full tenant evicts in any case, so its writers wait only for a link with spare bandwidth.
  const bool has_leased_space = !(is_full && is_link_limit(snapshot)) &&
                                (snapshot.can_demote || snapshot.remote.unavailable_slot_count > 0);
  awaits_network_ = has_leased_space && !has_timed_out_;
  awaits_compression_ = snapshot.findings.compression.has_work && snapshot.findings.compression.frees_slots &&
                        !snapshot.budget.is_overflowing() && slot_wait_ < kMaxCompressionWait;
  WaitDecision decision{.awaits_compression = awaits_compression_};
  for (const WriterKind kind : {WriterKind::kFill, WriterKind::kLoader, WriterKind::kOther}) {
    Lane& lane = get_lane(kind);
    lane.was_blocked = is_blocked(lane, snapshot.log);
    if (awaits_compression_ && is_loader(lane)) continue;
    if (lane.was_blocked) decision.longest_wait = std::max(decision.longest_wait, get_wait(lane));
    if (std::min(lane.parked_start, lane.woken_start) != kNoWait) decision.slot_wait = slot_wait_;
    decision.bypasses_network |= needs_eviction(kind, snapshot);
  }
  // The other writes alone outrun the link, so a loader gets as many slots as are evicted for them.
  has_loader_credit_ |=
      decision.bypasses_network && segment_count > 0 && get_lane(WriterKind::kLoader).was_blocked;
  if (awaits_network_ && !awaits_compression_ && snapshot.remote.upload_count > 0)
    decision.margin_count = subtract_saturating(static_cast<uint32_t>(margin_count_), clean_count_);
  decision.awaits_lent_pages = awaits_lent_pages_ && snapshot.release_count == 0 &&
                               std::max(page_wait_, decision.longest_wait) < kMaxWriterWait;
  lock.unlock();
  const Duration network_wait = std::max({std::min(decision.longest_wait, link_wait_), decision.slot_wait,
                                          snapshot.is_writer_waiting ? transfer_wait_ : Duration()});
  if (snapshot.remote.page_count > 0 &&
      (network_wait >= kSlowUploadWait || (decision.bypasses_network && has_leased_space && !is_full))) {
    slow_upload_end_time_ = snapshot.now + kTurnoverDuration;
    store_.get_options().callbacks.report_memory_pressure();
  }
  return decision;
}

// The time since the previous step belongs to the state that this step found.
void SlotWaitQueue::advance_clocks(const SpaceSnapshot& snapshot, bool is_full) {
  const Duration elapsed = snapshot.now - std::exchange(step_time_, snapshot.now);
  const Duration counted = std::min(elapsed, kSchedulingDelay);
  const Duration wait = std::ranges::any_of(lanes_, &Lane::was_blocked) ? counted : Duration();
  clock_ = get_clock() + wait;
  slot_wait_ += wait;
  transfer_wait_ += wait;
  if (std::exchange(awaited_page_, false)) page_wait_ += counted;

  link_wait_ =
      std::clamp(link_wait_ + (is_link_limit(snapshot) ? wait : -elapsed), Duration(), 2 * kMaxWriterWait);

  // An exhausted allowance becomes a debt, which is repaid only while the uploads keep up. Each brief wait
  // that it would allow meanwhile would use up the free slots.
  // With leased slots and few segments to upload, the writer waits for the cleaner.
  const bool awaits_transfer =
      is_link_limit(snapshot) || snapshot.get_remote_surplus() <= snapshot.output_reserve_count ||
      2 * (snapshot.staged_count + snapshot.upload_count) >= snapshot.max_staged_count;
  for (const WriterKind kind : {WriterKind::kFill, WriterKind::kOther}) {
    Lane& lane = get_lane(kind);
    // A fill that evicts in place of that wait gains nothing, unless the tenant evicts in any case.
    const bool is_charged = awaits_transfer || (kind == WriterKind::kFill && is_full);
    if (lane.was_blocked && is_charged && awaits_network_ && lane.allowance > Duration()) {
      lane.allowance = lane.allowance > counted ? lane.allowance - counted : -kSchedulingDelay;
    } else if (!lane.has_opened_segment) {
      lane.allowance = std::min(lane.allowance + (elapsed / kWaitShareDivisor), kMaxWriterWait);
    }
  }
}

void SlotWaitQueue::update_margin(const SpaceSnapshot& snapshot, uint64_t segment_count) {
  // The release of a page takes the free slots in any case.
  const int64_t early_count = std::clamp<int64_t>(
      snapshot.local_surplus + snapshot.staged_count + snapshot.upload_count + clean_count_, 0,
      snapshot.optional_count);
  const double available_count = std::max(0.0, snapshot.log.client_slot_count + clean_count_ - 1.0);
  const auto update_count = [&](double& count, double added_count, double max_count) {
    count =
        std::min(std::max(count + added_count, available_count), snapshot.release_count > 0 ? 0 : max_count);
    // A loader's timeout would cost more items than a smaller margin does.
    if (get_wait(get_lane(WriterKind::kLoader)) >= kMaxWriterWait / 2)
      count = std::min(count, available_count);
  };
  const auto added_count = static_cast<double>(segment_count);
  update_count(margin_count_, added_count / kSegmentsPerMarginSlot,
               static_cast<double>(snapshot.writer_reserve_count + early_count) / 2);
  // Compression opens its outputs before its garbage frees a slot.
  update_count(compression_margin_count_, added_count,
               snapshot.get_min_writer_count() + snapshot.log.head_limit + 1);
}

void SlotWaitQueue::record_progress(const SpaceSnapshot& snapshot, uint64_t segment_count) {
  const RemoteStatus& remote = snapshot.remote;
  if (segment_count > 0) slot_wait_ = {};
  const bool uses_network = remote.upload_count + remote.read_count + snapshot.remote.unavailable_slot_count +
                                snapshot.staged_count >
                            0;
  if (remote.transfer_count != std::exchange(transfer_count_, remote.transfer_count) || !uses_network) {
    has_timed_out_ = false;
    transfer_wait_ = {};
  }
  has_timed_out_ |= std::max(slot_wait_, transfer_wait_) >= kMaxWriterWait;
  // Only a further page resets the timeout, so pages that never arrive delay the writers once.
  const uint32_t page_count = snapshot.log.page_count + remote.page_count;
  if (page_count > std::exchange(page_count_, page_count)) page_wait_ = {};
}

// For writes that may not wait, eviction starts ahead of need, once they have taken half of the margin.
bool SlotWaitQueue::needs_eviction(WriterKind kind, const SpaceSnapshot& snapshot) {
  Lane& lane = get_lane(kind);
  const auto margin_count = static_cast<uint32_t>(margin_count_);
  const bool is_short =
      snapshot.log.client_slot_count + snapshot.log.reclaiming_slot_count + clean_count_ < margin_count / 2;
  lane.has_opened_segment &= is_short && !has_timed_out_;
  const bool is_congested = snapshot.remote.is_link_limited || snapshot.remote.is_link_full;
  bool may_wait = awaits_network_ && !(kind == WriterKind::kFill && is_congested);
  if (kind != WriterKind::kLoader) may_wait &= lane.allowance > Duration();
  return !may_wait && (lane.was_blocked || lane.has_opened_segment);
}

// The market recalls pages, or ends the wait, only when it gets a report.
void SlotWaitQueue::await_lent_pages() {
  awaited_page_ = true;
  store_.get_options().callbacks.report_memory_pressure();
}

}  // namespace memtide
