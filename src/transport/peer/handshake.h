// The handshake that opens each peer connection, without sockets:
//
//   client -> server   Hello       versions, channel, page size, both incarnations, nonce
//   server -> client   Challenge   refusal, versions, page size, incarnation, nonce
//   client -> server   MacSet      proves a cluster key over both frames
//   server -> client   Outcome     refusal, or the server's proof under the same key
//
// The layouts of Hello and Challenge are the same in every protocol version. Not thread-safe.
#pragma once

#include <string>

#include "base/result.h"
#include "base/types.h"
#include "transport/peer/cluster_keys.h"
#include "transport/peer/wire.h"

namespace memtide {

enum class Channel : uint8_t { kControl = 1, kItemReads, kPageTransfers };

struct Hello {
  Wire32 magic;
  Wire16 min_version;
  Wire16 max_version;
  Channel channel;
  Wire32 page_bytes;
  Wire64 client_incarnation;
  Wire64 server_incarnation;  // 0 accepts any.
  std::array<Wire64, 2> nonce;
};

struct Challenge {
  Wire32 magic;
  Refusal refusal;
  Wire16 min_version;
  Wire16 max_version;
  Wire32 page_bytes;
  Wire64 server_incarnation;
  std::array<Wire64, 2> nonce;
};

struct Outcome {
  Refusal refusal;
  Mac proof;
};

// This server, as a handshake presents it.
struct PeerIdentity {
  Incarnation incarnation = 0;
  uint32_t page_bytes = 0;
  const ClusterKeys* keys = nullptr;
  VersionRange versions;
};

// The result of a successful handshake.
struct PeerSession {
  Channel channel = Channel::kControl;
  uint16_t version = 0;
  Incarnation peer_incarnation = 0;
  std::string cluster_key;  // The key that both sides proved.
  Mac session_key{};        // Unique to this connection.
};

class ClientHandshake {
 public:
  ClientHandshake(const PeerIdentity& identity, Channel channel, Incarnation server_incarnation);

  const Hello& get_hello() const { return hello_; }
  Result<MacSet> answer_challenge(const Challenge& challenge);
  Result<PeerSession> check_outcome(const Outcome& outcome) const;

 private:
  const ClusterKeys& keys_;
  Hello hello_;
  Challenge challenge_{};
};

class ServerHandshake {
 public:
  ServerHandshake(const PeerIdentity& identity, const Hello& hello);

  // The challenge is sent even if check_hello fails, since it carries the refusal.
  const Challenge& get_challenge() const { return challenge_; }
  Result<> check_hello() const;

  // Fills `outcome`, which is sent in either case.
  Result<PeerSession> check_proofs(const MacSet& proofs, Outcome& outcome) const;

 private:
  const ClusterKeys& keys_;
  Hello hello_;
  Challenge challenge_;
};

}  // namespace memtide
