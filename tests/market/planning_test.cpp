// Single decisions of the policy, on a server whose tenants and offers the test sets directly.
#include <gtest/gtest.h>

#include <chrono>
#include <map>
#include <memory>
#include <vector>

#include "market/auction/market_policy.h"
#include "market/curve/tenant_report.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kSizePages = 32;
constexpr Duration kReportInterval = 100ms;
constexpr Offer kIdleOffer{.lender = 7, .supply = {.idle_pages = 500, .lendable_pages = 500}};

// Applies transfers at once, and leaves requests open.
struct ScriptedMarket final : Market {
  TimePoint get_time() const override { return now; }
  const NodeIdentity& get_node() const override { return node; }
  TradingMode get_mode() const override { return TradingMode::kFleet; }
  bool can_lend() const override { return true; }
  uint32_t get_member_count() const override { return 2; }
  std::vector<TenantState> get_tenants() const override { return tenants; }
  std::vector<LentLease> get_lent_leases() const override { return {}; }
  std::vector<BorrowedLease> get_borrowed_leases() const override { return {}; }
  std::vector<Offer> get_offers() const override { return offers; }

  uint32_t transfer_pages(TenantId donor, TenantId receiver, uint32_t page_count,
                          const TradeReason&) override {
    get_tenant(donor).local_pages -= page_count;
    get_tenant(receiver).local_pages += page_count;
    return page_count;
  }
  uint32_t request_pages(TenantId tenant, Incarnation, uint32_t page_count, std::string,
                         const TradeReason&) override {
    get_tenant(tenant).requested_pages += page_count;
    return page_count;
  }
  uint32_t recall_pages(LeaseId, uint32_t, TenantId, Duration, const TradeReason&) override { return 0; }
  uint32_t return_pages(TenantId, Incarnation, uint32_t, const TradeReason&) override { return 0; }

  TenantState& get_tenant(TenantId tenant) { return tenants.at(tenant - 1); }

  TimePoint now{1h};
  NodeIdentity node{.page_bytes = kMiB};
  std::vector<TenantState> tenants;
  std::vector<Offer> offers;
};

// Each tenant is full, and loops over 4 times its size. Each new item evicts another.
class PlanningTest : public testing::Test {
 protected:
  struct Load {
    double gets_per_second = 0;
    double fill_pages_per_second = 0;
    CacheCounters counters;
  };

  TenantId add_tenant(uint32_t local_pages, uint32_t remote_pages, const Load& load) {
    const auto tenant = static_cast<TenantId>(market_.tenants.size() + 1);
    market_.tenants.push_back({.id = tenant,
                               .settings = {.size_pages = kSizePages, .floor_pages = 4},
                               .local_pages = local_pages,
                               .remote_pages = remote_pages});
    loads_[tenant] = load;
    return tenant;
  }

  void run_for(Duration duration) {
    for (const TimePoint end = market_.now + duration; market_.now < end;) {
      market_.now += kReportInterval;
      for (const TenantState& state : market_.tenants)
        policy_->on_tenant_report(state.id, make_report(state, loads_[state.id]), market_.now);
      policy_->plan_trades(market_);
    }
  }

  static TenantReport make_report(const TenantState& state, Load& load) {
    const auto bytes = static_cast<uint64_t>(load.fill_pages_per_second * kMiB * to_seconds(kReportInterval));
    load.counters[Counter::kStoredBytes] += bytes;
    load.counters[Counter::kEvictedBytes] += bytes;
    MissCurve curve{.tenant_bytes = kSizePages * kMiB, .window_seconds = 10, .rate_per_sample = 0.01};
    curve.get_rate = curve.reuse_rates[find_bucket(3.99)] = load.gets_per_second;
    const uint64_t live_bytes = (state.local_pages + state.remote_pages - 1) * kMiB;
    TenantReport report;
    report.counters = load.counters;
    report.curve = std::make_shared<MissCurve>(curve);
    report.page_limit = 1024;
    report.usage = {.local_pages = state.local_pages,
                    .remote_pages = state.remote_pages,
                    .max_remote_pages = 512,
                    .local_overhead_pages = 0.7F,
                    .remote_overhead_pages = 3.5F,
                    .item_count = live_bytes / kKiB,
                    .live_bytes = live_bytes};
    return report;
  }

  ScriptedMarket market_;
  std::map<TenantId, Load> loads_;
  const std::unique_ptr<MarketPolicy> policy_ = make_market_policy(1);
};

TEST_F(PlanningTest, RetryDelayFollowsThePresentFillRate) {
  const TenantId shop = add_tenant(kSizePages, 10, {.gets_per_second = 1000, .fill_pages_per_second = 0.005});
  run_for(3s);  // Finds no lender.
  market_.offers = {kIdleOffer};
  run_for(1s);
  EXPECT_EQ(market_.get_tenant(shop).requested_pages, 0);
  loads_[shop].fill_pages_per_second = 20;
  run_for(2 * kReportInterval);
  EXPECT_GT(market_.get_tenant(shop).requested_pages, 0);
}

// The neighbor gains more from a page. The owner lacks too little to pay for a remote tier.
class ShortOwnerTest : public PlanningTest {
 protected:
  static constexpr uint32_t kLentPages = 10;

  uint32_t count_regained_pages(uint32_t neighbor_remote_pages) {
    const TenantId owner =
        add_tenant(kSizePages - kLentPages, 0, {.gets_per_second = 100, .fill_pages_per_second = 0.05});
    add_tenant(kSizePages + kLentPages, neighbor_remote_pages, {.gets_per_second = 10'000});
    run_for(3s);
    EXPECT_EQ(market_.get_tenant(owner).requested_pages, 0);
    return market_.get_tenant(owner).local_pages - (kSizePages - kLentPages);
  }
};

TEST_F(ShortOwnerTest, RecallsFromANeighborThatCanBorrowIdlePages) {
  market_.offers = {kIdleOffer};
  EXPECT_GT(count_regained_pages(/*neighbor_remote_pages=*/20), 0);
}

TEST_F(ShortOwnerTest, RecallsNothingFromANeighborWithoutARemoteTier) {
  market_.offers = {kIdleOffer};
  EXPECT_EQ(count_regained_pages(/*neighbor_remote_pages=*/0), 0);
}

TEST_F(ShortOwnerTest, RecallsNothingWhileNoPagesAreIdle) {
  EXPECT_EQ(count_regained_pages(/*neighbor_remote_pages=*/20), 0);
}

}  // namespace
}  // namespace memtide
