#include "server/placement/directory_entries.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include "transport/peer/cluster_keys.h"

namespace memtide {

bool ShardLocation::supersedes(const ShardLocation& other) const {
  const auto get_rank = [](const ShardLocation& location) {
    return std::tuple(location.is_removed, location.pending_move.value_or(PendingMove()).id,
                      location.move_id);
  };
  return is_newer_than(other) ||
         (!other.is_newer_than(*this) && node == other.node && get_rank(*this) > get_rank(other));
}

std::string ShardLocation::compute_signature(const std::string& secret) const {
  const std::string text = fmt::format("{:?} {:?} {} {} {:?} {:?}", id.tenant, id.shard, move_count,
                                       address_revision, node, peer_address);
  const Mac mac = compute_mac(secret, {"memtide shard location", text});
  return {mac.begin(), mac.end()};
}

bool ShardLocation::is_signed_with(const std::string& secret) const {
  return !secret.empty() && is_equal_mac(signature, compute_signature(secret));
}

void ShardLocation::raise_revision(const std::string& secret) {
  ++address_revision;
  signature = secret.empty() ? "" : compute_signature(secret);
}

ShardLocation ShardLocation::commit_pending_move() const {
  const PendingMove& move = pending_move.value();
  return {.id = id,
          .move_count = move_count + 1,
          .address_revision = address_revision + 1,
          .node = move.node,
          .peer_address = move.peer_address,
          .signature = move.signature,
          .move_id = move.id};
}

bool is_equal_mac(std::string_view actual, std::string_view expected) {
  return actual.size() == expected.size() &&
         CRYPTO_memcmp(actual.data(), expected.data(), actual.size()) == 0;
}

}  // namespace memtide
