// PageTransfer over simulated links, with the production TransferScheduler and TransferQueue. Not
// thread-safe.
#pragma once

#include <map>
#include <memory>

#include "tools/sim/end_to_end/page_link.h"
#include "transport/flow_control/transfer_scheduler.h"

namespace memtide::sim {

class TransferModel final : public TransferScheduler {
 public:
  TransferModel(PageLinkFinder find_link, const PageIoSettings& settings, uint32_t page_bytes);
  ~TransferModel() override;

 private:
  class Connection;

  void submit_transfer(Transfer transfer) override;

  const PageLinkFinder find_link_;
  std::map<const Lender*, std::unique_ptr<Connection>> connections_;
};

}  // namespace memtide::sim
