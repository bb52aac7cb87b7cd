// The simulated network between servers, which are numbered from 0. Not thread-safe.
#pragma once

#include <functional>
#include <set>
#include <utility>

#include "tools/sim/faults/event_queue.h"
#include "tools/sim/faults/random.h"

namespace memtide::sim {

// Each message has an independent delay, so messages are reordered.
struct NetworkConditions {
  Duration min_delay = std::chrono::microseconds(100);
  Duration max_delay = std::chrono::microseconds(100);
  double loss_probability = 0;
  double duplication_probability = 0;
  double stall_probability = 0;  // Of a further delay of up to `max_stall`.
  Duration max_stall{};
};

class Network {
 public:
  Network(EventQueue& events, Random& random) : events_(events), random_(random) {}

  void set_conditions(const NetworkConditions& conditions) { conditions_ = conditions; }
  // A blocked link loses all that `from` sends to `to`.
  void block_link(size_t from, size_t to) { blocked_links_.emplace(from, to); }
  void unblock_links() { blocked_links_.clear(); }

  // Schedules `deliver` never, once or several times.
  void transmit_message(size_t from, size_t to, const std::function<void()>& deliver) {
    if (blocked_links_.contains({from, to}) || random_.draw_boolean(conditions_.loss_probability)) {
      return;
    }
    do {
      Duration delay = random_.draw_duration(conditions_.min_delay, conditions_.max_delay);
      if (random_.draw_boolean(conditions_.stall_probability)) {
        delay += random_.draw_duration({}, conditions_.max_stall);
      }
      events_.schedule_after(delay, deliver);
    } while (random_.draw_boolean(conditions_.duplication_probability));
  }

 private:
  EventQueue& events_;
  Random& random_;
  NetworkConditions conditions_;
  std::set<std::pair<size_t, size_t>> blocked_links_;
};

}  // namespace memtide::sim
