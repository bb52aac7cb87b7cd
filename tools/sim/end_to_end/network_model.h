// Carries messages between simulated machines over the benchmark's emulated links. A message is one packet of
// any size. There is no model of TCP, so the queues have no limit, and nothing is lost or reordered.
// Not thread-safe.
#pragma once

#include <functional>
#include <unordered_map>

#include "tools/bench/link/link_model.h"
#include "tools/sim/faults/event_queue.h"

namespace memtide::sim {

class NetworkModel {
 public:
  // There is one machine for each element of `pauses`.
  NetworkModel(EventQueue& events, bench::Link link, const bench::PauseSchedules& pauses);

  void send_bytes(size_t source_index, size_t destination_index, size_t byte_count,
                  std::function<void()> on_arrival);

 private:
  void schedule_delivery();

  EventQueue& events_;
  bench::LinkModel links_;
  std::unordered_map<uint64_t, std::function<void()>>
      arrival_handlers_;  // By the id that starts each packet.
  uint64_t last_packet_id_ = 0;
  TimePoint delivery_time_ = TimePoint::max();
};

}  // namespace memtide::sim
