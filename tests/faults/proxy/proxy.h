// Forwards the peer traffic of servers on loopback. Each server advertises its port at the proxy.
//
// It terminates TLS on both sides, with the key that the client has used, and derives the keys of page
// connections from their nonce handshakes. So it sees the plaintext. A connection's source is the incarnation
// in its Hello, and a datagram's is its source port. The threads are detached, so a Proxy lives until the
// process exits. Thread-safe.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "tests/faults/proxy/links.h"
#include "tools/history/socket.h"
#include "transport/peer/tls_stream.h"

namespace memtide::fault_proxy {

struct Route {
  uint16_t advertised_port = 0;
  uint16_t server_port = 0;
  // TLS passes through, as forwarded clients need. The source of each connection is then kUnknownServer.
  bool is_transparent = false;
};

class Proxy {
 public:
  // A route's index is its server's index.
  Result<> start_routes(std::vector<Route> routes);

  ClusterKeys& get_keys() { return keys_; }
  Links& get_links() { return links_; }
  uint64_t get_corrupted_value_count() const { return corrupted_value_count_; }
  // The count of forwarded buffers that contained history::kChunkMarker.
  uint64_t get_cleartext_count() const { return cleartext_count_; }
  // Resets both ends of each connection from or to the server, and returns the connection count.
  size_t reset_connections(int server_index);

 private:
  // One thread may send while another receives.
  class TlsSocket {
   public:
    template <typename... Arguments>
    explicit TlsSocket(Socket socket, const Arguments&... tls_arguments)
        : socket_(std::move(socket)), tls_(tls_arguments...) {}

    const Socket& get_socket() const { return socket_; }
    const std::string& get_cluster_key() const { return tls_.get_cluster_key(); }
    // The client's half of the handshake. receive_some performs the server's.
    bool establish_tls();
    // Empty after the end of the stream or an error.
    std::string receive_some();
    bool send_all(std::string_view plaintext);
    // Likewise, for the messages of a PeerExchange, whose length precedes their records.
    std::string receive_message();
    bool send_message(std::string_view plaintext);

   private:
    std::optional<std::string> apply_input(std::string_view ciphertext);
    std::optional<std::string> receive_records();

    Socket socket_;
    std::mutex mutex_;
    TlsStream tls_;
  };

  struct Connection {
    std::unique_ptr<TlsSocket> client;
    std::unique_ptr<TlsSocket> server;
    Incarnation client_incarnation = 0;
    int server_index = 0;
    std::atomic<bool> is_reset = false;
    bool carries_messages = false;  // After the handshake.
  };

  void accept_connections(const Socket& listener, int server_index);
  void serve_connection(Socket client_socket, int server_index);
  std::shared_ptr<Connection> add_connection(std::unique_ptr<TlsSocket> client,
                                             std::unique_ptr<TlsSocket> server,
                                             Incarnation client_incarnation, int server_index);
  void serve_page_connection(Socket client_socket, int server_index);
  void pass_connection(const Socket& client, int server_index);
  void forward_stream(Connection& connection, bool is_toward_server, std::string buffer);
  // Delays `buffer`, and searches it for cleartext. Returns nullopt if the connection has been reset.
  std::optional<LinkFault> wait_for_link(const Connection& connection, bool is_toward_server,
                                         std::string_view buffer);
  template <typename Entry>
  void forward_batches(Connection& connection, bool is_toward_server, const AesGcm::Key& key);
  void forward_datagrams(int server_index);

  std::vector<Route> routes_;
  std::vector<Socket> datagram_sockets_;
  ClusterKeys keys_{{}};
  Links links_;
  std::atomic<uint64_t> corrupted_value_count_ = 0;
  std::atomic<uint64_t> cleartext_count_ = 0;
  std::mutex mutex_;
  std::vector<std::weak_ptr<Connection>> connections_;
};

}  // namespace memtide::fault_proxy
