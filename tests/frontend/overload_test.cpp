// Which clients have their gets shed when a link limits remote reads. All times are virtual.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include <deque>

#include "base/arithmetic.h"
#include "frontend/scheduling/arrival_tracker.h"
#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// More than one round reads, so that it answers no later get.
constexpr size_t kKeyCount = 2000;
// The link returns this many items in a millisecond.
constexpr size_t kLinkRate = 4;

size_t count_occurrences(std::string_view text, std::string_view pattern) {
  size_t count = 0;
  for (size_t offset = text.find(pattern); offset != std::string_view::npos;
       offset = text.find(pattern, offset + 1))
    ++count;
  return count;
}

// One connection whose requests each need a remote read.
class OverloadTest : public testing::Test, private PageReader, private ClientChannel {
 protected:
  OverloadTest() {
    for (size_t index = 0; index < kKeyCount; ++index)
      TestClient(harness_).set(fmt::format("k{}", index), std::string(100, 'v'));
    TestClient(harness_).set("counter", "0");
    demote_all_items(harness_);
  }

  // Stores new keys, and returns the bytes that are demoted meanwhile.
  uint64_t store_new_items(size_t item_count) {
    const uint64_t demoted_bytes = harness_.get_counter(Counter::kDemotedBytes);
    TestClient client(harness_);
    for (size_t index = 0; index < item_count; ++index)
      client.set(fmt::format("new{}", fill_count_++), std::string(900, 'v'));
    return harness_.get_counter(Counter::kDemotedBytes) - demoted_bytes;
  }

  void send_request(const std::string& request) {
    input_.append(request);
    arrivals_.record_read(request.size(), harness_.get_time(), /*is_socket_empty=*/true);
    session_.record_input(arrivals_.get_oldest_time());
    send_times_.push_back(harness_.get_time());
    if (state_ == Session::State::kAwaitsRemote && session_.needs_backlog_sample(harness_.get_time()))
      session_.record_backlog(input_.get_bytes(), harness_.get_time());
  }

  // `u` keeps the items from being promoted.
  void send_gets(size_t count) {
    for (size_t index = 0; index < count; ++index)
      send_request(fmt::format("mg k{} s u\r\n", get_count_++ % kKeyCount));
  }

  void run_millisecond() {
    while (harness_.get_time() >= resume_time_ && !input_.empty()) run_turn();
    harness_.advance_time(1ms);
  }

  void run_open_loop(size_t gets_per_millisecond, Duration duration) {
    for (const TimePoint end_time = harness_.get_time() + duration; harness_.get_time() < end_time;) {
      send_gets(gets_per_millisecond);
      run_millisecond();
    }
  }

  // A get of a new key, and the set that follows its miss.
  void send_fill() {
    send_request(fmt::format("mg new{} q\r\n", fill_count_));
    send_request(fmt::format("ms new{} 1 q\r\nv\r\n", fill_count_++));
  }

  // The client has at most 512 unanswered gets, and queues the others. Returns that queue's longest length.
  size_t run_limited_client(size_t gets_per_millisecond, int millisecond_count, bool fills_misses) {
    size_t unsent_count = 0;
    size_t max_unsent_count = 0;
    for (int millisecond = 0; millisecond < millisecond_count; ++millisecond) {
      unsent_count += gets_per_millisecond;
      const size_t count = std::min(unsent_count, subtract_saturating<size_t>(512, send_times_.size()));
      send_gets(count);
      if (fills_misses && millisecond % 100 == 0) send_fill();
      max_unsent_count = std::max(max_unsent_count, unsent_count -= count);
      run_millisecond();
    }
    return max_unsent_count;
  }

  void await_replies() {
    while (!send_times_.empty()) run_millisecond();
  }

  size_t count_misses() const { return count_occurrences(replies_, "EN\r\n"); }
  size_t count_hits() const { return count_occurrences(replies_, "HD s100\r\n"); }
  uint64_t get_shed_count() const { return tenant_.get_connection_counters().shed_gets; }

  Duration read_timeout_ = 50ms;
  Duration next_read_delay_{};        // Is added to the next round of reads.
  TimePoint resume_time_;             // The session does not run before it.
  std::deque<TimePoint> send_times_;  // Of the unanswered requests.
  Duration max_latency_{};
  std::string replies_;
  CacheHarness harness_{kTieredCache};

 private:
  void run_turn() {
    reader_.deliver_reads();
    ReplyBuffer output;
    const TimePoint now = harness_.get_time();
    const Session::Progress progress =
        session_.process_requests(input_, output, now, harness_.get_unix_time(), {.output_bytes = 16 * kKiB});
    send_replies(output, 0);
    state_ = progress.state;
    if (state_ == Session::State::kBlocked) harness_.serve_blocked_client();
    if (arrivals_.keep_last_bytes(input_.size())) session_.record_input(arrivals_.get_oldest_time());
    for (size_t index = 0; index < progress.request_count; ++index, send_times_.pop_front())
      max_latency_ = std::max(max_latency_, now - send_times_.front());
  }

  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override {
    reader_.start_reads(reads, std::move(on_complete));
    reads.front().was_delayed = next_read_delay_ >= read_timeout_;
    resume_time_ = harness_.get_time() + std::exchange(next_read_delay_, {}) +
                   (Duration(1ms) * static_cast<int>(reads.size()) / static_cast<int>(kLinkRate));
  }
  Duration get_read_timeout() const override { return read_timeout_; }

  size_t send_replies(ReplyBuffer& replies, size_t /*repeatable_bytes*/) override {
    replies.visit_parts([this](std::string_view part) { replies_ += part; });
    replies.clear();
    return 0;
  }
  size_t count_readable_bytes(size_t /*max_bytes*/) override { return 0; }
  size_t receive_bytes(std::span<char> /*destination*/) override { return 0; }
  bool has_peer_closed() const override { return false; }
  IpAddress get_peer_address() const override { return {}; }

  FakeReader reader_{harness_.get_network()};
  TenantContext tenant_{share_cache(harness_), 1, kTieredCache.page_bytes};
  RequestBatch batch_;
  SessionContext context_{tenant_, std::make_shared<AccessPolicy>(TenantConfig{}), 0, *this, batch_};
  Session session_{context_, *this, {[] {}, [] {}}};
  Session::State state_ = Session::State::kNeedsInput;
  ArrivalTracker arrivals_;
  ByteBuffer input_;
  size_t get_count_ = 0;
  size_t fill_count_ = 0;
};

TEST_F(OverloadTest, GetsAtThreeTimesTheLinksRateMissInsteadOfQueueing) {
  run_open_loop(3 * kLinkRate, 1s);
  EXPECT_LT(max_latency_, 400ms);
  max_latency_ = {};
  run_open_loop(3 * kLinkRate, 2s);
  EXPECT_LT(max_latency_, 2 * read_timeout_);
  EXPECT_GT(count_hits(), kLinkRate * 3000 * 8 / 10) << "the link stays busy";
  EXPECT_EQ(get_shed_count(), count_misses());
}

TEST_F(OverloadTest, ALargeSetInTheBacklogDoesNotHideItsGrowth) {
  run_open_loop(3 * kLinkRate, 100ms);
  send_request(fmt::format("set large 0 0 30000\r\n{}\r\n", std::string(30'000, 'v')));
  run_open_loop(3 * kLinkRate, 1s);
  EXPECT_LT(max_latency_, 500ms);
}

TEST_F(OverloadTest, ASlightOverloadHasABoundedQueue) {
  run_open_loop(kLinkRate + 1, 5s);
  EXPECT_LT(max_latency_, 300ms);
}

TEST_F(OverloadTest, ShedItemsStayCachedAndSheddingEnds) {
  run_open_loop(3 * kLinkRate, 1s);
  ASSERT_GT(get_shed_count(), 0);
  // Pauses that each shed a few gets do not prolong the overload.
  for (int pause = 0; pause < 4; ++pause) {
    next_read_delay_ = 60ms;
    run_open_loop(1, 900ms);
  }
  await_replies();
  replies_.clear();
  send_gets(2000);
  await_replies();
  EXPECT_EQ(count_hits(), 2000);
}

TEST_F(OverloadTest, MutationsAreNeverShed) {
  run_open_loop(3 * kLinkRate, 1s);
  const uint64_t shed_count = get_shed_count();
  send_gets(200);
  send_request("incr counter 7\r\n");
  send_request("touch k0 0\r\n");
  resume_time_ = harness_.get_time() + 100ms;
  await_replies();
  EXPECT_GE(get_shed_count(), shed_count + 100);
  EXPECT_TRUE(replies_.ends_with("EN\r\n7\r\nTOUCHED\r\n"));
}

TEST_F(OverloadTest, ALongerReadTimeoutPrefersSlowHits) {
  read_timeout_ = 1s;
  run_open_loop(3 * kLinkRate, 1s);
  await_replies();
  EXPECT_EQ(count_misses(), 0);
}

TEST_F(OverloadTest, BatchesOfGrowingSizeKeepTheirHits) {
  for (size_t batch_size = 250; batch_size <= 8000; batch_size = batch_size * 3 / 2) {
    run_open_loop(batch_size / 100, 100ms);
    await_replies();
  }
  EXPECT_GT(max_latency_, 1s);
  EXPECT_EQ(count_misses(), 0);
}

TEST_F(OverloadTest, APipelineOfBoundedDepthKeepsItsHits) {
  for (int millisecond = 0; millisecond < 5000; ++millisecond) {
    send_gets(2000 - send_times_.size());
    run_millisecond();
  }
  EXPECT_GT(max_latency_, 400ms);
  EXPECT_EQ(count_misses(), 0);
}

// Its growth looks like an overload while it lasts. The client then answers each miss with a further get.
TEST_F(OverloadTest, APipelineThatHasGrownToItsBoundGetsItsHitsAgain) {
  const auto run_pipeline = [&](size_t first_millisecond, size_t end_millisecond) {
    for (size_t millisecond = first_millisecond; millisecond < end_millisecond; ++millisecond) {
      send_gets(subtract_saturating(std::min<size_t>(4 * millisecond, 2000), send_times_.size()));
      run_millisecond();
    }
  };
  run_pipeline(0, 4000);
  const uint64_t shed_count = get_shed_count();
  ASSERT_GT(shed_count, 0);
  run_pipeline(4000, 6000);
  EXPECT_EQ(get_shed_count(), shed_count);
}

TEST_F(OverloadTest, AConnectionThatCatchesUpAfterALendersOutageKeepsItsHits) {
  for (int outage = 0; outage < 5; ++outage) {
    next_read_delay_ = kMaxOutageWait;
    run_open_loop(kLinkRate / 2, 700ms);
  }
  EXPECT_GE(max_latency_, kMaxOutageWait);
  EXPECT_EQ(count_misses(), 0);
}

TEST_F(OverloadTest, AConnectionThatCatchesUpAfterAPauseKeepsItsHits) {
  run_open_loop(kLinkRate / 2, 100ms);
  harness_.advance_time(1s);
  send_gets(1000 * kLinkRate / 2);
  run_open_loop(kLinkRate / 2, 2s);
  EXPECT_GE(max_latency_, 1s);
  EXPECT_EQ(count_misses(), 0);
}

TEST_F(OverloadTest, AClientThatLimitsItsUnansweredGetsAndFillsItsMissesIsShed) {
  EXPECT_LT(run_limited_client(3 * kLinkRate, 10'000, /*fills_misses=*/true), 3 * kLinkRate * 500)
      << "half a second of gets, where two thirds of all would queue";
  EXPECT_GT(count_hits(), kLinkRate * 10'000 / 2) << "the link stays busy for half of the time";
  EXPECT_EQ(get_shed_count(), count_misses());

  run_limited_client(kLinkRate / 2, 1500, /*fills_misses=*/true);
  replies_.clear();
  run_limited_client(kLinkRate / 2, 2000, /*fills_misses=*/true);
  EXPECT_EQ(count_misses(), 0) << "shedding ends with the overload";
}

TEST_F(OverloadTest, AnEvictingTenantStopsDemotingWhileShedGetsAreLate) {
  send_fill();
  for (int millisecond = 0; millisecond < 1000 && (get_shed_count() == 0 || !send_times_.empty());
       ++millisecond)
    run_limited_client(3 * kLinkRate, 1, /*fills_misses=*/true);
  ASSERT_GT(get_shed_count(), 0);
  send_gets(1);
  ASSERT_GT(store_new_items(10'000), 0) << "shedding alone suspends nothing";
  ASSERT_TRUE(harness_.get_cache().is_overflowing());
  harness_.advance_time(60ms);
  run_millisecond();
  EXPECT_EQ(store_new_items(1000), 0);
  harness_.advance_time(200ms);
  EXPECT_GT(store_new_items(1000), 0);
}

TEST_F(OverloadTest, AClientThatFillsItsMissesKeepsItsHitsAcrossPausesAndOutages) {
  for (const Duration delay : {Duration(150ms), Duration(kMaxOutageWait), Duration(60ms)}) {
    next_read_delay_ = delay;
    run_limited_client(kLinkRate / 2, 700, /*fills_misses=*/true);
  }
  send_fill();
  send_gets(1);
  run_millisecond();
  harness_.advance_time(1s);
  run_limited_client(kLinkRate / 2, 700, /*fills_misses=*/true);
  EXPECT_GE(max_latency_, 1s);
  EXPECT_EQ(count_misses(), 0);
}

TEST_F(OverloadTest, AnOldFillOrAWriteWithoutAMissShedsNothing) {
  send_fill();
  run_open_loop(0, 2s);
  for (int index = 0; index < 30; ++index) {
    send_request(fmt::format("ms cart{} 1 q\r\nv\r\n", index));
    run_limited_client(3 * kLinkRate, 100, /*fills_misses=*/false);
  }
  EXPECT_GT(max_latency_, 2 * read_timeout_);
  EXPECT_EQ(count_misses(), 0);
}

TEST_F(OverloadTest, ABatchThatFollowsANewSessionKeepsItsHits) {
  send_fill();
  await_replies();
  run_open_loop(400, 20ms);
  await_replies();
  EXPECT_GT(max_latency_, 1s);
  EXPECT_EQ(count_misses(), 0);
}

// Known issue: a get waits for two round trips, which exceed read_timeout although the link is mostly idle.
TEST_F(OverloadTest, ASessionStoreKeepsItsHitsAtALongRoundTrip) {
  const auto run_sessions = [&](bool has_new_sessions) {
    for (int millisecond = 0; millisecond < 2000; ++millisecond) {
      next_read_delay_ = 30ms;
      if (has_new_sessions && millisecond % 100 == 0) send_fill();
      run_open_loop(1, 1ms);
    }
    await_replies();
    return count_misses();
  };
  EXPECT_EQ(run_sessions(/*has_new_sessions=*/false), 0);
  const size_t miss_count = run_sessions(/*has_new_sessions=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(miss_count, 0), "miss_count");
}

// Known issue: the rest of the backlog is in the client, so the server sees a pipeline of bounded depth,
// whose misses may be lost carts.
TEST_F(OverloadTest, AClientThatLimitsItsUnansweredGetsIsShed) {
  size_t unsent_count = 0;
  for (int millisecond = 0; millisecond < 2000; ++millisecond) {
    unsent_count += 3 * kLinkRate;
    const size_t count = std::min(unsent_count, 512 - send_times_.size());
    send_gets(count);
    unsent_count -= count;
    run_millisecond();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(unsent_count, 1000), "unsent_count");
}

}  // namespace
}  // namespace memtide
