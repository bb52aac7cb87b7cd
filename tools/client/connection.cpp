#include "tools/client/connection.h"

#include <openssl/ssl.h>

#include <array>
#include <boost/asio/connect.hpp>
#include <boost/asio/write.hpp>
#include <cstring>

#include "base/types.h"

namespace memtide::bench {
namespace {

namespace asio = boost::asio;

constexpr size_t kInitialReadBytes = 4 * kKiB;
constexpr size_t kPreferredReadBytes = 256 * kKiB;

}  // namespace

Result<Endpoints> resolve_address(const HostPort& address) {
  asio::io_context io_context;
  boost::system::error_code error;
  Endpoints endpoints =
      asio::ip::tcp::resolver(io_context).resolve(address.host, std::to_string(address.port), error);
  if (error) return make_error("cannot resolve {}: {}", to_string(address), error.message());
  return endpoints;
}

Result<> run_tls_handshake(TlsEngine& engine, asio::ip::tcp::socket& socket) {
  std::array<char, kInitialReadBytes> input{};
  for (boost::system::error_code error;;) {
    const int result = SSL_connect(engine.get_connection());
    if (result != 1 && SSL_want_read(engine.get_connection()) == 0)
      return make_error("TLS: {}", TlsEngine::take_error("the handshake has failed"));
    asio::write(socket, asio::buffer(engine.take_output()), error);
    if (!error && result == 1) return {};
    if (!error) engine.set_input({input.data(), socket.read_some(asio::buffer(input), error)});
    if (error) return make_error("TLS: {}", error.message());
  }
}

Connection::Connection(asio::io_context& io_context, Endpoints endpoints, SSL_CTX* tls_context)
    : socket_(io_context),
      endpoints_(std::move(endpoints)),
      read_buffer_(kInitialReadBytes),
      tls_context_(tls_context),
      ciphertext_(tls_context != nullptr ? TlsEngine::kMaxRecordBytes : 0) {}

template <typename Handler>
auto Connection::guard_handler(Handler handler) {
  return [this, handler, generation = generation_](const boost::system::error_code& error,
                                                   const auto& result) -> void {
    if (generation != generation_) return;
    if (error) {
      fail_connection(error.message());
    } else {
      handler(result);
    }
  };
}

void Connection::start_connecting() {
  state_ = State::kConnecting;
  waiting_since_ = Clock::now();
  asio::async_connect(socket_, endpoints_, guard_handler([this](const asio::ip::tcp::endpoint&) {
                        boost::system::error_code ignored;
                        std::ignore = socket_.set_option(asio::ip::tcp::no_delay(true), ignored);
                        if (tls_context_ != nullptr) {
                          const Result<> secured = run_tls_handshake(tls_.emplace(tls_context_), socket_);
                          if (!secured) return fail_connection(secured.error());
                        }
                        std::ignore = socket_.non_blocking(true, ignored);
                        state_ = State::kOpen;
                        flush_output();
                      }));
}

void Connection::flush_output() {
  if (state_ != State::kOpen) return;
  if (write_buffer_.empty() && !get_output().empty()) start_write();
  if (!is_reading_ && has_pending_requests()) start_read();
}

void Connection::start_write() {
  if (tls_) {
    if (!tls_->encrypt(get_output(), write_buffer_)) return fail_connection("TLS: cannot encrypt a record");
    get_output().clear();
  } else {
    write_buffer_.swap(get_output());
  }
  // Most writes fit the socket's buffer. After an error, the asynchronous write reports it.
  boost::system::error_code ignored;
  const size_t sent_bytes = socket_.write_some(asio::buffer(write_buffer_), ignored);
  if (sent_bytes == write_buffer_.size()) {
    write_buffer_.clear();
    return;
  }
  asio::async_write(socket_, asio::buffer(write_buffer_) + sent_bytes, asio::transfer_all(),
                    guard_handler([this](size_t) {
                      write_buffer_.clear();
                      flush_output();
                    }));
}

void Connection::start_read() {
  is_reading_ = true;
  waiting_since_ = Clock::now();
  socket_.async_read_some(tls_ ? asio::buffer(ciphertext_) : asio::buffer(read_buffer_) + unparsed_bytes_,
                          guard_handler([this](size_t byte_count) {
                            tls_ ? handle_ciphertext(byte_count) : handle_read(byte_count);
                          }));
}

void Connection::handle_ciphertext(size_t byte_count) {
  // The first record may have begun in an earlier read.
  read_buffer_.resize(
      std::max(read_buffer_.size(), unparsed_bytes_ + byte_count + TlsEngine::kMaxRecordBytes));
  tls_->set_input({ciphertext_.data(), byte_count});
  size_t end = unparsed_bytes_;
  for (size_t record_bytes = 0; !tls_->get_input().empty(); end += std::exchange(record_bytes, 0)) {
    if (SSL_read_ex(tls_->get_connection(), &read_buffer_[end], read_buffer_.size() - end, &record_bytes) !=
            1 &&
        SSL_want_read(tls_->get_connection()) == 0)
      return fail_connection(TlsEngine::take_error("the server has closed the connection"));
  }
  handle_read(end - unparsed_bytes_);
}

void Connection::handle_read(size_t byte_count) {
  const size_t filled_bytes = unparsed_bytes_ + byte_count;
  const Result<size_t> consumed_bytes = consume_replies({read_buffer_.data(), filled_bytes}, Clock::now());
  if (!consumed_bytes) {
    fail_connection(consumed_bytes.error());
    return;
  }
  unparsed_bytes_ = filled_bytes - *consumed_bytes;
  if (*consumed_bytes != 0) {
    std::memmove(read_buffer_.data(), read_buffer_.data() + *consumed_bytes, unparsed_bytes_);
  }
  if (filled_bytes == read_buffer_.size() && (filled_bytes < kPreferredReadBytes || *consumed_bytes == 0)) {
    read_buffer_.resize(2 * filled_bytes);
  }
  is_reading_ = false;
  handle_progress();
  flush_output();
}

void Connection::check_timeout(TimePoint deadline) {
  if ((is_reading_ || state_ == State::kConnecting) && waiting_since_ < deadline) fail_connection("timeout");
}

void Connection::fail_connection(const std::string& cause) {
  boost::system::error_code ignored;
  std::ignore = socket_.close(ignored);
  ++generation_;
  state_ = State::kClosed;
  is_reading_ = false;
  write_buffer_.clear();
  unparsed_bytes_ = 0;
  handle_failure(cause);
}

}  // namespace memtide::bench
