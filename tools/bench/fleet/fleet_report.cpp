#include "tools/bench/fleet/fleet_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <set>

#include "base/text.h"
#include "base/units.h"
#include "tools/bench/fleet/fleet_events.h"
#include "tools/bench/fleet/machine_group.h"

namespace memtide::bench {
namespace {

constexpr std::string_view kStatePrefix = "tenant_request_state_seconds_total.";
constexpr std::string_view kMissCausePrefix = "tenant_misses_by_cause_total.";
constexpr double kNever = std::numeric_limits<double>::infinity();
// A part of a breakdown gets a row if it reaches this value in some phase, so that it does not print as 0.
constexpr double kMinListedValue = 0.005;

// Computes one figure of a group of machines in a phase.
using Figure = std::function<double(const MachineGroup&, size_t phase_index)>;

double divide(double dividend, double divisor) { return divisor > 0 ? dividend / divisor : 0; }

// Returns three significant digits, but at most two decimals and no exponent.
std::string format_number(double value) {
  if (value == kNever) return "never";
  const int decimal_count = value == 0 || value >= 100 ? 0 : value >= 10 ? 1 : 2;
  return fmt::format("{:.{}f}", value, decimal_count);
}

// Returns the values that half, 90% and all of `values` do not exceed.
std::string format_spread(std::vector<double> values) {
  if (values.empty()) return "-";
  std::ranges::sort(values);
  const auto format_percentile = [&](size_t percent) {
    return format_number(values[count_share(values.size(), percent) - 1]);
  };
  return fmt::format("{} / {} / {}", format_percentile(50), format_percentile(90), format_percentile(100));
}

Figure make_get_latency(double quantile) {
  return [=](const MachineGroup& group, size_t phase_index) {
    return 1000 * to_seconds(merge_get_latencies(group, phase_index).get_quantile(quantile));
  };
}

Figure make_round_trip(double quantile) {
  return [=](const MachineGroup& group, size_t phase_index) {
    return 1000 * to_seconds(merge_round_trips(group, phase_index).latencies.get_quantile(quantile));
  };
}

// The increase of the values with `prefix`, over that of those with `divisor_prefix`.
Figure make_ratio(const std::string& prefix, const std::string& divisor_prefix, double factor) {
  return [=](const MachineGroup& group, size_t phase_index) {
    return factor * divide(sum_increases(group, phase_index, prefix),
                           sum_increases(group, phase_index, divisor_prefix));
  };
}

// For each machine and second. Of CPU seconds, that is cores.
Figure make_rate(const std::string& prefix, double factor = 1) {
  return make_ratio(prefix, "elapsed", factor);
}

Figure make_cpu_percent(const std::string& state) { return make_ratio("cpu." + state, "cpu.", 100); }

Figure make_remote_read_milliseconds() {
  return make_ratio("lender_read_duration_seconds_sum", "lender_read_duration_seconds_count", 1000);
}

Figure make_final_gibibytes(const std::string& name) {
  return [=](const MachineGroup& group, size_t phase_index) {
    return sum_final_values(group, phase_index, name) / kGiB;
  };
}

double get_lost_probe_percent(const MachineGroup& group, size_t phase_index) {
  const RoundTrips round_trips = merge_round_trips(group, phase_index);
  const std::vector<uint64_t>& counts = round_trips.latencies.bucket_counts;
  const auto sent_count = static_cast<double>(round_trips.sent_count);
  return 100 *
         divide(sent_count - static_cast<double>(std::reduce(counts.begin(), counts.end())), sent_count);
}

// The cores that neither the server nor the load uses, such as those of the kernel's threads and of tunnels.
double get_other_cores(const MachineGroup& group, size_t phase_index) {
  double cores = make_rate("cpu.")(group, phase_index);
  for (const char* prefix : {"cpu.idle", "cpu.iowait", "cpu.steal", "server", "load"}) {
    cores -= make_rate(prefix)(group, phase_index);
  }
  return std::max(cores, 0.0);
}

double get_thousand_gets_per_second(const MachineGroup& group, size_t phase_index) {
  return divide(static_cast<double>(sum_counters(group, phase_index).gets) / 1000,
                sum_increases(group, phase_index, "elapsed"));
}

double count_failing_machines(const MachineGroup& group, size_t phase_index) {
  return static_cast<double>(std::ranges::count_if(group, [&](const MachineResult* machine) {
    return sum_counters({machine}, phase_index).failed_gets != 0;
  }));
}

std::string find_largest_wait(const MachineGroup& group, size_t phase_index) {
  Sample waits = get_increases(group, phase_index, kStatePrefix);
  waits.erase("executing");
  const auto largest = std::ranges::max_element(waits, {}, &Sample::value_type::second);
  return largest == waits.end() || largest->second == 0 ? "-" : largest->first;
}

bool has_surging_tenant(const MachineResult& machine) {
  return std::ranges::count(machine.get_system().tenants, Role::kSurging, &TenantResult::role) != 0;
}

// Returns the seconds from the first measured phase until the machine's tenants had borrowed some remote
// memory, and at least `share` of their peak.
double find_borrowing_seconds(const MachineResult& machine, double share) {
  std::vector<double> remote_bytes(1);
  for (const TenantResult& tenant : machine.get_system().tenants) {
    remote_bytes.resize(std::max(remote_bytes.size(), tenant.remote_bytes.size()));
    std::ranges::transform(tenant.remote_bytes, remote_bytes, remote_bytes.begin(), std::plus{});
  }
  const double threshold = std::max(1.0, share * std::ranges::max(remote_bytes));
  const auto sample = std::ranges::find_if(remote_bytes, [&](double bytes) { return bytes >= threshold; });
  const auto first_phase = std::ranges::find_if(machine.run.phases, &Phase::is_measured);
  if (sample == remote_bytes.end() || first_phase == machine.run.phases.end()) return kNever;
  return std::max(0.0, static_cast<double>(sample - remote_bytes.begin()) * kIntervalSeconds -
                           first_phase->start_seconds);
}

class FleetReport {
 public:
  FleetReport(const RunResult& run, const std::vector<MachineResult>& machines) : run_(run) {
    for (const MachineResult& machine : machines) {
      if (machine.get_system().name == kFleetSystem) all_.push_back(&machine);
      if (machine.get_system().name == kOffSystem && has_surging_tenant(machine)) {
        surging_off_.push_back(&machine);
      }
    }
    running_ =
        select_machines(all_, [](const MachineResult& machine) { return !machine.samples.was_paused; });
    surging_ = select_machines(running_, has_surging_tenant);
    for (size_t index = 0; index < run.phases.size(); ++index) {
      if (run.phases[index].is_measured) phase_indexes_.push_back(index);
    }
  }

  std::string format_report() {
    if (all_.empty()) return "";
    add_reads();
    add_tenant_groups();
    add_latencies();
    add_request_states();
    add_machine_times("Surging machines", surging_);
    add_machine_times("Other machines", select_machines(running_, std::not_fn(has_surging_tenant)));
    add_slowest_machines();
    add_market();
    add_milestones();
    return format_verdict() + format_upgrade_verdict() + text_;
  }

 private:
  void add_row(std::string_view title, const std::function<std::string(size_t phase_index)>& format_cell,
               std::string_view total = "") {
    std::string row = fmt::format("| {} |", title);
    for (const size_t phase_index : phase_indexes_) row += fmt::format(" {} |", format_cell(phase_index));
    if (!total.empty()) row += fmt::format(" {} |", total);
    text_ += escape_control_characters(row) + '\n';
  }

  void add_header(std::string_view title, bool has_total = false) {
    text_ += '\n';
    add_row(title, [&](size_t phase_index) { return run_.phases[phase_index].name; }, has_total ? "All" : "");
    add_row("---", [](size_t) { return "---"; }, has_total ? "---" : "");
  }

  void add_figures(std::string_view title, const MachineGroup& group, const std::vector<Figure>& figures) {
    if (group.empty()) return;
    add_row(title, [&](size_t phase_index) {
      std::vector<std::string> cells;
      cells.reserve(figures.size());
      for (const Figure& figure : figures) cells.push_back(format_number(figure(group, phase_index)));
      return fmt::format("{}", fmt::join(cells, " / "));
    });
  }

  // Adds a row for each sampled value whose name starts with `prefix`. `make_figure` gets the rest of the
  // name.
  void add_breakdown(std::string_view title_prefix, const MachineGroup& group, std::string_view prefix,
                     const std::function<std::vector<Figure>(const std::string&)>& make_figures) {
    std::set<std::string> names;
    for (const size_t phase_index : phase_indexes_) {
      for (const auto& [name, increase] : get_increases(group, phase_index, prefix)) {
        if (make_figures(name).front()(group, phase_index) >= kMinListedValue) names.insert(name);
      }
    }
    for (const std::string& name : names) {
      add_figures(fmt::format("{}{}", title_prefix, name), group, make_figures(name));
    }
  }

  // Returns the sum over the measured phases.
  uint64_t add_count_row(std::string_view title,
                         const std::function<uint64_t(size_t phase_index)>& get_count) {
    uint64_t total = 0;
    for (const size_t phase_index : phase_indexes_) total += get_count(phase_index);
    const auto format_cell = [](uint64_t count) { return format_count(static_cast<double>(count)); };
    add_row(
        title, [&](size_t phase_index) { return format_cell(get_count(phase_index)); }, format_cell(total));
    return total;
  }

  // Counts the tenants of the running machines. One that `system` lacks counts its misses in mode fleet.
  uint64_t count_reference_reads(const SystemResult& system, size_t phase_index) const {
    uint64_t reads = 0;
    for (const MachineResult* machine : running_) {
      for (const TenantResult& tenant : machine->get_system().tenants) {
        const auto match = std::ranges::lower_bound(system.tenants, tenant.index, {}, &TenantResult::index);
        const bool is_present = match != system.tenants.end() && match->index == tenant.index;
        reads +=
            is_present ? match->phases[phase_index].get_database_reads() : tenant.phases[phase_index].misses;
      }
    }
    return reads;
  }

  void add_reads() {
    const auto add_counter_row = [&](std::string_view title, const MachineGroup& group, auto member) {
      return add_count_row(title,
                           [&](size_t index) { return std::invoke(member, sum_counters(group, index)); });
    };
    const auto add_reference_row = [&](std::string_view title, std::string_view system_name) -> uint64_t {
      const SystemResult* system = run_.find_system(system_name);
      if (system == nullptr) return 0;
      return add_count_row(title, [&](size_t index) { return count_reference_reads(*system, index); });
    };
    add_header("Tenants of running servers", /*has_total=*/true);
    add_count_row("Seconds",
                  [&](size_t index) { return std::llround(run_.phases[index].get_duration_seconds()); });
    add_counter_row("Gets", running_, &Counters::gets);
    reads_ = add_counter_row("Database reads", running_, &Counters::get_database_reads);
    add_counter_row("Of these, on surging machines", surging_, &Counters::get_database_reads);
    add_counter_row("Of these, failed gets", running_, &Counters::failed_gets);
    const MachineGroup partitioned = select_machines(
        running_, [](const MachineResult& machine) { return machine.samples.was_partitioned; });
    if (!partitioned.empty()) {
      add_counter_row("Database reads in the partitioned rack", partitioned, &Counters::get_database_reads);
      add_counter_row("Of these, failed gets", partitioned, &Counters::failed_gets);
    }
    off_reads_ = add_reference_row("Database reads with trading off", kOffSystem);
    if (!surging_off_.empty()) add_counter_row("Of these, failed gets", surging_off_, &Counters::failed_gets);
    optimum_reads_ = add_reference_row("The limit: the optimum, with no fault", kOptimumSystem);
    add_counter_row(
        "Not counted: failed gets of paused servers",
        select_machines(all_, [](const MachineResult& machine) { return machine.samples.was_paused; }),
        &Counters::failed_gets);
  }

  void add_tenant_groups() {
    std::map<std::string, std::vector<Counters>> counters_by_kind;
    for (const MachineResult* machine : running_) {
      for (const TenantResult& tenant : machine->get_system().tenants) {
        std::vector<Counters>& phases =
            counters_by_kind[tenant.group.substr(0, tenant.group.find_last_not_of("0123456789") + 1)];
        phases.resize(tenant.phases.size());
        for (size_t index = 0; index < phases.size(); ++index) phases[index] += tenant.phases[index];
      }
    }
    add_header("Database reads by kind of tenant", /*has_total=*/true);
    for (const auto& entry : counters_by_kind) {
      add_count_row(entry.first, [&](size_t index) { return entry.second[index].get_database_reads(); });
    }
  }

  void add_latencies() {
    const std::vector<Figure> latencies = {make_get_latency(0.5), make_get_latency(0.99)};
    add_header("Latency, ms");
    add_figures("Gets of surging machines: p50 / p99", surging_, latencies);
    add_figures("With trading off", surging_off_, latencies);
    add_row("p99 of half / 90% / the last of them", [&](size_t phase_index) {
      std::vector<double> values;
      values.reserve(surging_.size());
      for (const MachineResult* machine : surging_)
        values.push_back(latencies.back()({machine}, phase_index));
      return format_spread(values);
    });
    add_figures("Their remote reads: mean", surging_, {make_remote_read_milliseconds()});
    add_figures("Their bare round trip: p50 / p99", surging_, {make_round_trip(0.5), make_round_trip(0.99)});
    add_figures("Gets of other machines: p50 / p99",
                select_machines(running_, std::not_fn(has_surging_tenant)), latencies);
  }

  // Returns the 90% of the surging machines that have the lowest p99, or else the remaining ones.
  MachineGroup split_surging_machines(size_t phase_index, bool is_fastest) const {
    const MachineGroup sorted = sort_by_p99(surging_, phase_index);
    const auto boundary = sorted.end() - static_cast<ptrdiff_t>(count_share(sorted.size(), 10));
    if (is_fastest) return sorted.size() > 1 ? MachineGroup(sorted.begin(), boundary) : sorted;
    return {boundary, sorted.end()};
  }

  Figure restrict_figure(Figure figure, bool is_fastest) const {
    return [this, figure = std::move(figure), is_fastest](const MachineGroup&, size_t phase_index) {
      return figure(split_surging_machines(phase_index, is_fastest), phase_index);
    };
  }

  void add_request_states() {
    const std::string prefix(kStatePrefix);
    add_header("Busy connections of the fastest 90% of surging machines");
    add_figures("Mean count on a machine", surging_,
                {restrict_figure(make_rate(prefix), /*is_fastest=*/true)});
    add_breakdown("% ", surging_, prefix, [&](const std::string& state) {
      return std::vector{restrict_figure(make_ratio(prefix + state, prefix, 100), /*is_fastest=*/true)};
    });
  }

  void add_machine_times(std::string_view title, const MachineGroup& group) {
    if (group.empty()) return;
    add_header(fmt::format("{}, mean", title));
    add_figures("CPU idle / stolen / waiting for disk, %", group,
                {make_cpu_percent("idle"), make_cpu_percent("steal"), make_cpu_percent("iowait")});
    add_figures("Cores of the server / the load / the rest", group,
                {make_rate("server"), make_rate("load"), get_other_cores});
    add_breakdown("Cores running / runnable: ", group, "running.", [](const std::string& thread) {
      return std::vector{make_rate("running." + thread), make_rate("runnable." + thread)};
    });
    add_figures("Tenants' peer traffic sent / received, MB/s", group,
                {make_rate("tenant_network_bytes_total.peer.sent", 1e-6),
                 make_rate("tenant_network_bytes_total.peer.received", 1e-6)});
    add_figures("Borrowers' reads / writes, MB/s", group,
                {make_rate("page_server_read_bytes_total", 1e-6),
                 make_rate("page_server_written_bytes_total", 1e-6)});
    add_figures("Control / gossip traffic sent, kB/s", group,
                {make_rate("control_sent_bytes_total", 1e-3), make_rate("gossip_sent_bytes_total", 1e-3)});
    add_figures("Thousand gets/s", group, {get_thousand_gets_per_second});
    add_figures("Machines with failed gets", group, {count_failing_machines});
  }

  void add_slowest_machines() {
    if (surging_.size() < 2) return;
    const auto add_comparison = [&](std::string_view title, const Figure& figure) {
      add_figures(
          title, surging_,
          {restrict_figure(figure, /*is_fastest=*/false), restrict_figure(figure, /*is_fastest=*/true)});
    };
    add_header("The slowest 10% of surging machines / the others");
    add_comparison("p99, ms", make_get_latency(0.99));
    add_comparison("A slower machine: CPU stolen, %", make_cpu_percent("steal"));
    add_comparison("CPU idle, %", make_cpu_percent("idle"));
    add_comparison("More work: thousand gets/s", get_thousand_gets_per_second);
    add_comparison("More work: thousand remote hits/s", make_rate("tenant_remote_hits_total", 1e-3));
    add_comparison("A fault: lost probes, %", get_lost_probe_percent);
    add_comparison("Waiting for others: remote read, ms", make_remote_read_milliseconds());
    add_row("Largest wait", [&](size_t index) {
      return fmt::format("{} / {}",
                         find_largest_wait(split_surging_machines(index, /*is_fastest=*/false), index),
                         find_largest_wait(split_surging_machines(index, /*is_fastest=*/true), index));
    });
  }

  void add_market() {
    const std::string prefix(kMissCausePrefix);
    add_header("Memory of the fleet");
    add_figures("Borrowed / idle at the end, GiB", all_,
                {make_final_gibibytes("tenant_remote_bytes"), make_final_gibibytes("idle_bytes")});
    add_figures("Lease requests refused, %", all_,
                {make_ratio("lease_requests_refused_total", "lease_requests_received_total", 100)});
    add_figures("Hits that were remote, % on surging machines", surging_,
                {make_ratio("tenant_remote_hits_total", "tenant_hits_total", 100)});
    add_breakdown("% of misses: ", running_, prefix, [&](const std::string& cause) {
      return std::vector{make_ratio(prefix + cause, prefix, 100)};
    });
  }

  void add_milestones() {
    const auto add_milestone = [&](std::string_view title, const MachineGroup& group, const auto& get_value) {
      std::vector<double> values;
      values.reserve(group.size());
      for (const MachineResult* machine : group) values.push_back(get_value(*machine));
      text_ += fmt::format("| {} | {} |\n", title, format_spread(values));
    };
    double last_start_seconds = 0;
    for (const MachineResult* machine : all_) {
      last_start_seconds = std::max(last_start_seconds, machine->samples.start_unix_seconds);
    }
    text_ += "\n| Machines | Half / 90% / the last |\n| --- | --- |\n";
    add_milestone("Joined, s after the last server's start", all_, [&](const MachineResult& machine) {
      const double join_seconds = machine.samples.join_unix_seconds;
      return join_seconds < 0 ? kNever : std::max(0.0, join_seconds - last_start_seconds);
    });
    add_milestone("First remote page, s into the surge", surging_,
                  [](const MachineResult& machine) { return find_borrowing_seconds(machine, 0); });
    add_milestone("Half of its peak of remote memory, s into the surge", surging_,
                  [](const MachineResult& machine) { return find_borrowing_seconds(machine, 0.5); });
    add_milestone("Peak RSS of the server, MiB", all_, [](const MachineResult& machine) {
      return static_cast<double>(machine.samples.peak_resident_bytes) / kMiB;
    });
  }

  // Without the upgrade, its phase is taken to have the mean miss ratio of the two adjacent phases.
  std::string format_upgrade_verdict() const {
    const auto phase = std::ranges::find(run_.phases, kUpgradePhase, &Phase::name);
    if (phase == run_.phases.end()) return "";
    std::vector<double> command_seconds;
    std::vector<double> pause_milliseconds;
    for (const MachineResult* machine : all_) {
      for (const UpgradeResult& upgrade : machine->samples.upgrades) {
        command_seconds.push_back(upgrade.command_seconds);
        if (upgrade.error.empty()) pause_milliseconds.push_back(1000 * upgrade.pause_seconds);
      }
    }
    std::string text = fmt::format(
        "{} of {} upgrades succeeded. Half / 90% / all paused for at most {} ms, and took {} s: {:.0f} s in "
        "sum.\n",
        pause_milliseconds.size(), command_seconds.size(), format_spread(pause_milliseconds),
        format_spread(command_seconds), std::reduce(command_seconds.begin(), command_seconds.end()));
    const auto index = static_cast<size_t>(phase - run_.phases.begin());
    if (index == 0 || index + 1 == run_.phases.size()) return text;
    const auto get_read_ratio = [&](size_t phase_index) {
      const Counters counters = sum_counters(running_, phase_index);
      return divide(static_cast<double>(counters.get_database_reads()), static_cast<double>(counters.gets));
    };
    const auto gets = static_cast<double>(sum_counters(running_, index).gets);
    const double expected_reads = gets * (get_read_ratio(index - 1) + get_read_ratio(index + 1)) / 2;
    const double added_reads = (gets * get_read_ratio(index)) - expected_reads;
    return text + fmt::format(
                      "Against the adjacent phases, they changed the reads of their phase by {:+.2f}%, and "
                      "all reads by {:+.2f}%.\n",
                      100 * divide(added_reads, expected_reads),
                      100 * divide(added_reads, static_cast<double>(reads_) - added_reads));
  }

  std::string format_verdict() const {
    const auto format_ratio = [&](uint64_t reads) {
      return reads == 0 || off_reads_ == 0
                 ? "unknown"
                 : fmt::format("{:.3f}", static_cast<double>(reads) / static_cast<double>(off_reads_));
    };
    uint64_t failed_gets = 0;
    Counters total;
    for (size_t index = 0; index < run_.phases.size(); ++index) {
      failed_gets += sum_counters(running_, index).failed_gets;
      total += sum_counters(all_, index);
    }
    const SystemResult* fleet = run_.find_system(kFleetSystem);
    return fmt::format(
        "{} of {} machines have results; {} surged, and {} were paused.\n"
        "Database reads relative to trading off: {}. The limit: {}.\n"
        "Failed gets of running servers: {}. Wrong values: {} in {} gets. Audit: {}.\n",
        all_.size(), run_.server_count, surging_.size(), all_.size() - running_.size(), format_ratio(reads_),
        format_ratio(optimum_reads_), failed_gets, total.get_wrong_values(), total.gets,
        fleet == nullptr || fleet->audit.empty() ? "none"
        : fleet->audit == kExactAudit            ? kExactAudit
                                                 : "FAILED");
  }

  const RunResult& run_;
  std::vector<size_t> phase_indexes_;  // Of the measured phases.
  MachineGroup all_;                   // Of mode fleet.
  MachineGroup running_;               // Those of all_ that were never paused.
  MachineGroup surging_;               // Those of running_ that have a surging tenant.
  MachineGroup surging_off_;
  uint64_t reads_ = 0;
  uint64_t off_reads_ = 0;
  uint64_t optimum_reads_ = 0;
  std::string text_;
};

}  // namespace

std::string format_fleet_report(const RunResult& run, const std::vector<MachineResult>& machines) {
  return FleetReport(run, machines).format_report();
}

Result<std::string> load_fleet_report(const RunResult& run, const std::vector<std::string>& results_paths) {
  std::vector<MachineResult> machines;
  for (const std::string& path : results_paths) {
    if (!std::filesystem::exists(get_samples_path(path))) continue;
    Result<MachineResult> machine = load_machine_result(path);
    if (!machine) return tl::unexpected(machine.error());
    if (machine->run.workload == run.workload) machines.push_back(std::move(*machine));
  }
  return format_fleet_report(run, machines);
}

}  // namespace memtide::bench
