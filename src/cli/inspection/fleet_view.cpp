#include "cli/inspection/fleet_view.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/fleet/fleet_summary.h"
#include "base/text_table.h"
#include "base/units.h"
#include "cli/common/output.h"

namespace memtide {
namespace {

using nlohmann::json;

// The summary, the table titles and the empty lines between them.
constexpr size_t kFixedLineCount = 11;

struct Row {
  TextRow cells;
  double sort_value = 0;
};

// A field that another version of the server lacks reads as 0.
double get_bytes(const json& server, const char* page_key) {
  return server.value(page_key, 0.0) * server.value("page_bytes", 0.0);
}

std::string format_bytes(double bytes) {
  return bytes >= 1 ? format_size(static_cast<uint64_t>(bytes)) : "-";
}

std::string format_hit_ratio(double gets, double misses) {
  return gets > 0 ? fmt::format("{:.1f}%", 100 * (1 - misses / gets)) : "-";
}

double sum_field(const json& server, const char* array_name, const std::string& key) {
  double sum = 0;
  if (!server.contains(array_name)) return sum;
  for (const json& element : server[array_name]) sum += element.value(key, 0.0);
  return sum;
}

std::string format_latency(const json& seconds) {
  return seconds.is_number() ? format_duration(to_duration(seconds)) : "-";
}

std::string describe_slowest_lender(const FleetStatus& fleet) {
  json max_seconds;  // Null is less than any number.
  std::string description = "no recent reads";
  for (const auto& [node, server] : fleet.servers) {
    for (const json& lease : server.value("borrowed", json::array())) {
      if (lease.value("read_p99_seconds", json()) <= max_seconds) continue;
      max_seconds = lease.at("read_p99_seconds");
      description = fmt::format("the slowest is {}, with a p99 of {} for reads from {}",
                                lease.value("node", ""), format_latency(max_seconds), node.name);
    }
  }
  return fmt::format("Lenders:  {}\n", escape_control_characters(description));
}

// Empty without `warm_from`.
std::string describe_warming(const FleetStatus& fleet) {
  std::map<std::string, size_t> shard_counts;  // By state.
  std::map<std::string, double> totals;
  for (const auto& [node, server] : fleet.servers) {
    for (const json& tenant : server.at("tenants")) {
      const json warming = tenant.value("warming", json());
      if (!warming.is_object()) continue;
      ++shard_counts[warming.value("state", "")];
      for (const char* key : {"copied_items", "read_through_hits", "source_items", "foreign_writes"})
        totals[key] += warming.value(key, 0.0);
    }
  }
  if (shard_counts.empty()) return "";
  std::vector<std::string> states;
  states.reserve(shard_counts.size());
  for (const auto& [state, shard_count] : shard_counts)
    states.push_back(fmt::format("{} {}", shard_count, escape_control_characters(state)));
  return fmt::format("Warming:  {}; {} items transferred, {} at the sources, {} foreign writes\n",
                     fmt::join(states, ", "),
                     format_count(totals["copied_items"] + totals["read_through_hits"]),
                     format_count(totals["source_items"]), format_count(totals["foreign_writes"]));
}

std::string describe_moves(const FleetStatus& fleet, size_t max_line_count) {
  std::set<std::string> moves;  // Both sides report a move.
  std::vector<std::string> lines;
  for (const auto& [node, status] : fleet.servers) {
    for (const json& move : status.value("moves", json::array())) {
      moves.insert(fmt::format("moving: tenant {} from {} to {}", move.value("tenant", ""),
                               move.value("from", ""), move.value("to", "")));
    }
    for (const json& shard : status.value("moved_shards", json::array())) {
      if (const json address = shard.value("forwarded_from", json()); address.is_string())
        lines.push_back(fmt::format("forwarding: tenant {} from {} at {} to {}, with {} connections",
                                    shard.value("tenant", ""), node.name, address.get<std::string>(),
                                    shard.value("node", ""), shard.value("forwarded_connections", 0)));
    }
  }
  lines.insert(lines.begin(), moves.begin(), moves.end());
  lines.resize(std::min(lines.size(), max_line_count));
  std::string text;
  for (const std::string& line : lines) text += escape_control_characters(line) + '\n';
  return text;
}

std::string format_summary(const FleetStatus& fleet) {
  std::map<std::string, double> totals;
  std::set<json> tenant_names;
  for (const auto& [node, server] : fleet.servers) {
    for (const json& tenant : server.at("tenants")) tenant_names.insert(tenant.at("name"));
    totals["pool"] += get_bytes(server, "total_pages");
    totals["idle"] += get_bytes(server, "idle_pages");
    totals["remote"] += get_bytes(server, "lent_pages");
    totals["borrowed"] += sum_field(server, "tenants", "borrowed_pages") * server.value("page_bytes", 0.0);
    totals["saved"] += sum_field(server, "tenants", "compression_saved_bytes");
    for (const char* name : {"gets", "misses", "misses_avoided"})
      totals[name] += sum_field(server, "tenants", std::string(name) + "_per_second");
  }
  const auto format_total = [&](const char* name) {
    return format_size(static_cast<uint64_t>(totals[name]));
  };
  return fmt::format(
      "Fleet:    {} servers, {} unreachable, {}{} tenants\n"
      "Memory:   {} in all, {} idle, {} borrowed, {} of it between servers{}\n"
      "Traffic:  {} gets/s, hit ratio {}, {} misses/s, an estimated {} misses/s avoided{}\n",
      fleet.servers.size() + fleet.unreachable.size() + fleet.stopped.size(), fleet.unreachable.size(),
      fleet.stopped.empty() ? "" : fmt::format("{} stopped, ", fleet.stopped.size()), tenant_names.size(),
      format_total("pool"), format_total("idle"), format_total("borrowed"), format_total("remote"),
      totals["saved"] > 0 ? fmt::format(", {} saved by compression", format_total("saved")) : "",
      format_count(totals["gets"]), format_hit_ratio(totals["gets"], totals["misses"]),
      format_count(totals["misses"]), format_count(totals["misses_avoided"]),
      fleet.unreachable.empty() ? "" : ", without the unreachable servers");
}

TextRow format_server_cells(const json& server) {
  const double gets = sum_field(server, "tenants", "gets_per_second");
  const std::string zone = server.value("zone", "");
  return {server.at("node"),
          zone.empty() ? "-" : zone,
          server.value("draining", false) ? "draining" : server.value("mode", "-"),
          format_bytes(get_bytes(server, "total_pages")),
          format_bytes(get_bytes(server, "idle_pages")),
          format_bytes(get_bytes(server, "lent_pages")),
          format_bytes(sum_field(server, "tenants", "remote_pages") * server.value("page_bytes", 0.0)),
          format_count(gets),
          format_hit_ratio(gets, sum_field(server, "tenants", "misses_per_second")),
          format_count(sum_field(server, "tenants", "misses_avoided_per_second"))};
}

// The most frequent known cause and its share of the misses.
std::string format_miss_cause(const json& tenant) {
  std::map<std::string, double> rates = tenant.at("misses_per_second_by_cause");
  double total_rate = 0;
  for (const auto& [cause, rate] : rates) total_rate += rate;
  rates.erase("unknown");
  const auto largest = std::ranges::max_element(rates, {}, [](const auto& entry) { return entry.second; });
  return rates.empty() ? "-" : fmt::format("{} {:.0f}%", largest->first, 100 * largest->second / total_rate);
}

std::string format_wait(const json& wait) {
  return wait.is_null() ? "-"
                        : fmt::format("{} {:.0f}%", wait.value("state", ""), 100 * wait.value("share", 0.0));
}

TextRow format_tenant_cells(const json& tenant) {
  const json& nodes = tenant.at("nodes");
  TextRow cells = {tenant.at("name"),
                   nodes.size() == 1 ? nodes[0].get<std::string>() : fmt::format("{} shards", nodes.size())};
  for (const char* key : {"size_bytes", "floor_bytes", "local_bytes", "lent_bytes", "borrowed_bytes"})
    cells.push_back(format_bytes(tenant.at(key)));
  cells.push_back(format_hit_ratio(tenant.at("gets_per_second"), tenant.at("misses_per_second")));
  cells.push_back(format_count(tenant.at("misses_per_second")));
  cells.push_back(format_miss_cause(tenant));
  cells.push_back(format_latency(tenant.at("p99_seconds")));
  cells.push_back(format_wait(tenant.at("largest_wait")));
  for (const char* key : {"marginal_utility", "misses_avoided_per_second"})
    cells.push_back(format_count(tenant.at(key)));
  const double reserved_bytes = tenant.at("reserved_bytes");
  cells.push_back(reserved_bytes == 0
                      ? "-"
                      : fmt::format("{} for {}", format_bytes(reserved_bytes),
                                    format_duration(to_duration(tenant.at("reserved_seconds")))));
  return cells;
}

std::string format_table(const TextRow& titles, size_t left_aligned_count, std::vector<Row> rows,
                         size_t max_row_count) {
  std::ranges::stable_sort(rows, std::greater(), &Row::sort_value);
  const size_t row_count = std::min(rows.size(), max_row_count);
  std::vector<TextRow> table = {titles};
  for (size_t i = 0; i < row_count; ++i) table.push_back(std::move(rows[i].cells));
  return "\n" + format_text_table(table, left_aligned_count) +
         (row_count < rows.size() ? fmt::format("({} more)\n", rows.size() - row_count) : "");
}

}  // namespace

const std::map<std::string, std::string>& get_sort_orders() {
  static const std::map<std::string, std::string> kSortOrders = {{"misses", "misses_per_second"},
                                                                 {"gets", "gets_per_second"},
                                                                 {"avoided", "misses_avoided_per_second"},
                                                                 {"utility", "marginal_utility"},
                                                                 {"borrowed", "borrowed_bytes"},
                                                                 {"lent", "lent_bytes"},
                                                                 {"name", ""}};
  return kSortOrders;
}

std::string format_fleet_view(const FleetStatus& fleet, const ViewOptions& options, size_t max_line_count) {
  const std::string& sort_key = get_sort_orders().at(options.sort_order);
  const auto contains_filter = [&](const json& name) {
    return name.get<std::string>().find(options.filter) != std::string::npos;
  };
  const auto matches_filter = [&](const json& tenant) {
    return contains_filter(tenant.at("name")) || std::ranges::any_of(tenant.at("nodes"), contains_filter);
  };
  std::vector<Row> tenant_rows;
  for (const json& tenant : summarize_tenants(fleet, !options.lists_shards)) {
    if (matches_filter(tenant))
      tenant_rows.push_back({format_tenant_cells(tenant), tenant.value(sort_key, 0.0)});
  }
  std::vector<Row> server_rows;
  for (const RunningServer& server : fleet.servers) {
    const std::vector<json> shards = summarize_tenants({.servers = {server}});
    if (!contains_filter(server.node.name) && std::ranges::none_of(shards, matches_filter)) continue;
    Row& row = server_rows.emplace_back(Row{format_server_cells(server.status)});
    for (const json& shard : shards) row.sort_value += shard.value(sort_key, 0.0);
  }

  size_t line_budget = std::max(max_line_count, kFixedLineCount + 4) - kFixedLineCount;
  const std::string faults = describe_warming(fleet) + describe_moves(fleet, line_budget / 8) +
                             describe_fleet_faults(fleet, line_budget / 4);
  line_budget -= std::ranges::count(faults, '\n');
  const size_t server_row_count = std::min(server_rows.size(), line_budget / 3);
  const TextRow server_titles = {"SERVER", "ZONE",     "TRADING", "POOL", "IDLE",
                                 "LENT",   "BORROWED", "GETS/S",  "HIT",  "AVOIDED/S"};
  const TextRow tenant_titles = {"TENANT", "SERVER",   "SIZE",    "FLOOR",     "LOCAL",
                                 "LENT",   "BORROWED", "HIT",     "MISSES/S",  "CAUSE",
                                 "P99",    "WAIT",     "UTILITY", "AVOIDED/S", "RESERVED"};
  return format_summary(fleet) + describe_slowest_lender(fleet) + faults +
         format_table(server_titles, 3, server_rows, server_row_count) +
         format_table(tenant_titles, 2, tenant_rows, line_budget - server_row_count);
}

}  // namespace memtide
