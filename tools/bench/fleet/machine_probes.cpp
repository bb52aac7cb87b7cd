#include "tools/bench/fleet/machine_probes.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include <array>
#include <cmath>
#include <fstream>

#include "http/client.h"
#include "tools/bench/systems/probes.h"

namespace memtide::bench {
namespace {

constexpr std::string_view kMetricPrefix = "memtide_";

void add_machine_times(Sample& sample) {
  const auto ticks_per_second = static_cast<double>(sysconf(_SC_CLK_TCK));
  std::ifstream file("/proc/stat");
  std::string title;
  file >> title;
  for (const char* state : {"user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"}) {
    double ticks = 0;
    file >> ticks;
    sample[fmt::format("cpu.{}", state)] = ticks / ticks_per_second;
  }
}

void add_thread_times(pid_t pid, Sample& sample) {
  std::error_code error;  // The process may have exited.
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), error), end; task != end;
       task.increment(error)) {
    std::string name;
    double running_nanoseconds = 0;
    double runnable_nanoseconds = 0;
    std::ifstream(task->path() / "comm") >> name;
    std::ifstream(task->path() / "schedstat") >> running_nanoseconds >> runnable_nanoseconds;
    sample["running." + name] += running_nanoseconds / 1e9;
    sample["runnable." + name] += runnable_nanoseconds / 1e9;
  }
}

// `series` has the form NAME{LABEL="VALUE",...}. The names of a workload's tenants and servers need no
// escapes.
std::string get_sample_name(absl::string_view series) {
  const std::vector<std::string> words = absl::StrSplit(series, absl::ByAnyChar("{=,}"));
  std::string name = words.front().substr(kMetricPrefix.size());
  for (size_t index = 1; index + 1 < words.size(); index += 2) {
    if (words[index] != "tenant" && words[index] != "lender") name += "." + words[index + 1];
  }
  std::erase(name, '"');
  return name;
}

bool is_counter(std::string_view name) {
  const std::string_view metric = name.substr(0, name.find('.'));
  return metric == "running" || metric == "runnable" || metric.ends_with("_total") ||
         metric.ends_with("_sum") || metric.ends_with("_count");
}

}  // namespace

Sample sample_cpu_times(pid_t server_pid) {
  Sample sample = {{"elapsed", to_seconds(Clock::now().time_since_epoch())},
                   {"server", measure_processes(std::array{server_pid}).cpu_seconds},
                   {"load", measure_processes(std::array{getpid()}).cpu_seconds}};
  add_machine_times(sample);
  add_thread_times(server_pid, sample);
  return sample;
}

Sample parse_metrics(std::string_view text) {
  Sample sample;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    const size_t separator = line.rfind(' ');
    double value = 0;
    if (!std::string_view(line.data(), line.size()).starts_with(kMetricPrefix) ||
        separator == absl::string_view::npos || line.find("_bucket{") != absl::string_view::npos ||
        !absl::SimpleAtod(line.substr(separator + 1), &value) || !std::isfinite(value)) {
      continue;
    }
    sample[get_sample_name(line.substr(0, separator))] += value;
  }
  return sample;
}

Sample fetch_metrics(const HostPort& admin_address) {
  return parse_metrics(fetch_one({admin_address, {.target = "/metrics"}}).value_or(""));
}

Sample find_restarted_counters(Sample before, const Sample& after) {
  std::erase_if(before, [&](const auto& entry) {
    const auto later = after.find(entry.first);
    return !is_counter(entry.first) || (later != after.end() && later->second >= entry.second);
  });
  return before;
}

}  // namespace memtide::bench
