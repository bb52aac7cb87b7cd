// Which pages under notice a borrower returns before it has others.
#include <gtest/gtest.h>

#include "market/valuation/tenant_account.h"

namespace memtide {
namespace {

TEST(NoticedPagesTest, AReservationKeepsThoseWithColdItemsAndReturnsEmptyOnes) {
  CurveEstimator estimator(64 * kMiB);
  const CacheUsage usage{.local_pages = 64,
                         .remote_pages = 100,
                         .free_remote_pages = 64,
                         .max_remote_pages = 1000,
                         .item_count = 100,
                         .live_bytes = 100 * kMiB};
  TenantAccount account;
  account.apply_report(make_tenant_report(estimator, {}, usage, 2000, std::chrono::seconds(1), {}), {});
  account.apply_state(
      {.settings = {.size_pages = 64}, .local_pages = 64, .noticed_pages = 100, .reserved_pages = 164}, kMiB,
      {}, {});
  EXPECT_LE(account.get_returnable_pages(), 64);
  EXPECT_GT(account.get_returnable_pages(), 50);
}

}  // namespace
}  // namespace memtide
