#include "transport/peer/datagram_codec.h"

#include <fmt/core.h>

#include "base/random.h"

namespace memtide {
namespace {

constexpr std::string_view kDatagramPurpose = "memtide datagram....";

}  // namespace

DatagramCodec::DatagramCodec(const ClusterKeys& keys, VersionRange versions)
    : keys_(keys), versions_(versions), token_(generate_secret()) {}

std::string DatagramCodec::encode_payload(uint64_t receiver_token, std::string_view payload) {
  return encode_datagram({.kind = DatagramKind::kPayload, .receiver_token = receiver_token}, payload);
}

DecodedDatagram DatagramCodec::decode_datagram(std::string_view datagram) {
  if (datagram.size() < kDatagramOverheadBytes ||
      datagram.size() > kDatagramOverheadBytes + kMaxDatagramPayloadBytes) {
    return {};
  }
  const auto header = load_frame<DatagramHeader>(datagram);
  if (header.magic != kPeerMagic) return {};
  if (header.kind == DatagramKind::kRefusal) {
    if (header.receiver_token != token_) return {};
    return {.header = header, .error = describe_refusal(header.refusal, header)};
  }

  const std::string_view signed_bytes = datagram.substr(0, datagram.size() - sizeof(MacSet));
  Refusal refusal = Refusal::kNone;
  if (header.min_version > versions_.max || header.max_version < versions_.min) {
    refusal = Refusal::kVersion;
  } else if (!keys_.verify_macs(load_frame<MacSet>(datagram.substr(signed_bytes.size())),
                                {kDatagramPurpose, signed_bytes})) {
    refusal = Refusal::kKey;
  }
  if (refusal != Refusal::kNone || header.receiver_token != token_) {
    // Only payloads are answered, so that two servers never exchange replies without end.
    return {.header = header,
            .error = describe_refusal(refusal, header),
            .reply = header.kind == DatagramKind::kPayload ? encode_reply(header, refusal) : ""};
  }
  if (!record_counter(header)) return {};
  return {.is_accepted = true, .header = header, .payload = signed_bytes.substr(sizeof(header))};
}

std::string DatagramCodec::encode_datagram(DatagramHeader header, std::string_view payload) {
  header.magic = kPeerMagic;
  header.min_version = versions_.min;
  header.max_version = versions_.max;
  header.sender_token = token_;
  header.counter = ++counter_;
  std::string datagram = std::string(get_frame_bytes(header)).append(payload);
  // A refusal goes to an unauthenticated source, which must not obtain a MAC to guess the key against.
  const MacSet macs =
      header.kind == DatagramKind::kRefusal ? MacSet{} : keys_.compute_macs({kDatagramPurpose, datagram});
  return datagram.append(get_frame_bytes(macs));
}

std::string DatagramCodec::encode_reply(const DatagramHeader& request, Refusal refusal) {
  return encode_datagram({.kind = refusal == Refusal::kNone ? DatagramKind::kToken : DatagramKind::kRefusal,
                          .refusal = refusal,
                          .receiver_token = request.sender_token,
                          .answered_counter = request.counter},
                         {});
}

std::string DatagramCodec::describe_refusal(Refusal refusal, const DatagramHeader& header) const {
  if (refusal == Refusal::kNone) return "";
  if (refusal == Refusal::kKey) return std::string(kKeyMismatchMessage);
  return fmt::format("incompatible peer protocol: this server speaks versions {} to {} and the peer {} to {}",
                     versions_.min, versions_.max, header.min_version.value(), header.max_version.value());
}

bool DatagramCodec::record_counter(const DatagramHeader& header) {
  if (last_counters_.size() >= kMaxDatagramSenders) {
    last_counters_.clear();
    token_ = generate_secret();
    return false;
  }
  uint64_t& last_counter = last_counters_[header.sender_token.value()];
  if (header.counter <= last_counter) return false;
  last_counter = header.counter;
  return true;
}

}  // namespace memtide
