// The classes of frontend/ordering by themselves.
#include "frontend/ordering/pending_writes.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <deque>
#include <random>

#include "frontend/ordering/close_monitor.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;
using Admission = PendingWrites::Admission;

constexpr TimePoint kStartTime{std::chrono::hours(1)};

TEST(PendingWritesTest, WritesThatArriveTogetherOnOpenConnectionsDoNotWait) {
  PendingWrites table;
  PendingWrites::Client first(table, [] {});
  PendingWrites::Client second(table, [] {});
  first.add_writes({{{.hash = 7}}}, {.rank = {table.take_sequence()}, .arrival_time = kStartTime});
  EXPECT_EQ(second.admit_write(7, 0, kStartTime + milliseconds(4)), Admission::kExecute);
  EXPECT_EQ(second.admit_write(7, 0, kStartTime + milliseconds(5)), Admission::kWait);
  first.add_writes({}, {.has_peer_closed = true});
  EXPECT_EQ(second.admit_write(7, 0, kStartTime), Admission::kWait);
}

// After a pause, a delayed connection's timer can fire between the start of a round and its arrival at the
// worker.
TEST(PendingWritesTest, WritesRegisteredAfterTheStartOfTheirRoundPrecedeTheirRetries) {
  PendingWrites table;
  PendingWrites::Client abandoned(table, [] {});
  PendingWrites::Client retry(table, [] {});
  abandoned.add_writes({{{6, 0}}}, {.rank = {table.take_sequence()}});
  const uint64_t round_sequence = table.take_sequence();
  abandoned.add_writes({{{7, 1}, {7, 2}}}, {.rank = {table.take_sequence()}});
  abandoned.add_writes({{{7, 3}, {8, 4}}}, {.rank = {table.take_sequence()}});
  retry.add_writes({{{7, 0}}}, {.rank = {round_sequence, /*is_open=*/true}});
  abandoned.add_writes({}, {.rank = {round_sequence}, .has_peer_closed = true});

  abandoned.remove_writes(3);
  EXPECT_EQ(abandoned.admit_write(7, 3, kStartTime), Admission::kExecute);
  EXPECT_EQ(retry.admit_write(7, 0, kStartTime), Admission::kWait);
  abandoned.remove_writes(4);
  retry.end_wait();
  EXPECT_EQ(retry.admit_write(7, 0, kStartTime), Admission::kExecute);
  EXPECT_EQ(table.size(), 2);
}

// The abandoned write gets a turn while its round is on the way to its worker.
TEST(PendingWritesTest, SetThatItsRoundHasNotReachedSupersedesNoRetry) {
  PendingWrites table;
  bool is_woken = false;
  PendingWrites::Client abandoned(table, [&] { is_woken = true; });
  PendingWrites::Client retry(table, [] {});
  const uint64_t sequence = table.take_sequence();
  retry.add_writes({{{7, 0, true, true}}},
                   {.rank = {sequence, false, kStartTime + milliseconds(1)}, .has_peer_closed = true});
  ASSERT_EQ(abandoned.admit_write(7, 0, kStartTime, /*is_set=*/true), Admission::kWait);
  abandoned.add_writes({{{7, 0, true, true}}},
                       {.rank = {sequence, false, kStartTime}, .has_peer_closed = true});
  EXPECT_TRUE(is_woken);
  EXPECT_EQ(abandoned.admit_write(7, 0, kStartTime, /*is_set=*/true), Admission::kExecute);
}

TEST(PendingWritesTest, ConnectionsWithEqualRanksRunInTurnAndLeaveNoEntry) {
  PendingWrites table;
  PendingWrites::Client first(table, [] {});
  PendingWrites::Client second(table, [] {});
  const PendingWrites::Registration registration{.rank = {table.take_sequence()}, .has_peer_closed = true};
  first.add_writes({{{7, 0}}}, registration);
  second.add_writes({{{7, 0}}}, registration);
  first.add_writes({{{7, 1}, {8, 2}}}, registration);
  EXPECT_EQ(first.admit_write(7, 0, kStartTime), Admission::kExecute);
  EXPECT_EQ(second.admit_write(7, 0, kStartTime), Admission::kWait);
  first.remove_writes(2);
  second.remove_writes(1);
  second.end_wait();
  EXPECT_EQ(second.admit_write(7, 1, kStartTime), Admission::kExecute);
}

// A search through all writes of the key would take quadratic time, and new writers would refill the queue.
TEST(PendingWritesTest, WritersOfAHotKeyAdvanceInAWindowAndWakeOnce) {
  constexpr size_t kClientCount = 1000;
  PendingWrites table;
  std::deque<PendingWrites::Client> clients;
  std::vector<size_t> runnable_indexes;
  for (size_t index = 0; index < kClientCount; ++index) {
    clients.emplace_back(table, [&, index] { runnable_indexes.push_back(index); })
        .add_writes({{{.hash = 7}}}, {.rank = {table.take_sequence()}, .arrival_time = kStartTime});
    if (clients.back().admit_write(7, 0, kStartTime) == Admission::kExecute)
      runnable_indexes.push_back(index);
  }
  EXPECT_EQ(runnable_indexes.size(), PendingWrites::kMaxParallelWrites);
  for (size_t count = 0; count < kClientCount; ++count) {
    PendingWrites::Client& client = clients[runnable_indexes.at(count)];
    client.end_wait();
    ASSERT_EQ(client.admit_write(7, 0, kStartTime), Admission::kExecute);
    client.remove_writes(1);
  }
  EXPECT_TRUE(table.empty());
}

// Each of 1,000 clients writes one key again after its reply, and is registered if it has to wait. Returns
// true if the table empties.
bool drains_hot_key(bool is_set) {
  constexpr size_t kClientCount = 1000;
  const PendingWrites::Write write{.hash = 7, .is_supersedable = is_set};
  PendingWrites table;
  std::deque<PendingWrites::Client> clients;
  for (size_t index = 0; index < kClientCount; ++index) {
    clients.emplace_back(table, [] {})
        .add_writes({&write, 1}, {.rank = {table.take_sequence()}, .arrival_time = kStartTime});
  }
  TimePoint now = kStartTime + milliseconds(20);
  for (size_t count = 0; count < 5 * kClientCount; ++count, now += std::chrono::microseconds(20)) {
    PendingWrites::Client& client = clients[count % kClientCount];
    client.end_wait();
    client.remove_writes(1);
    const Admission admission = client.admit_write(7, 0, now, is_set);
    if (admission == Admission::kSupersede)
      client.finish_superseding_write(7, 0, now, /*has_completed=*/true);
    if (admission == Admission::kWait)
      client.add_writes({&write, 1}, {.rank = {table.take_sequence()}, .arrival_time = now});
  }
  return table.empty();
}

TEST(PendingWritesTest, QueueOfAHotKeyDrainsWhileItsClientsKeepWriting) {
  EXPECT_TRUE(drains_hot_key(/*is_set=*/true));
}

// Expected to fail: each waits 20 ms for the others, and so is registered.
TEST(PendingWritesTest, QueueOfAHotCounterDrainsWhileItsClientsKeepWriting) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(drains_hot_key(/*is_set=*/false)), "drains_hot_key");
}

TEST(PendingWritesTest, OnlyACompletedSetSupersedesAndOnlyAWriteThatHasNotBeenAdmitted) {
  PendingWrites table;
  PendingWrites::Client first(table, [] {});
  PendingWrites::Client second(table, [] {});
  first.add_writes({{{7, 0, true, true}, {8, 1, true, true}}},
                   {.rank = {table.take_sequence()}, .has_peer_closed = true});
  for (const uint64_t hash : {7, 8}) {
    ASSERT_EQ(second.admit_write(hash, 0, kStartTime, /*is_set=*/true), Admission::kSupersede);
    second.finish_superseding_write(hash, 0, kStartTime, /*has_completed=*/hash == 8);
  }
  EXPECT_EQ(first.admit_write(7, 0, kStartTime, /*is_set=*/true), Admission::kExecute);
  EXPECT_EQ(second.admit_write(7, 0, kStartTime, /*is_set=*/true), Admission::kWait);
  EXPECT_EQ(first.admit_write(8, 1, kStartTime, /*is_set=*/true), Admission::kSkip);
}

TEST(PendingWritesTest, ARestoredTableHasTheSameOrderAndSkipsTheSameWrites) {
  PendingWrites table;
  PendingWrites::Client first(table, [] {});
  PendingWrites::Client second(table, [] {});
  first.add_writes({{{7, 10, true, true}, {8, 11, true, true}}},
                   {.rank = {table.take_sequence()}, .has_peer_closed = true});
  ASSERT_EQ(second.admit_write(7, 0, kStartTime, /*is_set=*/true), Admission::kSupersede);
  second.finish_superseding_write(7, 0, kStartTime, /*has_completed=*/true);
  second.add_writes({{{8, 1}}}, {.rank = {table.take_sequence()}});
  first.add_writes({{{7, 12, true, true}}}, {.rank = {table.take_sequence()}, .has_peer_closed = true});

  PendingWrites next_table;
  PendingWrites::Client next_first(next_table, [] {});
  PendingWrites::Client next_second(next_table, [] {});
  ASSERT_TRUE(next_second.restore_writes(second.save_writes(1)));
  ASSERT_TRUE(next_first.restore_writes(first.save_writes(10)));
  EXPECT_EQ(next_table.size(), 4);
  EXPECT_EQ(next_table.take_sequence(), table.take_sequence());
  EXPECT_EQ(next_second.admit_write(8, 0, kStartTime), Admission::kWait);
  EXPECT_EQ(next_first.admit_write(7, 0, kStartTime, /*is_set=*/true), Admission::kSkip);
  EXPECT_EQ(next_first.admit_write(8, 1, kStartTime, /*is_set=*/true), Admission::kExecute);
  next_first.remove_writes(2);
  next_second.end_wait();
  EXPECT_EQ(next_second.admit_write(8, 0, kStartTime), Admission::kExecute);
  EXPECT_EQ(next_first.admit_write(7, 2, kStartTime, /*is_set=*/true), Admission::kExecute);
}

TEST(PendingWritesTest, MalformedSavedWritesAreRefused) {
  PendingWrites table;
  const SavedWriteBatch batch{.sequence = 1, .writes = {{.request_offset = 3}}};
  for (const SavedWrites& saved : {SavedWrites{},
                                   {.batches = {{.sequence = 1}}},
                                   {.batches = {{.writes = {batch.writes[0], batch.writes[0]}}}},
                                   {.batches = {batch, {.sequence = 1, .writes = {{.request_offset = 4}}}}},
                                   {.batches = {batch, {.sequence = 2, .writes = batch.writes}}}}) {
    EXPECT_FALSE(PendingWrites::Client(table, [] {}).restore_writes(saved));
    EXPECT_TRUE(table.empty());
  }
}

// A connection of the next test. Hash 0 stands for a flush.
struct ModelConnection {
  explicit ModelConnection(PendingWrites& table) : client(table, [this] { is_waiting = false; }) {}

  void register_writes(size_t count, const PendingWrites::Rank& rank) {
    std::vector<PendingWrites::Write> writes;
    registered_end = std::max(registered_end, executed_count);
    for (; count > 0 && registered_end < hashes.size(); --count, ++registered_end) {
      if (hashes[registered_end] != 0)
        writes.push_back({hashes[registered_end], registered_end, true, is_set(registered_end)});
    }
    client.add_writes(writes, {.rank = rank, .has_peer_closed = true});
  }

  bool is_set(size_t index) const { return hashes[index] % 2 != 0 && index % 4 != 0; }
  bool is_runnable() const { return !is_waiting && executed_count < hashes.size(); }

  void run_request() {
    client.end_wait();
    const uint64_t hash = hashes[executed_count];
    const Admission admission = hash == 0
                                    ? Admission::kExecute
                                    : client.admit_write(hash, executed_count, {}, is_set(executed_count));
    if (admission == Admission::kSupersede)
      client.finish_superseding_write(hash, executed_count, {}, /*has_completed=*/true);
    is_waiting = hash == 0 ? !client.admit_flush() : admission == Admission::kWait;
    if (!is_waiting) client.remove_writes(++executed_count);
  }

  std::vector<uint64_t> hashes;
  size_t executed_count = 0;
  size_t registered_end = 0;
  bool is_waiting = false;
  PendingWrites::Client client;
};

// A round's sequence can be older than a connection's earlier registrations.
TEST(PendingWritesTest, RandomRegistrationsNeverDeadlockOrLoseAWakeup) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    PendingWrites table;
    std::deque<ModelConnection> connections;
    for (int index = 0; index < 5; ++index)
      std::generate_n(std::back_inserter(connections.emplace_back(table).hashes), 40,
                      [&] { return random() % 6; });
    uint64_t round_sequence = table.take_sequence();
    while (std::ranges::any_of(connections, &ModelConnection::is_runnable)) {
      const size_t index = random() % connections.size();
      ModelConnection& connection = connections[index];
      if (random() % 20 == 0) round_sequence = table.take_sequence();
      if (random() % 3 == 0) {
        connection.register_writes(
            random() % 5,
            {.sequence = random() % 2 == 0 ? round_sequence : table.take_sequence(), .accept_index = index});
      } else if (connection.is_runnable()) {
        connection.run_request();
      }
    }
    ASSERT_TRUE(std::ranges::none_of(connections, &ModelConnection::is_waiting)) << "seed " << seed;
    ASSERT_TRUE(table.empty());
  }
}

TEST(PauseDetectorTest, TicksAndReadsBothShowThatTheProcessRuns) {
  PauseDetector detector([] {});
  detector.record_read(kStartTime);
  detector.record_tick(kStartTime + milliseconds(9));
  detector.record_read(kStartTime + milliseconds(18));
  detector.record_tick(kStartTime + milliseconds(27));
  EXPECT_EQ(detector.get_pause_time(), kStartTime);
  detector.record_read(kStartTime + milliseconds(37));
  EXPECT_EQ(detector.get_pause_time(), kStartTime + milliseconds(37));
  EXPECT_EQ(detector.get_long_pause().end_time, kStartTime);
  detector.record_tick(kStartTime + milliseconds(87));
  EXPECT_EQ(detector.get_long_pause().get_delay(kStartTime), milliseconds(50));
}

TEST(PauseDetectorTest, TimerStopsOnAnIdleServerAndTheNextReadFindsAPause) {
  int start_count = 0;
  PauseDetector detector([&] { ++start_count; });
  TimePoint now = kStartTime;
  detector.record_read(now);
  while (detector.record_tick(now += PauseDetector::kTickInterval))
    ASSERT_LT(now, kStartTime + std::chrono::seconds(2));
  EXPECT_EQ(start_count, 1);
  detector.record_read(now += std::chrono::minutes(1));
  EXPECT_EQ(start_count, 2);
  EXPECT_EQ(detector.get_pause_time(), now);
  // Only input that has arrived in the idle interval, and has not ended it, shows that the process was
  // stopped.
  for (const Duration age : {milliseconds(0), milliseconds(70)})
    EXPECT_EQ(detector.get_long_pause().get_delay(now - age), age);
  EXPECT_EQ(detector.get_long_pause().get_delay(kStartTime), Duration::zero());
}

class CloseMonitorTest : public testing::Test {
 protected:
  ~CloseMonitorTest() override { std::ranges::for_each(descriptors_, close); }

  // Returns the server's descriptor.
  int add_connection(bool has_peer_closed) {
    std::array<int, 2> pair{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, pair.data()), 0);
    descriptors_.insert(descriptors_.end(), pair.begin(), pair.end());
    EXPECT_TRUE(monitor_.watch_connection({3, pair[0]}));
    EXPECT_EQ(write(pair[1], "x", 1), 1);
    if (has_peer_closed) shutdown(pair[1], SHUT_WR);
    return pair[0];
  }

  std::vector<int> descriptors_;
  int request_count_ = 0;
  PauseDetector pauses_{[] {}};
  CloseMonitor monitor_{pauses_, [this] { ++request_count_; }};
};

TEST_F(CloseMonitorTest, OnlyAnotherConnectionsCloseOrAnAcceptNeedsARound) {
  const int open_descriptor = add_connection(false);
  EXPECT_FALSE(monitor_.needs_round(open_descriptor));
  const int closed_descriptor = add_connection(true);
  EXPECT_FALSE(monitor_.needs_round(closed_descriptor));
  EXPECT_TRUE(monitor_.needs_round(open_descriptor));
  monitor_.unwatch_socket(closed_descriptor);
  monitor_.start_accept();
  EXPECT_TRUE(monitor_.needs_round(open_descriptor));
  monitor_.finish_accept();
  EXPECT_FALSE(monitor_.needs_round(open_descriptor));
}

TEST_F(CloseMonitorTest, ACheckCoversOnlyTheInputThatHasArrivedBeforeIt) {
  const int open_descriptor = add_connection(false);
  const TimePoint earlier_arrival_time = Clock::now() - milliseconds(1);
  EXPECT_FALSE(monitor_.needs_round(open_descriptor));
  add_connection(true);
  EXPECT_FALSE(monitor_.needs_round(open_descriptor, earlier_arrival_time));
  EXPECT_TRUE(monitor_.needs_round(open_descriptor, Clock::now()));
}

TEST_F(CloseMonitorTest, ListsAllClosedSocketsAndNoOpenOne) {
  for (int index = 0; index < 200; ++index) add_connection(index % 2 == 0);
  EXPECT_EQ(monitor_.list_closed_sockets().size(), 100);
}

TEST_F(CloseMonitorTest, RequestsShareARoundThatHasNotStarted) {
  int wake_count = 0;
  const CloseMonitor::Callback callback = [&] { ++wake_count; };
  const uint64_t first_number = monitor_.request_round();
  EXPECT_EQ(monitor_.request_round(), first_number);
  auto round = monitor_.start_round(1, kStartTime);
  const uint64_t second_number = monitor_.request_round();
  EXPECT_TRUE(monitor_.await_round(second_number, callback));
  EXPECT_EQ(request_count_, 1);
  round.reset();
  EXPECT_FALSE(monitor_.await_round(first_number, callback));
  EXPECT_EQ(std::pair(request_count_, wake_count), std::pair(2, 0));
  monitor_.start_round(2, kStartTime);
  EXPECT_EQ(std::pair(request_count_, wake_count), std::pair(2, 1));
}

TEST_F(CloseMonitorTest, HoldIsAPauseOfItsTenantOnly) {
  const CloseMonitor neighbor(pauses_, [] {});
  monitor_.record_hold(kStartTime, kStartTime + milliseconds(60));
  EXPECT_TRUE(monitor_.needs_round(-1));
  EXPECT_FALSE(neighbor.needs_round(-1));
  EXPECT_TRUE(monitor_.start_round(1, kStartTime)->follows_pause);
  EXPECT_FALSE(monitor_.needs_round(-1));
}

TEST_F(CloseMonitorTest, PauseDuringARoundNeedsAnother) {
  pauses_.record_read(kStartTime);
  auto round = monitor_.start_round(1, kStartTime);
  EXPECT_TRUE(round->follows_pause);
  pauses_.record_read(kStartTime + milliseconds(20));
  round.reset();
  EXPECT_TRUE(monitor_.needs_round(-1));
  round = monitor_.start_round(2, kStartTime);
  EXPECT_TRUE(round->follows_pause);
  EXPECT_EQ(round->pauses[0].end_time, kStartTime);
  round.reset();
  EXPECT_FALSE(monitor_.needs_round(-1));
}

}  // namespace
}  // namespace memtide
