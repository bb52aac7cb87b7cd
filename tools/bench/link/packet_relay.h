// Moves IPv4 packets between the TUN devices of several hosts, at the times that a LinkModel gives.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <string>
#include <thread>

#include "base/result.h"
#include "tools/bench/link/link_model.h"

namespace memtide::bench {

// The name of each host's TUN device.
inline constexpr std::string_view kRelayDeviceName = "peer";

// The address that the relay routes to the host at `host_index`. All of them are in one /24 network.
std::string get_relay_address(size_t host_index);

class PacketRelay {
 public:
  explicit PacketRelay(LinkModel model) : model_(std::move(model)) {}
  ~PacketRelay() { io_context_.stop(); }

  // Creates the next host's device in the calling thread's network namespace. Not thread-safe.
  Result<> add_device();
  // Starts the relay's thread. Call it once, when each host of the model has a device.
  void start_forwarding();
  // With IP headers. Thread-safe.
  uint64_t get_delivered_bytes() const { return delivered_bytes_; }

 private:
  struct Device {
    boost::asio::posix::stream_descriptor descriptor;
    std::string read_buffer;
  };

  void start_read(size_t host_index);
  void deliver_packets();

  LinkModel model_;
  boost::asio::io_context io_context_{1};
  boost::asio::steady_timer timer_{io_context_};
  std::deque<Device> devices_;
  std::atomic<uint64_t> delivered_bytes_ = 0;
  std::jthread thread_;
};

}  // namespace memtide::bench
