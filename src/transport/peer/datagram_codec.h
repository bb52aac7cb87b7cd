// Authentication and replay protection of gossip datagrams, without sockets or clocks.
//
// Each server has a random token. A datagram names the tokens of its sender and its receiver and has a
// counter, all under the MAC. The receiver accepts it only if the receiver token is its own and the counter
// is above every earlier one from that sender token. A recorded datagram is therefore useless at any other
// server, after a restart, and a second time. A sender that names a wrong token is sent the current one.
//
// Not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

#include "transport/peer/cluster_keys.h"
#include "transport/peer/wire.h"

namespace memtide {

inline constexpr size_t kMaxDatagramPayloadBytes = 8192;
// With more senders the receiver forgets them all and changes its token.
inline constexpr size_t kMaxDatagramSenders = 65536;

enum class DatagramKind : uint8_t { kPayload, kToken, kRefusal };

// The layout is the same in every protocol version. The payload and a MacSet follow.
struct DatagramHeader {
  Wire32 magic;
  Wire16 min_version;
  Wire16 max_version;
  DatagramKind kind;
  Refusal refusal;
  Wire64 sender_token;
  Wire64 receiver_token;
  Wire64 counter;
  Wire64 answered_counter;  // With kToken and kRefusal: the counter of the datagram that was not accepted.
};

inline constexpr size_t kDatagramOverheadBytes = sizeof(DatagramHeader) + sizeof(MacSet);

struct DecodedDatagram {
  bool is_accepted = false;  // Authentic and new.
  DatagramHeader header{};
  std::string_view payload;
  std::string error;  // Describes a refusal by either side. One by the other side is not authenticated.
  std::string reply;  // If not empty, a datagram for the source. Never longer than the received one.
};

class DatagramCodec {
 public:
  explicit DatagramCodec(const ClusterKeys& keys, VersionRange versions = {});

  // `receiver_token` is 0 if it is unknown.
  std::string encode_payload(uint64_t receiver_token, std::string_view payload);
  // The counter of the datagram that was encoded last.
  uint64_t get_counter() const { return counter_; }

  DecodedDatagram decode_datagram(std::string_view datagram);

 private:
  std::string encode_datagram(DatagramHeader header, std::string_view payload);
  std::string encode_reply(const DatagramHeader& request, Refusal refusal);
  std::string describe_refusal(Refusal refusal, const DatagramHeader& header) const;
  bool record_counter(const DatagramHeader& header);

  const ClusterKeys& keys_;
  VersionRange versions_;
  uint64_t token_;
  uint64_t counter_ = 0;
  absl::flat_hash_map<uint64_t, uint64_t> last_counters_;  // By sender token.
};

}  // namespace memtide
