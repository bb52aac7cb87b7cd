#include "cache/maintainer/index_sizer.h"

#include <gtest/gtest.h>

namespace memtide {
namespace {

using namespace std::chrono_literals;

// A borrower that gains its pages just in time, so that it has no free ones.
class IndexSizerTest : public testing::Test {
 protected:
  IndexSizerTest() {
    while (index_.entry_count < 1e8 || !update_sizer()) {
      index_.entry_count *= 1.001;
      if (index_.entry_count < 1e8) update_sizer();
    }
  }
  bool update_sizer() { return sizer_.update_block_count(conditions_, index_); }

  IndexSizer sizer_{{.shard_count = 32768, .block_bytes = 128 * 1024}, 32768};
  MaintenanceConditions conditions_{.local_count = 32768, .capacity_count = 200'000};
  IndexSizer::IndexState index_{.entry_count = 1e7, .max_block_count = UINT32_MAX};
};

TEST_F(IndexSizerTest, KeepsItsHeadroomAfterASlowResize) {
  conditions_.now += 10s;
  index_.entry_count *= 1.02;
  EXPECT_FALSE(update_sizer());
}

TEST_F(IndexSizerTest, ReturnsItsHeadroomOnceTheEntriesStopGrowing) {
  const uint32_t block_count = sizer_.get_block_count();
  conditions_.now += 10s;
  update_sizer();
  EXPECT_LT(sizer_.get_block_count(), block_count);
}

}  // namespace
}  // namespace memtide
