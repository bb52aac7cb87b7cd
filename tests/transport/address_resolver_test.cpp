#include "transport/peer/address_resolver.h"

#include <gmock/gmock.h>

#include "tests/transport/test_peer.h"

namespace memtide {
namespace {

// The first resolved endpoint or the error, or "pending".
std::string describe_answer(AddressResolver& resolver, const std::string& address) {
  const auto answer = resolver.try_resolve(address);
  if (!answer) return "pending";
  return *answer ? format_endpoint((*answer)->front()) : answer->error();
}

TEST(AddressResolverTest, AddressesTakeTheFamilyOfThePeerPort) {
  AddressResolver ipv4(asio::ip::udp::v4());
  AddressResolver ipv6(asio::ip::udp::v6());
  EXPECT_EQ(describe_answer(ipv4, "127.0.0.1:1"), "127.0.0.1:1");
  EXPECT_EQ(describe_answer(ipv6, "127.0.0.1:1"), "[::ffff:127.0.0.1]:1");
  EXPECT_THAT(describe_answer(ipv4, "[::1]:1"), testing::HasSubstr("peer_listen is an IPv4 address"));
}

TEST(AddressResolverTest, SlowNameDelaysNeitherOtherNamesNorDestruction) {
  std::promise<void> test_end;
  AddressResolver resolver(asio::ip::udp::v4(),
                           [ended = test_end.get_future().share()](const std::string& host, auto) {
                             if (host == "slow") ended.wait();
                             return Result<AddressResolver::Addresses>({asio::ip::address_v4::loopback()});
                           });
  EXPECT_EQ(describe_answer(resolver, "slow:1"), "pending");
  EXPECT_TRUE(wait_until([&] { return describe_answer(resolver, "fast:2") == "127.0.0.1:2"; }));
  EXPECT_EQ(describe_answer(resolver, "fast:3"), "127.0.0.1:3");
  EXPECT_EQ(describe_answer(resolver, "slow:1"), "pending");
}

TEST(AddressResolverTest, RetriesAFailureAndKeepsAnAnswerThroughAnOutage) {
  const auto lookup_count = std::make_shared<std::atomic<int>>();
  AddressResolver resolver(asio::ip::udp::v4(),
                           [lookup_count](const auto&, auto) -> Result<AddressResolver::Addresses> {
                             if (++*lookup_count != 2) return make_error("outage");
                             return AddressResolver::Addresses{asio::ip::address_v4::loopback()};
                           });
  ASSERT_TRUE(wait_until([&] { return describe_answer(resolver, "peer:1") == "outage"; }));
  ASSERT_TRUE(wait_until([&] { return describe_answer(resolver, "peer:1") == "127.0.0.1:1"; }));
  EXPECT_TRUE(wait_until([&] {
    EXPECT_EQ(describe_answer(resolver, "peer:1"), "127.0.0.1:1");
    return *lookup_count == 4;
  }));
}

}  // namespace
}  // namespace memtide
