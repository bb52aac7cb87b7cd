// A multilevel queue of the connections that wait for a turn. A connection's level rises with the work that
// it has caused since it was last idle, and the levels get equal shares of the worker. So a small request
// waits for other small requests, and for one turn of each higher level, however many greedy clients there
// are.
//
// Not thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <boost/intrusive/list.hpp>
#include <cstddef>

#include "base/types.h"

namespace memtide {

// Work is measured in copied bytes. Each level ends at one of these, and the last one is unbounded.
inline constexpr std::array kLevelEndBytes = {64 * kKiB, 512 * kKiB, 4 * kMiB};
inline constexpr size_t kLevelCount = kLevelEndBytes.size() + 1;

inline size_t get_level(size_t work_bytes) {
  return std::ranges::upper_bound(kLevelEndBytes, work_bytes) - kLevelEndBytes.begin();
}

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

  std::array<Level, kLevelCount> levels_;
};

}  // namespace memtide
