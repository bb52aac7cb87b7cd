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
  };

  explicit FakeNetwork(uint64_t seed) : random_(seed) {}

  void set_faults(const Faults& faults);
  // Applies to the transfers that start later.
  void set_link(const Link& link);
  void set_time(TimePoint now);

  bool try_write(const RemotePage& page, uint32_t offset, std::span<const char> image,
                 std::function<void(bool)> on_complete) override;
  bool try_read(const RemotePage& page, uint32_t offset, uint32_t length,
                std::function<void(std::shared_ptr<const char[]>)> on_complete) override;

  // Completes the oldest transfer that has crossed the link. Returns false if there is none.
  bool deliver_transfer();
  bool has_transfer() const;
  uint64_t get_transferred_bytes() const { return transferred_bytes_; }

  // Reads what the page holds now.
  bool read(Incarnation lender, PageIndex page, uint32_t offset, std::span<char> destination);

 private:
  struct Transfer {
    Incarnation lender = 0;
    TimePoint completion_time;
    std::function<void()> complete;
  };

  bool draw_boolean(double rate);
  bool enqueue_operation(const RemotePage& page, size_t byte_count, std::function<void()> transfer);

  mutable std::recursive_mutex mutex_;
  std::mt19937_64 random_;
  Faults faults_;
  Link link_;
  TimePoint now_;
  TimePoint link_idle_time_;
  std::map<std::pair<Incarnation, PageIndex>, std::string> pages_;
  std::deque<Transfer> transfers_;
  std::atomic<uint64_t> transferred_bytes_ = 0;
};

// Holds one batch of item reads until the test delivers it. Not thread-safe.
class FakeReader final : public PageReader {
 public:
  explicit FakeReader(FakeNetwork& network) : network_(network) {}

  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override;
  void deliver_reads();
  uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  FakeNetwork& network_;
  std::span<PageRead> reads_;
  std::vector<Incarnation> lenders_;
  uint64_t read_bytes_ = 0;
};

}  // namespace memtide
