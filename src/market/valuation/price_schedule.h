// A price for each page that a tenant could hold, as a non-increasing step function of the page's position:
// position 0 is the most valuable page. Prices are weighted hits per second per page.
// Not thread-safe.
#pragma once

#include <cstdint>
#include <limits>
#include <vector>

namespace memtide {

// Pages below this price earn no measurable hits. Credit is priced within this range.
inline constexpr float kIdlePrice = 1e-6F;
// The ask for pages under an operator's reservation. It exceeds any bid.
inline constexpr float kReservedPrice = 1e30F;
inline constexpr float kInfinitePrice = std::numeric_limits<float>::infinity();

class PriceSchedule {
 public:
  // The price of the positions from first_page up to, but excluding, end_page.
  struct Step {
    uint32_t first_page;
    uint32_t end_page;
    float price;
  };

  // Extends the schedule to `end_page`. Lowers `price` to the last step's, and ignores a step that is empty
  // or has no positive price, so any input keeps the invariant.
  void append_step(uint32_t end_page, float price);
  // Raises the positions below `end_page` to at least `price`.
  void raise_prices(uint32_t end_page, float price);
  // Sets the price of `end_page` and all later positions to 0.
  void truncate_prices(uint32_t end_page);

  // Beyond the last step this is an unbounded step with price 0.
  Step find_step(uint32_t position) const;
  float get_price(uint32_t position) const { return find_step(position).price; }
  // The number of positions whose price is above `price`.
  uint32_t count_pages_above(float price) const;
  // The highest mean price of any run of positions from `position` on, if `extra_pages` without a price count
  // towards the mean.
  float compute_best_mean_price(uint32_t position, uint32_t extra_pages) const;
  const std::vector<Step>& get_steps() const { return steps_; }

 private:
  uint32_t get_end_page() const { return steps_.empty() ? 0 : steps_.back().end_page; }

  std::vector<Step> steps_;
};

// A tenant buys a page below its bid and sells one above its ask. No ask is below the bid at its position.
struct Valuation {
  PriceSchedule bids;
  PriceSchedule asks;
};

}  // namespace memtide
