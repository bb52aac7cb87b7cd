// PageReader over simulated links. It treats a silent lender as TcpPageReader does: at the LinkController's
// deadline the reads that are not required fail, at `read_timeout` the lender becomes suspect, and required
// reads fail when their wait is over. It hedges and fails over by the same rules. Not thread-safe.
#pragma once

#include <map>
#include <memory>

#include "tools/sim/end_to_end/page_link.h"

namespace memtide::sim {

class ReaderModel final : public PageReader {
 public:
  ReaderModel(Machine& machine, PageLinkFinder find_link, const PageIoSettings& settings);
  ~ReaderModel() override;

  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override;
  Duration get_read_timeout() const override { return settings_.get_read_timeout(); }

 private:
  class Queue;

  Queue& get_queue(Lender& lender);

  Machine& machine_;
  const PageLinkFinder find_link_;
  const PageIoSettings& settings_;
  HedgeBudget hedge_budget_;
  std::map<const Lender*, std::unique_ptr<Queue>> queues_;
};

}  // namespace memtide::sim
