// What a server concludes from the shard directory, for orders of events that processes rarely show.
#include "server/placement/directory_sync.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

TEST(DirectorySyncTest, ARepairedServerCommitsNoFirstMoveOfAShardThatAnotherHasTakenOver) {
  const ShardId id{"carts", "a"};
  ShardDirectory directory;
  directory.merge_location(
      {.id = id, .address_revision = 1, .node = "a", .pending_move = PendingMove{7, "b"}});
  const Config successor{.node = {.name = "c"},
                         .tenants = {{.name = "carts", .shard = "a", .listen = {"c", 11211}}}};
  PlacementRecords records;
  locate_new_tables(records, directory, successor);
  publish_records(records, directory, successor, successor, {});

  PlacementRecords repaired_records;
  catch_up_records(repaired_records, directory, {.node = {.name = "a"}}, /*is_new_name=*/true);
  follow_directory(records, directory, successor, {});
  EXPECT_EQ(records.override_config(successor).value().tenants.size(), 1);
}

}  // namespace
}  // namespace memtide
