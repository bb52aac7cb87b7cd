// The gossip protocol. In each round a server probes one random member. The probe and its reply detect
// failures, exchange offers and compare digests of the member table. Where a bucket differs, each side
// sends the hashes of its records, and the other answers with the records that are not among them.
// Not thread-safe.
#pragma once

#include <string>
#include <vector>

#include "cluster/membership/member_table.h"
#include "cluster/membership/offer_cache.h"
#include "cluster/membership/seed_list.h"

namespace memtide {

class Gossip {
 public:
  explicit Gossip(TrackerContext& context);

  void apply_settings(const TrackerSettings& settings);
  // Adds a server that an earlier incarnation knew. Any other record of its address supersedes this one.
  void restore_member(const MemberSnapshot& member, bool is_forgotten);
  void on_message(const wire::Gossip& message);
  // Does nothing before get_next_round().
  void run_round();
  TimePoint get_next_round() const { return next_round_; }
  // Notifies every member that this server has left, since any few of them may be stopping too.
  void leave_fleet();

  MembershipStatus get_status() const;
  MemberTable& get_members() { return members_; }
  const MemberTable& get_members() const { return members_; }
  SeedList& get_seeds() { return seeds_; }
  OfferCache& get_offer_cache() { return offers_; }
  const OfferCache& get_offer_cache() const { return offers_; }

  void visit_state(auto& visit) {
    visit(members_, offers_, seeds_, pending_probes_, next_round_, next_outside_probe_, budget_time_);
  }

 private:
  struct PendingProbe {
    void visit_state(auto& visit) { visit(target, attempt_count, send_time); }

    Incarnation target = 0;
    int attempt_count = 0;
    TimePoint send_time;
  };

  void retry_probes();
  void probe_random_member();
  void probe_member(const MemberTable::Record& member);
  // Returns true if `report` is an old one that a live member is down. It is then not believed: the member
  // gets it to refute, and is probed.
  bool verify_old_report(const wire::Member& report);
  void probe_outside_fleet();
  void send_probe(const std::string& address, bool is_reply, uint32_t seed_hash = 0);
  void on_probe(const wire::Probe& probe);
  void send_summaries(const wire::Probe& probe, bool includes_all_buckets);
  void on_summary(const wire::Summary& summary);
  void send_record(const std::string& address, const MemberTable::Record& record);
  // Takes one datagram from the budget for synchronization, if any is left.
  bool consume_budget();

  TrackerContext& context_;
  MemberTable members_;
  OfferCache offers_;
  SeedList seeds_;
  std::vector<PendingProbe> pending_probes_;
  TimePoint next_round_;
  TimePoint next_outside_probe_;
  TimePoint budget_time_;  // The budget is one datagram for each interval between this and now.
};

}  // namespace memtide
