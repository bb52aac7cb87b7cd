// Delivers arbitrary control and gossip messages to a tracker that is lending and borrowing.
//
// Bytes alone rarely name a live session. So each record of the input is also merged into a real message
// that the tracker has received, which reaches the code behind the checks of identity and sequence.
#include <fuzzer/FuzzedDataProvider.h>

#include "sim/fleet.h"
#include "sim/random_policy.h"

namespace memtide::sim {
namespace {

using namespace std::chrono_literals;

constexpr int kMaxMessageCount = 16;

struct Message {
  std::string bytes;
  bool is_gossip = false;
};

void run_input(FuzzedDataProvider& input) {
  std::vector<Message> received = {{.is_gossip = false}, {.is_gossip = true}};
  bool is_connected = true;
  Fleet fleet({.seed = input.ConsumeIntegral<uint8_t>(),
               .make_policy = [](size_t, uint64_t seed) { return make_random_policy(seed); },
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
  fleet.get_events().run_for(1500ms);
  is_connected = false;
  fleet.crash_server(1);
  for (int count = 0; count < kMaxMessageCount && input.remaining_bytes() > 0; ++count) {
    // Concatenated Protobuf messages merge.
    Message message = received[input.ConsumeIntegralInRange<size_t>(0, received.size() - 1)];
    message.bytes += input.ConsumeRandomLengthString();
    fleet.get_process(0)->run_step([&](Tracker& tracker, TimePoint now) {
      (void)(message.is_gossip ? tracker.on_gossip_message(message.bytes, now)
                               : tracker.on_control_message(message.bytes, now));
      tracker.get_status(now);
      tracker.get_ledger(now);
    });
    fleet.get_events().run_for(input.ConsumeIntegral<uint8_t>() * 2ms);
  }
  // Whatever the peer has sent, all pages come back once it is silent.
  fleet.get_events().run_for(7s);
  const ServerProcess& process = *fleet.get_process(0);
  if (process.get_tracker().get_status(process.get_local_time()).lent_pages != 0) {
    std::abort();
  }
}

}  // namespace
}  // namespace memtide::sim

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  memtide::sim::run_input(input);
  return 0;
}
