#include "tests/faults/proxy/proxy.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <random>
#include <thread>

#include "tools/history/value_codec.h"
#include "transport/peer/handshake.h"

namespace memtide::fault_proxy {
namespace {

constexpr size_t kBufferBytes = 256 * kKiB;
constexpr size_t kMaxHandshakeBytes = 256;

sockaddr_in make_loopback_address(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

Result<Socket> bind_loopback(int type, uint16_t port) {
  Socket result(socket(AF_INET, type, 0));
  const int enabled = 1;
  setsockopt(result.get_descriptor(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address = make_loopback_address(port);
  if (bind(result.get_descriptor(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      (type == SOCK_STREAM && listen(result.get_descriptor(), SOMAXCONN) != 0)) {
    return make_error("cannot listen on port {}: {}", port, describe_errno());
  }
  return result;
}

// Wakes a blocked receive, and makes close send RST.
void prepare_reset(const Socket& socket) {
  const linger abortive{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_LINGER, &abortive, sizeof(abortive));
  shutdown(socket.get_descriptor(), SHUT_RD);
}

// Flips bits in page contents and not in frames, which have zeros and small status bytes where ciphertext
// rarely has. Returns the count of flipped bits.
uint64_t corrupt_values(std::span<char> bytes, double probability, std::minstd_rand& random) {
  constexpr size_t kWindowBytes = 64;
  constexpr uint8_t kMaxStatusByte = 8;
  uint64_t count = 0;
  for (; bytes.size() >= kWindowBytes; bytes = bytes.subspan(kWindowBytes)) {
    const std::span<char> window = bytes.first(kWindowBytes);
    char& byte = window[(kWindowBytes / 2) - 4 + (random() % 8)];
    if (!std::bernoulli_distribution(probability)(random) || std::ranges::count(window, 0) > 0 ||
        static_cast<uint8_t>(byte) <= kMaxStatusByte) {
      continue;
    }
    byte = static_cast<char>(byte ^ (1 << (random() % 8)));
    ++count;
  }
  return count;
}

}  // namespace

Result<> Proxy::start_routes(std::vector<Route> routes) {
  routes_ = std::move(routes);
  for (const Route& route : routes_) {
    Result<Socket> socket = bind_loopback(SOCK_DGRAM, route.advertised_port);
    if (!socket) return tl::unexpected(socket.error());
    datagram_sockets_.push_back(std::move(*socket));
  }
  for (int index = 0; index < std::ssize(routes_); ++index) {
    Result<Socket> listener = bind_loopback(SOCK_STREAM, routes_[index].advertised_port);
    if (!listener) return tl::unexpected(listener.error());
    std::thread(&Proxy::accept_connections, this, std::move(*listener), index).detach();
    std::thread(&Proxy::forward_datagrams, this, index).detach();
  }
  return {};
}

size_t Proxy::reset_connections(int server_index) {
  const std::scoped_lock guard(mutex_);
  size_t count = 0;
  for (const std::weak_ptr<Connection>& entry : connections_) {
    const std::shared_ptr<Connection> connection = entry.lock();
    if (!connection || (connection->server_index != server_index &&
                        links_.find_server(connection->client_incarnation) != server_index)) {
      continue;
    }
    connection->is_reset = true;
    prepare_reset(connection->client->get_socket());
    prepare_reset(connection->server->get_socket());
    ++count;
  }
  return count;
}

void Proxy::accept_connections(const Socket& listener, int server_index) {
  while (true) {
    const int descriptor = accept(listener.get_descriptor(), nullptr, nullptr);
    if (descriptor >= 0)
      std::thread(&Proxy::serve_connection, this, Socket(descriptor), server_index).detach();
  }
}

std::optional<std::string> Proxy::TlsSocket::apply_input(std::string_view ciphertext) {
  const std::scoped_lock guard(mutex_);
  const Result<std::string_view> plaintext = tls_.decrypt(ciphertext);
  return socket_.send_all(tls_.take_handshake_output()) && plaintext ? std::optional<std::string>(*plaintext)
                                                                     : std::nullopt;
}

std::optional<std::string> Proxy::TlsSocket::receive_records() {
  static thread_local std::vector<char> buffer(kBufferBytes);
  const size_t byte_count = socket_.receive_some(buffer);
  return byte_count == 0 ? std::nullopt : apply_input({buffer.data(), byte_count});
}

bool Proxy::TlsSocket::establish_tls() {
  bool is_open = apply_input({}).has_value();
  while (is_open && !tls_.is_established()) is_open = receive_records().has_value();
  return is_open;
}

std::string Proxy::TlsSocket::receive_some() {
  std::optional<std::string> plaintext = "";
  while (plaintext && plaintext->empty()) plaintext = receive_records();
  return plaintext.value_or("");
}

bool Proxy::TlsSocket::send_all(std::string_view plaintext) {
  std::unique_lock guard(mutex_);
  const Result<std::string_view> records = tls_.encrypt(plaintext);
  guard.unlock();
  return records && socket_.send_all(*records);
}

void Proxy::serve_connection(Socket client_socket, int server_index) {
  client_socket.disable_nagle();
  auto client = std::make_unique<TlsSocket>(std::move(client_socket), keys_);
  const std::string first_frame = client->receive_some();
  if (first_frame.size() != sizeof(Hello)) return;
  const auto hello = load_frame<Hello>(first_frame);
  Result<Socket> server_socket = Socket::connect_tcp({"127.0.0.1", routes_[server_index].server_port}, {});
  const auto make_server = [&](Socket& socket) {
    return std::make_unique<TlsSocket>(std::move(socket), client->get_cluster_key(), true);
  };
  std::unique_ptr<TlsSocket> server = server_socket ? make_server(*server_socket) : nullptr;
  if (!server || !server->establish_tls()) {
    links_.wait_until_unblocked({server_index, links_.find_server(hello.client.incarnation)});
    return;
  }
  const auto connection =
      std::make_shared<Connection>(std::move(client), std::move(server), hello.client.incarnation,
                                   server_index, hello.channel != Channel::kControl);
  {
    const std::scoped_lock guard(mutex_);
    std::erase_if(connections_, [](const std::weak_ptr<Connection>& entry) { return entry.expired(); });
    connections_.push_back(connection);
  }
  const std::jthread replies([&] { forward_stream(*connection, /*is_toward_server=*/false, {}); });
  forward_stream(*connection, /*is_toward_server=*/true, first_frame);
}

// `buffer` has been received already.
void Proxy::forward_stream(Connection& connection, bool is_toward_server, std::string buffer) {
  TlsSocket& input = is_toward_server ? *connection.client : *connection.server;
  TlsSocket& output = is_toward_server ? *connection.server : *connection.client;
  std::minstd_rand random(static_cast<uint32_t>(connection.client_incarnation));
  for (size_t forwarded_bytes = 0;; buffer.clear()) {
    if (buffer.empty()) buffer = input.receive_some();
    Link link{links_.find_server(connection.client_incarnation), connection.server_index};
    if (!is_toward_server) std::swap(link.source, link.destination);
    const LinkFault fault = links_.wait_until_unblocked(link);
    if (connection.is_reset) return;
    std::this_thread::sleep_for(fault.delay);
    if (buffer.find(history::kChunkMarker) != std::string::npos) ++cleartext_count_;
    if (fault.corruption_probability > 0 && connection.carries_pages &&
        forwarded_bytes > kMaxHandshakeBytes) {
      corrupted_value_count_ += corrupt_values(buffer, fault.corruption_probability, random);
    }
    if (buffer.empty() || !output.send_all(buffer)) break;
    forwarded_bytes += buffer.size();
  }
  shutdown(output.get_socket().get_descriptor(), SHUT_RDWR);
}

// A datagram leaves from its sender's advertised port, so that a reply to its source passes the proxy too.
void Proxy::forward_datagrams(int server_index) {
  const sockaddr_in destination = make_loopback_address(routes_[server_index].server_port);
  std::vector<char> buffer(UINT16_MAX);
  while (true) {
    sockaddr_in source{};
    socklen_t source_bytes = sizeof(source);
    const ssize_t byte_count =
        recvfrom(datagram_sockets_[server_index].get_descriptor(), buffer.data(), buffer.size(), 0,
                 reinterpret_cast<sockaddr*>(&source), &source_bytes);
    const auto route = std::ranges::find(routes_, ntohs(source.sin_port), &Route::server_port);
    const auto source_index = static_cast<int>(route - routes_.begin());
    if (byte_count < 0 || route == routes_.end() || links_.is_blocked({source_index, server_index})) continue;
    sendto(datagram_sockets_[source_index].get_descriptor(), buffer.data(), static_cast<size_t>(byte_count),
           0, reinterpret_cast<const sockaddr*>(&destination), sizeof(destination));
  }
}

}  // namespace memtide::fault_proxy
