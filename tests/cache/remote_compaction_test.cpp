// Compaction between leased slots, and the events that race with it.
#include <gtest/gtest.h>

#include <functional>

#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

// The parameter is the size of a value, which makes it a record or a chain.
class RemoteCompactionTest : public testing::TestWithParam<uint32_t> {
 protected:
  static uint32_t get_item_count() { return 2 * kMiB / GetParam(); }
  static bool is_survivor(uint32_t index) { return index % 4 == 0; }

  // Leaves every fourth item, so that all segments are compacted. Calls `interfere` after the step and the
  // transfer with each of several numbers, in separate runs, and then `check`.
  static void run_compactions(const std::function<void(CacheHarness&, TestClient&)>& interfere,
                              const std::function<void(CacheHarness&, TestClient&)>& check) {
    for (const int step_count : {1, 2, 3, 5, 8, 13, 21, 34}) {
      SCOPED_TRACE(step_count);
      CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 8, .remote_pages = 64});
      TestClient client(harness);
      store_range(client, 0, get_item_count(), GetParam(), 100);
      for (uint32_t index = 0; index < get_item_count(); ++index) {
        if (!is_survivor(index))
          client.execute_operation({.opcode = Opcode::kDelete, .key = make_key(index)});
      }
      harness.advance_time(std::chrono::seconds(1));
      while (!harness.get_network().has_transfer()) ASSERT_TRUE(harness.run_maintenance_step());
      for (int step = 0; step < step_count; ++step) {
        harness.get_network().deliver_transfer();
        harness.run_maintenance_step();
      }
      interfere(harness, client);
      harness.finish_maintenance();
      check(harness, client);
    }
  }

  static uint32_t count_survivors(TestClient& client) {
    return count_hits(client, 0, get_item_count(), GetParam());
  }
  static uint32_t get_survivor_count() { return (get_item_count() + 3) / 4; }
};

INSTANTIATE_TEST_SUITE_P(ValueBytes, RemoteCompactionTest, testing::Values(400, 1500));

TEST_P(RemoteCompactionTest, FreesLeasedSlotsAndLosesNothing) {
  run_compactions([](CacheHarness&, TestClient&) {},
                  [](CacheHarness& harness, TestClient& client) {
                    EXPECT_GE(harness.get_usage().free_remote_pages, 52);
                    EXPECT_EQ(count_survivors(client), get_survivor_count());
                  });
}

TEST_P(RemoteCompactionTest, UndoesNoSetOrDelete) {
  run_compactions(
      [](CacheHarness&, TestClient& client) {
        for (uint32_t index = 0; index < get_item_count(); index += 4) {
          client.execute_operation({.opcode = index % 8 == 0 ? Opcode::kSet : Opcode::kDelete,
                                    .key = make_key(index),
                                    .value = "new"});
        }
      },
      [](CacheHarness&, TestClient& client) {
        for (uint32_t index = 0; index < get_item_count(); index += 4)
          ASSERT_EQ(client.get(make_key(index)).value_or("absent"), index % 8 == 0 ? "new" : "absent")
              << index;
      });
}

TEST_P(RemoteCompactionTest, UndoesNoTouch) {
  run_compactions(
      [](CacheHarness&, TestClient& client) {
        const OperationOptions options{
            .new_expiry = 1000, .record_use = RecordUse::kNone, .is_touch_only = true};
        for (uint32_t index = 0; index < get_item_count(); index += 4)
          client.execute_operation({.opcode = Opcode::kTouch, .key = make_key(index), .options = &options});
      },
      [](CacheHarness& harness, TestClient& client) {
        harness.advance_time(std::chrono::seconds(500));
        harness.finish_maintenance();
        EXPECT_EQ(count_survivors(client), get_survivor_count());
        harness.advance_time(std::chrono::seconds(501));
        harness.finish_maintenance();
        EXPECT_EQ(harness.get_usage().item_count, 0);
      });
}

TEST_P(RemoteCompactionTest, UndoesNoFlush) {
  run_compactions([](CacheHarness&, TestClient& client) { client.flush_items(); },
                  [](CacheHarness& harness, TestClient& client) {
                    EXPECT_EQ(count_survivors(client), 0);
                    EXPECT_EQ(harness.get_usage().free_remote_pages, 64);
                  });
}

TEST_P(RemoteCompactionTest, FailedTransfersLoseNothing) {
  run_compactions(
      [](CacheHarness& harness, TestClient&) { harness.get_network().set_faults({.failure_rate = 0.3}); },
      [](CacheHarness& harness, TestClient& client) {
        harness.get_network().set_faults({});
        EXPECT_EQ(count_survivors(client), get_survivor_count());
      });
}

TEST_P(RemoteCompactionTest, ALostLenderTakesOnlyTheItemsThatAreCounted) {
  run_compactions([](CacheHarness& harness, TestClient&) { harness.recall_pages(1, 32, Cause::kLenderLost); },
                  [](CacheHarness& harness, TestClient& client) {
                    const uint64_t lost_count = harness.get_counter(get_removal_counter(Cause::kLenderLost));
                    EXPECT_GT(lost_count, 0);
                    EXPECT_EQ(count_survivors(client), get_survivor_count() - lost_count);
                  });
}

}  // namespace
}  // namespace memtide
