// Decides when each packet between two hosts arrives. It performs no I/O and reads no clock. Not thread-safe.
//
// Each host has one link to a switch, with a FIFO queue and the link's rate in each direction. So a packet
// queues at its source and at its destination, and a full queue drops it. The packets for one destination
// arrive in the order in which they left the switch, and none arrives while that host is paused.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "tools/bench/link/pause_schedule.h"

namespace memtide::bench {

struct Packet {
  size_t destination_index = 0;
  std::string bytes;
};

// The MTU for `link`: the bytes of 50 us, from 1,500 to 65,000. Larger packets would add delay of their own,
// and smaller ones would exceed the packet rate that one thread can relay.
uint32_t choose_mtu(const Link& link);

// Each call's `now` is at least that of the previous call.
class LinkModel {
 public:
  // There is one host for each element of `schedules`.
  LinkModel(const Link& link, const PauseSchedules& schedules);

  void send_packet(size_t source_index, Packet packet, TimePoint now);
  // Returns a packet that has arrived by `now`, if there is one.
  std::optional<Packet> receive_packet(TimePoint now);
  // When to call receive_packet again after it has returned nothing. TimePoint::max() if no packet is queued.
  TimePoint get_next_event_time() const;

 private:
  struct QueuedPacket {
    TimePoint due_time;
    Packet packet;
  };

  struct Direction {
    TimePoint busy_end_time;
    std::deque<QueuedPacket> packets;

    TimePoint get_due_time() const { return packets.empty() ? TimePoint::max() : packets.front().due_time; }
  };

  struct Host {
    Direction egress;   // A packet is due when its first byte reaches the switch.
    Direction ingress;  // A packet is due when its last byte reaches the host.
    TimePoint jitter_end_time;
    Duration jitter{};
    std::optional<PauseSchedule> pause_schedule;
  };

  // Returns when the transmission of `packet` starts, or nothing if the queue is full.
  std::optional<TimePoint> reserve_transmission(Direction& direction, const Packet& packet,
                                                TimePoint now) const;
  void switch_packet(Packet packet, TimePoint now);

  Link link_;
  RandomEngine engine_;
  std::vector<Host> hosts_;
};

}  // namespace memtide::bench
