#include "http/client.h"

#include <absl/strings/ascii.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <memory>

#include "base/units.h"

namespace memtide {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;

constexpr size_t kMaxQuotedBodyBytes = 500;

// One request on its own connection.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  using Callback = std::function<void(Result<std::string>)>;

  Exchange(asio::io_context& context, const HttpCall& call, Duration timeout, Callback callback)
      : address_(call.address),
        timeout_(timeout),
        resolver_(context),
        stream_(context),
        callback_(std::move(callback)) {
    request_.method_string(call.request.method);
    request_.target(call.request.target);
    request_.set(beast::http::field::host, to_string(address_));
    for (const auto& [name, value] : call.request.headers) request_.set(name, value);
    request_.keep_alive(false);
    request_.body() = call.request.body;
    request_.prepare_payload();
    parser_.body_limit(kMaxResponseBytes);
  }

  void start() {
    resolver_.async_resolve(address_.host, std::to_string(address_.port), tcp::resolver::numeric_service,
                            [self = shared_from_this()](beast::error_code error, const auto& endpoints) {
                              error ? self->finish_exchange(error) : self->connect_socket(endpoints);
                            });
  }

 private:
  void connect_socket(const tcp::resolver::results_type& endpoints) {
    stream_.expires_after(timeout_);
    stream_.async_connect(endpoints,
                          [self = shared_from_this()](beast::error_code error, const tcp::endpoint&) {
                            error ? self->finish_exchange(error) : self->write_request();
                          });
  }

  void write_request() {
    beast::http::async_write(stream_, request_, [self = shared_from_this()](beast::error_code error, size_t) {
      error ? self->finish_exchange(error) : self->read_response();
    });
  }

  void read_response() {
    beast::http::async_read(
        stream_, buffer_, parser_,
        [self = shared_from_this()](beast::error_code error, size_t) { self->finish_exchange(error); });
  }

  void finish_exchange(beast::error_code error) { callback_(take_result(error)); }

  Result<std::string> take_result(beast::error_code error) {
    if (error == beast::error::timeout) return make_error("no response within {}", format_duration(timeout_));
    if (error == beast::http::error::body_limit)
      return make_error("the response exceeds the limit of {}", format_size(kMaxResponseBytes));
    if (error) return make_error("{}", error.message());
    auto response = parser_.release();
    if (response.result_int() == kHttpOk) return std::move(response.body());
    absl::RemoveExtraAsciiWhitespace(&response.body());
    return make_error("{} (HTTP {})", response.body().substr(0, kMaxQuotedBodyBytes), response.result_int());
  }

  HostPort address_;
  Duration timeout_;
  tcp::resolver resolver_;
  beast::tcp_stream stream_;
  beast::flat_buffer buffer_;
  beast::http::request<beast::http::string_body> request_;
  beast::http::response_parser<beast::http::string_body> parser_;
  Callback callback_;
};

}  // namespace

std::vector<Result<std::string>> fetch_all(std::span<const HttpCall> calls,
                                           const HttpClientOptions& options) {
  asio::io_context context(1);
  std::vector<Result<std::string>> results(calls.size());
  size_t next_index = 0;
  std::function<void()> start_next_call = [&] {
    if (next_index == calls.size()) return;
    const size_t index = next_index++;
    std::make_shared<Exchange>(context, calls[index], options.timeout,
                               [&, index](Result<std::string> result) {
                                 results[index] = std::move(result);
                                 start_next_call();
                               })
        ->start();
  };
  for (size_t i = 0; i < options.max_concurrency; ++i) start_next_call();
  context.run();
  return results;
}

}  // namespace memtide
