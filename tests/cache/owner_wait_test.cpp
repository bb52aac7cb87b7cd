// An owner that is out of space: the release of its pages by their holder, and its writers' wait for them.
#include <gtest/gtest.h>

#include <chrono>
#include <functional>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

// The local pages are full, most leased ones are empty, and 24 pages are to be released.
class OwnerWaitTest : public testing::Test {
 protected:
  OwnerWaitTest() {
    TestClient client(harness_);
    store_range(client, 0, kItemCount, 900);
    harness_.finish_maintenance();
    harness_.release_local_pages(24);
  }

  // The network ends one transfer in each `interval`.
  void run_for(milliseconds duration, milliseconds interval) {
    for (milliseconds elapsed(1); elapsed <= duration; ++elapsed) {
      for (int step = 0; step < 200 && harness_.run_maintenance_step(); ++step) {
      }
      harness_.advance_time(milliseconds(1));
      if (elapsed % interval == Duration()) harness_.get_network().deliver_transfer();
    }
  }
  void set_suspect(bool is_suspect) {
    for (const Incarnation lender : {1, 2}) harness_.get_lender(lender).set_suspect(is_suspect);
  }
  uint32_t count_intact_items() {
    harness_.finish_maintenance();
    TestClient client(harness_);
    return count_hits(client, 0, kItemCount, 900);
  }

  static constexpr uint32_t kItemCount = 2000;
  static constexpr milliseconds kNever{1'000'000};
  CacheHarness harness_{{.local_pages = 64, .remote_pages = 256}};
};

TEST_F(OwnerWaitTest, SilentLenderDelaysOnlyThePagesThatAreNotExpedited) {
  run_for(milliseconds(50), kNever);
  set_suspect(true);
  run_for(milliseconds(250), kNever);
  const size_t released_count = harness_.get_released_local_count();
  ASSERT_LE(released_count, 16);  // The free slots and the clean copies.
  ASSERT_GE(released_count, 12);
  ASSERT_EQ(harness_.get_counter(Counter::kEvictedItems), 0);
  harness_.get_cache().expedite_local_release(8);
  run_for(milliseconds(10), kNever);
  EXPECT_GE(harness_.get_released_local_count(), released_count + 8);
  run_for(milliseconds(300), kNever);
  EXPECT_LT(harness_.get_released_local_count(), released_count + 12);
  set_suspect(false);
  const uint32_t intact_count = count_intact_items();
  EXPECT_EQ(intact_count + harness_.get_counter(Counter::kEvictedItems), kItemCount);
  EXPECT_EQ(harness_.get_released_local_count(), 24);
}

TEST_F(OwnerWaitTest, MaxBandwidthDelaysExpeditedPagesOnlyBriefly) {
  for (const Incarnation lender : {1, 2}) harness_.get_lender(lender).set_throttled_until(TimePoint::max());
  harness_.get_cache().expedite_local_release(12);
  run_for(milliseconds(20), milliseconds(10));
  EXPECT_GE(harness_.get_released_local_count(), 12);
}

TEST_F(OwnerWaitTest, PromptLenderTakesTheItemsOfExpeditedPages) {
  harness_.get_cache().expedite_local_release(12);
  run_for(milliseconds(300), milliseconds(1));
  EXPECT_EQ(harness_.get_released_local_count(), 24);
  EXPECT_EQ(count_intact_items(), kItemCount);
}

// The tenant has lent half of its pages.
class LentPageWaitTest : public testing::Test {
 protected:
  LentPageWaitTest() { harness_.get_cache().set_awaits_lent_pages(true); }

  // Calls `on_wait` with the total wait so far, whenever a write is blocked. Returns that total.
  milliseconds store_items(uint32_t item_count, const std::function<void(milliseconds)>& on_wait) {
    const TimePoint start_time = harness_.get_time();
    const auto get_wait = [&] {
      return std::chrono::duration_cast<milliseconds>(harness_.get_time() - start_time);
    };
    for (uint32_t count = 0; count < item_count; ++count, ++next_index_) {
      const std::string key = make_key(next_index_);
      const std::string value = make_value(next_index_, kValueBytes);
      Operation operation{.opcode = Opcode::kSet, .key = key, .value = value};
      for (client_.start_batch({&operation, 1}); !client_.resume_batch();) on_wait(get_wait());
      EXPECT_EQ(client_.get_replies().at(0).status, Status::kOk);
    }
    return get_wait();
  }

  static constexpr uint32_t kValueBytes = 900;
  static constexpr uint32_t kFittingItemCount = 1600;  // Fill about 100 pages.
  CacheHarness harness_{{.page_bytes = 16 * kKiB, .local_pages = 64, .spare_pages = 64}};
  TestClient client_{harness_};
  uint32_t next_index_ = 0;
};

TEST_F(LentPageWaitTest, WriterWaitsForPagesInsteadOfEvicting) {
  store_items(kFittingItemCount, [&](milliseconds wait) {
    if (wait == milliseconds(150)) harness_.restore_local_pages();
  });
  EXPECT_EQ(count_hits(client_, 0, kFittingItemCount, kValueBytes), kFittingItemCount);
}

TEST_F(LentPageWaitTest, UsageShowsAWaitingWriter) {
  bool has_waiting_writer = false;
  store_items(kFittingItemCount, [&](milliseconds wait) {
    if (wait == milliseconds(100)) has_waiting_writer = harness_.get_usage().has_waiting_writer;
  });
  EXPECT_TRUE(has_waiting_writer);
  harness_.finish_maintenance();
  EXPECT_FALSE(harness_.get_usage().has_waiting_writer);
}

TEST_F(LentPageWaitTest, PagesThatDoNotArriveDelayTheWritersOnce) {
  const milliseconds wait = store_items(10 * kFittingItemCount, [](milliseconds) {});
  EXPECT_GE(wait, milliseconds(190));
  EXPECT_LE(wait, milliseconds(210));
  harness_.get_cache().set_awaits_lent_pages(false);
  harness_.get_cache().set_awaits_lent_pages(true);
  EXPECT_LE(store_items(kFittingItemCount, [](milliseconds) {}), milliseconds(10));
  harness_.restore_local_pages();
  EXPECT_GE(store_items(kFittingItemCount, [](milliseconds) {}), milliseconds(190));
}

TEST_F(LentPageWaitTest, ALeasedPageResetsTheTimeout) {
  store_items(kFittingItemCount, [](milliseconds) {});
  harness_.lease_pages(1, 8);
  EXPECT_GE(store_items(kFittingItemCount, [](milliseconds) {}), milliseconds(190));
}

TEST_F(LentPageWaitTest, WaitEndsWhenNoPageIsExpected) {
  const milliseconds wait = store_items(kFittingItemCount, [&](milliseconds elapsed) {
    if (elapsed == milliseconds(20)) harness_.get_cache().set_awaits_lent_pages(false);
  });
  EXPECT_LE(wait, milliseconds(30));
  EXPECT_GT(harness_.get_counter(Counter::kEvictedItems), 0);
}

// Returns how long the usage has shown slow uploads by the first eviction, or by the end of the writes. The
// network ends one transfer in each `interval`.
Duration measure_slow_upload_notice(CacheHarness& harness, milliseconds interval) {
  for (const Incarnation lender : {1, 2}) harness.get_lender(lender).set_link_limited_until(TimePoint::max());
  TestClient client(harness);
  Duration notice{};
  for (uint32_t index = 0; index < 3000 && harness.get_counter(Counter::kEvictedItems) == 0; ++index) {
    const std::string key = make_key(index);
    const std::string value = make_value(index, 900);
    Operation operation{.opcode = Opcode::kSet, .key = key, .value = value};
    for (client.start_batch({&operation, 1}); true;) {
      const TimePoint time = harness.get_time();
      harness.get_network().set_faults({.is_silent = true});
      if (client.resume_batch()) break;
      if (harness.get_time() == time) continue;
      if (harness.get_usage().has_slow_uploads) notice += harness.get_time() - time;
      harness.get_network().set_faults({});
      if (harness.get_time().time_since_epoch() % interval == Duration())
        harness.get_network().deliver_transfer();
    }
  }
  return notice;
}

TEST(SlowUploadTest, UsageShowsSlowUploadsBeforeTheFirstEviction) {
  CacheHarness harness({.local_pages = 64, .remote_pages = 256});
  EXPECT_GE(measure_slow_upload_notice(harness, milliseconds(1000)), milliseconds(45));
  EXPECT_GT(harness.get_counter(Counter::kEvictedItems), 0);
  harness.advance_time(milliseconds(1100));
  EXPECT_FALSE(harness.get_usage().has_slow_uploads);
}

TEST(SlowUploadTest, UploadsThatOnlySlowTheWriterAreNotReported) {
  CacheHarness harness({.local_pages = 64, .remote_pages = 256});
  EXPECT_EQ(measure_slow_upload_notice(harness, milliseconds(10)), Duration());
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
}

}  // namespace
}  // namespace memtide
