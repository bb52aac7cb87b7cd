// The limits of the index entry and record formats.
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "cache/log/log.h"
#include "cache/log/record.h"

namespace memtide {
namespace {

TEST(IndexEntryTest, HoldsTheLastRecordAndTheLastChain) {
  const IndexEntry record =
      IndexEntry::make_for_record(kFirstSegmentId + Log::kMaxSegmentCount - 1, kMiB - 1, 1);
  EXPECT_FALSE(record.is_chain());
  EXPECT_EQ(record.segment, kFirstSegmentId + Log::kMaxSegmentCount - 1);
  EXPECT_EQ(record.tagged_offset, kMiB - 1);
  const Geometry geometry(kMiB, 1024);
  for (const ChainId id : {0U, geometry.get_chain_id_count() - 1}) {
    const IndexEntry chain = geometry.make_chain_entry(id);
    EXPECT_TRUE(chain.is_chain() && !chain.is_empty());
    EXPECT_EQ(geometry.get_chain(chain), id);
  }
}

TEST(IndexEntryTest, ChangesItsHistoryAndItsAddressSeparately) {
  const IndexEntry first{.tagged_offset = 1234, .segment = 5678, .size_class = 63};
  const IndexEntry second{.tagged_offset = 4321, .segment = 8765, .size_class = 1};
  const IndexEntry expected{.tagged_offset = 4321,
                            .segment = 8765,
                            .size_class = 1,
                            .is_referenced = 1,
                            .item_class = 6,
                            .access_epoch = 127};
  EXPECT_EQ(first.with_history(/*referenced=*/true, 6, 127).move_to(second), expected);
  EXPECT_EQ(expected.with_history(/*referenced=*/false, 0, 0), second);
}

TEST(IndexEntryTest, TheSizeBoundExceedsEverySizeByAtMostAQuarter) {
  for (uint32_t bytes = 32; bytes <= kMiB; ++bytes) {
    const uint32_t bound = IndexEntry::make_for_record(kFirstSegmentId, 0, bytes).get_size_bound();
    ASSERT_TRUE(bound >= bytes && bound <= bytes + (bytes / 4)) << bytes << " has the bound " << bound;
  }
}

TEST(GeometryTest, TheInitialPagesOfEveryTenantHoldItsIndexAndSixteenSlots) {
  for (uint32_t page_bytes = kMinPageBytes; page_bytes <= kMaxPageBytes; page_bytes *= 2) {
    for (uint32_t size_pages = kMinTenantPages; size_pages <= 1U << 24; size_pages += size_pages / 3) {
      SCOPED_TRACE(testing::Message() << size_pages << " pages of " << page_bytes);
      const Geometry geometry(page_bytes, size_pages);
      const uint32_t slot_count = get_min_tenant_pages(size_pages) * geometry.slots_per_page;
      ASSERT_LE(get_min_tenant_pages(size_pages), size_pages);
      ASSERT_GE(slot_count, 16);
      ASSERT_LE(2 * geometry.index.get_min_block_count(), slot_count);
    }
  }
}

TEST(GeometryTest, ATenantThatHasGrownToItsLimitHasAnIdForEachChain) {
  for (uint32_t size_pages = kMinTenantPages; size_pages <= 1U << 24; size_pages *= 2) {
    const Geometry geometry(kMinPageBytes * (size_pages > 4096 ? 64 : 1), size_pages);
    const uint64_t max_bytes = uint64_t{geometry.segment_bytes} << (kSegmentIdBits - 1);
    EXPECT_GE(geometry.get_chain_id_count(), max_bytes / (geometry.max_record_bytes - 300)) << size_pages;
  }
}

TEST(RecordTest, HoldsAnItemWithEveryOptionalField) {
  const std::string key(kMaxKeyBytes, 'k');
  const std::string value(64 * kKiB, 'v');
  const Item item{.key = key,
                  .value = value,
                  .cas = UINT64_MAX,
                  .client_flags = UINT32_MAX,
                  .expiry = UINT32_MAX - 1,
                  .is_stale = true,
                  .has_recache_winner = true};
  std::vector<char> bytes(Record::get_encoded_size(item, value.size()));
  Record::encode_item(bytes.data(), item, {});
  const Record record(bytes.data());
  EXPECT_EQ(record.get_size(), bytes.size());
  EXPECT_EQ(record.get_expiry(), item.expiry);
  Item copy;
  record.decode_item(copy);
  EXPECT_EQ(std::tie(copy.key, copy.value, copy.cas, copy.client_flags, copy.expiry),
            std::tie(item.key, item.value, item.cas, item.client_flags, item.expiry));
  EXPECT_TRUE(copy.is_stale && copy.has_recache_winner);
}

TEST(RecordTest, HoldsAChunkThatFillsTheLargestSegment) {
  std::vector<char> bytes(kMiB);
  Record::encode_chunk(bytes.data(), UINT32_MAX, 64 * kMiB, kMiB - kChunkHeaderBytes);
  const Record record(bytes.data());
  EXPECT_TRUE(record.is_chunk());
  EXPECT_EQ(record.get_size(), kMiB);
  EXPECT_EQ(record.get_chain(), UINT32_MAX);
  EXPECT_EQ(record.get_value_offset(), 64 * kMiB);
}

}  // namespace
}  // namespace memtide
