#include "serialization/state_codec.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "base/clock.h"
#include "base/random_engine.h"
#include "serialization/checked_state.h"

namespace memtide {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

enum class Color : uint8_t { kRed, kBlue };

struct Sample {
  void visit_state(auto& visit) {
    visit(flag, small, large, ratio, color, time, name, limit, pairs, names, levels, engine);
  }
  bool operator==(const Sample&) const = default;

  bool flag = true;
  int8_t small = 1;
  int64_t large = 1;
  float ratio = 1;
  Color color = Color::kRed;
  TimePoint time;
  std::string name = "default";
  std::optional<Duration> limit = Duration(1);
  std::deque<std::pair<uint32_t, double>> pairs = {{1, 1}};
  std::map<uint64_t, std::set<std::string>> names = {{1, {}}};
  std::array<uint16_t, 3> levels{};
  RandomEngine engine;
};

Sample make_sample() {
  return {false,
          INT8_MIN,
          INT64_MIN,
          -0.1F,
          Color::kBlue,
          TimePoint::max(),
          {'a', '\0'},
          std::nullopt,
          {{0, 0.5}, {UINT32_MAX, HUGE_VAL}},
          {{0, {}}, {UINT64_MAX, {"", "b"}}},
          {1, 0, UINT16_MAX},
          RandomEngine(7)};
}

TEST(StateCodecTest, RoundTripReplacesEveryDefault) {
  Sample restored;
  read_state(encode_state(make_sample()), restored);
  EXPECT_EQ(restored, make_sample());
}

TEST(StateCodecTest, EncodingIsProtobufWireFormat) {
  EXPECT_EQ(encode_state(300U, -2, std::string("ab"), std::vector{true}),
            "\x08\xAC\x02\x10\x03\x1A\x02"
            "ab\x23\x08\x01\x24");
}

struct EarlierVersion {
  void visit_state(auto& visit) { visit(removed, kept); }

  std::vector<int> removed = {1, 2};
  int kept = 0;
};

struct LaterVersion {
  void visit_state(auto& visit) { visit(visit.kRemovedField, kept, added); }
  void finish_restore() { derived = kept + 1; }

  int kept = 0;
  std::vector<int> added = {3};
  int derived = 0;
};

TEST(StateCodecTest, FieldsCanBeAddedAndRemoved) {
  LaterVersion later;
  int next = 0;
  read_state(encode_state(EarlierVersion{.kept = 5}, 9), later, next);
  EXPECT_EQ(later.derived, 6);
  EXPECT_EQ(later.added, std::vector{3});
  EXPECT_EQ(next, 9);
  EarlierVersion earlier;
  read_state(encode_state(later, 10), earlier, next);
  EXPECT_EQ(earlier.kept, 5);
  EXPECT_EQ(next, 10);
}

TEST(StateCodecTest, EveryTruncationIsRefused) {
  const std::string bytes = encode_state(make_sample());
  for (size_t length = 1; length < bytes.size(); ++length)
    EXPECT_FALSE(decode_state(bytes.substr(0, length), Sample())) << length;
}

TEST(StateCodecTest, WrongTypeOrRangeIsRefused) {
  EXPECT_THAT(decode_state(encode_state(256U), uint8_t{}).error(), HasSubstr("too large"));
  EXPECT_THAT(decode_state(encode_state(1.0), 0).error(), HasSubstr("another type"));
}

TEST(StateCodecTest, TrailerRefusesDamageAndLaterVersions) {
  const std::string bytes = append_state_trailer("state");
  EXPECT_EQ(verify_state_trailer(bytes), "state");
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string damaged = bytes;
    damaged[index] ^= 1;
    EXPECT_THAT([&] { verify_state_trailer(damaged); }, ThrowsMessage<StateError>(HasSubstr("damaged")));
  }
  EXPECT_THAT([] { verify_state_trailer(append_state_trailer("state", 1000)); },
              ThrowsMessage<StateError>(HasSubstr("format version 1000")));
}

}  // namespace
}  // namespace memtide
