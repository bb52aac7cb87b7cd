// An HTTP client that sends many requests from the calling thread, with bounded concurrency.
#pragma once

#include <chrono>
#include <functional>
#include <span>
#include <stop_token>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/system/address.h"
#include "base/types.h"
#include "http/message.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace memtide {

inline constexpr uint64_t kMaxResponseBytes = 256 * kMiB;

struct HttpCall {
  HostPort address;
  HttpRequest request;
};

struct HttpClientOptions {
  size_t max_concurrency = 256;
  Duration timeout = std::chrono::seconds(5);  // For each call, from its start to the end of the response.
  uint64_t max_response_bytes = kMaxResponseBytes;
  std::stop_token stop_token;  // After a stop request, the calls that have not started fail.
};

// Calls `callback` from `context`, with a result as of fetch_all. `options` must live until then.
void start_fetch(boost::asio::io_context& context, const HttpCall& call, const HttpClientOptions& options,
                 std::function<void(Result<std::string>)> callback);

// Returns the response bodies in the order of `calls`. A status other than 200 is an error that quotes the
// body. Errors do not name the address.
std::vector<Result<std::string>> fetch_all(std::span<const HttpCall> calls,
                                           const HttpClientOptions& options = {});

inline Result<std::string> fetch_one(const HttpCall& call, const HttpClientOptions& options = {}) {
  return std::move(fetch_all({&call, 1}, options).front());
}

}  // namespace memtide
