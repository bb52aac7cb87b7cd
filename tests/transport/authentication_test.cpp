// TLS, the handshake, control frames and datagrams, without sockets.
#include <gmock/gmock.h>

#include "transport/messaging/control_frames.h"
#include "transport/peer/datagram_codec.h"
#include "transport/peer/handshake.h"
#include "transport/peer/tls_stream.h"

namespace memtide {
namespace {

using testing::HasSubstr;

class TlsStreamTest : public testing::Test {
 protected:
  // Returns the errors of the server and the client.
  std::vector<std::string> run_handshake(TlsStream& client) {
    std::vector<std::string> errors;
    std::string flight;
    for (TlsStream* receiver : {&client, &server_, &client, &server_}) {
      if (const auto plaintext = receiver->decrypt(flight); !plaintext) errors.push_back(plaintext.error());
      flight = receiver->take_handshake_output();
      if (receiver == &client) client_flights_ += flight;
      if (errors.size() == 2) break;
    }
    return errors;
  }

  ClusterKeys keys_{{"newer", "common"}};
  TlsStream server_{keys_};
  TlsStream client_{"common", false};
  std::string client_flights_;
};

TEST_F(TlsStreamTest, EitherKeyOfTheServerCarriesDataInAnyPieces) {
  ASSERT_THAT(run_handshake(client_), testing::IsEmpty());
  EXPECT_EQ(server_.get_cluster_key(), "common");
  const std::string payload(100'000, 'x');
  for (const size_t piece_bytes : {1, 1000, 16'406, 200'000}) {
    const std::string records(client_.encrypt("header" + payload).value());
    EXPECT_THAT(records, testing::Not(HasSubstr("xxxxxxxx")));
    std::string received;
    for (size_t offset = 0; offset < records.size(); offset += piece_bytes)
      received += server_.decrypt(std::string_view(records).substr(offset, piece_bytes)).value();
    EXPECT_TRUE(received == "header" + payload) << piece_bytes;
  }
}

TEST_F(TlsStreamTest, DifferentOrMissingKeyIsNamedOnBothSides) {
  TlsStream keyless("", false);
  EXPECT_THAT(run_handshake(keyless),
              testing::ElementsAre(HasSubstr("different cluster keys"), HasSubstr("different cluster keys")));
  EXPECT_FALSE(server_.is_established() || keyless.is_established());
}

TEST_F(TlsStreamTest, RecordedHandshakeFails) {
  ASSERT_THAT(run_handshake(client_), testing::IsEmpty());
  TlsStream other_server(keys_);
  EXPECT_FALSE(other_server.decrypt(client_flights_));
}

TEST_F(TlsStreamTest, LongOrFragmentedClientHelloIsRefusedFromItsHeader) {
  using namespace std::string_view_literals;
  for (const std::string_view header :
       {"\x16\x03\x01\x00\x04\x01\x02\x00\x00"sv, "\x16\x03\x01\x00\x04\x01\x00\x01\x00"sv,
        "\x16\x03\x01\x20\x04\x01\x00\x20\x00"sv})
    EXPECT_FALSE(TlsStream(keys_).decrypt(header));
}

TEST_F(TlsStreamTest, ClientHelloMayArriveByteByByte) {
  ASSERT_TRUE(client_.decrypt({}));
  for (const char byte : client_.take_handshake_output()) ASSERT_TRUE(server_.decrypt({&byte, 1}));
  ASSERT_TRUE(client_.decrypt(server_.take_handshake_output()));
  EXPECT_TRUE(client_.is_established());
}

TEST_F(TlsStreamTest, RepeatedRecordFails) {
  ASSERT_THAT(run_handshake(client_), testing::IsEmpty());
  const std::string record(client_.encrypt("message").value());
  EXPECT_EQ(server_.decrypt(record).value(), "message");
  EXPECT_FALSE(server_.decrypt(record));
  EXPECT_FALSE(server_.encrypt("reply"));
}

TEST(HandshakeTest, RefusesAnotherVersionPageSizeOrIncarnation) {
  const Welcome server{.incarnation = 2, .page_bytes = kMiB, .min_version = 4, .max_version = 5};
  Hello hello{.client = {.incarnation = 1, .page_bytes = kMinPageBytes, .min_version = 1, .max_version = 3},
              .server_incarnation = 7};
  EXPECT_THAT(check_compatible(hello, server).error(),
              HasSubstr("versions 1 to 3 and the accepting server 4 to 5"));
  hello.client.max_version = 4;
  EXPECT_THAT(check_compatible(hello, server).error(), HasSubstr("page_size differs: 16384"));
  hello.client.page_bytes = kMiB;
  EXPECT_THAT(check_compatible(hello, server).error(), HasSubstr("has restarted"));
  hello.server_incarnation = 2;
  EXPECT_TRUE(check_compatible(hello, server));
}

TEST(ControlFramesTest, DecodesOnlyWholeFrames) {
  std::string stream;
  append_control_frame("first", stream);
  std::string_view partial = std::string_view(stream).substr(0, stream.size() - 1);
  EXPECT_EQ(take_control_frame(partial).value(), std::nullopt);
  append_control_frame("", stream);
  std::string_view input = stream;
  EXPECT_EQ(take_control_frame(input).value(), "first");
  EXPECT_EQ(take_control_frame(input).value(), "");
}

TEST(ControlFramesTest, RefusesAnOversizedFrameFromItsLength) {
  std::string_view input = "\xff\xff\xff\x7f";
  EXPECT_THAT(take_control_frame(input).error(), HasSubstr("exceeds the limit"));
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
