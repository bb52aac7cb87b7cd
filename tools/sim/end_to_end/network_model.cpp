#include "tools/sim/end_to_end/network_model.h"

#include <cstring>

namespace memtide::sim {
namespace {

bench::Link remove_queue_limit(bench::Link link) {
  link.max_queue_delay = Duration::max();
  return link;
}

}  // namespace

NetworkModel::NetworkModel(EventQueue& events, bench::Link link, const bench::PauseSchedules& pauses)
    : events_(events), links_(remove_queue_limit(link), pauses) {}

void NetworkModel::send_bytes(size_t source_index, size_t destination_index, size_t byte_count,
                              std::function<void()> on_arrival) {
  const uint64_t id = ++last_packet_id_;
  arrival_handlers_.emplace(id, std::move(on_arrival));
  bench::Packet packet{destination_index, std::string(std::max(byte_count, sizeof(id)), '\0')};
  std::memcpy(packet.bytes.data(), &id, sizeof(id));
  links_.send_packet(source_index, std::move(packet), events_.get_time());
  schedule_delivery();
}

void NetworkModel::schedule_delivery() {
  const TimePoint time = links_.get_next_event_time();
  if (time >= delivery_time_) return;
  delivery_time_ = time;
  events_.schedule_after(time - events_.get_time(), [this, time] {
    if (time != delivery_time_) return;
    while (const std::optional<bench::Packet> packet = links_.receive_packet(events_.get_time())) {
      uint64_t id = 0;
      std::memcpy(&id, packet->bytes.data(), sizeof(id));
      arrival_handlers_.extract(id).mapped()();
    }
    delivery_time_ = TimePoint::max();
    schedule_delivery();
  });
}

}  // namespace memtide::sim
