// A price for each page that a tenant could hold, as a step function of the page's position: position 0 is
// the most valuable page. No member of the price rises with the position. Not thread-safe.
#pragma once

#include <cstdint>
#include <vector>

#include "market/valuation/price.h"

namespace memtide {

class PriceSchedule {
 public:
  // The price of the positions from first_page up to, but excluding, end_page.
  struct Step {
    void visit_state(auto& visit) { visit(first_page, end_page, price); }

    uint32_t first_page;
    uint32_t end_page;
    Price price;
  };

  // Extends the schedule to `end_page`. Lowers `price` to the last step's, and ignores a step that has no
  // positions or the class kEmpty, so any input keeps the invariant.
  void append_step(uint32_t end_page, Price price);
  // Raises each position to at least its price in `other`.
  void raise_prices(const PriceSchedule& other);
  // Raises the positions below `end_page` to at least `price`.
  void raise_prices(uint32_t end_page, const Price& price);
  // Makes `end_page` and all later positions empty.
  void truncate_prices(uint32_t end_page);

  // Beyond the last step this is an unbounded step of the class kEmpty.
  Step find_step(uint32_t position) const;
  Price get_price(uint32_t position) const { return find_step(position).price; }
  // The number of positions whose price is above `price`.
  uint32_t count_pages_above(const Price& price) const;
  // The highest mean price of any run of positions from `position` on, if `extra_pages` without a price count
  // towards the mean.
  Price compute_best_mean_price(uint32_t position, uint32_t extra_pages) const;
  const std::vector<Step>& get_steps() const { return steps_; }
  uint32_t get_end_page() const { return steps_.empty() ? 0 : steps_.back().end_page; }

  void visit_state(auto& visit) { visit(steps_); }

 private:
  std::vector<Step> steps_;
};

}  // namespace memtide
