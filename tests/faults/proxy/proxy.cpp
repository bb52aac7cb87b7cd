#include "tests/faults/proxy/proxy.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <random>
#include <thread>

#include "tools/history/value_codec.h"
#include "transport/page/batch_codec.h"
#include "transport/page/page_frames.h"
#include "transport/peer/nonce_handshake.h"

namespace memtide::fault_proxy {
namespace {

constexpr size_t kBufferBytes = 256 * kKiB;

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

// Flips a bit in each 64 bytes with `probability`. Returns the count of flipped bits.
uint64_t corrupt_values(std::span<char> bytes, double probability, std::minstd_rand& random) {
  constexpr size_t kWindowBytes = 64;
  uint64_t count = 0;
  for (; probability > 0 && bytes.size() >= kWindowBytes; bytes = bytes.subspan(kWindowBytes)) {
    if (!std::bernoulli_distribution(probability)(random)) continue;
    char& byte = bytes[random() % kWindowBytes];
    byte = static_cast<char>(byte ^ (1 << (random() % 8)));
    ++count;
  }
  return count;
}

template <typename Frame>
std::optional<Frame> receive_frame(const Socket& socket) {
  std::array<char, sizeof(Frame)> bytes{};
  const bool is_complete =
      recv(socket.get_descriptor(), bytes.data(), bytes.size(), MSG_WAITALL) == std::ssize(bytes);
  return is_complete ? std::optional(load_frame<Frame>(bytes)) : std::nullopt;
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

std::string Proxy::TlsSocket::receive_message() {
  const std::optional<Wire32> byte_count = receive_frame<Wire32>(socket_);
  if (!byte_count) return "";
  std::string records(*byte_count, '\0');
  const bool is_complete =
      recv(socket_.get_descriptor(), records.data(), records.size(), MSG_WAITALL) == std::ssize(records);
  return is_complete ? apply_input(records).value_or("") : "";
}

bool Proxy::TlsSocket::send_message(std::string_view plaintext) {
  std::unique_lock guard(mutex_);
  const Result<std::string_view> records = tls_.encrypt(plaintext);
  guard.unlock();
  if (!records) return false;
  const Wire32 byte_count = records->size();
  return socket_.send_all(std::string(get_frame_bytes(byte_count)).append(*records));
}

void Proxy::serve_connection(Socket client_socket, int server_index) {
  client_socket.disable_nagle();
  if (routes_[server_index].is_transparent) return pass_connection(client_socket, server_index);
  char type = 0;
  if (recv(client_socket.get_descriptor(), &type, 1, MSG_PEEK) == 1 && type == kNonceHelloType)
    return serve_page_connection(std::move(client_socket), server_index);
  auto client = std::make_unique<TlsSocket>(std::move(client_socket), keys_);
  const std::string first_frame = client->receive_some();
  if (first_frame.size() != sizeof(Hello)) return;
  const auto hello = load_frame<Hello>(first_frame);
  if (is_page_channel(hello.channel)) return;  // The server has rejected its nonce handshake.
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
      add_connection(std::move(client), std::move(server), hello.client.incarnation, server_index);
  connection->carries_messages = hello.channel == Channel::kPlacement;
  const std::jthread replies([&] { forward_stream(*connection, /*is_toward_server=*/false, {}); });
  forward_stream(*connection, /*is_toward_server=*/true, first_frame);
}

std::shared_ptr<Proxy::Connection> Proxy::add_connection(std::unique_ptr<TlsSocket> client,
                                                         std::unique_ptr<TlsSocket> server,
                                                         Incarnation client_incarnation, int server_index) {
  auto connection =
      std::make_shared<Connection>(std::move(client), std::move(server), client_incarnation, server_index);
  const std::scoped_lock guard(mutex_);
  std::erase_if(connections_, [](const std::weak_ptr<Connection>& entry) { return entry.expired(); });
  connections_.push_back(connection);
  return connection;
}

// The three frames of the handshake pass unchanged.
void Proxy::serve_page_connection(Socket client_socket, int server_index) {
  const std::optional<NonceHello> hello = receive_frame<NonceHello>(client_socket);
  if (!hello || !is_page_channel(hello->body.hello.channel)) return;
  const Incarnation incarnation = hello->body.hello.client.incarnation;
  Result<Socket> server_socket = Socket::connect_tcp({"127.0.0.1", routes_[server_index].server_port}, {});
  if (!server_socket) {
    links_.wait_until_unblocked({server_index, links_.find_server(incarnation)});
    return;
  }
  const auto connection = add_connection(std::make_unique<TlsSocket>(std::move(client_socket), keys_),
                                         std::make_unique<TlsSocket>(std::move(*server_socket), keys_),
                                         incarnation, server_index);
  const Socket& client = connection->client->get_socket();
  const Socket& server = connection->server->get_socket();
  const auto pass_frame = [&](const auto& frame, bool is_toward_server) {
    return wait_for_link(*connection, is_toward_server, {}) && frame &&
           (is_toward_server ? server : client).send_all(get_frame_bytes(*frame));
  };
  if (!pass_frame(hello, /*is_toward_server=*/true)) return;
  const std::optional<NonceWelcome> welcome = receive_frame<NonceWelcome>(server);
  if (!pass_frame(welcome, /*is_toward_server=*/false) || !welcome) return;
  const std::shared_ptr<NonceSession> session = open_client_session(keys_, *hello, *welcome);
  // The first requests follow the confirmation at once, so the link delays them together.
  const std::optional<Mac> confirmation = receive_frame<Mac>(client);
  if (!session || !confirmation || !server.send_all(get_frame_bytes(*confirmation))) return;
  const std::jthread replies([&] {
    forward_batches<PageReply>(*connection, /*is_toward_server=*/false, session->export_receiving_key());
  });
  forward_batches<PageOperation>(*connection, /*is_toward_server=*/true, session->export_sending_key());
}

void Proxy::pass_connection(const Socket& client, int server_index) {
  const Result<Socket> server = Socket::connect_tcp({"127.0.0.1", routes_[server_index].server_port}, {});
  if (!server) return;
  const auto pass_bytes = [&](const Socket& input, const Socket& output, Link link) {
    std::vector<char> buffer(kBufferBytes);
    for (bool is_open = true; is_open;) {
      const std::string_view bytes(buffer.data(), input.receive_some(buffer));
      std::this_thread::sleep_for(links_.wait_until_unblocked(link).delay);
      is_open = !bytes.empty() && output.send_all(bytes);
    }
    shutdown(output.get_descriptor(), SHUT_WR);
  };
  const std::jthread replies([&] {
    pass_bytes(*server, client, {server_index, kUnknownServer});
    shutdown(client.get_descriptor(), SHUT_RD);
  });
  pass_bytes(client, *server, {kUnknownServer, server_index});
}

std::optional<LinkFault> Proxy::wait_for_link(const Connection& connection, bool is_toward_server,
                                              std::string_view buffer) {
  Link link{links_.find_server(connection.client_incarnation), connection.server_index};
  if (!is_toward_server) std::swap(link.source, link.destination);
  const LinkFault fault = links_.wait_until_unblocked(link);
  if (connection.is_reset) return std::nullopt;
  std::this_thread::sleep_for(fault.delay);
  if (buffer.find(history::kChunkMarker) != std::string::npos) ++cleartext_count_;
  return fault;
}

// `buffer` has been received already.
void Proxy::forward_stream(Connection& connection, bool is_toward_server, std::string buffer) {
  TlsSocket& input = is_toward_server ? *connection.client : *connection.server;
  TlsSocket& output = is_toward_server ? *connection.server : *connection.client;
  for (bool is_message = false;; buffer.clear(), is_message = connection.carries_messages) {
    if (buffer.empty()) buffer = is_message ? input.receive_message() : input.receive_some();
    if (!wait_for_link(connection, is_toward_server, buffer)) return;
    if (buffer.empty() || !(is_message ? output.send_message(buffer) : output.send_all(buffer))) break;
  }
  shutdown(output.get_socket().get_descriptor(), SHUT_RDWR);
}

// Each entry leaves in a batch of its own. Only payloads are corrupted.
template <typename Entry>
void Proxy::forward_batches(Connection& connection, bool is_toward_server, const AesGcm::Key& key) {
  TlsSocket& input = is_toward_server ? *connection.client : *connection.server;
  TlsSocket& output = is_toward_server ? *connection.server : *connection.client;
  BatchReader<Entry> reader(key);
  BatchHeaderEncoder encoder(key);
  std::minstd_rand random(static_cast<uint32_t>(connection.client_incarnation));
  std::vector<char> buffer(kBufferBytes);
  for (bool is_open = true; is_open;) {
    std::span<const char> bytes(buffer.data(), input.get_socket().receive_some(buffer));
    const std::optional<LinkFault> fault =
        wait_for_link(connection, is_toward_server, {bytes.data(), bytes.size()});
    if (!fault) return;
    is_open = !bytes.empty();
    std::string batches;
    while (is_open) {
      const std::span<const char> payload = reader.take_payload(bytes);
      batches.append(payload.begin(), payload.end());
      corrupted_value_count_ +=
          corrupt_values(std::span(batches).last(payload.size()), fault->corruption_probability, random);
      if (reader.get_missing_bytes() > 0) break;
      const Result<std::optional<Entry>> result = reader.take_entry(bytes);
      is_open = result.has_value();
      const std::optional<Entry> entry = result.value_or(std::nullopt);
      if (!entry) break;
      encoder.append_header(get_frame_bytes(*entry), batches);
    }
    is_open = is_open && output.get_socket().send_all(batches);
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
