// The handshake, control frames and datagrams, without sockets.
#include <gmock/gmock.h>

#include "transport/peer/control_frames.h"
#include "transport/peer/datagram_codec.h"
#include "transport/peer/handshake.h"

namespace memtide {
namespace {

using testing::HasSubstr;

class HandshakeTest : public testing::Test {
 protected:
  // Returns the client's outcome.
  Result<PeerSession> run_handshake(Incarnation expected_incarnation = 0) {
    ClientHandshake client(client_, Channel::kItemReads, expected_incarnation);
    const ServerHandshake server(server_, client.get_hello());
    const Result<MacSet> proofs = client.answer_challenge(server.get_challenge());
    EXPECT_EQ(server.check_hello().has_value(), proofs.has_value());
    if (!proofs) return tl::unexpected(proofs.error());
    Outcome outcome{};
    server_session_ = server.check_proofs(*proofs, outcome);
    return client.check_outcome(outcome);
  }

  ClusterKeys client_keys_{{"key"}};
  ClusterKeys server_keys_{{"key"}};
  PeerIdentity client_{.incarnation = 1, .page_bytes = kMiB, .keys = &client_keys_};
  PeerIdentity server_{.incarnation = 2, .page_bytes = kMiB, .keys = &server_keys_};
  Result<PeerSession> server_session_;
};

TEST_F(HandshakeTest, BothSidesDeriveOneFreshSessionKey) {
  const PeerSession session = run_handshake(2).value();
  EXPECT_EQ(session.peer_incarnation, 2);
  EXPECT_EQ(server_session_->peer_incarnation, 1);
  EXPECT_EQ(server_session_->channel, Channel::kItemReads);
  EXPECT_EQ(session.session_key, server_session_->session_key);
  EXPECT_NE(session.session_key, run_handshake()->session_key);
}

TEST_F(HandshakeTest, AnyCommonKeySuffices) {
  client_keys_.replace_keys({"older", "common"});
  server_keys_.replace_keys({"newer", "common"});
  EXPECT_EQ(run_handshake().value().cluster_key, "common");
}

TEST_F(HandshakeTest, DifferentOrMissingKeyIsNamedOnBothSides) {
  for (const auto& keys : {std::vector<std::string>{"other"}, std::vector<std::string>{}}) {
    client_keys_.replace_keys(keys);
    EXPECT_THAT(run_handshake().error(), HasSubstr("different cluster keys"));
    EXPECT_THAT(server_session_.error(), HasSubstr("different cluster keys"));
  }
}

TEST_F(HandshakeTest, NegotiatesTheHighestCommonVersion) {
  client_.versions = {1, 3};
  server_.versions = {2, 5};
  EXPECT_EQ(run_handshake().value().version, 3);
  server_.versions = {4, 5};
  EXPECT_THAT(run_handshake().error(), HasSubstr("versions 1 to 3 and the accepting server 4 to 5"));
}

TEST_F(HandshakeTest, RefusesAnotherIncarnationOrPageSize) {
  EXPECT_THAT(run_handshake(7).error(), HasSubstr("has restarted"));
  client_.page_bytes = kMinPageBytes;
  EXPECT_THAT(run_handshake().error(), HasSubstr("page_size differs: 16384"));
}

TEST_F(HandshakeTest, RecordedOrReflectedProofsFail) {
  ClientHandshake client(client_, Channel::kControl, 0);
  const ServerHandshake original(server_, client.get_hello());
  const MacSet proofs = client.answer_challenge(original.get_challenge()).value();
  Outcome outcome{};
  EXPECT_FALSE(ServerHandshake(server_, client.get_hello()).check_proofs(proofs, outcome));
  EXPECT_FALSE(client.check_outcome({Refusal::kNone, proofs[0]}));
}

TEST(ControlFramesTest, DecodesOnlyWholeFramesInOrder) {
  const Mac key = compute_mac("key", {});
  std::string stream;
  ControlEncoder encoder(key);
  encoder.append_frame("first", stream);
  const std::string first_frame = stream;
  encoder.append_frame("", stream);
  stream += first_frame;

  ControlDecoder decoder(key);
  std::string_view partial = std::string_view(first_frame).substr(0, first_frame.size() - 1);
  EXPECT_EQ(decoder.take_frame(partial).value(), std::nullopt);
  std::string_view input = stream;
  EXPECT_EQ(decoder.take_frame(input).value(), "first");
  EXPECT_EQ(decoder.take_frame(input).value(), "");
  EXPECT_THAT(decoder.take_frame(input).error(), HasSubstr("invalid MAC"));

  input = first_frame;
  EXPECT_FALSE(ControlDecoder(compute_mac("another session", {})).take_frame(input));
}

TEST(ControlFramesTest, RefusesAnOversizedFrameFromItsLength) {
  std::string_view input = "\xff\xff\xff\x7f";
  EXPECT_THAT(ControlDecoder({}).take_frame(input).error(), HasSubstr("exceeds the limit"));
}

class DatagramCodecTest : public testing::Test {
 protected:
  uint64_t fetch_token(DatagramCodec& receiver) {
    const std::string reply = receiver.decode_datagram(sender_.encode_payload(0, {})).reply;
    const DecodedDatagram decoded = sender_.decode_datagram(reply);
    EXPECT_TRUE(decoded.is_accepted);
    return decoded.header.sender_token;
  }

  ClusterKeys keys_{{"key"}};
  DatagramCodec sender_{keys_};
  DatagramCodec receiver_{keys_};
};

TEST_F(DatagramCodecTest, AcceptsADatagramOnceAndOnlyAtItsReceiver) {
  const std::string datagram = sender_.encode_payload(fetch_token(receiver_), "gossip");
  EXPECT_EQ(receiver_.decode_datagram(datagram).payload, "gossip");
  EXPECT_FALSE(receiver_.decode_datagram(datagram).is_accepted);
  DatagramCodec restarted(keys_);
  EXPECT_FALSE(restarted.decode_datagram(datagram).is_accepted);
}

TEST_F(DatagramCodecTest, RejectsAChangeToAnySignedByte) {
  const std::string datagram = sender_.encode_payload(fetch_token(receiver_), "gossip");
  for (size_t index = 0; index < datagram.size() - sizeof(MacSet); ++index) {
    std::string changed = datagram;
    changed[index] ^= 1;
    EXPECT_FALSE(receiver_.decode_datagram(changed).is_accepted) << index;
  }
  EXPECT_TRUE(receiver_.decode_datagram(datagram).is_accepted);
}

TEST_F(DatagramCodecTest, TellsTheSenderWhyItIsRefused) {
  const ClusterKeys other_keys({"other"});
  DatagramCodec other_cluster(other_keys);
  const DecodedDatagram refused = other_cluster.decode_datagram(sender_.encode_payload(0, {}));
  EXPECT_THAT(refused.error, HasSubstr("different cluster keys"));
  EXPECT_THAT(sender_.decode_datagram(refused.reply).error, HasSubstr("different cluster keys"));
  EXPECT_EQ(sender_.decode_datagram(refused.reply).reply, "");

  DatagramCodec newer(keys_, {7, 8});
  EXPECT_THAT(sender_.decode_datagram(newer.decode_datagram(sender_.encode_payload(0, {})).reply).error,
              HasSubstr("the peer 7 to 8"));
}

TEST_F(DatagramCodecTest, ForgettingSendersDoesNotAllowAReplay) {
  const uint64_t token = fetch_token(receiver_);
  const std::string datagram = sender_.encode_payload(token, "gossip");
  ASSERT_TRUE(receiver_.decode_datagram(datagram).is_accepted);
  for (size_t count = 0; count < kMaxDatagramSenders; ++count) {
    receiver_.decode_datagram(DatagramCodec(keys_).encode_payload(token, {}));
  }
  EXPECT_FALSE(receiver_.decode_datagram(datagram).is_accepted);
  EXPECT_TRUE(receiver_.decode_datagram(sender_.encode_payload(fetch_token(receiver_), "new")).is_accepted);
}

}  // namespace
}  // namespace memtide
