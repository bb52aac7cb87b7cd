#include "tools/bench/report/tables.h"

#include <algorithm>

#include "base/text_table.h"
#include "base/units.h"
#include "tools/bench/report/summary.h"

namespace memtide::bench {
namespace {

constexpr double kMaxMemoryRatio = 1.03;
constexpr size_t kMaxListedTenants = 8;

std::string format_ratio(std::optional<double> ratio) { return ratio ? fmt::format("{:.3f}", *ratio) : "-"; }

std::string format_percent(std::optional<double> share) {
  return share ? fmt::format("{:.1f}%", 100 * *share) : "-";
}

std::string format_points(std::optional<double> change) {
  return change ? fmt::format("{:+.2f} pt", 100 * *change) : "-";
}

std::string format_seconds(std::optional<double> seconds) {
  return seconds ? format_duration(to_duration(*seconds)) : "-";
}

std::string format_worse_count(const Summary& summary) {
  return summary.ratio_to_baseline ? std::to_string(summary.worse_tenants.size()) : "-";
}

std::string format_audit(const SystemResult& system) {
  return system.audit.empty() ? "-" : system.audit == kExactAudit ? system.audit : "FAILED";
}

std::string format_reads_table(const RunResult& run) {
  std::vector<TextRow> rows = {{"system", "database reads", fmt::format("vs {}", get_baseline_name(run)),
                                "gain captured", "peak reads/s", "coalesced", "failed gets", "tenants worse",
                                "wrong values"}};
  for (const SystemResult& system : run.systems) {
    const Summary summary = summarize_system(run, system);
    rows.push_back({system.name, std::to_string(summary.measured.get_database_reads()),
                    format_ratio(summary.ratio_to_baseline), format_percent(summary.gain_captured),
                    format_count(summary.peak_reads_per_second),
                    std::to_string(summary.measured.coalesced_misses),
                    std::to_string(summary.measured.failed_gets), format_worse_count(summary),
                    std::to_string(summary.wrong_values)});
  }
  return format_text_table(rows);
}

std::string format_latency_table(const RunResult& run, std::string_view title,
                                 LatencyHistogram PhaseLatencies::* histogram) {
  std::vector<TextRow> rows = {{fmt::format("{}p50 / p99 / p99.9 / max (ms)", title)}};
  for (const Phase& phase : run.phases) rows.front().push_back(phase.name);
  for (const SystemResult& system : run.systems) {
    const auto is_empty = [&](const PhaseLatencies& phase) {
      return (phase.*histogram).bucket_counts.empty();
    };
    if (std::ranges::all_of(system.get_latencies, is_empty)) continue;
    TextRow& row = rows.emplace_back(1, system.name);
    for (const PhaseLatencies& latencies : system.get_latencies) {
      const auto get_milliseconds = [&](double quantile) {
        return 1000 * to_seconds((latencies.*histogram).get_quantile(quantile));
      };
      row.push_back(fmt::format("{:.2f} / {:.2f} / {:.1f} / {:.1f}", get_milliseconds(0.5),
                                get_milliseconds(0.99), get_milliseconds(0.999), get_milliseconds(1)));
    }
  }
  return rows.size() > 1 ? "\n" + format_text_table(rows) : "";
}

std::string format_footprint_table(const RunResult& run) {
  std::vector<TextRow> rows = {{"anonymous MiB / memfd MiB / descriptors"}};
  for (const Phase& phase : run.phases) rows.front().push_back(phase.name);
  for (const SystemResult& system : run.systems) {
    if (system.footprints.empty()) continue;
    TextRow& row = rows.emplace_back(1, system.name);
    for (const Footprint& footprint : system.footprints) {
      row.push_back(fmt::format("{} / {} / {}", footprint.anonymous_bytes / kMiB,
                                footprint.memfd_bytes / kMiB, footprint.descriptor_count));
    }
  }
  return rows.size() > 1 ? "\n" + format_text_table(rows) : "";
}

std::string format_resource_table(const RunResult& run) {
  const auto format_mebibytes = [](uint64_t bytes) {
    return bytes == 0 ? "-" : fmt::format("{} MiB", bytes / kMiB);
  };
  std::vector<TextRow> rows = {{"system", "configured", "RSS", "private RSS", "CPU", "peer bytes",
                                "first page", "first remote", "evicted", "donor misses", "audit"}};
  for (const SystemResult& system : run.systems) {
    if (system.get_latencies.empty()) continue;
    const Summary summary = summarize_system(run, system);
    rows.push_back({system.name, format_mebibytes(system.configured_bytes),
                    format_mebibytes(system.peak_resident_bytes), format_mebibytes(system.peak_private_bytes),
                    system.cpu_seconds > 0 ? fmt::format("{:.1f} s", system.cpu_seconds) : "-",
                    format_mebibytes(system.peer_bytes), format_seconds(summary.first_added_page_seconds),
                    format_seconds(summary.first_remote_page_seconds), format_percent(summary.evicted_share),
                    format_points(summary.donor_miss_ratio_rise), format_audit(system)});
  }
  return rows.size() > 1 ? "\n" + format_text_table(rows) : "";
}

// Failed gets and late requests add database reads that the cache's size did not cause.
std::string format_overload_note(const RunResult& run) {
  std::vector<std::string> names;
  for (const SystemResult& system : run.systems) {
    if (system.max_send_delay_seconds > kMaxTolerableDelaySeconds || !system.first_error.empty())
      names.push_back(system.name);
  }
  if (names.empty()) return "";
  return escape_control_characters(
             fmt::format("{}: late or failed requests on {}", run.workload, fmt::join(names, ", "))) +
         '\n';
}

std::string format_notes(const RunResult& run, const SystemResult& system) {
  std::string text;
  const auto add_note = [&](const std::string& note) {
    text += escape_control_characters(system.name + ": " + note) + '\n';
  };
  Counters total;
  for (const TenantResult& tenant : system.tenants) {
    for (const Counters& phase : tenant.phases) total += phase;
  }
  if (total.get_wrong_values() != 0) {
    add_note(fmt::format("WRONG VALUES: {} stale, {} foreign, {} corrupt", total.stale_values,
                         total.foreign_values, total.corrupt_values));
  }
  if (!system.audit.empty() && system.audit != kExactAudit) add_note(system.audit);
  if (system.tenants.size() != run.tenant_count) {
    add_note(fmt::format("the results cover {} of {} tenants", system.tenants.size(), run.tenant_count));
  }
  if (!system.first_error.empty()) add_note("first connection error: " + system.first_error);
  if (const uint64_t count = summarize_system(run, system).measured.unfilled_misses; count != 0) {
    add_note(fmt::format("{} of the database reads were misses that no set follows", count));
  }
  if (total.failed_mutations != 0)
    add_note(fmt::format("{} sets and deletes failed", total.failed_mutations));
  if (system.max_send_delay_seconds > kMaxTolerableDelaySeconds) {
    add_note(fmt::format("requests were sent up to {} late; if the machine is overloaded, use --slowdown",
                         format_seconds(system.max_send_delay_seconds)));
  }
  if (const SystemResult* fleet = run.find_system(kFleetSystem);
      fleet != nullptr && system.name == kStaticSystem) {
    const double ratio =
        static_cast<double>(fleet->peak_private_bytes) / std::max<double>(system.peak_private_bytes, 1);
    if (ratio > kMaxMemoryRatio)
      add_note(fmt::format("fleet had {} more memory; a sequential, uncached run matches them",
                           format_percent(ratio - 1)));
  }
  std::vector<std::string> worse = summarize_system(run, system).worse_tenants;
  if (system.name == kFleetSystem && !worse.empty()) {
    const bool is_truncated = worse.size() > kMaxListedTenants;
    worse.resize(std::min(worse.size(), kMaxListedTenants));
    add_note(fmt::format("worse than {}: {}{}", get_baseline_name(run), fmt::join(worse, ", "),
                         is_truncated ? ", ..." : ""));
  }
  return text;
}

}  // namespace

std::string format_workload(const Workload& workload) {
  std::vector<TextRow> rows = {{"group", "tenants", "memory"}};
  for (const Phase& phase : workload.phases) {
    rows.front().push_back(fmt::format("{} ({})", phase.name, format_seconds(phase.get_duration_seconds())));
  }
  for (auto first = workload.tenants.begin(), last = first; first != workload.tenants.end(); first = last) {
    last = std::find_if(first, workload.tenants.end(),
                        [&](const Tenant& tenant) { return tenant.group != first->group; });
    uint64_t size_bytes = 0;
    for (auto tenant = first; tenant != last; ++tenant) size_bytes += tenant->size_bytes;
    TextRow& row =
        rows.emplace_back(TextRow{first->group, std::to_string(last - first), format_size(size_bytes)});
    for (size_t index = 0; index < workload.phases.size(); ++index) {
      double rate = 0;
      for (auto tenant = first; tenant != last; ++tenant) {
        for (const Source& source : tenant->sources) rate += source.traffic[index].requests_per_second;
      }
      row.push_back(format_count(rate) + " requests/s");
    }
  }
  return fmt::format("{}: {} servers, {} tenants, {}. {}\n\n{}", escape_control_characters(workload.name),
                     workload.server_count, workload.tenants.size(), format_size(workload.get_total_bytes()),
                     workload.description, format_text_table(rows));
}

std::string format_comparison(const RunResult& run) {
  std::vector<std::string> measured_phases;
  for (const Phase& phase : run.phases) {
    if (phase.is_measured) measured_phases.push_back(phase.name);
  }
  const std::string title = fmt::format("{}: database reads of all tenants during {}", run.workload,
                                        fmt::join(measured_phases, ", "));
  std::string notes;
  for (const SystemResult& system : run.systems) notes += format_notes(run, system);
  const bool has_surging_tenant = std::ranges::any_of(run.systems, [](const SystemResult& system) {
    return std::ranges::count(system.tenants, Role::kSurging, &TenantResult::role) != 0;
  });
  return escape_control_characters(title) + "\n\n" + format_reads_table(run) +
         format_latency_table(run, "", &PhaseLatencies::cache) +
         (has_surging_tenant ? format_latency_table(run, "donors: ", &PhaseLatencies::donors) : "") +
         format_latency_table(run, "application: ", &PhaseLatencies::application) +
         format_footprint_table(run) + format_resource_table(run) + (notes.empty() ? "" : "\n" + notes);
}

std::string format_suite(const std::vector<RunResult>& runs) {
  const std::vector<std::string_view> names = {kFleetSystem, kLocalSystem, kOffSystem, kPooledSystem,
                                               kOptimumSystem};
  std::vector<TextRow> rows = {{"workload", "purpose", "baseline"}};
  rows.front().insert(rows.front().end(), names.begin(), names.end());
  rows.front().insert(rows.front().end(),
                      {"gain captured", "worse", "first remote", "evicted", "donor misses", "correct"});
  std::string notes;
  for (const RunResult& run : runs) {
    notes += format_overload_note(run);
    const auto find_summary = [&](std::string_view name) {
      const SystemResult* system = run.find_system(name);
      return system == nullptr ? Summary() : summarize_system(run, *system);
    };
    TextRow& row = rows.emplace_back(TextRow{run.workload, run.purpose, std::string(get_baseline_name(run))});
    for (const std::string_view name : names)
      row.push_back(format_ratio(find_summary(name).ratio_to_baseline));
    const Summary fleet = find_summary(kFleetSystem);
    row.insert(row.end(),
               {format_percent(fleet.gain_captured), format_worse_count(fleet),
                format_seconds(fleet.first_remote_page_seconds), format_percent(fleet.evicted_share),
                format_points(fleet.donor_miss_ratio_rise), is_correct(run) ? "yes" : "NO"});
  }
  return "Database reads relative to the baseline, then the figures of fleet\n\n" +
         format_text_table(rows, 3) + notes;
}

}  // namespace memtide::bench
