#include "market/valuation/price_schedule.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace memtide {

void PriceSchedule::append_step(uint32_t end_page, Price price) {
  if (!steps_.empty()) price = meet_prices(price, steps_.back().price);
  if (end_page <= get_end_page() || price.page_class == PageClass::kEmpty) return;
  if (!steps_.empty() && price == steps_.back().price) {
    steps_.back().end_page = end_page;
  } else {
    steps_.push_back({get_end_page(), end_page, price});
  }
}

void PriceSchedule::raise_prices(const PriceSchedule& other) {
  const std::vector<Step> old_steps = std::exchange(steps_, {});
  steps_.reserve(old_steps.size() + other.steps_.size());
  auto other_step = other.steps_.begin();
  for (const Step& step : old_steps) {
    for (; other_step != other.steps_.end() && other_step->end_page < step.end_page; ++other_step)
      append_step(other_step->end_page, join_prices(step.price, other_step->price));
    append_step(step.end_page,
                other_step != other.steps_.end() ? join_prices(step.price, other_step->price) : step.price);
  }
  for (; other_step != other.steps_.end(); ++other_step) append_step(other_step->end_page, other_step->price);
}

void PriceSchedule::raise_prices(uint32_t end_page, const Price& price) {
  if (end_page == 0) return;
  if (const Price old_price = get_price(end_page - 1); join_prices(old_price, price) == old_price) return;
  PriceSchedule other;
  other.append_step(end_page, price);
  raise_prices(other);
}

void PriceSchedule::truncate_prices(uint32_t end_page) {
  while (!steps_.empty() && steps_.back().first_page >= end_page) steps_.pop_back();
  if (!steps_.empty()) steps_.back().end_page = std::min(steps_.back().end_page, end_page);
}

PriceSchedule::Step PriceSchedule::find_step(uint32_t position) const {
  const auto step = std::ranges::upper_bound(steps_, position, {}, &Step::end_page);
  return step != steps_.end() ? *step : Step{get_end_page(), std::numeric_limits<uint32_t>::max(), {}};
}

uint32_t PriceSchedule::count_pages_above(const Price& price) const {
  const auto step =
      std::ranges::partition_point(steps_, [&](const Step& other) { return other.price > price; });
  return step != steps_.end() ? step->first_page : get_end_page();
}

Price PriceSchedule::compute_best_mean_price(uint32_t position, uint32_t extra_pages) const {
  double rate_sum = 0;
  double best_mean = 0;
  for (const Step& step : steps_) {
    if (step.end_page <= position) continue;
    rate_sum += static_cast<double>(step.price.hits_per_second) *
                (step.end_page - std::max(step.first_page, position));
    best_mean = std::max(best_mean, rate_sum / (step.end_page - position + extra_pages));
  }
  return {get_price(position).page_class, static_cast<float>(best_mean)};
}

}  // namespace memtide
