#include "tools/sim/scale/result_table.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "base/text_table.h"

namespace memtide::sim::scale {
namespace {

double divide_or_zero(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

std::string format_cell(const nlohmann::ordered_json& value) {
  if (value.is_string()) return value.get<std::string>();
  const auto number = value.get<double>();
  return number >= 1e4 ? fmt::format("{:.0f}", number) : fmt::format("{:.5g}", number);
}

}  // namespace

nlohmann::ordered_json summarize_trading(const FleetModel& model, const RunResult& result) {
  const double seconds = model.end_seconds - model.measure_start_seconds;
  const double server_seconds = model.server_count * seconds;
  double page_count = 0;
  for (const FleetModel::Tenant& tenant : model.tenants) page_count += tenant.settings.size_pages;
  const double page_minutes = page_count * std::min(kReversalSeconds, seconds) / 60;
  return {{"moved_to_net", divide_or_zero(result.moved_pages, result.net_pages)},
          {"reversed_percent_per_minute", 100 * result.reversed_pages / page_minutes},
          {"messages_per_server_second", result.messages / server_seconds},
          {"peak_lender_requests_per_second", result.peak_lender_requests},
          {"refused_percent", 100 * divide_or_zero(result.refused_requests, result.requests)},
          {"requests_per_server_second", result.requests / server_seconds},
          {"replica_requests_per_server_second", result.replica_requests / server_seconds},
          {"peak_lender_replica_requests_per_second", result.peak_replica_requests},
          {"replicated_percent", 100 * divide_or_zero(result.replica_pages, result.remote_pages)},
          {"largest_lease_percent", 100 * divide_or_zero(result.largest_lease_pages, result.remote_pages)},
          {"max_lenders", result.max_lender_count},
          {"tracker_core_percent", 100 * result.tracker_seconds / server_seconds}};
}

void print_table(const nlohmann::ordered_json& rows) {
  std::vector<TextRow> table;
  for (const auto& [name, first_value] : rows.front().items()) {
    TextRow& line = table.emplace_back(TextRow{name});
    for (const nlohmann::ordered_json& row : rows) line.push_back(format_cell(row[name]));
  }
  fmt::print("{}", format_text_table(table));
}

void print_rows(const nlohmann::ordered_json& rows) {
  std::vector<TextRow> table(1);
  for (const auto& [name, first_value] : rows.front().items()) table.front().push_back(name);
  for (const nlohmann::ordered_json& row : rows) {
    TextRow& line = table.emplace_back();
    for (const nlohmann::ordered_json& value : row) line.push_back(format_cell(value));
  }
  fmt::print("{}", format_text_table(table));
}

std::function<void(double)> make_progress_printer(double end_seconds) {
  if (isatty(STDERR_FILENO) == 0) return [](double) {};
  return [end_seconds](double seconds) {
    fmt::print(stderr, "\r{:.0f} of {:.0f} s{}", seconds, end_seconds,
               seconds + 1 <= end_seconds ? "" : "\n");
  };
}

}  // namespace memtide::sim::scale
