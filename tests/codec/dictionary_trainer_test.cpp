#include "cache/codec/dictionary_trainer.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

#include "cache/codec/sample_set.h"
#include "tests/codec/sample_values.h"

namespace memtide {
namespace {

std::string train_on_values(const std::vector<std::string>& values, const std::stop_token& stop_token = {}) {
  return train_dictionary(std::vector<std::string_view>(values.begin(), values.end()), 64 * kKiB, stop_token);
}

bool contains_part(std::string_view dictionary, std::string_view secret, size_t part_bytes) {
  for (size_t offset = 0; offset + part_bytes <= secret.size(); ++offset) {
    if (dictionary.find(secret.substr(offset, part_bytes)) != std::string_view::npos) return true;
  }
  return false;
}

TEST(DictionaryTrainerTest, HoldsAPlantedStringOnlyIfEnoughKeysHaveIt) {
  std::vector<std::string> values(400);
  for (size_t index = 0; index < values.size(); ++index) values[index] = make_row(1, index);
  // Each secret is under as many keys as its seed says, and many times in each of their values.
  for (const uint32_t key_count : {1U, 2U, kMinKeyCount - 1, kMinKeyCount}) {
    for (uint32_t index = 0; index < key_count * 40; ++index)
      values[(index % key_count * 7) + key_count] += make_random_bytes(key_count, 48) + std::to_string(index);
  }
  const std::string dictionary = train_on_values(values);
  for (const uint32_t key_count : {1U, 2U, kMinKeyCount - 1})
    EXPECT_FALSE(contains_part(dictionary, make_random_bytes(key_count, 48), 8)) << key_count;
  EXPECT_TRUE(contains_part(dictionary, make_random_bytes(kMinKeyCount, 48), 48));
}

// Values are sequences of a few common words, so adjacent pieces spell strings that only some values have.
TEST(DictionaryTrainerTest, HoldsNoRareStringThatCommonOnesSpellTogether) {
  std::vector<std::string> values(300);
  for (size_t index = 0; index < values.size(); ++index) {
    for (int word = 0; word < 12; ++word)
      values[index] += make_random_bytes(hash_integer(index, word) % 16, 20);
  }
  const std::string dictionary = train_on_values(values);
  size_t common_count = 0;
  for (size_t offset = 0; offset + kPrivateStringBytes <= dictionary.size(); ++offset) {
    const std::string part = dictionary.substr(offset, kPrivateStringBytes);
    const auto key_count = std::ranges::count_if(
        values, [&](const std::string& value) { return value.find(part) != std::string::npos; });
    EXPECT_TRUE(key_count == 0 || key_count >= kMinKeyCount) << "offset " << offset << ": " << key_count;
    common_count += key_count > 0 ? 1 : 0;
  }
  EXPECT_GT(common_count, 32);
}

// Each field's value is common, and so is each 16-byte window, but a whole record is not.
TEST(DictionaryTrainerTest, HoldsOnlyPiecesThatEnoughKeysHaveAsAWhole) {
  std::vector<std::string> values(3000);
  for (size_t index = 0; index < values.size(); ++index) {
    for (int field = 0; field < 5; ++field)
      values[index] += fmt::format(R"(", "long_field_{}": "{:08x})", field,
                                   hash_integer(hash_integer(index, field) % 40, field) >> 32);
  }
  const std::string dictionary = train_on_values(values);
  const std::vector<std::string> pieces =
      absl::StrSplit(dictionary, absl::ByAnyChar(std::string("\0\xF5\xF6\xF7", 4)));
  size_t checked_count = 0;
  for (const std::string& piece : pieces) {
    if (piece.find("long_field_") == std::string::npos) continue;
    ++checked_count;
    const auto key_count = std::ranges::count_if(
        values, [&](const std::string& value) { return value.find(piece) != std::string::npos; });
    EXPECT_GE(key_count, kMinKeyCount) << piece;
  }
  EXPECT_GT(checked_count, 100);
}

TEST(DictionaryTrainerTest, OverwritesOfOneKeyAreOneSample) {
  SampleSet samples(kMiB);
  for (uint64_t index = 0; index < 1000; ++index)
    samples.add_sample(index % (kMinKeyCount - 1), make_row(1, index));
  EXPECT_EQ(samples.get_samples().size(), kMinKeyCount - 1);
  EXPECT_EQ(train_dictionary(samples.get_samples(), 64 * kKiB, {}), "");
}

TEST(DictionaryTrainerTest, ReturnsNothingWithoutCommonStringsOrAfterAStopRequest) {
  std::vector<std::string> values(200);
  for (size_t index = 0; index < values.size(); ++index) values[index] = make_random_bytes(index, 500);
  EXPECT_EQ(train_on_values(values), "");
  EXPECT_EQ(train_on_values({}), "");
  for (size_t index = 0; index < values.size(); ++index) values[index] = make_row(1, index);
  std::stop_source stop_source;
  EXPECT_NE(train_on_values(values, stop_source.get_token()), "");
  stop_source.request_stop();
  EXPECT_EQ(train_on_values(values, stop_source.get_token()), "");
}

}  // namespace
}  // namespace memtide
