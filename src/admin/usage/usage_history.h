// Each tenant's traffic, savings and need for memory in each hour of the last 35 days, for `memtide report`.
//
// The need of an hour comes from the misses that the tenant would have had at each size, summed over its
// gets. A busy minute thus counts for as much as its gets do. Not thread-safe.
#pragma once

#include <array>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "admin/usage/history.h"

namespace memtide {

// At most an hour. A restart or a change of the tenant's size starts another period.
struct UsagePeriod {
  UnixSeconds hour = 0;  // Its start.
  double seconds = 0;
  uint64_t gets = 0;
  uint64_t misses = 0;
  double misses_avoided = 0;  // Less those that lending added.
  // The least memory with about the misses of the tenant's size, or of what it held if that was better.
  uint64_t needed_bytes = 0;
  // More than `needed_bytes` if up to twice the memory would have removed a large share of the misses.
  uint64_t useful_bytes = 0;
  double avoidable_misses = 0;      // With `useful_bytes`.
  bool counts_unread_items = true;  // In `needed_bytes`. False in the rows of release 0.2.0.
};

class UsageHistory {
 public:
  static constexpr int kVersion = 1;
  static constexpr UnixSeconds kRetentionSeconds = 35 * 24 * 3600;

  void record_intervals(const std::vector<TenantInterval>& intervals, UnixSeconds now);

  // The periods of the hour of `since` and later, including the current one.
  std::vector<UsagePeriod> get_periods(const std::string& tenant, UnixSeconds since) const;
  size_t count_periods() const;

  // Returns a history with only the periods of `tenant`.
  UsageHistory select_tenant(const std::string& tenant) const;
  // The tenants of `other` get its periods in place of their own.
  void replace_tenants(UsageHistory other);

  nlohmann::json encode_periods() const;
  // Throws nlohmann::json::exception for a malformed document.
  static UsageHistory decode_periods(const nlohmann::json& document);

 private:
  // From 1/32 to 16 times the tenant's size.
  static constexpr int kSizesPerOctave = 8;
  static constexpr int kSizeCount = 9 * kSizesPerOctave + 1;

  // Misses are estimates from the curve, except in `totals`.
  struct OpenPeriod {
    void add_interval(const TenantInterval& interval);
    double get_pages(int size_index) const;
    // The least memory with at most `misses` and a tolerance, with headroom.
    uint64_t find_sufficient_bytes(double misses) const;
    uint64_t add_headroom(double pages) const;
    UsagePeriod close_period() const;

    UsagePeriod totals;
    uint32_t page_bytes = 0;
    uint32_t size_pages = 0;
    uint32_t max_held_pages = 0;
    uint32_t max_active_pages = 0;
    uint32_t max_protected_write_pages = 0;
    double held_misses = 0;     // At the larger of the size and the memory held.
    double doubled_misses = 0;  // At twice that.
    std::array<double, kSizeCount> misses_by_size{};
  };
  struct Series {
    std::vector<UsagePeriod> closed;
    std::optional<OpenPeriod> open;
  };

  std::map<std::string, Series> series_;
  UnixSeconds current_hour_ = 0;
};

// The document of /v1/usage: the totals of each tenant of `config` since then, and their need in each hour.
std::string format_usage(const UsageHistory& history, const Config& config, UnixSeconds since);

}  // namespace memtide
