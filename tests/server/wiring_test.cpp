// The paths from the market and the estimator to the caches. The server's tracker and control plane run
// on a fake clock, with the test in the roles of control loop, maintenance thread and worker.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <chrono>
#include <map>
#include <random>

#include "cluster/tracker/tracker.h"
#include "market/auction/market_policy.h"
#include "server/control/control_plane.h"
#include "tests/cache/numbered_items.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

constexpr uint32_t kPageBytes = 16 * kKiB;
constexpr uint32_t kMaxPageCount = 1024;
constexpr TenantId kShop = 1;
constexpr TenantId kNeighbor = 2;

uint64_t make_secret(uint64_t seed) {
  std::mt19937_64 engine(seed);
  uint64_t secret = 0;
  for (int shift = 0; shift < 64; shift += 8) secret |= (engine() & 0xFF) << shift;
  return secret;
}

class WiringTest : public testing::Test, private ControlPlane::Host {
 protected:
  void start_tenants(std::vector<TenantSettings> tenants) {
    ASSERT_TRUE(tracker_.apply_settings({.tenants = std::move(tenants)}, now_));
    control_plane_.execute_effects();
  }

  Cache& get_cache(TenantId tenant) const { return *tenants_.at(tenant).get_cache(); }
  CacheUsage get_usage(TenantId tenant) const { return get_cache(tenant).get_usage(now_); }

  // Runs maintenance, and then the control loop, at the end of `duration`.
  void advance_time(milliseconds duration) {
    now_ += duration;
    for (const auto& [id, tenant] : tenants_) run_maintenance(id);
    control_plane_.run_due_work(now_);
    control_plane_.execute_effects();
  }

  // Time passes only while the operation is blocked.
  Status execute_operation(TenantId tenant, Operation operation) {
    AccessState state;
    for (;; advance_time(milliseconds(1))) {
      CacheAccess access(get_cache(tenant), 0, state, now_, get_unix_seconds());
      access.prepare_operations({&operation, 1});
      if (const Status status = access.execute_operation(operation).status; status != Status::kWouldBlock)
        return status;
    }
  }

  void store_items(TenantId tenant, uint32_t first, uint32_t count, size_t value_bytes,
                   ClientExpiry expiry = 0) {
    for (uint32_t index = first; index < first + count; ++index) {
      const std::string key = make_key(index);
      const std::string value = make_value(index, value_bytes);
      ASSERT_EQ(
          execute_operation(tenant, {.opcode = Opcode::kSet, .key = key, .value = value, .expiry = expiry}),
          Status::kOk);
      run_maintenance(tenant);
    }
  }

  bool read_item(TenantId tenant, uint32_t index) {
    return execute_operation(tenant, {.opcode = Opcode::kGet, .key = make_key(index)}) == Status::kOk;
  }

  // Stores the item after a miss. Returns true after a hit.
  bool read_or_fill_item(uint32_t index, size_t value_bytes) {
    if (read_item(kShop, index)) return true;
    store_items(kShop, index, 1, value_bytes);
    return false;
  }

  // The neighbor fills three quarters of the shop's 256 pages.
  void lend_shop_pages() {
    start_tenants({{.name = "shop", .size_pages = 256, .floor_pages = 64},
                   {.name = "neighbor", .size_pages = 64, .floor_pages = 64}});
    for (uint32_t index = 0; index < 6000; ++index) {
      store_items(kNeighbor, index, 1, 900);
      advance_time(milliseconds(1));
    }
    ASSERT_EQ(get_usage(kShop).local_pages, 64);
  }

  // The lender completes no transfer.
  void lease_remote_pages(TenantId tenant, uint32_t page_count) {
    effect::AddRemotePages addition{.tenant = tenant, .lender = 2};
    for (PageIndex page = 0; page < page_count; ++page) addition.pages.push_back({page, 1});
    std::vector<Effect> effects{effect::SetLeaseDeadline{.lender = 2, .deadline = TimePoint::max()},
                                addition};
    for (Effect& effect : effects) control_plane_.execute_effect(effect);
    ASSERT_EQ(get_usage(tenant).remote_pages, page_count);
  }

  uint64_t secret_seed_ = 1;  // Selects the hash function of the tenants.

 private:
  UnixSeconds get_unix_seconds() const {
    return 1'800'000'000 + static_cast<UnixSeconds>(to_seconds(now_.time_since_epoch()));
  }
  void run_maintenance(TenantId tenant) const {
    for (int step = 0; step < 1000; ++step) {
      if (get_cache(tenant).run_maintenance(now_, get_unix_seconds()) != MaintenanceStatus::kWorking) return;
    }
  }

  TimePoint get_time() const override { return now_; }
  void post_task(std::function<void()> task) override { task(); }
  void send_message(const std::string& /*address*/, std::string /*bytes*/) override {}
  void send_datagram(const std::string& /*address*/, std::string /*bytes*/) override {}
  void populate_pages(PageIndex /*first_page*/, uint32_t /*page_count*/) override {}
  void discard_pages(PageIndex /*first_page*/, uint32_t /*page_count*/) override {}
  PageFence& get_fence() override { return fence_; }
  PageTransfer& get_page_transfer() override { return network_; }
  ManagedCache& start_tenant(const effect::StartTenant& start, CacheCallbacks callbacks) override {
    const CacheOptions options{.secret = make_secret(secret_seed_), .callbacks = std::move(callbacks)};
    return tenants_.try_emplace(start.tenant, start, options, arena_, network_, TimePoint()).first->second;
  }
  void stop_tenant(TenantId /*tenant*/, std::function<void()> /*on_stopped*/) override {}

  TimePoint now_;
  PageArena arena_{kPageBytes, kMaxPageCount};
  FakeNetwork network_{1};
  PageFence fence_{arena_};
  Tracker tracker_{
      {.node = {.incarnation = 1, .name = "home", .page_bytes = kPageBytes}, .max_page_count = kMaxPageCount},
      make_market_policy(1),
      now_};
  ControlPlane control_plane_{tracker_, *this, now_};
  std::map<TenantId, ManagedCache> tenants_;
};

// A catalog that exceeds the tenant shares it with carts, which expire after 4 s. A tenth of them is read.
TEST_F(WiringTest, CartsThatLruWouldKeepAreNotEvictedForACatalog) {
  constexpr uint32_t kCatalogCount = 9000;
  constexpr uint32_t kCheckoutSteps = 25;
  start_tenants({{.name = "shop", .size_pages = 256, .floor_pages = 256}});
  std::mt19937 random(1);
  uint32_t lost_count = 0;
  for (uint32_t step = 0; step < 1000; ++step) {
    for (int read = 0; read < 50; ++read) read_or_fill_item(random() % kCatalogCount, 400);
    store_items(kShop, kCatalogCount + (10 * step), 10, 2000, /*expiry=*/4);
    if (step >= kCheckoutSteps && !read_item(kShop, kCatalogCount + (10 * (step - kCheckoutSteps))))
      ++lost_count;
    advance_time(milliseconds(100));
  }
  EXPECT_EQ(lost_count, 0);
}

// Each step reads 100 items of a loop that exceeds the tenant, and adds two carts.
class LoopWiringTest : public WiringTest {
 protected:
  static constexpr uint32_t kLoopCount = 10'905;  // The cache holds 8,000 items, or 78 steps.
  static constexpr uint32_t kStepCount = 2500;

  // Reads one cart after `checkout_steps`. Returns the misses of those reads.
  uint32_t count_lost_carts(uint32_t checkout_steps, milliseconds step_duration = milliseconds(12)) {
    start_tenants({{.name = "shop", .size_pages = 128, .floor_pages = 128}});
    uint32_t lost_count = 0;
    for (uint32_t step = 0; step < kStepCount; ++step) {
      for (uint32_t index = step * 100; index < (step + 1) * 100; ++index)
        hit_count_ += read_or_fill_item(index % kLoopCount, 200) ? 1 : 0;
      store_items(kShop, kLoopCount + (2 * step), 2, 200);
      advance_time(step_duration);
      if (step < checkout_steps) continue;
      const uint32_t first_cart = kLoopCount + (2 * (step - checkout_steps));
      lost_count += read_item(kShop, first_cart) ? 0 : 1;
      for (const uint32_t cart : {first_cart, first_cart + 1})
        execute_operation(kShop, {.opcode = Opcode::kDelete, .key = make_key(cart)});
    }
    return lost_count;
  }

  uint32_t hit_count_ = 0;  // Of the loop.
};

TEST_F(LoopWiringTest, CartsLiveAsLongAsUnderLruAndTheLoopStillHits) {
  EXPECT_EQ(count_lost_carts(73), 0);
  EXPECT_GT(hit_count_, 10 * kStepCount);
}

// Expected to fail (n111): with some hash functions a few carts go in the last steps of LRU's lifetime.
TEST_F(LoopWiringTest, CartsLiveUntilTheEndOfLrusLifetime) {
  secret_seed_ = 6;
  const uint32_t lost_count = count_lost_carts(77);
  if (lost_count == 0) GTEST_SKIP() << "secret_seed no longer shows the bug, which depends on the hashes";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

// The loop is so slow that its items become cold. The policy would keep those, and evict the newest fills.
TEST_F(LoopWiringTest, ColdItemsAreEvictedBeforeYoungOnes) {
  constexpr uint32_t kIdleSteps = 40;
  EXPECT_EQ(count_lost_carts(30, milliseconds(kDefaultIdleAge) / kIdleSteps), 0);
  uint32_t lost_count = 0;
  for (uint32_t index = (kStepCount - kIdleSteps) * 100; index < kStepCount * 100; ++index)
    lost_count += read_item(kShop, index % kLoopCount) ? 0 : 1;
  EXPECT_EQ(lost_count, 0);
}

TEST_F(WiringTest, BurstOfAnOwnerWaitsForItsLentPages) {
  lend_shop_pages();
  for (uint32_t index = 0; index < 500; ++index) {
    store_items(kShop, index, 1, 900);
    advance_time(milliseconds(10));
  }
  store_items(kShop, 500, 2500, 900);
  EXPECT_EQ(get_usage(kShop).item_count, 3000);
}

TEST_F(WiringTest, OwnerDoesNotWaitForTheUploadsOfItsNeighbor) {
  lend_shop_pages();
  lease_remote_pages(kNeighbor, 512);
  for (uint32_t index = 0; index < 3000; ++index) {
    store_items(kShop, index, 1, 900);
    advance_time(milliseconds(1));
  }
  EXPECT_EQ(get_usage(kShop).item_count, 3000);
}

}  // namespace
}  // namespace memtide
