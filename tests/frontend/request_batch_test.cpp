// The storage that a batch's operations point to.
#include <gtest/gtest.h>

#include "protocol/codec.h"
#include "tests/frontend/session_client.h"

namespace memtide {
namespace {

std::string repeat_request(std::string_view request, size_t count) {
  std::string requests;
  for (size_t index = 0; index < count; ++index) requests += request;
  return requests;
}

TEST(RequestBatchTest, DecodingAnIncompleteRequestAgainMovesNoOptionsOrKeys) {
  RequestBatch batch;
  DecoderState state{.max_value_bytes = 100};
  const std::string input = repeat_request("mg a2V5 b T7\r\n", RequestBatch::kCapacity - 1);
  decode_requests(state, input, batch, RequestBatch::kCapacity);
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(decode_requests(state, "ms a2V5 1 b C1\r\n", batch, RequestBatch::kCapacity), 0);
  }
  ASSERT_EQ(batch.size(), RequestBatch::kCapacity - 1);
  for (const Operation& operation : batch.get_operations()) {
    ASSERT_EQ(operation.key, "key");
    ASSERT_EQ(operation.options->new_expiry, 7);
  }
}

TEST(RequestBatchTest, FullBatchBehindARemoteReadMayEndInAnIncompleteCas) {
  CacheHarness harness(kTieredCache);
  SessionClient client(harness);
  client.send_request("ms remote 1\r\nr\r\n");
  demote_all_items(harness);
  constexpr size_t kMissCount = RequestBatch::kCapacity - 2;
  EXPECT_EQ(client.send_request("touch remote 0\r\n" + repeat_request("touch k 0\r\n", kMissCount) +
                                "cas k 0 0 1 1\r\n"),
            "TOUCHED\r\n" + repeat_request("NOT_FOUND\r\n", kMissCount));
  EXPECT_EQ(client.send_request("v\r\n"), "NOT_FOUND\r\n");
}

}  // namespace
}  // namespace memtide
