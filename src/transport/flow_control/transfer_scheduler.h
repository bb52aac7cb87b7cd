// The part of PageTransfer that all links of a borrower share: the buffers, the limit of each lender's
// backlog, and `max_bandwidth`. A subclass passes each transfer to its lender's TransferQueue. Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "memory/page_io.h"
#include "transport/flow_control/page_io_settings.h"
#include "transport/flow_control/transfer_buffer_pool.h"

namespace memtide {

// A range of a page, and its position in a transfer buffer.
struct TransferPiece {
  PageIndex page = 0;
  LeaseGeneration generation = 0;
  uint32_t offset = 0;
  uint32_t length = 0;
  char* bytes = nullptr;
};

// What one start_ call asks of one lender.
struct Transfer {
  std::shared_ptr<Lender> lender;
  bool is_write = false;
  std::vector<TransferPiece> pieces;
  PageTransfer::Callback on_complete;  // The pieces' bytes are valid until this call.
};

class TransferScheduler : public PageTransfer {
 public:
  // When the bytes sent so far have been paid for. It is void once max_bandwidth has changed.
  struct BandwidthCharge {
    uint64_t bytes_per_second = 0;
    TimePoint end_time;
  };

  TransferBuffer try_reserve_buffer(uint32_t byte_count) final;
  bool has_capacity(const Lender& lender, TimePoint now) final;
  void wait_for_capacity(std::function<void()> on_change) final;
  void start_write(PageExtent extent, TransferBuffer buffer, Callback on_complete) final;
  void start_read(std::vector<PageExtent> extents, TransferBuffer buffer, Callback on_complete) final;

  const PageIoSettings& get_settings() const { return settings_; }
  // Call when a lender has become available.
  void notify_waiters() { buffers_->notify_waiters(); }
  // Charges `byte_count` to max_bandwidth, and returns when the link that sends them may send again.
  BandwidthCharge charge_bandwidth(size_t byte_count, TimePoint now);

 protected:
  // The buffers suffice for `thread_count` threads that fill them, and as many that send them, as far as the
  // memory budget of a server with `pool_bytes` allows.
  TransferScheduler(const PageIoSettings& settings, uint32_t page_bytes, size_t thread_count = 1,
                    uint64_t pool_bytes = 0);

  // Must not complete `transfer` before it returns.
  virtual void submit_transfer(Transfer transfer) = 0;

 private:
  void start_transfers(std::span<const PageExtent> extents, bool is_write, TransferBuffer buffer,
                       Callback on_complete);

  const PageIoSettings& settings_;
  const std::shared_ptr<TransferBufferPool> buffers_;
  std::mutex bandwidth_mutex_;
  BandwidthCharge bandwidth_charge_;
};

}  // namespace memtide
