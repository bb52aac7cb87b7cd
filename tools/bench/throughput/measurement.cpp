#include "tools/bench/throughput/measurement.h"

#include <algorithm>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/text_table.h"
#include "base/units.h"

namespace memtide::bench {
namespace {

using Metric = std::function<double(const Measurement&)>;

double get_keys_per_second(const Measurement& run) { return run.load.counters.operations / run.load.seconds; }

double get_cpu_microseconds_per_key(const Measurement& run) {
  return 1e6 * run.cpu_seconds / std::max<double>(run.load.counters.operations, 1);
}

double get_hit_ratio(const Measurement& run) {
  const RoundCounters& counters = run.load.counters;
  return counters.misses == 0 ? 1 : counters.hits / static_cast<double>(counters.hits + counters.misses);
}

Metric make_latency_metric(double quantile) {
  return [quantile](const Measurement& run) {
    return 1e6 * to_seconds(run.load.latencies.get_quantile(quantile));
  };
}

// Under uniform gets, the hit ratio is the share of the dataset that the server holds.
Metric make_payload_share_metric(const Dataset& dataset) {
  return [dataset](const Measurement& run) {
    return get_hit_ratio(run) * dataset.key_count * (kDatasetKeyBytes + dataset.value_bytes) /
           run.resident_bytes;
  };
}

// Returns the metric of each repeat. It is empty if the system did not run.
std::vector<double> evaluate_metric(const CaseResult& result, const std::string& system,
                                    const Metric& metric) {
  std::vector<double> values;
  if (const auto runs = result.measurements.find(system); runs != result.measurements.end()) {
    std::ranges::transform(runs->second, std::back_inserter(values), metric);
  }
  return values;
}

double find_median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

// Joins the medians of the systems that ran.
std::string format_medians(const CaseResult& result, const std::vector<std::string>& systems,
                           const Metric& metric, const std::function<std::string(double)>& format_value) {
  std::vector<std::string> cells;
  for (const std::string& system : systems) {
    const std::vector<double> values = evaluate_metric(result, system, metric);
    cells.push_back(values.empty() ? "-" : format_value(find_median(values)));
  }
  return fmt::to_string(fmt::join(cells, " / "));
}

// memtide's keys per CPU second relative to `peer`'s in the same repeat: the median and the range.
std::string format_efficiency_ratio(const CaseResult& result, const std::string& peer) {
  const std::vector<double> own_costs = evaluate_metric(result, kMemtideServer, get_cpu_microseconds_per_key);
  std::vector<double> ratios = evaluate_metric(result, peer, get_cpu_microseconds_per_key);
  if (own_costs.empty() || ratios.empty()) return "-";
  std::ranges::transform(ratios, own_costs, ratios.begin(), std::divides{});
  return fmt::format("{:.2f}x ({:.2f}-{:.2f})", find_median(ratios), std::ranges::min(ratios),
                     std::ranges::max(ratios));
}

using Cells = std::vector<std::pair<std::string, std::string>>;  // Column titles and values.

std::string format_decimal(double value) { return fmt::format("{:.2f}", value); }
std::string format_integer(double value) { return fmt::format("{:.0f}", value); }
std::string format_share(double value) { return fmt::format("{:.1f}%", 100 * value); }

void add_latency_cells(const CaseResult& result, const std::vector<std::string>& systems, Cells& cells) {
  // Where half of the hits are remote, p25 is a local hit and p75 a remote one.
  const auto percentiles =
      result.setup.suite == "remote" ? std::vector<double>{25, 75, 99} : std::vector<double>{50, 99, 99.9};
  for (const double percentile : percentiles) {
    cells.emplace_back(
        fmt::format("p{:g} us", percentile),
        format_medians(result, systems, make_latency_metric(percentile / 100), format_integer));
  }
}

void add_memory_cells(const CaseResult& result, const std::vector<std::string>& systems, Cells& cells) {
  const Metric get_resident_mib = [](const Measurement& run) { return run.resident_bytes / double{kMiB}; };
  cells.emplace_back("RSS MiB", format_medians(result, systems, get_resident_mib, format_integer));
  cells.emplace_back(
      "payload share",
      format_medians(result, systems, make_payload_share_metric(result.setup.dataset), format_share));
}

void add_remote_cells(const CaseResult& result, Cells& cells) {
  const Metric get_remote_rate = [](const Measurement& run) { return run.remote_hits / run.load.seconds; };
  const Metric get_overflow_rate = [](const Measurement& run) {
    return run.demoted_bytes / run.load.seconds / 1e6;
  };
  const Metric get_index_cost = [](const Measurement& run) {
    return run.index_bytes / std::max<double>(run.item_count, 1);
  };
  cells.emplace_back("remote hits/s",
                     format_medians(result, {kMemtideServer}, get_remote_rate, format_count));
  cells.emplace_back("overflow MB/s",
                     format_medians(result, {kMemtideServer}, get_overflow_rate, format_integer));
  cells.emplace_back("index B/item",
                     format_medians(result, {kMemtideServer}, get_index_cost, format_decimal));
}

Cells format_cells(const CaseResult& result) {
  const std::string& suite = result.setup.suite;
  const std::vector<std::string> caches = {kMemtideServer, kMemcachedServer};
  std::vector<std::string> systems = caches;
  if (result.setup.has_roofline) systems.emplace_back(kCannedServer);

  Cells cells = {
      {fmt::format("{} ({})", suite, fmt::join(systems, " / ")), result.definition.name},
      {"keys/s", format_medians(result, systems, get_keys_per_second, format_count)},
      {"CPU us/key", format_medians(result, systems, get_cpu_microseconds_per_key, format_decimal)},
      {"vs memcached", format_efficiency_ratio(result, kMemcachedServer)}};
  if (result.measurements.contains(kBaselineServer)) {
    cells.emplace_back("vs baseline", format_efficiency_ratio(result, kBaselineServer));
  }
  if (suite == "latency" || suite == "remote") {
    add_latency_cells(result, systems, cells);
  } else if (result.setup.has_roofline) {
    cells.emplace_back("vs canned", format_efficiency_ratio(result, kCannedServer));
  }
  if (suite == "memory") add_memory_cells(result, caches, cells);
  if (suite == "remote") add_remote_cells(result, cells);
  if (suite == "connections" || suite == "remote" || suite == "size" || suite == "values") {
    const Metric get_excess_mib = [&](const Measurement& run) {
      return (static_cast<double>(run.peak_resident_bytes) - result.setup.memory_bytes) / kMiB;
    };
    cells.emplace_back("peak RSS - pool, MiB",
                       format_medians(result, {kMemtideServer}, get_excess_mib, format_integer));
  }
  cells.emplace_back("hits", format_medians(result, caches, get_hit_ratio, format_share));
  cells.emplace_back("wrong", std::to_string(count_wrong_values(result)));
  return cells;
}

nlohmann::json format_measurement(const Measurement& run) {
  const RoundCounters& counters = run.load.counters;
  return {{"seconds", run.load.seconds},
          {"cpu_seconds", run.cpu_seconds},
          {"operations", counters.operations},
          {"hits", counters.hits},
          {"misses", counters.misses},
          {"failures", counters.failures},
          {"wrong_values", counters.wrong_values},
          {"p25_microseconds", make_latency_metric(0.25)(run)},
          {"p50_microseconds", make_latency_metric(0.5)(run)},
          {"p75_microseconds", make_latency_metric(0.75)(run)},
          {"p99_microseconds", make_latency_metric(0.99)(run)},
          {"p999_microseconds", make_latency_metric(0.999)(run)},
          {"resident_bytes", run.resident_bytes},
          {"peak_resident_bytes", run.peak_resident_bytes},
          {"index_bytes", run.index_bytes},
          {"item_count", run.item_count},
          {"evicted_items", run.evicted_items},
          {"remote_hits", run.remote_hits},
          {"demoted_bytes", run.demoted_bytes}};
}

}  // namespace

uint64_t count_wrong_values(const CaseResult& result) {
  uint64_t count = 0;
  for (const auto& [system, runs] : result.measurements) {
    for (const Measurement& run : runs) count += run.load.counters.wrong_values;
  }
  return count;
}

std::string format_case_table(const std::vector<CaseResult>& results) {
  std::vector<TextRow> rows(1);
  std::string notes;
  for (const CaseResult& result : results) {
    rows.front().clear();
    rows.emplace_back();
    for (const auto& [title, value] : format_cells(result)) {
      rows.front().push_back(title);
      rows.back().push_back(value);
    }
    for (const auto& [system, runs] : result.measurements) {
      uint64_t failures = 0;
      for (const Measurement& run : runs) failures += run.load.counters.failures;
      if (failures != 0)
        notes += fmt::format("{}: {} commands failed on {}\n", result.definition.name, failures, system);
    }
  }
  return format_text_table(rows) + notes;
}

std::string format_case_json(const std::vector<CaseResult>& results) {
  nlohmann::json document = nlohmann::json::array();
  for (const CaseResult& result : results) {
    const Setup& setup = result.setup;
    nlohmann::json entry = {{"suite", setup.suite},
                            {"case", result.definition.name},
                            {"memory_bytes", setup.memory_bytes},
                            {"key_count", setup.dataset.key_count},
                            {"value_bytes", setup.dataset.value_bytes},
                            {"server_threads", setup.server_threads},
                            {"lender_count", setup.lender_count}};
    for (const auto& [system, runs] : result.measurements) {
      for (const Measurement& run : runs) entry["systems"][system].push_back(format_measurement(run));
    }
    document.push_back(std::move(entry));
  }
  return document.dump(1) + "\n";
}

}  // namespace memtide::bench
