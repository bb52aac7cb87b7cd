// The emulated link and the pausing host, in virtual time.
#include "tools/bench/link/link_model.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace memtide::bench {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr TimePoint kStart{1h};
constexpr size_t kPacketBytes = 1000;
// A packet takes 1 ms.
constexpr Link kSlowLink{.round_trip = 10ms, .bytes_per_second = 1'000'000};

class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(const Link& link, const PauseSchedules& schedules = PauseSchedules(4))
      : model_(link, schedules), arrival_times_(schedules.size()) {}

  // Each packet starts with its sequence number.
  void send_packets(size_t source_index, size_t destination_index, size_t count = 1) {
    for (size_t index = 0; index < count; ++index) {
      model_.send_packet(source_index,
                         {destination_index, fmt::format("{:<{}}", sent_count_++, kPacketBytes)}, now_);
    }
  }

  void run_until(Duration end) {
    while (model_.get_next_event_time() <= kStart + end) {
      now_ = std::max(now_, model_.get_next_event_time());
      while (const std::optional<Packet> packet = model_.receive_packet(now_)) {
        arrival_times_[packet->destination_index].push_back(now_ - kStart);
        sequence_numbers_.push_back(std::stoul(packet->bytes));
      }
    }
    now_ = kStart + end;
  }

  const std::vector<Duration>& get_arrival_times(size_t host_index) const {
    return arrival_times_[host_index];
  }
  const std::vector<size_t>& get_sequence_numbers() const { return sequence_numbers_; }

 private:
  LinkModel model_;
  TimePoint now_ = kStart;
  size_t sent_count_ = 0;
  std::vector<std::vector<Duration>> arrival_times_;
  std::vector<size_t> sequence_numbers_;
};

TEST(LinkModelTest, PacketsTakeTheirTransmissionTimeAndHalfTheRoundTrip) {
  SimulatedNetwork network(kSlowLink);
  network.send_packets(0, 1, 3);
  network.send_packets(1, 0, 2);
  network.run_until(1s);
  EXPECT_THAT(network.get_arrival_times(1), ElementsAre(6ms, 7ms, 8ms));
  EXPECT_THAT(network.get_arrival_times(0), ElementsAre(6ms, 7ms));
}

TEST(LinkModelTest, DestinationsShareTheRateOfTheSource) {
  SimulatedNetwork network(kSlowLink);
  for (const size_t destination_index : {1, 2, 1, 2}) network.send_packets(0, destination_index);
  network.run_until(1s);
  EXPECT_THAT(network.get_arrival_times(1), ElementsAre(6ms, 8ms));
  EXPECT_THAT(network.get_arrival_times(2), ElementsAre(7ms, 9ms));
}

TEST(LinkModelTest, SourcesShareTheRateOfTheDestination) {
  SimulatedNetwork network(kSlowLink);
  for (const size_t source_index : {1, 2, 3}) network.send_packets(source_index, 0);
  network.run_until(1s);
  EXPECT_THAT(network.get_arrival_times(0), ElementsAre(6ms, 7ms, 8ms));
}

TEST(LinkModelTest, QueueAtOneSourceDoesNotDelayAnother) {
  SimulatedNetwork network(kSlowLink);
  network.send_packets(0, 1, 50);
  network.send_packets(0, 2);
  network.send_packets(3, 2);
  network.run_until(1s);
  EXPECT_THAT(network.get_arrival_times(2), ElementsAre(6ms, 56ms));
}

TEST(LinkModelTest, FullQueueDropsPacketsUntilItDrains) {
  Link link = kSlowLink;
  link.max_queue_delay = 2ms;
  SimulatedNetwork network(link);
  network.send_packets(0, 1, 5);
  network.run_until(1ms);
  network.send_packets(0, 1, 2);
  network.run_until(1s);
  EXPECT_THAT(network.get_sequence_numbers(), ElementsAre(0, 1, 2, 5));
}

TEST(LinkModelTest, LateCallDoesNotLowerTheRate) {
  LinkModel model(kSlowLink, PauseSchedules(2));
  for (int index = 0; index < 50; ++index) model.send_packet(0, {1, std::string(kPacketBytes, 'x')}, kStart);
  size_t count = 0;
  while (model.receive_packet(kStart + 25ms)) ++count;
  EXPECT_EQ(count, 20);
}

TEST(LinkModelTest, JitterHasItsMeanAndItsTail) {
  constexpr size_t kCount = 10'000;
  Link link = kSlowLink;
  link.mean_jitter = 4ms;
  SimulatedNetwork network(link);
  double sum_ms = 0;
  size_t late_count = 0;
  for (size_t index = 0; index < kCount; ++index) {
    network.send_packets(0, 1);
    network.run_until((index + 1) * 1s);
    const Duration jitter = network.get_arrival_times(1).at(index) - index * 1s - 6ms;
    sum_ms += 1000 * to_seconds(jitter);
    late_count += static_cast<size_t>(jitter > 6ms);
  }
  EXPECT_NEAR(sum_ms / kCount, 2, 0.1);  // One direction has half of it.
  EXPECT_NEAR(static_cast<double>(late_count) / kCount, std::exp(-3), 0.01);
}

TEST(LinkModelTest, JitterKeepsTheOrderAndTheRate) {
  SimulatedNetwork network({.mean_jitter = 4ms, .bytes_per_second = 10'000'000, .max_queue_delay = 10s});
  network.send_packets(0, 1, 10'000);
  network.run_until(1020ms);
  EXPECT_EQ(network.get_sequence_numbers().size(), 10'000);
  EXPECT_TRUE(std::ranges::is_sorted(network.get_sequence_numbers()));
}

TEST(LinkModelTest, PausedHostReceivesItsPacketsWhenThePauseEnds) {
  PauseSchedules schedules(3);
  schedules[1].emplace(HostPauses{.time_share = 0.5, .mean_duration = 10s}, 1, kStart);
  const PauseInterval pause = PauseSchedule(*schedules[1]).find_next_pause(kStart);
  ASSERT_GT(pause.end - pause.start, 10ms);
  SimulatedNetwork network(kSlowLink, schedules);
  network.run_until(pause.start - kStart);
  for (const size_t destination_index : {1, 1, 2}) network.send_packets(0, destination_index);
  network.run_until(1h);
  EXPECT_THAT(network.get_arrival_times(1), ElementsAre(pause.end - kStart, pause.end - kStart));
  EXPECT_THAT(network.get_arrival_times(2), ElementsAre(pause.start - kStart + 8ms));
}

TEST(PauseScheduleTest, PausesHaveTheirShareAndMeanDuration) {
  constexpr int kCount = 20'000;
  PauseSchedule schedule({.time_share = 0.3, .mean_duration = 3ms}, 0, kStart);
  PauseInterval pause{kStart, kStart};
  double paused_seconds = 0;
  for (int index = 0; index < kCount; ++index) {
    pause = schedule.find_next_pause(pause.end);
    paused_seconds += to_seconds(pause.end - pause.start);
  }
  EXPECT_NEAR(paused_seconds / kCount, 0.003, 0.0001);
  EXPECT_NEAR(paused_seconds / to_seconds(pause.end - kStart), 0.3, 0.01);
}

// The relay and the thread that stops the process each have a copy.
TEST(PauseScheduleTest, CopiesAgreeHoweverOftenTheyAreAsked) {
  PauseSchedule schedule({.time_share = 0.3, .mean_duration = 3ms}, 0, kStart);
  PauseSchedule copy = schedule;
  for (TimePoint time = kStart; time < kStart + 1s; time += 100us) schedule.find_next_pause(time);
  EXPECT_EQ(schedule.find_next_pause(kStart + 1s).start, copy.find_next_pause(kStart + 1s).start);
}

}  // namespace
}  // namespace memtide::bench
