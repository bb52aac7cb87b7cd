// The failures of a borrower's page operations, by cause. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>

namespace memtide {

struct BorrowerCounters {
  std::atomic<uint64_t> suspicion_count{0};      // How often a lender has become suspect.
  std::atomic<uint64_t> shed_read_count{0};      // Not sent, because the link was full.
  std::atomic<uint64_t> overdue_read_count{0};   // Failed, because the lender was silent past the deadline.
  std::atomic<uint64_t> hedged_read_count{0};    // Sent to the other copy, because the lender was late.
  std::atomic<uint64_t> failover_read_count{0};  // Likewise, instead of a failure or a wait for an outage.
};

}  // namespace memtide
