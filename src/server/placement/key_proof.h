// Decides whether a connection that has left its peer session may stay after a change of the cluster keys.
// Not thread-safe.
#pragma once

#include <algorithm>
#include <utility>

#include "transport/peer/cluster_keys.h"

namespace memtide {

// Shows which cluster keys a peer had, also of those that this server gets only later.
struct KeyProof {
  // True if the peer had one of `keys`.
  bool verify(const ClusterKeys& keys) const { return keys.verify_macs(macs, {message}); }

  std::string message;
  MacSet macs{};
};

class KeyRemovalDetector {
 public:
  // `keys` outlive the object.
  explicit KeyRemovalDetector(const ClusterKeys& keys) : keys_(keys), previous_keys_(keys.get_keys()) {}

  // True if a key has been removed since the last call.
  bool detect_removal() {
    return !std::ranges::all_of(std::exchange(previous_keys_, keys_.get_keys()),
                                [&](const std::string& key) { return keys_.contains_key(key); });
  }

 private:
  const ClusterKeys& keys_;
  std::vector<std::string> previous_keys_;
};

}  // namespace memtide
