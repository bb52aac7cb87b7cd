// Interleavings of a connection's turn with its client and with other workers' polls.
#include "frontend/input_arrival.h"

#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <list>
#include <optional>

#include "frontend/round_trip_time.h"
#include "tests/frontend/tcp_client.h"
#include "tests/support/wait_until.h"

namespace memtide {
namespace {

class InputArrivalTest : public testing::Test {
 protected:
  InputArrivalTest() {
    fcntl(listeners_.front()->get_descriptor(), F_SETFL, O_NONBLOCK);
    monitor_.set_listeners(listeners_, [this](int descriptor, const IpAddress& peer) {
      EXPECT_TRUE(socket_.emplace(descriptor, peer, list_, count_, count_).join_monitor(monitor_));
    });
    EXPECT_TRUE(wait_until([this] { return monitor_.poll_sockets() > 0 && socket_.has_value(); }));
  }

  void deliver_bytes(size_t segment_count = 1) {
    for (size_t byte_count = 1; byte_count <= segment_count; ++byte_count) {
      client_.send_bytes("x");
      EXPECT_TRUE(wait_until([&] { return socket_->count_readable_bytes() == byte_count; }));
    }
  }

  // Returns the date of the bytes.
  PollNumber read_requests(size_t request_count) {
    std::array<char, 100> buffer{};
    const Arrival arrival = arrival_.begin_read(*socket_, false);
    arrival_.end_read(*socket_, socket_->receive_bytes(buffer).byte_count, true, {});
    arrival_.add_requests(request_count);
    return arrival.poll;
  }

  ArrivalMonitor monitor_;
  ConnectionList list_;
  std::atomic<uint32_t> count_{0};
  const ListeningSockets listeners_ = open_listening_sockets({"127.0.0.1", 0}).value();
  const TcpClient client_{listeners_.front()->get_address().port()};
  std::optional<ClientSocket> socket_;
  InputArrival arrival_;
};

TEST_F(InputArrivalTest, BytesThatPrecedeThePipelinesReplyKeepItsDate) {
  deliver_bytes(8);
  const PollNumber write_poll = monitor_.poll_sockets();
  EXPECT_EQ(read_requests(12), write_poll);
  deliver_bytes();
  arrival_.begin_reply(*socket_, 12);
  arrival_.end_turn(*socket_, kNoPoll, true);
  EXPECT_EQ(read_requests(1), write_poll);
}

TEST_F(InputArrivalTest, AnswerToAReplyIsLaterThanThePipeline) {
  deliver_bytes(8);
  const PollNumber write_poll = monitor_.poll_sockets();
  read_requests(12);
  arrival_.begin_reply(*socket_, 12);
  deliver_bytes();
  arrival_.end_turn(*socket_, kNoPoll, true);
  EXPECT_GT(read_requests(1), write_poll);
}

TEST_F(InputArrivalTest, BytesOfALaterTurnAreLaterThanThePipeline) {
  deliver_bytes(8);
  const PollNumber write_poll = monitor_.poll_sockets();
  read_requests(12);
  arrival_.end_turn(*socket_, write_poll, false);
  deliver_bytes();
  arrival_.end_turn(*socket_, kNoPoll, false);
  EXPECT_GT(read_requests(1), write_poll);
}

TEST_F(InputArrivalTest, PipelineOfOneSegmentHoldsNothingBack) {
  for (int index = 0; index < 8; ++index) {
    deliver_bytes();
    const PollNumber write_poll = monitor_.poll_sockets();
    read_requests(12);
    deliver_bytes();
    arrival_.end_turn(*socket_, kNoPoll, false);
    EXPECT_GT(read_requests(1), write_poll);
    arrival_.end_turn(*socket_, kNoPoll, false);
  }
}

TEST_F(InputArrivalTest, ReportOfReadBytesIsWithdrawnWhileTheirRequestWaits) {
  deliver_bytes();
  std::array<char, 100> buffer{};
  const PollNumber read_poll = arrival_.begin_read(*socket_, false).poll;
  monitor_.poll_sockets();
  arrival_.end_read(*socket_, socket_->receive_bytes(buffer).byte_count, true, {});
  arrival_.end_turn(*socket_, read_poll, false);
  const PollNumber write_poll = monitor_.poll_sockets();
  deliver_bytes();
  EXPECT_GT(read_requests(1), write_poll);
}

TEST_F(InputArrivalTest, PollThatReportsReadBytesDatesNoLaterOnes) {
  deliver_bytes();
  const PollNumber write_poll = monitor_.poll_sockets();
  read_requests(1);
  socket_->get_monitored_state().unread_poll = write_poll;  // As if the poll had recorded its event only now.
  deliver_bytes();
  arrival_.end_turn(*socket_, kNoPoll, true);
  EXPECT_GT(read_requests(1), write_poll);
}

TEST_F(InputArrivalTest, OnlyTheRestOfARequestAfterAStallExtendsTheBacklog) {
  const auto extends_backlog = [&](Duration queue_time, bool has_pending_request) {
    InputArrival arrival;
    arrival.begin_read(*socket_, false);
    arrival.end_read(*socket_, InputArrival::kMinBacklogBytes, true, queue_time);
    const TimePoint backlog_end = arrival.get_backlog_end(false);
    EXPECT_TRUE(wait_until([&] { return Clock::now() > backlog_end; }));
    arrival.begin_read(*socket_, has_pending_request);
    arrival.end_read(*socket_, 1448, true, {});
    return arrival.get_backlog_end(false) > backlog_end;
  };
  EXPECT_TRUE(extends_backlog(std::chrono::seconds(1), true));
  EXPECT_FALSE(extends_backlog(std::chrono::seconds(1), false));
  EXPECT_FALSE(extends_backlog({}, true));
}

TEST_F(InputArrivalTest, DateThatUnreadBytesInheritStaysPending) {
  for (const bool ends_turn_first : {true, false}) {
    const PollNumber backlog_poll = arrival_.begin_read(*socket_, false).poll;
    monitor_.poll_sockets();
    arrival_.end_read(*socket_, InputArrival::kMinBacklogBytes, true, {});
    if (ends_turn_first) arrival_.end_turn(*socket_, kNoPoll, false);
    deliver_bytes();
    const auto poll_until = [&](TimePoint end) {
      EXPECT_TRUE(wait_until([&] { return monitor_.poll_sockets() > 0 && monitor_.get_poll_time() > end; }));
    };
    constexpr Duration kScanTime = std::chrono::milliseconds(30);
    poll_until(arrival_.get_backlog_end(false));
    if (!ends_turn_first) arrival_.end_turn(*socket_, kNoPoll, false);
    poll_until(Clock::now() + kScanTime);
    EXPECT_LE(monitor_.get_oldest_pending_poll(), backlog_poll);
    EXPECT_EQ(read_requests(1), backlog_poll);
    arrival_.end_turn(*socket_, kNoPoll, false);
    poll_until(Clock::now() + kScanTime);
    poll_until(Clock::now() + kScanTime);
    EXPECT_GT(monitor_.get_oldest_pending_poll(), backlog_poll);
  }
}

// Expected to fail: n126. The client has awaited the reply, but the server cannot know that.
TEST_F(InputArrivalTest, RequestAfterALateReplyToALargeValueHasItsOwnDate) {
  InputArrival arrival;
  const PollNumber first_poll = arrival.begin_read(*socket_, false).poll;
  monitor_.poll_sockets();
  arrival.end_read(*socket_, InputArrival::kMinBacklogBytes, true, std::chrono::milliseconds(2));
  arrival.add_requests(1);
  arrival.begin_reply(*socket_, 1);
  arrival.end_turn(*socket_, kNoPoll, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(arrival.begin_read(*socket_, false).poll, first_poll), "first_poll");
}

TEST_F(InputArrivalTest, OnlyAPromptReplyToASingleRequestEndsABacklog) {
  struct Batch {
    size_t request_count = 1;
    Duration queue_time{};
    bool has_reply = true;
    bool has_unread_bytes = false;
  };
  const auto keeps_date = [&](const Batch& batch) {
    InputArrival arrival;
    const PollNumber poll = arrival.begin_read(*socket_, false).poll;
    monitor_.poll_sockets();
    arrival.end_read(*socket_, InputArrival::kMinBacklogBytes, true, batch.queue_time);
    arrival.add_requests(batch.request_count);
    if (batch.has_unread_bytes) deliver_bytes();
    if (batch.has_reply) arrival.begin_reply(*socket_, batch.request_count);
    arrival.end_turn(*socket_, kNoPoll, batch.has_reply);
    return arrival.begin_read(*socket_, false).poll == poll;
  };
  EXPECT_FALSE(keeps_date({}));
  EXPECT_TRUE(keeps_date({.request_count = 2}));
  EXPECT_TRUE(keeps_date({.queue_time = std::chrono::milliseconds(2)}));
  EXPECT_TRUE(keeps_date({.has_reply = false}));
  EXPECT_TRUE(keeps_date({.has_unread_bytes = true}));
}

// A poll accepts 32 connections, so the first two leave some in the backlog.
TEST_F(InputArrivalTest, QueuedConnectionIsDatedByTheFirstPollAfterItsArrival) {
  std::list<ClientSocket> sockets;
  monitor_.set_listeners(listeners_, [&](int descriptor, const IpAddress& peer) {
    EXPECT_TRUE(sockets.emplace_back(descriptor, peer, list_, count_, count_).join_monitor(monitor_));
  });
  std::list<TcpClient> clients;
  const auto connect_clients = [&](size_t client_count) {
    for (size_t index = 0; index < client_count; ++index)
      clients.emplace_back(listeners_.front()->get_address().port()).send_bytes("x");
    EXPECT_TRUE(wait_until([&] {
      return count_queued_connections(listeners_.front()->get_descriptor()) ==
             clients.size() - sockets.size();
    }));
  };
  connect_clients(70);
  const PollNumber first_poll = monitor_.poll_sockets();
  connect_clients(1);
  const PollNumber second_poll = monitor_.poll_sockets();
  monitor_.poll_sockets();
  ASSERT_EQ(sockets.size(), clients.size());
  for (ClientSocket& socket : sockets)
    EXPECT_EQ(socket.get_monitored_state().unread_poll,
              &socket == &sockets.back() ? second_poll : first_poll);
}

class StallRecoveryTest : public InputArrivalTest {
 protected:
  void read_stalled_backlog() {
    arrival_.begin_read(*socket_, false);
    arrival_.end_read(*socket_, InputArrival::kMinBacklogBytes, true, std::chrono::seconds(1));
    arrival_.add_requests(1);
    arrival_.end_turn(*socket_, kNoPoll, true);
  }

  // Reads `request_count` requests in two packets, the first of which ends within a request. Returns true if
  // they pass their date on to the next bytes.
  bool read_split_batch(size_t request_count, bool has_reply = true) {
    const TimePoint backlog_end = arrival_.get_backlog_end(false);
    const PollNumber poll = arrival_.begin_read(*socket_, false).poll;
    arrival_.end_read(*socket_, 1448, true, {});
    arrival_.end_turn(*socket_, poll, false);
    arrival_.begin_read(*socket_, true);
    arrival_.end_read(*socket_, 1448, true, {});
    arrival_.add_requests(request_count);
    arrival_.end_turn(*socket_, kNoPoll, has_reply);
    return arrival_.get_backlog_end(false) > backlog_end;
  }
};

// No poll runs in these tests, so time alone does not end the recovery.
TEST_F(StallRecoveryTest, SplitRequestsStopExtendingTheBacklog) {
  for (const bool has_reply : {true, false}) {
    read_stalled_backlog();
    EXPECT_TRUE(read_split_batch(2, has_reply));
    EXPECT_TRUE(read_split_batch(2, has_reply));
    for (int index = 0; index < 10; ++index) EXPECT_FALSE(read_split_batch(2, has_reply));
  }
}

TEST_F(StallRecoveryTest, PacketsThatEndWithOneOfManyRequestsExtendTheBacklog) {
  read_stalled_backlog();
  for (int index = 0; index < 10; ++index) EXPECT_TRUE(read_split_batch(30));
}

TEST_F(StallRecoveryTest, PacketsOfADiscardedValueExtendTheBacklog) {
  read_stalled_backlog();
  for (int index = 0; index < 10; ++index) EXPECT_TRUE(read_split_batch(0));
}

}  // namespace
}  // namespace memtide
