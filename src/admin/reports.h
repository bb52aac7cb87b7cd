// The JSON documents of the admin interface. docs/operations.md describes their fields.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "admin/backend.h"
#include "admin/usage/history.h"
#include "base/result.h"

namespace memtide {

// Formatting takes about 200 B of memory for each extent.
inline constexpr size_t kMaxLedgerExtents = size_t{1} << 20;

std::string format_incarnation(Incarnation incarnation);

// Replaces invalid UTF-8, which a peer's names may contain. A negative `indent` gives one line.
std::string serialize_json(const nlohmann::json& document, int indent = -1);

// Pages of the tenant's size that others hold, and pages that it holds of others, on any server.
uint32_t count_lent_pages(const TenantSnapshot& tenant);
uint32_t count_borrowed_pages(const TenantSnapshot& tenant);

// The wait with the most time in a tenant's `request_seconds_per_second_by_state`, and its share of all
// states. Null if no request has waited.
nlohmann::json describe_largest_wait(const nlohmann::json& rates_by_state);

std::string format_status(const ServerSnapshot& snapshot, const Config& config, const History& history);
std::string format_moved_shards(const PlacementSnapshot& placement);
// Fails for more than kMaxLedgerExtents extents, owned and borrowed together.
Result<std::string> format_ledger(const LedgerSnapshot& ledger);
// The first of `members` is this server.
std::string format_members(std::span<const MemberSnapshot> members, TimePoint now);
std::string format_trades(std::span<const Trade> trades, TimePoint now);
std::string format_tenant_details(std::span<const CurveSample> curve, std::span<const TenantSample> samples,
                                  TimePoint now);

}  // namespace memtide
