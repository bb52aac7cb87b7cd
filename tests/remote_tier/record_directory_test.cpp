// RecordDirectories against a model, while directories are allocated, freed and moved.
#include "cache/log/record_directory.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <ranges>
#include <set>

#include "base/system/parallel.h"

namespace memtide {
namespace {

constexpr uint32_t kSlotBytes = 16 * kKiB;
constexpr uint32_t kMinStoredBytes = 27;

auto get_fields(const DirectoryRecord& record) {
  return std::tuple(record.digest.hash, record.digest.extension, record.offset, record.stored_bytes,
                    record.expiry);
}

// Plays the Log. A slot that is returned is overwritten at once, as its next owner would.
class SlotPool {
 public:
  SlotPool() {
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) free_slots_.push_back(slot);
  }

  RecordDirectories& get_directories() { return directories_; }

  void allocate_directory(Segment& segment, uint32_t max_record_count) {
    while (!directories_.try_allocate_directory(segment, max_record_count))
      directories_.add_slot(take_slot());
  }
  bool free_surplus_slot() {
    const std::optional<SlotIndex> slot = directories_.take_surplus_slot();
    if (slot) free_slot(*slot);
    return slot.has_value();
  }
  void move_slot(uint64_t number) {
    const SlotIndex slot = number % kSlotCount;
    const SlotIndex target = take_slot();
    free_slot(directories_.replace_slot(slot, target) ? slot : target);
  }

 private:
  static constexpr uint32_t kSlotCount = 512;

  SlotIndex take_slot() {
    const std::scoped_lock lock(mutex_);
    const SlotIndex slot = free_slots_.at(0);
    free_slots_.pop_front();
    return slot;
  }
  void free_slot(SlotIndex slot) {
    std::fill_n(memory_.data() + (size_t{slot} * kSlotBytes), kSlotBytes, '\xFF');
    const std::scoped_lock lock(mutex_);
    free_slots_.push_back(slot);
  }

  std::vector<char> memory_ = std::vector<char>(size_t{kSlotCount} * kSlotBytes, '\xFF');
  RecordDirectories directories_{memory_.data(), kSlotBytes};
  std::mutex mutex_;
  std::deque<SlotIndex> free_slots_;
};

class ModelSegment {
 public:
  // Sizes change along the segment, which is the worst case for the search.
  void fill_directory(SlotPool& pool, std::mt19937_64& random, uint32_t max_stored_bytes) {
    uint32_t offset = 0;
    for (uint32_t max_extra_bytes = 0;;) {
      if (offset == 0 || random() % 50 == 0)
        max_extra_bytes = random() % (max_stored_bytes - kMinStoredBytes + 1);
      const uint32_t stored_bytes = kMinStoredBytes + (random() % (max_extra_bytes + 1));
      if (offset + stored_bytes > kSlotBytes) break;
      records_.push_back({{random(), static_cast<uint32_t>(random() % 4096)},
                          std::exchange(offset, offset + stored_bytes),
                          stored_bytes,
                          static_cast<UnixSeconds>(random())});
    }
    segment_.write_offset = offset | Segment::kSealedFlag;
    pool.allocate_directory(segment_, records_.size() + (random() % 3));
    pool.get_directories().store_records(segment_, records_);
  }

  void free_directory(RecordDirectories& directories) {
    directories.free_directory(segment_);
    EXPECT_FALSE(directories.find_record(segment_, 0));
    records_.clear();
    dead_offsets_.clear();
  }

  void change_record(const RecordDirectories& directories, std::mt19937_64& random) {
    DirectoryRecord& record = records_[random() % records_.size()];
    if (random() % 2 == 0) {
      record.expiry = random() % 1000;
      directories.set_expiry(segment_, record.offset, record.expiry);
    } else {
      dead_offsets_.insert(record.offset);
      EXPECT_EQ(directories.mark_dead(segment_, record.offset), record.stored_bytes);
    }
  }

  void check_directory(const RecordDirectories& directories) const {
    const std::vector<DirectoryRecord> listed = directories.list_records(segment_);
    ASSERT_EQ(listed.size(), records_.size() - dead_offsets_.size());
    for (auto next = listed.begin(); const DirectoryRecord& record : records_) {
      ASSERT_EQ(get_fields(directories.find_record(segment_, record.offset).value()), get_fields(record));
      ASSERT_FALSE(directories.find_record(segment_, record.offset + 1));
      if (dead_offsets_.contains(record.offset)) continue;
      ASSERT_EQ(get_fields(*next++), get_fields(record));
    }
    ASSERT_FALSE(directories.find_record(segment_, segment_.get_used_bytes()));
  }

  size_t get_record_count() const { return records_.size(); }

 private:
  Segment segment_;
  std::vector<DirectoryRecord> records_;
  std::set<uint32_t> dead_offsets_;
};

void run_random_steps(SlotPool& pool, uint64_t seed) {
  RecordDirectories& directories = pool.get_directories();
  std::mt19937_64 random(seed);
  std::vector<ModelSegment> segments(60);
  for (int step = 0; step < 3000 && !testing::Test::HasFailure(); ++step) {
    ModelSegment& segment = segments[random() % segments.size()];
    const bool is_shrinking = step / 500 % 2 == 1;
    if (segment.get_record_count() == 0) {
      if (!is_shrinking) segment.fill_directory(pool, random, kMinStoredBytes << (random() % 8));
      continue;
    }
    for (int count = 0; count < 4; ++count) segment.change_record(directories, random);
    pool.free_surplus_slot();
    pool.move_slot(random());
    segment.check_directory(directories);
    if (random() % 3 == 0) segment.free_directory(directories);
  }
  for (ModelSegment& segment : segments) segment.free_directory(directories);
}

TEST(RecordDirectoryTest, MatchesAModelWhileOtherThreadsMoveIt) {
  for (const uint32_t thread_count : {1, 4}) {
    SlotPool pool;
    run_in_parallel(thread_count, thread_count, [&](uint32_t thread) { run_random_steps(pool, thread); });
    while (pool.free_surplus_slot()) {
    }
    EXPECT_EQ(pool.get_directories().get_slot_count(), 0);
  }
}

TEST(RecordDirectoryTest, ScatteredFreesAreCompactedWithoutAFreeSlot) {
  SlotPool pool;
  std::mt19937_64 random(1);
  std::vector<ModelSegment> segments(2000);
  for (ModelSegment& segment : segments) segment.fill_directory(pool, random, 1000);
  uint64_t byte_count = 0;
  for (ModelSegment& segment : segments) {
    if (random() % 2 == 0) segment.free_directory(pool.get_directories());
    byte_count += segment.get_record_count() * RecordDirectories::kBytesPerRecord;
  }
  for (int step = 0; step < 1000; ++step) pool.free_surplus_slot();
  // Besides the slack, the bitmaps take 3%, and a slot holds only whole directories.
  EXPECT_LE(pool.get_directories().get_slot_count(), (byte_count * 7 / 6 / kSlotBytes) + 2);
  for (const ModelSegment& segment : segments) segment.check_directory(pool.get_directories());
}

TEST(RecordDirectoryTest, TheExtensionOfADigestIsUniformAndNeverThatOfAChunk) {
  constexpr int kValueCount = (1 << KeyDigest::kExtensionBits) - 1;
  std::map<uint32_t, int> counts;
  for (int index = 0; index < 100 * kValueCount; ++index)
    ++counts[KeyDigest::make_for_key(std::to_string(index), /*hash=*/7, /*seed=*/1).extension];
  EXPECT_EQ(counts.size(), kValueCount);
  EXPECT_EQ(counts.begin()->first, 1);
  EXPECT_LT(std::ranges::max(counts | std::views::values), 160);  // Six standard deviations.
}

}  // namespace
}  // namespace memtide
