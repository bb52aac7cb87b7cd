#include "transport/peer/handshake.h"

#include <algorithm>

#include "base/random.h"

namespace memtide {
namespace {

constexpr std::string_view kClientPurpose = "memtide client proof";
constexpr std::string_view kServerPurpose = "memtide server proof";
constexpr std::string_view kSessionPurpose = "memtide session key.";

std::string get_transcript(const Hello& hello, const Challenge& challenge) {
  return std::string(get_frame_bytes(hello)).append(get_frame_bytes(challenge));
}

// Both sides evaluate this on the same two frames.
Refusal find_refusal(const Hello& hello, const Challenge& challenge) {
  if (std::max(hello.min_version, challenge.min_version) >
      std::min(hello.max_version, challenge.max_version)) {
    return Refusal::kVersion;
  }
  if (hello.channel < Channel::kControl || hello.channel > Channel::kPageTransfers) return Refusal::kChannel;
  if (hello.page_bytes != challenge.page_bytes) return Refusal::kPageSize;
  if (hello.server_incarnation != 0 && hello.server_incarnation != challenge.server_incarnation) {
    return Refusal::kIncarnation;
  }
  return Refusal::kNone;
}

Result<> check_compatible(const Hello& hello, const Challenge& challenge) {
  if (hello.magic != kPeerMagic || challenge.magic != kPeerMagic) {
    return make_error("the other side does not speak memtide's peer protocol");
  }
  switch (challenge.refusal == Refusal::kNone ? find_refusal(hello, challenge) : challenge.refusal) {
    case Refusal::kNone:
      return {};
    case Refusal::kVersion:
      return make_error(
          "incompatible peer protocol: the connecting server speaks versions {} to {} and the accepting "
          "server {} to {}",
          hello.min_version.value(), hello.max_version.value(), challenge.min_version.value(),
          challenge.max_version.value());
    case Refusal::kPageSize:
      return make_error("page_size differs: {} bytes at the connecting server and {} at the accepting server",
                        hello.page_bytes.value(), challenge.page_bytes.value());
    case Refusal::kIncarnation:
      return make_error("the accepting server has restarted: its incarnation is {:016x}, not {:016x}",
                        challenge.server_incarnation.value(), hello.server_incarnation.value());
    default:
      return make_error("the accepting server refuses channel {}", static_cast<int>(hello.channel));
  }
}

PeerSession make_session(const Hello& hello, const Challenge& challenge, Incarnation peer,
                         const std::string& key) {
  return {.channel = hello.channel,
          .version = std::min(hello.max_version, challenge.max_version),
          .peer_incarnation = peer,
          .cluster_key = key,
          .session_key = compute_mac(key, {kSessionPurpose, get_transcript(hello, challenge)})};
}

}  // namespace

ClientHandshake::ClientHandshake(const PeerIdentity& identity, Channel channel,
                                 Incarnation server_incarnation)
    : keys_(*identity.keys),
      hello_{.magic = kPeerMagic,
             .min_version = identity.versions.min,
             .max_version = identity.versions.max,
             .channel = channel,
             .page_bytes = identity.page_bytes,
             .client_incarnation = identity.incarnation,
             .server_incarnation = server_incarnation,
             .nonce = {generate_secret(), generate_secret()}} {}

Result<MacSet> ClientHandshake::answer_challenge(const Challenge& challenge) {
  challenge_ = challenge;
  return check_compatible(hello_, challenge_).map([this] {
    return keys_.compute_macs({kClientPurpose, get_transcript(hello_, challenge_)});
  });
}

Result<PeerSession> ClientHandshake::check_outcome(const Outcome& outcome) const {
  const std::optional<std::string> key = keys_.find_signing_key(
      {outcome.proof, outcome.proof}, {kServerPurpose, get_transcript(hello_, challenge_)});
  if (outcome.refusal != Refusal::kNone || !key) return make_error("{}", kKeyMismatchMessage);
  return make_session(hello_, challenge_, challenge_.server_incarnation, *key);
}

ServerHandshake::ServerHandshake(const PeerIdentity& identity, const Hello& hello)
    : keys_(*identity.keys),
      hello_(hello),
      challenge_{.magic = kPeerMagic,
                 .refusal = Refusal::kNone,
                 .min_version = identity.versions.min,
                 .max_version = identity.versions.max,
                 .page_bytes = identity.page_bytes,
                 .server_incarnation = identity.incarnation,
                 .nonce = {generate_secret(), generate_secret()}} {
  challenge_.refusal = find_refusal(hello_, challenge_);
}

Result<> ServerHandshake::check_hello() const { return check_compatible(hello_, challenge_); }

Result<PeerSession> ServerHandshake::check_proofs(const MacSet& proofs, Outcome& outcome) const {
  const std::string transcript = get_transcript(hello_, challenge_);
  const std::optional<std::string> key = keys_.find_signing_key(proofs, {kClientPurpose, transcript});
  if (!key) {
    outcome = {.refusal = Refusal::kKey};
    return make_error("{}", kKeyMismatchMessage);
  }
  outcome = {.refusal = Refusal::kNone, .proof = compute_mac(*key, {kServerPurpose, transcript})};
  return make_session(hello_, challenge_, hello_.client_incarnation, *key);
}

}  // namespace memtide
