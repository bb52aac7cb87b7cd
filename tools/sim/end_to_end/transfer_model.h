// PageTransfer over simulated links. As in TcpPageTransfer, a transfer takes a buffer of the production pool
// and moves in chunks, at the pace that the LinkController sets. It has no `max_bandwidth`. Not thread-safe.
#pragma once

#include <map>
#include <memory>

#include "tools/sim/end_to_end/page_link.h"
#include "transport/flow_control/transfer_buffer_pool.h"

namespace memtide::sim {

class TransferModel final : public PageTransfer {
 public:
  TransferModel(PageLinkFinder find_link, uint32_t page_bytes);
  ~TransferModel() override;

  bool try_write(const RemotePage& page, uint32_t offset, std::span<const char> image,
                 std::function<void(bool has_succeeded)> on_complete) override;
  bool try_read(const RemotePage& page, uint32_t offset, uint32_t length,
                std::function<void(PageImage image)> on_complete) override;

 private:
  struct Transfer;
  class Queue;

  void submit_transfer(Transfer transfer);

  const PageLinkFinder find_link_;
  const std::shared_ptr<TransferBufferPool> buffers_;
  std::map<const Lender*, std::unique_ptr<Queue>> queues_;
};

}  // namespace memtide::sim
