// The items that a tenant has used within idle_age are not cold to the market, and get its credit.
#include <gtest/gtest.h>

#include "market/curve/tenant_report.h"
#include "market/valuation/valuation.h"
#include "tests/cache/numbered_items.h"
#include "tests/codec/sample_values.h"

namespace memtide {
namespace {

using std::chrono::seconds;

constexpr uint32_t kPageBytes = 64 * kKiB;
constexpr uint32_t kLocalPages = 64;
constexpr uint32_t kPageLimit = 16 * kLocalPages;
constexpr seconds kIdleAge(30);

class ActiveBytesTest : public testing::Test {
 protected:
  ActiveBytesTest() { pass_time(seconds(0)); }

  // Returns the curve at the end.
  MissCurve pass_time(seconds duration) {
    for (seconds elapsed{};; ++elapsed) {
      harness_.finish_maintenance();
      const TenantReport report =
          make_tenant_report(harness_.get_estimator(), harness_.get_cache().get_counters(),
                             harness_.get_usage(), kPageLimit, kIdleAge, harness_.get_time());
      if (elapsed == duration) return *report.curve;
      harness_.advance_time(seconds(1));
    }
  }
  // Exceeds the local pages with compressible values, which then become cold.
  void store_cold_rows(uint32_t field_count) {
    for (uint32_t index = 0; index < kLocalPages * kPageBytes / make_row(1, 0, field_count).size(); ++index)
      client_.set(fmt::format("row:{}", index), make_row(1, index, field_count));
    pass_time(2 * kIdleAge);
    ASSERT_GT(harness_.get_usage().compression_saved_bytes, 0);
  }
  bool has_credit() {
    const TenantFacts tenant{.capacity = {.bytes_per_page = kPageBytes, .max_pages = kPageLimit},
                             .size_pages = kLocalPages,
                             .idle_age = kIdleAge};
    return evaluate_pages(pass_time(seconds(3)), tenant, {}).credit_pages == kPageLimit;
  }
  void exhaust_credit(ClientExpiry expiry) {
    for (uint32_t index = 0; index < kImportCount; index += 1000) {
      store_range(client_, index, 1000, kImportValueBytes, expiry);
      pass_time(seconds(1));
    }
    ASSERT_FALSE(has_credit());
  }
  void start_second_load() { store_range(client_, kImportCount, 100, kImportValueBytes); }

  static constexpr uint32_t kImportCount = 20'000;
  static constexpr uint32_t kImportValueBytes = 4000;

  CacheHarness harness_{{.page_bytes = kPageBytes, .local_pages = kLocalPages, .compresses_values = true}};
  TestClient client_{harness_};
};

TEST_F(ActiveBytesTest, AppendedValuesCountWithTheirPlainSize) {
  constexpr uint32_t kFieldCount = 250;
  constexpr uint32_t kCartCount = 600;
  store_cold_rows(kFieldCount);
  harness_.lease_pages(1, 4 * kLocalPages);
  const std::string cart = make_row(1, 0, kFieldCount);
  for (uint32_t index = 0; index < kCartCount; ++index) {
    client_.set(make_key(index), cart);
    client_.execute_operation({.opcode = Opcode::kAppend, .key = make_key(index), .value = "x"});
  }
  EXPECT_GE(pass_time(seconds(3)).active_bytes, kCartCount * cart.size());
}

TEST_F(ActiveBytesTest, IncompressibleValuesAfterCompressibleOnesCountWithTheirSize) {
  constexpr uint32_t kFieldCount = 30;
  constexpr uint32_t kItemCount = 1500;
  store_cold_rows(kFieldCount);
  const size_t value_bytes = make_row(1, 0, kFieldCount).size();
  store_range(client_, 0, kItemCount, value_bytes);
  const MissCurve curve = pass_time(seconds(3));
  EXPECT_GE(curve.active_bytes, kItemCount * value_bytes);
  EXPECT_GE(curve.unread_write_bytes, kItemCount * value_bytes);
  EXPECT_LT(curve.active_bytes, 1.5 * kItemCount * value_bytes);
}

TEST_F(ActiveBytesTest, SmallRemoteItemsCountWithTheirMetadata) {
  harness_.lease_pages(1, 4 * kLocalPages);
  store_range(client_, 0, 200, 1000);
  pass_time(2 * kIdleAge);
  const uint64_t cold_bytes = harness_.get_usage().live_bytes;
  store_range(client_, 200, 90'000, 20);
  const MissCurve curve = pass_time(seconds(3));
  const CacheUsage usage = harness_.get_usage();
  ASSERT_EQ(usage.item_count, 90'200);
  EXPECT_GE(curve.active_bytes,
            0.95 * static_cast<double>(usage.live_bytes + usage.index_bytes - cold_bytes));
}

TEST_F(ActiveBytesTest, CreditReturnsOnceAnImportHasExpired) {
  exhaust_credit(harness_.get_unix_time() + 25);
  pass_time(seconds(3));
  start_second_load();
  EXPECT_TRUE(has_credit());
}

TEST_F(ActiveBytesTest, CreditReturnsOnceAnImportIsCold) {
  exhaust_credit(0);
  pass_time(2 * kIdleAge);
  start_second_load();
  EXPECT_TRUE(has_credit());
}

}  // namespace
}  // namespace memtide
