// The frontend on real sockets: admission, reloads, backpressure and isolation.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <deque>
#include <future>
#include <thread>

#include "tests/frontend/endpoint_fixture.h"
#include "tests/frontend/tcp_client.h"
#include "tests/support/accept_faults.h"
#include "tests/support/wait_until.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;
using testing::HasSubstr;

// Without its line end. Each key takes 200 bytes of it.
std::string make_long_line(int key_count, int key_step = 1) {
  std::string line = "get";
  for (int index = 0; index < key_count; ++index) line += fmt::format(" {:0199}", index * key_step);
  return line;
}

// Returns a copy of the descriptor that this process has accepted on `port`, or -1.
int duplicate_accepted_socket(uint16_t port) {
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    sockaddr_in6 address{};  // The port has the same offset in both families.
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t address_bytes = sizeof(address);
    if (getsockname(descriptor, generic_address, &address_bytes) == 0 && ntohs(address.sin6_port) == port &&
        getpeername(descriptor, generic_address, &address_bytes) == 0)
      return dup(descriptor);
  }
  return -1;
}

// The copy stands for another thread's system call. AddressSanitizer reports an event for the freed
// connection.
TEST_F(EndpointTest, SocketThatOutlivesItsConnectionCausesNoEvent) {
  const TcpClient client(port_);
  ASSERT_EQ(client.send_request("mn\r\n"), "MN\r\n");
  const int copy = duplicate_accepted_socket(port_);
  ASSERT_GE(copy, 0);
  client.send_bytes("quit\r\n");
  ASSERT_TRUE(wait_until([&] { return endpoint_->get_counters().open_connections == 0; }));
  client.send_bytes("mn\r\n");
  EXPECT_TRUE(client.wait_until_acknowledged());
  EXPECT_EQ(TcpClient(port_).send_request("mn\r\n"), "MN\r\n");
  close(copy);
}

TEST_F(EndpointTest, DestructionEndsTheWaitOfAParkedConnection) {
  const TcpClient client(port_);
  // No maintenance frees space in this cache, so one of the sets is parked.
  for (int index = 0; !harness_.get_cache().has_stalled_writer(); ++index) {
    const uint64_t written_bytes = endpoint_->get_counters().bytes_written;
    client.send_bytes(fmt::format("set key{} 0 0 900\r\n{:900}\r\n", index, ""));
    ASSERT_TRUE(wait_until([&] {
      return endpoint_->get_counters().bytes_written > written_bytes ||
             harness_.get_cache().has_stalled_writer();
    }));
  }
  auto destruction = std::async(std::launch::async, [this] { endpoint_.reset(); });
  EXPECT_EQ(destruction.wait_for(std::chrono::seconds(30)), std::future_status::ready);
  harness_.finish_maintenance();
}

TEST_F(EndpointTest, FlushAffectsOneTenant) {
  const TcpClient first(port_);
  const TcpClient second(large_port_);
  first.send_request("ms k 1\r\na\r\n");
  EXPECT_EQ(second.send_request("mg k v\r\n"), "EN\r\n");
  EXPECT_EQ(second.send_request("flush_all\r\n"), "OK\r\n");
  EXPECT_EQ(first.send_request("mg k v\r\n"), "VA 1\r\na\r\n");
}

TEST_F(EndpointTest, AnswersEverythingSentBeforeAHalfClose) {
  store_remote_item();
  const TcpClient client(port_);
  client.send_bytes("mg remote v\r\nmn\r\nget incomplete");
  client.shut_down_sending();
  EXPECT_EQ(client.receive_until_closed(), "VA 1\r\nr\r\nMN\r\n");
  EXPECT_EQ(endpoint_->get_counters().open_connections, 0);
}

TEST_F(EndpointTest, AnswersTheRequestsAfterUrgentData) {
  const TcpClient client(port_);
  EXPECT_EQ(client.send_request("mn\r\n"), "MN\r\n");
  run_on_worker([&] {
    client.send_bytes("mn\r\n");
    client.send_urgent_byte();
    client.send_bytes("mg absent\r\n");
  });
  EXPECT_EQ(client.receive_until("EN\r\n"), "MN\r\nEN\r\n");
}

TEST_F(EndpointTest, LongPipelineOfMixedSizesKeepsItsOrder) {
  std::string requests;
  std::string expected;
  for (size_t index = 0; index < 6000; ++index) {
    const std::string value(index % 500 == 0 ? 700'000 : index % 3000, static_cast<char>('a' + (index % 26)));
    requests += fmt::format("ms k {} q\r\n{}\r\nmg k v\r\n", value.size(), value);
    expected += fmt::format("VA {}\r\n{}\r\n", value.size(), value);
  }
  const TcpClient client(large_port_);
  const std::jthread sender([&] { client.send_bytes(requests + "mn\r\n"); });
  EXPECT_TRUE(client.receive_until("MN\r\n") == expected + "MN\r\n");
  EXPECT_TRUE(wait_until([&] { return large_endpoint_->get_counters().buffered_bytes == 0; }));
}

// The replies exceed the usual limit of unsent bytes. The last requests exceed both sockets' buffers.
TEST_F(EndpointTest, ClientMaySendItsWholePipelineBeforeItReads) {
  const std::string value(1000, 'v');
  TestClient(large_harness_).set("k", value);
  std::string requests;
  std::string expected;
  for (int index = 0; index < 1200; ++index) {
    requests += "mg k v\r\n";
    expected += "VA 1000\r\n" + value + "\r\n";
  }
  for (int index = 0; index < 48; ++index)
    requests += "set large 0 0 1200000 noreply\r\n" + std::string(1'200'000, 'v') + "\r\n";
  const TcpClient client(large_port_);
  ASSERT_TRUE(client.send_bytes(requests + "mn\r\n"));
  EXPECT_TRUE(client.receive_until("MN\r\n") == expected + "MN\r\n");
}

TEST_F(EndpointTest, RemoteReadDelaysNoOtherConnection) {
  store_remote_item();
  gate_.is_open = false;
  const TcpClient suspended(port_);
  suspended.send_bytes("mn\r\nmg remote v\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  suspended.send_bytes("mg local v\r\n");
  EXPECT_EQ(TcpClient(port_).send_request("ms local 1\r\nl\r\n"), "HD\r\n");
  gate_.is_open = true;
  EXPECT_EQ(suspended.receive_until("l\r\n"), "MN\r\nVA 1\r\nr\r\nVA 1\r\nl\r\n");
}

TEST_F(EndpointTest, GetsThatAccumulateBehindARemoteReadAreShed) {
  TestClient(harness_).set("second", "s");
  store_remote_item();
  gate_.is_open = false;
  gate_.read_timeout = milliseconds(2);
  const TcpClient client(port_);
  client.send_bytes("mg remote v\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  uint64_t get_count = 0;
  for (std::string gets = "mg second v q\r\n"; get_count < 1000; gets += gets) {
    std::this_thread::sleep_for(gate_.read_timeout.load());
    const uint64_t read_bytes = endpoint_->get_counters().bytes_read;
    client.send_bytes(gets);
    get_count += std::ranges::count(gets, '\n');
    ASSERT_TRUE(wait_until([&] { return endpoint_->get_counters().bytes_read == read_bytes + gets.size(); }));
  }
  gate_.is_open = true;
  ASSERT_TRUE(wait_until([&] { return endpoint_->get_counters().shed_gets == get_count; }));
  EXPECT_EQ(client.send_request("mn\r\n", "MN\r\n"), "VA 1\r\nr\r\nMN\r\n");
  EXPECT_EQ(TcpClient(port_).send_request("mg second v\r\n", "s\r\n"), "VA 1\r\ns\r\n");
}

// The second request is in the socket when the first read completes, or has been read ahead.
TEST_F(EndpointTest, RepliesWaitForAtMostOneRemoteRead) {
  TestClient(harness_).set("second", "s");
  store_remote_item();
  for (const bool is_read_ahead : {false, true}) {
    const int started_count = gate_.started_count;
    gate_.max_completed_count = started_count;
    const TcpClient client(port_);
    client.send_bytes("mg remote v u\r\n");
    ASSERT_TRUE(wait_until([&] { return gate_.started_count > started_count; }));
    const uint64_t read_bytes = endpoint_->get_counters().bytes_read;
    client.send_bytes("mg second k u\r\n");
    EXPECT_TRUE(
        wait_until([&] { return !is_read_ahead || endpoint_->get_counters().bytes_read > read_bytes; }));
    ++gate_.max_completed_count;
    EXPECT_EQ(client.receive_until("r\r\n"), "VA 1\r\nr\r\n");
    ++gate_.max_completed_count;
    EXPECT_EQ(client.receive_until("\r\n"), "HD ksecond\r\n");
  }
}

TEST_F(EndpointTest, ReadsOfNewRequestsStartWhileEarlierOnesAreInFlight) {
  constexpr int kCount = 20;
  for (int index = 0; index < kCount; ++index) TestClient(harness_).set(fmt::format("k{}", index), "v");
  store_remote_item();
  gate_.is_open = false;
  gate_.read_timeout = std::chrono::hours(1);
  const TcpClient client(port_);
  std::string expected;
  for (int index = 0; index < kCount; ++index) {
    client.send_bytes(fmt::format("mg k{} k v u\r\nmg absent\r\n", index));
    expected += fmt::format("VA 1 kk{}\r\nv\r\nEN\r\n", index);
    ASSERT_TRUE(wait_until([&] { return gate_.started_count == index + 1; }));
  }
  gate_.is_open = true;
  EXPECT_EQ(client.send_request("mn\r\n", "MN\r\n"), expected + "MN\r\n");
  EXPECT_EQ(gate_.started_count, kCount);
  EXPECT_TRUE(wait_until([&] { return endpoint_->get_counters().buffered_bytes == 0; }));
}

TEST_F(EndpointTest, PrefetchedItemIsNotReturnedAfterItsKeyHasChanged) {
  for (const char* key : {"a", "b"}) TestClient(harness_).set(key, "old");
  store_remote_item();
  gate_.is_open = false;
  const TcpClient client(port_);
  client.send_bytes("mg remote u\r\n");
  EXPECT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  client.send_bytes("ms a 3\r\nnew\r\nmg a v\r\nmd b\r\nmg b v\r\n");
  EXPECT_TRUE(wait_until([&] { return gate_.started_count == 2; }));
  gate_.is_open = true;
  EXPECT_EQ(client.receive_until("EN\r\n"), "HD\r\nHD\r\nVA 3\r\nnew\r\nHD\r\nEN\r\n");
}

TEST_F(EndpointTest, MultiGetOfFourMebibytesTakesOneRoundTrip) {
  constexpr size_t kKeyCount = (4 * kMiB / 15'000) + 1;
  TestClient(harness_).set("large", std::string(15'000, 'v'));
  store_remote_item();
  gate_.is_open = false;
  std::string requests;
  for (size_t index = 0; index < kKeyCount; ++index) requests += "mg large v u\r\n";
  const TcpClient client(port_);
  client.send_bytes(requests + "mn\r\n");
  EXPECT_TRUE(wait_until([&] { return endpoint_->get_counters().remote_read_bytes > kKeyCount * 15'000; }));
  gate_.is_open = true;
  EXPECT_EQ(std::ranges::count(client.receive_until("MN\r\n"), 'v'), kKeyCount * 15'000);
}

TEST_F(EndpointTest, ClosedConnectionKeepsNothingWhileItsReadsAreInFlight) {
  TestClient(harness_).set("second", "s");
  store_remote_item();
  gate_.is_open = false;
  const TcpClient client(port_);
  for (const std::string_view key : {"remote", "second"}) {
    const int started_count = gate_.started_count;
    client.send_bytes(fmt::format("mg {} v\r\n", key));
    ASSERT_TRUE(wait_until([&] { return gate_.started_count > started_count; }));
  }
  config_.allow = {parse_network("192.0.2.0/24").value()};
  endpoint_->update_config(config_);
  EXPECT_EQ(endpoint_->get_counters().buffered_bytes, 0);
  gate_.is_open = true;
}

TEST_F(EndpointTest, RemovalWaitsForPendingRemoteReads) {
  store_remote_item();
  gate_.is_open = false;
  const TcpClient client(port_);
  client.send_bytes("mg remote v\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  auto removal = std::async(std::launch::async, [&] { endpoint_.reset(); });
  EXPECT_EQ(client.receive_until_closed(), "");
  EXPECT_EQ(removal.wait_for(milliseconds(20)), std::future_status::timeout);
  gate_.is_open = true;
  removal.get();
  EXPECT_EQ(TcpClient(large_port_).send_request("mn\r\n"), "MN\r\n");
}

TEST_F(EndpointTest, SlowReaderIsBackpressuredAndLosesNothing) {
  const TcpClient reader(large_port_);
  reader.send_bytes(make_large_retrieval(200));
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_written > 1000; }));
  EXPECT_EQ(TcpClient(large_port_).send_request("mn\r\n"), "MN\r\n");
  EXPECT_LT(large_endpoint_->get_counters().buffered_bytes, 65 * kKiB);
  EXPECT_EQ(reader.receive_until("END\r\n").size(), (200 * 500'020) + 5);
}

TEST_F(EndpointTest, StalledWritersHoldNoBuffersAndAreNotClosed) {
  const std::string request = fmt::format("ms k 900000\r\n{}\r\n", std::string(900'000, 'v'));
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 20; ++index)
    stalled.emplace_back(large_port_).send_bytes(request.substr(0, 450'000));
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_read == 20 * 450'000; }));
  EXPECT_EQ(TcpClient(large_port_).send_request("mn\r\n"), "MN\r\n");
  EXPECT_LE(large_endpoint_->get_counters().buffered_bytes, 20 * 16 * kKiB);
  for (const TcpClient& client : stalled) EXPECT_EQ(client.send_request(request.substr(450'000)), "HD\r\n");
}

TEST_F(EndpointTest, StalledLongLinesHoldNoMemoryAndDelayNoOtherLine) {
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  const std::string line = make_long_line(17'000);
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 400; ++index)
    stalled.emplace_back(large_port_)
        .send_bytes(std::string_view(line).substr(0, index == 0 ? SIZE_MAX : 30'000));
  std::vector<std::future<std::string>> replies(16);
  for (auto& reply : replies) {
    reply =
        std::async(std::launch::async, [&] { return TcpClient(large_port_).send_request(line + "\r\n"); });
  }
  for (auto& reply : replies) EXPECT_EQ(reply.get(), "END\r\n");
  EXPECT_TRUE(wait_until([&] { return large_endpoint_->get_counters().buffered_bytes < 400 * kKiB; }));
  for (const TcpClient& client : stalled) EXPECT_EQ(client.send_request("\r\n"), "END\r\n");
}

// The stalled uploads take more than half of max_buffered, and less than all of it.
TEST_F(EndpointTest, StalledClientsAreClosedOnlyWhileAnotherWaitsForMemory) {
  TestClient(large_harness_).set(fmt::format("{:0199}", 0), std::string(1000, 'v'));
  TestClient(large_harness_).set("k", std::string(4000, 'v'));
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 330; ++index)
    stalled.emplace_back(large_port_).send_bytes("ms upload 8000\r\n" + std::string(7000, 'v'));
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().buffered_bytes > 330 * 7000; }));
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  const TimePoint start_time = Clock::now();
  const TcpClient reader(large_port_);  // The server sees a slow client's reads only every few seconds.
  std::string request = "get";
  for (int index = 0; index < 3000; ++index) request += " k";
  reader.send_bytes(request + "\r\n");
  std::this_thread::sleep_for(milliseconds(1300));
  EXPECT_EQ(large_endpoint_->get_counters().evicted_connections, 0);
  std::deque<TcpClient> senders;  // One line needs no memory of the others.
  std::deque<std::jthread> threads;
  for (int index = 0; index < 2; ++index)
    threads.emplace_back([&sender = senders.emplace_back(large_port_)] {
      sender.send_bytes(make_long_line(40'000, /*key_step=*/0));
    });
  EXPECT_EQ(stalled.front().receive_until_closed(), "");
  std::this_thread::sleep_for(milliseconds(600));
  for (const TcpClient& sender : senders) sender.shut_down_sending();
  const bool is_complete = reader.receive_until("END\r\n").ends_with("END\r\n");
  EXPECT_TRUE(is_complete || Clock::now() - start_time >= std::chrono::seconds(6));
}

TEST_F(EndpointTest, LineBeyondMaxBufferedFinishesAlthoughItsClientReadsOnlyAfterwards) {
  constexpr int kKeyCount = 38'000;
  TestClient(large_harness_).set(fmt::format("{:0199}", 0), std::string(1000, 'v'));
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  const std::string request = make_long_line(kKeyCount, /*key_step=*/0) + "\r\n";
  EXPECT_EQ(std::ranges::count(TcpClient(large_port_).send_request(request, "END\r\n"), 'v'),
            kKeyCount * 1000);
  EXPECT_EQ(large_endpoint_->get_counters().evicted_connections, 0);
}

// Stalled uploads keep three quarters of max_buffered full.
TEST_F(EndpointTest, ClientThatReadsNothingDelaysNoOtherLine) {
  TestClient(large_harness_).set("k", std::string(7000, 'v'));
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 480; ++index)
    stalled.emplace_back(large_port_).send_bytes("ms upload 8000\r\n" + std::string(7000, 'v'));
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().buffered_bytes > 480 * 7000; }));
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  std::string line = "get k";
  for (int index = 0; index < 110; ++index) line += fmt::format(" {:0199}", index);
  line += "\r\n";
  const TcpClient pipeliner(large_port_);
  EXPECT_EQ(pipeliner.send_request("mn\r\n"), "MN\r\n");
  const std::jthread sender([&] {
    for (int index = 0; index < 2000 && pipeliner.send_bytes(line);) ++index;
  });
  std::this_thread::sleep_for(milliseconds(500));
  EXPECT_EQ(TcpClient(large_port_).send_request(line, "END\r\n").size(), 7023);
  pipeliner.shut_down_sending();
}

// Replies refer to values of this size in the cache, and copy them if the socket is full.
TEST_F(EndpointTest, SlowReadersOfMediumValuesStayWithinTheBound) {
  config_.max_buffered_bytes = 4 * kMiB;
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 256});
  const auto endpoint = frontend_.open_endpoint(config_, share_cache(harness));
  const uint16_t port = listen_on_free_port(*endpoint);
  ASSERT_GE(harness.get_cache().get_max_record_bytes(), 9000);
  TestClient(harness).set("k", std::string(8500, 'v'));
  std::string request = "get";
  for (int index = 0; index < 1000; ++index) request += " k";
  std::deque<TcpClient> readers;
  for (int index = 0; index < 40; ++index) {
    readers.emplace_back(port).send_bytes(request + "\r\n");
    ASSERT_TRUE(readers.back().wait_until_readable());
    EXPECT_EQ(TcpClient(port).send_request("mn\r\n"), "MN\r\n");
    ASSERT_LT(endpoint->get_counters().buffered_bytes, config_.max_buffered_bytes);
  }
  EXPECT_EQ(endpoint->get_counters().evicted_connections, 0);
}

TEST_F(EndpointTest, SlowReaderOfALongLineBlocksNoOtherLine) {
  Frontend frontend(NodeConfig{.worker_threads = 8}, [this](boost::asio::io_context& context) {
    return std::make_unique<GatedReader>(context, harness_.get_network(), gate_);
  });
  CacheHarness harness({.page_bytes = kMiB, .local_pages = 32, .worker_count = 8});
  const auto endpoint = frontend.open_endpoint(config_, share_cache(harness));
  const uint16_t port = listen_on_free_port(*endpoint);
  const std::string key(200, 'k');
  TestClient(harness).set(key, std::string(1000, 'v'));
  std::string line = "get";
  for (int index = 0; index < 36'000; ++index) line += " " + key;
  const TcpClient reader(port);
  reader.send_bytes(line + "\r\n");
  ASSERT_TRUE(reader.wait_until_readable());
  std::deque<TcpClient> clients;  // One shares the reader's worker.
  for (int index = 0; index < 8; ++index) {
    EXPECT_EQ(
        clients.emplace_back(port).send_request(line.substr(0, 3 + (201 * 1000)) + "\r\n", "END\r\n").size(),
        (1000 * 1217) + 5);
  }
  EXPECT_EQ(endpoint->get_counters().evicted_connections, 0);
}

TEST_F(EndpointTest, StalledShortLinesStayWithinTheBound) {
  config_.max_buffered_bytes = 4 * kMiB;
  endpoint_->update_config(config_);
  const std::string line = make_long_line(40);
  const TcpClient idle(port_);
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 750; ++index) stalled.emplace_back(port_).send_bytes(line);
  EXPECT_TRUE(wait_until([&] {
    const ConnectionCounters counters = endpoint_->get_counters();
    return counters.evicted_connections > 0 && counters.buffered_bytes <= config_.max_buffered_bytes;
  }));
  EXPECT_EQ(idle.send_request("mn\r\n"), "MN\r\n");
}

TEST_F(EndpointTest, IdleTimeoutSparesActiveAndSuspendedConnections) {
  store_remote_item();
  gate_.is_open = false;
  const TcpClient suspended(port_);
  suspended.send_bytes("mg remote v\r\n");
  ASSERT_TRUE(wait_until([&] { return gate_.started_count == 1; }));
  const TcpClient idle(port_);
  const TcpClient active(port_);
  EXPECT_EQ(idle.send_request("mn\r\nmg"), "MN\r\n");
  config_.idle_timeout = std::chrono::seconds(1);
  endpoint_->update_config(config_);
  ASSERT_TRUE(wait_until([&] {
    EXPECT_EQ(active.send_request("mn\r\n"), "MN\r\n");
    return endpoint_->get_counters().idle_connections == 1;
  }));
  EXPECT_EQ(idle.receive_until_closed(), "");
  gate_.is_open = true;
  EXPECT_EQ(suspended.receive_until("r\r\n"), "VA 1\r\nr\r\n");
}

TEST_F(EndpointTest, ConcurrentLargeWritesAboveTheBufferBoundAllSucceed) {
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  const std::string request = fmt::format("ms k 900000\r\n{}\r\n", std::string(900'000, 'v'));
  std::vector<std::future<std::string>> replies(24);
  for (auto& reply : replies) {
    reply = std::async(std::launch::async, [&] { return TcpClient(large_port_).send_request(request); });
  }
  for (auto& reply : replies) EXPECT_EQ(reply.get(), "HD\r\n");
}

TEST_F(EndpointTest, IncompleteLargeSetDelaysNobodyAndIsNotVisible) {
  const TcpClient writer(large_port_);
  const TcpClient reader(large_port_);
  const std::string value = std::string(450'000, 'a') + std::string(450'000, 'b');
  EXPECT_EQ(reader.send_request("ms k 3\r\nold\r\n"), "HD\r\n");
  writer.send_bytes("ms k 900000\r\n" + value.substr(0, 500'000));
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_read > 500'000; }));
  EXPECT_EQ(reader.send_request("mg k v\r\n", "old\r\n"), "VA 3\r\nold\r\n");
  EXPECT_EQ(writer.send_request(value.substr(500'000) + "\r\n"), "HD\r\n");
  EXPECT_TRUE(reader.send_request("mg k v\r\n", "b\r\n") == "VA 900000\r\n" + value + "\r\n");
  EXPECT_EQ(writer.send_request("mn\r\n"), "MN\r\n");
}

TEST_F(EndpointTest, ConnectionThatEndsWithinALargeSetIsClosed) {
  const TcpClient client(large_port_);
  client.send_bytes("mn\r\nms k 900000\r\n" + std::string(100'000, 'v'));
  client.shut_down_sending();
  EXPECT_EQ(client.receive_until_closed(), "MN\r\n");
  EXPECT_EQ(TcpClient(large_port_).send_request("mg k v\r\n"), "EN\r\n");
}

TEST_F(EndpointTest, LargeConditionalStoresAndBadTerminatorsKeepTheirMeaning) {
  const TcpClient client(large_port_);
  const std::string value(170'000, 'v');
  EXPECT_EQ(client.send_request("add k 0 0 170000\r\n" + value + "\r\n"), "STORED\r\n");
  EXPECT_EQ(client.send_request("add k 0 0 170000\r\n" + value + "\r\n"), "NOT_STORED\r\n");
  EXPECT_EQ(client.send_request("append k 0 0 170000\r\n" + value + "\r\n"), "STORED\r\n");
  EXPECT_EQ(client.send_request("set k 0 0 170000\r\n" + value + "xx"), "CLIENT_ERROR bad data chunk\r\n");
  EXPECT_EQ(client.receive_until_closed(), "");
  EXPECT_EQ(TcpClient(large_port_).send_request("mg k s\r\n"), "HD s340000\r\n");
}

TEST_F(EndpointTest, StalledReadersOfSmallValuesStayWithinTheBoundAndLoseNothing) {
  config_.max_buffered_bytes = 4 * kMiB;
  large_endpoint_->update_config(config_);
  TestClient(large_harness_).set("k", std::string(2000, 'v'));
  std::string request = "get";
  for (int index = 0; index < 1000; ++index) request += " k";
  std::deque<TcpClient> stalled;
  for (int index = 0; index < 100; ++index) stalled.emplace_back(large_port_).send_bytes(request + "\r\n");
  for (const TcpClient& client : stalled) ASSERT_TRUE(client.wait_until_readable());
  EXPECT_EQ(TcpClient(large_port_).send_request(request + "\r\n", "END\r\n").size(), (1000 * 2018) + 5);
  EXPECT_LT(large_endpoint_->get_counters().buffered_bytes, config_.max_buffered_bytes);
  for (const TcpClient& client : stalled)
    EXPECT_EQ(client.receive_until("END\r\n").size(), (1000 * 2018) + 5);
}

TEST_F(EndpointTest, LargeRemoteReadsShareAWindowThatSmallOnesDoNotWaitFor) {
  config_.max_buffered_bytes = 16 * kMiB;
  endpoint_->update_config(config_);
  TestClient(harness_).set("large", std::string(15'000, 'r'));
  store_remote_item();
  std::string request;
  for (int index = 0; index < 60; ++index) request += "mg large s\r\n";
  gate_.is_open = false;
  std::deque<TcpClient> clients;
  for (int index = 0; index < 24; ++index) clients.emplace_back(port_).send_bytes(request + "mn\r\n");
  ASSERT_TRUE(wait_until([&] { return endpoint_->get_counters().bytes_read == 24 * (request.size() + 4); }));
  const TcpClient small(port_);
  EXPECT_EQ(small.send_request("mn\r\n"), "MN\r\n");
  EXPECT_LT(endpoint_->get_counters().buffered_bytes, 3 * kMiB);  // Without the window, each holds 0.9 MiB.
  const int started_count = gate_.started_count;
  small.send_bytes("mg remote s\r\n");
  EXPECT_TRUE(wait_until([&] { return gate_.started_count == started_count + 1; }));
  gate_.is_open = true;
  for (const TcpClient& client : clients) {
    EXPECT_EQ(client.receive_until("MN\r\n").size(), (60 * std::string_view("HD s15000\r\n").size()) + 4);
  }
}

TEST_F(EndpointTest, ConcurrentLargeReadsAllSucceed) {
  const std::string request = make_large_retrieval(12);
  std::vector<std::future<std::string>> replies(32);
  for (auto& reply : replies) {
    reply = std::async(std::launch::async,
                       [&] { return TcpClient(large_port_).send_request(request, "END\r\n"); });
  }
  for (auto& reply : replies) EXPECT_EQ(reply.get().size(), (12 * 500'020) + 5);
  EXPECT_TRUE(wait_until([&] { return large_endpoint_->get_counters().buffered_bytes == 0; }));
}

TEST_F(EndpointTest, EndlessPipelineStarvesNoOtherTenant) {
  std::string pipeline;
  for (int index = 0; index < 50'000; ++index) pipeline += "mg k q\r\n";
  const std::jthread flood([&](const std::stop_token& stop) {
    const TcpClient client(large_port_);
    while (!stop.stop_requested() && client.send_bytes(pipeline)) {
    }
  });
  ASSERT_TRUE(wait_until([&] { return large_endpoint_->get_counters().bytes_read > 0; }));
  const TcpClient client(port_);
  for (int index = 0; index < 50; ++index) ASSERT_EQ(client.send_request("mn\r\n"), "MN\r\n");
  EXPECT_LT(large_endpoint_->get_counters().buffered_bytes, kMiB);
}

TEST_F(EndpointTest, ConnectionsAboveTheLimitAreRefused) {
  config_.max_connections = 1;
  endpoint_->update_config(config_);
  const TcpClient first(port_);
  EXPECT_EQ(TcpClient(port_).receive_until_closed(), "ERROR Too many open connections\r\n");
  EXPECT_EQ(endpoint_->get_counters().rejected_connections, 1);
  EXPECT_EQ(TcpClient(large_port_).send_request("mn\r\n"), "MN\r\n");
  EXPECT_EQ(first.send_request("quit\r\n"), "");
  EXPECT_EQ(TcpClient(port_).send_request("mn\r\n"), "MN\r\n");
}

TEST_F(EndpointTest, AcceptsAgainAfterDescriptorsRanOut) {
  inject_accept_failures(EMFILE, 3);
  EXPECT_EQ(TcpClient(port_).send_request("mn\r\n"), "MN\r\n");
  EXPECT_EQ(count_pending_accept_failures(), 0);
}

TEST_F(EndpointTest, AllowListAppliesToNewAndOpenConnections) {
  config_.allow = {parse_network("127.0.0.0/8").value()};
  endpoint_->update_config(config_);
  const TcpClient client(port_);
  EXPECT_EQ(client.send_request("mn\r\n"), "MN\r\n");
  config_.allow = {parse_network("192.0.2.0/24").value()};
  endpoint_->update_config(config_);
  EXPECT_EQ(client.receive_until_closed(), "");
  EXPECT_THAT(TcpClient(port_).receive_until_closed(), HasSubstr("not in the allow list"));
  EXPECT_EQ(endpoint_->get_counters().denied_connections, 1);
}

TEST_F(EndpointTest, ChangedCredentialsApplyToOpenConnections) {
  const TcpClient kept(port_);
  const TcpClient revoked(port_);
  EXPECT_EQ(kept.send_request("mn\r\n"), "MN\r\n");
  config_.credentials = {{"a", "1"}, {"b", "2"}};
  endpoint_->update_config(config_);
  EXPECT_EQ(kept.send_request("mn\r\n"), "CLIENT_ERROR unauthenticated\r\n");
  EXPECT_EQ(kept.send_request("set k 0 0 3\r\na 1\r\n"), "STORED\r\n");
  EXPECT_EQ(revoked.send_request("set k 0 0 3\r\nb 2\r\n"), "STORED\r\n");
  config_.credentials.pop_back();
  endpoint_->update_config(config_);
  EXPECT_EQ(kept.send_request("mn\r\n"), "MN\r\n");
  EXPECT_EQ(revoked.receive_until_closed(), "");
}

TEST_F(EndpointTest, SocketMovesToAnotherEndpointWithItsQueuedConnections) {
  const TcpClient open_client(port_);
  EXPECT_EQ(open_client.send_request("ms k 1\r\nx\r\n"), "HD\r\n");
  const ListeningSockets sockets = open_listening_sockets({"127.0.0.1", 0}).value();
  large_endpoint_->set_sockets(sockets);
  large_endpoint_->set_sockets({});
  const TcpClient queued_client(sockets.front()->get_address().port());
  endpoint_->set_sockets(sockets);
  EXPECT_EQ(queued_client.send_request("mg k v\r\n"), "VA 1\r\nx\r\n");
  EXPECT_EQ(open_client.send_request("mg k v\r\n"), "VA 1\r\nx\r\n");
}

}  // namespace
}  // namespace memtide
