// The order of precedence of maintenance jobs.
#include "cache/space/job_planner.h"

#include <gtest/gtest.h>

#include <random>

namespace memtide {
namespace {

// A borrower whose reserves are complete, with no slot to spare in either tier.
SpaceSnapshot make_full_borrower() {
  SpaceSnapshot snapshot{.local_count = 256,
                         .live_count = 1000,
                         .reserve_count = 4,
                         .writer_reserve_count = 2,
                         .remote_reserve_count = 3,
                         .output_reserve_count = 2,
                         .max_output_count = 2,
                         .max_staged_count = 32,
                         .can_demote = true};
  snapshot.log = {.free_slot_count = 4, .client_slot_count = 2, .head_limit = 3};
  snapshot.remote.usable_slot_count = 768;
  snapshot.remote.free_slot_count = 3;
  snapshot.findings.is_remote_victim_first = true;
  return snapshot;
}

// As writers would.
void take_slots(SpaceSnapshot& snapshot, uint32_t slot_count) {
  snapshot.log.free_slot_count -= slot_count;
  snapshot.log.client_slot_count -= std::min(slot_count, snapshot.log.client_slot_count);
  snapshot.local_surplus -= slot_count;
}

TEST(JobPlannerTest, AFullTenantEvictsOnlyOnceNothingElseFreesASlot) {
  SpaceSnapshot snapshot = make_full_borrower();
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kNone);
  take_slots(snapshot, 1);
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kEvictRemote);
  snapshot.wait.awaits_lent_pages = true;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kAwaitLentPages);
  snapshot.findings.local_garbage_share = 0.1;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kCompactLocal);
  snapshot.findings.remote_garbage_shares = {0.6, 0.6};
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kCompactRemote);
  snapshot.findings.has_expired_items = true;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kExpire);
  snapshot.clean_count = 1;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kKeepReadItems);
  snapshot.is_writer_waiting = true;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kDropCleanCopy);
}

TEST(JobPlannerTest, ATenantWithinItsFloorDropsACleanCopyOnlyForAJobWithoutASlot) {
  SpaceSnapshot snapshot = make_full_borrower();
  take_slots(snapshot, 4);
  snapshot.fits_floor = snapshot.is_writer_waiting = true;
  snapshot.clean_count = 1;
  snapshot.findings.local_garbage_share = 0.4;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kCompactLocal);
  snapshot.jobs = {.copying_count = 1, .demotion_count = 1, .local_gain = 1, .remote_gain = -1};
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kNone);
  snapshot.jobs.blocked_count = 1;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kDropCleanCopy);
  snapshot.log.reclaiming_slot_count = 1;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kNone);
}

TEST(JobPlannerTest, CompressionDoesNotDelayTheReleaseOfAnOverflowingTenant) {
  SpaceSnapshot snapshot = make_full_borrower();
  snapshot.findings.compression.has_work = true;
  snapshot.remote.free_slot_count = 0;
  snapshot.remote.releasing_slot_count = 100;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kCompress) << "the items may fit once they are compressed";
  snapshot.budget.eviction_share = 0.5;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kEvictRemote);
}

TEST(JobPlannerTest, GarbageBehindABusyLinkDelaysAnEvictionUntilAWriterMayNotWait) {
  SpaceSnapshot snapshot = make_full_borrower();
  take_slots(snapshot, 2);
  snapshot.findings.remote_garbage_shares = {0.6, 0.6};
  JobKinds refused_kinds;
  refused_kinds.set(static_cast<size_t>(JobKind::kCompactRemote)).set(static_cast<size_t>(JobKind::kDemote));
  EXPECT_EQ(plan_next_job(snapshot, refused_kinds).kind, JobKind::kNone);
  snapshot.wait.bypasses_network = true;
  EXPECT_EQ(plan_next_job(snapshot, refused_kinds).kind, JobKind::kEvictLocal);
}

TEST(JobPlannerTest, WritersThatMayNotWaitEvictNothingForTheSlotsOfAnIdleLink) {
  SpaceSnapshot snapshot = make_full_borrower();
  snapshot.remote.free_slot_count = 500;
  snapshot.writer_reserve_count = 32;
  snapshot.log = {.free_slot_count = 14, .client_slot_count = 12};
  snapshot.local_surplus = -20;
  snapshot.wait.bypasses_network = true;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kDemote);
  take_slots(snapshot, 8);
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kEvictLocal);
}

TEST(JobPlannerTest, EvictionsForWritersDoNotStarveAReleaseThatLacksLeasedSlots) {
  SpaceSnapshot snapshot = make_full_borrower();
  snapshot.writer_reserve_count = 32;
  snapshot.log = {.free_slot_count = 2};
  snapshot.local_surplus = -32;
  snapshot.wait.bypasses_network = true;
  snapshot.remote.free_slot_count = 2;
  snapshot.findings.remote_garbage_shares = {0.9, 0.9, 0.9};
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kEvictLocal);
  snapshot.remote.releasing_slot_count = 300;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kCompactRemote);
  snapshot.remote.free_slot_count = 0;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kFetchGarbage);
  snapshot.jobs.remote_gain = 1;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kEvictLocal);
}

TEST(JobPlannerTest, WriteBehindEvictsNothingAndLeavesTheRemoteReserve) {
  SpaceSnapshot snapshot = make_full_borrower();
  snapshot.optional_count = 60;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kNone);
  ++snapshot.remote.free_slot_count;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kDemote);
}

TEST(JobPlannerTest, TheBudgetToleratesGarbageOnlyInATenantThatEvicts) {
  SpaceSnapshot snapshot = make_full_borrower();
  take_slots(snapshot, 1);
  snapshot.findings.local_garbage_share = 0.1;
  snapshot.budget = {.cpu_pressure = 1, .write_pressure = 1, .remote_pressure = 1};
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kCompactLocal);
  snapshot.budget.eviction_share = 0.5;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kEvictRemote);
}

TEST(JobPlannerTest, FreeSlotsAtASilentLenderPostponeAnEvictionButNoCompaction) {
  SpaceSnapshot snapshot = make_full_borrower();
  take_slots(snapshot, 1);
  snapshot.remote.unavailable_slot_count = 100;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kDemote);
  snapshot.findings.remote_garbage_shares = {0.3, 0.3, 0.3, 0.3};
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kCompactRemote);
}

TEST(JobPlannerTest, UnavailableSlotsNeverRemoveAJobThatKeepsAllItems) {
  std::mt19937 random(1);
  const auto draw_share = [&] { return static_cast<double>(random() % 9) / 8; };
  int compaction_count = 0;
  for (int count = 0; count < 100'000; ++count) {
    SpaceSnapshot snapshot = make_full_borrower();
    take_slots(snapshot, random() % 5);
    snapshot.is_writer_waiting = random() % 2 == 0;
    snapshot.wait.bypasses_network = random() % 4 == 0;
    snapshot.budget = {draw_share(), draw_share(), draw_share(), 0, draw_share()};
    snapshot.optional_count = random() % 64;
    snapshot.staged_count = random() % 3;
    snapshot.upload_count = random() % 3;
    snapshot.remote.free_slot_count = random() % 8;
    snapshot.remote.releasing_slot_count = random() % 2;
    snapshot.findings = {.local_garbage_share = draw_share() / 2,
                         .remote_garbage_shares = {draw_share()},
                         .is_remote_victim_first = random() % 2 == 0,
                         .has_expired_items = random() % 4 == 0,
                         .compression = {.has_work = random() % 4 == 0}};
    const double remote_share = snapshot.findings.remote_garbage_shares.front();
    snapshot.findings.remote_garbage_shares.resize(random() % 8, remote_share);
    const JobPlan plan = plan_next_job(snapshot);
    if (plan.kind == JobKind::kNone || plan.kind == JobKind::kEvictLocal ||
        plan.kind == JobKind::kEvictRemote)
      continue;
    compaction_count += plan.kind == JobKind::kCompactRemote ? 1 : 0;
    snapshot.remote.unavailable_slot_count = 1 + (random() % 100);
    ASSERT_EQ(plan_next_job(snapshot).kind, plan.kind) << "case " << count;
  }
  EXPECT_GT(compaction_count, 1000);
}

TEST(JobPlannerTest, MovesLeaveTheLinkToUploadsWhileLocalSlotsRunOut) {
  SpaceSnapshot snapshot = make_full_borrower();
  snapshot.remote.free_slot_count = 500;
  snapshot.remote.releasing_slot_count = 200;
  snapshot.optional_count = 60;
  snapshot.staged_count = 4;
  snapshot.clean_count = 40;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kMove);
  snapshot.clean_count = 20;
  EXPECT_EQ(plan_next_job(snapshot).kind, JobKind::kUpload);
  // Writes that outrun the link must not stall a recall.
  for (bool SpaceSnapshot::* flag : {&SpaceSnapshot::is_writer_waiting, &SpaceSnapshot::is_evicting}) {
    SpaceSnapshot overloaded = snapshot;
    overloaded.*flag = true;
    EXPECT_EQ(plan_next_job(overloaded).kind, JobKind::kMove);
  }
}

// Nothing is in progress, and every transfer is refused.
TEST(JobPlannerTest, AWriterThatMayNotWaitAlwaysGetsAJobThatFreesALocalSlot) {
  std::mt19937 random(1);
  const auto draw_share = [&] { return static_cast<double>(random() % 5) / 4; };
  JobKinds refused_kinds;
  for (const JobKind kind : {JobKind::kUpload, JobKind::kMove, JobKind::kCompactRemote,
                             JobKind::kFetchGarbage, JobKind::kFetchReleased}) {
    refused_kinds.set(static_cast<size_t>(kind));
  }
  for (int count = 0; count < 100'000; ++count) {
    SpaceSnapshot snapshot = make_full_borrower();
    take_slots(snapshot, 2 + (random() % 3));
    snapshot.is_writer_waiting = true;
    snapshot.wait = {.bypasses_network = true, .slot_wait = kMaxWriterWait};
    snapshot.budget = {draw_share(), draw_share(), draw_share(), draw_share()};
    snapshot.can_demote = random() % 2 == 0;
    snapshot.optional_count = random() % 64;
    snapshot.staged_count = random() % 3;
    snapshot.upload_count = random() % 3;
    snapshot.clean_count = random() % 2;
    snapshot.eviction_run_count = random() % 8;
    snapshot.remote.free_slot_count = random() % 8;
    snapshot.remote.releasing_slot_count = random() % 8;
    snapshot.remote.unavailable_slot_count = random() % 8;
    snapshot.findings = {.local_garbage_share = draw_share(),
                         .remote_garbage_shares = {draw_share()},
                         .has_expired_items = random() % 2 == 0,
                         .compression = {.has_work = random() % 2 == 0}};
    const JobKind kind = plan_next_job(snapshot, refused_kinds).kind;
    ASSERT_TRUE(kind == JobKind::kDropCleanCopy || kind == JobKind::kCompactLocal ||
                kind == JobKind::kEvictLocal)
        << "case " << count << " has kind " << static_cast<int>(kind);
  }
}

}  // namespace
}  // namespace memtide
