#include "cache/codec/value_compressor.h"

#include <gtest/gtest.h>

#include <semaphore>

#include "cache/codec/cpu_budget.h"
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

  // Returns the compression ratio.
  double write_values(uint64_t schema, uint64_t byte_count) {
    uint64_t plain_bytes = 0;
    uint64_t stored_bytes = 0;
    while (plain_bytes < byte_count) {
      const std::string value = make_value(schema, row_count_++);
      plain_bytes += value.size();
      stored_bytes += compressor_.compress_value(0, value).value_or(value).size();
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

  ValueCompressor compressor_{1, /*uses_cpu_budget=*/false};
  DictionaryTable& dictionaries_ = compressor_.get_dictionaries();
  DictionaryManager manager_{compressor_, {.size_bytes = kCapacityBytes / 2, .trains_inline = true}};
  uint64_t row_count_ = 0;
  uint64_t sampled_count_ = 0;
};

TEST_F(CompressionTest, LearnsADictionaryAndFollowsAChangeOfTheValues) {
  EXPECT_LT(write_values(1, 100 * kKiB), 2);
  write_values(1, 7 * kMiB);
  EXPECT_GT(write_values(1, 100 * kKiB), 5);
  const std::string old_stored(compressor_.compress_value(0, make_row(1, 0)).value());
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
    stored_values.emplace_back(compressor_.compress_value(0, make_row(schema, 0, 100)).value());
    dictionaries_.release_dictionaries(dictionaries_.get_retired_mask(), UINT16_MAX);
  }
  EXPECT_EQ(dictionaries_.get_dictionary_count(), kDictionaryIdCount - 1);
  for (size_t index = 0; index < stored_values.size(); ++index)
    EXPECT_EQ(decompress_value(stored_values[index]), make_row(index + 1, 0, 100));
  dictionaries_.release_dictionaries(dictionaries_.get_retired_mask(), 0);
  EXPECT_EQ(dictionaries_.get_memory_bytes(), 0);
  EXPECT_GT(write_values(1, 100 * kKiB), 5);
}

TEST_F(CompressionTest, BacksOffOnIncompressibleValuesAndRecovers) {
  EXPECT_EQ(write_values(kRandomSchema, 8 * kMiB), 1);
  EXPECT_EQ(dictionaries_.get_dictionary_count(), 0);
  EXPECT_LT(sampled_count_, row_count_ / 8);
  // Another size class is not affected. In the same one, few values are even tried.
  EXPECT_TRUE(compressor_.compress_value(0, std::string(4000, 'x')));
  uint32_t skipped_count = 0;
  while (skipped_count < 1000 && !compressor_.compress_value(0, std::string(400, 'x'))) ++skipped_count;
  EXPECT_GT(skipped_count, 0);
  EXPECT_LE(skipped_count, 500);
  write_values(1, 3 * kMiB);
  EXPECT_GT(write_values(1, 100 * kKiB), 5);
}

TEST_F(CompressionTest, CompressesAMinorityAmongIncompressibleValues) {
  for (uint64_t index = 0; index < 2000; ++index) {
    const bool is_compressible = index % 10 == 0;
    const std::string value = is_compressible ? std::string(400, 'x') : make_random_bytes(index, 400);
    ASSERT_EQ(compressor_.compress_value(0, value).has_value(), is_compressible) << index;
  }
}

TEST_F(CompressionTest, DisablingItKeepsStoredValuesReadable) {
  write_values(1, 300 * kKiB);
  const std::string stored(compressor_.compress_value(0, make_row(1, 0)).value());
  compressor_.set_enabled(false);
  EXPECT_EQ(write_values(1, kMiB), 1);
  EXPECT_EQ(dictionaries_.get_active_id(), 0);
  EXPECT_EQ(decompress_value(stored), make_row(1, 0));
}

TEST_F(CompressionTest, ANewGenerationDiscardsSamplesAndTheResultOfATrainingThread) {
  std::binary_semaphore finished(0);
  DictionaryManager manager(compressor_, {.on_training_finished = [&] { finished.release(); }});
  const auto begin_sampling = [&] {
    while (manager.get_sample_set() == nullptr) {
      compressor_.compress_value(0, make_row(1, row_count_++));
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

TEST(CpuBudgetTest, LimitsCompressionOnlyWhileTheThreadWaitsForACore) {
  Duration delay{};
  CpuBudget budget([&] { return delay; });
  TimePoint now = TimePoint() + std::chrono::hours(1);
  const auto spend_window = [&](Duration added_delay) {
    now += CpuBudget::kWindow;
    delay += added_delay;
    uint64_t spent_bytes = 0;
    for (int index = 0; index < 100; ++index) spent_bytes += budget.try_spend(kMiB / 4, now) ? kMiB / 4 : 0;
    return spent_bytes;
  };
  EXPECT_EQ(spend_window(CpuBudget::kWindow / 3), 25 * kMiB);
  EXPECT_EQ(spend_window(CpuBudget::kWindow * 3 / 4), CpuBudget::kGuaranteedBytesPerWindow);
  EXPECT_EQ(spend_window(Duration::zero()), 25 * kMiB);
}

}  // namespace
}  // namespace memtide
