// PageTransfer over TCP, with one pipelined connection to each lender, all on one thread.
// Transfers wait for the turns that the lender's TransferScheduler grants. Destroy it only after that loop
// has stopped.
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
  TcpPageTransfer(EventLoop& loop, const PeerConnector& connector, LenderMonitor& monitor,
                  const PageIoSettings& settings, uint32_t page_bytes);

  bool try_write(const RemotePage& page, uint32_t offset, std::span<const char> image,
                 std::function<void(bool has_succeeded)> on_complete) override;
  bool try_read(const RemotePage& page, uint32_t offset, uint32_t length,
                std::function<void(PageImage image)> on_complete) override;

 private:
  struct Transfer;
  struct Link;
  using LinkPointer = std::shared_ptr<Link>;

  void submit_transfer(std::shared_ptr<Lender> lender, std::shared_ptr<Transfer> transfer);
  const LinkPointer& get_link(const std::shared_ptr<Lender>& lender);
  asio::awaitable<void> send_transfers(LinkPointer link);
  // Sends the turn command that is due. Returns whether the first unsent transfer may start.
  bool update_turn(const LinkPointer& link);
  asio::awaitable<void> receive_replies(LinkPointer link);
  asio::awaitable<void> watch_progress(LinkPointer link);
  // Returns true if `link` has stalled for too long.
  bool record_stall(const Link& link);
  void close_link(const LinkPointer& link, std::string_view cause);
  // Returns how long a transfer of `byte_count` must wait under max_bandwidth.
  Duration reserve_bandwidth(size_t byte_count);

  EventLoop& loop_;
  const PeerConnector& connector_;
  LenderMonitor& monitor_;
  const PageIoSettings& settings_;
  const std::shared_ptr<TransferBufferPool> buffers_;

  // Only the loop's thread uses these.
  absl::flat_hash_map<const Lender*, LinkPointer> links_;  // A link keeps its lender alive.
  uint64_t last_write_sequence_ = 0;
  TimePoint bandwidth_free_time_;
  int stall_backoff_count_ = 0;
  TimePoint last_stall_time_;
};

}  // namespace memtide
