// A full-duplex TCP or TLS client connection that buffers both directions. It reads only while replies are
// outstanding, so its io_context runs out of work when the load ends. Belongs to one thread.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/system/address.h"
#include "crypto/tls_engine.h"

namespace memtide::bench {

using Endpoints = boost::asio::ip::tcp::resolver::results_type;

Result<Endpoints> resolve_address(const HostPort& address);

// Runs the client's side of a handshake on a connected, blocking socket.
Result<> run_tls_handshake(TlsEngine& engine, boost::asio::ip::tcp::socket& socket);

class Connection {
 public:
  enum class State : uint8_t { kClosed, kConnecting, kOpen };

  // With `tls_context` it uses TLS, whose handshake blocks the thread.
  Connection(boost::asio::io_context& io_context, Endpoints endpoints, SSL_CTX* tls_context = nullptr);
  virtual ~Connection() = default;
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  State get_state() const { return state_; }
  // Requires kClosed. Output may be produced at once; it is sent when the connection opens.
  void start_connecting();
  // Sends the output and, if replies are outstanding, reads.
  void flush_output();
  // Fails the connection if it has been waiting for the server since before `deadline`.
  void check_timeout(TimePoint deadline);

 protected:
  // The bytes to send. The connection removes those that it takes.
  virtual std::string& get_output() = 0;
  virtual bool has_pending_requests() const = 0;
  // Returns the bytes consumed. An error fails the connection.
  virtual Result<size_t> consume_replies(std::string_view input, TimePoint now) = 0;
  // Called after each read, before the output is flushed.
  virtual void handle_progress() = 0;
  // The state is kClosed.
  virtual void handle_failure(const std::string& cause) = 0;

 private:
  void start_write();
  void start_read();
  void handle_read(size_t byte_count);
  void handle_ciphertext(size_t byte_count);
  void fail_connection(const std::string& cause);
  // Wraps `handler` so that it runs only on success and only if the socket has not been closed since.
  template <typename Handler>
  auto guard_handler(Handler handler);

  boost::asio::ip::tcp::socket socket_;
  Endpoints endpoints_;
  State state_ = State::kClosed;
  uint64_t generation_ = 0;  // Counts failures.
  TimePoint waiting_since_;
  bool is_reading_ = false;
  std::string write_buffer_;  // Not empty while a write is in progress.
  std::vector<char> read_buffer_;
  size_t unparsed_bytes_ = 0;
  SSL_CTX* const tls_context_;
  std::optional<TlsEngine> tls_;
  std::vector<char> ciphertext_;
};

}  // namespace memtide::bench
