// The production TransferScheduler and TransferQueue over simulated links, in virtual time.
#include "tools/sim/end_to_end/transfer_model.h"

#include <gtest/gtest.h>

#include <deque>

#include "transport/flow_control/transfer_queue.h"

namespace memtide::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kPageBytes = 256 * kKiB;
constexpr uint64_t kLinkBytesPerSecond = 125'000'000;
constexpr size_t kLenderCount = 3;
constexpr Incarnation kBorrower = 100;

// A borrower that uploads whenever a lender has capacity, and repeats a failed upload at another.
class TransferModelTest : public testing::Test {
 protected:
  struct Server {
    Server(TransferModelTest& test, size_t index)
        : machine(test.events_, test.network_, index, std::nullopt), fence(test.arena_) {}

    Machine machine;
    PageFence fence;
  };

  struct Peer : Server {
    Peer(TransferModelTest& test, size_t index)
        : Server(test, index),
          lender(std::make_shared<Lender>(index, "")),
          link({kBorrower, test.borrower_.machine, test.borrower_.fence}, {index, machine, fence}, lender,
               test.settings_, [&test](LenderEvent) { test.transfer_.notify_waiters(); }) {
      lender->set_lease_deadline(TimePoint::max());
      fence.grant_page({kBorrower, 0, 1});
    }

    std::shared_ptr<Lender> lender;
    PageLink link;
    uint64_t uploaded_bytes = 0;
    int failure_count = 0;
  };

  struct Upload {
    TransferBuffer buffer;
    TimePoint start_time;
  };

  TransferModelTest() {
    while (peers_.size() < kLenderCount) peers_.emplace_back(*this, peers_.size());
    start_uploads();
    run_uploads(1s);
  }

  // Returns the share of the borrower's link that the uploads to all lenders have used.
  double run_uploads(Duration duration) {
    for (Peer& peer : peers_) peer.uploaded_bytes = 0;
    longest_upload_ = {};
    events_.run_for(duration);
    double byte_count = 0;
    for (const Peer& peer : peers_) byte_count += static_cast<double>(peer.uploaded_bytes);
    return byte_count / kLinkBytesPerSecond / to_seconds(duration);
  }

  void start_uploads() {
    for (Peer& peer : peers_) {
      while (transfer_.has_capacity(*peer.lender, events_.get_time())) {
        if (pending_uploads_.empty()) {
          TransferBuffer buffer = transfer_.try_reserve_buffer(kPageBytes);
          if (!buffer) break;
          pending_uploads_.push_back({std::move(buffer), events_.get_time()});
        }
        start_upload(peer, pending_uploads_.front());
        pending_uploads_.pop_front();
      }
    }
    transfer_.wait_for_capacity([this] { events_.schedule_after({}, [this] { start_uploads(); }); });
  }

  void start_upload(Peer& peer, const Upload& upload) {
    transfer_.start_write(
        {{peer.lender, 0, 1}, 0, kPageBytes}, upload.buffer, [this, &peer, upload](bool has_succeeded) {
          if (has_succeeded) {
            peer.uploaded_bytes += kPageBytes;
            longest_upload_ = std::max(longest_upload_, events_.get_time() - upload.start_time);
          } else {
            ++peer.failure_count;
            pending_uploads_.push_back(upload);
          }
        });
  }

  LenderState get_state(size_t index) const { return peers_[index].lender->get_state(events_.get_time()); }

  EventQueue events_;
  NetworkModel network_{events_,
                        {.round_trip = 500us, .bytes_per_second = kLinkBytesPerSecond},
                        bench::PauseSchedules(kLenderCount + 1)};
  PageArena arena_{kPageBytes, 1};
  PageIoSettings settings_;
  Server borrower_{*this, kLenderCount};
  std::deque<Peer> peers_;
  TransferModel transfer_{
      [this](Lender& lender) -> PageLink& { return peers_[lender.get_incarnation()].link; }, settings_,
      kPageBytes};
  std::deque<Upload> pending_uploads_;
  Duration longest_upload_{};  // With its repetitions.
};

TEST_F(TransferModelTest, LinksThatShareTheBorrowersQueueAllGetAPart) {
  EXPECT_GT(run_uploads(2s), 0.9);
  for (const Peer& peer : peers_) EXPECT_GT(peer.uploaded_bytes, 2 * kLinkBytesPerSecond / 20);
}

TEST_F(TransferModelTest, AStoppedLenderDelaysOnlyItsOwnUploadsAndThoseBriefly) {
  const double usual_share = run_uploads(500ms);
  ASSERT_GT(usual_share, 0.8);
  peers_[0].machine.stop_process(3s);
  EXPECT_GT(run_uploads(200ms), 0.9 * usual_share);
  EXPECT_GT(peers_[0].failure_count, 0);
  EXPECT_LT(longest_upload_, 150ms);
  EXPECT_EQ(get_state(0), LenderState::kUnavailable);
  EXPECT_EQ(peers_[0].lender->get_transfer_backlog().byte_count, 0);
  EXPECT_FALSE(peers_[0].lender->is_suspect());

  EXPECT_GT(run_uploads(2700ms), 0.95 * usual_share);
  EXPECT_TRUE(peers_[0].lender->is_suspect());
  run_uploads(500ms);
  EXPECT_EQ(get_state(0), LenderState::kAvailable);
  EXPECT_GT(peers_[0].uploaded_bytes, 0);
  EXPECT_EQ(peers_[1].failure_count + peers_[2].failure_count, 0);
}

TEST_F(TransferModelTest, ALenderThatOftenPausesTakesLessAndStopsFailingItsUploads) {
  for (int count = 0; count < 20; ++count) {
    peers_[0].machine.stop_process(90ms);
    events_.run_for(100ms);
  }
  const int failure_count = peers_[0].failure_count;
  for (int count = 0; count < 10; ++count)
    events_.schedule_after(count * 100ms, [this] { peers_[0].machine.stop_process(90ms); });
  EXPECT_GT(run_uploads(1s), 0.8);
  EXPECT_GT(peers_[0].uploaded_bytes, 0);
  EXPECT_LT(3 * peers_[0].uploaded_bytes, peers_[1].uploaded_bytes);
  EXPECT_LT(peers_[0].failure_count - failure_count, 5);
}

// As a connection does that repeats its handshake under a new cluster key.
TEST_F(TransferModelTest, AStallInALaterHandshakeEndsWithIt) {
  struct IdleConnection final : TransferQueue::Connection {
    bool is_connected() const override { return has_handshake_ended; }
    void send_chunk(bool /*is_write*/, std::span<const TransferPiece> /*pieces*/) override { ADD_FAILURE(); }
    void poll_replies() override {}
    void detach_buffers() override {}
    void handle_timeout() override { ADD_FAILURE(); }
    void complete_transfer(PageTransfer::Callback /*on_complete*/, bool has_succeeded) override {
      EXPECT_FALSE(has_succeeded);
    }

    bool has_handshake_ended = true;
  } connection;
  TransferQueue queue(transfer_, *peers_[0].lender, peers_[0].link.get_controller(), connection);
  TimePoint now = events_.get_time();
  queue.run_step(now);
  connection.has_handshake_ended = false;
  queue.add_transfer({.pieces = {{.length = 1}}});
  for (TimePoint time = now; time != TimePoint::max(); time = queue.run_step(now)) now = time;
  ASSERT_EQ(get_state(0), LenderState::kUnavailable);
  connection.has_handshake_ended = true;
  queue.run_step(now);
  EXPECT_EQ(get_state(0), LenderState::kAvailable);
}

TEST_F(TransferModelTest, APauseOfTheBorrowerFailsNoUpload) {
  borrower_.machine.stop_process(3s);
  for (Peer& peer : peers_) peer.machine.stop_process(3s + 20ms);
  run_uploads(3500ms);
  for (const Peer& peer : peers_) {
    EXPECT_EQ(peer.failure_count, 0);
    EXPECT_GT(peer.uploaded_bytes, 0);
  }
}

TEST_F(TransferModelTest, MaxBandwidthLimitsTheSumOfAllLinksAndFailsNoUpload) {
  settings_.max_bandwidth = kLinkBytesPerSecond / 100;
  run_uploads(1s);
  EXPECT_NEAR(run_uploads(20s), 0.01, 0.001);
  for (const Peer& peer : peers_) {
    EXPECT_EQ(peer.failure_count, 0);
    EXPECT_TRUE(peer.lender->is_throttled(events_.get_time()));
  }
}

}  // namespace
}  // namespace memtide::sim
