// Hands connections from one endpoint to another in one process, while remote reads wait at a gate.
#include <gtest/gtest-spi.h>
#include <unistd.h>

#include "tests/frontend/endpoint_fixture.h"
#include "tests/frontend/tcp_client.h"
#include "tests/support/wait_until.h"

namespace memtide {
namespace {

class HeldEndpointTest : public EndpointTest {
 protected:
  HeldEndpointTest() {
    store_remote_item();
    for (const TcpClient* client : {&first_, &second_}) EXPECT_EQ(client->send_request("mn\r\n"), "MN\r\n");
  }

  // The next requests of `client` wait until the gate opens.
  void suspend_client(const TcpClient& client) {
    gate_.is_open = false;
    const int started_count = gate_.started_count;
    client.send_bytes("mg remote v\r\n");
    EXPECT_TRUE(wait_until([&] { return gate_.started_count > started_count; }));
  }

  bool wait_for_pending_writes(uint64_t write_count) const {
    return wait_until([&] { return endpoint_->get_counters().pending_writes == write_count; });
  }

  void set_held(bool is_held) {
    const auto pause = frontend_.pause_threads();
    endpoint_->set_held(is_held);
  }

  size_t count_busy_connections() {
    const auto pause = frontend_.pause_threads();
    return endpoint_->poll_hold().busy_count;
  }

  // The new endpoint is held.
  void replace_endpoint() {
    auto pause = frontend_.pause_threads();
    ASSERT_EQ(endpoint_->poll_hold().busy_count, 0);
    SavedEndpoint saved = endpoint_->save_connections();
    for (SavedConnection& connection : saved.connections) connection.descriptor = dup(connection.descriptor);
    pause.reset();
    gate_.is_open = true;
    endpoint_.reset();
    endpoint_ = frontend_.open_endpoint(config_, share_cache(harness_));
    pause = frontend_.pause_threads();
    endpoint_->restore_connections(saved);
  }

  void hand_over_registered_writes() {
    {
      const auto pause = frontend_.pause_threads();
      endpoint_->set_held(true);
      endpoint_->allow_saved_writes();
    }
    ASSERT_TRUE(wait_until([&] { return count_busy_connections() == 0; }));
    replace_endpoint();
  }

  const TcpClient first_{port_};
  const TcpClient second_{port_};
};

TEST_F(HeldEndpointTest, ARequestThatAwaitsALenderIsExecutedAgain) {
  suspend_client(first_);
  set_held(true);
  replace_endpoint();
  set_held(false);
  EXPECT_EQ(first_.receive_until("r\r\n"), "VA 1\r\nr\r\n");
}

TEST_F(HeldEndpointTest, AMoveFinishesALargeValueAndStartsNoOther) {
  const TcpClient reader(large_port_);
  reader.send_bytes(make_large_retrieval(100));
  const auto is_sending_chain = [&] {
    const auto pause = frontend_.pause_threads();
    large_endpoint_->set_held(true);
    const SavedEndpoint saved = large_endpoint_->save_connections();
    const bool has_download = !saved.connections.empty() && saved.connections[0].session.download;
    large_endpoint_->set_held(has_download);
    return has_download;
  };
  ASSERT_TRUE(wait_until(is_sending_chain));
  const auto count_hits = [&] { return large_harness_.get_cache().get_counters()[Counter::kGetHits]; };
  const uint64_t hit_count = count_hits();
  size_t received_bytes = 0;
  while (received_bytes < hit_count * 500'000) received_bytes += reader.receive_until("v\r\n").size();
  EXPECT_EQ(count_hits(), hit_count);
}

// Without allow_saved_writes, only the old endpoint knows their order.
TEST_F(HeldEndpointTest, RegisteredWritesFinishBeforeTheHandover) {
  suspend_client(first_);
  first_.send_bytes("ms k 3\r\nold\r\n");
  ASSERT_TRUE(wait_for_pending_writes(1));
  second_.send_bytes("md k\r\n");
  ASSERT_TRUE(wait_for_pending_writes(2));
  set_held(true);
  EXPECT_EQ(count_busy_connections(), 2);
  gate_.is_open = true;
  ASSERT_TRUE(wait_until([&] { return count_busy_connections() == 0; }));
  replace_endpoint();
  set_held(false);
  EXPECT_EQ(first_.receive_until("HD\r\n"), "VA 1\r\nr\r\nHD\r\n");
  EXPECT_EQ(second_.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "HD\r\nEN\r\nMN\r\n");
}

TEST_F(HeldEndpointTest, ADelayedLoaderDoesNotPreventTheHandover) {
  suspend_client(first_);
  first_.send_bytes("ms k 1 q\r\nv\r\nms k 1 MA q\r\nw\r\n");
  ASSERT_TRUE(wait_for_pending_writes(2));
  hand_over_registered_writes();
  EXPECT_EQ(endpoint_->get_counters().pending_writes, 2);
  set_held(false);
  EXPECT_EQ(first_.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "VA 1\r\nr\r\nVA 2\r\nvw\r\nMN\r\n");
  EXPECT_TRUE(wait_for_pending_writes(0));
}

// Expected to fail: forwarded connections cannot keep their registered writes, and a loader always has some.
TEST_F(HeldEndpointTest, ADelayedLoaderDoesNotPreventAMove) {
  suspend_client(first_);
  first_.send_bytes("ms k 1 q\r\nv\r\n");
  ASSERT_TRUE(wait_for_pending_writes(1));
  set_held(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_busy_connections(), 0), "count_busy_connections");
  gate_.is_open = true;
  set_held(false);
  EXPECT_EQ(first_.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "VA 1\r\nr\r\nVA 1\r\nv\r\nMN\r\n");
}

TEST_F(HeldEndpointTest, SavedWritesKeepTheirOrder) {
  suspend_client(first_);
  first_.send_bytes("ms k 3\r\nold\r\n");
  ASSERT_TRUE(wait_for_pending_writes(1));
  second_.send_bytes("md k\r\n");
  ASSERT_TRUE(wait_for_pending_writes(2));
  hand_over_registered_writes();
  set_held(false);
  EXPECT_EQ(first_.receive_until("HD\r\n"), "VA 1\r\nr\r\nHD\r\n");
  EXPECT_EQ(second_.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "HD\r\nEN\r\nMN\r\n");
}

TEST_F(HeldEndpointTest, AWriteThatIsAbandonedInThePausePrecedesItsRetry) {
  set_held(true);
  first_.send_bytes("ms k 3\r\nold\r\n");
  first_.shut_down_sending();
  ASSERT_TRUE(first_.wait_until_acknowledged());
  second_.send_bytes("ms k 3\r\nnew\r\n");
  ASSERT_TRUE(second_.wait_until_acknowledged());
  replace_endpoint();
  EXPECT_EQ(endpoint_->get_counters().bytes_read, 0);
  set_held(false);
  first_.receive_until_closed();
  EXPECT_EQ(second_.send_request("mg k v\r\nmn\r\n", "MN\r\n"), "HD\r\nVA 3\r\nnew\r\nMN\r\n");
}

TEST_F(HeldEndpointTest, ARefusalResumesOpenAndQueuedConnections) {
  set_held(true);
  const TcpClient queued(port_);
  for (const TcpClient* client : {&first_, &queued}) client->send_bytes("mn\r\n");
  ASSERT_TRUE(first_.wait_until_acknowledged());
  EXPECT_EQ(count_busy_connections(), 0);
  EXPECT_EQ(endpoint_->get_counters().bytes_read, 8);
  set_held(false);
  for (const TcpClient* client : {&first_, &queued}) EXPECT_EQ(client->receive_until("\r\n"), "MN\r\n");
}

}  // namespace
}  // namespace memtide
