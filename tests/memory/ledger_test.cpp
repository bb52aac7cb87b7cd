#include "memory/ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "tools/sim/faults/random.h"

namespace memtide {
namespace {

using Pages = std::vector<PageIndex>;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;

class LedgerTest : public testing::Test {
 protected:
  LedgerTest() { ledger.grow_pool(10, tenant); }

  Ledger ledger{16};
  OwnerId tenant = ledger.add_local_owner();
  OwnerId other_tenant = ledger.add_local_owner();
  OwnerId borrower = ledger.add_remote_owner();
};

TEST_F(LedgerTest, FloorRefusesTransferAndShrinkage) {
  ledger.set_floor(tenant, 8);
  EXPECT_THAT(ledger.transfer_pages(Pages{0, 1, 2}, tenant, borrower).error(), HasSubstr("floor of 8"));
  EXPECT_FALSE(ledger.transfer_pages(Pages{0, 1, 2}, tenant, other_tenant));
  EXPECT_FALSE(ledger.shrink_pool(Pages{0, 1, 2}, tenant));
  EXPECT_EQ(ledger.get_page_count(tenant), 10);

  EXPECT_TRUE(ledger.transfer_pages(Pages{0, 1}, tenant, borrower));
  EXPECT_FALSE(ledger.transfer_pages(Pages{2}, tenant, borrower));
}

TEST_F(LedgerTest, OwnerBelowRaisedFloorGivesNothing) {
  ledger.set_floor(tenant, 12);
  EXPECT_EQ(ledger.get_spare_page_count(tenant), 0);
  EXPECT_FALSE(ledger.transfer_pages(Pages{0}, tenant, other_tenant));
}

TEST_F(LedgerTest, InvalidTransferChangesNothing) {
  ASSERT_TRUE(ledger.transfer_pages(Pages{9}, tenant, other_tenant));
  const LeaseGeneration generation = ledger.get_epoch(0);
  for (const Pages& pages : {Pages{0, 9}, Pages{0, 1, 0}, Pages{0, 10}, Pages{0, 1U << 30}}) {
    EXPECT_FALSE(ledger.transfer_pages(pages, tenant, borrower));
    EXPECT_EQ(ledger.find_pages(tenant).size(), 9);
    EXPECT_EQ(ledger.get_page_count(borrower), 0);
    EXPECT_EQ(ledger.get_epoch(0), generation);
  }
}

TEST_F(LedgerTest, QuarantinedPageGoesOnlyToLocalOwners) {
  ledger.set_quarantined(Pages{3}, true);
  EXPECT_THAT(ledger.transfer_pages(Pages{2, 3}, tenant, borrower).error(),
              HasSubstr("page 3 is quarantined"));
  EXPECT_TRUE(ledger.transfer_pages(Pages{3}, tenant, other_tenant));
  ASSERT_TRUE(ledger.shrink_pool(Pages{3}, other_tenant));
  ASSERT_THAT(ledger.grow_pool(1, tenant), ElementsAre(3));
  EXPECT_FALSE(ledger.transfer_pages(Pages{3}, tenant, borrower));
  ledger.set_quarantined(Pages{3}, false);
  EXPECT_TRUE(ledger.transfer_pages(Pages{3}, tenant, borrower));
}

TEST_F(LedgerTest, PageNeverMovesDirectlyBetweenBorrowers) {
  ASSERT_TRUE(ledger.transfer_pages(Pages{0}, tenant, borrower));
  EXPECT_FALSE(ledger.transfer_pages(Pages{0}, borrower, ledger.add_remote_owner()));
}

TEST_F(LedgerTest, ExtentsSplitAtOwnersGapsAndRemoteEpochs) {
  const LeaseGeneration first = ledger.transfer_pages(Pages{3, 2}, tenant, borrower).value();
  const LeaseGeneration second = ledger.transfer_pages(Pages{4}, tenant, borrower).value();
  ASSERT_TRUE(ledger.shrink_pool(Pages{7}, tenant));
  EXPECT_THAT(ledger.get_extents(), ElementsAre(FieldsAre(0, 2, tenant, 1), FieldsAre(2, 2, borrower, first),
                                                FieldsAre(4, 1, borrower, second), FieldsAre(5, 2, tenant, 1),
                                                FieldsAre(8, 2, tenant, 1)));
}

TEST_F(LedgerTest, RandomOperationsKeepOneOwnerAndNeverRepeatAnEpoch) {
  sim::Random random(1);
  const std::vector<OwnerId> owners = {tenant, other_tenant, borrower};
  std::map<PageIndex, LeaseGeneration> generations;
  for (int step = 0; step < 20000; ++step) {
    const OwnerId from = random.draw_element(owners);
    Pages pages = ledger.find_pages(from);
    std::erase_if(pages, [&](PageIndex) { return random.draw_boolean(0.7); });
    if (const uint32_t action = random.draw_integer(0, 3); action == 0) {
      pages = ledger.grow_pool(random.draw_integer(0, ledger.get_growth_limit()), tenant);
    } else if (action == 1) {
      ASSERT_TRUE(ledger.shrink_pool(pages, from));
    } else if (!ledger.transfer_pages(pages, from, random.draw_element(owners))) {
      continue;
    }
    for (const PageIndex page : pages) {
      ASSERT_GT(ledger.get_epoch(page), std::exchange(generations[page], ledger.get_epoch(page)));
    }
    uint32_t page_count = 0;
    for (const OwnerId owner : owners) {
      ASSERT_EQ(ledger.find_pages(owner).size(), ledger.get_page_count(owner));
      page_count += ledger.get_page_count(owner);
    }
    ASSERT_EQ(page_count, ledger.get_total_page_count());
  }
}

}  // namespace
}  // namespace memtide
