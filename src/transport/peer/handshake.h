// The first two frames of each peer connection, inside TLS or in those of nonce_handshake.h:
//
//   client -> server   Hello     versions, channel, page size, both incarnations
//   server -> client   Welcome   versions, page size, incarnation
//
// Both sides then apply check_compatible to the two. Their layouts are the same in every protocol version.
// Item reads and page transfers continue with batches (page/batch_codec.h), and the other channels inside
// TLS.
#pragma once

#include "base/result.h"
#include "base/types.h"
#include "transport/peer/wire.h"

namespace memtide {

enum class Channel : uint8_t { kControl = 1, kItemReads, kPageTransfers, kMove, kForwarding, kPlacement };

constexpr bool is_page_channel(Channel channel) {
  return channel == Channel::kItemReads || channel == Channel::kPageTransfers;
}

// One server, as a handshake presents it.
struct PeerIdentity {
  Wire64 incarnation = 0;
  Wire32 page_bytes = 0;
  Wire16 min_version = VersionRange{}.min;
  Wire16 max_version = VersionRange{}.max;
};

struct Hello {
  PeerIdentity client;
  Channel channel = Channel::kControl;
  Wire64 server_incarnation = 0;  // 0 accepts any.
};

using Welcome = PeerIdentity;

Result<> check_compatible(const Hello& hello, const Welcome& server);

}  // namespace memtide
