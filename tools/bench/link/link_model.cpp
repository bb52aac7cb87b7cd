#include "tools/bench/link/link_model.h"

#include <algorithm>

#include "tools/workload/random.h"

namespace memtide::bench {
namespace {

// Packets within this time share one sample of jitter. With a sample for each packet, FIFO order would make
// the delay grow with the packet rate.
constexpr auto kJitterPeriod = std::chrono::milliseconds(1);

}  // namespace

uint32_t choose_mtu(const Link& link) {
  return static_cast<uint32_t>(std::clamp<uint64_t>(link.bytes_per_second / 20'000, 1500, 65'000));
}

LinkModel::LinkModel(const Link& link, const PauseSchedules& schedules)
    : link_(link), engine_(schedules.size()) {
  for (const auto& schedule : schedules) hosts_.push_back({.pause_schedule = schedule});
}

void LinkModel::send_packet(size_t source_index, Packet packet, TimePoint now) {
  Direction& egress = hosts_[source_index].egress;
  if (const auto start = reserve_transmission(egress, packet, now)) {
    egress.packets.push_back({*start, std::move(packet)});
  }
}

std::optional<Packet> LinkModel::receive_packet(TimePoint now) {
  while (true) {
    Direction& egress = std::ranges::min_element(hosts_, {}, [](const Host& host) {
                          return host.egress.get_due_time();
                        })->egress;
    if (egress.get_due_time() > now) break;
    // At its due time and not at `now`, so that a late call does not lower the rate.
    switch_packet(std::move(egress.packets.front().packet), egress.get_due_time());
    egress.packets.pop_front();
  }
  for (Host& host : hosts_) {
    if (host.ingress.get_due_time() > now) continue;
    QueuedPacket& first = host.ingress.packets.front();
    if (host.pause_schedule) {
      if (const PauseInterval pause = host.pause_schedule->find_next_pause(now); pause.start <= now) {
        first.due_time = pause.end;
        continue;
      }
    }
    Packet packet = std::move(first.packet);
    host.ingress.packets.pop_front();
    return packet;
  }
  return std::nullopt;
}

TimePoint LinkModel::get_next_event_time() const {
  TimePoint time = TimePoint::max();
  for (const Host& host : hosts_)
    time = std::min({time, host.egress.get_due_time(), host.ingress.get_due_time()});
  return time;
}

std::optional<TimePoint> LinkModel::reserve_transmission(Direction& direction, const Packet& packet,
                                                         TimePoint now) const {
  const TimePoint start = std::max(direction.busy_end_time, now);
  if (start - now > link_.max_queue_delay) return std::nullopt;
  direction.busy_end_time = start + Duration(std::chrono::seconds(packet.bytes.size())) /
                                        static_cast<Duration::rep>(link_.bytes_per_second);
  return start;
}

void LinkModel::switch_packet(Packet packet, TimePoint now) {
  Host& host = hosts_[packet.destination_index];
  if (!reserve_transmission(host.ingress, packet, now)) return;
  const TimePoint end = host.ingress.busy_end_time;
  if (end >= host.jitter_end_time) {
    host.jitter_end_time = end + kJitterPeriod;
    host.jitter = to_duration(sample_exponential(engine_, to_seconds(link_.mean_jitter)));
  }
  host.ingress.packets.push_back({end + (link_.round_trip + host.jitter) / 2, std::move(packet)});
}

}  // namespace memtide::bench
