// Lenders in memory. Operations take effect when the test delivers them, and can fail or return wrong
// bytes. It has no fence, so the borrower's own validation is all that protects a test's values.
// Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <mutex>
#include <random>
#include <string>
#include <vector>

#include "memory/page_io.h"

namespace memtide {

class FakeNetwork final : public PageTransfer {
 public:
  struct Faults {
    double failure_rate = 0;
    double corruption_rate = 0;     // A read returns a flipped bit.
    double wrong_page_rate = 0;     // A read returns the same range of another page.
    double refusal_rate = 0;        // The transfer buffers are full.
    bool is_silent = false;         // No transfer is delivered.
    Incarnation silent_lender = 0;  // Likewise, for one lender.
  };

  // Transfers to all lenders and from them share it, in the order of their start. Item reads do not use it.
  struct Link {
    double bytes_per_second = std::numeric_limits<double>::infinity();
    Duration delay{};  // From a transfer's last byte to its completion.
    // A transfer at a silent lender fails this long after its start, and the lender is then unavailable
    // until it is no longer silent. The transport's is 50 ms.
    Duration stall_timeout = Duration::max();
  };

  explicit FakeNetwork(uint64_t seed) : random_(seed) {}

  void set_faults(const Faults& faults);
  // Applies to the transfers that start later.
  void set_link(const Link& link);
  // Gives `lender` a link of its own.
  void set_lender_link(Incarnation lender, const Link& link);
  void set_buffer_limit(uint64_t byte_count) { buffers_->max_bytes = byte_count; }
  uint64_t get_reserved_bytes() const { return buffers_->reserved_bytes; }
  void set_time(TimePoint now);

  TransferBuffer try_reserve_buffer(uint32_t byte_count) override;
  // A lender takes two transfers, and up to kMaxTransferCount while its link has no unsent bytes.
  bool has_capacity(const Lender& lender, TimePoint now) override;
  // `on_change` is called after the next delivery or change of the faults.
  void wait_for_capacity(std::function<void()> on_change) override;
  void start_write(PageExtent extent, TransferBuffer buffer, Callback on_complete) override;
  void start_read(std::vector<PageExtent> extents, TransferBuffer buffer, Callback on_complete) override;

  // Completes the oldest transfer that has crossed the link, or has stalled. Returns false if there is none.
  bool deliver_transfer();
  bool has_transfer() const;
  uint64_t get_transferred_bytes() const { return transferred_bytes_; }

  // Each page, up to the end of its last written range.
  std::map<std::pair<Incarnation, PageIndex>, std::string> copy_pages() const;
  // Reads what the page holds now.
  bool read(Incarnation lender, PageIndex page, uint32_t offset, std::span<char> destination);

 private:
  static constexpr size_t kMaxTransferCount = 8;

  struct Transfer {
    std::vector<PageExtent> extents;
    bool is_write = false;
    TransferBuffer buffer;
    Callback on_complete;
    TimePoint start_time;
    TimePoint completion_time;
  };

  struct LinkState {
    Link link;
    TimePoint idle_time;
  };

  struct BufferBudget {
    std::atomic<uint64_t> max_bytes = UINT64_MAX;
    std::atomic<uint64_t> reserved_bytes = 0;
  };

  // These require the mutex.
  bool draw_boolean(double rate);
  LinkState& get_link(const Lender& lender);
  bool is_silent(const Lender& lender) const;
  // Returns null if all lenders of `transfer` answer.
  std::shared_ptr<Lender> find_silent_lender(const Transfer& transfer) const;
  bool execute_transfer(const Transfer& transfer);

  void enqueue_transfer(Transfer transfer);
  void notify_waiters();

  const std::shared_ptr<BufferBudget> buffers_ = std::make_shared<BufferBudget>();
  mutable std::recursive_mutex mutex_;
  std::mt19937_64 random_;
  Faults faults_;
  LinkState shared_link_;
  std::map<Incarnation, LinkState> lender_links_;
  TimePoint now_;
  std::vector<std::shared_ptr<Lender>> stalled_lenders_;
  std::vector<std::function<void()>> waiters_;
  std::map<std::pair<Incarnation, PageIndex>, std::string> pages_;
  std::deque<Transfer> transfers_;
  std::atomic<uint64_t> transferred_bytes_ = 0;
};

// Holds item reads until the test delivers them. Not thread-safe.
class FakeReader final : public PageReader {
 public:
  explicit FakeReader(FakeNetwork& network) : network_(network) {}

  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override;
  void deliver_reads();
  uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  FakeNetwork& network_;
  std::vector<std::pair<PageRead*, Incarnation>> reads_;
  std::vector<std::function<void()>> callbacks_;
  uint64_t read_bytes_ = 0;
};

}  // namespace memtide
