// The order and the limit of a tenant's releases of local pages.
#include "cluster/lease/local_pool.h"

#include <gtest/gtest.h>

#include <variant>

namespace memtide {
namespace {

TEST(LocalPoolTest, ExpeditedPagesIncludeEarlierTransfersButNotThoseOfAReload) {
  constexpr TenantId kDonor = 1;
  constexpr TenantId kOwner = 2;
  constexpr TenantId kBuyer = 3;
  TrackerContext context{};
  LocalPool pool(context, 120);
  pool.apply_settings({.tenants = {{.name = "donor", .size_pages = 40},
                                   {.name = "owner", .size_pages = 40},
                                   {.name = "buyer", .size_pages = 40}}});
  ASSERT_EQ(pool.release_pages(kDonor, 20, {}), 20);
  ASSERT_EQ(pool.release_pages(kDonor, 3, {.tenant = kBuyer}), 3);
  ASSERT_EQ(pool.release_pages(kDonor, 5, {.tenant = kOwner}), 5);
  context.effects.clear();
  pool.expedite_releases(kOwner, 2);
  ASSERT_EQ(context.effects.size(), 1);
  const auto& expedited = std::get<effect::ExpediteLocalPages>(context.effects[0]);
  EXPECT_EQ(expedited.tenant, kDonor);
  EXPECT_EQ(expedited.page_count, 5);
}

TEST(LocalPoolTest, AFloorThatIsRaisedDuringAReleaseRetainsVacatedPages) {
  constexpr TenantId kDonor = 1;
  TrackerContext context{};
  LocalPool pool(context, 80);
  TrackerSettings settings{
      .tenants = {{.name = "donor", .size_pages = 40}, {.name = "buyer", .size_pages = 40}}};
  pool.apply_settings(settings);
  ASSERT_EQ(pool.release_pages(kDonor, 30, {.tenant = 2}), 30);
  settings.tenants[0].floor_pages = 25;
  pool.apply_settings(settings);
  const OwnerId owner = pool.find_tenant(kDonor)->owner;
  const std::vector<PageIndex> pages = pool.get_ledger().find_pages(owner);
  const std::vector<PageBatch> batches = pool.accept_released_pages(kDonor, std::span(pages).first(30));
  ASSERT_EQ(batches.size(), 1);
  EXPECT_EQ(batches[0].pages.size(), 15);
  EXPECT_EQ(pool.get_ledger().get_page_count(owner), 25);
}

}  // namespace
}  // namespace memtide
