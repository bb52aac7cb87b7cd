// The values that the benchmarks store: generated ones, and those of a corpus.
#include <gmock/gmock.h>
#include <zstd.h>

#include <sstream>

#include "base/system/file.h"
#include "tests/bench/sample_workloads.h"
#include "tools/workload/item_format.h"

namespace memtide::bench {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

Result<Corpus> parse_bytes(const std::string& bytes) {
  std::stringbuf input(bytes);
  return parse_corpus(input, "test.rec");
}

// Compressing the values together finds every repeat that a dictionary could.
TEST(ItemFormatTest, ValuesAreIncompressibleTogether) {
  const ItemFormat format(0, kMinKeyBytes, 1);
  for (const uint32_t value_bytes : {8, 100, 5000, 300'000}) {
    std::string values;
    for (uint32_t version = 1; values.size() < kMiB; ++version)
      format.append_value(values, version, version, value_bytes);
    std::string compressed(ZSTD_compressBound(values.size()), '\0');
    EXPECT_GE(ZSTD_compress(compressed.data(), compressed.size(), values.data(), values.size(), 12),
              values.size())
        << value_bytes;
  }
}

TEST(ItemFormatTest, DetectsSwappedBlocksOfALargeValue) {
  const ItemFormat format(0, kMinKeyBytes, 1);
  std::string value;
  format.append_value(value, 3, 7, 10'000);
  EXPECT_EQ(format.verify_value(value, 3, 10'000).version, 7);
  EXPECT_EQ(format.verify_value(value, 3, 10'000).status, ValueStatus::kIntact);
  std::swap_ranges(&value[1024], &value[2048], &value[5120]);
  EXPECT_EQ(format.verify_value(value, 3, 10'000).status, ValueStatus::kCorrupt);
}

TEST(ItemFormatTest, JsonValuesCompressAndAreVerified) {
  const Workload workload =
      make_single_tenant_workload("rate = 1\nkeys = 9\nvalues = 'json'\nvalue_size = '20000B'");
  const Tenant& tenant = workload.tenants[0];
  const ItemFormat format(0, kMinKeyBytes, 1);
  std::string value;
  format.append_value(value, tenant, 3, 7);
  ASSERT_EQ(value.size(), 20'000);
  std::string compressed(ZSTD_compressBound(value.size()), '\0');
  EXPECT_THAT(ZSTD_compress(compressed.data(), compressed.size(), value.data(), value.size(), 3),
              testing::AllOf(testing::Gt(4000), testing::Lt(8000)));
  EXPECT_EQ(format.verify_value(value, tenant, 3).status, ValueStatus::kIntact);
  EXPECT_EQ(format.verify_value(value, tenant, 3).version, 7);
  EXPECT_EQ(format.verify_value(value, tenant, 4).status, ValueStatus::kForeign);
  std::string next_value;
  format.append_value(next_value, tenant, 3, 8);
  value.replace(10'000, 10'000, next_value, 10'000);
  EXPECT_EQ(format.verify_value(value, tenant, 3).status, ValueStatus::kCorrupt);
}

TEST(CorpusTest, SkipsEmptyAndRepeatedRecords) {
  EXPECT_THAT(parse_bytes("\2\0\0\0xy\0\0\0\0\1\0\0\0z\2\0\0\0xy"s).value(), testing::ElementsAre("xy", "z"));
}

TEST(CorpusTest, ErrorsNameTheRecordAndTheCause) {
  EXPECT_EQ(parse_bytes("\1\0\0\0z\2\0"s).error(), "test.rec: record 2 is truncated");
  EXPECT_EQ(parse_bytes("\3\0\0\0xy"s).error(), "test.rec: record 1 is truncated");
  EXPECT_THAT(parse_bytes(R"({"json": 1})").error(), HasSubstr("4-byte little-endian length"));
  EXPECT_THAT(parse_bytes("").error(), HasSubstr("no records"));
}

TEST(CorpusTest, NoRecordOfATenantGetsTwoKeys) {
  const std::filesystem::path path =
      std::filesystem::path(testing::TempDir()) / fmt::format("corpus-{}.rec", getpid());
  ASSERT_TRUE(write_file(path, "\2\0\0\0xy\1\0\0\0z"s));
  const auto parse_tenant = [&](const std::string& settings) {
    return parse_workload(
        kWorkloadPreamble + "[[tenant]]\nname = 'shop'\nsize = '1MiB'\nrate = 1\ncorpus = 'a'\n" + settings,
        "test.toml", {.corpus_path = path});
  };
  const Workload workload = parse_tenant("keys = 2").value();
  EXPECT_THAT(RequestStream(workload.phases, workload.tenants[0]).list_prefill_keys(),
              testing::ElementsAre(1, 0));
  EXPECT_EQ(get_value_bytes(workload.tenants[0], 1), 1);
  for (const char* settings :
       {"keys = 3", "keys = 2\nscans = 0.1", "keys = 2\ndrift = 1", "keys = 2\nphase.sale.key_set = 'new'"}) {
    EXPECT_THAT(parse_tenant(settings).error(), HasSubstr("of a corpus with 2 distinct records")) << settings;
  }
  EXPECT_THAT(parse_tenant("keys = 1\nsource = { rate = 1, keys = 1, corpus = 'a' }").error(),
              HasSubstr("two keys"));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace memtide::bench
