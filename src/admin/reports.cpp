#include "admin/reports.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "admin/fleet/member_json.h"
#include "base/arithmetic.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr size_t kTypicalExtentBytes = 192;  // In the ledger's text.

// Shortens documents, whose estimates have no more precision than this.
double round_estimate(double value) { return std::round(value * 1e4) / 1e4; }

template <typename Range, typename Converter>
json to_array(const Range& values, Converter convert) {
  json array = json::array();
  for (const auto& value : values) array.push_back(convert(value));
  return array;
}

// Adds a member to the serialized, non-empty `object`. A json value of the whole array would take several
// times the memory of its text.
template <typename Range, typename Formatter>
void append_array(std::string& object, std::string_view name, const Range& values, Formatter format_value) {
  object.pop_back();
  object += fmt::format(R"(,"{}":[)", name);
  for (const auto& value : values) {
    if (&value != values.data()) object += ',';
    object += format_value(value);
  }
  object += "]}";
}

// In whole microseconds. Null without counts.
json describe_p99(const LatencyCounts& latency) {
  const std::optional<double> seconds = latency.estimate_quantile_seconds(0.99);
  return seconds ? json(std::ceil(*seconds * 1e6) / 1e6) : json();
}

// Omits the causes whose rate is 0.
json describe_causes(const RecentActivity& activity, std::span<const Cause> causes,
                     Counter (*get_counter)(Cause)) {
  json rates = json::object();
  for (const Cause cause : causes) {
    if (const double rate = activity.get_rate(get_counter(cause)); rate > 0)
      rates[std::string(to_string(cause))] = round_estimate(rate);
  }
  return rates;
}

// Omits the states whose rate is 0.
json describe_request_states(const RecentActivity& activity) {
  json rates = json::object();
  for (size_t state = 0; state < kRequestStateNames.size(); ++state) {
    if (const double rate = round_estimate(activity.to_rate(activity.state_seconds[state])); rate > 0)
      rates[std::string(kRequestStateNames[state])] = rate;
  }
  return rates;
}

json describe_warming(const std::optional<WarmingStatus>& warming) {
  if (!warming) return nullptr;
  return {{"source", warming->source},
          {"state", kWarmingStateNames[static_cast<size_t>(warming->state)]},
          {"last_error", warming->last_error},
          {"source_items", warming->source_items},
          {"listed_keys", warming->listed_keys},
          {"copied_items", warming->copied_items},
          {"read_through_hits", warming->read_through_hits},
          {"read_through_misses", warming->read_through_misses},
          {"invalidations", warming->invalidations},
          {"foreign_writes", warming->foreign_writes}};
}

json describe_tenant(const TenantSnapshot& tenant, const ServerSnapshot& snapshot, const History& history) {
  const auto cache = snapshot.caches.find(tenant.settings.name);
  const CacheUsage usage = cache != snapshot.caches.end() ? cache->second.usage : CacheUsage{};
  const CacheCounters counters = cache != snapshot.caches.end() ? cache->second.counters : CacheCounters{};
  const TenantRates rates = history.get_recent_rates(tenant.settings.name);
  const RecentActivity activity = history.get_recent_activity(tenant.settings.name);
  const TenantSample latest = history.get_latest_sample(tenant.settings.name);
  const json state_rates = describe_request_states(activity);
  return {
      {"name", tenant.settings.name},
      {"weight", tenant.settings.weight},
      {"size_pages", tenant.settings.size_pages},
      {"floor_pages", tenant.settings.floor_pages},
      {"max_remote_pages", tenant.settings.max_remote_pages},
      {"local_pages", tenant.local_pages},
      {"remote_pages", tenant.remote_pages},
      {"replica_pages", tenant.replica_pages},
      {"hosted_replica_pages", tenant.hosted_replica_pages},
      {"lent_pages", count_lent_pages(tenant)},
      {"borrowed_pages", count_borrowed_pages(tenant)},
      {"reserved_pages", tenant.reserved_pages},
      {"reserved_seconds", round_estimate(to_seconds(tenant.reservation_remaining))},
      {"free_pages", usage.free_local_pages + usage.free_remote_pages},
      {"idle_pages", tenant.prices.idle_pages},
      {"evicted_items", counters[get_removal_counter(Cause::kEvicted)]},
      {"recalled_items", counters[get_removal_counter(Cause::kRecalled)]},
      {"lender_lost_items", counters[get_removal_counter(Cause::kLenderLost)]},
      {"item_count", usage.item_count},
      {"live_bytes", usage.live_bytes},
      {"compression_ratio", round_estimate(usage.get_compression_ratio())},
      {"compression_saved_bytes", usage.compression_saved_bytes},
      {"lender_survival_share", cache != snapshot.caches.end() ? cache->second.lender_survival_share : 1},
      {"rack_survival_share", cache != snapshot.caches.end() ? cache->second.rack_survival_share : 1},
      {"warming", describe_warming(cache != snapshot.caches.end() ? cache->second.warming : std::nullopt)},
      {"marginal_utility", tenant.prices.gain},
      {"marginal_loss", tenant.prices.loss},
      {"hit_ratio", rates.gets > 0 ? json(round_estimate(1 - rates.misses / rates.gets)) : json()},
      {"gets_per_second", round_estimate(rates.gets)},
      {"misses_per_second", round_estimate(rates.misses)},
      {"misses_per_second_by_cause", describe_causes(activity, kMissCauses, get_miss_counter)},
      {"removals_per_second_by_cause", describe_causes(activity, kRemovalCauses, get_removal_counter)},
      {"p99_seconds", describe_p99(activity.latency)},
      {"request_seconds_per_second_by_state", state_rates},
      {"largest_wait", describe_largest_wait(state_rates)},
      {"cpu_seconds_per_second", round_estimate(activity.to_rate(to_seconds(activity.cpu_time)))},
      {"client_bytes_per_second", std::round(activity.to_rate(static_cast<double>(activity.client_bytes)))},
      {"peer_bytes_per_second", std::round(activity.to_rate(static_cast<double>(activity.peer_bytes)))},
      {"evictions_per_second", round_estimate(rates.evictions)},
      {"misses_avoided_per_second", round_estimate(rates.misses_avoided)},
      {"capacity_misses_per_second", round_estimate(rates.capacity_misses)},
      {"misses_avoided", std::llround(latest.misses_avoided - latest.misses_added)}};
}

std::string_view format_replica_flag(bool is_replica) { return is_replica ? R"(,"replica":true)" : ""; }

json describe_lease(const LeaseSnapshot& lease) {
  return {{"node", lease.peer_node}, {"tenant", lease.tenant}, {"page_count", lease.page_count}};
}

json describe_move(const PlacementSnapshot::Move& move) {
  return {{"tenant", move.tenant}, {"shard", move.shard}, {"from", move.source}, {"to", move.destination}};
}

json describe_moved_shard(const PlacementSnapshot::Shard& shard) {
  return {{"tenant", shard.tenant},
          {"shard", shard.shard},
          {"node", shard.node},
          {"move_count", shard.move_count},
          {"revision", shard.revision},
          {"removed", shard.is_removed},
          {"forwarded_from", shard.old_listen.empty() ? json() : json(shard.old_listen)},
          {"forwarded_connections", shard.forwarding.open_connections}};
}

std::string_view to_string(TradeKind kind) {
  switch (kind) {
    case TradeKind::kTransfer:
      return "transfer";
    case TradeKind::kLend:
      return "lend";
    case TradeKind::kRecall:
      return "recall";
    case TradeKind::kBorrow:
      return "borrow";
    case TradeKind::kReturn:
      return "return";
    case TradeKind::kLoss:
      return "loss";
  }
  return "unknown";
}

}  // namespace

std::string format_incarnation(Incarnation incarnation) { return fmt::format("{:016x}", incarnation); }

std::string serialize_json(const json& document, int indent) {
  return document.dump(indent, ' ', /*ensure_ascii=*/false, json::error_handler_t::replace);
}

uint32_t count_lent_pages(const TenantSnapshot& tenant) {
  return subtract_saturating(tenant.settings.size_pages, tenant.local_pages + tenant.hosted_replica_pages);
}

uint32_t count_borrowed_pages(const TenantSnapshot& tenant) {
  return subtract_saturating(tenant.local_pages + tenant.hosted_replica_pages, tenant.settings.size_pages) +
         tenant.remote_pages;
}

json describe_largest_wait(const json& rates_by_state) {
  std::map<std::string, double> rates = rates_by_state;
  double total_rate = 0;
  for (const auto& [state, rate] : rates) total_rate += rate;
  rates.erase(std::string(kRequestStateNames[static_cast<size_t>(RequestState::kExecuting)]));
  if (rates.empty()) return {};
  const auto& [state, rate] =
      *std::ranges::max_element(rates, {}, [](const auto& entry) { return entry.second; });
  return {{"state", state}, {"share", round_estimate(rate / total_rate)}};
}

std::string format_status(const ServerSnapshot& snapshot, const Config& config, const History& history) {
  const StatusSnapshot& status = snapshot.tracker;
  const auto describe_shard = [&](const TenantSnapshot& tenant) {
    json description = describe_tenant(tenant, snapshot, history);
    if (const TenantConfig* found = config.find_tenant(tenant.settings.name)) {
      if (!has_closed_port(*found)) description["listen"] = to_string(found->listen);
      description["shard"] = config.get_shard(*found);
      description["serving"] = !found->is_moving && !has_closed_port(*found);
    }
    return description;
  };
  const auto describe_loss = [&](const LossRecord& loss) -> json {
    const auto tenant = std::ranges::find(status.tenants, loss.tenant, &TenantSnapshot::id);
    return {{"tenant", tenant != status.tenants.end() ? tenant->settings.name : ""},
            {"lender_incarnation", format_incarnation(loss.lender)},
            {"recalled_items", loss.recalled_items},
            {"lender_lost_items", loss.lender_lost_items},
            {"unreplaced_pages", loss.unreplaced_pages}};
  };
  const auto describe_borrowed = [&](const LeaseSnapshot& lease) {
    json description = describe_lease(lease);
    description["lender_incarnation"] = format_incarnation(lease.peer_incarnation);
    description["read_p99_seconds"] = describe_p99(history.get_recent_read_latency(lease.peer_node));
    return description;
  };
  return serialize_json({
      {"node", status.node.name},
      {"incarnation", format_incarnation(status.node.incarnation)},
      {"version", MEMTIDE_VERSION},
      {"zone", status.node.zone},
      {"rack", status.node.rack},
      {"mode", to_string(config.trading.mode)},
      {"member_count", status.member_count},
      {"dead_count", status.membership.dead_count},
      {"stopped_count", status.membership.stopped_count},
      {"unreachable_seeds", status.membership.unreachable_seeds},
      {"waiting", snapshot.placement.is_waiting},
      {"duplicate_names", status.membership.duplicate_names},
      {"page_bytes", config.node.page_bytes},
      {"total_pages", status.total_pages},
      {"lent_pages", status.lent_pages},
      {"replica_pages", status.replica_pages},
      {"idle_pages", status.supply.idle_pages},
      {"draining", status.is_draining},
      {"drain_initial_pages", status.drain_initial_pages},
      {"quarantined_pages", status.quarantined_pages},
      {"unreplaced_pages", status.counters.unreplaced_pages},
      {"reloading", status.is_reloading},
      {"last_reload_failed", snapshot.last_reload_failed},
      {"tenants", to_array(status.tenants, describe_shard)},
      {"lent", to_array(status.lent, describe_lease)},
      {"borrowed", to_array(status.borrowed, describe_borrowed)},
      {"free_bytes", snapshot.placement.free_bytes},
      {"moves", to_array(snapshot.placement.moves, describe_move)},
      {"moved_shards", to_array(snapshot.placement.shards, describe_moved_shard)},
      {"losses", to_array(status.losses, describe_loss)},
  });
}

std::string format_moved_shards(const PlacementSnapshot& placement) {
  return serialize_json(
      {{"moved_shards",
        placement.directory ? to_array(*placement.directory, describe_moved_shard) : json::array()}});
}

Result<std::string> format_ledger(const LedgerSnapshot& ledger) {
  const size_t count = ledger.extents.size() + ledger.borrowed.size();
  if (count > kMaxLedgerExtents) {
    return make_error("the ledger has {} extents, above the limit of {}; raise page_size", count,
                      kMaxLedgerExtents);
  }
  const auto describe_floor = [](const TenantSettings& tenant) -> json {
    return {{"name", tenant.name}, {"floor_pages", tenant.floor_pages}};
  };
  const auto format_owned = [&](const OwnedExtent& extent) {
    const bool is_leased_to_self = extent.is_leased && extent.owner_incarnation == ledger.incarnation;
    return fmt::format(
        R"({{"first_page":{},"page_count":{},"epoch":{},"owner_node":{},"owner_incarnation":"{}","owner_tenant":{}{}{}}})",
        extent.first_page, extent.page_count, extent.generation, serialize_json(extent.owner_node),
        format_incarnation(extent.owner_incarnation), serialize_json(extent.owner_tenant),
        format_replica_flag(extent.is_replica), is_leased_to_self ? R"(,"leased":true)" : "");
  };
  const auto format_borrowed = [&](const BorrowedExtent& extent) {
    return fmt::format(
        R"({{"first_page":{},"page_count":{},"epoch":{},"lender_node":{},"lender_incarnation":"{}",)"
        R"("owner_incarnation":"{}","tenant":{}{}}})",
        extent.first_page, extent.page_count, extent.generation, serialize_json(extent.lender_node),
        format_incarnation(extent.lender_incarnation), format_incarnation(ledger.incarnation),
        serialize_json(extent.tenant), format_replica_flag(extent.is_replica));
  };
  std::string text = serialize_json({{"node", ledger.node},
                                     {"incarnation", format_incarnation(ledger.incarnation)},
                                     {"total_pages", ledger.total_pages},
                                     {"tenants", to_array(ledger.tenants, describe_floor)}});
  text.reserve(text.size() + (count * kTypicalExtentBytes));
  append_array(text, "extents", ledger.extents, format_owned);
  append_array(text, "borrowed", ledger.borrowed, format_borrowed);
  return text;
}

std::string format_members(std::span<const MemberSnapshot> members, TimePoint now) {
  json current = json::array();
  json former = json::array();
  for (const MemberSnapshot& member : members)
    (member.is_member() ? current : former).push_back(encode_member(member, now));
  return serialize_json({{"node", members.front().node.name},
                         {"incarnation", format_incarnation(members.front().node.incarnation)},
                         {"members", current},
                         {"former_members", former}});
}

std::string format_trades(std::span<const Trade> trades, TimePoint now) {
  const auto describe_trade = [&](const Trade& trade) -> json {
    return {{"sequence", trade.sequence},    {"age_seconds", round_estimate(to_seconds(now - trade.time))},
            {"kind", to_string(trade.kind)}, {"page_count", trade.page_count},
            {"from_node", trade.from_node},  {"from_tenant", trade.from_tenant},
            {"to_node", trade.to_node},      {"to_tenant", trade.to_tenant},
            {"reason", trade.reason.text},   {"gain", trade.reason.gain},
            {"loss", trade.reason.loss}};
  };
  return serialize_json({{"trades", to_array(trades, describe_trade)}});
}

std::string format_tenant_details(std::span<const CurveSample> curve, std::span<const TenantSample> samples,
                                  TimePoint now) {
  json history = json::array();
  for (size_t i = 1; i < samples.size(); ++i) {
    const TenantRates rates = compute_rates(samples[i - 1], samples[i]);
    history.push_back(
        {{"age_seconds", round_estimate(to_seconds(now - samples[i].time))},
         {"local_pages", samples[i].local_pages},
         {"remote_pages", samples[i].remote_pages},
         {"gets_per_second", round_estimate(rates.gets)},
         {"misses_per_second", round_estimate(rates.misses)},
         {"peak_misses_per_second", round_estimate(samples[i].peak_misses)},
         {"peak_misses_without_trading", round_estimate(samples[i].peak_misses_without_trading)},
         {"misses_avoided_per_second", round_estimate(rates.misses_avoided)}});
  }
  const auto describe_point = [](const CurveSample& point) -> json {
    return {{"pages", round_estimate(point.pages)}, {"miss_ratio", round_estimate(point.miss_ratio)}};
  };
  return serialize_json({{"curve", to_array(curve, describe_point)}, {"history", std::move(history)}});
}

}  // namespace memtide
