#include "server/placement/secret_recovery.h"

namespace memtide {
namespace {

constexpr Duration kRetryInterval = std::chrono::seconds(10);

}  // namespace

void SecretRecovery::set_operator_key(const std::string& key) {
  const std::scoped_lock lock(mutex_);
  operator_key_ = key;
}

std::string SecretRecovery::get_operator_key() const {
  const std::scoped_lock lock(mutex_);
  return operator_key_;
}

std::vector<SecretRecovery::Offer> SecretRecovery::list_due_offers(const PlacementRecords& records,
                                                                   const std::vector<MemberSnapshot>& members,
                                                                   TimePoint now) {
  std::map<std::pair<std::string, std::string>, ShardSecrets> secrets_by_home;
  for (const auto& [id, placement] : records.placements) {
    if (placement.is_forwarded())
      secrets_by_home[{placement.location.node, placement.location.peer_address}][id] = placement.secret;
  }
  std::vector<Offer> offers;
  const std::scoped_lock lock(mutex_);
  for (const MemberSnapshot& member : members) {
    const NodeIdentity& node = member.node;
    const auto home = secrets_by_home.find({node.name, node.peer_address});
    if (home == secrets_by_home.end() || !member.is_member()) continue;
    Attempt& attempt = attempts_[node.peer_address];
    if (attempt.incarnation == node.incarnation && now < attempt.retry_time) continue;
    attempt = {node.incarnation, now + kRetryInterval};
    offers.push_back({node.peer_address, node.incarnation, home->second});
  }
  return offers;
}

void SecretRecovery::finish_offer(const Offer& offer) {
  const std::scoped_lock lock(mutex_);
  if (Attempt& attempt = attempts_[offer.peer_address]; attempt.incarnation == offer.incarnation)
    attempt.retry_time = TimePoint::max();
}

void SecretRecovery::add_received_secret(const ShardId& id, const std::string& secret) {
  const std::scoped_lock lock(mutex_);
  received_secrets_[id] = secret;
}

// The secrets stay, since a shard gets its record only with its table.
bool SecretRecovery::restore_secrets(PlacementRecords& records) const {
  const std::scoped_lock lock(mutex_);
  bool has_changed = false;
  for (const auto& [id, secret] : received_secrets_) {
    const auto entry = records.placements.find(id);
    if (entry == records.placements.end() || !entry->second.secret.empty()) continue;
    entry->second.secret = secret;
    has_changed = true;
  }
  return has_changed;
}

}  // namespace memtide
