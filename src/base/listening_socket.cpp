#include "base/listening_socket.h"

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/clock.h"

namespace memtide {
namespace {

namespace asio = boost::asio;
using ErrorCode = boost::system::error_code;
using Tcp = asio::ip::tcp;

// After a failed accept, such as with EMFILE. The connection stays in the kernel's backlog meanwhile.
constexpr Duration kAcceptBackoff = std::chrono::milliseconds(20);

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

}  // namespace

ListeningSocket::~ListeningSocket() { close(descriptor_); }

Result<> ListeningSocket::start_listening() const {
  if (listen(descriptor_, SOMAXCONN) != 0) return tl::unexpected(describe_errno());
  return {};
}

void ListeningSocket::set_port_shared(bool is_shared) const {
  const int value = is_shared ? 1 : 0;
  setsockopt(descriptor_, SOL_SOCKET, SO_REUSEPORT, &value, sizeof(value));
}

bool ListeningSocket::overlaps(const Address& other) const {
  // The IPv6 wildcard also accepts IPv4 connections.
  const auto covers = [](const Address& left, const Address& right) {
    return left.address().is_unspecified() && (left.address().is_v6() || right.address().is_v4());
  };
  return address_.port() == other.port() &&
         (get_ip_address(*address_.data()) == get_ip_address(*other.data()) || covers(address_, other) ||
          covers(other, address_));
}

Result<ListeningSockets> bind_sockets(const HostPort& listen, const ListeningSockets& open_sockets) {
  asio::io_context context(1);
  ErrorCode error;
  const auto results =
      Tcp::resolver(context).resolve(listen.host, std::to_string(listen.port), Tcp::resolver::passive, error);
  ListeningSockets sockets;
  for (const Tcp::endpoint& address : std::set<Tcp::endpoint>(results.begin(), results.end())) {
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
    : socket_(std::move(socket)),
      handler_(std::make_shared<Handler>(std::move(handler))),
      acceptor_(context, socket_->get_address().protocol(), socket_->get_descriptor()),
      backoff_timer_(context) {
  accept_next_connection();
}

Acceptor::~Acceptor() {
  ErrorCode ignored;
  acceptor_.release(ignored);
}

void Acceptor::accept_next_connection() {
  acceptor_.async_accept([this, lifetime = std::weak_ptr(handler_)](ErrorCode error, Tcp::socket socket) {
    if (lifetime.expired()) return;
    if (error) {
      backoff_timer_.expires_after(kAcceptBackoff);
      backoff_timer_.async_wait([this, lifetime](const ErrorCode&) {
        if (!lifetime.expired()) accept_next_connection();
      });
      return;
    }
    const Tcp::endpoint peer = socket.remote_endpoint(error);  // Fails if the peer has reset the connection.
    if (!error) (*handler_)(std::move(socket), get_ip_address(*peer.data()));
    accept_next_connection();
  });
}

}  // namespace memtide
