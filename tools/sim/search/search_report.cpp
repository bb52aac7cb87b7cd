#include "tools/sim/search/search_report.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <cmath>

#include "base/text_table.h"
#include "base/units.h"

namespace memtide::sim {
namespace {

std::string format_ratio(double numerator, double denominator) {
  return denominator == 0 ? "-" : fmt::format("{:.3f}", numerator / denominator);
}

const TextRow kMissColumns{"gets", "miss ratio", "LRU at 90%", "LRU at 100%", "vs bound", "vs equal LRU"};

TextRow join_rows(TextRow row, const TextRow& other) {
  row.insert(row.end(), other.begin(), other.end());
  return row;
}

TextRow format_miss_cells(const MissCounts& counts) {
  const auto format_misses = [&](uint64_t misses) {
    return fmt::format("{:.2f}%", 100.0 * misses / std::max<uint64_t>(counts.gets, 1));
  };
  return {format_count(counts.gets),
          format_misses(counts.cache_misses),
          format_misses(counts.small_lru_misses),
          format_misses(counts.equal_lru_misses),
          fmt::format("{:.3f}", counts.get_bound_ratio(kTypicalBound)),
          fmt::format("{:.3f}", counts.get_equal_memory_ratio())};
}

// Means give each workload the same weight.
struct Summary {
  void add_comparison(const Comparison& comparison) {
    ++workload_count;
    typical_count += comparison.total.get_bound_ratio(kTypicalBound) <= 1 ? 1 : 0;
    worst_count += comparison.total.get_bound_ratio(kWorstBound) <= 1 ? 1 : 0;
    log_ratio_sum += std::log(comparison.total.get_equal_memory_ratio());
    if (comparison.first_turnover.gets > 0) {
      ++change_count;
      turnover_log_ratio_sum += std::log(comparison.first_turnover.get_equal_memory_ratio());
      turnover_worst_count += comparison.first_turnover.get_bound_ratio(kWorstBound) <= 1 ? 1 : 0;
    }
    const double written_bytes = std::max<uint64_t>(comparison.work.written_bytes, 1);
    copy_ratio_sum += comparison.work.copied_bytes / written_bytes;
    transfer_ratio_sum += comparison.work.transferred_bytes / written_bytes;
    remote_read_ratio_sum += comparison.work.remote_read_bytes / written_bytes;
    refused_sets += comparison.refused_sets;
    wrong_values += comparison.wrong_values;
  }

  size_t workload_count = 0;
  size_t typical_count = 0;  // Within kTypicalBound.
  size_t worst_count = 0;    // Within kWorstBound.
  size_t change_count = 0;
  size_t turnover_worst_count = 0;
  double log_ratio_sum = 0;
  double turnover_log_ratio_sum = 0;
  double copy_ratio_sum = 0;
  double transfer_ratio_sum = 0;
  double remote_read_ratio_sum = 0;
  uint64_t refused_sets = 0;
  uint64_t wrong_values = 0;
};

std::string describe_bound(MissBound bound) {
  return fmt::format("within {} x LRU at 90% + {} points", bound.factor, 100 * bound.margin);
}

// Returns each figure's name and value.
std::vector<std::pair<std::string, std::string>> list_figures(const Summary& summary) {
  const auto format_share = [](size_t count, size_t total) {
    return total == 0 ? "-" : fmt::format("{} ({:.1f}%)", count, 100.0 * count / total);
  };
  const auto format_geometric_mean = [](double log_sum, size_t count) {
    return count == 0 ? "-" : fmt::format("{:.3f}", std::exp(log_sum / count));
  };
  const size_t count = summary.workload_count;
  return {{"workloads", std::to_string(count)},
          {describe_bound(kTypicalBound), format_share(summary.typical_count, count)},
          {describe_bound(kWorstBound), format_share(summary.worst_count, count)},
          {"misses vs equal LRU, geometric mean", format_geometric_mean(summary.log_ratio_sum, count)},
          {"  first turnover after a change",
           format_geometric_mean(summary.turnover_log_ratio_sum, summary.change_count)},
          {"  first turnovers within the second bound",
           format_share(summary.turnover_worst_count, summary.change_count)},
          {"bytes copied per byte written", format_ratio(summary.copy_ratio_sum, count)},
          {"page bytes transferred per byte written", format_ratio(summary.transfer_ratio_sum, count)},
          {"remote item bytes read per byte written", format_ratio(summary.remote_read_ratio_sum, count)},
          {"refused sets", std::to_string(summary.refused_sets)},
          {"wrong values", std::to_string(summary.wrong_values)}};
}

}  // namespace

bool meets_bounds(std::span<const Comparison> comparisons) {
  Summary summary;
  for (const Comparison& comparison : comparisons) summary.add_comparison(comparison);
  return summary.worst_count == summary.workload_count &&
         100 * summary.typical_count >= 99 * summary.workload_count;
}

std::string format_comparison_table(std::span<const Comparison> comparisons) {
  std::vector<TextRow> rows{join_rows(join_rows({"workload", "local", "borrowed"}, kMissColumns),
                                      {"copied", "transferred", "wrong"})};
  for (const Comparison& comparison : comparisons) {
    const CacheWork& work = comparison.work;
    rows.push_back(join_rows(
        join_rows(
            {comparison.name, format_size(comparison.local_bytes), format_size(comparison.remote_bytes)},
            format_miss_cells(comparison.total)),
        {format_ratio(work.copied_bytes, work.written_bytes),
         format_ratio(work.transferred_bytes, work.written_bytes), std::to_string(comparison.wrong_values)}));
  }
  return format_text_table(rows);
}

std::string format_comparison_csv(std::span<const Comparison> comparisons) {
  std::string text =
      "workload,local_bytes,remote_bytes,gets,cache_misses,small_lru_misses,equal_lru_misses,written_bytes,"
      "copied_bytes,transferred_bytes,remote_read_bytes,refused_sets,wrong_values\n";
  for (const Comparison& row : comparisons) {
    const std::vector<uint64_t> numbers{row.local_bytes,
                                        row.remote_bytes,
                                        row.total.gets,
                                        row.total.cache_misses,
                                        row.total.small_lru_misses,
                                        row.total.equal_lru_misses,
                                        row.work.written_bytes,
                                        row.work.copied_bytes,
                                        row.work.transferred_bytes,
                                        row.work.remote_read_bytes,
                                        row.refused_sets,
                                        row.wrong_values};
    text +=
        fmt::format("\"{}\",{}\n", absl::StrReplaceAll(row.name, {{"\"", "\"\""}}), fmt::join(numbers, ","));
  }
  return text;
}

std::string format_phase_table(const bench::Workload& workload, const Comparison& comparison) {
  std::vector<TextRow> rows{join_rows({"phase", "source"}, kMissColumns)};
  for (size_t phase_index = 0; phase_index < workload.phases.size(); ++phase_index) {
    const std::vector<MissCounts>& sources = comparison.phases[phase_index];
    for (size_t index = 0; index < sources.size(); ++index) {
      if (sources[index].gets == 0) continue;
      rows.push_back(join_rows({workload.phases[phase_index].name, std::to_string(index)},
                               format_miss_cells(sources[index])));
    }
  }
  return format_text_table(rows);
}

std::string format_search_summary(std::span<const Comparison> comparisons) {
  std::vector<Summary> summaries(3);
  for (const Comparison& comparison : comparisons) {
    summaries[0].add_comparison(comparison);
    summaries[comparison.remote_bytes == 0 ? 1 : 2].add_comparison(comparison);
  }
  std::vector<TextRow> rows{{"", "all", "local", "borrowing"}};
  for (const auto& [name, value] : list_figures({})) rows.push_back({name});
  for (const Summary& summary : summaries) {
    size_t row_index = 0;
    for (const auto& [name, value] : list_figures(summary)) rows[++row_index].push_back(value);
  }
  return format_text_table(rows);
}

}  // namespace memtide::sim
