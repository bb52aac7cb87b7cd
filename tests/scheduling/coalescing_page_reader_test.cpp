// When a worker's remote reads start. The reader's clock is virtual, and its timer fires only in run_timer.
#include "frontend/connection/coalescing_page_reader.h"

#include <gtest/gtest.h>

#include <array>
#include <utility>

namespace memtide {
namespace {

using namespace std::chrono_literals;

struct StartedBatch {
  std::span<PageRead> reads;
  std::function<void()> on_complete;
};

class RecordingReader final : public PageReader {
 public:
  explicit RecordingReader(std::vector<StartedBatch>& batches) : batches_(batches) {}
  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override {
    batches_.push_back({reads, std::move(on_complete)});
  }

 private:
  std::vector<StartedBatch>& batches_;
};

class CoalescingPageReaderTest : public testing::Test {
 protected:
  void start_read(size_t index = 0) {
    reader_.start_reads({&reads_.at(index), 1}, [this] { ++completed_count_; });
  }
  void complete_reads() {
    for (const StartedBatch& batch : std::exchange(started_batches_, {})) batch.on_complete();
  }
  void run_sequential_reads(int count, Duration round_trip) {
    for (int index = 0; index < count; ++index) {
      start_read();
      ASSERT_EQ(started_batches_.size(), 1) << "a client that waits for each reply is not delayed";
      now_ += round_trip;
      complete_reads();
    }
  }
  void run_timer() { context_.run(); }

  TimePoint now_{1h};
  std::array<PageRead, 4> reads_{};
  std::vector<StartedBatch> started_batches_;
  int completed_count_ = 0;

 private:
  boost::asio::io_context context_;
  CoalescingPageReader reader_{context_, std::make_unique<RecordingReader>(started_batches_),
                               [this] { return now_; }};
};

TEST_F(CoalescingPageReaderTest, ReadsWithinAQuarterOfTheRoundTripStartTogetherInOrder) {
  run_sequential_reads(100, 4ms);
  for (size_t index = 0; index < reads_.size(); ++index, now_ += 300us) start_read(index);
  EXPECT_EQ(started_batches_.size(), 1);
  run_timer();
  ASSERT_EQ(started_batches_.size(), reads_.size());
  for (size_t index = 0; index < reads_.size(); ++index)
    EXPECT_EQ(started_batches_[index].reads.data(), &reads_.at(index));
  complete_reads();
  EXPECT_EQ(completed_count_, 104);
}

TEST_F(CoalescingPageReaderTest, NoReadWaitsOnAFastNetwork) {
  run_sequential_reads(100, 900us);
  for (size_t index = 0; index < reads_.size(); ++index) start_read(index);
  EXPECT_EQ(started_batches_.size(), reads_.size());
}

TEST_F(CoalescingPageReaderTest, NoReadWaitsSoonAfterAnOutageOnAFastNetwork) {
  run_sequential_reads(100, 100us);
  run_sequential_reads(1, 1s);
  run_sequential_reads(1, 1ms);
  now_ += 1ms;
  run_sequential_reads(4, 300us);
  for (size_t index = 0; index < reads_.size(); ++index) start_read(index);
  EXPECT_EQ(started_batches_.size(), reads_.size());
}

TEST_F(CoalescingPageReaderTest, TheIntervalIsAtMostTwoMilliseconds) {
  run_sequential_reads(100, 40ms);
  start_read();
  now_ += 2ms;
  start_read();
  EXPECT_EQ(started_batches_.size(), 2);
}

}  // namespace
}  // namespace memtide
