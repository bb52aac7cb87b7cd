// LinkControllers of borrowers that share one simulated link, in virtual time.
#include "transport/flow_control/link_controller.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <deque>
#include <map>

#include "tools/workload/random.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr double kLinkBytesPerSecond = 125e6;
constexpr size_t kItemBytes = 4000;
constexpr Duration kBaseRoundTrip = 100us;
constexpr TimePoint kStart{1h};

Duration to_duration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

// kIndependent is exponential, and reorders requests. With the others a request also waits for those before
// it, as in TCP, and each direction draws a delay once per millisecond.
enum class Jitter : uint8_t { kIndependent, kExponential, kUniform, kHeavyTailed };

struct Traffic {
  double read_load = 0;  // As a share of the link.
  bool has_transfers = false;
  Duration mean_jitter{};     // In the network.
  Duration mean_hold_time{};  // At the lender.
  Duration added_delay{};     // Of the path.
  Jitter jitter = Jitter::kIndependent;
  double pause_share = 0;  // Of the time, in which the host that forwards all packets does not run.
  Duration mean_pause = 2ms;
};

struct Outcome {
  Duration get_p99() {
    if (read_delays.empty()) return Duration::max();
    const auto quantile = read_delays.begin() + (std::ssize(read_delays) * 99 / 100);
    std::ranges::nth_element(read_delays, quantile);
    return *quantile;
  }

  std::vector<Duration> read_delays;
  double shed_share = 0;
  // As shares of the link.
  double read_load = 0;
  double transfer_load = 0;
  std::map<LenderEvent, int> event_counts;
};

// A first-in, first-out queue without a limit. After an idle time, `burst_bytes` pass at once, as with a
// token bucket.
class SharedLink {
 public:
  explicit SharedLink(size_t borrower_count, double bytes_per_second = kLinkBytesPerSecond,
                      double burst_bytes = 0, Traffic path = {})
      : bytes_per_second_(bytes_per_second), burst_duration_(to_duration(burst_bytes / bytes_per_second)) {
    while (borrowers_.size() < borrower_count) borrowers_.emplace_back(*this);
    // The base round trips are learned on an idle link.
    path.read_load = 0.1;
    run_traffic(path, static_cast<int>(borrower_count) * 20ms);
  }

  PageIoSettings& get_settings() { return settings_; }
  void set_urgent_transfers() {
    for (Borrower& borrower : borrowers_) borrower.lender.set_urgent_until(TimePoint::max());
  }
  void set_rate(double bytes_per_second) { bytes_per_second_ = bytes_per_second; }

  Outcome run_traffic(const Traffic& traffic, Duration duration) {
    traffic_ = traffic;
    outcome_ = {};
    const TimePoint end_time = now_ + duration;
    for (Borrower& borrower : borrowers_) send_chunks(borrower);
    double read_count = 0;
    for (TimePoint read_time = now_; read_time < end_time; ++read_count) {
      for (; !events_.empty() && events_.begin()->first <= read_time; events_.erase(events_.begin())) {
        now_ = events_.begin()->first;
        events_.begin()->second();
      }
      now_ = read_time;
      send_read(borrowers_[random_() % borrowers_.size()]);
      read_time += draw_delay(to_duration(kItemBytes / bytes_per_second_ / traffic.read_load));
    }
    const double capacity_bytes = bytes_per_second_ * to_seconds(duration);
    outcome_.shed_share /= read_count;
    outcome_.read_load /= capacity_bytes;
    outcome_.transfer_load /= capacity_bytes;
    return outcome_;
  }

 private:
  struct Borrower {
    explicit Borrower(SharedLink& link)
        : controller(lender, link.settings_,
                     [&link](LenderEvent event) { ++link.outcome_.event_counts[event]; }) {}

    Lender lender{1, ""};
    LinkController controller;
    size_t unanswered_bytes = 0;
    TimePoint chunk_time;
    bool is_waiting = false;
  };

  Duration draw_delay(Duration mean) {
    return to_duration(bench::sample_exponential(random_, to_seconds(mean)));
  }

  struct Direction {
    Duration jitter{};
    TimePoint draw_time;
    TimePoint delivery_time;
  };

  Duration draw_jitter(Duration mean) {
    const double draw = bench::sample_exponential(random_, 1);
    if (traffic_.jitter == Jitter::kUniform) return to_duration(2 * std::exp(-draw) * to_seconds(mean));
    // Pareto, with a shape of 3.
    if (traffic_.jitter == Jitter::kHeavyTailed)
      return to_duration(2 * std::expm1(draw / 3) * to_seconds(mean));
    return to_duration(draw * to_seconds(mean));
  }

  TimePoint add_jitter(TimePoint time) {
    if (traffic_.jitter == Jitter::kIndependent) return time + draw_delay(traffic_.mean_jitter);
    for (Direction& direction : directions_) {
      if (time >= direction.draw_time + 1ms)
        direction = {draw_jitter(traffic_.mean_jitter / 2), time, direction.delivery_time};
      time = direction.delivery_time = std::max(direction.delivery_time, time + direction.jitter);
    }
    return time;
  }

  TimePoint skip_pause(TimePoint time) {
    if (traffic_.pause_share == 0) return time;
    while (pause_end_time_ <= time) {
      pause_start_time_ =
          pause_end_time_ +
          draw_delay(to_duration(to_seconds(traffic_.mean_pause) * (1 / traffic_.pause_share - 1)));
      pause_end_time_ = pause_start_time_ + draw_delay(traffic_.mean_pause);
    }
    return time >= pause_start_time_ ? pause_end_time_ : time;
  }

  RoundTrip send_bytes(size_t byte_count) {
    free_time_ = std::max(free_time_, now_ - burst_duration_) +
                 to_duration(static_cast<double>(byte_count) / bytes_per_second_);
    const Duration hold_time = draw_delay(traffic_.mean_hold_time);
    const TimePoint time = add_jitter(std::max(free_time_, now_) + kBaseRoundTrip + traffic_.added_delay);
    return {now_, skip_pause(time) + hold_time, hold_time};
  }

  void send_read(Borrower& borrower) {
    if (!borrower.controller.admits_reads(now_)) {
      ++outcome_.shed_share;
      return;
    }
    const RoundTrip round_trip = send_bytes(kItemBytes);
    outcome_.read_load += kItemBytes;
    outcome_.read_delays.push_back(round_trip.arrival_time - now_);
    events_.emplace(round_trip.arrival_time,
                    [&borrower, round_trip] { borrower.controller.record_read(round_trip); });
  }

  void send_chunks(Borrower& borrower) {
    while (traffic_.has_transfers && !borrower.is_waiting) {
      const auto allowance = borrower.controller.get_transfer_allowance(borrower.unanswered_bytes);
      if (allowance.chunk_bytes == 0) return;
      if (now_ < borrower.chunk_time + allowance.gap) {
        borrower.is_waiting = true;
        events_.emplace(std::min(borrower.chunk_time + allowance.gap, now_ + 5ms), [this, &borrower] {
          borrower.is_waiting = false;
          send_chunks(borrower);
        });
        return;
      }
      const RoundTrip round_trip = send_bytes(allowance.chunk_bytes);
      borrower.chunk_time = now_;
      borrower.unanswered_bytes += allowance.chunk_bytes;
      outcome_.transfer_load += static_cast<double>(allowance.chunk_bytes);
      events_.emplace(round_trip.arrival_time, [this, &borrower, round_trip, allowance] {
        borrower.controller.record_chunk(round_trip, borrower.unanswered_bytes);
        borrower.unanswered_bytes -= allowance.chunk_bytes;
        send_chunks(borrower);
      });
    }
  }

  double bytes_per_second_;
  const Duration burst_duration_;
  PageIoSettings settings_;
  RandomEngine random_{kItemBytes};
  std::deque<Borrower> borrowers_;
  std::multimap<TimePoint, std::function<void()>> events_;
  TimePoint now_ = kStart;
  TimePoint free_time_;
  std::array<Direction, 2> directions_;
  TimePoint pause_start_time_;
  TimePoint pause_end_time_ = kStart;
  Traffic traffic_;
  Outcome outcome_;
};

class SharedLinkTest : public testing::TestWithParam<size_t> {
 protected:
  Outcome measure_steady_state(const Traffic& traffic) {
    link_.run_traffic(traffic, 10s);
    return link_.run_traffic(traffic, 5s);
  }

  SharedLink link_{GetParam()};
};

TEST_P(SharedLinkTest, TransfersUseTheSpareBandwidthWithoutQueueing) {
  Outcome outcome = measure_steady_state({.read_load = 0.4, .has_transfers = true});
  EXPECT_GT(outcome.transfer_load, 0.4);
  EXPECT_LT(outcome.get_p99(), GetParam() <= 8 ? 2ms : 10ms);
  EXPECT_LT(outcome.shed_share, 0.002);
}

TEST_P(SharedLinkTest, FullLinkStopsTransfersAndThenShedsReads) {
  Outcome outcome = measure_steady_state({.read_load = 1.5, .has_transfers = true});
  EXPECT_LT(outcome.get_p99(), 5ms);
  EXPECT_GT(outcome.read_load, 0.8);
  EXPECT_LT(outcome.transfer_load, 0.15);
  EXPECT_GT(outcome.event_counts[LenderEvent::kCongested], 0);
  EXPECT_GT(outcome.event_counts[LenderEvent::kSlow], 0);

  outcome = measure_steady_state({.read_load = 0.3, .has_transfers = true});
  EXPECT_LT(outcome.shed_share, 0.005);
  EXPECT_GT(outcome.transfer_load, 0.4);
}

TEST_P(SharedLinkTest, UrgentTransfersDoNotBreakTheSheddingOnAFullLink) {
  link_.set_urgent_transfers();
  Outcome outcome = measure_steady_state({.read_load = 1.5, .has_transfers = true});
  EXPECT_LT(outcome.get_p99(), 5ms);
  EXPECT_GT(outcome.read_load, 0.5);
}

TEST_P(SharedLinkTest, BusyLenderIsNoFullLink) {
  const Outcome outcome = measure_steady_state({.read_load = 0.6, .mean_hold_time = 10ms});
  EXPECT_EQ(outcome.shed_share, 0);
  EXPECT_TRUE(outcome.event_counts.empty());
}

TEST_P(SharedLinkTest, JitterIsNoFullLink) {
  const Outcome outcome = measure_steady_state({.read_load = 0.3, .has_transfers = true, .mean_jitter = 2ms});
  EXPECT_LT(outcome.shed_share, 0.005);
  EXPECT_GT(outcome.transfer_load, 0.5);
}

TEST_P(SharedLinkTest, TransfersUseALinkWithJitterOrPausesAndKeepItsQueueShort) {
  for (const Traffic& path :
       {Traffic{.mean_jitter = 2ms, .jitter = Jitter::kExponential},
        Traffic{.mean_jitter = 5ms, .jitter = Jitter::kExponential},
        Traffic{.mean_jitter = 2ms, .jitter = Jitter::kUniform},
        Traffic{.mean_jitter = 2ms, .jitter = Jitter::kHeavyTailed},
        Traffic{.jitter = Jitter::kExponential, .pause_share = 0.3},
        Traffic{.mean_jitter = 2ms, .jitter = Jitter::kExponential, .pause_share = 0.3}}) {
    SCOPED_TRACE(testing::Message() << "jitter " << static_cast<int>(path.jitter) << " of "
                                    << path.mean_jitter.count() << " ns, pause share " << path.pause_share);
    Traffic traffic = path;
    traffic.added_delay = 2ms;
    traffic.read_load = 0.1;
    SharedLink link(GetParam(), kLinkBytesPerSecond, 0, traffic);
    const Duration idle_p99 = link.run_traffic(traffic, 10s).get_p99();
    traffic.has_transfers = true;
    link.run_traffic(traffic, 5s);
    Outcome outcome = link.run_traffic(traffic, 5s);
    EXPECT_GT(outcome.transfer_load, 0.7);
    EXPECT_LT(outcome.get_p99(), 3 * idle_p99);
    EXPECT_LT(outcome.shed_share, 0.005);
  }
}

TEST_P(SharedLinkTest, FullLinkWithJitterShedsReadsOnlyUntilTheOverloadEnds) {
  Traffic traffic{.mean_jitter = 2ms, .added_delay = 2ms, .jitter = Jitter::kExponential};
  SharedLink link(GetParam(), kLinkBytesPerSecond, 0, traffic);
  traffic.has_transfers = true;
  traffic.read_load = 1.5;
  link.run_traffic(traffic, 10s);
  Outcome outcome = link.run_traffic(traffic, 5s);
  EXPECT_LT(outcome.get_p99(), 25ms);
  EXPECT_GT(outcome.read_load, 0.8);

  traffic.read_load = 0.3;
  link.run_traffic(traffic, 15s);
  outcome = link.run_traffic(traffic, 5s);
  EXPECT_LT(outcome.shed_share, 0.005);
  EXPECT_GT(outcome.transfer_load, 0.5);
}

TEST_P(SharedLinkTest, ThreeTimesTheLinksRateKeepsTheQueueShort) {
  Outcome outcome = measure_steady_state({.read_load = 3, .has_transfers = true});
  EXPECT_LT(outcome.get_p99(), GetParam() <= 64 ? 10ms : 20ms);
  EXPECT_GT(outcome.read_load, 0.7);
}

TEST_P(SharedLinkTest, SlightOverloadIsNoLongerPath) {
  link_.run_traffic({.read_load = 1.03}, 20s);
  Outcome outcome = link_.run_traffic({.read_load = 1.03}, 5s);
  EXPECT_LT(outcome.get_p99(), 10ms);
  EXPECT_GT(outcome.read_load, 0.8);
}

TEST_P(SharedLinkTest, LongerPathShedsFewReadsAndIsStillPaced) {
  for (const Duration delay : {2ms, 5ms}) {
    SCOPED_TRACE(delay.count());
    SharedLink link(GetParam());
    Traffic traffic{.read_load = 0.2, .mean_jitter = 50us, .added_delay = delay};
    EXPECT_LT(link.run_traffic(traffic, 10s).shed_share, 0.001);
    traffic.has_transfers = true;
    EXPECT_GT(link.run_traffic(traffic, 3s).transfer_load, 0.4);
    traffic.read_load = 1.5;
    link.run_traffic(traffic, 5s);
    EXPECT_LT(link.run_traffic(traffic, 2s).get_p99(), 5ms + (3 * delay));
  }
}

TEST_P(SharedLinkTest, PathThatGetsLongerDuringTransfersShedsFewReads) {
  link_.run_traffic({.read_load = 0.3, .has_transfers = true}, 5s);
  const Outcome outcome =
      link_.run_traffic({.read_load = 0.3, .has_transfers = true, .added_delay = 5ms}, 20s);
  EXPECT_LT(outcome.shed_share, 0.005);
  EXPECT_GT(outcome.transfer_load, 0.4);
}

TEST_P(SharedLinkTest, PathThatGetsLongerAfterAnOverloadEndsTheShedding) {
  link_.run_traffic({.read_load = 1.5}, 3s);
  EXPECT_LT(measure_steady_state({.read_load = 0.3, .added_delay = 5ms}).shed_share, 0.001);
}

INSTANTIATE_TEST_SUITE_P(BorrowerCounts, SharedLinkTest, testing::Values(1, 8, 32, 64, 400));

TEST(LongReadTimeoutTest, TransfersFillALinkWithinASecond) {
  Traffic traffic{.read_load = 0.01, .added_delay = 2ms};
  SharedLink link(1, kLinkBytesPerSecond, 0, traffic);
  link.get_settings().read_timeout = 20s;
  traffic.has_transfers = true;
  EXPECT_GT(link.run_traffic(traffic, 1s).transfer_load, 0.7);
}

// Known issue: jitter of 60 times the base round trip passes for a queue until the base has expired.
TEST(SuddenJitterTest, ShedsFewReads) {
  SharedLink link(1);
  const Traffic traffic{
      .read_load = 0.1, .has_transfers = true, .mean_jitter = 6ms, .jitter = Jitter::kExponential};
  const double shed_share = link.run_traffic(traffic, 20s).shed_share;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(shed_share, 0.005), "shed_share");
}

TEST(SlowLinkTest, TransfersUseALinkOf8To32Megabits) {
  for (const double bytes_per_second : {1e6, 2e6, 4e6}) {
    for (const double burst_bytes : {0, 32'768, 262'144}) {
      SharedLink link(1, bytes_per_second, burst_bytes);
      link.run_traffic({.read_load = 0.1}, 5s);
      const Outcome outcome = link.run_traffic({.read_load = 0.05, .has_transfers = true}, 20s);
      EXPECT_GT(outcome.transfer_load, 0.4) << bytes_per_second << " B/s, burst " << burst_bytes;
      EXPECT_LT(outcome.shed_share, 0.005) << bytes_per_second << " B/s, burst " << burst_bytes;
    }
  }
}

// A loader that waits 200 ms for an upload evicts items.
TEST(SlowLinkTest, TransfersContinueAfterTheirOwnWindowHasCausedADeepQueue) {
  for (const double rate_divisor : {10, 20}) {
    SharedLink link(1);
    const Traffic traffic{.read_load = 0.05, .has_transfers = true};
    link.run_traffic(traffic, 1s);
    link.set_rate(kLinkBytesPerSecond / rate_divisor);
    Outcome outcome = link.run_traffic(traffic, 1s);
    EXPECT_GT(outcome.transfer_load, 0.6) << rate_divisor;
    EXPECT_LT(link.run_traffic(traffic, 1s).get_p99(), 10ms) << rate_divisor;
  }
}

// The lenders of one borrower can share its link, as borrowers do.
TEST(SlowLinkTest, UrgentTransfersResumeAsSoonAsAnOverloadHasEnded) {
  for (const size_t controller_count : {1, 8}) {
    SharedLink link(controller_count, 12.5e6, 32'768);
    link.set_urgent_transfers();
    link.run_traffic({.read_load = 2, .has_transfers = true}, 500ms);
    const Traffic traffic{.read_load = 0.4, .has_transfers = true};
    link.run_traffic(traffic, 100ms);
    EXPECT_GT(link.run_traffic(traffic, 200ms).transfer_load, 0.4) << controller_count;
  }
}

TEST(TransferPacerTest, UrgentTransfersSkipTheSlowGrowthOnALinkThatHasStayedIdle) {
  TransferPacer pacer;
  const auto record_reply = [&](Duration time, Duration delay) {
    const DelaySample sample{.send_time = kStart + time - delay,
                             .arrival_time = kStart + time + kBaseRoundTrip,
                             .base_round_trip = kBaseRoundTrip,
                             .queueing_delay = delay,
                             .delay_target = 500us};
    pacer.record_sample(sample, 2048);
    pacer.resume_transfers(sample);
  };
  pacer.stop_transfers(kStart);
  record_reply(250ms, 5ms);
  record_reply(300ms, 0ms);
  EXPECT_TRUE(pacer.is_congested());
  record_reply(360ms, 0ms);
  EXPECT_FALSE(pacer.is_congested());
}

TEST(SlowLinkTest, TransfersContinueAfterTheirFirstWindow) {
  for (const double bytes_per_second : {2e6, 2.5e6, 4e6}) {
    for (const double burst_bytes : {0, 4000, 32'768}) {
      SharedLink link(1, bytes_per_second, burst_bytes);
      link.run_traffic({.read_load = 0.1}, 5s);
      EXPECT_GT(link.run_traffic({.read_load = 0.05, .has_transfers = true}, 1s).transfer_load, 0.6)
          << bytes_per_second << " B/s, burst " << burst_bytes;
    }
  }
}

// Known issue: the time to send one chunk exceeds the delay target, until the base round trip has expired.
TEST(SlowLinkTest, TransfersContinueAfterTheRateHasFallenTo16Megabits) {
  SharedLink link(1);
  const Traffic traffic{.read_load = 0.05, .has_transfers = true};
  link.run_traffic(traffic, 1s);
  link.set_rate(2e6);
  const double transfer_load = link.run_traffic(traffic, 5s).transfer_load;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(transfer_load, 0.6), "transfer_load");
}

class LinkControllerTest : public testing::Test {
 protected:
  void record_silences(Duration silence, Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms)
      controller_.record_progress(silence, now_);
  }

  TimePoint now_ = kStart;
  Lender lender_{1, ""};
  PageIoSettings settings_;
  std::vector<LenderEvent> events_;
  LinkController controller_{lender_, settings_, [this](LenderEvent event) { events_.push_back(event); }};
};

TEST_F(LinkControllerTest, DeadlineIsShortOnlyAfterManyFastReplies) {
  record_silences(100us, 100ms);
  EXPECT_EQ(controller_.get_read_deadline(), 50ms);
  record_silences(100us, 2s);
  EXPECT_LT(controller_.get_read_deadline(), 10ms);
}

TEST_F(LinkControllerTest, DeadlineCoversTheRecentStallsOfABusyLenderButNotAFault) {
  record_silences(100us, 2s);
  controller_.record_progress(3s, now_);
  EXPECT_LT(controller_.get_read_deadline(), 10ms);
  controller_.record_progress(15ms, now_);
  record_silences(100us, 25s);
  EXPECT_GT(controller_.get_read_deadline(), 20ms);
  record_silences(100us, 40s);
  EXPECT_LT(controller_.get_read_deadline(), 10ms);
}

TEST_F(LinkControllerTest, TheBacklogCoversTheInjectedLatency) {
  controller_.record_read({now_, now_ + kBaseRoundTrip});
  const size_t byte_count = controller_.get_max_backlog_bytes();
  ASSERT_GT(byte_count, 0);
  settings_.injected_latency = 9 * kBaseRoundTrip;
  EXPECT_EQ(controller_.get_max_backlog_bytes(), 10 * byte_count);
}

TEST_F(LinkControllerTest, OneLargeBatchIsNoFullLink) {
  for (int count = 0; count < 100; ++count) controller_.record_read({now_, now_ + kBaseRoundTrip});
  for (Duration delay = 1ms; delay < 500ms; delay += 1ms) {
    controller_.record_read({now_ + 1ms, now_ + 1ms + delay});
    ASSERT_TRUE(controller_.admits_reads(now_ + 1ms + delay));
  }
}

TEST_F(LinkControllerTest, LenderIsSlowIfLongSuspicionsRepeat) {
  for (int count = 0; count < 10; ++count) controller_.record_suspicion(3s, now_ += 100s);
  EXPECT_TRUE(events_.empty());
  controller_.record_suspicion(3s, now_ += 10s);
  EXPECT_EQ(events_, std::vector{LenderEvent::kSlow});
}

TEST_F(LinkControllerTest, LenderIsSlowIfOutagesTakeMuchOfTheTime) {
  for (int count = 0; count < 1000; ++count) {
    now_ += 1s;
    for (int worker = 0; worker < 16; ++worker) controller_.record_outage(20ms, now_);
  }
  EXPECT_TRUE(events_.empty());
  for (int count = 0; count < 30; ++count) controller_.record_outage(20ms, now_ += 100ms);
  EXPECT_EQ(events_, std::vector{LenderEvent::kSlow});
}

}  // namespace
}  // namespace memtide
