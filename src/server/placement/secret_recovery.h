// A home that was replaced has lost its shards' secrets, and so refuses their forwarded connections. Each
// earlier home that forwards therefore gives the secret to every new process of the home that it has
// verified. Both prove that they have the operator key, if there is one. Without one, any peer could move the
// shard anyway.
//
// Thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "cluster/core/snapshots.h"
#include "server/placement/placement_records.h"

namespace memtide {

using ShardSecrets = std::map<ShardId, std::string>;

class SecretRecovery {
 public:
  struct Offer {
    std::string peer_address;
    Incarnation incarnation = 0;
    ShardSecrets secrets;
  };

  void set_operator_key(const std::string& key);
  std::string get_operator_key() const;

  // For the homes among `members` that have not had theirs. A failed one is listed again after 10 s.
  std::vector<Offer> list_due_offers(const PlacementRecords& records,
                                     const std::vector<MemberSnapshot>& members, TimePoint now);
  void finish_offer(const Offer& offer);

  // Requires that `secret` has signed the shard's location in the directory.
  void add_received_secret(const ShardId& id, const std::string& secret);
  // Fills in the secrets that `records` lack. Returns true if it has.
  bool restore_secrets(PlacementRecords& records) const;

 private:
  struct Attempt {
    Incarnation incarnation = 0;
    TimePoint retry_time;
  };

  mutable std::mutex mutex_;
  std::string operator_key_;
  std::map<std::string, Attempt> attempts_;  // By peer address.
  ShardSecrets received_secrets_;
};

}  // namespace memtide
