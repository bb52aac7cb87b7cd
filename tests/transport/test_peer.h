// A PeerTransport on a free loopback port, with the loops that a server would give it.
#pragma once

#include <boost/asio/post.hpp>
#include <functional>
#include <future>
#include <mutex>
#include <string>
#include <vector>

#include "tests/support/wait_until.h"
#include "transport/peer/event_loop.h"
#include "transport/peer_transport.h"

namespace memtide {

struct TestPeerOptions {
  Incarnation incarnation = 1;
  std::vector<std::string> keys;
  uint32_t page_bytes = kMinPageBytes;
  uint16_t port = 0;
  uint32_t thread_count = 2;
};

class TestPeer {
 public:
  static constexpr uint32_t kPageCount = 64;

  explicit TestPeer(const TestPeerOptions& options);
  ~TestPeer();
  TestPeer(const TestPeer&) = delete;
  TestPeer& operator=(const TestPeer&) = delete;

  PeerTransport& get_transport() { return *transport_; }
  std::string get_address() const { return "127.0.0.1:" + std::to_string(transport_->get_port()); }
  // Handlers of the control loop, which accepts connections, and of the worker loop, which reads.
  boost::asio::io_context& get_control_loop() { return control_loop_.get_context(); }
  boost::asio::io_context& get_worker_loop() { return worker_loop_.get_context(); }
  PageReader& get_reader() { return *reader_; }

  void send_message(const std::string& address, const std::string& message);
  void send_datagram(const std::string& address, const std::string& payload);
  // Messages have the form "SENDER:BYTES".
  std::vector<std::string> get_messages() const;
  std::vector<std::string> get_datagrams() const;
  std::vector<LenderEvent> get_lender_events() const;

  PageTransfer& get_page_transfer() { return transport_->get_page_transfer(); }
  // Returns a transfer buffer with a copy of `bytes`.
  TransferBuffer make_buffer(std::string_view bytes);
  std::future<bool> start_write(const RemotePage& page, std::string_view image, uint32_t offset = 0);

  // These wait for the outcome.
  void read_items(std::span<PageRead> reads);
  std::optional<std::string> read_item(const RemotePage& page, uint32_t offset, uint32_t length);
  bool write_page(const RemotePage& page, std::string_view image, uint32_t offset = 0);
  std::optional<std::string> read_extents(const std::vector<PageExtent>& extents);
  std::optional<std::string> read_page(const RemotePage& page, uint32_t length, uint32_t offset = 0);

 private:
  PageArena arena_;
  EventLoop control_loop_{"control"};
  EventLoop worker_loop_{"worker"};
  mutable std::mutex mutex_;
  std::vector<std::string> messages_;
  std::vector<std::string> datagrams_;
  std::vector<LenderEvent> lender_events_;
  std::unique_ptr<PeerTransport> transport_;
  std::unique_ptr<PageReader> reader_;
};

}  // namespace memtide
