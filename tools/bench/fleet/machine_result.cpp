#include "tools/bench/fleet/machine_result.h"

#include <nlohmann/json.hpp>

#include "base/system/file.h"

namespace memtide::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LatencyHistogram, bucket_counts)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RoundTrips, sent_count, latencies)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UpgradeResult, command_seconds, pause_seconds, error)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MachineSamples, server_index, was_paused, was_partitioned,
                                                peak_resident_bytes, start_unix_seconds, join_unix_seconds,
                                                boundaries, round_trips, upgrades)

namespace {

constexpr uint64_t kMaxSamplesBytes = 64 * kMiB;

Result<MachineSamples> load_samples(const std::filesystem::path& path) {
  return read_file(path, kMaxSamplesBytes).and_then([&](const std::string& text) -> Result<MachineSamples> {
    try {
      return nlohmann::json::parse(text).get<MachineSamples>();
    } catch (const nlohmann::json::exception& error) {
      return make_error("{} is not a samples file of memtide-bench: {}", path.string(), error.what());
    }
  });
}

}  // namespace

std::filesystem::path get_samples_path(std::filesystem::path results_path) {
  return results_path.replace_extension(".samples");
}

Result<> save_machine_result(const MachineResult& result, const std::filesystem::path& results_path) {
  const nlohmann::json document = result.samples;
  return save_results(result.run, results_path).and_then([&] {
    return write_file(get_samples_path(results_path),
                      document.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
  });
}

Result<MachineResult> load_machine_result(const std::filesystem::path& results_path) {
  Result<RunResult> run = load_results(results_path);
  if (!run) return tl::unexpected(run.error());
  Result<MachineSamples> samples = load_samples(get_samples_path(results_path));
  if (!samples) return tl::unexpected(samples.error());
  const size_t phase_count = run->phases.size();
  if (run->systems.size() != 1 || run->systems.front().get_latencies.size() != phase_count ||
      samples->boundaries.size() != phase_count + 1 || samples->round_trips.size() != phase_count) {
    return make_error("{} and {} are not from the same run of `memtide-bench machine`", results_path.string(),
                      get_samples_path(results_path).string());
  }
  return MachineResult{std::move(*run), std::move(*samples)};
}

}  // namespace memtide::bench
