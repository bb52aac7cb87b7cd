// A Frontend on loopback, whose remote reads complete only when the test allows it.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_future.hpp>
#include <thread>

#include "frontend/frontend.h"
#include "tests/frontend/session_client.h"

namespace memtide {

struct ReadGate {
  std::atomic<bool> is_open{true};
  std::atomic<int> started_count{0};
  std::atomic<int> max_completed_count{INT32_MAX};
  std::atomic<Duration> read_timeout{Duration::max()};  // Fails no read.
};

// Completes reads only while the gate is open.
class GatedReader final : public PageReader {
 public:
  GatedReader(boost::asio::io_context& context, FakeNetwork& network, ReadGate& gate)
      : context_(context), network_(network), gate_(gate) {}

  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override {
    auto reader = std::make_shared<FakeReader>(network_);
    reader->start_reads(reads, {});
    poll_gate(++gate_.started_count, [reader, on_complete = std::move(on_complete)] {
      reader->deliver_reads();
      on_complete();
    });
  }
  Duration get_read_timeout() const override { return gate_.read_timeout; }

 private:
  void poll_gate(int read_number, std::function<void()> on_open) {
    auto timer = std::make_shared<boost::asio::steady_timer>(context_, std::chrono::milliseconds(1));
    timer->async_wait(
        [this, timer, read_number, on_open = std::move(on_open)](const boost::system::error_code&) {
          if (gate_.is_open && read_number <= gate_.max_completed_count) {
            on_open();
          } else {
            poll_gate(read_number, on_open);
          }
        });
  }

  boost::asio::io_context& context_;
  FakeNetwork& network_;
  ReadGate& gate_;
};

inline uint16_t listen_on_free_port(TenantEndpoint& endpoint) {
  const ListeningSockets sockets = open_listening_sockets({"127.0.0.1", 0}).value();
  endpoint.set_sockets(sockets);
  return sockets.front()->get_address().port();
}

// Two tenants on one worker.
class EndpointTest : public testing::Test {
 protected:
  ~EndpointTest() override { gate_.is_open = true; }

  void store_remote_item() {
    TestClient(harness_).set("remote", "r");
    demote_all_items(harness_);
  }

  // Returns a request for `count` copies of a 500 KB value of the second tenant.
  std::string make_large_retrieval(int count) {
    TestClient(large_harness_).set("k", std::string(500'000, 'v'));
    std::string request = "get";
    for (int index = 0; index < count; ++index) request += " k";
    return request + "\r\n";
  }

  // The worker reads nothing while `function` runs.
  void run_on_worker(const std::function<void()>& function) {
    boost::asio::post(*worker_context_.load(), boost::asio::use_future(function)).get();
  }

  TenantConfig config_{.name = "carts"};
  CacheHarness harness_{kTieredCache};
  CacheHarness large_harness_{{.page_bytes = kMiB, .local_pages = 32}};
  // Serves the writers that wait for space.
  std::jthread maintenance_thread_{[this](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (large_harness_.get_cache().has_stalled_writer()) {
        large_harness_.serve_blocked_client();
      } else {
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
      }
    }
  }};
  ReadGate gate_;
  std::atomic<boost::asio::io_context*> worker_context_{nullptr};
  Frontend frontend_{NodeConfig{}, [this](boost::asio::io_context& context) {
                       worker_context_ = &context;
                       return std::make_unique<GatedReader>(context, harness_.get_network(), gate_);
                     }};
  std::unique_ptr<TenantEndpoint> endpoint_ = frontend_.open_endpoint(config_, share_cache(harness_));
  std::unique_ptr<TenantEndpoint> large_endpoint_ =
      frontend_.open_endpoint(config_, share_cache(large_harness_));
  const uint16_t port_ = listen_on_free_port(*endpoint_);
  const uint16_t large_port_ = listen_on_free_port(*large_endpoint_);
};

}  // namespace memtide
