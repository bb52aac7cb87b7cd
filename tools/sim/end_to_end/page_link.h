// A borrower's simulated connection to one lender. The lender's PageFence executes the operations, and the
// production LinkController gets their round trips. It stands for PageConnection and LenderMonitor.
// Not thread-safe.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "tools/sim/end_to_end/machine.h"
#include "transport/flow_control/link_controller.h"
#include "transport/page/page_fence.h"

namespace memtide::sim {

// One server, as its peers' page operations see it.
struct PageEndpoint {
  Incarnation incarnation = 0;
  Machine& machine;
  PageFence& fence;
};

class PageLink {
 public:
  struct Request {
    PageIndex page = 0;
    LeaseGeneration generation = 0;
    uint32_t offset = 0;
    uint32_t length = 0;
    std::string written_bytes;  // Empty for a read.
  };
  struct Reply {
    bool has_succeeded = false;
    std::string read_bytes;
    RoundTrip round_trip;
  };

  PageLink(const PageEndpoint& borrower, const PageEndpoint& peer, std::shared_ptr<Lender> lender,
           const PageIoSettings& settings, std::function<void(LenderEvent)> on_event);

  Machine& get_machine() const { return borrower_.machine; }
  Lender& get_lender() const { return *lender_; }
  LinkController& get_controller() { return controller_; }

  // Replies arrive in the order of their requests.
  void send_request(Request request, std::function<void(const Reply&)> on_reply);
  // Makes the lender suspect until it answers a probe within the read timeout.
  void report_failure();

 private:
  Reply execute_request(const Request& request, uint64_t write_sequence) const;
  void send_probe(TimePoint suspicion_time);

  const PageEndpoint borrower_;
  const PageEndpoint peer_;
  const std::shared_ptr<Lender> lender_;
  const PageIoSettings& settings_;
  const std::function<void(LenderEvent)> on_event_;
  LinkController controller_;
  uint64_t request_count_ = 0;
  uint64_t suspicion_count_ = 0;
};

// Returns the same link for as long as the simulation runs.
using PageLinkFinder = std::function<PageLink&(Lender& lender)>;

}  // namespace memtide::sim
