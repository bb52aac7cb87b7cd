#include "tools/bench/report/summary.h"

#include <algorithm>
#include <numeric>

namespace memtide::bench {
namespace {

// A tenant is worse than under the baseline if it exceeds both margins, which separate a loss from noise.
constexpr double kWorseRelativeMargin = 1.01;
constexpr double kWorseMissRatioMargin = 0.001;

double get_miss_ratio(const Counters& counters) {
  return static_cast<double>(counters.get_database_reads()) / std::max<double>(counters.gets, 1);
}

// Returns the system `name` if it has results for the same tenants as `system`.
const SystemResult* find_reference(const RunResult& run, std::string_view name, const SystemResult& system) {
  const SystemResult* reference = run.find_system(name);
  const bool is_comparable =
      reference != nullptr &&
      std::ranges::equal(reference->tenants, system.tenants, {}, &TenantResult::index, &TenantResult::index);
  return is_comparable ? reference : nullptr;
}

double count_database_reads(const RunResult& run, const SystemResult& system) {
  uint64_t total = 0;
  for (const TenantResult& tenant : system.tenants)
    total += sum_measured_phases(run, tenant).get_database_reads();
  return static_cast<double>(total);
}

double find_peak_reads_per_second(const RunResult& run, const SystemResult& system) {
  std::vector<double> reads;
  for (const TenantResult& tenant : system.tenants) {
    reads.resize(std::max(reads.size(), tenant.database_reads.size()));
    std::ranges::transform(tenant.database_reads, reads, reads.begin(), std::plus{});
  }
  const auto first_phase = std::ranges::find_if(run.phases, &Phase::is_measured);
  if (first_phase == run.phases.end()) return 0;
  double peak = 0;
  for (size_t first = get_interval_index(first_phase->start_seconds); first < reads.size(); ++first) {
    const size_t last = std::min(first + get_interval_index(1), reads.size());
    peak = std::max(peak, std::reduce(reads.begin() + first, reads.begin() + last));
  }
  return peak;
}

std::optional<double> find_median_delay(const SystemResult& system, double TenantResult::* member) {
  std::vector<double> delays;
  for (const TenantResult& tenant : system.tenants) {
    if (tenant.*member >= 0) delays.push_back(tenant.*member);
  }
  if (delays.empty()) return std::nullopt;
  std::ranges::sort(delays);
  return delays[delays.size() / 2];
}

std::optional<double> compute_evicted_share(const SystemResult& system) {
  uint64_t stored_items = 0;
  uint64_t evicted_items = 0;
  for (const TenantResult& tenant : system.tenants) {
    stored_items += tenant.stored_items;
    evicted_items += tenant.evicted_items;
  }
  if (stored_items == 0) return std::nullopt;
  return static_cast<double>(evicted_items) / static_cast<double>(stored_items);
}

std::optional<double> find_donor_miss_ratio_rise(const RunResult& run, const SystemResult& system) {
  const SystemResult* reference = find_reference(run, kOffSystem, system);
  if (reference == nullptr) reference = find_reference(run, kStaticSystem, system);
  std::optional<double> max_rise;
  if (reference == nullptr || reference == &system) return max_rise;
  for (size_t index = 0; index < system.tenants.size(); ++index) {
    if (system.tenants[index].role != Role::kDonor) continue;
    const double rise = get_miss_ratio(sum_measured_phases(run, system.tenants[index])) -
                        get_miss_ratio(sum_measured_phases(run, reference->tenants[index]));
    max_rise = std::max(max_rise.value_or(rise), rise);
  }
  return max_rise;
}

void compare_with_baseline(const RunResult& run, const SystemResult& system, Summary& summary) {
  const SystemResult* baseline = find_reference(run, get_baseline_name(run), system);
  if (baseline == nullptr) return;
  const auto reads = static_cast<double>(summary.measured.get_database_reads());
  const double baseline_reads = count_database_reads(run, *baseline);
  if (baseline_reads > 0) summary.ratio_to_baseline = reads / baseline_reads;
  if (const SystemResult* optimum = find_reference(run, kOptimumSystem, system)) {
    const double possible_gain = baseline_reads - count_database_reads(run, *optimum);
    if (possible_gain > 0) summary.gain_captured = (baseline_reads - reads) / possible_gain;
  }
  for (size_t index = 0; index < system.tenants.size(); ++index) {
    const double ratio = get_miss_ratio(sum_measured_phases(run, system.tenants[index]));
    const double baseline_ratio = get_miss_ratio(sum_measured_phases(run, baseline->tenants[index]));
    if (ratio > baseline_ratio * kWorseRelativeMargin && ratio > baseline_ratio + kWorseMissRatioMargin) {
      summary.worse_tenants.push_back(system.tenants[index].name);
    }
  }
}

}  // namespace

std::string_view get_baseline_name(const RunResult& run) {
  const bool has_only_off =
      run.find_system(kStaticSystem) == nullptr && run.find_system(kOffSystem) != nullptr;
  return has_only_off ? kOffSystem : kStaticSystem;
}

Counters sum_measured_phases(const RunResult& run, const TenantResult& tenant) {
  Counters total;
  for (size_t index = 0; index < run.phases.size(); ++index) {
    if (run.phases[index].is_measured) total += tenant.phases[index];
  }
  return total;
}

Summary summarize_system(const RunResult& run, const SystemResult& system) {
  Summary summary;
  for (const TenantResult& tenant : system.tenants) {
    summary.measured += sum_measured_phases(run, tenant);
    for (const Counters& phase : tenant.phases) summary.wrong_values += phase.get_wrong_values();
  }
  summary.peak_reads_per_second = find_peak_reads_per_second(run, system);
  summary.first_added_page_seconds = find_median_delay(system, &TenantResult::first_added_page_seconds);
  summary.first_remote_page_seconds = find_median_delay(system, &TenantResult::first_remote_page_seconds);
  summary.evicted_share = compute_evicted_share(system);
  summary.donor_miss_ratio_rise = find_donor_miss_ratio_rise(run, system);
  compare_with_baseline(run, system, summary);
  return summary;
}

bool is_correct(const RunResult& run) {
  return std::ranges::all_of(run.systems, [&](const SystemResult& system) {
    return summarize_system(run, system).wrong_values == 0 &&
           (system.audit.empty() || system.audit == kExactAudit);
  });
}

}  // namespace memtide::bench
