// The configured seeds, and whether this server reaches any of them. A seed may be any name of a member, so
// a probe of it carries its hash, and the reply tells which member that is. Not thread-safe.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/membership/member_table.h"

namespace memtide {

class SeedList {
 public:
  struct Seed {
    void visit_state(auto& visit) { visit(address, hash, member_addresses); }

    std::string address;
    uint32_t hash = 0;
    std::set<std::string> member_addresses;  // `address` itself, and the members that have answered at it.
  };

  SeedList(TrackerContext& context, const MemberTable& members) : context_(context), members_(members) {}

  void set_addresses(const std::vector<std::string>& addresses);
  void record_answer(uint32_t seed_hash, const std::string& member_address);
  // Takes the result of an earlier incarnation's get_member_addresses. Ignores seeds that are not configured.
  void restore_member_addresses(const std::map<std::string, std::set<std::string>>& addresses_by_seed);
  // Logs a lasting failure to reach the seeds, and its end.
  void log_reachability();

  // A random seed other than this server's advertised address, or null.
  const Seed* draw_seed() const;
  // Empty if a seed is a member. This server counts as one once another has joined it. Omits the seeds that
  // have stopped in order or were forgotten.
  std::vector<std::string> list_unreachable() const;
  // By the address of each seed.
  std::map<std::string, std::set<std::string>> get_member_addresses() const;
  // Changes with get_member_addresses.
  uint32_t get_digest() const;

  void visit_state(auto& visit) { visit(seeds_, unreachable_since_, has_warned_); }

 private:
  TrackerContext& context_;
  const MemberTable& members_;
  std::vector<Seed> seeds_;
  std::optional<TimePoint> unreachable_since_;
  bool has_warned_ = false;
};

}  // namespace memtide
