// What a party on the path can do to a page connection's stream.
#include "transport/page/batch_codec.h"

#include <gtest/gtest.h>

#include "tests/transport/page_stream.h"
#include "transport/page/page_frames.h"
#include "transport/peer/tls_stream.h"

namespace memtide {
namespace {

constexpr std::string_view kPayload = "sealed";
constexpr size_t kHeaderBytes = get_batch_header_bytes(sizeof(PageOperation));

struct TlsConnection {
  TlsConnection() {
    std::string flight;
    for (TlsStream* receiver : {&client, &server, &client, &server}) {
      EXPECT_TRUE(receiver->decrypt(flight));
      flight = receiver->take_handshake_output();
    }
  }

  ClusterKeys keys{{"key"}};
  TlsStream server{keys};
  TlsStream client{"key", false};
};

class BatchCodecTest : public testing::Test {
 protected:
  std::string encode_write(uint32_t page) {
    std::string batch;
    encoder_.append_header(get_frame_bytes(PageOperation{1, 1, page, 0, kPayload.size()}), batch);
    return batch + std::string(kPayload);
  }

  // Lists the writes that a receiver with `key` accepts from `stream`.
  static std::string describe_stream(const AesGcm::Key& key, std::string_view stream,
                                     size_t piece_bytes = 1000) {
    BatchReader<PageOperation> reader(key);
    std::vector<ReceivedEntry<PageOperation>> entries;
    bool is_open = true;
    for (size_t offset = 0; offset < stream.size() && is_open; offset += piece_bytes)
      is_open = read_entries(reader, stream.substr(offset, piece_bytes), entries);
    std::string text;
    for (const auto& [operation, payload] : entries)
      text += fmt::format("{}:{} ", operation.page.value(), payload);
    return text + (is_open ? "open" : "closed");
  }

  TlsConnection connection_;
  const AesGcm::Key key_ = connection_.server.export_receiving_key();
  BatchHeaderEncoder encoder_{connection_.client.export_sending_key()};
  const std::string first_ = encode_write(1);
  const std::string second_ = encode_write(2);
  // Completes a header of any size.
  const std::string padding_ = std::string(get_batch_header_bytes(kMaxBatchEntryBytes), 'x');
};

TEST_F(BatchCodecTest, BatchesMayArriveInAnyPieces) {
  for (size_t piece_bytes = 1; piece_bytes < 120; ++piece_bytes)
    EXPECT_EQ(describe_stream(key_, first_ + second_, piece_bytes), "1:sealed 2:sealed open") << piece_bytes;
}

TEST_F(BatchCodecTest, EveryAlteredBitOfAHeaderIsRefused) {
  for (size_t bit = 0; bit < 8 * kHeaderBytes; ++bit) {
    std::string altered = second_;
    altered[bit / 8] = static_cast<char>(altered[bit / 8] ^ (1 << (bit % 8)));
    EXPECT_EQ(describe_stream(key_, first_ + altered + padding_), "1:sealed closed") << bit;
  }
}

TEST_F(BatchCodecTest, AlteredPayloadChangesNoOtherEntry) {
  EXPECT_EQ(describe_stream(key_, first_.substr(0, kHeaderBytes) + "forged" + second_),
            "1:forged 2:sealed open");
}

TEST_F(BatchCodecTest, InsertedOrRemovedPayloadByteEndsTheConnection) {
  EXPECT_EQ(describe_stream(key_, first_ + "!" + second_ + padding_), "1:sealed closed");
  EXPECT_EQ(describe_stream(key_, first_.substr(0, first_.size() - 1) + second_ + padding_),
            "1:seale" + second_.substr(0, 1) + " closed");
}

TEST_F(BatchCodecTest, ReplayedBatchIsRefused) {
  EXPECT_EQ(describe_stream(key_, first_ + first_), "1:sealed closed");
}

TEST_F(BatchCodecTest, ReorderedOrDroppedBatchIsRefused) {
  EXPECT_EQ(describe_stream(key_, second_ + first_), "closed");
  EXPECT_EQ(describe_stream(key_, first_ + encode_write(3)), "1:sealed closed");
}

TEST_F(BatchCodecTest, ReflectedBatchIsRefused) {
  EXPECT_EQ(describe_stream(connection_.client.export_receiving_key(), first_), "closed");
  EXPECT_EQ(connection_.client.export_receiving_key(), connection_.server.export_sending_key());
}

TEST_F(BatchCodecTest, BatchOfAnotherConnectionIsRefused) {
  EXPECT_EQ(describe_stream(TlsConnection().server.export_receiving_key(), first_), "closed");
}

TEST_F(BatchCodecTest, BatchWithAPartialEntryIsRefused) {
  std::string batch;
  BatchHeaderEncoder(key_).append_header(std::string(sizeof(PageOperation) + 1, '\0'), batch);
  EXPECT_EQ(describe_stream(key_, batch), "closed");
}

}  // namespace
}  // namespace memtide
