// PageTransfer over TCP. Each lender has one pipelined connection, on one of the transfer loops, so its
// writes stay in order. Thread-safe. Destroy it only after those loops have stopped.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>
#include <vector>

#include "transport/flow_control/transfer_scheduler.h"
#include "transport/page/lender_monitor.h"
#include "transport/peer/event_loop.h"

namespace memtide {

class TcpPageTransfer final : public TransferScheduler {
 public:
  TcpPageTransfer(EventLoopGroup& loops, LenderMonitor& monitor, const PageIoSettings& settings,
                  uint32_t page_bytes, uint64_t pool_bytes);

  // The next program of this incarnation continues the sequence, or fences would refuse its writes.
  uint64_t get_write_sequence() const { return last_write_sequence_; }
  void set_write_sequence(uint64_t sequence) { last_write_sequence_ = sequence; }

 private:
  class Link;
  using LinkMap =
      absl::flat_hash_map<const Lender*, std::shared_ptr<Link>>;  // A link keeps its lender alive.

  void submit_transfer(Transfer transfer) override;

  EventLoopGroup& loops_;
  LenderMonitor& monitor_;
  std::vector<LinkMap> links_;  // By loop. Only its thread uses each.
  std::atomic<uint32_t> lender_count_{0};
  std::atomic<uint64_t> last_write_sequence_{0};
};

}  // namespace memtide
