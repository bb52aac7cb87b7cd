#include "base/system/address.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

bool network_contains(std::string_view network, std::string_view address) {
  return parse_network(network).value().contains(parse_ip_address(address).value());
}

TEST(AddressTest, ParsesHostsAndPorts) {
  EXPECT_EQ(parse_host_port(" Cache-017 : 7400 "), (HostPort{"cache-017", 7400}));
  EXPECT_EQ(parse_host_port("[::1]:65535"), (HostPort{"::1", 65535}));
  EXPECT_EQ(to_string(HostPort{"::1", 80}), "[::1]:80");
  for (const char* text : {"", "host", "11211", ":11211", "host:0", "host:65536", "host:-1", "::1:80",
                           "10.0.0.256:1", "10.0.1:1", "a b:1", "[x::y]:1"}) {
    EXPECT_FALSE(parse_host_port(text)) << text;
  }
}

TEST(AddressTest, RecognizesLoopback) {
  for (const char* host : {"localhost", "127.0.0.1", "127.9.8.7", "::1", "::ffff:127.0.0.1"})
    EXPECT_TRUE(is_loopback(host)) << host;
  for (const char* host : {"0.0.0.0", "::", "128.0.0.1", "127.0.0.1.example", "localhost.example"})
    EXPECT_FALSE(is_loopback(host)) << host;
}

TEST(AddressTest, NetworksMatchByPrefix) {
  EXPECT_TRUE(network_contains("10.0.0.0/9", "10.127.255.255"));
  EXPECT_FALSE(network_contains("10.0.0.0/9", "10.128.0.0"));
  EXPECT_TRUE(network_contains("10.0.0.0/8", "::ffff:10.1.2.3"));
  EXPECT_TRUE(network_contains("10.1.2.3", "10.1.2.3"));
  EXPECT_FALSE(network_contains("10.1.2.3", "10.1.2.2"));
  EXPECT_FALSE(network_contains("0.0.0.0/0", "fd00::1"));
  EXPECT_TRUE(network_contains("fd00::/8", "fd12::1"));
  for (const char* text : {"", "10.0.0.0/33", "10.0.0.0/", "10/8", "::/129", "cache-017"})
    EXPECT_FALSE(parse_network(text)) << text;
}

TEST(AddressTest, Ipv6NetworksContainNoIpv4Address) {
  for (const char* network : {"::/0", "::1/64", "::ffff:0:0/95"}) {
    EXPECT_FALSE(network_contains(network, "192.0.2.7")) << network;
  }
  EXPECT_TRUE(network_contains("::/0", "fd00::1"));
  EXPECT_TRUE(network_contains("::ffff:0:0/96", "192.0.2.7"));
}

}  // namespace
}  // namespace memtide
