// This server's replica of the fleet's membership: one record for each peer address.
//
// Of two records for an address, the one with the higher (version, state, incarnation) wins, so replicas
// converge in any order of merges. Only a server raises its own version: it does so to refute a report
// that it is down, or a record of an earlier incarnation. Records of former members are kept, so that a
// partition of any length can merge. Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "cluster/core/context.h"

namespace memtide {

class MemberTable {
 public:
  static constexpr size_t kBucketCount = 32;
  static constexpr size_t kMaxRecords = 8192;

  struct Record {
    bool is_alive() const { return state == wire::Member::STATE_ALIVE; }
    wire::Member encode_member() const;

    NodeIdentity node;
    uint64_t version = 0;
    wire::Member::State state = wire::Member::STATE_ALIVE;
    uint32_t hash = 0;
    bool is_member = false;  // Alive, or down for so short a time that it may still refute that.
    TimePoint change_time;
    Incarnation previous_incarnation = 0;  // The one that `node` has replaced.
  };

  explicit MemberTable(TrackerContext& context);

  // Returns the stored record if it supersedes `member`, and otherwise null.
  const Record* merge_record(const wire::Member& member);
  void set_state(const Record& record, wire::Member::State state);
  // Removes the members that have not refuted a report in time.
  void expire_suspects();

  const Record& get_self() const { return records_.front(); }
  const std::deque<Record>& get_records() const { return records_; }
  // Null unless `incarnation` is another current member.
  const Record* find_member(Incarnation incarnation) const;
  // True if `incarnation` is reported down, has left, or has been replaced at `address`.
  bool has_departed(const std::string& address, Incarnation incarnation) const;
  // A random record other than this server's that satisfies `predicate`, or null.
  const Record* draw_record(const std::function<bool(const Record&)>& predicate) const;
  uint32_t get_member_count() const { return member_count_; }
  uint32_t get_former_member_count() const { return records_.size() - member_count_; }
  // A bucket's digest covers only its live records, so that replicas need not agree on former members.
  const std::array<uint32_t, kBucketCount>& get_bucket_digests() const { return bucket_digests_; }
  const std::vector<Record*>& get_bucket(size_t index) const { return buckets_.at(index); }

 private:
  // Null if the table is full of current members.
  Record* allocate_record(const std::string& address);
  void store_record(Record& record, Record value);
  void set_membership(Record& record, bool is_member);

  TrackerContext& context_;
  std::deque<Record> records_;  // Addresses are stable.
  absl::flat_hash_map<std::string, Record*> records_by_address_;
  absl::flat_hash_map<Incarnation, Record*> members_by_incarnation_;
  std::array<std::vector<Record*>, kBucketCount> buckets_;
  std::array<uint32_t, kBucketCount> bucket_digests_{};
  std::vector<Record*> suspects_;
  uint32_t member_count_ = 0;
};

// True if the two servers can lease pages to each other.
bool can_trade(const NodeIdentity& left, const NodeIdentity& right);

}  // namespace memtide
