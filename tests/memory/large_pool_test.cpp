// A pool of 256 GiB fits the ledger, the index entry, the peer protocols and /v1/ledger. No test allocates
// it.
#include <gmock/gmock.h>

#include <algorithm>

#include "admin/reports.h"
#include "cache/log/log.h"
#include "cluster/core/wire.h"
#include "cluster/membership/member_table.h"
#include "config/config.h"
#include "http/client.h"
#include "memory/ledger.h"
#include "tests/cluster/scripted_fleet.h"
#include "tests/transport/processor_connection.h"
#include "transport/messaging/control_frames.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kPoolBytes = 256 * kGiB;
constexpr uint32_t kDefaultPageBytes = kMiB;
constexpr uint32_t kDefaultPoolPages = kPoolBytes / kDefaultPageBytes;
constexpr LeaseGeneration kMaxGeneration = UINT64_MAX;

// The parameter is the page size.
class LargePoolTest : public testing::TestWithParam<uint32_t> {
 protected:
  // Leases equal consecutive shares of the whole pool, and checks the ledger's extents.
  void expect_leases_of_whole_pool(uint32_t borrower_count) const {
    Ledger ledger(page_count_);
    const OwnerId tenant = ledger.add_local_owner();
    const std::vector<PageIndex> pages = ledger.grow_pool(page_count_, tenant);
    const uint32_t lease_pages = page_count_ / borrower_count;
    std::vector<Ledger::Extent> leases;
    for (PageIndex first_page = 0; first_page < page_count_; first_page += lease_pages) {
      const OwnerId borrower = ledger.add_remote_owner();
      const auto lease = std::span(pages).subspan(first_page, lease_pages);
      leases.push_back(
          {first_page, lease_pages, borrower, ledger.transfer_pages(lease, tenant, borrower).value()});
    }
    const auto get_fields = [](const Ledger::Extent& extent) {
      return std::tuple(extent.first_page, extent.page_count, extent.owner, extent.generation);
    };
    EXPECT_TRUE(std::ranges::equal(ledger.get_extents(), leases, {}, get_fields, get_fields));
    EXPECT_EQ(ledger.get_page_count(tenant), 0);
    EXPECT_EQ(ledger.get_page_count(leases.back().owner), lease_pages);

    EXPECT_GT(ledger.transfer_pages({&last_page_, 1}, leases.back().owner, tenant).value(),
              leases.back().generation);
    EXPECT_EQ(ledger.get_owner(last_page_), tenant);
  }

  // The session with the longest encoding: the pool's last pages, each with a 64-bit generation of its own.
  std::vector<LeasedPage> make_fragmented_session() const {
    std::vector<LeasedPage> pages;
    for (PageIndex page = page_count_ - std::min(page_count_, kMaxSessionPages); page < page_count_; ++page) {
      pages.push_back({.page = page, .generation = kMaxGeneration - page});
    }
    return pages;
  }

  const uint32_t page_bytes_ = GetParam();
  const uint32_t page_count_ = kPoolBytes / page_bytes_;
  const PageIndex last_page_ = page_count_ - 1;
};

INSTANTIATE_TEST_SUITE_P(PageBytes, LargePoolTest, testing::Values(kDefaultPageBytes, kMinPageBytes),
                         testing::PrintToStringParamName());

// Returns `message` as a peer receives it.
Result<wire::Control> transmit_control_message(wire::Control message) {
  set_version(*message.mutable_version());
  message.set_lender(UINT64_MAX);
  message.set_borrower(UINT64_MAX);
  message.set_sender_name(std::string(kMaxIdentityBytes, 'n'));
  std::string frame;
  append_control_frame(message.SerializeAsString(), frame);
  std::string_view input = frame;
  return take_control_frame(input).and_then(
      [](std::optional<std::string_view> payload) { return parse_control(payload.value_or("")); });
}

bool has_pages(const wire::Extents& extents, const std::vector<LeasedPage>& expected) {
  const auto get_fields = [](const LeasedPage& page) { return std::pair(page.page, page.generation); };
  return std::ranges::equal(decode_extents(extents), expected, {}, get_fields, get_fields);
}

TEST_P(LargePoolTest, TheConfigurationAcceptsThePool) {
  EXPECT_EQ(NodeConfig().page_bytes, kDefaultPageBytes);
  const Result<Config> config = parse_config(fmt::format(R"(
    [node]
    name = "cache-1"
    peer_listen = "127.0.0.1:7400"
    admin_listen = "127.0.0.1:7401"
    page_size = "{}B"
    [[tenant]]
    name = "carts"
    listen = "127.0.0.1:11211"
    size = "256GiB")",
                                                         page_bytes_),
                                             "server.toml");
  if (page_count_ > get_max_tenant_pages(page_bytes_)) {  // With such pages it takes several tenants.
    ASSERT_FALSE(config);
    EXPECT_THAT(config.error(), testing::HasSubstr("above the maximum of 32 GiB with a page_size of 16 KiB"));
    return;
  }
  ASSERT_TRUE(config) << config.error();
  EXPECT_EQ(config->to_pages(config->get_pool_bytes()), page_count_);
}

TEST_P(LargePoolTest, TheLedgerLeasesAllPagesToOneBorrower) { expect_leases_of_whole_pool(1); }

TEST_P(LargePoolTest, TheLedgerLeasesAllPagesToTheLargestFleet) {
  expect_leases_of_whole_pool(MemberTable::kMaxRecords);
}

TEST_P(LargePoolTest, TheSegmentIdsCoverTheLargestTenant) {
  const uint32_t page_count = get_max_tenant_pages(page_bytes_);
  EXPECT_EQ(uint64_t{page_count} * Geometry(page_bytes_, page_count).slots_per_page,
            1U << (kSegmentIdBits - 1));
  EXPECT_TRUE(page_count >= page_count_ || page_bytes_ < 128 * kKiB);
}

TEST_P(LargePoolTest, TheInventoryOfAFragmentedSessionFitsOneMessage) {
  const std::vector<LeasedPage> pages = make_fragmented_session();
  wire::Control message;
  *message.mutable_heartbeat()->add_inventory() = encode_extents(kFirst, pages);
  message.mutable_heartbeat()->add_bids()->set_bid(std::string(kMaxBidBytes, 'b'));
  const Result<wire::Control> received = transmit_control_message(std::move(message));
  ASSERT_TRUE(received) << received.error();
  EXPECT_TRUE(has_pages(received->heartbeat().inventory(0), pages));
}

TEST_P(LargePoolTest, TheRecallOfAFragmentedSessionFitsOneMessage) {
  const std::vector<LeasedPage> pages = make_fragmented_session();
  wire::Control message;
  message.mutable_renewal()->set_last_sequence(UINT64_MAX);
  *message.mutable_renewal()->add_changes()->mutable_recall() = encode_extents(kFirst, pages);
  const Result<wire::Control> received = transmit_control_message(std::move(message));
  ASSERT_TRUE(received) << received.error();
  EXPECT_TRUE(has_pages(received->renewal().changes(0).recall(), pages));
}

// The arena reserves address space only.
TEST_P(LargePoolTest, APageRequestReachesTheLastPage) {
  constexpr Incarnation kBorrower = 9;
  const PageArena arena(page_bytes_, page_count_);
  PageFence fence(arena);
  fence.grant_page({kBorrower, last_page_, kMaxGeneration});
  const std::optional<std::string> replies =
      page_test::Connection(fence, kBorrower)
          .execute_batch({
              {{kMaxGeneration, 1, last_page_, 0, 4}, "data"},
              {{kMaxGeneration, 0, last_page_, 0, 4}, ""},
              {{UINT32_MAX, 0, last_page_, 0, 1}, ""},  // A truncated generation.
          });
  EXPECT_EQ(replies, page_test::kOk + page_test::make_reply("data") + page_test::make_fenced_reply(1));
  EXPECT_EQ(std::string_view(arena.get_page(0) + kPoolBytes - page_bytes_, 4), "data");
}

// Server 0 lends from one tenant. The simulated caches record page indexes only.
class LargeLenderTest : public ScriptedFleetTest {
 protected:
  void start_fleet(uint32_t pool_pages, uint32_t page_bytes, size_t borrower_count) {
    checks_steps = false;
    sim::ServerOptions options = make_server_options();
    options.page_bytes = page_bytes;
    sim::ServerOptions lender_options = options;
    lender_options.settings.tenants = {{.name = "first", .size_pages = pool_pages}};
    start_servers(1, lender_options);
    start_servers(borrower_count, options);
    run_for(5s);
  }

  void borrow_in_full_requests(size_t borrower, uint32_t page_count) {
    for (uint32_t requested = 0; requested < page_count; requested += kMaxRequestPages) {
      borrow_pages(borrower, 0, kMaxRequestPages);
    }
  }

  void expect_no_invalid_message() const {
    for (size_t server = 0; server < fleet.get_server_count(); ++server) {
      EXPECT_EQ(get_status(server).counters.invalid_messages, 0) << "server " << server;
    }
  }

  static constexpr uint32_t kLendablePages = kDefaultPoolPages - kMinTenantPages;
};

TEST_F(LargeLenderTest, OneBorrowerLeasesThePoolReconcilesItAndLosesIt) {
  start_fleet(kDefaultPoolPages, kDefaultPageBytes, 1);
  borrow_in_full_requests(1, kDefaultPoolPages);
  ASSERT_EQ(get_cache(1).get_remote_page_count(), kLendablePages);

  // A lost return makes the lender ask for the inventory.
  filter_control = [](const wire::Control& message) { return message.heartbeat().returns().empty(); };
  run_action(1, [&](Market& market) { return market.return_pages(kFirst, get_incarnation(0), 1, {}); });
  run_for(1s);
  EXPECT_EQ(get_status(0).counters.reconciliations, 1);
  EXPECT_EQ(get_status(0).lent_pages, kLendablePages - 1);

  EXPECT_EQ(recall_pages(1, kUnlimitedPages), kLendablePages - 1);
  run_for(10ms);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), 0);
  EXPECT_EQ(get_cache(0).get_local_page_count(), kDefaultPoolPages);
  expect_no_invalid_message();
}

TEST_F(LargeLenderTest, ManyBorrowersLeaseThePool) {
  constexpr size_t kBorrowerCount = 32;
  start_fleet(kDefaultPoolPages, kDefaultPageBytes, kBorrowerCount);
  for (size_t borrower = 1; borrower <= kBorrowerCount; ++borrower) {
    borrow_pages(borrower, 0, kDefaultPoolPages / kBorrowerCount);
  }
  EXPECT_EQ(get_status(0).lent_pages, kLendablePages);
  expect_exact_ownership();
  expect_no_invalid_message();
}

// With small pages, the limit of a session is below the pool's size.
TEST_F(LargeLenderTest, ABorrowerAtTheSessionLimitIsRefusedAndAnotherIsServed) {
  start_fleet(2 * kMaxSessionPages, kMinPageBytes, 2);
  borrow_in_full_requests(1, kMaxSessionPages);
  borrow_pages(1, 0, 1);
  borrow_pages(2, 0, 1);
  EXPECT_EQ(get_cache(1).get_remote_page_count(), kMaxSessionPages);
  EXPECT_EQ(policies[1]->outcomes.back().granted_pages, 0);
  EXPECT_EQ(get_cache(2).get_remote_page_count(), 1);
  expect_no_invalid_message();
}

TEST(LedgerDocumentTest, FitsOneResponseWithAnExtentForEachDefaultPageAndTheLongestNames) {
  const OwnedExtent extent{.first_page = kDefaultPoolPages - 1,
                           .page_count = 1,
                           .generation = kMaxGeneration,
                           .owner_node = std::string(kMaxNameBytes, 'n'),
                           .owner_incarnation = UINT64_MAX,
                           .owner_tenant = std::string(kMaxNameBytes, 't')};
  // The size is linear in the extents, so a sample gives an upper bound.
  constexpr size_t kSampleCount = 1024;
  const size_t sample_bytes = format_ledger({.extents = std::vector(kSampleCount, extent)}).value().size();
  EXPECT_LE(kDefaultPoolPages, kMaxLedgerExtents);
  EXPECT_LE(sample_bytes * (kDefaultPoolPages / kSampleCount), kMaxResponseBytes);
}

TEST(LedgerDocumentTest, IsRefusedAboveTheExtentLimit) {
  const Result<std::string> document = format_ledger(
      {.extents = std::vector<OwnedExtent>(kMaxLedgerExtents), .borrowed = std::vector<BorrowedExtent>(1)});
  ASSERT_FALSE(document);
  EXPECT_THAT(document.error(), testing::HasSubstr("1048577 extents, above the limit of 1048576"));
}

}  // namespace
}  // namespace memtide
