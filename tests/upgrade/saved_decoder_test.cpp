#include "migration/handover/saved_decoder.h"

#include <gtest/gtest.h>

#include "protocol/codec.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

constexpr uint32_t kMaxValueBytes = 100;

// Returns the keys, expiries and replies of the requests in `stream`, which arrives in pieces. With
// `hands_over`, each step of the decoder is made by a restored one.
std::string decode_stream(std::string_view stream, size_t piece_bytes, bool may_write, bool hands_over) {
  DecoderState decoder{.max_value_bytes = kMaxValueBytes};
  RequestBatch batch;
  std::string input;
  std::string transcript;
  for (size_t decoded_bytes = 0; !stream.empty() || decoded_bytes > 0; input.erase(0, decoded_bytes)) {
    if (decoded_bytes == 0) {
      input += stream.substr(0, piece_bytes);
      stream.remove_prefix(std::min(piece_bytes, stream.size()));
    }
    if (hands_over) {
      SavedDecoder saved;
      read_state(encode_state(save_decoder(decoder)), saved);
      decoder = restore_decoder(saved);
    }
    decoder.permissions.may_write = may_write;
    batch.clear();
    decoded_bytes = decode_requests(decoder, input, batch, 2);
    for (size_t index = 0; index < batch.size(); ++index) {
      const auto [request, operation] = batch.get_slot(index);
      ReplyBuffer reply;
      encode_reply(request, operation, {.status = Status::kNotFound}, 0, reply);
      transcript += fmt::format("{} {} {} ", static_cast<int>(request.type), operation.key,
                                operation.options != nullptr ? operation.options->new_expiry.value_or(0) : 0);
      reply.visit_parts([&](std::string_view part) { transcript += part; });
    }
  }
  return transcript;
}

void expect_same_requests(const std::string& stream, std::string_view expected_reply) {
  for (const size_t piece_bytes : {1, 7, 5000}) {
    for (const bool may_write : {true, false}) {
      const std::string transcript = decode_stream(stream, piece_bytes, may_write, false);
      EXPECT_EQ(decode_stream(stream, piece_bytes, may_write, true), transcript) << piece_bytes;
      EXPECT_TRUE(!may_write || transcript.find(expected_reply) != std::string::npos) << transcript;
    }
  }
}

TEST(SavedDecoderTest, ContinuesKeyLists) {
  std::string keys;
  for (int index = 0; index < 100; ++index) keys += fmt::format(" {:0100}", index);
  expect_same_requests("gets a b c d e  \r\ngats 70 a b c\r\ngat 80" + keys + "\r\nget" + keys + " " +
                           std::string(300, 'k') + keys + "\r\nget z\r\n",
                       "CLIENT_ERROR");
}

TEST(SavedDecoderTest, ContinuesRefusedTextValues) {
  const std::string value(kMaxValueBytes + 1, 'v');
  expect_same_requests("set a 0 0 101\r\n" + value + "\r\nset b 0 0 101 noreply\r\n" + value +
                           "\r\nms c 3\r\nget\r\nquit\r\nget d\r\n",
                       "too large");
}

TEST(SavedDecoderTest, ContinuesRefusedBinaryValues) {
  using namespace std::string_literals;
  // A set with a key of 1 byte, 8 bytes of extras, a body of 110 bytes and the opaque value "abcd".
  const std::string request = "\x80\x01\x00\x01\x08\x00\x00\x00\x00\x00\x00\x6e"s + "abcd" +
                              std::string(16, '\0') + "k" + std::string(kMaxValueBytes + 1, 'v');
  expect_same_requests(request + request, "abcd");
}

}  // namespace
}  // namespace memtide
