#include "tools/workload/data/trace.h"

#include <gmock/gmock.h>
#include <unistd.h>
#include <zstd.h>

#include <sstream>

#include "base/system/file.h"

namespace memtide::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<Trace> parse_text(const std::string& text) {
  std::stringbuf input(text);
  return parse_trace(input, "test.csv");
}

std::string compress_text(const std::string& text) {
  std::string compressed(ZSTD_compressBound(text.size()), '\0');
  compressed.resize(ZSTD_compress(compressed.data(), compressed.size(), text.data(), text.size(), 1));
  return compressed;
}

Result<Trace> load_compressed(const std::string& bytes) {
  const std::string path = fmt::format("{}trace-{}.csv.zst", testing::TempDir(), getpid());
  Result<Trace> trace = write_file(path, bytes).and_then([&] { return load_trace(path); });
  std::filesystem::remove(path);
  return trace;
}

TEST(TraceTest, ReadsEachSpellingOfTheSameTrace) {
  for (const char* text :
       {"key,value_size,operation\na,100,get\nb,20,set\na,100,delete\n",
        "\xEF\xBB\xBFkey,value_size,operation\r\na,100,get\r\nb,20,set\r\na,100,delete",
        "key,value_size,operation\ra,100,get\rb,20,set\ra,100,delete\r",
        "Export of Monday\n\nKey;Value Size;OPERATION\na;100;GET\n;;\n\nb;20.0;replace\na;;Delete\n",
        "time\toperation\tkey\tvalue-size\n1\tgets\ta\t1e2\n2\tadd\tb\t20\n3\tdelete\ta\t7\n",
        "\"key\", \"value_size\", \"operation\"\n\"a,1\", 100, get\n\"a,2\", 20, set,\n\"a,1\", 0, delete\n",
        "key,op,size\na,GET,100\nb,SET_LEASE,20\na,DELETE,0\n",
        "key|value_size|operation\na|0|get\nb|20|set\nkey|value_size|operation\na|100|delete\n"}) {
    const Result<Trace> trace = parse_text(text);
    ASSERT_TRUE(trace) << trace.error() << " for " << text;
    EXPECT_THAT(trace->requests, ElementsAre(Request{0, Operation::kGet}, Request{1, Operation::kSet},
                                             Request{0, Operation::kDelete}))
        << text;
    EXPECT_THAT(trace->value_sizes, ElementsAre(100, 20)) << text;
  }
}

TEST(TraceTest, NamesTheColumnsThatItIgnores) {
  const Trace trace = parse_text("size,key,op_count,value_size,\n90,a,1,60,\n").value();
  EXPECT_THAT(trace.ignored_columns, ElementsAre("size", "op_count"));
  EXPECT_THAT(trace.value_sizes, ElementsAre(60));
}

TEST(TraceTest, ClampsSizesAndLeavesUnknownOnesZero) {
  EXPECT_THAT(parse_text("key,value_size\na,1\nb,99999999\nc,\n").value().value_sizes,
              ElementsAre(kMinValueBytes, kDefaultMaxValueBytes, 0));
}

TEST(TraceTest, ErrorsNameTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "test.csv:1: no header row with a 'key' column"},
      {"a,1\nb,2\n", "test.csv:1: no header row with a 'key' column"},
      {"key\n", "test.csv:2: the trace has no requests"},
      {"key,Key\n", "test.csv:1: the column 'key' appears twice"},
      {"key,value_size\na,1\n\nb\n", "test.csv:4: the row has 1 fields, but the header has 2"},
      {"key,value_size\na,1,024\n", "test.csv:2: the row has 3 fields"},
      {"key;value_size\na;1.000\n", "test.csv:2: value_size '1.000' is not a whole number"},
      {"key,value_size\na,-5\n", "test.csv:2: value_size '-5'"},
      {"key,value_size\n,5\n", "test.csv:2: the key is empty"},
      {"key,operation\na,flush\n", "test.csv:2: operation 'flush' is not"},
      {"key\n" + std::string(100'000, 'k'), "test.csv:2: the line exceeds 65536 bytes"}};
  for (const auto& [text, expected] : cases) {
    const Result<Trace> trace = parse_text(text);
    ASSERT_FALSE(trace) << expected;
    EXPECT_THAT(trace.error(), HasSubstr(expected));
  }
}

TEST(TraceTest, ReadsZstdAndRejectsDamagedFiles) {
  std::string text = "key\n";
  for (int index = 0; index < 100'000; ++index) text += fmt::format("key-{}\n", index % 60'000);
  const std::string compressed = compress_text(text);
  const Result<Trace> trace = load_compressed(compressed + compress_text("second-frame\n"));
  ASSERT_TRUE(trace) << trace.error();
  EXPECT_EQ(trace->requests.size(), 100'001);
  EXPECT_EQ(trace->value_sizes.size(), 60'001);

  for (const std::string& damaged : {compressed.substr(0, compressed.size() / 2), text}) {
    const Result<Trace> rejected = load_compressed(damaged);
    ASSERT_FALSE(rejected);
    EXPECT_THAT(rejected.error(), HasSubstr("decompress"));
  }
}

}  // namespace
}  // namespace memtide::bench
