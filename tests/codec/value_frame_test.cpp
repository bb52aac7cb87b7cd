#include "cache/codec/value_frame.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

#include "tests/codec/sample_values.h"

namespace memtide {
namespace {

TEST(ValueFrameTest, RestoresValuesAroundEveryBoundaryOfTheFormat) {
  const std::string rows = make_row(1, 0, 10'000);
  for (const size_t length : {64U, 511U, 512U, 65'535U, 65'536U, 131'072U, 131'073U, kMaxCompressibleBytes}) {
    for (const std::string& value :
         {std::string(length, 'x'), rows.substr(0, length - 60) + std::string(60, 'y'),
          make_random_bytes(1, length / 2) + std::string(length - (length / 2), 'z')}) {
      const std::optional<ValueFrame> frame = parse_frame(encode_frame(value, 0, nullptr).value());
      ASSERT_EQ(frame.value().plain_bytes, length);
      std::string decoded(length, '\0');
      EXPECT_TRUE(decode_frame(*frame, nullptr, decoded.data()));
      EXPECT_EQ(decoded, value);
    }
  }
}

TEST(ValueFrameTest, TheWorkspaceSufficesForTheLargestDictionaryAndValue) {
  const std::string content = make_random_bytes(1, 514 * kKiB);
  const EncodingDictionary encoder(content, kGiB);
  const DecodingDictionary decoder(content);
  for (const size_t length : {size_t{8 * kKiB}, size_t{kMaxDictionaryValueBytes}}) {
    const std::string value = content.substr(content.size() - length);
    const std::string stored(encode_frame(value, 1, &encoder).value());
    EXPECT_LT(stored.size(), 1000);
    std::string decoded(value.size(), '\0');
    EXPECT_TRUE(decode_frame(parse_frame(stored).value(), &decoder, decoded.data()));
    EXPECT_EQ(decoded, value);
  }
}

TEST(ValueFrameTest, ConcurrentThreadsRestoreTheirOwnValues) {
  std::vector<std::jthread> threads(24);
  for (size_t index = 0; index < threads.size(); ++index) {
    threads[index] = std::jthread([index] {
      const std::string value = make_random_bytes(index, 20'000) + std::string(100'000, 'x');
      for (int round = 0; round < 20; ++round) {
        std::string decoded(value.size(), '\0');
        EXPECT_TRUE(decode_frame(parse_frame(encode_frame(value, 0, nullptr).value()).value(), nullptr,
                                 decoded.data()));
        EXPECT_TRUE(decoded == value);
      }
    });
  }
}

TEST(ValueFrameTest, LeavesIncompressibleValuesAlone) {
  EXPECT_FALSE(encode_frame(make_random_bytes(1, 100), 0, nullptr));
  EXPECT_FALSE(encode_frame(make_random_bytes(1, kMaxCompressibleBytes), 0, nullptr));
  EXPECT_FALSE(encode_frame(make_random_bytes(1, 1000) + std::string(100, 'x'), 0, nullptr));
}

TEST(ValueFrameTest, RejectsTruncatedFramesAndExcessiveLengths) {
  const std::string value = make_row(1, 0, 200);
  const std::string stored(encode_frame(value, 0, nullptr).value());
  std::string decoded(value.size(), '\0');
  for (size_t length = 0; length < stored.size(); ++length) {
    const std::optional<ValueFrame> frame = parse_frame(std::string_view(stored).substr(0, length));
    EXPECT_FALSE(frame && decode_frame(*frame, nullptr, decoded.data()) && decoded == value) << length;
  }
  EXPECT_FALSE(parse_frame("\xFF\xFF\xFF\x7F"));
  EXPECT_FALSE(parse_frame("\x80\x80\x80\x80\x01"));
}

}  // namespace
}  // namespace memtide
