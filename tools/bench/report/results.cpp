#include "tools/bench/report/results.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/system/file.h"
#include "tools/bench/report/summary.h"

namespace memtide::bench {

NLOHMANN_JSON_SERIALIZE_ENUM(Role,
                             {{Role::kOther, "other"}, {Role::kSurging, "surging"}, {Role::kDonor, "donor"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Phase, name, start_seconds, end_seconds, is_measured)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatencyHistogram, bucket_counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PhaseLatencies, cache, donors, application)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counters, gets, misses, coalesced_misses, unfilled_misses, failed_gets,
                                   hit_bytes, missed_bytes, sets, deletes, failed_mutations, stale_values,
                                   foreign_values, corrupt_values)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TenantResult, index, name, group, role, phases, database_reads,
                                   memory_bytes, remote_bytes, first_added_page_seconds,
                                   first_remote_page_seconds, stored_items, evicted_items)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Footprint, anonymous_bytes, memfd_bytes, descriptor_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(SystemResult, name, tenants, get_latencies,
                                                max_send_delay_seconds, first_error, configured_bytes,
                                                peak_resident_bytes, peak_private_bytes, footprints,
                                                cpu_seconds, peer_bytes, audit)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunResult, workload, purpose, fingerprint, server_count, tenant_count,
                                   interval_seconds, phases, systems)

namespace {

constexpr uint64_t kMaxResultBytes = 2 * kGiB;

nlohmann::json format_summary(const Summary& summary) {
  const auto to_value = [](std::optional<double> value) { return value ? nlohmann::json(*value) : nullptr; };
  return {{"gets", summary.measured.gets},
          {"database_reads", summary.measured.get_database_reads()},
          {"coalesced_misses", summary.measured.coalesced_misses},
          {"unfilled_misses", summary.measured.unfilled_misses},
          {"failed_gets", summary.measured.failed_gets},
          {"wrong_values", summary.wrong_values},
          {"peak_reads_per_second", summary.peak_reads_per_second},
          {"ratio_to_baseline", to_value(summary.ratio_to_baseline)},
          {"gain_captured", to_value(summary.gain_captured)},
          {"worse_tenants", summary.worse_tenants},
          {"median_first_added_page_seconds", to_value(summary.first_added_page_seconds)},
          {"median_first_remote_page_seconds", to_value(summary.first_remote_page_seconds)},
          {"evicted_share", to_value(summary.evicted_share)},
          {"max_donor_miss_ratio_rise", to_value(summary.donor_miss_ratio_rise)}};
}

bool has_consistent_sizes(const RunResult& result) {
  const auto is_consistent = [&](const SystemResult& system) {
    return (system.get_latencies.empty() || system.get_latencies.size() == result.phases.size()) &&
           (system.footprints.empty() || system.footprints.size() == result.phases.size()) &&
           std::ranges::is_sorted(system.tenants, {}, &TenantResult::index) &&
           std::ranges::all_of(system.tenants, [&](const TenantResult& tenant) {
             return tenant.phases.size() == result.phases.size();
           });
  };
  const auto is_valid = [](const Phase& phase) {
    return phase.start_seconds >= 0 && phase.end_seconds > phase.start_seconds && phase.end_seconds < 1e9;
  };
  return !result.phases.empty() && std::ranges::all_of(result.phases, is_valid) &&
         result.interval_seconds == kIntervalSeconds && std::ranges::all_of(result.systems, is_consistent);
}

}  // namespace

Counters& Counters::operator+=(const Counters& other) {
  for (const auto member :
       {&Counters::gets, &Counters::misses, &Counters::coalesced_misses, &Counters::unfilled_misses,
        &Counters::failed_gets, &Counters::hit_bytes, &Counters::missed_bytes, &Counters::sets,
        &Counters::deletes, &Counters::failed_mutations, &Counters::stale_values, &Counters::foreign_values,
        &Counters::corrupt_values}) {
    this->*member += other.*member;
  }
  return *this;
}

const SystemResult* RunResult::find_system(std::string_view name) const {
  const auto system = std::ranges::find(systems, name, &SystemResult::name);
  return system == systems.end() ? nullptr : &*system;
}

RunResult make_run_result(const Workload& workload) {
  return {.workload = workload.name,
          .purpose = workload.purpose,
          .fingerprint = fmt::format("{:016x}", workload.fingerprint),
          .server_count = workload.server_count,
          .tenant_count = static_cast<uint32_t>(workload.tenants.size()),
          .phases = workload.phases};
}

TenantResult make_tenant_result(const Workload& workload, const Tenant& tenant) {
  TenantResult result{.index = static_cast<uint32_t>(&tenant - workload.tenants.data()),
                      .name = tenant.name,
                      .group = tenant.group,
                      .role = tenant.role};
  result.phases.resize(workload.phases.size());
  result.database_reads.resize(get_interval_index(workload.get_duration_seconds()) + 1);
  return result;
}

Result<> merge_results(SystemResult& total, SystemResult part) {
  std::ranges::move(part.tenants, std::back_inserter(total.tenants));
  std::ranges::sort(total.tenants, {}, &TenantResult::index);
  if (const auto duplicate = std::ranges::adjacent_find(total.tenants, {}, &TenantResult::index);
      duplicate != total.tenants.end()) {
    return make_error("system {} has two results for tenant {}", total.name, duplicate->name);
  }
  total.get_latencies.resize(std::max(total.get_latencies.size(), part.get_latencies.size()));
  for (size_t index = 0; index < part.get_latencies.size(); ++index) {
    for (const auto histogram :
         {&PhaseLatencies::cache, &PhaseLatencies::donors, &PhaseLatencies::application}) {
      total.get_latencies[index].*histogram += part.get_latencies[index].*histogram;
    }
  }
  total.max_send_delay_seconds = std::max(total.max_send_delay_seconds, part.max_send_delay_seconds);
  if (total.first_error.empty()) total.first_error = part.first_error;
  if (total.audit.empty() || (total.audit == kExactAudit && !part.audit.empty())) total.audit = part.audit;
  return {};
}

Result<> merge_results(RunResult& total, RunResult part) {
  if (total.fingerprint != part.fingerprint || total.phases.size() != part.phases.size()) {
    return make_error("the results for workload {} come from different files, seeds or traces",
                      part.workload);
  }
  for (SystemResult& system : part.systems) {
    const auto existing = std::ranges::find(total.systems, system.name, &SystemResult::name);
    if (existing == total.systems.end()) {
      total.systems.push_back(std::move(system));
    } else if (auto merged = merge_results(*existing, std::move(system)); !merged) {
      return merged;
    }
  }
  return {};
}

Result<> save_results(const RunResult& result, const std::filesystem::path& path) {
  nlohmann::json document = result;
  document["baseline"] = get_baseline_name(result);
  for (const SystemResult& system : result.systems) {
    document["summary"][system.name] = format_summary(summarize_system(result, system));
  }
  return write_file(path, document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
}

Result<RunResult> load_results(const std::filesystem::path& path) {
  return read_file(path, kMaxResultBytes).and_then([&](const std::string& text) -> Result<RunResult> {
    try {
      auto result = nlohmann::json::parse(text).get<RunResult>();
      if (has_consistent_sizes(result)) return result;
      return make_error("{}: its tenants, phases or intervals are inconsistent", path.string());
    } catch (const nlohmann::json::exception& error) {
      return make_error("{} is not a result file of memtide-bench: {}", path.string(), error.what());
    }
  });
}

}  // namespace memtide::bench
