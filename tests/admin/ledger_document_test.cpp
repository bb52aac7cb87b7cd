#include <gtest/gtest.h>
#include <sys/resource.h>

#include <nlohmann/json.hpp>

#include "admin/reports.h"

namespace memtide {
namespace {

int64_t get_peak_resident_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * int64_t{kKiB};
}

TEST(LedgerDocumentTest, EscapesNames) {
  const std::string name = R"(a"b\\)";
  const auto document =
      nlohmann::json::parse(format_ledger({.extents = {{.owner_node = name}, {.owner_tenant = name}},
                                           .borrowed = {{.tenant = name, .lender_node = name}}})
                                .value());
  EXPECT_EQ(document["extents"][0]["owner_node"], name);
  EXPECT_EQ(document["extents"][1]["owner_tenant"], name);
  EXPECT_EQ(document["borrowed"][0]["tenant"], name);
  EXPECT_EQ(document["borrowed"][0]["lender_node"], name);
}

TEST(LedgerDocumentTest, NeedsLittleMoreMemoryThanItsText) {
  if (!std::string_view(MEMTIDE_SANITIZERS).empty()) GTEST_SKIP() << "a sanitizer needs memory of its own";
  const LedgerSnapshot ledger{.extents = std::vector<OwnedExtent>(200'000)};
  const int64_t initial_bytes = get_peak_resident_bytes();
  const size_t text_bytes = format_ledger(ledger).value().size();
  EXPECT_LT(get_peak_resident_bytes() - initial_bytes, 2 * text_bytes);
}

}  // namespace
}  // namespace memtide
