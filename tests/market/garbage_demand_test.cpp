// Only transfers free a borrower's garbage, so its demand must not count on them while idle pages are for
// sale.
#include <gtest/gtest.h>

#include <random>

#include "base/hash.h"
#include "market/valuation/tenant_account.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kItemBytes = 16 * kKiB;
constexpr uint64_t kItemsPerPage = kMiB / kItemBytes;
constexpr uint32_t kSizePages = 64;
constexpr Duration kIdleAge = 1h;

// A tenant whose live items stay the same, and which gets each idle page that it bids for.
class Borrower {
 public:
  explicit Borrower(uint32_t live_pages) : live_pages_(live_pages), occupied_pages_(live_pages) {
    for (uint64_t key = 0; key < live_pages * kItemsPerPage; ++key) {
      const KeyEvent event{
          .hash = hash_integer(key, 1), .item_bytes = kItemBytes, .kind = KeyEvent::Kind::kStore};
      if (estimator_.is_sampled(event.hash)) estimator_.record_events({&event, 1}, 0);
    }
    state_.remote_pages = live_pages + 8 - kSizePages;
    run_interval(0, 0);
  }

  // Overwrites `written_pages`, compacts up to `compacted_pages` of garbage, reports and trades.
  void run_interval(uint32_t written_pages, uint32_t compacted_pages) {
    occupied_pages_ += written_pages;
    occupied_pages_ -= std::min(compacted_pages, occupied_pages_ - live_pages_);
    counters_[Counter::kStoredBytes] += uint64_t{written_pages} * kMiB;
    now_ += 100ms;
    const CacheUsage usage{.local_pages = kSizePages,
                           .remote_pages = state_.remote_pages,
                           .free_remote_pages = static_cast<uint32_t>(std::max(count_free_pages(), 0)),
                           .max_remote_pages = 2000,
                           .item_count = live_pages_ * kItemsPerPage,
                           .live_bytes = uint64_t{live_pages_} * kMiB};
    account_.apply_report(make_tenant_report(estimator_, counters_, usage, 4000, kIdleAge, now_), now_);
    account_.apply_state(state_, kMiB, {}, now_);
    if (account_.get_remote_bid() > kColdPrice) state_.remote_pages += account_.get_demand_pages(0);
    state_.remote_pages -= account_.get_surplus_pages(now_);
  }

  uint32_t get_pages() const { return kSizePages + state_.remote_pages; }
  int count_free_pages() const { return static_cast<int>(get_pages()) - static_cast<int>(occupied_pages_); }
  const TenantAccount& get_account() const { return account_; }

 private:
  uint32_t live_pages_;
  uint32_t occupied_pages_;
  CurveEstimator estimator_{kSizePages * kMiB};
  TenantState state_{.settings = {.size_pages = kSizePages, .idle_age = kIdleAge}, .local_pages = kSizePages};
  TenantAccount account_;
  CacheCounters counters_;
  TimePoint now_;
};

TEST(GarbageDemandTest, AWriterAlwaysHasAFreePageHoweverLateCompactionIs) {
  std::mt19937 random(1);
  for (int count = 0; count < 50; ++count) {
    Borrower borrower(70 + (random() % 300));
    const uint32_t written_pages = 1 + (random() % 3);
    const uint32_t compaction_interval = 1 + (random() % 100);
    for (int interval = 0; interval < 150; ++interval) {
      ASSERT_GE(borrower.count_free_pages(), static_cast<int>(written_pages))
          << "case " << count << ", interval " << interval;
      borrower.run_interval(written_pages, random() % compaction_interval == 0 ? random() % 100 : 0);
    }
  }
}

TEST(GarbageDemandTest, PagesForGarbageAreBoughtAndSoldAsIdleAndReturnedOnceTheWritesEnd) {
  Borrower borrower(200);
  for (int interval = 0; interval < 150; ++interval) borrower.run_interval(1, 0);
  ASSERT_GT(borrower.get_pages(), 350);
  const Valuation& valuation = borrower.get_account().get_valuation();
  EXPECT_EQ(valuation.bids.get_price(300), kCreditPrice);
  EXPECT_EQ(valuation.asks.get_price(300), kColdPrice);
  for (int interval = 0; interval < 50; ++interval) borrower.run_interval(0, 0);
  EXPECT_LT(borrower.get_pages(), 280);
}

}  // namespace
}  // namespace memtide
