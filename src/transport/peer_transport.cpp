#include "transport/peer_transport.h"

#include <algorithm>

#include "transport/messaging/control_channel.h"
#include "transport/messaging/datagram_channel.h"
#include "transport/page/page_server.h"
#include "transport/page/tcp_page_reader.h"
#include "transport/page/tcp_page_transfer.h"
#include "transport/peer/peer_listener.h"

namespace memtide {
namespace {

// Absorbs the datagrams of a fleet that joins through one seed. The kernel caps it at rmem_max.
constexpr int kDatagramBufferBytes = 2 * kMiB;

struct PeerSockets {
  asio::ip::tcp::acceptor stream;
  asio::ip::udp::socket datagram;
};

// Throws boost::system::system_error.
PeerSockets bind_peer_port(asio::io_context& context, const HostPort& listen) {
  const auto results = asio::ip::tcp::resolver(context).resolve(listen.host, std::to_string(listen.port),
                                                                asio::ip::resolver_base::numeric_service);
  const std::vector<asio::ip::tcp::endpoint> candidates(results.begin(), results.end());
  // Peers resolve names in the family of their own port, so all servers must choose alike.
  const auto ipv4 =
      std::ranges::find_if(candidates, [](const auto& endpoint) { return endpoint.address().is_v4(); });
  asio::ip::tcp::acceptor stream(context, ipv4 == candidates.end() ? candidates.front() : *ipv4);
  const asio::ip::tcp::endpoint bound = stream.local_endpoint();
  asio::ip::udp::socket datagram(context, asio::ip::udp::endpoint(bound.address(), bound.port()));
  datagram.set_option(asio::socket_base::receive_buffer_size(kDatagramBufferBytes));
  return {std::move(stream), std::move(datagram)};
}

// Throws boost::system::system_error.
PeerSockets adopt_peer_port(asio::io_context& context, const SavedTransport& saved) {
  int family = 0;
  socklen_t family_bytes = sizeof(family);
  getsockopt(saved.stream_descriptor, SOL_SOCKET, SO_DOMAIN, &family, &family_bytes);
  const bool is_ipv4 = family == AF_INET;
  return {{context, is_ipv4 ? asio::ip::tcp::v4() : asio::ip::tcp::v6(), saved.stream_descriptor},
          {context, is_ipv4 ? asio::ip::udp::v4() : asio::ip::udp::v6(), saved.datagram_descriptor}};
}

}  // namespace

struct PeerTransport::Parts {
  Parts(asio::io_context& context, const PageArena& arena, const TransportOptions& options,
        PeerSockets sockets)
      : port(sockets.stream.local_endpoint().port()),
        stream_descriptor(sockets.stream.native_handle()),
        datagram_descriptor(sockets.datagram.native_handle()),
        keys(options.cluster_keys),
        fence(arena),
        resolver(sockets.datagram.local_endpoint().protocol()),
        connector({.incarnation = options.incarnation, .page_bytes = arena.get_page_bytes()}, keys, resolver),
        exit_detector(context, resolver, keys),
        monitor(context, connector, exit_detector, settings,
                [this, on_event = options.on_lender_event](Incarnation lender, LenderEvent event) {
                  if (event == LenderEvent::kReachable) page_transfer.notify_waiters();
                  on_event(lender, event);
                }),
        transfer_loops(options.thread_count, "page-transfers", EventLoop::Priority::kBackground),
        page_server(fence, keys, options.thread_count, transfer_loops),
        page_transfer(transfer_loops, monitor, settings, arena.get_page_bytes(), options.pool_bytes),
        control(context, connector, keys, exit_detector, options.on_message),
        datagrams(std::move(sockets.datagram), resolver, keys, options.on_datagram),
        listener(std::move(sockets.stream), connector, [this](TcpSocket socket, PeerSession session) {
          dispatch_connection(std::move(socket), std::move(session));
        }) {
    resolver.start_resident_thread();
  }

  void dispatch_connection(TcpSocket socket, PeerSession session) {
    if (session.channel == Channel::kControl) {
      const auto executor = socket.get_executor();
      spawn_task(executor, control.receive_messages(std::move(socket), std::move(session)));
    } else if (session.channel <= Channel::kPageTransfers) {
      page_server.add_connection(std::move(socket), session);
    } else if (const PeerListener::Handler& handler = channel_handlers[session.channel]) {
      handler(std::move(socket), std::move(session));
    }
  }

  const uint16_t port;
  const int stream_descriptor;
  const int datagram_descriptor;
  ClusterKeys keys;
  PageIoSettings settings;
  PageFence fence;
  AddressResolver resolver;
  PeerConnector connector;
  ExitDetector exit_detector;
  LenderMonitor monitor;
  EventLoopGroup transfer_loops;
  PageServer page_server;
  TcpPageTransfer page_transfer;
  ControlChannel control;
  DatagramChannel datagrams;
  std::map<Channel, PeerListener::Handler> channel_handlers;
  PeerListener listener;
};

Result<std::unique_ptr<PeerTransport>> PeerTransport::open(asio::io_context& control_loop,
                                                           const PageArena& arena,
                                                           const TransportOptions& options) {
  try {
    const SavedTransport* saved = options.saved;
    std::unique_ptr<PeerTransport> transport(new PeerTransport(
        std::make_unique<Parts>(control_loop, arena, options,
                                saved != nullptr ? adopt_peer_port(control_loop, *saved)
                                                 : bind_peer_port(control_loop, options.listen))));
    if (saved == nullptr) return transport;
    transport->parts_->page_transfer.set_write_sequence(saved->write_sequence);
    return transport->get_fence().restore_state(saved->fence).map([&] { return std::move(transport); });
  } catch (const boost::system::system_error& error) {
    return make_error("cannot listen on peer_listen {} (TCP and UDP): {}", to_string(options.listen),
                      error.code().message());
  }
}

PeerTransport::PeerTransport(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

PeerTransport::~PeerTransport() { parts_->transfer_loops.stop(); }

void PeerTransport::send_message(const std::string& address, std::string message) {
  parts_->control.send_message(address, std::move(message));
}

void PeerTransport::send_datagram(const std::string& address, std::string payload) {
  parts_->datagrams.send_datagram(address, std::move(payload));
}

bool PeerTransport::has_unsent_messages() const { return parts_->control.has_unsent_messages(); }

void PeerTransport::set_channel_handler(Channel channel, PeerListener::Handler handler) {
  parts_->channel_handlers[channel] = std::move(handler);
}

uint16_t PeerTransport::get_port() const { return parts_->port; }

const PeerConnector& PeerTransport::get_connector() const { return parts_->connector; }

void PeerTransport::replace_cluster_keys(std::vector<std::string> keys) {
  parts_->keys.replace_keys(std::move(keys));
}

PageIoSettings& PeerTransport::get_page_io_settings() { return parts_->settings; }

PageFence& PeerTransport::get_fence() { return parts_->fence; }

PageTransfer& PeerTransport::get_page_transfer() { return parts_->page_transfer; }

std::unique_ptr<PageReader> PeerTransport::create_page_reader(asio::io_context& worker_loop) {
  return std::make_unique<TcpPageReader>(worker_loop, parts_->monitor, parts_->settings);
}

std::unique_ptr<ThreadPause> PeerTransport::pause_transfers() {
  auto pause = std::make_unique<ThreadPause>();
  for (size_t index = 0; index < parts_->transfer_loops.get_count(); ++index)
    asio::post(parts_->transfer_loops.get_context(index), pause->make_task());
  pause->wait_for_tasks();
  return pause;
}

SavedTransport PeerTransport::save_state() const {
  return {parts_->stream_descriptor, parts_->datagram_descriptor, parts_->page_transfer.get_write_sequence(),
          parts_->fence.save_state()};
}

PageServerCounters PeerTransport::get_page_server_counters() const {
  return parts_->page_server.get_counters();
}

const BorrowerCounters& PeerTransport::get_borrower_counters() const {
  return parts_->monitor.get_counters();
}

}  // namespace memtide
