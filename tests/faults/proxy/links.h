// The faults on each directed link between two servers, which are identified by index. Thread-safe.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <utility>

#include "base/clock.h"
#include "base/types.h"

namespace memtide::fault_proxy {

inline constexpr int kUnknownServer = -1;

struct Link {
  int source = kUnknownServer;
  int destination = kUnknownServer;

  auto operator<=>(const Link&) const = default;
};

struct LinkFault {
  // Datagrams are dropped. Stream bytes, and the end of a stream, are delivered once the link is unblocked.
  bool is_blocked = false;
  Duration delay{};                   // Before each forwarded piece of a stream.
  double corruption_probability = 0;  // For each 64 bytes of page contents in a stream.
};

class Links {
 public:
  void replace_faults(std::map<Link, LinkFault> faults) {
    const std::scoped_lock guard(mutex_);
    faults_ = std::move(faults);
    changed_.notify_all();
  }

  void add_incarnation(Incarnation incarnation, int server_index) {
    const std::scoped_lock guard(mutex_);
    server_indexes_[incarnation] = server_index;
  }

  int find_server(Incarnation incarnation) {
    const std::scoped_lock guard(mutex_);
    const auto found = server_indexes_.find(incarnation);
    return found != server_indexes_.end() ? found->second : kUnknownServer;
  }

  bool is_blocked(Link link) {
    const std::scoped_lock guard(mutex_);
    return faults_[link].is_blocked;
  }

  LinkFault wait_until_unblocked(Link link) {
    std::unique_lock guard(mutex_);
    changed_.wait(guard, [&] { return !faults_[link].is_blocked; });
    return faults_[link];
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<Link, LinkFault> faults_;
  std::map<Incarnation, int> server_indexes_;
};

}  // namespace memtide::fault_proxy
