// Measures the bare round trip between machines while they run their load, which is the limit for a remote
// read. A thread sends UDP datagrams of 1 KiB to its peers in turn, and echoes theirs.
#pragma once

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <thread>
#include <vector>

#include "base/system/address.h"
#include "tools/bench/fleet/machine_result.h"

namespace memtide::bench {

class RoundTripProbe {
 public:
  // Echoes on `listen_address` at once. Probes `peers`, which may be empty, during `phases`, which begin at
  // `start`.
  static Result<std::unique_ptr<RoundTripProbe>> start(const HostPort& listen_address,
                                                       const std::vector<HostPort>& peers,
                                                       std::vector<Phase> phases, TimePoint start);
  ~RoundTripProbe();

  // Stops the thread, and returns the round trips of each phase.
  std::vector<RoundTrips> finish_probing();

 private:
  struct Datagram {
    int64_t send_nanoseconds = 0;  // Since start_, on the clock of the prober.
    uint64_t echo_count = 0;
    std::array<char, 1008> padding{};
  };

  RoundTripProbe(std::vector<Phase> phases, TimePoint start);

  void schedule_probe(TimePoint send_time);
  void receive_datagram();
  void send_datagram(const Datagram& datagram, const boost::asio::ip::udp::endpoint& destination);
  // Returns nullptr if no phase contains `send_nanoseconds`.
  RoundTrips* find_round_trips(int64_t send_nanoseconds);

  std::vector<Phase> phases_;
  TimePoint start_;
  std::vector<RoundTrips> round_trips_;
  std::vector<boost::asio::ip::udp::endpoint> peers_;
  size_t next_peer_index_ = 0;
  boost::asio::io_context io_context_{1};
  boost::asio::ip::udp::socket socket_{io_context_};
  boost::asio::steady_timer timer_{io_context_};
  Datagram received_;
  boost::asio::ip::udp::endpoint sender_;
  std::jthread thread_;
};

}  // namespace memtide::bench
