// PageTransfer over TCP, with one pipelined connection to each lender, all on one thread. A transfer moves
// in chunks, at the pace that the lender's LinkController sets. Destroy it only after that loop has stopped.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "memory/page_io.h"
#include "transport/flow_control/transfer_buffer_pool.h"
#include "transport/page/lender_monitor.h"
#include "transport/peer/event_loop.h"

namespace memtide {

class TcpPageTransfer final : public PageTransfer {
 public:
  TcpPageTransfer(EventLoop& loop, LenderMonitor& monitor, const PageIoSettings& settings,
                  uint32_t page_bytes);

  bool try_write(const RemotePage& page, uint32_t offset, std::span<const char> image,
                 std::function<void(bool has_succeeded)> on_complete) override;
  bool try_read(const RemotePage& page, uint32_t offset, uint32_t length,
                std::function<void(PageImage image)> on_complete) override;

 private:
  struct Transfer;
  class Link;

  // When the bytes sent so far have been paid for. It is void once max_bandwidth has changed.
  struct BandwidthCharge {
    uint64_t bytes_per_second = 0;
    TimePoint end_time;
  };

  void submit_transfer(Transfer transfer);
  // Charges `byte_count` to max_bandwidth, and returns when the link that sends them may send again.
  BandwidthCharge charge_bandwidth(size_t byte_count, TimePoint now);

  EventLoop& loop_;
  LenderMonitor& monitor_;
  const PageIoSettings& settings_;
  const std::shared_ptr<TransferBufferPool> buffers_;

  // Only the loop's thread uses these.
  absl::flat_hash_map<const Lender*, std::shared_ptr<Link>> links_;  // A link keeps its lender alive.
  uint64_t last_write_sequence_ = 0;
  BandwidthCharge bandwidth_charge_;
};

}  // namespace memtide
