// What the tenants of a server may spend on replication together. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>

#include "base/clock.h"

namespace memtide {

class ReplicationBudget {
 public:
  // Returns its bytes to the budget with its last owner.
  using Reservation = std::shared_ptr<void>;

  // `cpu_count` CPUs are available to this process. With 0, as in virtual time, its CPU time is ignored.
  explicit ReplicationBudget(uint32_t cpu_count = 0) : cpu_count_(cpu_count) {}

  // False while the process, with its workers and its work as a lender, keeps most of its CPUs busy.
  bool has_spare_cpu(TimePoint now);
  // For a transfer buffer. Returns null if the replicas in flight hold their share of the buffers. A copy
  // that `is_read_back` gets half of that share, since an upload's buffer saves a transfer.
  Reservation try_reserve_bytes(uint32_t byte_count, bool is_read_back);

 private:
  const uint32_t cpu_count_;
  const std::shared_ptr<std::atomic<uint64_t>> reserved_bytes_ = std::make_shared<std::atomic<uint64_t>>(0);
  std::mutex mutex_;
  TimePoint sample_time_;
  Duration cpu_time_{};  // At sample_time_.
  bool has_spare_cpu_ = true;
};

}  // namespace memtide
