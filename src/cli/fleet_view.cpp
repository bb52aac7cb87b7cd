#include "cli/fleet_view.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text_table.h"
#include "base/units.h"
#include "cli/output.h"

namespace memtide {
namespace {

using nlohmann::json;

// The summary, the table titles and the empty lines between them.
constexpr size_t kFixedLineCount = 10;

// A tenant's or a server's fields. A field that another version of the server lacks reads as 0.
struct Row {
  const json* server = nullptr;
  const json* fields = nullptr;
  double sort_value = 0;

  std::string get_node() const { return server->at("node"); }
  double get_number(const std::string& key) const { return fields->value(key, 0.0); }
  double get_bytes(const std::string& key) const {
    return get_number(key) * server->at("page_bytes").get<double>();
  }
};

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

std::string format_summary(const std::vector<json>& servers, size_t unreachable_count) {
  std::map<std::string, double> totals;
  size_t tenant_count = 0;
  for (const json& server : servers) {
    const Row row{&server, &server};
    tenant_count += server.at("tenants").size();
    totals["pool"] += row.get_bytes("total_pages");
    totals["idle"] += row.get_bytes("idle_pages");
    totals["remote"] += row.get_bytes("lent_pages");
    totals["borrowed"] += sum_field(server, "tenants", "borrowed_pages") * row.get_number("page_bytes");
    for (const char* name : {"gets", "misses", "misses_avoided"})
      totals[name] += sum_field(server, "tenants", std::string(name) + "_per_second");
  }
  const auto format_total = [&](const char* name) {
    return format_size(static_cast<uint64_t>(totals[name]));
  };
  return fmt::format(
      "Fleet:    {} servers, {} unreachable, {} tenants\n"
      "Memory:   {} in all, {} idle, {} borrowed, {} of it between servers\n"
      "Traffic:  {} gets/s, hit ratio {}, {} misses/s, an estimated {} misses/s avoided\n",
      servers.size() + unreachable_count, unreachable_count, tenant_count, format_total("pool"),
      format_total("idle"), format_total("borrowed"), format_total("remote"), format_count(totals["gets"]),
      format_hit_ratio(totals["gets"], totals["misses"]), format_count(totals["misses"]),
      format_count(totals["misses_avoided"]));
}

TextRow format_server_cells(const Row& row) {
  const json& server = *row.server;
  const double gets = sum_field(server, "tenants", "gets_per_second");
  const std::string zone = server.value("zone", "");
  return {row.get_node(),
          zone.empty() ? "-" : zone,
          server.value("draining", false) ? "draining" : server.value("mode", "-"),
          format_bytes(row.get_bytes("total_pages")),
          format_bytes(row.get_bytes("idle_pages")),
          format_bytes(row.get_bytes("lent_pages")),
          format_bytes(sum_field(server, "tenants", "remote_pages") * row.get_number("page_bytes")),
          format_count(gets),
          format_hit_ratio(gets, sum_field(server, "tenants", "misses_per_second")),
          format_count(sum_field(server, "tenants", "misses_avoided_per_second"))};
}

TextRow format_tenant_cells(const Row& row) {
  TextRow cells = {row.fields->at("name"), row.get_node()};
  for (const char* key : {"size_pages", "floor_pages", "local_pages", "lent_pages", "borrowed_pages"})
    cells.push_back(format_bytes(row.get_bytes(key)));
  cells.push_back(format_hit_ratio(row.get_number("gets_per_second"), row.get_number("misses_per_second")));
  for (const char* key : {"misses_per_second", "marginal_utility", "misses_avoided_per_second"})
    cells.push_back(format_count(row.get_number(key)));
  return cells;
}

template <typename Formatter>
std::string format_table(const TextRow& titles, size_t left_aligned_count, std::vector<Row> rows,
                         size_t max_row_count, Formatter format_cells) {
  std::ranges::stable_sort(rows, std::greater(), &Row::sort_value);
  const size_t row_count = std::min(rows.size(), max_row_count);
  std::vector<TextRow> table = {titles};
  for (size_t i = 0; i < row_count; ++i) table.push_back(format_cells(rows[i]));
  return "\n" + format_text_table(table, left_aligned_count) +
         (row_count < rows.size() ? fmt::format("({} more)\n", rows.size() - row_count) : "");
}

}  // namespace

const std::map<std::string, std::string>& get_sort_orders() {
  static const std::map<std::string, std::string> kSortOrders = {{"misses", "misses_per_second"},
                                                                 {"gets", "gets_per_second"},
                                                                 {"avoided", "misses_avoided_per_second"},
                                                                 {"utility", "marginal_utility"},
                                                                 {"borrowed", "borrowed_pages"},
                                                                 {"lent", "lent_pages"},
                                                                 {"name", ""}};
  return kSortOrders;
}

std::string format_fleet_view(const FleetDocuments& fleet, const ViewOptions& options,
                              size_t max_line_count) {
  std::vector<json> servers;
  servers.reserve(fleet.documents.size());
  for (const std::string& document : fleet.documents) servers.push_back(json::parse(document));
  const std::string& sort_key = get_sort_orders().at(options.sort_order);
  const auto matches_filter = [&](const json& name) {
    return name.get<std::string>().find(options.filter) != std::string::npos;
  };
  std::vector<Row> server_rows;
  std::vector<Row> tenant_rows;
  for (const json& server : servers) {
    const size_t previous_count = tenant_rows.size();
    for (const json& tenant : server.at("tenants")) {
      if (matches_filter(server.at("node")) || matches_filter(tenant.at("name")))
        tenant_rows.push_back({&server, &tenant, tenant.value(sort_key, 0.0)});
    }
    if (tenant_rows.size() > previous_count)
      server_rows.push_back({&server, &server, sum_field(server, "tenants", sort_key)});
  }
  if (sort_key.empty())
    std::ranges::stable_sort(tenant_rows, {},
                             [](const Row& row) -> const json& { return row.fields->at("name"); });

  size_t line_budget = std::max(max_line_count, kFixedLineCount + 4) - kFixedLineCount;
  std::vector<UnreachableMember> unreachable = fleet.unreachable;
  unreachable.resize(std::min(unreachable.size(), line_budget / 4));
  line_budget -= unreachable.size();
  const size_t server_row_count = std::min(server_rows.size(), line_budget / 3);
  const TextRow server_titles = {"SERVER", "ZONE",     "TRADING", "POOL", "IDLE",
                                 "LENT",   "BORROWED", "GETS/S",  "HIT",  "AVOIDED/S"};
  const TextRow tenant_titles = {"TENANT",   "SERVER", "SIZE",     "FLOOR",   "LOCAL",    "LENT",
                                 "BORROWED", "HIT",    "MISSES/S", "UTILITY", "AVOIDED/S"};
  return format_summary(servers, fleet.unreachable.size()) + describe_unreachable_members(unreachable) +
         format_table(server_titles, 3, server_rows, server_row_count, format_server_cells) +
         format_table(tenant_titles, 2, tenant_rows, line_budget - server_row_count, format_tenant_cells);
}

}  // namespace memtide
