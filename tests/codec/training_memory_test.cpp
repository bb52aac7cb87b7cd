#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <vector>

#include "base/system/mapped_region.h"
#include "cache/codec/dictionary_trainer.h"
#include "cache/codec/sample_set.h"
#include "tests/codec/sample_values.h"

namespace memtide {
namespace {

// Leaves the process `spare_bytes` of address space while it exists.
class AddressSpaceLimit {
 public:
  explicit AddressSpaceLimit(size_t spare_bytes) {
    size_t page_count = 0;
    std::ifstream("/proc/self/statm") >> page_count;
    getrlimit(RLIMIT_AS, &previous_);
    const rlimit limit{.rlim_cur = (page_count * getpagesize()) + spare_bytes,
                       .rlim_max = previous_.rlim_max};
    setrlimit(RLIMIT_AS, &limit);
  }
  ~AddressSpaceLimit() { setrlimit(RLIMIT_AS, &previous_); }
  AddressSpaceLimit(const AddressSpaceLimit&) = delete;
  AddressSpaceLimit& operator=(const AddressSpaceLimit&) = delete;

 private:
  rlimit previous_{};
};

// Returns the number of bytes that are mapped, apart from the heap and the stack.
size_t count_mapped_bytes() {
  std::ifstream maps("/proc/self/maps");
  size_t byte_count = 0;
  for (std::string line; std::getline(maps, line);) {
    if (!line.ends_with("]"))
      byte_count += std::stoul(line.substr(line.find('-') + 1), nullptr, 16) - std::stoul(line, nullptr, 16);
  }
  return byte_count;
}

TEST(TrainingMemoryTest, FailedTrainingUnmapsOnlyItsOwnMemory) {
  std::vector<std::string> values(2000);
  for (size_t index = 0; index < values.size(); ++index)
    values[index] = make_random_bytes(hash_integer(index, 1) % 24, 250) +
                    make_random_bytes(hash_integer(index, 2) % 24, 250);
  const std::vector<std::string_view> samples(values.begin(), values.end());
  int failure_count = 0;
  for (size_t spare_bytes = 256 * kKiB; spare_bytes < 1024 * kKiB; spare_bytes += 32 * kKiB) {
    // New mappings are placed below this one.
    const MappedRegion neighbor(16 * kMiB);
    const size_t mapped_bytes = count_mapped_bytes();
    try {
      const AddressSpaceLimit limit(spare_bytes);
      train_dictionary(samples, 64 * kKiB, {});
    } catch (const std::bad_alloc&) {
      ++failure_count;
    }
    ASSERT_GE(count_mapped_bytes(), mapped_bytes) << "with " << spare_bytes << " spare bytes";
  }
  EXPECT_GT(failure_count, 4);
}

TEST(TrainingMemoryTest, SampleSetIsFullOnceItIsOutOfMemory) {
  SampleSet samples(64 * kMiB);
  {
    const AddressSpaceLimit limit(256 * kKiB);
    for (uint64_t key_hash = 0; key_hash < 100'000; ++key_hash) samples.add_sample(key_hash, "value");
  }
  EXPECT_TRUE(samples.is_full());
  EXPECT_GT(samples.get_samples().size(), 100);
  EXPECT_EQ(samples.get_samples().back(), "value");
}

}  // namespace
}  // namespace memtide
