#include "base/units.h"

#include <gmock/gmock.h>

#include "base/types.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

TEST(UnitsTest, SizeSpellingsAreEqual) {
  for (const char* text : {"32G", "32g", "32 gb", "32GiB", " 32  GIB ", "32Gi", "32768 MB", "0.03125T",
                           "32\u00a0GB", "32 gigabytes"}) {
    EXPECT_EQ(parse_size(text), 32 * kGiB) << text;
  }
  EXPECT_EQ(parse_size("0"), 0U);
  EXPECT_EQ(parse_size("0B"), 0U);
}

TEST(UnitsTest, AmbiguousOrMalformedSizesAreRejected) {
  for (const char* text : {"", "32", "GiB", "-1G", "1,5G", "1,024 MiB", "1 024 MiB", "1e3M", "32 gbit",
                           "infG", "nanB", "9999999999T", "1G 1M", "1.2.3G"}) {
    const Result<uint64_t> size = parse_size(text);
    ASSERT_FALSE(size) << text;
    EXPECT_THAT(size.error(), testing::HasSubstr(text));
  }
}

TEST(UnitsTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("50us"), 50us);
  EXPECT_EQ(parse_duration("50 \u00b5s"), 50us);
  EXPECT_EQ(parse_duration("1.5 S"), 1500ms);
  EXPECT_EQ(parse_duration("1h30m"), 90min);
  EXPECT_EQ(parse_duration("2 hours 5 min"), 125min);
  EXPECT_EQ(parse_duration("0"), 0s);
  for (const char* text : {"", "5", "1h30", "-5s", "5 parsecs", "99999999d"})
    EXPECT_FALSE(parse_duration(text)) << text;
}

TEST(UnitsTest, RatesDistinguishBitsFromBytes) {
  for (const char* text : {"1GiB/s", "1 gb / s", "1G", "1GB/sec", "1GBps"})
    EXPECT_EQ(parse_rate(text), kGiB) << text;
  for (const char* text : {"8Gbit/s", "8 Gbps", "8000mbit"})
    EXPECT_EQ(parse_rate(text), 1'000'000'000U) << text;
  for (const char* text : {"1GiB/h", "/s", "100"}) EXPECT_FALSE(parse_rate(text)) << text;
}

TEST(UnitsTest, FormatsThreeSignificantDigits) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1023 * kMiB), "1023 MiB");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5 GiB");
  EXPECT_EQ(format_duration(50us), "50 us");
  EXPECT_EQ(format_duration(90min), "1.5 h");
  EXPECT_EQ(format_count(-2712), "-2.71k");
  EXPECT_EQ(format_count(-0.0001), "0");
}

}  // namespace
}  // namespace memtide
