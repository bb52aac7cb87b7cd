#include "cli/inspection/sizing_report.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <tuple>

namespace memtide {
namespace {

using nlohmann::json;

// A size is worth changing if the suggested one differs by this factor.
constexpr double kAdviceFactor = 1.25;

// The servers that can use each other's memory.
struct TradingGroup {
  uint64_t peak_sum_bytes = 0;  // Each tenant's peak, as if all were in one hour.
  // What the servers needed less than that. One without a record of an hour counts with its peak.
  std::map<uint64_t, uint64_t> slack_bytes_by_hour;
};

void add_shard(TenantSizing& sizing, const json& shard) {
  const double seconds = shard.at("seconds");
  sizing.seconds = sizing.shard_count++ == 0 ? seconds : std::min(sizing.seconds, seconds);
  sizing.has_enough_history &= shard.value("has_enough_history", false);
  sizing.size_bytes += shard.at("size_bytes").get<uint64_t>();
  sizing.needed_bytes += shard.at("needed_bytes").get<uint64_t>();
  sizing.suggested_bytes += shard.at("suggested_bytes").get<uint64_t>();
  sizing.gets += shard.at("gets").get<uint64_t>();
  sizing.misses += shard.at("misses").get<uint64_t>();
  sizing.misses_avoided += shard.at("misses_avoided").get<double>();
  sizing.avoidable_misses += shard.at("avoidable_misses").get<double>();
}

// A server of 0.2.0 omits `has_enough_history`, and estimates needs from a history of any length.
void discard_unchecked_needs(json& usage) {
  for (json& shard : usage.at("tenants")) {
    if (shard.contains("has_enough_history")) continue;
    shard["needed_bytes"] = shard["suggested_bytes"] = shard.at("size_bytes");
    usage["needed_bytes_by_hour"] = json::array();
  }
}

}  // namespace

std::string_view TenantSizing::get_advice() const {
  if (!has_enough_history) return "unknown";
  const double ratio = static_cast<double>(suggested_bytes) / static_cast<double>(size_bytes);
  return ratio >= kAdviceFactor ? "grow" : ratio <= 1 / kAdviceFactor ? "shrink" : "keep";
}

SizingReport make_sizing_report(const std::vector<std::string>& usage_documents) {
  SizingReport report;
  std::map<std::string, TenantSizing> tenants;
  std::map<std::tuple<json, json, json>, TradingGroup> groups;
  for (const std::string& document : usage_documents) {
    json usage = json::parse(document);
    discard_unchecked_needs(usage);
    uint64_t peak_sum_bytes = 0;
    for (const json& shard : usage.at("tenants")) {
      add_shard(tenants[shard.at("name")], shard);
      add_shard(report.total, shard);
      peak_sum_bytes += shard.at("needed_bytes").get<uint64_t>();
    }
    const json& mode = usage.at("mode");
    TradingGroup& group =
        groups[{usage.at("zone"), usage.at("page_bytes"), mode == "fleet" ? json() : usage.at("node")}];
    group.peak_sum_bytes += peak_sum_bytes;
    if (mode == "off") continue;
    for (const json& hour : usage.at("needed_bytes_by_hour"))
      group.slack_bytes_by_hour[hour.at(0)] += peak_sum_bytes - hour.at(1).get<uint64_t>();
  }
  for (const auto& [key, group] : groups) {
    const auto tightest = std::ranges::min_element(group.slack_bytes_by_hour, {},
                                                   [](const auto& entry) { return entry.second; });
    report.shared_need_bytes +=
        group.peak_sum_bytes - (tightest == group.slack_bytes_by_hour.end() ? 0 : tightest->second);
  }
  for (auto& [name, sizing] : tenants) {
    sizing.name = name;
    report.tenants.push_back(std::move(sizing));
  }
  std::ranges::stable_sort(report.tenants, std::greater(), [](const TenantSizing& sizing) {
    return std::max(sizing.size_bytes, sizing.suggested_bytes) -
           std::min(sizing.size_bytes, sizing.suggested_bytes);
  });
  return report;
}

}  // namespace memtide
