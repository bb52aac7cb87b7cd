// The limits of the index entry and record formats.
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "cache/index_format.h"
#include "cache/log/record.h"
#include "cache/space/index_maintainer.h"

namespace memtide {
namespace {

TEST(IndexFormatTest, HoldsTheLastAddressOfTenantsUpTo256GiB) {
  for (const uint32_t size_pages : {kMinTenantPages, 32U, 1000U, 32'768U, 262'144U}) {
    const IndexFormat format(kMiB, size_pages);
    ASSERT_GE(format.get_segment_id_count(), 8 * size_pages);
    const SegmentId segment = format.get_segment_id_count() - 1;
    const uint64_t hash = 0x9E3779B97F4A7C15;
    const IndexEntry entry = format.make_entry(hash, segment, kMiB - 1, kMaxRecordBytes, kReadBeforePass);
    EXPECT_EQ(format.get_segment(entry), segment);
    EXPECT_EQ(format.get_offset(entry), kMiB - 1);
    EXPECT_EQ(IndexFormat::get_pattern(entry), kReadBeforePass);
    EXPECT_EQ(format.get_entry_tag(entry), format.get_hash_tag(hash));
    EXPECT_GE(std::countr_zero(format.get_shard_count()) + std::countl_zero(format.get_tag_unit()) + 1, 33);
  }
}

TEST(IndexFormatTest, TheEmptyIndexFitsTheInitialPagesOfEveryTenant) {
  for (uint32_t page_bytes = kMinPageBytes; page_bytes <= kMaxPageBytes; page_bytes *= 2) {
    for (uint32_t size_pages = kMinTenantPages; size_pages <= 1U << 24; size_pages += size_pages / 3) {
      const uint32_t index_pages = Index::get_min_page_count(IndexFormat(page_bytes, size_pages), page_bytes);
      ASSERT_EQ(get_min_tenant_pages(size_pages), IndexMaintainer::get_min_local_pages(index_pages));
      ASSERT_LE(get_min_tenant_pages(size_pages), size_pages);
    }
  }
}

TEST(IndexFormatTest, TheSizeBoundExceedsEverySizeByAtMostHalf) {
  const IndexFormat format(kMiB, 64);
  for (uint32_t bytes = 32; bytes <= kMaxRecordBytes; ++bytes) {
    const uint32_t bound = IndexFormat::get_size_bound(format.make_entry(1, 0, 0, bytes, 0));
    ASSERT_TRUE(bound >= bytes && bound <= bytes + (bytes / 2)) << bytes << " has the bound " << bound;
  }
}

TEST(RecordTest, HoldsTheLargestItemWithEveryOptionalField) {
  const std::string key(kMaxKeyBytes, 'k');
  const std::string value(kMaxRecordBytes - kMaxRecordOverheadBytes, 'v');
  const Item item{key, value, UINT64_MAX, UINT32_MAX, UINT32_MAX, true, true};
  std::vector<char> bytes(kMaxRecordBytes - kSealTagBytes);
  ASSERT_EQ(Record::get_encoded_size(item, value.size()), bytes.size());
  EXPECT_FALSE(Record::encode_item(bytes.data(), item, {}).is_overwritten());
  Record::set_overwritten(bytes.data(), true);
  const Record record(bytes.data());
  EXPECT_TRUE(record.is_overwritten());
  Item copy;
  record.decode_item(copy);
  EXPECT_EQ(std::tie(copy.key, copy.value, copy.cas, copy.client_flags, copy.expiry),
            std::tie(item.key, item.value, item.cas, item.client_flags, item.expiry));
  EXPECT_TRUE(copy.is_stale && copy.has_recache_winner);
}

}  // namespace
}  // namespace memtide
