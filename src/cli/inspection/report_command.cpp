// `memtide report`.
#include <absl/strings/str_replace.h>

#include <cmath>

#include "admin/fleet/fleet_summary.h"
#include "admin/reports.h"
#include "base/arithmetic.h"
#include "base/text_table.h"
#include "base/units.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "cli/inspection/sizing_report.h"

namespace memtide {
namespace {

using nlohmann::json;
using nlohmann::ordered_json;

// The columns of the CSV file, in order.
ordered_json describe_tenant(const TenantSizing& tenant) {
  return {{"tenant", tenant.name},
          {"advice", tenant.get_advice()},
          {"shard_count", tenant.shard_count},
          {"size_bytes", tenant.size_bytes},
          {"needed_bytes", tenant.needed_bytes},
          {"suggested_bytes", tenant.suggested_bytes},
          {"gets", tenant.gets},
          {"misses", tenant.misses},
          {"misses_avoided", std::llround(tenant.misses_avoided)},
          {"avoidable_misses", std::llround(tenant.avoidable_misses)},
          {"history_seconds", std::llround(tenant.seconds)}};
}

// A leading apostrophe keeps a spreadsheet from running a name as a formula.
std::string format_csv_field(const ordered_json& value) {
  if (!value.is_string()) return value.dump();
  std::string text = value;
  if (text.find_first_of("=+-@") == 0) text.insert(text.begin(), '\'');
  return text.find_first_of(",\"") == std::string::npos
             ? text
             : '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

std::string format_report_csv(const SizingReport& report) {
  std::vector<std::string> titles;
  const ordered_json total = describe_tenant(report.total);
  for (const auto& [title, value] : total.items()) titles.push_back(title);
  std::string text = fmt::format("{}\n", fmt::join(titles, ","));
  for (const TenantSizing& tenant : report.tenants) {
    std::vector<std::string> fields;
    for (const ordered_json& value : describe_tenant(tenant)) fields.push_back(format_csv_field(value));
    text += fmt::format("{}\n", fmt::join(fields, ","));
  }
  return text;
}

std::string format_report_json(const SizingReport& report, const FleetStatus& fleet) {
  const TenantSizing& total = report.total;
  json document = describe_membership(fleet);
  document.update({{"history_seconds", std::llround(total.seconds)},
                   {"pool_bytes", total.size_bytes},
                   {"needed_bytes", report.shared_need_bytes},
                   {"needed_bytes_without_trading", total.needed_bytes},
                   {"removable_bytes", subtract_saturating(total.size_bytes, report.shared_need_bytes)},
                   {"gets", total.gets},
                   {"misses", total.misses},
                   {"misses_avoided", std::llround(total.misses_avoided)},
                   {"tenants", json::array()}});
  for (const TenantSizing& tenant : report.tenants)
    document["tenants"].push_back(json(describe_tenant(tenant)));
  return serialize_json(document) + '\n';
}

std::string format_report_text(const SizingReport& report, const FleetStatus& fleet, Duration since) {
  const TenantSizing& total = report.total;
  const auto format_number = [](auto count) { return format_count(static_cast<double>(count)); };
  const auto format_history = [](const TenantSizing& sizing) {
    return format_duration(to_duration(std::round(sizing.seconds)));
  };
  std::vector<TextRow> rows = {{"TENANT", "ADVICE", "SHARDS", "SIZE", "NEEDED", "SUGGESTED", "GETS", "MISSES",
                                "AVOIDED", "AVOIDABLE", "HISTORY"}};
  for (const TenantSizing& tenant : report.tenants) {
    rows.push_back({tenant.name, std::string(tenant.get_advice()), std::to_string(tenant.shard_count),
                    format_size(tenant.size_bytes), format_size(tenant.needed_bytes),
                    format_size(tenant.suggested_bytes), format_number(tenant.gets),
                    format_number(tenant.misses), format_count(tenant.misses_avoided),
                    format_count(tenant.avoidable_misses), format_history(tenant)});
  }
  const double static_misses = static_cast<double>(total.misses) + total.misses_avoided;
  return fmt::format(
      "Period:   the last {} on {} servers; the shortest history covers {}\n"
      "Trading:  saved an estimated {} database reads, {:.1f}% of the {} without it\n"
      "Memory:   {} can be removed: the pool is {}, and its busiest hour needed {} ({} without trading)\n"
      "{}{}\n{}",
      format_duration(since), fleet.servers.size(), format_history(total), format_count(total.misses_avoided),
      100 * total.misses_avoided / std::max(static_misses, 1.0), format_count(static_misses),
      format_size(subtract_saturating(total.size_bytes, report.shared_need_bytes)),
      format_size(total.size_bytes), format_size(report.shared_need_bytes), format_size(total.needed_bytes),
      total.has_enough_history
          ? ""
          : "Advice:   unknown for the tenants with too little history, less than idle_age\n",
      describe_fleet_faults(fleet), format_text_table(rows, 2));
}

}  // namespace

int run_report(const ClientOptions& client, const ReportOptions& options) {
  Result<FleetStatus> fleet = fetch_fleet_status(client.admin_address, client.http);
  if (!fleet) return report_error(kExitNoResult, fleet.error());
  const std::string target = fmt::format("/v1/usage?since={}s", options.since / std::chrono::seconds(1));
  const SizingReport report = make_sizing_report(fetch_documents(*fleet, target, client.http));
  print_text(client.prints_json   ? format_report_json(report, *fleet)
             : options.prints_csv ? format_report_csv(report)
                                  : format_report_text(report, *fleet, options.since));
  if (fleet->unreachable.empty()) return kExitSuccess;
  return report_error(kExitNoResult,
                      fmt::format("the report omits {} unreachable servers", fleet->unreachable.size()));
}

}  // namespace memtide
