// The borrower's view of one-sided page I/O. The cache depends on these interfaces only, so that tests
// can delay, fail and corrupt operations, and so that a verbs transport could replace TCP.
#pragma once

#include <atomic>
#include <cstring>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "base/statistics/latency_histogram.h"
#include "base/types.h"
#include "memory/outage_wait.h"

namespace memtide {

// How long required reads wait for a lender that answers nothing, unless `read_timeout` is longer. Default
// clients fail over after little more, and then read old values.
inline constexpr Duration kMaxOutageWait = std::chrono::milliseconds(200);

enum class LenderState : uint8_t {
  kAvailable,
  kUnavailable,  // It does not answer now, but may still hold its pages.
  kLost,         // Its lease has ended, or its process has.
};

// The transport's record of one lender's unfinished transfers.
struct TransferBacklog {
  std::atomic<uint32_t> transfer_count{0};
  std::atomic<uint64_t> byte_count{0};
  std::atomic<uint64_t> max_bytes{kMinPageBytes};  // What its link needs to stay busy. 0 if it is congested.
  std::atomic<bool> is_stalled{false};
  std::atomic<uint32_t> ordinal{0};  // Selects its transfer loop. 0 before the first transfer.
};

// One incarnation of a lending server. Owned by shared_ptr. Thread-safe.
class Lender : public std::enable_shared_from_this<Lender> {
 public:
  // With an empty `rack`, the lender is in one of its own.
  Lender(Incarnation incarnation, std::string address, std::string rack = {})
      : incarnation_(incarnation), address_(std::move(address)), rack_(std::move(rack)) {}

  Incarnation get_incarnation() const { return incarnation_; }
  const std::string& get_address() const { return address_; }
  const std::string& get_rack() const { return rack_; }
  bool shares_rack(const Lender& other) const {
    return incarnation_ == other.incarnation_ || (!rack_.empty() && rack_ == other.rack_);
  }
  TimePoint get_lease_deadline() const { return lease_deadline_.load(std::memory_order_relaxed); }

  // For transfers. A stalled one already makes the lender unavailable, although items may still be read.
  LenderState get_state(TimePoint now) const {
    if (!holds_pages(now)) return LenderState::kLost;
    return is_suspect() || transfer_backlog_.is_stalled ? LenderState::kUnavailable : LenderState::kAvailable;
  }
  // Checked before each read of an item.
  bool is_usable(TimePoint now) const { return !is_suspect() && has_lease(now); }
  bool has_lease(TimePoint now) const { return now < lease_deadline_.load(std::memory_order_relaxed); }
  bool is_suspect() const { return is_suspect_.load(std::memory_order_relaxed); }
  // Each implies suspicion. A silent lender has answered nothing for kMaxOutageWait, so no read waits for it
  // any more. A crashed one has no process at its address, or a new one.
  bool is_silent() const { return is_silent_.load(std::memory_order_relaxed); }
  bool has_crashed() const { return has_crashed_.load(std::memory_order_relaxed); }
  // It has been suspect for so long that begun replies wait no more, although heartbeats renew its lease.
  bool has_long_outage() const { return has_long_outage_.load(std::memory_order_relaxed); }
  // False if its items are lost.
  bool holds_pages(TimePoint now) const { return has_lease(now) && !has_crashed(); }
  // Transfers wait for the link or for a silent lender, and not for a CPU. A writer that waited for them
  // would be held to the link's pace.
  bool is_link_limited(TimePoint now) const {
    return is_suspect() || now < lag_end_time_.load(std::memory_order_relaxed);
  }
  // Transfers have recently waited for `max_bandwidth`. Most do so also far below that rate, so it is no lag.
  bool is_throttled(TimePoint now) const { return now < throttle_end_time_.load(std::memory_order_relaxed); }
  // Item reads fill the link, so no transfer should start.
  bool is_link_full(TimePoint now) const { return now < full_end_time_.load(std::memory_order_relaxed); }
  // A tenant whose items fit is running out of local slots, so transfers yield only to a queue that stands
  // now.
  bool has_urgent_transfers(TimePoint now) const {
    return now < urgency_end_time_.load(std::memory_order_relaxed);
  }
  // What an item read takes at present, or 0 if that is unknown. The transport sets it.
  Duration get_expected_latency() const { return expected_latency_.load(std::memory_order_relaxed); }
  // By more than the noise of the two estimates.
  bool is_slower_than(const Lender& other) const {
    return get_expected_latency() > (other.get_expected_latency() * 3 / 2) + std::chrono::microseconds(200);
  }
  // It has announced an outage of milliseconds, which loses nothing. So every read is required, as a
  // mutation's is.
  bool is_upgrading(TimePoint now) const { return now < upgrade_end_time_.load(std::memory_order_relaxed); }
  // The session has ended. A later one has a new Lender.
  bool is_removed() const { return lease_deadline_.load(std::memory_order_relaxed) == TimePoint::min(); }

  // The tracker sets the deadline. The transport sets suspicion after a reset or a timeout, and clears it
  // when the same incarnation answers again.
  void set_lease_deadline(TimePoint deadline) { lease_deadline_.store(deadline, std::memory_order_relaxed); }
  void set_suspect(bool is_suspect) {
    if (is_suspect) outage_wait_.start_period();
    if (!is_suspect) is_silent_ = has_crashed_ = has_long_outage_ = false;
    is_suspect_.store(is_suspect, std::memory_order_relaxed);
    if (!is_suspect) outage_wait_.end_period();
  }
  void set_expected_latency(Duration latency) { expected_latency_.store(latency, std::memory_order_relaxed); }
  void set_silent(bool is_silent) { is_silent_.store(is_silent, std::memory_order_relaxed); }
  void set_crashed() {
    has_crashed_ = true;
    outage_wait_.end_period();
  }
  void set_long_outage() {
    has_long_outage_ = true;
    outage_wait_.end_period();
  }
  // Of item reads, from their send to their reply or failure.
  LatencyHistogram& get_read_latency() { return read_latency_; }
  OutageWait& get_outage_wait() { return outage_wait_; }
  void set_link_limited_until(TimePoint time) { lag_end_time_.store(time, std::memory_order_relaxed); }
  void set_throttled_until(TimePoint time) { throttle_end_time_.store(time, std::memory_order_relaxed); }
  void set_upgrade_end_time(TimePoint time) { upgrade_end_time_.store(time, std::memory_order_relaxed); }
  void set_full_until(TimePoint time) { full_end_time_.store(time, std::memory_order_relaxed); }
  void set_urgent_until(TimePoint time) { urgency_end_time_.store(time, std::memory_order_relaxed); }
  TransferBacklog& get_transfer_backlog() { return transfer_backlog_; }
  const TransferBacklog& get_transfer_backlog() const { return transfer_backlog_; }

 private:
  const Incarnation incarnation_;
  const std::string address_;
  const std::string rack_;
  std::atomic<Duration> expected_latency_{};
  std::atomic<TimePoint> lease_deadline_{TimePoint::min()};
  std::atomic<TimePoint> lag_end_time_{TimePoint::min()};
  std::atomic<TimePoint> throttle_end_time_{TimePoint::min()};
  std::atomic<TimePoint> urgency_end_time_{TimePoint::min()};
  std::atomic<TimePoint> full_end_time_{TimePoint::min()};
  std::atomic<TimePoint> upgrade_end_time_{TimePoint::min()};
  TransferBacklog transfer_backlog_;
  std::atomic<bool> is_suspect_{false};
  std::atomic<bool> is_silent_{false};
  std::atomic<bool> has_crashed_{false};
  std::atomic<bool> has_long_outage_{false};
  OutageWait outage_wait_;
  LatencyHistogram read_latency_;
};

struct RemotePage {
  std::shared_ptr<Lender> lender;
  PageIndex page = 0;
  LeaseGeneration generation = 0;
};

// Another page that has the bytes of a read, at the same offset.
struct AlternativePage {
  Lender* lender = nullptr;  // Null if there is none. Valid as PageRead::lender is.
  PageIndex page = 0;
  LeaseGeneration generation = 0;
};

// One read of part of a page.
struct PageRead {
  // The reader calls this to hedge or fail over. It then ignores the reply to its earlier request.
  void switch_to_alternative() {
    std::swap(lender, alternative.lender);
    std::swap(page, alternative.page);
    std::swap(generation, alternative.generation);
    ++switch_count;
  }

  Lender* lender = nullptr;  // Valid only during PageReader::start_reads.
  PageIndex page = 0;
  LeaseGeneration generation = 0;
  uint32_t offset = 0;
  uint32_t length = 0;
  char* destination = nullptr;
  bool has_succeeded = false;
  // A failure would lose the item, as for a mutation. The read is never shed. Beyond `read_timeout` it waits
  // for `max_wait` in all, and fails early if it should be repeated on a new connection.
  bool is_required = false;
  Duration max_wait = kMaxOutageWait;
  bool was_fenced = false;   // The lender answered that the page is no longer leased.
  bool was_delayed = false;  // By an outage of the lender.
  // In which the lender was silent, without the pauses of the reader's thread. The maximum if not measured.
  Duration wait_time = Duration::max();
  AlternativePage alternative;
  uint8_t switch_count = 0;
};

// Reads items for one worker thread. Not thread-safe.
class PageReader {
 public:
  virtual ~PageReader() = default;

  // Starts all `reads` in parallel. Calls `on_complete` once, on the same thread, after this call has
  // returned and within a bounded time. The caller keeps `reads` and the destinations valid until then.
  // A read also fails if it is shed or misses its deadline, so a failure does not mean that the bytes are
  // lost.
  virtual void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) = 0;
  // The present `read_timeout`, or the maximum if reads have none.
  virtual Duration get_read_timeout() const { return Duration::max(); }
};

// Part of the server's bounded memory for transfers, to which it returns with its last owner.
using TransferBuffer = std::shared_ptr<char[]>;  // NOLINT(modernize-avoid-c-arrays)

// `offset` plus `length` is at most the page size.
struct PageExtent {
  RemotePage page;
  uint32_t offset = 0;
  uint32_t length = 0;
};

// Moves bytes between transfer buffers and leased pages in the background. Thread-safe.
//
// Each start_ call leads to exactly one callback, on another thread, after it has released the buffer. If a
// lender stops answering, its transfers fail within about `read_timeout`, and it is kUnavailable until it
// answers. The caller can then send the same buffer to another lender.
class PageTransfer {
 public:
  using Callback = std::function<void(bool has_succeeded)>;

  virtual ~PageTransfer() = default;

  // `byte_count` is at most the page size. Returns null if the memory is exhausted.
  virtual TransferBuffer try_reserve_buffer(uint32_t byte_count) = 0;
  // True if `lender` is kAvailable and its link's window has space for a further transfer. A caller that
  // starts transfers only then gives each lender work at the rate of its link. It is advice, and no start_
  // call is refused.
  virtual bool has_capacity(const Lender& lender, TimePoint now) = 0;
  // Calls `on_change` once, on any thread, when the result of either method above may have changed. Test
  // again after this call.
  virtual void wait_for_capacity(std::function<void()> on_change) = 0;

  // Sends the start of `buffer`, which must not change meanwhile and may be in several writes. Writes to a
  // page take effect in the order of their calls, or never. So the range of a failed write, whose bytes are
  // undefined, can be reused at once. Bytes outside the range stay readable.
  virtual void start_write(PageExtent extent, TransferBuffer buffer, Callback on_complete) = 0;
  // Stores the extents consecutively in `buffer`. There is at least one, and they can be in any pages of any
  // lenders. Succeeds only if all were read.
  virtual void start_read(std::vector<PageExtent> extents, TransferBuffer buffer, Callback on_complete) = 0;
};

}  // namespace memtide
