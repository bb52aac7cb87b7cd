// The rules of `warm_from`, one at a time.
#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "tests/warming/warming_simulation.h"

namespace memtide {
namespace {

using testing::HasSubstr;

constexpr int kTimeoutTickCount = WarmingSimulation::kTimeoutTickCount;
constexpr std::string_view kDumpRequest = "lru_crawler mgdump all\r\n";
constexpr std::string_view kMarkerRequest = "mg memtide:warm_from:384868fba0c21fdc v\r\n";

class WarmerTest : public testing::Test {
 protected:
  WarmerTest() { simulation_.ask_source("ms k 2 F7 T100 E5\r\n10\r\nms other 1\r\nx\r\n"); }

  // Completes the cutover. Without a tick, nothing is copied.
  void start_serving() {
    simulation_.start_warmer();
    ASSERT_EQ(simulation_.exchange("mg absent\r\n"), "EN\r\n");
  }
  void fill_source(int item_count, size_t value_bytes) {
    TestClient client(simulation_.source);
    for (int index = 0; index < item_count; ++index)
      client.set(fmt::format("item:{}", index), std::string(value_bytes, 'v'));
  }
  std::optional<std::string> get_local_value(std::string_view key) {
    return TestClient(simulation_.tenant).get(key);
  }
  WarmingState get_state() const { return simulation_.get_status().state; }

  WarmingSimulation simulation_;
};

TEST_F(WarmerTest, MissReadsThroughWithFlagsTtlAndTokenAndKeepsTheSource) {
  start_serving();
  EXPECT_EQ(simulation_.exchange("mg k v f t c\r\nmg other t\r\n"), "VA 2 f7 t100 c5\r\n10\r\nHD t-1\r\n");
  EXPECT_EQ(simulation_.ask_source("mg k v h\r\n"), "VA 2 h0\r\n10\r\n");
  const size_t exchange_count = simulation_.source_exchange_count;
  EXPECT_EQ(simulation_.exchange("get k\r\n"), "VALUE k 7 2\r\n10\r\nEND\r\n");
  EXPECT_EQ(simulation_.source_exchange_count, exchange_count);
  EXPECT_EQ(simulation_.get_status().read_through_hits, 2);
}

TEST_F(WarmerTest, PipelineSharesItsRoundTrips) {
  fill_source(60, 10);
  start_serving();
  std::string requests;
  for (int index = 0; index < 30; ++index)
    requests += fmt::format("mg item:{} s\r\nmd item:{}\r\n", index, 30 + index);
  const size_t exchange_count = simulation_.source_exchange_count;
  EXPECT_EQ(simulation_.exchange(requests).size(), 30 * std::string_view("HD s10\r\nHD\r\n").size());
  EXPECT_EQ(simulation_.source_exchange_count, exchange_count + 2);
}

TEST_F(WarmerTest, CopiesLargeValuesAndBinaryKeysAndSkipsWhatItCannotKeep) {
  const std::string large_value(20'000, 'v');
  simulation_.ask_source(fmt::format("ms large 20000\r\n{0}\r\nms huge 20001\r\n{0}v\r\n", large_value));
  simulation_.ask_source("ms AAEg 1 b\r\nb\r\nmd other I\r\nmg reserved N30\r\n");
  start_serving();
  EXPECT_EQ(simulation_.exchange(
                "mg huge v\r\nmg other v\r\nmg reserved v\r\nmg AAEg b v\r\nmg large v\r\nmg k s\r\n"),
            "EN\r\nEN\r\nEN\r\nVA 1\r\nb\r\nVA 20000\r\n" + large_value + "\r\nHD s2\r\n");
}

// No two offsets of up to 251 bytes apart have the same byte.
std::string make_large_value(size_t value_bytes, int first_byte) {
  std::string value(value_bytes, '\0');
  for (size_t index = 0; index < value_bytes; ++index)
    value[index] = static_cast<char>((first_byte + index) % 251);
  return value;
}

TEST_F(WarmerTest, ValueOfSeveralPiecesArrivesWhole) {
  simulation_.settings.max_value_bytes = kMiB;
  start_serving();
  for (const size_t value_bytes : {kValuePieceBytes, kValuePieceBytes + 1, 2 * kValuePieceBytes, 300'000UL}) {
    const std::string value = make_large_value(value_bytes, 0);
    simulation_.ask_source(fmt::format("ms large{0} {0} F3 E9\r\n{1}\r\n", value_bytes, value));
    EXPECT_TRUE(simulation_.exchange(fmt::format("mg large{} f c v\r\n", value_bytes)) ==
                fmt::format("VA {} f3 c9\r\n{}\r\n", value_bytes, value))
        << value_bytes;
  }
}

TEST_F(WarmerTest, PiecesOfAnInterruptedValueJoinNoOther) {
  constexpr size_t kValueBytes = 3 * kValuePieceBytes;
  simulation_.settings.max_value_bytes = kMiB;
  TestClient(simulation_.source).set("large", make_large_value(kValueBytes, 0));
  start_serving();
  const std::unique_ptr<SessionClient> client = simulation_.connect_client();
  client->send_request("mg large s\r\n");
  simulation_.run_callback();
  simulation_.execute_at_source();
  ASSERT_TRUE(simulation_.deliver_replies(0, kValueBytes / 2));
  simulation_.reset_links();
  EXPECT_EQ(simulation_.exchange(*client, ""), "EN\r\n");
  TestClient(simulation_.source).set("large", make_large_value(kValueBytes, 1));
  simulation_.run_ticks(50);
  EXPECT_TRUE(get_local_value("large") == make_large_value(kValueBytes, 1));
}

// The reference is a cache that has had the item all along.
class WarmingWriteTest : public WarmerTest, public testing::WithParamInterface<std::string> {};

TEST_P(WarmingWriteTest, ActsOnTheSourcesItemAndInvalidatesItBeforeTheReply) {
  CacheHarness reference_cache(kTieredCache);
  SessionClient(reference_cache).send_request("ms k 2 F7 T100 E5\r\n10\r\n");
  const std::string expected_reply = SessionClient(reference_cache).send_request(GetParam());
  start_serving();
  const std::unique_ptr<SessionClient> client = simulation_.connect_client();
  simulation_.is_source_paused = true;
  EXPECT_EQ(simulation_.exchange(*client, GetParam()), "");
  simulation_.is_source_paused = false;
  const std::string reply = simulation_.exchange(*client, "");
  // A binary reply ends its header with a new CAS token.
  const size_t compared_bytes = GetParam().front() == '\x80' ? 16 : SIZE_MAX;
  EXPECT_EQ(reply.substr(0, compared_bytes), expected_reply.substr(0, compared_bytes));
  EXPECT_EQ(simulation_.ask_source("mg k\r\n"), "EN\r\n");
  EXPECT_EQ(simulation_.exchange("mg k v f t\r\n"),
            SessionClient(reference_cache).send_request("mg k v f t\r\n"));
}

// A request of the binary protocol for the key `k`.
std::string make_binary_request(uint8_t opcode, size_t extra_bytes, const std::string& value = "") {
  std::string request(24, '\0');
  request[0] = '\x80';
  request[1] = static_cast<char>(opcode);
  request[3] = 1;
  request[4] = static_cast<char>(extra_bytes);
  request[11] = static_cast<char>(extra_bytes + 1 + value.size());
  return request + std::string(extra_bytes, '\0') + "k" + value;
}

INSTANTIATE_TEST_SUITE_P(
    AllProtocols, WarmingWriteTest,
    testing::Values("set k 0 0 1\r\nx\r\n", "set k 0 0 1 noreply\r\nx\r\nmn\r\n", "add k 0 0 1\r\nx\r\n",
                    "replace k 0 0 1\r\nx\r\n", "append k 0 0 1\r\nx\r\n", "prepend k 0 0 1\r\nx\r\n",
                    "cas k 0 0 1 5\r\nx\r\n", "cas k 0 0 1 6\r\nx\r\n", "incr k 1\r\n", "decr k 1\r\n",
                    "touch k 5\r\n", "gat 5 k\r\n", "delete k\r\n", "flush_all\r\n", "mg k T5 v\r\n",
                    "mg k N5 v\r\n", "ms k 1 ME\r\nx\r\n", "ms k 1 MA N5\r\nx\r\n", "ms k 1 C5\r\nx\r\n",
                    "md k I\r\n", "md k C5\r\n", "ma k N5 v\r\n", make_binary_request(0x02, 8, "x"),
                    make_binary_request(0x03, 8, "x"), make_binary_request(0x04, 0),
                    make_binary_request(0x05, 20), make_binary_request(0x0E, 0, "x"),
                    make_binary_request(0x1C, 4), make_binary_request(0x1D, 4)),
    [](const auto& parameter) { return "Request" + std::to_string(parameter.index); });

TEST_F(WarmerTest, RefusedOversizedSetInvalidatesTheSource) {
  simulation_.tenant.get_cache().set_max_value_bytes(10);
  start_serving();
  EXPECT_THAT(simulation_.exchange("set k 0 0 11\r\n01234567890\r\n"), HasSubstr("too large"));
  EXPECT_EQ(simulation_.exchange("mg k v\r\n") + simulation_.ask_source("mg k\r\n"), "EN\r\nEN\r\n");
}

TEST_F(WarmerTest, WriteThatArrivesDuringAReadThroughOfItsKeyInvalidatesTheSource) {
  start_serving();
  const std::unique_ptr<SessionClient> client = simulation_.connect_client();
  EXPECT_EQ(client->send_request("mg k s\r\n"), "");
  EXPECT_EQ(simulation_.exchange(*client, "md k\r\n"), "HD s2\r\nHD\r\n");
  EXPECT_EQ(simulation_.ask_source("mg k\r\n"), "EN\r\n");
}

TEST_F(WarmerTest, FlushInAPipelineKeepsItsPosition) {
  start_serving();
  EXPECT_EQ(simulation_.exchange("mg k s\r\nflush_all\r\nmg other s\r\nmg k s\r\n"),
            "HD s2\r\nOK\r\nEN\r\nEN\r\n");
}

TEST_F(WarmerTest, CopyInFlightNeverOutlastsADeleteOrAFlush) {
  for (const char* removal : {"delete k noreply\r\n", "flush_all noreply\r\n"}) {
    simulation_.ask_source("ms k 1\r\nx\r\n");
    start_serving();
    const std::unique_ptr<SessionClient> reader = simulation_.connect_client();
    const std::unique_ptr<SessionClient> writer = simulation_.connect_client();
    reader->send_request("mg k v\r\n");
    while (simulation_.run_callback() || simulation_.execute_at_source() || simulation_.deliver_replies()) {
    }
    // The value waits for a worker.
    writer->send_request(removal);
    while (simulation_.run_callback() || simulation_.execute_at_source() || simulation_.deliver_replies()) {
    }
    writer->run_turn();
    EXPECT_FALSE(writer->needs_input());
    simulation_.exchange(*writer, "");
    simulation_.run_ticks(5);
    EXPECT_EQ(simulation_.exchange("mg k v\r\n"), "EN\r\n");
  }
}

TEST_F(WarmerTest, NoOldValueReturnsAfterAnEvictionOrARestart) {
  start_serving();
  simulation_.exchange("ms k 3\r\nnew\r\n");
  TestClient(simulation_.tenant).flush_items();
  EXPECT_EQ(simulation_.exchange("mg k v\r\n"), "EN\r\n");
  simulation_.start_warmer();
  EXPECT_EQ(simulation_.exchange("mg k v\r\nmg other v\r\n"), "EN\r\nVA 1\r\nx\r\n");
}

TEST_F(WarmerTest, UpgradeKeepsTheItemOfAnInterruptedWrite) {
  for (int step_count = 0; step_count < 8; ++step_count) {
    simulation_.ask_source("ms k 2\r\n10\r\n");
    start_serving();
    simulation_.connect_client()->send_request("incr k 1\r\n");
    for (int step = 0; step < step_count; ++step) {
      std::ignore = simulation_.run_callback() || simulation_.run_worker_task() ||
                    simulation_.execute_at_source() || simulation_.deliver_replies();
    }
    simulation_.start_warmer(Warmer::Start::kResumed);
    EXPECT_EQ(simulation_.exchange("incr k 1\r\n"), "11\r\n") << step_count;
  }
}

TEST_F(WarmerTest, ShortOutageDelaysWritesAndNoGet) {
  start_serving();
  simulation_.refuses_connections = true;
  simulation_.reset_links();
  const std::unique_ptr<SessionClient> writer = simulation_.connect_client();
  EXPECT_EQ(simulation_.exchange(*writer, "incr k 1\r\n"), "");
  EXPECT_EQ(simulation_.exchange("mg other v\r\n"), "EN\r\n");
  simulation_.run_ticks(kTimeoutTickCount / 2);
  EXPECT_EQ(get_state(), WarmingState::kUnreachable);
  simulation_.refuses_connections = false;
  simulation_.run_ticks(5);
  EXPECT_EQ(simulation_.exchange(*writer, ""), "11\r\n");
  EXPECT_EQ(simulation_.exchange("mg other v\r\n"), "VA 1\r\nx\r\n");
}

TEST_F(WarmerTest, OutageWithoutWritesEndsNothing) {
  start_serving();
  simulation_.is_source_paused = true;
  EXPECT_EQ(simulation_.exchange("mg k s\r\n"), "");
  simulation_.run_ticks(kTimeoutTickCount + 1);
  EXPECT_EQ(simulation_.exchange("mg other s\r\n"), "EN\r\nEN\r\n");
  simulation_.run_ticks(10 * kTimeoutTickCount);
  simulation_.is_source_paused = false;
  simulation_.run_ticks(10);
  EXPECT_EQ(get_state(), WarmingState::kCopied);
  EXPECT_EQ(get_local_value("k"), "10");
}

TEST_F(WarmerTest, WriteToASilentSourceWaitsForTheDurableEndWhichIsFinal) {
  start_serving();
  simulation_.is_source_paused = simulation_.is_disk_stalled = simulation_.is_disk_full = true;
  const std::unique_ptr<SessionClient> writer = simulation_.connect_client();
  simulation_.exchange(*writer, "md k\r\n");
  simulation_.run_ticks(kTimeoutTickCount);
  EXPECT_LT(get_state(), WarmingState::kEnding);
  simulation_.run_ticks(1);
  EXPECT_EQ(get_state(), WarmingState::kEnding);
  EXPECT_EQ(simulation_.exchange("mg other v\r\n"), "EN\r\n");
  simulation_.is_disk_stalled = false;
  simulation_.run_ticks(300);
  EXPECT_EQ(simulation_.exchange(*writer, ""), "");
  simulation_.is_disk_full = simulation_.is_source_paused = false;
  simulation_.run_ticks(100);
  EXPECT_EQ(simulation_.exchange(*writer, ""), "NF\r\n");
  for (int run = 0; run < 2; ++run) {
    const size_t exchange_count = simulation_.source_exchange_count;
    simulation_.run_ticks(100);
    EXPECT_EQ(simulation_.exchange("mg k v\r\nmg other v\r\n"), "EN\r\nEN\r\n");
    EXPECT_EQ(simulation_.source_exchange_count, exchange_count + 1);  // The marker of the end.
    EXPECT_THAT(simulation_.ask_source(kMarkerRequest), HasSubstr(" X"));
    simulation_.start_warmer();
  }
}

TEST_F(WarmerTest, SlowSourceThatKeepsAnsweringEndsNothing) {
  start_serving();
  simulation_.refuses_dumps = true;
  const std::unique_ptr<SessionClient> writer = simulation_.connect_client();
  std::string reply = writer->send_request("incr k 1\r\n");
  int tick_count = 0;
  for (; reply.empty(); ++tick_count) {
    while (simulation_.run_callback() || simulation_.run_worker_task() || simulation_.execute_at_source()) {
    }
    if (tick_count % (kTimeoutTickCount - 1) == 0)
      simulation_.deliver_replies(0, tick_count < 100 ? 1 : SIZE_MAX);
    simulation_.run_tick();
    ASSERT_LT(get_state(), WarmingState::kUnreachable);
    reply = writer->run_turn();
  }
  EXPECT_EQ(reply, "11\r\n");
  EXPECT_GT(tick_count, 5 * kTimeoutTickCount);
}

TEST_F(WarmerTest, SourceThatRefusesAFlushEndsWarming) {
  simulation_.source_config.allows_flush = false;
  start_serving();
  EXPECT_EQ(simulation_.exchange("flush_all\r\nmg k v\r\n"), "OK\r\nEN\r\n");
  EXPECT_TRUE(simulation_.is_end_durable);
  EXPECT_THAT(simulation_.get_status().last_error, HasSubstr("flush_all not allowed"));
}

TEST_F(WarmerTest, WriteOfAKeyThatTheSourceCannotNameEndsWarming) {
  start_serving();
  std::string request = make_binary_request(0x04, 0);
  request.replace(24, 1, std::string(200, ' '));
  request[3] = request[11] = static_cast<char>(200);
  request[1] = 0x00;
  EXPECT_NE(simulation_.exchange(*simulation_.connect_client(), request), "");
  EXPECT_FALSE(simulation_.is_end_durable);
  request[1] = 0x04;
  EXPECT_NE(simulation_.exchange(*simulation_.connect_client(), request), "");
  EXPECT_TRUE(simulation_.is_end_durable);
}

TEST_F(WarmerTest, CopiesEverythingWithinItsRateOnceTheDumpIsAllowed) {
  fill_source(2000, 1000);
  simulation_.refuses_dumps = true;
  simulation_.start_warmer();
  simulation_.run_ticks(50);
  EXPECT_THAT(simulation_.get_status().last_error, HasSubstr("BUSY"));
  simulation_.refuses_dumps = false;
  simulation_.run_ticks(150);  // It retries after 100, so 1 s remains, and a batch can exceed the rate.
  EXPECT_THAT(simulation_.get_status().copied_items, testing::AllOf(testing::Gt(700), testing::Lt(1000)));
  simulation_.reset_links();
  simulation_.run_ticks(300);
  EXPECT_EQ(get_state(), WarmingState::kCopied);
  EXPECT_EQ(simulation_.get_status().copied_items, 2002);
  simulation_.refuses_connections = true;
  simulation_.reset_links();
  simulation_.exchange("mg k f t\r\n");
  simulation_.run_ticks(5);
  EXPECT_EQ(simulation_.exchange(""), "HD f7 t95\r\n");
  EXPECT_EQ(simulation_.tenant.get_usage().item_count, 2002);
}

TEST_F(WarmerTest, DumpIsRefusedWhileItWouldOmitReadableKeys) {
  start_serving();
  EXPECT_THAT(simulation_.exchange(kDumpRequest), testing::StartsWith("BUSY "));
  simulation_.run_ticks(5);
  EXPECT_THAT(simulation_.exchange(kDumpRequest),
              testing::AllOf(HasSubstr("mg k\r\n"), HasSubstr("mg other\r\n")));
  for (int index = 0; simulation_.tenant.get_counter(Counter::kEvictedItems) == 0; ++index)
    TestClient(simulation_.tenant).set(fmt::format("filler:{}", index), std::string(1000, 'v'));
  simulation_.run_ticks(1);
  EXPECT_THAT(simulation_.exchange(kDumpRequest), testing::StartsWith("BUSY "));
}

class WarmingLenderTest : public testing::Test {
 protected:
  void SetUp() override {
    simulation_.ask_source("ms k 1\r\nx\r\n");
    simulation_.tenant.lease_pages(1, 256);
    simulation_.start_warmer();
    simulation_.run_ticks(5);
    demote_all_items(simulation_.tenant);
    ASSERT_THAT(simulation_.exchange(kDumpRequest), HasSubstr("mg k\r\n"));
  }

  WarmingSimulation simulation_{kTieredCache.local_pages};
};

TEST_F(WarmingLenderTest, DumpIsRefusedUntilLostItemsAreCopiedAgain) {
  simulation_.tenant.recall_pages(1, 256, Cause::kLenderLost);
  EXPECT_THAT(simulation_.exchange(kDumpRequest), testing::StartsWith("BUSY "));
  simulation_.tenant.lease_pages(2, 256);
  simulation_.run_ticks(5);
  EXPECT_THAT(simulation_.exchange(kDumpRequest),
              testing::AllOf(HasSubstr("mg k\r\n"), testing::EndsWith("EN\r\n")));
}

TEST_F(WarmingLenderTest, DumpThatFindsALenderCrashedEndsWithAnError) {
  simulation_.tenant.get_lender(1).set_crashed();
  const std::unique_ptr<SessionClient> client = simulation_.connect_client();
  EXPECT_THAT(client->send_request(kDumpRequest), testing::EndsWith("only at the source of warm_from\r\n"));
  EXPECT_TRUE(client->is_closed());
}

TEST_F(WarmerTest, CopyStopsBeforeItEvicts) {
  fill_source(6000, 1000);
  start_serving();
  simulation_.exchange("ms cart 1\r\nx\r\n");
  simulation_.run_ticks(800);
  EXPECT_EQ(get_state(), WarmingState::kFull);
  EXPECT_GT(simulation_.get_status().copied_items, 3000);
  EXPECT_EQ(simulation_.tenant.get_counter(Counter::kEvictedItems), 0);
}

TEST_F(WarmerTest, CopiesFromBeforeTheSourcesLastWriteAreDiscardedAtTheCutover) {
  for (const char* write : {"ms k 2\r\n11\r\n", "incr k 1\r\n", "md k\r\n"}) {
    simulation_.start_warmer();
    simulation_.run_ticks(5);
    ASSERT_EQ(get_state(), WarmingState::kCopied);
    simulation_.ask_source(write);
    EXPECT_EQ(simulation_.exchange("mg k v\r\n"), simulation_.ask_source("mg k v\r\n"));
    simulation_.run_ticks(5);
    EXPECT_EQ(get_local_value("other"), "x");
  }
}

TEST_F(WarmerTest, OutdatedCopiesAreDiscardedEvenIfAnErrorFollowsTheStatistics) {
  simulation_.start_warmer();
  simulation_.run_ticks(5);
  ASSERT_EQ(get_local_value("k"), "10");
  simulation_.ask_source("incr k 1\r\n");
  simulation_.injected_reply = "SERVER_ERROR out of memory\r\n";
  EXPECT_EQ(simulation_.exchange("mg k v\r\n"), "EN\r\n");
  simulation_.run_ticks(10);
  EXPECT_EQ(simulation_.exchange("mg k v\r\n"), "VA 2\r\n11\r\n");
}

TEST_F(WarmerTest, SourceInUsePostponesTheCopyAndLaterWritesAreCounted) {
  simulation_.start_warmer();
  simulation_.run_ticks(5);
  simulation_.ask_source("incr k 1\r\n");
  simulation_.run_ticks(100);
  EXPECT_EQ(get_state(), WarmingState::kPostponed);
  EXPECT_EQ(get_local_value("k"), std::nullopt);
  simulation_.exchange("md other\r\n");
  simulation_.run_ticks(100);
  EXPECT_EQ(get_local_value("k"), "11");
  EXPECT_EQ(simulation_.get_status().foreign_writes, 0);
  simulation_.ask_source("incr k 1\r\n");
  simulation_.run_ticks(100);
  EXPECT_EQ(simulation_.get_status().foreign_writes, 1);
}

TEST_F(WarmerTest, MarkerOfAnotherRecordEndsWarmingBeforeAnyFetch) {
  start_serving();
  ++simulation_.settings.id;
  simulation_.start_warmer();
  EXPECT_EQ(simulation_.exchange("mg k v\r\nmd other\r\n"), "EN\r\nNF\r\n");
  EXPECT_TRUE(simulation_.is_end_durable);
  EXPECT_THAT(simulation_.get_status().last_error, HasSubstr("marker"));
}

TEST_F(WarmerTest, ReplacementFindsTheMarkerOfItsShardOrOfItsAddress) {
  for (std::string* changed_field : {&simulation_.settings.shard, &simulation_.local_address}) {
    simulation_.is_end_durable = false;
    simulation_.settings.tenant += " a name with spaces";
    start_serving();
    ++simulation_.settings.id;
    *changed_field += "1";
    simulation_.start_warmer();
    EXPECT_EQ(simulation_.exchange("mg k v\r\n"), "EN\r\n");
    EXPECT_TRUE(simulation_.is_end_durable);
  }
}

TEST_F(WarmerTest, SourceThatRefusesTheMarkersIsUsedAndGetsThemLater) {
  simulation_.rewrite_requests = [](const std::string& requests) {
    return absl::StrReplaceAll(requests, {{" N0 J", " Ninvalid J"}});
  };
  start_serving();
  EXPECT_EQ(simulation_.exchange("incr k 1\r\n"), "11\r\n");
  simulation_.run_ticks(150);
  EXPECT_EQ(get_state(), WarmingState::kCopied);
  EXPECT_THAT(simulation_.get_status().last_error, HasSubstr("cannot store a marker"));
  simulation_.rewrite_requests = nullptr;
  simulation_.run_ticks(50);
  EXPECT_EQ(simulation_.ask_source(kMarkerRequest), "VA 1\r\n0\r\n");
}

TEST_F(WarmerTest, SourceThatHidesItsMarkerIsNotUsed) {
  start_serving();
  ++simulation_.settings.id;
  simulation_.rewrite_requests = [](const std::string& requests) {
    return absl::StrReplaceAll(requests, {{"mg memtide:", "mg absent:"}});
  };
  simulation_.start_warmer();
  simulation_.exchange("mg k v\r\n");
  simulation_.run_ticks(100);
  EXPECT_EQ(simulation_.exchange(""), "EN\r\n");
  EXPECT_EQ(simulation_.tenant.get_usage().item_count, 0);
}

TEST_F(WarmerTest, MarkerReturnsAfterAFlushAndCountsAsNoWrite) {
  start_serving();
  simulation_.exchange("flush_all\r\n");
  simulation_.run_ticks(100);
  EXPECT_EQ(simulation_.ask_source(kMarkerRequest), "VA 1\r\n0\r\n");
  EXPECT_EQ(simulation_.get_status().foreign_writes, 0);
  EXPECT_EQ(simulation_.tenant.get_usage().item_count, 0);
}

TEST_F(WarmerTest, RecacheTokenOfAStaleItemStaysForTheSourcesClients) {
  simulation_.ask_source("md k I\r\nmd other I\r\n");
  simulation_.start_warmer();
  simulation_.run_ticks(50);
  ASSERT_EQ(get_state(), WarmingState::kCopied);
  EXPECT_EQ(simulation_.exchange("mg other v\r\n"), "EN\r\n");
  for (const char* request : {"mg k\r\n", "mg other\r\n"})
    EXPECT_THAT(simulation_.ask_source(request), HasSubstr(" W"));
}

TEST_F(WarmerTest, CopyContinuesWhileTheSourceMissesAKeyThatItLists) {
  simulation_.rewrite_requests = [](const std::string& requests) {
    return absl::StrReplaceAll(requests, {{"mg k ", "mg absent "}});
  };
  simulation_.start_warmer();
  simulation_.run_ticks(1000);
  EXPECT_EQ(get_state(), WarmingState::kCopying);
  EXPECT_THAT(simulation_.get_status().last_error, HasSubstr("missed 1 keys"));
  simulation_.rewrite_requests = nullptr;
  simulation_.run_ticks(110);
  EXPECT_EQ(get_state(), WarmingState::kCopied);
  EXPECT_EQ(get_local_value("k"), "10");
}

TEST_F(WarmerTest, CopyEndsWhileListedKeysDisappearButNotBeforeAHiddenKeyIsCopied) {
  int pass_count = 0;
  bool hides_key = true;
  // Each pass copies one new key, and misses another that is deleted after the dump.
  simulation_.rewrite_requests = [&](const std::string& requests) {
    simulation_.ask_source("md deleted:" + std::to_string(pass_count) + "\r\n");
    if (requests.starts_with(kSourceDumpRequest))
      simulation_.ask_source(fmt::format("ms new:{0} 1\r\nx\r\nms deleted:{0} 1\r\nx\r\n", ++pass_count));
    return hides_key ? absl::StrReplaceAll(requests, {{"mg k ", "mg absent "}}) : requests;
  };
  start_serving();
  simulation_.run_ticks(1000);
  EXPECT_EQ(get_state(), WarmingState::kCopying);
  hides_key = false;
  simulation_.run_ticks(500);
  EXPECT_EQ(get_state(), WarmingState::kCopied);
  EXPECT_EQ(get_local_value("k"), "10");
}

TEST_F(WarmerTest, DumpThatIsShorterThanTheItemCountIsRepeated) {
  simulation_.rewrite_requests = [](const std::string& requests) {
    return absl::StrReplaceAll(requests, {{"lru_crawler metadump all", "get absent"}});
  };
  simulation_.start_warmer();
  simulation_.run_ticks(150);
  EXPECT_EQ(get_state(), WarmingState::kCopying);
  simulation_.rewrite_requests = nullptr;
  simulation_.run_ticks(110);
  EXPECT_EQ(get_state(), WarmingState::kCopied);
  EXPECT_EQ(get_local_value("k"), "10");
}

TEST_F(WarmerTest, RaisedValueLimitCopiesWhatWasSkipped) {
  simulation_.settings.max_value_bytes = 1;
  simulation_.start_warmer();
  simulation_.run_ticks(5);
  ASSERT_EQ(get_state(), WarmingState::kCopied);
  ASSERT_EQ(get_local_value("k"), std::nullopt);
  simulation_.settings.max_value_bytes = 2;
  simulation_.update_settings();
  EXPECT_EQ(get_state(), WarmingState::kCopying);
  simulation_.run_ticks(5);
  EXPECT_EQ(get_local_value("k"), "10");
}

TEST_F(WarmerTest, SourceWithoutBase64KeysStillGivesTheOthers) {
  simulation_.ask_source("ms AAEg 1 b\r\nb\r\n");
  simulation_.rewrite_requests = [](const std::string& requests) {
    return absl::StrReplaceAll(requests, {{" b ", " y "}});
  };
  start_serving();
  simulation_.run_ticks(5);
  EXPECT_EQ(get_state(), WarmingState::kCopied);
  EXPECT_EQ(simulation_.tenant.get_usage().item_count, 2);
  EXPECT_THAT(simulation_.get_status().last_error, HasSubstr("binary key"));
}

TEST_F(WarmerTest, UpgradeBeforeTheCutoverKeepsTheCopies) {
  simulation_.start_warmer();
  simulation_.run_ticks(5);
  simulation_.refuses_connections = true;
  simulation_.upgrade_warmer();
  simulation_.exchange("mg k v\r\n");
  simulation_.run_ticks(10);
  EXPECT_EQ(simulation_.exchange(""), "VA 2\r\n10\r\n");
}

TEST_F(WarmerTest, UpgradeWithoutTheSourcesCountsKeepsTheCopiesUntilTheSourceAnswers) {
  simulation_.start_warmer();
  simulation_.run_ticks(5);
  simulation_.refuses_connections = true;
  simulation_.start_warmer(Warmer::Start::kResumed, {.copy_write_counts = SourceWriteCounts()});
  simulation_.ask_source("incr k 1\r\n");
  simulation_.run_ticks(10);
  EXPECT_EQ(get_local_value("k"), "10");
  simulation_.refuses_connections = false;
  simulation_.run_ticks(10);
  EXPECT_EQ(get_state(), WarmingState::kCopied);
  EXPECT_EQ(get_local_value("k"), "11");
}

TEST_F(WarmerTest, UpgradeAtAnyStepOfTheCutoverKeepsNoOutdatedCopy) {
  for (int step_count = 0; step_count < 8; ++step_count) {
    simulation_.start_warmer();
    simulation_.run_ticks(5);
    simulation_.ask_source("incr k 1\r\n");
    simulation_.connect_client()->send_request("mg k v\r\n");
    for (int step = 0; step < step_count; ++step) {
      std::ignore = simulation_.run_callback() || simulation_.run_worker_task() ||
                    simulation_.execute_at_source() || simulation_.deliver_replies();
    }
    simulation_.upgrade_warmer();
    EXPECT_EQ(simulation_.exchange("mg k v\r\n"), simulation_.ask_source("mg k v\r\n")) << step_count;
  }
}

TEST_F(WarmerTest, WritesAtASourceThatWasUnreachableAtTheCutoverDiscardTheCopiesOnItsReturn) {
  for (const bool is_upgraded : {false, true}) {
    simulation_.start_warmer();
    simulation_.run_ticks(5);
    simulation_.refuses_connections = true;
    simulation_.reset_links();
    simulation_.ask_source("incr k 1\r\n");
    simulation_.exchange("mg other v\r\n");
    simulation_.run_ticks(10);
    ASSERT_EQ(simulation_.exchange(""), "VA 1\r\nx\r\n");
    if (is_upgraded) simulation_.upgrade_warmer();
    simulation_.refuses_connections = false;
    simulation_.run_ticks(10);
    EXPECT_EQ(simulation_.exchange("mg k v\r\n"), simulation_.ask_source("mg k v\r\n"));
  }
}

TEST_F(WarmerTest, StartDiscardsEarlierItemsBeforeAnyGet) {
  TestClient(simulation_.tenant).set("k", "earlier");
  simulation_.start_warmer();
  const std::unique_ptr<SessionClient> client = simulation_.connect_client();
  EXPECT_EQ(client->send_request("mg k v\r\n"), "");
  EXPECT_EQ(simulation_.exchange(*client, ""), "VA 2\r\n10\r\n");
}

}  // namespace
}  // namespace memtide
