#include "tools/bench/fleet/round_trip_probe.h"

#include <algorithm>

#include "tools/client/connection.h"

namespace memtide::bench {
namespace {

using boost::asio::ip::udp;

constexpr auto kProbeInterval = std::chrono::milliseconds(20);

Result<udp::endpoint> resolve_endpoint(const HostPort& address) {
  return resolve_address(address).map([&](const Endpoints& endpoints) {
    return udp::endpoint(endpoints.begin()->endpoint().address(), address.port);
  });
}

}  // namespace

Result<std::unique_ptr<RoundTripProbe>> RoundTripProbe::start(const HostPort& listen_address,
                                                              const std::vector<HostPort>& peers,
                                                              std::vector<Phase> phases, TimePoint start) {
  std::unique_ptr<RoundTripProbe> probe(new RoundTripProbe(std::move(phases), start));
  for (const HostPort& peer : peers) {
    const Result<udp::endpoint> endpoint = resolve_endpoint(peer);
    if (!endpoint) return tl::unexpected(endpoint.error());
    probe->peers_.push_back(*endpoint);
  }
  const Result<udp::endpoint> endpoint = resolve_endpoint(listen_address);
  if (!endpoint) return tl::unexpected(endpoint.error());
  try {
    probe->socket_ = udp::socket(probe->io_context_, *endpoint);
    probe->socket_.non_blocking(true);
  } catch (const boost::system::system_error& error) {
    return make_error("cannot listen on UDP {}: {}", to_string(listen_address), error.code().message());
  }
  probe->receive_datagram();
  if (!peers.empty()) probe->schedule_probe(start);
  probe->thread_ = std::jthread([&io_context = probe->io_context_] { io_context.run(); });
  return probe;
}

RoundTripProbe::RoundTripProbe(std::vector<Phase> phases, TimePoint start)
    : phases_(std::move(phases)), start_(start), round_trips_(phases_.size()) {}

RoundTripProbe::~RoundTripProbe() { io_context_.stop(); }

std::vector<RoundTrips> RoundTripProbe::finish_probing() {
  io_context_.stop();
  thread_.join();
  return round_trips_;
}

void RoundTripProbe::schedule_probe(TimePoint send_time) {
  timer_.expires_at(send_time);
  timer_.async_wait([this](const boost::system::error_code&) {
    const TimePoint now = Clock::now();
    const Datagram datagram{.send_nanoseconds = Duration(now - start_).count()};
    RoundTrips* round_trips = find_round_trips(datagram.send_nanoseconds);
    if (round_trips == nullptr) return;
    ++round_trips->sent_count;
    send_datagram(datagram, peers_[next_peer_index_++ % peers_.size()]);
    schedule_probe(now + kProbeInterval);
  });
}

void RoundTripProbe::receive_datagram() {
  const auto handle_datagram = [this](const boost::system::error_code& error, size_t byte_count) {
    if (!error && byte_count == sizeof(received_)) {
      if (received_.echo_count++ == 0) {
        send_datagram(received_, sender_);
      } else if (RoundTrips* round_trips = find_round_trips(received_.send_nanoseconds)) {
        round_trips->latencies.record_latency(Clock::now() - start_ - Duration(received_.send_nanoseconds),
                                              1);
      }
    }
    receive_datagram();
  };
  socket_.async_receive_from(boost::asio::buffer(&received_, sizeof(received_)), sender_, handle_datagram);
}

void RoundTripProbe::send_datagram(const Datagram& datagram, const udp::endpoint& destination) {
  boost::system::error_code error;  // A datagram that cannot be sent counts as lost.
  socket_.send_to(boost::asio::buffer(&datagram, sizeof(datagram)), destination, 0, error);
}

RoundTrips* RoundTripProbe::find_round_trips(int64_t send_nanoseconds) {
  const auto phase =
      std::ranges::upper_bound(phases_, to_seconds(Duration(send_nanoseconds)), {}, &Phase::end_seconds);
  return send_nanoseconds < 0 || phase == phases_.end() ? nullptr : &round_trips_[phase - phases_.begin()];
}

}  // namespace memtide::bench
