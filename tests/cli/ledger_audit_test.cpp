#include "cli/inspection/ledger_audit.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace memtide {
namespace {

using nlohmann::json;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

json make_extent(int first_page, int page_count, const std::string& node) {
  return {{"first_page", first_page}, {"page_count", page_count},         {"epoch", 1},
          {"owner_node", node},       {"owner_incarnation", node + "-1"}, {"owner_tenant", "shop"}};
}

json make_claim(int first_page, int page_count) {
  return {{"first_page", first_page}, {"page_count", page_count},    {"epoch", 1},
          {"lender_node", "a"},       {"lender_incarnation", "a-1"}, {"tenant", "shop"}};
}

json make_ledger(const std::string& node) {
  return {{"node", node},
          {"incarnation", node + "-1"},
          {"total_pages", 100},
          {"tenants", json::array({{{"name", "shop"}, {"floor_pages", 50}}})},
          {"extents", json::array({make_extent(0, 100, node)})},
          {"borrowed", json::array()}};
}

std::vector<std::string> describe_violations(const Violations& violations) {
  std::vector<std::string> lines;
  for (const auto& [violation, pages] : violations) {
    lines.push_back(fmt::format("{} {}{}", violation.promise, pages.empty() ? "" : format_pages(pages) + " ",
                                violation.description));
  }
  return lines;
}

// Server a lends pages 60 to 99 to server b, whose records split them differently.
class LedgerAuditTest : public testing::Test {
 protected:
  LedgerAuditTest() {
    lender_["extents"] = {make_extent(0, 60, "a"), make_extent(60, 40, "b")};
    borrower_["borrowed"] = {make_claim(60, 10), make_claim(70, 30)};
  }

  AuditResult audit_fleet() const {
    return audit_ledgers({lender_.dump(), borrower_.dump(), bystander_.dump()}, {}).value();
  }
  std::vector<std::string> list_mismatches() const { return describe_violations(audit_fleet().mismatches); }

  json lender_ = make_ledger("a");
  json borrower_ = make_ledger("b");
  json bystander_ = make_ledger("c");
};

TEST_F(LedgerAuditTest, MatchingRecordsAreExact) {
  const AuditResult result = audit_fleet();
  EXPECT_TRUE(result.definite.empty() && result.mismatches.empty());
  EXPECT_EQ(result.total_pages, 300U);
  EXPECT_EQ(result.leased_pages, 40U);
}

TEST_F(LedgerAuditTest, FindsAPageWithTwoBorrowers) {
  bystander_["borrowed"].push_back(make_claim(99, 1));
  EXPECT_THAT(list_mismatches(),
              ElementsAre(StartsWith("2 pages 99 claimed by two"), StartsWith("3 pages 99 double-counted")));
}

TEST_F(LedgerAuditTest, ALeaseOfAServerToItselfIsCheckedLikeAnyOther) {
  bystander_["extents"] = {make_extent(0, 90, "c"), make_extent(90, 10, "c")};
  bystander_["extents"][1]["leased"] = true;
  EXPECT_THAT(list_mismatches(), ElementsAre(StartsWith("3 pages 90-99 leaked")));
  json claim = make_claim(90, 10);
  claim.update({{"lender_node", "c"}, {"lender_incarnation", "c-1"}});
  bystander_["borrowed"].push_back(claim);
  EXPECT_THAT(list_mismatches(), IsEmpty());
}

TEST_F(LedgerAuditTest, FindsLeakedPages) {
  borrower_["borrowed"].erase(0);
  bystander_["tenants"] = json::array();
  EXPECT_THAT(list_mismatches(),
              ElementsAre(StartsWith("3 pages 60-69 leaked"), StartsWith("3 pages 0-99 leaked")));
}

TEST_F(LedgerAuditTest, EpochsIncarnationsAndTenantsMustMatch) {
  for (const auto& [field, value] :
       std::map<std::string, json>{{"epoch", 2}, {"lender_incarnation", "a-0"}, {"tenant", "other"}}) {
    borrower_["borrowed"][0] = make_claim(60, 10);
    borrower_["borrowed"][0][field] = value;
    EXPECT_THAT(list_mismatches(),
                ElementsAre(StartsWith("3 pages 60-69 double-counted"), StartsWith("3 pages 60-69 leaked")))
        << field;
  }
}

TEST_F(LedgerAuditTest, FindsALentFloor) {
  lender_["tenants"][0]["floor_pages"] = 61;
  EXPECT_THAT(list_mismatches(),
              ElementsAre(R"(4 tenant "shop" holds fewer local pages than its floor of 61)"));
}

TEST_F(LedgerAuditTest, OverlapsAndGapsInOneLedgerAreDefinite) {
  bystander_["extents"] = {make_extent(0, 60, "c"), make_extent(58, 40, "c")};
  EXPECT_THAT(
      describe_violations(audit_fleet().definite),
      ElementsAre("2 pages 58-59 have two owners in the ledger", "3 the ledger covers 98 of 100 pages"));
}

TEST_F(LedgerAuditTest, LeasesWithAnUnreachableServerAreNotCompared) {
  EXPECT_THAT(describe_violations(audit_ledgers({lender_.dump()}, {"b"})->mismatches), IsEmpty());
  EXPECT_THAT(describe_violations(audit_ledgers({borrower_.dump()}, {"a"})->mismatches), IsEmpty());
  EXPECT_THAT(describe_violations(audit_ledgers({lender_.dump()}, {})->mismatches),
              ElementsAre(StartsWith("3 pages 60-99 leaked")));
}

TEST_F(LedgerAuditTest, OnlyPagesThatMismatchInBothReadsPersist) {
  borrower_["borrowed"] = json::array({make_claim(70, 30)});
  const Violations earlier = audit_fleet().mismatches;
  borrower_["borrowed"] = json::array({make_claim(60, 30)});
  EXPECT_TRUE(intersect_violations(earlier, audit_fleet().mismatches).empty());
  borrower_["borrowed"] = json::array({make_claim(65, 30)});
  EXPECT_THAT(describe_violations(intersect_violations(earlier, audit_fleet().mismatches)),
              ElementsAre(StartsWith("3 pages 60-64 leaked")));
}

TEST_F(LedgerAuditTest, AMalformedLedgerIsAnError) { EXPECT_FALSE(audit_ledgers({R"({"node": 1})"}, {})); }

}  // namespace
}  // namespace memtide
