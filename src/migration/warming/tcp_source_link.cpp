#include "migration/warming/tcp_source_link.h"

#include <fcntl.h>

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <optional>
#include <utility>

namespace memtide {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr size_t kReadBytes = 64 * kKiB;

// Its handlers keep it alive, so it can outlast its link.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(asio::io_context& context, HostPort own_address)
      : resolver_(context), socket_(context), own_address_(std::move(own_address)) {}

  void start_connecting(const HostPort& source) {
    error_code parse_error;
    const asio::ip::address address = asio::ip::make_address(source.host, parse_error);
    if (!parse_error) return connect_socket(std::vector{tcp::endpoint(address, source.port)});
    try {
      resolver_.async_resolve(
          source.host, std::to_string(source.port),
          [this, self = shared_from_this()](const error_code& error,
                                            const tcp::resolver::results_type& results) {
            if (error) return fail_connection("cannot resolve the source's name: " + error.message());
            if (!error_) connect_socket(results);
          });
    } catch (const boost::system::system_error& error) {  // The system has refused the resolver's thread.
      fail_connection(error.what());
    }
  }

  void write_bytes(std::string_view bytes) {
    if (!is_connected_)
      return write_formatted_bytes([text = std::string(bytes)](std::string_view) { return text; });
    unsent_bytes_.append(bytes);
    start_write();
  }

  void write_formatted_bytes(SourceLink::Formatter format_bytes) {
    if (is_connected_) return write_bytes(format_bytes(local_address_));
    early_writes_.push_back(std::move(format_bytes));
  }

  void read_bytes(std::function<void(Result<std::string_view>)> on_read) {
    on_read_ = std::move(on_read);
    start_read();
  }

  void close() {
    on_read_ = nullptr;
    fail_connection("the link is closed");
  }

 private:
  void connect_socket(const auto& endpoints) {
    asio::async_connect(
        socket_, endpoints,
        [this, self = shared_from_this()](const error_code& error, const tcp::endpoint& peer) {
          if (error) return fail_connection("cannot connect: " + error.message());
          if (error_) return;
          if (is_own_endpoint(peer)) return fail_connection("the source is this tenant itself");
          error_code ignored;
          std::ignore = socket_.set_option(tcp::no_delay(true), ignored);
          fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
          is_connected_ = true;
          local_address_ = socket_.local_endpoint(ignored).address().to_string();
          for (const SourceLink::Formatter& format_bytes : std::exchange(early_writes_, {}))
            unsent_bytes_ += format_bytes(local_address_);
          start_write();
          start_read();
        });
  }

  bool is_own_endpoint(const tcp::endpoint& peer) const {
    if (peer.port() != own_address_.port) return false;
    const IpAddress address = get_ip_address(*peer.data());
    error_code ignored;
    if (is_wildcard(own_address_.host))
      return is_loopback(address) || socket_.local_endpoint(ignored).address() == peer.address();
    return parse_ip_address(own_address_.host == "localhost" ? "127.0.0.1" : own_address_.host) == address;
  }

  void start_write() {
    if (!is_connected_ || !sent_bytes_.empty() || unsent_bytes_.empty()) return;
    sent_bytes_ = std::exchange(unsent_bytes_, {});
    asio::async_write(socket_, asio::buffer(sent_bytes_),
                      [this, self = shared_from_this()](const error_code& error, size_t) {
                        if (error) return;  // The read fails too.
                        sent_bytes_.clear();
                        start_write();
                      });
  }

  void start_read() {
    if (!on_read_) return;
    if (error_) {
      asio::post(socket_.get_executor(), [this, self = shared_from_this()] {
        if (on_read_) std::exchange(on_read_, nullptr)(tl::unexpected(*error_));
      });
    } else if (is_connected_) {
      socket_.async_read_some(asio::buffer(buffer_), [this, self = shared_from_this()](
                                                         const error_code& error, size_t byte_count) {
        if (error) return fail_connection("the connection has ended: " + error.message());
        if (on_read_) std::exchange(on_read_, nullptr)(std::string_view(buffer_.data(), byte_count));
      });
    }
  }

  void fail_connection(std::string error) {
    if (error_) return;
    error_ = std::move(error);
    is_connected_ = false;
    error_code ignored;
    resolver_.cancel();
    // With a reset, the kernel does not go on sending deletes, which could reach the source after the way
    // back.
    std::ignore = socket_.set_option(tcp::socket::linger(true, 0), ignored);
    std::ignore = socket_.close(ignored);
    start_read();
  }

  tcp::resolver resolver_;
  tcp::socket socket_;
  const HostPort own_address_;
  bool is_connected_ = false;
  std::optional<std::string> error_;
  std::string local_address_;
  std::vector<SourceLink::Formatter> early_writes_;  // Until it has connected.
  std::string unsent_bytes_;
  std::string sent_bytes_;  // Of the write in progress.
  std::array<char, kReadBytes> buffer_{};
  std::function<void(Result<std::string_view>)> on_read_;
};

class TcpSourceLink final : public SourceLink {
 public:
  explicit TcpSourceLink(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}
  ~TcpSourceLink() override { connection_->close(); }
  TcpSourceLink(const TcpSourceLink&) = delete;
  TcpSourceLink& operator=(const TcpSourceLink&) = delete;

  void write_bytes(std::string_view bytes) override { connection_->write_bytes(bytes); }
  void write_formatted_bytes(Formatter format_bytes) override {
    connection_->write_formatted_bytes(std::move(format_bytes));
  }
  void read_bytes(std::function<void(Result<std::string_view>)> on_read) override {
    connection_->read_bytes(std::move(on_read));
  }

 private:
  const std::shared_ptr<Connection> connection_;
};

}  // namespace

std::unique_ptr<SourceLink> open_tcp_link(asio::io_context& context, const HostPort& source,
                                          const HostPort& own_address) {
  auto connection = std::make_shared<Connection>(context, own_address);
  connection->start_connecting(source);
  return std::make_unique<TcpSourceLink>(std::move(connection));
}

}  // namespace memtide
