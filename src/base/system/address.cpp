#include "base/system/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <netinet/in.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

namespace memtide {
namespace {

constexpr IpAddress kIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr IpAddress kUserPrefix = {0xff};  // As long as that of IPv4.
constexpr uint8_t kIpv4PrefixBytes = 12;
constexpr uint8_t kIpv4PrefixBits = kIpv4PrefixBytes * 8;
constexpr size_t kMaxHostNameBytes = 253;

bool is_ipv4(const IpAddress& address) {
  return std::equal(address.begin(), address.begin() + kIpv4PrefixBytes, kIpv4Prefix.begin());
}

bool is_host_name(std::string_view host) {
  // Digits and dots alone are a malformed IPv4 address.
  return host.size() <= kMaxHostNameBytes &&
         host.find_first_not_of("0123456789.") != std::string_view::npos &&
         host.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_") == std::string_view::npos;
}

std::string strip_spaces(std::string_view text) {
  std::string result(text);
  absl::StripAsciiWhitespace(&result);
  return result;
}

}  // namespace

Result<HostPort> parse_host_port(std::string_view text) {
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == std::string_view::npos || !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port)) {
    return make_error(R"(invalid address "{}": expected HOST:PORT, such as "127.0.0.1:11211")", text);
  }
  if (port == 0 || port > UINT16_MAX) {
    return make_error(R"(invalid address "{}": the port must be between 1 and 65535)", text);
  }
  std::string host = absl::AsciiStrToLower(strip_spaces(text.substr(0, colon)));
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) host = host.substr(1, host.size() - 2);
  const bool is_valid = host.find(':') == std::string::npos ? is_host_name(host) || parse_ip_address(host)
                                                            : is_bracketed && parse_ip_address(host);
  if (!is_valid) {
    return make_error(
        R"(invalid address "{}": the host must be a host name, an IPv4 address or an IPv6 address in brackets)",
        text);
  }
  return HostPort{std::move(host), static_cast<uint16_t>(port)};
}

std::string to_string(const HostPort& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

std::optional<IpAddress> parse_ip_address(std::string_view text) {
  if (text.find('\0') != std::string_view::npos) return std::nullopt;
  const std::string terminated(text);
  IpAddress address = kIpv4Prefix;
  if (inet_pton(AF_INET, terminated.c_str(), &address[kIpv4PrefixBytes]) == 1) return address;
  if (inet_pton(AF_INET6, terminated.c_str(), address.data()) == 1) return address;
  return std::nullopt;
}

IpAddress make_user_address(uint32_t user_id) {
  IpAddress address = kUserPrefix;
  boost::endian::store_big_u32(&address[kIpv4PrefixBytes], user_id);
  return address;
}

bool is_user_address(const IpAddress& address) {
  return std::equal(address.begin(), address.begin() + kIpv4PrefixBytes, kUserPrefix.begin());
}

std::string format_ip_address(const IpAddress& address) {
  if (is_user_address(address))
    return fmt::format("uid:{}", boost::endian::load_big_u32(&address[kIpv4PrefixBytes]));
  std::array<char, INET6_ADDRSTRLEN> text{};
  return is_ipv4(address) ? inet_ntop(AF_INET, &address[kIpv4PrefixBytes], text.data(), text.size())
                          : inet_ntop(AF_INET6, address.data(), text.data(), text.size());
}

IpAddress get_ip_address(const sockaddr& address) {
  IpAddress result = kIpv4Prefix;
  if (address.sa_family == AF_INET) {
    std::memcpy(&result[kIpv4PrefixBytes], &reinterpret_cast<const sockaddr_in&>(address).sin_addr,
                sizeof(in_addr));
  } else {
    std::memcpy(result.data(), &reinterpret_cast<const sockaddr_in6&>(address).sin6_addr, sizeof(in6_addr));
  }
  return result;
}

bool is_loopback(const IpAddress& address) {
  if (is_ipv4(address)) return address[kIpv4PrefixBytes] == IN_LOOPBACKNET;
  return std::memcmp(address.data(), &in6addr_loopback, address.size()) == 0;
}

bool is_loopback(std::string_view host) {
  const std::optional<IpAddress> address = parse_ip_address(host);
  return address ? is_loopback(*address) : host == "localhost";
}

bool is_same_machine(const std::string& left_address, const std::string& right_address) {
  const std::string left = parse_host_port(left_address).value_or(HostPort()).host;
  const std::string right = parse_host_port(right_address).value_or(HostPort()).host;
  return left == right || (is_loopback(left) && is_loopback(right));
}

bool is_wildcard(std::string_view host) {
  const std::optional<IpAddress> address = parse_ip_address(host);
  return address == IpAddress{} || address == kIpv4Prefix;
}

bool Network::contains(const IpAddress& candidate) const {
  if ((is_ipv4(candidate) || is_user_address(candidate)) && prefix_length < kIpv4PrefixBits) return false;
  const size_t byte_count = prefix_length / 8;
  const int bit_count = prefix_length % 8;
  return std::equal(address.begin(), address.begin() + byte_count, candidate.begin()) &&
         (bit_count == 0 || (address[byte_count] ^ candidate[byte_count]) >> (8 - bit_count) == 0);
}

Result<Network> parse_network(std::string_view text) {
  if (const std::string user = absl::AsciiStrToLower(strip_spaces(text)); user.starts_with("uid:")) {
    if (uint32_t user_id = 0; absl::SimpleAtoi(user.substr(user.find(':') + 1), &user_id))
      return Network{make_user_address(user_id)};
    return make_error(R"(invalid user "{}": expected a number, such as "uid:1000")", text);
  }
  const size_t slash = text.find('/');
  const std::string host = strip_spaces(text.substr(0, slash));
  const std::optional<IpAddress> address = parse_ip_address(host);
  const uint32_t implied_bits = host.find(':') == std::string::npos ? kIpv4PrefixBits : 0;
  const uint32_t max_length = 128 - implied_bits;
  uint32_t length = max_length;
  if (!address ||
      (slash != std::string_view::npos &&
       (!absl::SimpleAtoi(std::string(text.substr(slash + 1)), &length) || length > max_length))) {
    return make_error(R"(invalid network "{}": expected an IP address or a CIDR block, such as "10.0.0.0/8")",
                      text);
  }
  return Network{*address, static_cast<uint8_t>(implied_bits + length)};
}

std::string to_string(const Network& network) {
  if (is_user_address(network.address) && network.prefix_length == 128)
    return format_ip_address(network.address);
  if (is_ipv4(network.address) && network.prefix_length >= kIpv4PrefixBits) {
    return fmt::format("{}/{}", format_ip_address(network.address), network.prefix_length - kIpv4PrefixBits);
  }
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(AF_INET6, network.address.data(), text.data(), text.size());
  return fmt::format("{}/{}", text.data(), network.prefix_length);
}

}  // namespace memtide
