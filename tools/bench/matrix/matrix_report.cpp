#include "tools/bench/matrix/matrix_report.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/text_table.h"
#include "tools/bench/report/summary.h"

namespace memtide::bench {
namespace {

// Lower is better for each figure.
struct Figure {
  std::optional<double> MatrixSample::* member;
  const char* json_key;
  const char* title;
  int decimal_count;
  // A median up to `baseline * noise_factor + noise_offset` is no regression.
  double noise_factor;
  double noise_offset;
};

constexpr std::array<Figure, 9> kFigures = {{
    {&MatrixSample::database_reads, "database_reads", "reads", 0, 1.03, 100},
    {&MatrixSample::p99_ms, "p99_ms", "p99 ms", 2, 1.5, 0.5},
    {&MatrixSample::p999_ms, "p999_ms", "p99.9 ms", 1, 2, 5},
    {&MatrixSample::donor_p99_ms, "donor_p99_ms", "donor p99", 2, 1.5, 0.5},
    {&MatrixSample::failed_gets, "failed_gets", "failed gets", 0, 1.1, 0},
    {&MatrixSample::failed_mutations, "failed_mutations", "failed writes", 0, 1.1, 0},
    {&MatrixSample::cpu_seconds, "cpu_seconds", "CPU s", 1, 1.1, 0.2},
    {&MatrixSample::resident_mib, "resident_mib", "RSS MiB", 0, 1.05, 4},
    {&MatrixSample::peer_mib, "peer_mib", "peer MiB", 0, 1.2, 10},
}};

struct Range {
  double min = 0;
  double median = 0;
  double max = 0;
};

std::optional<Range> compute_range(const MatrixCell& cell, const Figure& figure) {
  std::vector<double> values;
  for (const MatrixSample& sample : cell.samples) {
    if (const std::optional<double>& value = sample.*figure.member) values.push_back(*value);
  }
  if (values.empty()) return std::nullopt;
  std::ranges::sort(values);
  return Range{values.front(), (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2,
               values.back()};
}

std::string format_value(const Figure& figure, double value) {
  return fmt::format("{:.{}f}", value, figure.decimal_count);
}

std::string format_range(const Figure& figure, const Range& range) {
  if (range.min == range.max) return format_value(figure, range.median);
  return fmt::format("{} to {}", format_value(figure, range.min), format_value(figure, range.max));
}

std::optional<double> get_quantile_ms(const LatencyHistogram& histogram, double quantile) {
  if (histogram.bucket_counts.empty()) return std::nullopt;
  return 1000 * to_seconds(histogram.get_quantile(quantile));
}

template <typename ListLines>
std::string format_section(const std::vector<MatrixRow>& rows, std::string_view title,
                           const ListLines& list_lines) {
  std::string text;
  for (const MatrixRow& row : rows) {
    for (const std::string& line : std::invoke(list_lines, row)) {
      text += escape_control_characters(fmt::format("  {}: {}", row.name, line)) + '\n';
    }
  }
  return text.empty() ? text : fmt::format("\n{}:\n{}", title, text);
}

nlohmann::ordered_json format_cell(const MatrixCell& cell) {
  nlohmann::ordered_json document = {{"name", cell.system_name}, {"runs", nlohmann::json::array()}};
  for (const MatrixSample& sample : cell.samples) {
    nlohmann::ordered_json run = {{"wrong_values", sample.wrong_values}, {"audit", sample.audit}};
    for (const Figure& figure : kFigures) {
      if (const std::optional<double>& value = sample.*figure.member) run[figure.json_key] = *value;
    }
    document["runs"].push_back(std::move(run));
  }
  for (const Figure& figure : kFigures) {
    if (const auto range = compute_range(cell, figure)) document["median"][figure.json_key] = range->median;
  }
  return document;
}

}  // namespace

MatrixSample make_matrix_sample(const RunResult& run, const SystemResult& system) {
  PhaseLatencies latencies;
  for (size_t index = 0; index < system.get_latencies.size(); ++index) {
    if (!run.phases[index].is_measured) continue;
    latencies.cache += system.get_latencies[index].cache;
    latencies.donors += system.get_latencies[index].donors;
  }
  const Summary summary = summarize_system(run, system);
  MatrixSample sample{.database_reads = static_cast<double>(summary.measured.get_database_reads()),
                      .p99_ms = get_quantile_ms(latencies.cache, 0.99),
                      .p999_ms = get_quantile_ms(latencies.cache, 0.999),
                      .donor_p99_ms = get_quantile_ms(latencies.donors, 0.99),
                      .failed_gets = static_cast<double>(summary.measured.failed_gets),
                      .failed_mutations = static_cast<double>(summary.measured.failed_mutations),
                      .wrong_values = summary.wrong_values,
                      .audit = system.audit};
  if (system.name != kOptimumSystem) {
    sample.cpu_seconds = system.cpu_seconds;
    sample.resident_mib = static_cast<double>(system.peak_resident_bytes) / kMiB;
  }
  if (system.peer_bytes != 0) sample.peer_mib = static_cast<double>(system.peer_bytes) / kMiB;
  return sample;
}

std::vector<std::string> find_regressions(const MatrixRow& row) {
  std::vector<std::string> lines;
  for (const MatrixCell& cell : row.cells) {
    if (!cell.is_build) continue;
    for (const Figure& figure : kFigures) {
      const std::optional<Range> baseline = compute_range(row.cells.front(), figure);
      const std::optional<Range> range = compute_range(cell, figure);
      if (baseline && range && range->min > baseline->max &&
          range->median > baseline->median * figure.noise_factor + figure.noise_offset) {
        lines.push_back(fmt::format("{}: {} {}, against {}", cell.system_name, figure.title,
                                    format_range(figure, *range), format_range(figure, *baseline)));
      }
    }
  }
  return lines;
}

std::vector<std::string> find_incorrect_results(const MatrixRow& row) {
  std::vector<std::string> lines;
  for (const MatrixCell& cell : row.cells) {
    uint64_t wrong_values = 0;
    for (const MatrixSample& sample : cell.samples) {
      wrong_values += sample.wrong_values;
      if (!sample.audit.empty() && sample.audit != kExactAudit) {
        lines.push_back(fmt::format("{}: failed audit: {}", cell.system_name, sample.audit));
      }
    }
    if (wrong_values != 0)
      lines.push_back(fmt::format("{}: {} wrong values", cell.system_name, wrong_values));
  }
  return lines;
}

std::string format_matrix_table(const std::vector<MatrixRow>& rows) {
  std::vector<TextRow> lines = {{"row", "system"}};
  for (const Figure& figure : kFigures) lines.front().emplace_back(figure.title);
  for (const MatrixRow& row : rows) {
    for (const MatrixCell& cell : row.cells) {
      TextRow& line =
          lines.emplace_back(TextRow{&cell == row.cells.data() ? row.name : "", cell.system_name});
      for (const Figure& figure : kFigures) {
        const std::optional<Range> range = compute_range(cell, figure);
        line.push_back(range ? format_value(figure, range->median) : "-");
      }
    }
  }
  const std::string incorrect_results = format_section(rows, "INCORRECT", find_incorrect_results);
  return format_text_table(lines, 2) + format_section(rows, "Worse than the first build", find_regressions) +
         (incorrect_results.empty() ? "\nNo wrong value or failed audit.\n" : incorrect_results) +
         format_section(rows, "Runs that did not complete", &MatrixRow::errors);
}

std::string format_matrix_json(const std::vector<MatrixRow>& rows) {
  auto document = nlohmann::ordered_json::array();
  for (const MatrixRow& row : rows) {
    document.push_back({{"row", row.name}, {"regressions", find_regressions(row)}, {"errors", row.errors}});
    for (const MatrixCell& cell : row.cells) document.back()["systems"].push_back(format_cell(cell));
  }
  return document.dump(1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace memtide::bench
