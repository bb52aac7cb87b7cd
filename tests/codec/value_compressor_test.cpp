#include "cache/codec/value_compressor.h"

#include <gtest/gtest.h>

#include <semaphore>

#include "base/hash.h"
#include "cache/codec/compression_backoff.h"
#include "cache/codec/decoded_value_cache.h"
#include "cache/codec/dictionary_manager.h"
#include "tests/codec/sample_values.h"

namespace memtide {
namespace {

constexpr uint64_t kCapacityBytes = 2 * kMiB;
constexpr uint64_t kRandomSchema = 0;

// Writes rows as a cache would, and samples the latest ones.
class CompressionTest : public testing::Test {
 protected:
  CompressionTest() { compressor_.set_enabled(true); }

  static std::string make_value(uint64_t schema, uint64_t index) {
    return schema == kRandomSchema ? make_random_bytes(index, 400) : make_row(schema, index);
  }

  void add_samples(DictionaryManager& manager, uint64_t schema) const {
    SampleSet& samples = *manager.get_sample_set();
    for (uint64_t index = row_count_; index-- > 0 && !samples.is_full();)
      samples.add_sample(index, make_value(schema, index));
  }

  // Returns the stored size.
  size_t write_value(std::string_view value) {
    const size_t stored_bytes = compressor_.compress_value(value).value_or(value).size();
    WriteTotalsBySize totals{};
    totals[get_size_class(value.size())] = {value.size(), stored_bytes};
    compressor_.add_write_totals(totals);
    return stored_bytes;
  }

  // Returns the compression ratio.
  double write_values(uint64_t schema, uint64_t byte_count) {
    uint64_t plain_bytes = 0;
    uint64_t stored_bytes = 0;
    while (plain_bytes < byte_count) {
      const std::string value = make_value(schema, row_count_++);
      plain_bytes += value.size();
      stored_bytes += write_value(value);
      manager_.update_training(kCapacityBytes);
      if (manager_.get_sample_set() == nullptr) continue;
      add_samples(manager_, schema);
      sampled_count_ += manager_.get_sample_set()->get_samples().size();
      manager_.start_training();
    }
    return static_cast<double>(plain_bytes) / static_cast<double>(stored_bytes);
  }

  std::string decompress_value(std::string_view stored) const {
    const ValueFrame frame = parse_frame(stored).value();
    std::string value(frame.plain_bytes, '\0');
    return compressor_.decompress_value(frame, value.data()) ? value : "undecodable";
  }

  ValueCompressor compressor_;
  DictionaryTable& dictionaries_ = compressor_.get_dictionaries();
  DictionaryManager manager_{compressor_, {.size_bytes = kCapacityBytes / 2, .trains_inline = true}};
  uint64_t row_count_ = 0;
  uint64_t sampled_count_ = 0;
};

TEST_F(CompressionTest, LearnsADictionaryAndFollowsAChangeOfTheValues) {
  EXPECT_LT(write_values(1, 100 * kKiB), 2);
  write_values(1, 7 * kMiB);
  EXPECT_GT(write_values(1, 100 * kKiB), 5);
  const std::string old_stored(compressor_.compress_value(make_row(1, 0)).value());
  EXPECT_LT(write_values(2, 100 * kKiB), 2);
  write_values(2, 2 * kMiB);
  EXPECT_GT(write_values(2, 100 * kKiB), 5);

  const ValueFrame old_frame = parse_frame(old_stored).value();
  EXPECT_TRUE(compressor_.is_outdated(old_frame));
  dictionaries_.release_dictionaries(dictionaries_.get_retired_mask(), old_frame.get_dictionary_mask());
  EXPECT_EQ(decompress_value(old_stored), make_row(1, 0));
  dictionaries_.release_dictionaries(dictionaries_.get_retired_mask(), 0);
  EXPECT_EQ(dictionaries_.get_dictionary_count(), 1);
}

TEST_F(CompressionTest, NeverReusesTheIdOfAReferencedDictionary) {
  std::vector<std::string> stored_values;
  for (uint64_t schema = 1; schema <= kDictionaryIdCount + 1; ++schema) {
    dictionaries_.start_generation();
    write_values(schema, 300 * kKiB);
    stored_values.emplace_back(compressor_.compress_value(make_row(schema, 0, 100)).value());
    dictionaries_.release_dictionaries(dictionaries_.get_retired_mask(), UINT16_MAX);
  }
  EXPECT_EQ(dictionaries_.get_dictionary_count(), kDictionaryIdCount - 1);
  for (size_t index = 0; index < stored_values.size(); ++index)
    EXPECT_EQ(decompress_value(stored_values[index]), make_row(index + 1, 0, 100));
  dictionaries_.release_dictionaries(dictionaries_.get_retired_mask(), 0);
  EXPECT_EQ(dictionaries_.get_memory_bytes(), 0);
  EXPECT_GT(write_values(1, 100 * kKiB), 5);
}

TEST_F(CompressionTest, SamplesFewIncompressibleValuesAndRecovers) {
  EXPECT_EQ(write_values(kRandomSchema, 8 * kMiB), 1);
  EXPECT_EQ(dictionaries_.get_dictionary_count(), 0);
  EXPECT_LT(sampled_count_, row_count_ / 8);
  EXPECT_EQ(compressor_.estimate_stored_bytes(400), 400);
  write_values(1, 3 * kMiB);
  EXPECT_GT(write_values(1, 100 * kKiB), 5);
  EXPECT_LT(compressor_.estimate_stored_bytes(make_row(1, 0).size()), make_row(1, 0).size() / 2);
}

TEST_F(CompressionTest, DisablingItKeepsStoredValuesReadable) {
  write_values(1, 300 * kKiB);
  const std::string stored(compressor_.compress_value(make_row(1, 0)).value());
  compressor_.set_enabled(false);
  EXPECT_LT(write_values(1, kMiB), 2);
  EXPECT_EQ(dictionaries_.get_active_id(), 0);
  EXPECT_EQ(decompress_value(stored), make_row(1, 0));
}

TEST_F(CompressionTest, ANewGenerationDiscardsSamplesAndTheResultOfATrainingThread) {
  std::binary_semaphore finished(0);
  DictionaryManager manager(compressor_, {.on_training_finished = [&] { finished.release(); }});
  const auto begin_sampling = [&] {
    while (manager.get_sample_set() == nullptr) {
      write_value(make_row(1, row_count_++));
      manager.update_training(kCapacityBytes);
    }
    add_samples(manager, 1);
  };
  begin_sampling();
  dictionaries_.start_generation();
  manager.update_training(kCapacityBytes);
  EXPECT_EQ(manager.get_sample_set(), nullptr);

  for (const bool is_flushed : {true, false}) {
    begin_sampling();
    manager.start_training();
    if (is_flushed) dictionaries_.start_generation();
    finished.acquire();
    manager.update_training(kCapacityBytes);
    EXPECT_EQ(dictionaries_.get_dictionary_count(), is_flushed ? 0 : 1);
  }
}

TEST(CompressionBackoffTest, SkipsARunOfFailuresInItsSizeClassAndRecovers) {
  CompressionBackoff backoff;
  uint32_t attempt_count = 0;
  for (int index = 0; index < 20'000; ++index) {
    if (!backoff.try_start_attempt(400)) continue;
    ++attempt_count;
    backoff.record_attempt(400, /*has_succeeded=*/false);
  }
  EXPECT_LT(attempt_count, 300);
  EXPECT_TRUE(backoff.try_start_attempt(4000));
  uint32_t skipped_count = 0;
  while (skipped_count < 1000 && !backoff.try_start_attempt(400)) ++skipped_count;
  EXPECT_GT(skipped_count, 0);
  EXPECT_LE(skipped_count, 500);
  backoff.record_attempt(400, /*has_succeeded=*/true);
  EXPECT_TRUE(backoff.try_start_attempt(400));
}

TEST(CompressionBackoffTest, SkipsNothingWhileOneValueInTenCompresses) {
  CompressionBackoff backoff;
  for (int index = 0; index < 2000; ++index) {
    ASSERT_TRUE(backoff.try_start_attempt(400)) << index;
    backoff.record_attempt(400, /*has_succeeded=*/index % 10 == 0);
  }
}

// Returns true if the value was copied from the cache.
bool expect_value(DecodedValueCache& cache, std::string_view stored, std::string_view expected_value,
                  const DecodingDictionary* dictionary = nullptr, uint64_t owner = 1) {
  const ValueFrame frame = parse_frame(stored).value();
  std::string value(frame.plain_bytes, '\0');
  const DecodedValueCache::Outcome outcome = cache.decode_value(owner, frame, dictionary, value.data());
  EXPECT_TRUE(outcome != DecodedValueCache::Outcome::kMalformed && value == expected_value);
  return outcome == DecodedValueCache::Outcome::kCopied;
}

// The values differ only at their start, so those of one size share a fingerprint. They wrap the rings many
// times.
TEST(DecodedValueCacheTest, ServesHotValuesAndNeverAnotherOne) {
  std::vector<std::pair<std::string, std::string>> values;
  for (uint64_t index = 0; index < 40; ++index) {
    const size_t byte_count = 100 + (index / 2 * 6000);
    const std::string value =
        make_random_bytes(index, 50) + make_random_bytes(99, byte_count) + std::string(byte_count, 'x');
    values.emplace_back(value, encode_frame(value, 0, nullptr).value());
  }
  DecodedValueCache cache;
  const auto count_copies = [&](uint64_t seed) {
    uint32_t copy_count = 0;
    for (uint64_t index = 0; index < 200; ++index) {
      const auto& [value, stored] = values[hash_integer(index, seed) % values.size()];
      for (int count = 0; count < 5; ++count) copy_count += expect_value(cache, stored, value) ? 1 : 0;
    }
    return copy_count;
  };
  EXPECT_GE(count_copies(0), 600);
  std::vector<std::jthread> threads(4);
  for (uint64_t seed = 0; std::jthread & thread : threads) thread = std::jthread(count_copies, ++seed);
}

TEST(DecodedValueCacheTest, ServesNoValueOfAnotherOwner) {
  const std::string value(1000, 'x');
  const std::string stored(encode_frame(value, 0, nullptr).value());
  DecodedValueCache cache;
  for (const uint64_t owner : {11, 12}) {
    for (int count = 0; count < 3; ++count)
      EXPECT_EQ(expect_value(cache, stored, value, nullptr, owner), count == 2);
  }
}

TEST(DecodedValueCacheTest, TellsEqualFramesOfTwoDictionariesApart) {
  const std::string first = make_random_bytes(1, 1000);
  const std::string second = make_random_bytes(2, 1000);
  const EncodingDictionary encoder(first, kMiB);
  const std::string stored(encode_frame(first, 1, &encoder).value());
  DecodedValueCache cache;
  for (const std::string& content : {first, second}) {
    const DecodingDictionary decoder(content);
    for (int count = 0; count < 3; ++count) expect_value(cache, stored, content, &decoder);
  }
}

}  // namespace
}  // namespace memtide
