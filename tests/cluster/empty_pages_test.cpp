// Which pages a lender fences when the borrower has reported some as empty or as its coldest.
#include <algorithm>
#include <vector>

#include "tests/cluster/scripted_fleet.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// Server 0 has lent server 1 five old pages, and then ten new ones.
class EmptyPagesTest : public ScriptedFleetTest {
 protected:
  EmptyPagesTest() {
    start_servers(2);
    run_for(2s);
    borrow_pages(1, 0, 5);
    old_pages_ = list_held_pages();
    borrow_pages(1, 0, 10);
  }

  std::vector<LeasedPage> list_held_pages() const {
    return get_cache(1).get_remote_pages().at(get_incarnation(0)).pages;
  }
  size_t count_held_old_pages() const {
    return std::ranges::count_if(list_held_pages(), [&](const LeasedPage& page) {
      return std::ranges::count(old_pages_, page.page, &LeasedPage::page) > 0;
    });
  }
  void report_empty_pages(const std::vector<LeasedPage>& pages) {
    run_step(1, [&](Tracker& tracker, TimePoint) {
      tracker.set_empty_remote_pages(kFirst, {{get_incarnation(0), pages}});
    });
    run_for(1500ms);
  }
  void recall_at_once(uint32_t page_count) {
    ASSERT_EQ(recall_pages(1, page_count), page_count);
    run_for(100ms);
    expect_exact_ownership();
  }

  std::vector<LeasedPage> old_pages_;
};

TEST_F(EmptyPagesTest, AreFencedBeforeTheNewest) {
  report_empty_pages(old_pages_);
  recall_at_once(3);
  EXPECT_EQ(count_held_old_pages(), 2);
  recall_at_once(4);
  EXPECT_EQ(count_held_old_pages(), 0);
  EXPECT_EQ(list_held_pages().size(), 8);
}

TEST_F(EmptyPagesTest, AreReplacedByTheNextReport) {
  report_empty_pages(old_pages_);
  report_empty_pages({});
  recall_at_once(5);
  EXPECT_EQ(count_held_old_pages(), 5);
}

TEST_F(EmptyPagesTest, AreOutdatedByAGrant) {
  report_empty_pages(old_pages_);
  borrow_pages(1, 0, 5);
  recall_at_once(5);
  EXPECT_EQ(count_held_old_pages(), 5);
}

TEST_F(EmptyPagesTest, MayBeRepeatedOrUnknown) {
  report_empty_pages(
      {old_pages_[0], old_pages_[0], {.page = 1000, .generation = 1}, {.page = old_pages_[1].page}});
  recall_at_once(4);
  EXPECT_EQ(count_held_old_pages(), 4);
  EXPECT_EQ(list_held_pages().size(), 11);
}

// The model cache reports its old pages as the coldest.
TEST_F(EmptyPagesTest, ColdestPagesAreFencedAfterANotice) {
  ASSERT_EQ(recall_pages(1, 4, 4s), 4);
  run_for(10ms);
  recall_at_once(4);
  EXPECT_EQ(count_held_old_pages(), 1);
}

TEST_F(EmptyPagesTest, PrecedeTheColdest) {
  ASSERT_EQ(recall_pages(1, 4, 8s), 4);
  const std::vector<LeasedPage> pages = list_held_pages();
  report_empty_pages({pages.end() - 3, pages.end()});
  recall_at_once(4);
  EXPECT_EQ(count_held_old_pages(), 4);
}

}  // namespace
}  // namespace memtide
