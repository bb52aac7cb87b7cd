// Network addresses as they appear in configuration files and on command lines. Nothing here resolves names.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

struct sockaddr;

namespace memtide {

struct HostPort {
  std::string host;  // A host name in lower case, or an IP address without brackets.
  uint16_t port = 0;

  auto operator<=>(const HostPort&) const = default;
};

// Accepts "cache-017:7400", "10.0.0.1:7400" and "[::1]:7400". The port is 1 to 65535.
Result<HostPort> parse_host_port(std::string_view text);
std::string to_string(const HostPort& address);

// An IPv6 address. An IPv4 address takes its IPv4-mapped form.
using IpAddress = std::array<uint8_t, 16>;

std::optional<IpAddress> parse_ip_address(std::string_view text);
// An IPv4-mapped address takes its IPv4 form.
std::string format_ip_address(const IpAddress& address);
// `address` has the family AF_INET or AF_INET6, as Asio's endpoint.data() has.
IpAddress get_ip_address(const sockaddr& address);

// Stands for the user at the other end of a Unix socket, and is formatted as "uid:1000". It is a multicast
// address, from which no connection can come.
IpAddress make_user_address(uint32_t user_id);
bool is_user_address(const IpAddress& address);

bool is_loopback(const IpAddress& address);
// True for "localhost", 127.0.0.0/8 and ::1.
bool is_loopback(std::string_view host);
// True for "0.0.0.0" and "::".
bool is_wildcard(std::string_view host);

// True if two addresses of the form "host:port" have one host, or both a loopback one.
bool is_same_machine(const std::string& left_address, const std::string& right_address);

// A CIDR block.
struct Network {
  IpAddress address{};
  uint8_t prefix_length = 128;  // Counted in the IPv6 form.

  // An IPv6 block, such as ::/0, contains no IPv4 address.
  bool contains(const IpAddress& candidate) const;
  bool operator==(const Network&) const = default;
};

// Accepts "10.0.0.0/8", "fd00::/8", single addresses, and "uid:1000".
Result<Network> parse_network(std::string_view text);
std::string to_string(const Network& network);

}  // namespace memtide
