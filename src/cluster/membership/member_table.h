// This server's replica of the fleet's membership: one record for each peer address.
//
// Of two records for an address, the one with the higher (version, state, is_forgotten, incarnation) wins, so
// replicas converge in any order of merges. Only a server raises its own version: it does so to refute a
// report that it is down, or a record of an earlier incarnation. Records of former members are kept, so that
// a partition of any length can merge and a dead server is not overlooked. A forgotten record stays as a
// tombstone. Not thread-safe.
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
    wire::Member encode_member(TimePoint now) const;
    MemberSnapshot make_snapshot() const;

    void visit_state(auto& visit) {
      visit(node, version, state, is_forgotten, departure_time, summary, hash, is_member, change_time);
    }

    NodeIdentity node;
    uint64_t version = 0;
    wire::Member::State state = wire::Member::STATE_ALIVE;
    bool is_forgotten = false;
    TimePoint departure_time;  // Unless it is alive.
    ServerSummary summary;
    // store_record sets the rest.
    uint32_t hash = 0;
    bool is_member = false;  // Alive, or down for so short a time that it may still refute that.
    TimePoint change_time;
  };

  explicit MemberTable(TrackerContext& context);

  // Returns the stored record if it supersedes `member`, and otherwise null.
  const Record* merge_record(const wire::Member& member);
  void set_state(const Record& record, wire::Member::State state);
  void set_own_summary(ServerSummary summary);
  // Marks the records of other servers with this name as forgotten. Returns false if there is none.
  bool forget_server(std::string_view name);
  // Removes the members that have not refuted a report in time.
  void expire_suspects();
  // Finds live members with equal names, and forgets the former addresses of servers that have moved.
  void check_names();

  const Record& get_self() const { return records_.front(); }
  const std::deque<Record>& get_records() const { return records_; }
  // Null unless `incarnation` is another current member.
  const Record* find_member(Incarnation incarnation) const;
  // Null if the address has no record.
  const Record* find_record(const std::string& address) const;
  // True if `incarnation` is reported down or has left, or if `address` has the record of another one. That
  // is also the case for a moment after a restart, until its new record arrives.
  bool has_departed(const std::string& address, Incarnation incarnation) const;
  // A random record other than this server's that satisfies `predicate`, or null.
  const Record* draw_record(const std::function<bool(const Record&)>& predicate) const;
  uint32_t get_member_count() const { return member_count_; }
  // Without the forgotten ones.
  uint32_t get_former_member_count() const { return records_.size() - member_count_ - forgotten_count_; }
  // Leaves `unreachable_seeds` empty.
  MembershipStatus get_status() const;
  // A bucket's digest covers its live records. One digest covers all others, since they rarely change.
  uint32_t get_former_digest() const { return former_digest_; }
  const std::array<uint32_t, kBucketCount>& get_bucket_digests() const { return bucket_digests_; }
  const std::vector<Record*>& get_bucket(size_t index) const { return buckets_.at(index); }

  void visit_state(auto& visit) {
    visit(records_, bucket_digests_, former_digest_, member_count_, forgotten_count_, duplicate_names_,
          is_name_check_due_);
  }
  // Rebuilds the indexes of the records.
  void finish_restore();

 private:
  // Null if the table is full of current members.
  Record* allocate_record(const std::string& address);
  void store_record(Record& record, Record value);
  void forget_record(Record& record);
  void set_membership(Record& record, bool is_member);

  TrackerContext& context_;
  std::deque<Record> records_;  // Addresses are stable.
  absl::flat_hash_map<std::string, Record*> records_by_address_;
  absl::flat_hash_map<Incarnation, Record*> members_by_incarnation_;
  std::array<std::vector<Record*>, kBucketCount> buckets_;
  std::array<uint32_t, kBucketCount> bucket_digests_{};
  std::vector<Record*> suspects_;
  uint32_t former_digest_ = 0;
  uint32_t member_count_ = 0;
  uint32_t forgotten_count_ = 0;
  std::vector<std::string> duplicate_names_;
  bool is_name_check_due_ = false;
};

// True if the two servers can lease pages to each other.
bool can_trade(const NodeIdentity& left, const NodeIdentity& right);

}  // namespace memtide
