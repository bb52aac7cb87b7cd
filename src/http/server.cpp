#include "http/server.h"

#include <absl/strings/ascii.h>
#include <pthread.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <deque>
#include <list>
#include <optional>
#include <sstream>
#include <thread>

#include "base/types.h"

namespace memtide {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;

constexpr size_t kMaxConnections = 64;
constexpr uint32_t kMaxHeaderBytes = 16 * kKiB;
constexpr uint64_t kMaxBodyBytes = 16 * kKiB;
// The parser limits neither a chunk's header nor the trailers.
constexpr size_t kMaxBufferBytes = kMaxHeaderBytes + kMaxBodyBytes;
constexpr size_t kLargeResponseBytes = 64 * kKiB;
constexpr auto kIdleTimeout = std::chrono::seconds(30);

beast::http::response<beast::http::string_body> make_response_header(const HttpResponse& response,
                                                                     bool keeps_alive) {
  beast::http::response<beast::http::string_body> message;
  message.result(response.status);
  for (const auto& [name, value] : response.headers) message.set(name, value);
  message.keep_alive(keeps_alive);
  message.content_length(response.body.size());
  return message;
}

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, const IpAddress& caller, const HttpServerOptions& options,
             uint64_t& unsent_bytes)
      : stream_(std::move(socket)), caller_(caller), options_(options), unsent_bytes_(unsent_bytes) {}

  void read_request() {
    is_responding_ = false;
    auto& parser = parser_.emplace();
    parser.header_limit(kMaxHeaderBytes);
    parser.body_limit(kMaxBodyBytes);
    stream_.expires_after(kIdleTimeout);
    beast::http::async_read(stream_, buffer_, parser,
                            [self = shared_from_this(), &parser](beast::error_code error, size_t) {
                              error ? self->reject_request(error) : self->dispatch_request(parser.release());
                            });
  }

  void close() { stream_.close(); }
  // True from the end of a request until its response has been sent.
  bool is_responding() const { return is_responding_; }

 private:
  void reject_request(beast::error_code error) {
    using HttpError = beast::http::error;
    if (error.category() != make_error_code(HttpError::bad_method).category() ||
        error == HttpError::end_of_stream)
      return;
    keep_alive_ = false;
    is_head_request_ = false;
    if (error == HttpError::body_limit || error == HttpError::header_limit ||
        error == HttpError::buffer_overflow) {
      write_response(make_text_response(
          kHttpPayloadTooLarge, fmt::format("the header or the body exceeds {} bytes", kMaxBodyBytes)));
    } else {
      write_response(make_text_response(kHttpBadRequest, "malformed request: " + error.message()));
    }
  }

  void dispatch_request(beast::http::request<beast::http::string_body> message) {
    is_responding_ = true;
    keep_alive_ = message.keep_alive();
    is_head_request_ = message.method() == beast::http::verb::head;
    HttpRequest request{.method = is_head_request_ ? "GET" : std::string(message.method_string()),
                        .target = std::string(message.target()),
                        .body = std::move(message.body()),
                        .descriptor = stream_.socket().native_handle()};
    for (const auto& field : message) {
      request.headers.emplace(absl::AsciiStrToLower(std::string(field.name_string())), field.value());
    }
    const HttpResponder respond = [self = shared_from_this()](HttpResponse response) {
      asio::post(self->stream_.get_executor(), [self, response = std::move(response)]() mutable {
        self->write_response(std::move(response));
      });
    };
    try {
      options_.handle_request(request, caller_, respond);
    } catch (const std::exception& exception) {
      respond(make_text_response(kHttpInternalError, exception.what()));
    }
  }

  void write_response(HttpResponse response) {
    if (response.body.size() > kLargeResponseBytes && unsent_bytes_ > options_.get_max_unsent_bytes()) {
      return write_response(make_text_response(
          kHttpServiceUnavailable,
          fmt::format("other clients have not yet read {} bytes of responses; try again", unsent_bytes_)));
    }
    response_ = make_response_header(response, keep_alive_);
    if (!is_head_request_) response_.body() = std::move(response.body);
    unsent_bytes_ += response_.body().size();
    stream_.expires_after(kIdleTimeout);
    beast::http::async_write(
        stream_, response_, [self = shared_from_this()](beast::error_code error, size_t) {
          self->unsent_bytes_ -= self->response_.body().size();
          std::exchange(self->response_, {});  // Assigning would keep the body's capacity.
          if (!error && self->keep_alive_) self->read_request();
        });
  }

  beast::tcp_stream stream_;
  IpAddress caller_;
  const HttpServerOptions& options_;
  uint64_t& unsent_bytes_;  // Of all connections.
  beast::flat_buffer buffer_{kMaxBufferBytes};
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  beast::http::response<beast::http::string_body> response_;
  bool is_responding_ = false;
  bool keep_alive_ = false;
  bool is_head_request_ = false;
};

class BeastServer final : public HttpServer {
 public:
  explicit BeastServer(HttpServerOptions options) : options_(std::move(options)) {
    add_acceptors();
    thread_ = std::thread([this] {
      pthread_setname_np(pthread_self(), "admin");
      run_tick();
      context_.run();
    });
  }
  ~BeastServer() override { stop(); }

  void stop() override {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

  void set_accepting(bool is_accepting) override {
    asio::post(context_, [this, is_accepting] {
      acceptors_.clear();
      if (is_accepting) add_acceptors();
    });
  }

  const ListeningSockets& get_sockets() const override { return options_.sockets; }

 private:
  void add_acceptors() {
    for (const auto& socket : options_.sockets)
      acceptors_.emplace_back(context_, socket, std::bind_front(&BeastServer::add_connection, this));
  }

  void run_tick() {
    options_.handle_tick();
    tick_timer_.expires_after(options_.tick_interval);
    tick_timer_.async_wait([this](beast::error_code) { run_tick(); });
  }

  // At the limit, the oldest connection without a pending response is closed, so that idle callers cannot
  // block health checks. If all have one, the oldest is closed.
  void add_connection(tcp::socket socket, const IpAddress& caller) {
    std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
    if (connections_.size() == kMaxConnections) {
      const auto closed = std::ranges::min_element(connections_, {}, [](const auto& other) {
        const auto connection = other.lock();
        return connection && connection->is_responding();
      });
      if (const auto connection = closed->lock()) connection->close();
      connections_.erase(closed);
    }
    const auto connection = std::make_shared<Connection>(std::move(socket), caller, options_, unsent_bytes_);
    connections_.push_back(connection);
    connection->read_request();
  }

  HttpServerOptions options_;
  uint64_t unsent_bytes_ = 0;
  asio::io_context context_{1};
  std::list<Acceptor> acceptors_;
  asio::steady_timer tick_timer_{context_};
  std::deque<std::weak_ptr<Connection>> connections_;
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::start(HttpServerOptions options) {
  if (options.sockets.empty()) {
    Result<ListeningSockets> sockets = open_listening_sockets(options.listen);
    if (!sockets) return make_error("cannot listen on {}: {}", to_string(options.listen), sockets.error());
    options.sockets = std::move(*sockets);
  }
  return std::make_unique<BeastServer>(std::move(options));
}

void send_final_response(int descriptor, const HttpResponse& response) {
  std::ostringstream stream;
  stream << make_response_header(response, /*keeps_alive=*/false).base() << response.body;
  send(descriptor, stream.view().data(), stream.view().size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

HttpResponse make_text_response(unsigned status, std::string_view text) {
  return {status,
          {{"content-type", "text/plain; charset=utf-8"}, {"x-content-type-options", "nosniff"}},
          fmt::format("{}\n", text)};
}

}  // namespace memtide
