// What a page is worth. Supply is ordered by class first, so no rate, however small, is mistaken for idle
// memory.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>

namespace memtide {

enum class PageClass : uint8_t {
  kEmpty,
  kCold,      // Its items have been unused for idle_age, and such items have had no hits.
  kLive,      // Any other items, and the pages that a tenant is about to fill.
  kReserved,  // By an operator.
  kUnavailable,
};

struct Price {
  void visit_state(auto& visit) { visit(page_class, hits_per_second, refill_misses); }

  PageClass page_class = PageClass::kEmpty;
  float hits_per_second = 0;  // Weighted, like the next member.
  // The one-off cost of taking the page: a miss for each of its items that would have been read again.
  float refill_misses = 0;

  // Orders prices without a one-off cost. Apply amortize_cost to the others first.
  auto operator<=>(const Price&) const = default;

  bool is_idle() const { return page_class < PageClass::kLive; }
  // The gain that pays for this page within `seconds`. By the ski rental rule, a buyer expects its demand to
  // last for as long again as it has lasted.
  Price amortize_cost(double seconds) const {
    return {page_class,
            hits_per_second + (refill_misses > 0 ? static_cast<float>(refill_misses / seconds) : 0)};
  }
};

// A page sells to a bid above its price. So this bid buys empty and cold pages, and no others.
inline constexpr Price kCreditPrice{PageClass::kLive};
// The rates up to this one are far below any that can be measured. They only order the pages on credit, by
// their holders' claims; see compute_credit_prices.
inline constexpr Price kMaxCreditPrice{PageClass::kLive, 0x1p-80F};
inline constexpr Price kColdPrice{PageClass::kCold};
inline constexpr Price kUnavailablePrice{PageClass::kUnavailable};

inline Price make_live_price(double hits_per_second, double refill_misses = 0) {
  return {PageClass::kLive, static_cast<float>(hits_per_second), static_cast<float>(refill_misses)};
}

// The maximum and the minimum of each member.
inline Price join_prices(const Price& left, const Price& right) {
  return {std::max(left.page_class, right.page_class), std::max(left.hits_per_second, right.hits_per_second),
          std::max(left.refill_misses, right.refill_misses)};
}
inline Price meet_prices(const Price& left, const Price& right) {
  return {std::min(left.page_class, right.page_class), std::min(left.hits_per_second, right.hits_per_second),
          std::min(left.refill_misses, right.refill_misses)};
}

}  // namespace memtide
