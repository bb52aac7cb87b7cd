#include "market/valuation/price_schedule.h"

#include <algorithm>
#include <utility>

namespace memtide {

void PriceSchedule::append_step(uint32_t end_page, float price) {
  if (end_page <= get_end_page() || !(price > 0)) return;  // The negation also rejects NaN.
  if (!steps_.empty() && price >= steps_.back().price) {
    steps_.back().end_page = end_page;
  } else {
    steps_.push_back({get_end_page(), end_page, price});
  }
}

void PriceSchedule::raise_prices(uint32_t end_page, float price) {
  if (end_page == 0 || get_price(end_page - 1) >= price) return;
  const std::vector<Step> old_steps = std::exchange(steps_, {});
  steps_.reserve(old_steps.size() + 1);
  for (const Step& step : old_steps) {
    if (step.price <= price) append_step(end_page, price);
    append_step(step.end_page, step.price);
  }
  append_step(end_page, price);
}

void PriceSchedule::truncate_prices(uint32_t end_page) {
  while (!steps_.empty() && steps_.back().first_page >= end_page) steps_.pop_back();
  if (!steps_.empty()) steps_.back().end_page = std::min(steps_.back().end_page, end_page);
}

PriceSchedule::Step PriceSchedule::find_step(uint32_t position) const {
  const auto step = std::ranges::upper_bound(steps_, position, {}, &Step::end_page);
  return step != steps_.end() ? *step : Step{get_end_page(), std::numeric_limits<uint32_t>::max(), 0};
}

uint32_t PriceSchedule::count_pages_above(float price) const {
  const auto step =
      std::ranges::partition_point(steps_, [&](const Step& other) { return other.price > price; });
  return step != steps_.end() ? step->first_page : get_end_page();
}

float PriceSchedule::compute_best_mean_price(uint32_t position, uint32_t extra_pages) const {
  double price_sum = 0;
  double best_mean = 0;
  for (const Step& step : steps_) {
    if (step.end_page <= position) continue;
    price_sum += static_cast<double>(step.price) * (step.end_page - std::max(step.first_page, position));
    best_mean = std::max(best_mean, price_sum / (step.end_page - position + extra_pages));
  }
  return static_cast<float>(best_mean);
}

}  // namespace memtide
