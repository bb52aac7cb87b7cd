// HTTP messages as plain values, so that only two source files compile Boost.Beast.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>

namespace memtide {

// Header names are in lower case.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

struct HttpRequest {
  std::string method = "GET";
  std::string target;
  HttpHeaders headers;
  std::string body;
  int descriptor = -1;  // Of a server's connection. Valid until its handler returns.

  // Empty if the header is absent.
  std::string_view get_header(std::string_view name) const {
    const auto header = headers.find(name);
    return header == headers.end() ? std::string_view() : header->second;
  }
};

inline constexpr unsigned kHttpOk = 200;
inline constexpr unsigned kHttpBadRequest = 400;
inline constexpr unsigned kHttpForbidden = 403;
inline constexpr unsigned kHttpNotFound = 404;
inline constexpr unsigned kHttpMethodNotAllowed = 405;
inline constexpr unsigned kHttpPayloadTooLarge = 413;
inline constexpr unsigned kHttpMisdirectedRequest = 421;
inline constexpr unsigned kHttpInternalError = 500;
inline constexpr unsigned kHttpBadGateway = 502;
inline constexpr unsigned kHttpServiceUnavailable = 503;

struct HttpResponse {
  unsigned status = kHttpOk;
  HttpHeaders headers;
  std::string body;
};

}  // namespace memtide
