// The reloadable settings of a borrower's page operations.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/clock.h"

namespace memtide {

// Thread-safe.
struct PageIoSettings {
  Duration get_read_timeout() const { return read_timeout.load(std::memory_order_relaxed); }

  // The longest time without progress. The injected latency comes on top.
  std::atomic<Duration> read_timeout{std::chrono::milliseconds(50)};
  // See Lender::has_long_outage and LenderEvent::kBlocked. Longer than any lease.
  std::atomic<Duration> long_outage_time{std::chrono::seconds(30)};
  std::atomic<Duration> injected_latency{};
  std::atomic<Duration> injected_jitter{};
  // Bytes per second over the page transfers that this server starts. 0 is unlimited.
  std::atomic<uint64_t> max_bandwidth{0};
};

}  // namespace memtide
