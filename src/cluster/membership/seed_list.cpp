#include "cluster/membership/seed_list.h"

#include <fmt/format.h>

#include "base/hash.h"

namespace memtide {
namespace {

// Servers that start together need a moment to find each other.
constexpr Duration kWarningDelay = std::chrono::seconds(3);

}  // namespace

void SeedList::set_addresses(const std::vector<std::string>& addresses) {
  std::vector<Seed> seeds;
  for (const std::string& address : addresses) {
    const auto known = std::ranges::find(seeds_, address, &Seed::address);
    const auto hash = static_cast<uint32_t>(hash_bytes(address, 0) | 1);  // 0 marks a probe of no seed.
    seeds.push_back(known == seeds_.end() ? Seed{address, hash, {address}} : *known);
  }
  seeds_ = std::move(seeds);
}

void SeedList::record_answer(uint32_t seed_hash, const std::string& member_address) {
  const auto seed = std::ranges::find(seeds_, seed_hash, &Seed::hash);
  if (seed != seeds_.end() && members_.find_record(member_address) != nullptr)
    seed->member_addresses.insert(member_address);
}

void SeedList::restore_member_addresses(
    const std::map<std::string, std::set<std::string>>& addresses_by_seed) {
  for (const Seed& seed : seeds_) {
    const auto saved = addresses_by_seed.find(seed.address);
    if (saved == addresses_by_seed.end()) continue;
    for (const std::string& address : saved->second) record_answer(seed.hash, address);
  }
}

std::map<std::string, std::set<std::string>> SeedList::get_member_addresses() const {
  std::map<std::string, std::set<std::string>> addresses_by_seed;
  for (const Seed& seed : seeds_) addresses_by_seed.emplace(seed.address, seed.member_addresses);
  return addresses_by_seed;
}

uint32_t SeedList::get_digest() const {
  uint32_t digest = 0;
  for (const Seed& seed : seeds_) digest += seed.hash * static_cast<uint32_t>(seed.member_addresses.size());
  return digest;
}

void SeedList::log_reachability() {
  const std::vector<std::string> unreachable = list_unreachable();
  if (unreachable.empty()) {
    unreachable_since_.reset();
    if (std::exchange(has_warned_, false)) context_.log_event("the seeds are no longer unreachable");
    return;
  }
  unreachable_since_ = unreachable_since_.value_or(context_.now);
  if (context_.now - *unreachable_since_ >= kWarningDelay && !std::exchange(has_warned_, true)) {
    context_.log_warning(
        fmt::format("this server reaches none of its seeds ({}); check that they run, UDP on the peer port, "
                    "and the cluster key",
                    fmt::join(unreachable, ", ")));
  }
}

const SeedList::Seed* SeedList::draw_seed() const {
  std::vector<const Seed*> candidates;
  for (const Seed& seed : seeds_) {
    if (seed.address != context_.node.peer_address) candidates.push_back(&seed);
  }
  return candidates.empty() ? nullptr : candidates[context_.draw_index(candidates.size())];
}

std::vector<std::string> SeedList::list_unreachable() const {
  std::vector<std::string> unreachable;
  for (const Seed& seed : seeds_) {
    bool is_answer_expected = true;
    for (const std::string& address : seed.member_addresses) {
      const MemberTable::Record* record = members_.find_record(address);
      if (record == nullptr) continue;
      if (record->is_member && members_.get_member_count() > 1) return {};
      is_answer_expected &= record->state == wire::Member::STATE_DOWN;
    }
    if (is_answer_expected) unreachable.push_back(seed.address);
  }
  return unreachable;
}

}  // namespace memtide
