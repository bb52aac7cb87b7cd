#include "http/client.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <memory>

#include "base/units.h"
#include "transport/peer/address_resolver.h"

namespace memtide {
namespace {

namespace beast = boost::beast;
using asio::ip::tcp;

constexpr size_t kMaxQuotedBodyBytes = 500;
// The parser does not limit a chunk's header.
constexpr size_t kMaxBufferBytes = 64 * kKiB;
constexpr Duration kLookupPollInterval = std::chrono::milliseconds(2);

// Asio's resolver looks up one name at a time, and cannot be interrupted.
AddressResolver& get_resolver() {
  static AddressResolver resolver(asio::ip::udp::v6());
  return resolver;
}

// An IPv4-mapped address takes its IPv4 form, since the machine may have no IPv6.
tcp::endpoint make_tcp_endpoint(const AddressResolver::Endpoint& endpoint) {
  const asio::ip::address_v6 address = endpoint.address().to_v6();
  if (!address.is_v4_mapped()) return {address, endpoint.port()};
  return {asio::ip::make_address_v4(asio::ip::v4_mapped, address), endpoint.port()};
}

// One request on its own connection.
class Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  using Callback = std::function<void(Result<std::string>)>;

  Exchange(asio::io_context& context, const HttpCall& call, const HttpClientOptions& options,
           Callback callback)
      : address_(call.address),
        options_(options),
        deadline_(Clock::now() + options.timeout),
        lookup_timer_(context),
        stream_(context),
        callback_(std::move(callback)) {
    request_.method_string(call.request.method);
    request_.target(call.request.target);
    request_.set(beast::http::field::host, to_string(address_));
    for (const auto& [name, value] : call.request.headers) request_.set(name, value);
    request_.keep_alive(false);
    request_.body() = call.request.body;
    request_.prepare_payload();
    parser_.body_limit(options.max_response_bytes);
  }

  void start(Duration delay = {}) {
    lookup_timer_.expires_after(delay);
    lookup_timer_.async_wait([self = shared_from_this()](beast::error_code) { self->resolve_address(); });
  }

 private:
  void resolve_address() {
    const auto answer = get_resolver().try_resolve(to_string(address_));
    if (answer && *answer) {
      connect_socket(**answer);
    } else if (answer) {
      callback_(tl::unexpected(answer->error()));
    } else if (Clock::now() >= deadline_) {
      callback_(make_error("the host name did not resolve within {}", format_duration(options_.timeout)));
    } else {
      start(kLookupPollInterval);
    }
  }

  void connect_socket(const AddressResolver::Endpoints& resolved_endpoints) {
    std::vector<tcp::endpoint> endpoints;
    std::ranges::transform(resolved_endpoints, std::back_inserter(endpoints), make_tcp_endpoint);
    stream_.expires_at(deadline_);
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
    if (error == beast::error::timeout)
      return make_error("no response within {}", format_duration(options_.timeout));
    if (error == beast::http::error::body_limit)
      return make_error("the response exceeds the limit of {}", format_size(options_.max_response_bytes));
    if (error) return make_error("{}", error.message());
    auto response = parser_.release();
    if (response.result_int() == kHttpOk) return std::move(response.body());
    absl::RemoveExtraAsciiWhitespace(&response.body());
    return make_error("{} (HTTP {})", response.body().substr(0, kMaxQuotedBodyBytes), response.result_int());
  }

  HostPort address_;
  const HttpClientOptions& options_;
  TimePoint deadline_;
  asio::steady_timer lookup_timer_;
  beast::tcp_stream stream_;
  beast::flat_buffer buffer_{kMaxBufferBytes};
  beast::http::request<beast::http::string_body> request_;
  beast::http::response_parser<beast::http::string_body> parser_;
  Callback callback_;
};

}  // namespace

void start_fetch(asio::io_context& context, const HttpCall& call, const HttpClientOptions& options,
                 Exchange::Callback callback) {
  std::make_shared<Exchange>(context, call, options, std::move(callback))->start();
}

std::vector<Result<std::string>> fetch_all(std::span<const HttpCall> calls,
                                           const HttpClientOptions& options) {
  asio::io_context context(1);
  std::vector<Result<std::string>> results(calls.size(), make_error("the call was canceled"));
  size_t next_index = 0;
  std::function<void()> start_next_call = [&] {
    if (next_index == calls.size() || options.stop_token.stop_requested()) return;
    const size_t index = next_index++;
    start_fetch(context, calls[index], options, [&, index](Result<std::string> result) {
      results[index] = std::move(result);
      start_next_call();
    });
  };
  for (size_t i = 0; i < options.max_concurrency; ++i) start_next_call();
  context.run();
  return results;
}

}  // namespace memtide
