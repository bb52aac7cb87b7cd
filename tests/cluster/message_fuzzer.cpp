// Delivers arbitrary control and gossip messages to a tracker that is lending and borrowing.
//
// Bytes alone rarely name a live session. So each record of the input is also merged into a real message
// that the tracker has received, which reaches the code behind the checks of identity and sequence.
#include <fuzzer/FuzzedDataProvider.h>

#include "cluster/lease/lease_timing.h"
#include "tools/sim/faults/fleet.h"
#include "tools/sim/faults/random_policy.h"
#include "tools/sim/faults/violation.h"

namespace memtide::sim {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxMessageCount = 8;

struct Message {
  std::string bytes;
  bool is_gossip = false;
};

// Makes a lease in each direction within a few messages, and preempts leases for later requests.
class TradingPolicy : public InactivePolicy {
 public:
  TimePoint plan_trades(Market& market) override {
    for (const Offer& offer : market.get_offers()) {
      if (request_count_++ < 2) {
        market.request_pages(1, offer.lender, 8, "bid", {});
      }
    }
    return request_count_ == 0 ? market.get_time() + 300us : TimePoint::max();
  }

  RequestAnswer answer_request(const PageRequest& request, const MarketView& view) override {
    RequestAnswer answer;
    for (const LentLease& lease : view.get_lent_leases()) {
      answer.preemptions = {{lease.id, 1, 0s}, {lease.id, 1, 1s}};
    }
    answer.donations = {{2, request.page_count}};
    return answer;
  }

 private:
  int request_count_ = 0;
};

void run_input(FuzzedDataProvider& input) {
  std::vector<Message> received = {{.is_gossip = false}, {.is_gossip = true}};
  bool is_connected = true;
  Fleet fleet({.seed = 1,
               .make_policy = [](size_t, uint64_t) { return std::make_unique<TradingPolicy>(); },
               .filter_message =
                   [&](size_t, size_t to, const std::string& bytes, bool is_gossip) {
                     if (is_connected && to == 0) {
                       received.push_back({bytes, is_gossip});
                     }
                     return is_connected;
                   }});
  for (int count = 0; count < 2; ++count) {
    fleet.start_server(fleet.add_server(
        {.settings = {.seeds = {get_server_address(0)}, .tenants = {{"first", 32, 8}, {"second", 32, 8}}}}));
  }
  fleet.get_events().run_for(2ms);
  is_connected = false;
  fleet.crash_server(1);
  ServerProcess& process = *fleet.get_process(0);
  const auto get_lent_pages = [&] {
    return process.get_tracker().get_status(process.get_local_time()).lent_pages;
  };
  require_condition(get_lent_pages() > 0, "the initial state has no lease");
  // Tenant 1 moves to tenant 2 of the same server, with a ticket that the input extends.
  if (input.ConsumeBool()) {
    process.run_step([&](Tracker& tracker, TimePoint now) {
      tracker.authorize_lease_transfer(1, process.get_node().incarnation, now);
      ServerProcess::MoveCommit commit = process.commit_move(1);
      commit.ticket += input.ConsumeRandomLengthString();
      (void)process.accept_move(2, commit, 1s);
    });
  }
  for (int count = 0; count < kMaxMessageCount && input.remaining_bytes() > 0; ++count) {
    // Concatenated Protobuf messages merge.
    Message message = received[input.ConsumeIntegralInRange<size_t>(0, received.size() - 1)];
    message.bytes += input.ConsumeRandomLengthString();
    process.run_step([&](Tracker& tracker, TimePoint now) {
      (void)(message.is_gossip ? tracker.on_gossip_message(message.bytes, now)
                               : tracker.on_control_message(message.bytes, now));
      tracker.get_status(now);
      tracker.get_ledger(now);
    });
    fleet.get_events().run_for(input.ConsumeIntegral<uint8_t>() * 1ms);
  }
  // Whatever the peer has sent, all pages come back once it is silent.
  process.set_paused(true);
  fleet.get_events().run_for(get_lease_validity(TrackerOptions().lease_term) + 1ms);
  process.set_paused(false);
  require_condition(get_lent_pages() == 0, "{} pages are still lent", get_lent_pages());
}

}  // namespace
}  // namespace memtide::sim

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  memtide::sim::run_input(input);
  return 0;
}
