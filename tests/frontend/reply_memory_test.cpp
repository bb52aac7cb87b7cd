// The memory of replies to slow readers of compressed values.
#include <fmt/core.h>

#include "tests/cache/numbered_items.h"
#include "tests/codec/sample_values.h"
#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

constexpr size_t kValueBytes = 200'000;
constexpr size_t kSocketBytes = 30'000;

// The parameter is the number of random bytes in the value: its frame is a record, or a chain.
class CompressedReplyTest : public testing::TestWithParam<size_t> {
 protected:
  CompressedReplyTest() {
    value_.resize(kValueBytes, 'x');
    EXPECT_EQ(writer_.send_request(fmt::format("ms k {}\r\n{}\r\n", kValueBytes, value_)), "HD\r\n");
    compress_stored_values(harness_, kTieredCache.page_bytes);
    reader_.set_limits({.output_bytes = 16 * kKiB});
    reader_.set_max_sent_bytes(kSocketBytes);
  }

  static HarnessOptions make_options() {
    HarnessOptions options = kTieredCache;
    options.compresses_values = true;
    return options;
  }

  // Returns `replies` and the rest.
  std::string finish_replies(std::string replies) {
    while (!reader_.needs_input() && !reader_.is_closed()) replies += reader_.run_turn();
    return replies;
  }
  std::string make_hit() const { return fmt::format("VA {}\r\n{}\r\n", kValueBytes, value_); }

  std::string value_ = make_random_bytes(1, GetParam());
  CacheHarness harness_{make_options()};
  SessionClient writer_{harness_};
  SessionClient reader_{harness_};
};

TEST_P(CompressedReplyTest, SlowReaderHoldsNoPlainCopy) {
  const std::string hit = fmt::format("VALUE k 0 {}\r\n{}\r\n", kValueBytes, value_);
  EXPECT_TRUE(reader_.send_request("get k k\r\ngat 100 k\r\nmg k v\r\nmn\r\n") ==
              hit + hit + "END\r\n" + hit + "END\r\n" + make_hit() + "MN\r\n");
  EXPECT_LT(reader_.get_peak_output_bytes(), 2 * kSocketBytes);
}

TEST_P(CompressedReplyTest, SlowReaderGetsItsValueAfterAnOverwrite) {
  reader_.append_input("mg k v\r\n");
  const std::string start = reader_.run_turn();
  ASSERT_LT(start.size(), kValueBytes);
  EXPECT_EQ(writer_.send_request("ms k 1\r\ny\r\n"), "HD\r\n");
  EXPECT_TRUE(finish_replies(start) == make_hit());
}

TEST_P(CompressedReplyTest, SlowReaderOfABorrowedValueReadsItAgain) {
  harness_.get_cache().set_compression_enabled(false);  // For the filler items.
  demote_all_items(harness_);
  reader_.append_input("mg k v\r\n");
  std::string replies;
  while (replies.empty()) replies += reader_.run_turn();
  ASSERT_LT(replies.size(), kValueBytes);
  ASSERT_GT(reader_.get_round_trip_count(), 0);
  reader_.drop_remote_items();
  EXPECT_TRUE(finish_replies(replies) == make_hit());
}

INSTANTIATE_TEST_SUITE_P(RecordAndChain, CompressedReplyTest, testing::Values(100, 40'000));

}  // namespace
}  // namespace memtide
