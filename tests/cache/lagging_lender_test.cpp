// Writers of a tenant whose transfers wait for the network.
#include <gtest/gtest.h>

#include "tools/sim/cache/cache_harness.h"

namespace memtide {
namespace {

// Neither time passes nor does a transfer end.
TEST(LaggingLenderTest, NoWriterWaitsForATransfer) {
  CacheHarness harness({.local_pages = 64, .remote_pages = 256});
  harness.get_lender(1).set_lagging_until(TimePoint::max());
  TestClient client(harness);
  const std::string value(1000, 'v');
  for (int index = 0; index < 5000; ++index) {
    const std::string key = std::to_string(index);
    Operation operation{.opcode = Opcode::kSet, .key = key, .value = value};
    client.start_batch({&operation, 1});
    for (int step_count = 0; !client.resume_batch(); ++step_count) {
      ASSERT_LT(step_count, 1000) << index;
      harness.run_maintenance_step();
    }
    ASSERT_EQ(client.get_replies().front().status, Status::kOk);
  }
  EXPECT_TRUE(harness.get_network().has_transfer());
}

}  // namespace
}  // namespace memtide
