// A multilevel queue of the connections that wait for a turn. A job is the work that a connection causes
// between two idle moments, and its level rises with that work. The levels get equal shares of the worker, so
// a small request waits for other small requests and for one round of each other level, however many clients
// are greedy.
//
// A greedy job also starts small. So each size has two levels: for jobs like those that their connection has
// completed before, and for the others. A burst of greedy or stalling clients passes through the second only.
//
// Not thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <utility>

#include "base/types.h"

namespace memtide {

// Work is measured in copied bytes. Each size of job ends at one of these, and the last one is unbounded.
inline constexpr std::array kJobSizeEndBytes = {64 * kKiB, 512 * kKiB, 4 * kMiB};
inline constexpr size_t kLevelCount = 2 * (kJobSizeEndBytes.size() + 1);
// A further level, for the participants of a CloseMonitor::Round. All writers wait for them, so it gets as
// much time as the other levels together.
inline constexpr size_t kRoundLevel = kLevelCount;

// The jobs of one connection.
class JobTracker {
 public:
  void add_work(size_t byte_count) { work_bytes_ += byte_count; }
  void finish_job() { max_finished_bytes_ = std::max(max_finished_bytes_, std::exchange(work_bytes_, 0)); }

  // The level of the current job after `added_bytes` of further work.
  size_t get_level(size_t added_bytes = 0) const {
    const size_t byte_count = work_bytes_ + added_bytes;
    const size_t size_index =
        std::ranges::upper_bound(kJobSizeEndBytes, byte_count) - kJobSizeEndBytes.begin();
    return (2 * size_index) + (byte_count < 2 * max_finished_bytes_ ? 0 : 1);
  }

 private:
  size_t work_bytes_ = 0;
  size_t max_finished_bytes_ = 0;
};

// Membership of at most one queue, which ends when the member is destroyed.
using QueueHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename Element>
using IntrusiveQueue = boost::intrusive::list<Element, boost::intrusive::constant_time_size<false>>;

// The base of a TurnQueue's elements.
struct TurnHook : boost::intrusive::list_base_hook<boost::intrusive::tag<TurnHook>> {
  size_t level = 0;  // While it is linked.
};

template <typename Element>
class TurnQueue {
 public:
  bool empty() const {
    return std::ranges::all_of(levels_, [](const Level& level) { return level.empty(); });
  }
  size_t get_size(size_t level) const { return levels_[level].size(); }

  void push_element(Element& element, size_t level) {
    element.level = level;
    levels_[level].push_back(element);
  }
  // Requires that the level is not empty.
  Element& pop_element(size_t level) {
    Element& element = levels_[level].front();
    levels_[level].pop_front();
    return element;
  }
  void remove_element(Element& element) {
    if (element.TurnHook::is_linked()) levels_[element.level].erase(Level::s_iterator_to(element));
  }

 private:
  using Level = boost::intrusive::list<
      Element,
      boost::intrusive::base_hook<boost::intrusive::list_base_hook<boost::intrusive::tag<TurnHook>>>>;

  std::array<Level, kRoundLevel + 1> levels_;
};

}  // namespace memtide
