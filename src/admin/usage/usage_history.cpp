#include "admin/usage/usage_history.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "admin/reports.h"
#include "base/arithmetic.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr UnixSeconds kHourSeconds = 3600;
constexpr double kSmallestSizeShare = 1.0 / 32;
// A smaller size suffices if it adds at most this share to the misses, or else misses for this share of the
// gets.
constexpr double kMissTolerance = 0.02;
constexpr double kGetTolerance = 0.0001;
// For the error of the curve, and for the index and open segments.
constexpr double kHeadroom = 1.15;
// More memory is useful if it removes this share of the misses, and they are this share of the gets.
constexpr double kUsefulMissShare = 0.25;
constexpr double kUsefulGetShare = 0.01;

UnixSeconds get_hour(UnixSeconds time) { return time - time % kHourSeconds; }

// The least size that the tenant's other settings allow.
uint64_t get_min_size_bytes(const Config& config, const TenantConfig& tenant) {
  const uint32_t size_pages = config.to_pages(tenant.size_bytes);
  const uint32_t floor_pages = config.to_pages(tenant.floor_bytes);
  const uint32_t value_pages = config.to_pages((2 * tenant.max_value_bytes) + config.node.page_bytes - 1);
  const uint32_t min_pages = std::max({floor_pages, value_pages, get_min_tenant_pages(size_pages)});
  return uint64_t{std::min(min_pages, size_pages)} * config.node.page_bytes;
}

}  // namespace

double UsageHistory::OpenPeriod::get_pages(int size_index) const {
  return size_pages * kSmallestSizeShare * std::exp2(static_cast<double>(size_index) / kSizesPerOctave);
}

void UsageHistory::OpenPeriod::add_interval(const TenantInterval& interval) {
  totals.seconds += interval.seconds;
  totals.gets += interval.gets;
  totals.misses += interval.misses;
  totals.misses_avoided += interval.misses_avoided;
  max_active_pages = std::max(max_active_pages, interval.active_pages);
  max_protected_write_pages = std::max(max_protected_write_pages, interval.protected_write_pages);
  const uint32_t held_pages = std::max(size_pages, interval.held_pages);
  max_held_pages = std::max(max_held_pages, held_pages);
  if (interval.gets == 0) return;
  // Without a curve, each hit may have needed all the memory in use.
  const auto count_misses = [&](double pages) {
    if (interval.curve.empty())
      return static_cast<double>(pages < interval.used_pages ? interval.gets : interval.misses);
    return static_cast<double>(interval.gets) * interpolate_miss_ratio(interval.curve, pages);
  };
  held_misses += count_misses(held_pages);
  doubled_misses += count_misses(2.0 * held_pages);
  for (int index = 0; index < kSizeCount; ++index) misses_by_size.at(index) += count_misses(get_pages(index));
}

uint64_t UsageHistory::OpenPeriod::find_sufficient_bytes(double misses) const {
  const double max_misses =
      misses + std::max(kMissTolerance * misses, kGetTolerance * static_cast<double>(totals.gets));
  int index = 0;
  while (index + 1 < kSizeCount && misses_by_size.at(index) > max_misses) ++index;
  return add_headroom(get_pages(index));
}

uint64_t UsageHistory::OpenPeriod::add_headroom(double pages) const {
  return (std::llround(std::ceil(pages * kHeadroom)) + kMinTenantPages) * page_bytes;
}

UsagePeriod UsageHistory::OpenPeriod::close_period() const {
  UsagePeriod period = totals;
  period.needed_bytes =
      std::min(std::max(find_sufficient_bytes(held_misses), add_headroom(max_protected_write_pages)),
               uint64_t{max_held_pages} * page_bytes);
  // The curve shows neither the reads that are still to come, nor the hits of a loop that does not fit LRU.
  period.needed_bytes = std::max(period.needed_bytes,
                                 std::min(add_headroom(max_active_pages), uint64_t{size_pages} * page_bytes));
  period.useful_bytes = period.needed_bytes;
  const double saved_misses = held_misses - doubled_misses;
  if (saved_misses >
      std::max(kUsefulMissShare * held_misses, kUsefulGetShare * static_cast<double>(totals.gets))) {
    period.useful_bytes = std::max(period.needed_bytes, find_sufficient_bytes(doubled_misses));
    period.avoidable_misses = std::min(saved_misses, static_cast<double>(totals.misses));
  }
  return period;
}

void UsageHistory::record_intervals(const std::vector<TenantInterval>& intervals, UnixSeconds now) {
  if (std::exchange(current_hour_, get_hour(now)) != get_hour(now)) {
    for (auto& [tenant, series] : series_) {
      if (series.open) series.closed.push_back(std::exchange(series.open, std::nullopt)->close_period());
      std::erase_if(series.closed, [&](const UsagePeriod& period) {
        return period.hour < subtract_saturating(now, kRetentionSeconds);
      });
    }
    std::erase_if(series_, [](const auto& entry) { return entry.second.closed.empty(); });
  }
  for (const TenantInterval& interval : intervals) {
    auto& [closed, open] = series_[interval.tenant];
    if (open && open->size_pages != interval.size_pages)
      closed.push_back(std::exchange(open, std::nullopt)->close_period());
    if (!open)
      open = OpenPeriod{.totals = {.hour = current_hour_},
                        .page_bytes = interval.page_bytes,
                        .size_pages = interval.size_pages};
    open->add_interval(interval);
  }
}

std::vector<UsagePeriod> UsageHistory::get_periods(const std::string& tenant, UnixSeconds since) const {
  const auto entry = series_.find(tenant);
  if (entry == series_.end()) return {};
  std::vector<UsagePeriod> periods = entry->second.closed;
  if (entry->second.open) periods.push_back(entry->second.open->close_period());
  std::erase_if(periods, [&](const UsagePeriod& period) { return period.hour < get_hour(since); });
  return periods;
}

size_t UsageHistory::count_periods() const {
  size_t period_count = 0;
  for (const auto& [tenant, series] : series_) period_count += series.closed.size() + (series.open ? 1 : 0);
  return period_count;
}

UsageHistory UsageHistory::select_tenant(const std::string& tenant) const {
  UsageHistory selection;
  selection.series_[tenant].closed = get_periods(tenant, 0);
  return selection;
}

void UsageHistory::replace_tenants(UsageHistory other) {
  other.series_.merge(series_);
  series_ = std::move(other.series_);
}

json UsageHistory::encode_periods() const {
  json tenants = json::object();
  for (const auto& [tenant, series] : series_) {
    json& rows = tenants[tenant] = json::array();
    for (const UsagePeriod& period : get_periods(tenant, 0)) {
      rows.push_back({period.hour, std::llround(period.seconds), period.gets, period.misses,
                      std::llround(period.misses_avoided), period.needed_bytes, period.useful_bytes,
                      std::llround(period.avoidable_misses), period.counts_unread_items});
    }
  }
  return {{"tenants", tenants}};
}

UsageHistory UsageHistory::decode_periods(const json& document) {
  UsageHistory history;
  for (const auto& [tenant, rows] : document.at("tenants").items()) {
    for (const json& row : rows) {
      history.series_[tenant].closed.push_back({row.at(0), row.at(1), row.at(2), row.at(3), row.at(4),
                                                row.at(5), row.at(6), row.at(7),
                                                row.size() > 8 && row.at(8) == true});
    }
  }
  return history;
}

std::string format_usage(const UsageHistory& history, const Config& config, UnixSeconds since) {
  json tenants = json::array();
  std::map<UnixSeconds, std::map<std::string, uint64_t>> needs_by_hour;
  std::map<std::string, uint64_t> peak_needs;
  for (const TenantConfig& tenant : config.tenants) {
    const std::vector<UsagePeriod> periods = history.get_periods(tenant.name, since);
    UsagePeriod total;
    double evidence_seconds = 0;
    for (const UsagePeriod& period : periods) {
      total.seconds += period.seconds;
      evidence_seconds += period.counts_unread_items ? period.seconds : 0;
    }
    const bool has_enough_history =
        evidence_seconds > 0 &&
        evidence_seconds >= to_seconds(tenant.idle_age.value_or(config.trading.idle_age));
    const uint64_t min_bytes = has_enough_history ? get_min_size_bytes(config, tenant) : tenant.size_bytes;
    total.needed_bytes = total.useful_bytes = min_bytes;
    for (const UsagePeriod& period : periods) {
      total.gets += period.gets;
      total.misses += period.misses;
      total.misses_avoided += period.misses_avoided;
      total.avoidable_misses += period.avoidable_misses;
      if (!has_enough_history) continue;
      total.needed_bytes = std::max(total.needed_bytes, period.needed_bytes);
      total.useful_bytes = std::max(total.useful_bytes, period.useful_bytes);
      uint64_t& needed_bytes = needs_by_hour[period.hour][tenant.name];
      needed_bytes = std::max({needed_bytes, period.needed_bytes, min_bytes});
    }
    peak_needs[tenant.name] = total.needed_bytes;
    tenants.push_back({{"name", tenant.name},
                       {"size_bytes", tenant.size_bytes},
                       {"seconds", total.seconds},
                       {"has_enough_history", has_enough_history},
                       {"gets", total.gets},
                       {"misses", total.misses},
                       {"misses_avoided", total.misses_avoided},
                       {"avoidable_misses", total.avoidable_misses},
                       {"needed_bytes", total.needed_bytes},
                       {"suggested_bytes", total.useful_bytes}});
  }
  json hours = json::array();
  for (auto& [hour, needs] : needs_by_hour) {
    needs.insert(peak_needs.begin(), peak_needs.end());  // For a tenant that did not exist then.
    uint64_t needed_bytes = 0;
    for (const auto& [tenant, bytes] : needs) needed_bytes += bytes;
    hours.push_back({hour, needed_bytes});
  }
  return serialize_json({{"node", config.node.name},
                         {"zone", config.node.zone},
                         {"page_bytes", config.node.page_bytes},
                         {"mode", to_string(config.trading.mode)},
                         {"tenants", tenants},
                         {"needed_bytes_by_hour", hours}});
}

}  // namespace memtide
