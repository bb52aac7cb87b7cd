// Listening TCP and Unix sockets. Binding, listening and accepting are separate steps, so that a caller can
// bind all the addresses that it needs before it changes anything, and can pass a socket from one acceptor to
// another.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/system/address.h"

namespace memtide {

// Owns the descriptor. Thread-safe.
class ListeningSocket {
 public:
  using Address = boost::asio::ip::tcp::endpoint;

  ListeningSocket(int descriptor, Address address) : descriptor_(descriptor), address_(std::move(address)) {}
  // A Unix socket that is bound to `path`. Its address overlaps no other. The destructor removes the file.
  ListeningSocket(int descriptor, std::filesystem::path path);
  // Adopts the socket of another program. `path` and `inode` are those of a Unix socket, or empty and 0.
  ListeningSocket(int descriptor, std::filesystem::path path, ino_t inode);
  ~ListeningSocket();
  ListeningSocket(const ListeningSocket&) = delete;
  ListeningSocket& operator=(const ListeningSocket&) = delete;

  // Does nothing if the socket listens already.
  Result<> start_listening() const;
  // SO_REUSEPORT. A wildcard and a specific address can listen on one port only while both sockets have it.
  void set_port_shared(bool is_shared) const;
  bool is_port_shared() const;
  // Makes the kernel refuse overlapping sockets again, which set_port_shared(false) alone does not. Requires
  // that this socket listens, and that the sockets that overlap it are closed.
  void make_port_exclusive() const;
  // Sends new connections to an overlapping socket. Handshakes that have begun still complete on this one.
  void divert_connections() const;
  // True if one connection could reach either socket.
  bool overlaps(const Address& other) const;

  int get_descriptor() const { return descriptor_; }
  const Address& get_address() const { return address_; }
  // Empty for a TCP socket.
  const std::filesystem::path& get_path() const { return path_; }
  ino_t get_inode() const { return inode_; }
  // False once the file of a Unix socket has been removed or replaced.
  bool owns_file() const;

 private:
  const int descriptor_;
  const Address address_;
  const std::filesystem::path path_;
  const ino_t inode_ = 0;
};

using ListeningSockets = std::vector<std::shared_ptr<const ListeningSocket>>;

bool overlaps_any(const ListeningSockets& sockets, const ListeningSocket::Address& address);
// True if a new connection to the local address of the connected socket `descriptor` would reach `sockets`.
bool serves_local_address(const ListeningSockets& sockets, int descriptor);

// Returns a bound socket for each address of `listen.host` that this machine has, and at least one. Blocks
// while it resolves the name, unless is_stop_signal_pending. A socket of `open_sockets` with the same address
// is reused. A new socket that overlaps one of them is returned with its port shared, and so is that one.
// Errors do not name `listen`.
Result<ListeningSockets> bind_sockets(const HostPort& listen, const ListeningSockets& open_sockets = {});

// Fails if bind_unix_socket cannot work: the path has a live socket or another kind of file, or its directory
// is not writable.
Result<> check_unix_socket_path(const std::filesystem::path& path);
// Replaces the file of a socket on which nobody listens. The new one is for its owner only.
Result<std::shared_ptr<const ListeningSocket>> bind_unix_socket(const std::filesystem::path& path);

// bind_sockets, and then start_listening on each.
Result<ListeningSockets> open_listening_sockets(const HostPort& listen);

// Accepts the connections of one socket until it is destroyed. The socket may have one acceptor at a time,
// and queues connections while it has none. Used on the thread of `context`.
class Acceptor {
 public:
  using Handler = std::function<void(boost::asio::ip::tcp::socket, const IpAddress& peer)>;

  // Takes connections from the socket's queue. Returns would_block if that is empty.
  using AcceptFunction = std::function<boost::system::error_code()>;

  Acceptor(boost::asio::io_context& context, std::shared_ptr<const ListeningSocket> socket, Handler handler);
  // For an owner that accepts the connections itself.
  Acceptor(boost::asio::io_context& context, std::shared_ptr<const ListeningSocket> socket,
           AcceptFunction accept);
  ~Acceptor();
  Acceptor(const Acceptor&) = delete;
  Acceptor& operator=(const Acceptor&) = delete;

  // Passes the connections in the socket's queue to the handler, which closing the socket would reset.
  void accept_queued_connections();

  const std::shared_ptr<const ListeningSocket>& get_socket() const { return socket_; }

 private:
  boost::system::error_code accept_connection(const Handler& handler);
  void wait_for_connection();

  const std::shared_ptr<const ListeningSocket> socket_;
  const std::shared_ptr<const AcceptFunction> accept_;  // Pending operations hold a weak_ptr to it.
  boost::asio::ip::tcp::acceptor acceptor_;
  boost::asio::steady_timer backoff_timer_;
};

}  // namespace memtide
