#include "base/system/listening_socket.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <boost/asio/local/stream_protocol.hpp>
#include <climits>
#include <set>

#include "base/clock.h"
#include "base/log.h"
#include "base/system/stoppable_call.h"

namespace memtide {
namespace {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Tcp = asio::ip::tcp;
using UnixAddress = asio::local::stream_protocol::endpoint;

// After a failed accept, such as with EMFILE. The connection stays in the kernel's backlog meanwhile.
constexpr Duration kAcceptBackoff = std::chrono::milliseconds(20);

Result<std::set<Tcp::endpoint>> resolve_endpoints(const HostPort& listen) {
  asio::io_context context(1);
  ErrorCode error;
  const auto results =
      Tcp::resolver(context).resolve(listen.host, std::to_string(listen.port), Tcp::resolver::passive, error);
  if (error) return tl::unexpected(error.message());
  return std::set<Tcp::endpoint>(results.begin(), results.end());
}

// getaddrinfo cannot be interrupted, so a name is looked up on a thread that a stop signal abandons.
Result<std::set<Tcp::endpoint>> resolve_until_stopped(const HostPort& listen) {
  if (parse_ip_address(listen.host)) return resolve_endpoints(listen);
  try {
    return call_until_stopped([listen] { return resolve_endpoints(listen); })
        .value_or(make_error("the server is stopping, and the name is not resolved yet"));
  } catch (const std::system_error& error) {
    return make_error("cannot start the thread that resolves the name (see ulimit -u): {}",
                      error.code().message());
  }
}

// Binds a socket without SO_REUSEPORT, and closes it. Returns false if the kernel refuses.
bool try_bind(const Tcp::endpoint& address) {
  const int descriptor = socket(address.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return false;
  const int is_enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  if (address.address().is_v6())
    setsockopt(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, &is_enabled, sizeof(is_enabled));
  const bool is_bound = bind(descriptor, address.data(), address.size()) == 0;
  close(descriptor);
  return is_bound;
}

// Throws boost::system::system_error.
std::shared_ptr<const ListeningSocket> bind_socket(asio::io_context& context, const Tcp::endpoint& address,
                                                   const ListeningSockets& open_sockets) {
  const auto open = std::ranges::find(open_sockets, address, &ListeningSocket::get_address);
  if (open != open_sockets.end()) return *open;
  Tcp::acceptor acceptor(context, address.protocol());
  acceptor.set_option(Tcp::acceptor::reuse_address(true));
  for (const auto& other : open_sockets) {
    if (!other->overlaps(address)) continue;
    other->set_port_shared(true);
    acceptor.set_option(asio::detail::socket_option::boolean<SOL_SOCKET, SO_REUSEPORT>(true));
  }
  acceptor.bind(address);
  const Tcp::endpoint bound_address = acceptor.local_endpoint();
  return std::make_shared<ListeningSocket>(acceptor.release(), bound_address);
}

ino_t read_inode(const std::filesystem::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 ? status.st_ino : 0;
}

Tcp::endpoint read_local_address(int descriptor) {
  Tcp::endpoint address;
  socklen_t address_bytes = address.capacity();
  getsockname(descriptor, address.data(), &address_bytes);
  return address;
}

}  // namespace

ListeningSocket::ListeningSocket(int descriptor, std::filesystem::path path, ino_t inode)
    : descriptor_(descriptor),
      address_(path.empty() ? read_local_address(descriptor) : Address()),
      path_(std::move(path)),
      inode_(inode) {}

ListeningSocket::ListeningSocket(int descriptor, std::filesystem::path path)
    : descriptor_(descriptor), path_(std::move(path)), inode_(read_inode(path_)) {}

ListeningSocket::~ListeningSocket() {
  if (owns_file()) unlink(path_.c_str());
  close(descriptor_);
}

bool ListeningSocket::owns_file() const { return inode_ != 0 && read_inode(path_) == inode_; }

Result<> ListeningSocket::start_listening() const {
  if (listen(descriptor_, SOMAXCONN) != 0) return tl::unexpected(describe_errno());
  return {};
}

void ListeningSocket::set_port_shared(bool is_shared) const {
  const int value = is_shared ? 1 : 0;
  setsockopt(descriptor_, SOL_SOCKET, SO_REUSEPORT, &value, sizeof(value));
}

bool ListeningSocket::is_port_shared() const {
  int value = 0;
  socklen_t value_bytes = sizeof(value);
  getsockopt(descriptor_, SOL_SOCKET, SO_REUSEPORT, &value, &value_bytes);
  return value != 0;
}

// Linux caches SO_REUSEPORT for the port, until a socket without the option binds or listens on it. The two
// addresses cover both families. If neither is free, as beside the IPv6 wildcard, this socket listens anew,
// which fails the connections that arrive at that instant.
void ListeningSocket::make_port_exclusive() const {
  set_port_shared(false);
  if (try_bind({asio::ip::make_address_v4("127.255.255.254"), address_.port()}) ||
      try_bind({asio::ip::address_v6::any(), address_.port()}))
    return;
  shutdown(descriptor_, SHUT_RD);
  if (const Result<> listening = start_listening(); !listening)
    log_event(LogLevel::kError, "listen_failed", "port={} error={:?}", address_.port(), listening.error());
}

// A socket that is bound to an interface matches no SYN from another, and no interface has this index.
void ListeningSocket::divert_connections() const {
  const int interface_index = INT_MAX;
  setsockopt(descriptor_, SOL_SOCKET, SO_BINDTOIFINDEX, &interface_index, sizeof(interface_index));
}

bool ListeningSocket::overlaps(const Address& other) const {
  // The IPv6 wildcard also accepts IPv4 connections.
  const auto covers = [](const Address& left, const Address& right) {
    return left.address().is_unspecified() && (left.address().is_v6() || right.address().is_v4());
  };
  return path_.empty() && address_.port() == other.port() &&
         (get_ip_address(*address_.data()) == get_ip_address(*other.data()) || covers(address_, other) ||
          covers(other, address_));
}

bool overlaps_any(const ListeningSockets& sockets, const ListeningSocket::Address& address) {
  return std::ranges::any_of(sockets, [&](const auto& socket) { return socket->overlaps(address); });
}

bool serves_local_address(const ListeningSockets& sockets, int descriptor) {
  Tcp::endpoint address;
  socklen_t address_bytes = address.capacity();
  if (getsockname(descriptor, address.data(), &address_bytes) != 0) return false;
  if (address.data()->sa_family == AF_UNIX) {
    sockaddr_un local{};
    address_bytes = sizeof(local);
    return getsockname(descriptor, reinterpret_cast<sockaddr*>(&local), &address_bytes) == 0 &&
           std::ranges::count(sockets, std::filesystem::path(local.sun_path), &ListeningSocket::get_path) > 0;
  }
  // A socket of the IPv6 wildcard reports an IPv4 connection in the mapped form.
  if (const asio::ip::address_v6 ip(get_ip_address(*address.data())); ip.is_v4_mapped())
    address.address(asio::ip::make_address_v4(asio::ip::v4_mapped, ip));
  return overlaps_any(sockets, address);
}

Result<ListeningSockets> bind_sockets(const HostPort& listen, const ListeningSockets& open_sockets) {
  const Result<std::set<Tcp::endpoint>> addresses = resolve_until_stopped(listen);
  if (!addresses) return tl::unexpected(addresses.error());
  asio::io_context context(1);
  ErrorCode error;
  ListeningSockets sockets;
  for (const Tcp::endpoint& address : *addresses) {
    try {
      sockets.push_back(bind_socket(context, address, open_sockets));
    } catch (const boost::system::system_error& exception) {
      error = exception.code();
      // A name may also have addresses of other machines, or of a family that is disabled.
      if (error.value() != EADDRNOTAVAIL && error.value() != EAFNOSUPPORT)
        return tl::unexpected(error.message());
    }
  }
  if (sockets.empty()) return tl::unexpected(error.message());
  return sockets;
}

Result<> check_unix_socket_path(const std::filesystem::path& path) {
  if (access(path.parent_path().c_str(), W_OK | X_OK) != 0)
    return make_error("{}: {}", path.parent_path().string(), describe_errno());
  struct stat status{};
  if (lstat(path.c_str(), &status) != 0) return {};
  if (!S_ISSOCK(status.st_mode)) return make_error("the file exists, and is not a socket");
  const UnixAddress address(path.string());
  const int descriptor = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  const bool is_live = connect(descriptor, address.data(), address.size()) == 0 || errno == EAGAIN;
  const bool is_stale = !is_live && errno == ECONNREFUSED;
  const std::string cause = is_live ? "another process listens on it" : describe_errno();
  close(descriptor);
  return is_stale ? Result<>() : tl::unexpected(cause);
}

Result<std::shared_ptr<const ListeningSocket>> bind_unix_socket(const std::filesystem::path& path) {
  if (const Result<> usable = check_unix_socket_path(path); !usable) return tl::unexpected(usable.error());
  unlink(path.c_str());
  const UnixAddress address(path.string());
  const int descriptor = socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0);
  // Linux creates the file with the socket's mode.
  if (descriptor >= 0 && fchmod(descriptor, S_IRUSR | S_IWUSR) == 0 &&
      bind(descriptor, address.data(), address.size()) == 0)
    return std::make_shared<const ListeningSocket>(descriptor, path);
  const std::string cause = describe_errno();
  close(descriptor);
  return tl::unexpected(cause);
}

Result<ListeningSockets> open_listening_sockets(const HostPort& listen) {
  Result<ListeningSockets> sockets = bind_sockets(listen);
  if (!sockets) return sockets;
  for (const auto& socket : *sockets) {
    if (const Result<> listening = socket->start_listening(); !listening)
      return tl::unexpected(listening.error());
  }
  return sockets;
}

Acceptor::Acceptor(asio::io_context& context, std::shared_ptr<const ListeningSocket> socket, Handler handler)
    : Acceptor(context, std::move(socket),
               [this, handler = std::move(handler)] { return accept_connection(handler); }) {}

Acceptor::Acceptor(asio::io_context& context, std::shared_ptr<const ListeningSocket> socket,
                   AcceptFunction accept)
    : socket_(std::move(socket)),
      accept_(std::make_shared<AcceptFunction>(std::move(accept))),
      acceptor_(context, socket_->get_address().protocol(), socket_->get_descriptor()),
      backoff_timer_(context) {
  acceptor_.non_blocking(true);
  wait_for_connection();
}

Acceptor::~Acceptor() {
  ErrorCode ignored;
  acceptor_.release(ignored);
}

void Acceptor::accept_queued_connections() {
  for (int count = 0; count <= SOMAXCONN && !(*accept_)(); ++count) {
  }
}

ErrorCode Acceptor::accept_connection(const Handler& handler) {
  ErrorCode error;
  Tcp::endpoint peer;
  Tcp::socket socket = acceptor_.accept(peer, error);
  if (!error) handler(std::move(socket), get_ip_address(*peer.data()));
  return error;
}

// Unlike async_accept, this holds no accepted connection that destroying the acceptor would drop.
void Acceptor::wait_for_connection() {
  acceptor_.async_wait(Tcp::acceptor::wait_read, [this, lifetime = std::weak_ptr(accept_)](const ErrorCode&) {
    if (lifetime.expired()) return;
    if (const ErrorCode error = (*accept_)(); !error || error == asio::error::would_block)
      return wait_for_connection();
    backoff_timer_.expires_after(kAcceptBackoff);
    backoff_timer_.async_wait([this, lifetime](const ErrorCode&) {
      if (!lifetime.expired()) wait_for_connection();
    });
  });
}

}  // namespace memtide
