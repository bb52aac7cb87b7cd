// A tenant's open client sockets on one worker, for `stats conns`. Their details come from the kernel, so
// requests do no work for them. Thread-safe.
#pragma once

#include <atomic>
#include <cstddef>
#include <mutex>
#include <set>
#include <vector>

#include "base/clock.h"
#include "base/system/address.h"

namespace memtide {

struct ConnectionDetails {
  int descriptor = 0;
  HostPort peer_address;  // Empty for a Unix socket, which also has no idle time.
  Duration idle_time{};   // Since the client last sent data.
  int unread_bytes = 0;   // Both are in the kernel's buffers.
  int unsent_bytes = 0;
};

class ConnectionList {
 public:
  void add_socket(int descriptor);
  // Must precede the close.
  void remove_socket(int descriptor);
  size_t size() const { return size_; }

  // Those with the lowest descriptors. Omits connections that have been reset.
  std::vector<ConnectionDetails> describe_connections(size_t max_count) const;

 private:
  mutable std::mutex mutex_;
  std::set<int> descriptors_;
  std::atomic<size_t> size_{0};
};

}  // namespace memtide
