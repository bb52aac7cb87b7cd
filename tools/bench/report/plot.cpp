#include "tools/bench/report/plot.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/text.h"

namespace memtide::bench {
namespace {

constexpr size_t kMaxRows = 8;
constexpr int kWidthPixels = 1200;
constexpr int kRowPixels = 230;

using Series = std::vector<double>;

// gnuplot substitutes nothing inside single quotes.
std::string quote_text(std::string_view text) {
  return "'" + absl::StrReplaceAll(escape_control_characters(text), {{"'", "''"}}) + "'";
}

std::string get_line_style(const std::string& system_name) {
  static const std::map<std::string, std::string> kStyles = {
      {"fleet", "lc rgb '#0072b2' lw 3"},    {"local", "lc rgb '#56b4e9' lw 1.5"},
      {"off", "lc rgb '#e69f00' lw 1.5"},    {"static", "lc rgb '#d55e00' lw 2"},
      {"pooled", "lc rgb '#009e73' lw 1.5"}, {"optimum", "lc rgb '#000000' lw 1.5 dt 2"}};
  const auto style = kStyles.find(system_name);
  return style == kStyles.end() ? "lw 2" : style->second;
}

template <typename T>
Series sum_group(const SystemResult& system, const std::string& group, std::vector<T> TenantResult::* member,
                 double scale) {
  Series total;
  for (const TenantResult& tenant : system.tenants) {
    const std::vector<T>& values = tenant.*member;
    if (tenant.group != group || values.empty()) continue;
    // A series that ends early keeps its last value.
    total.resize(std::max(total.size(), values.size()), total.empty() ? 0 : total.back());
    for (size_t index = 0; index < total.size(); ++index) {
      total[index] += scale * static_cast<double>(values[std::min(index, values.size() - 1)]);
    }
  }
  return total;
}

// Averages over up to three intervals within each phase, so that a surge keeps its sharp edges.
Series smooth_series(const Series& series, const std::vector<Phase>& phases) {
  Series smoothed = series;
  for (const Phase& phase : phases) {
    const size_t end = std::min(get_interval_index(phase.end_seconds), series.size());
    for (size_t index = get_interval_index(phase.start_seconds) + 1; index + 1 < end; ++index) {
      smoothed[index] = (series[index - 1] + series[index] + series[index + 1]) / 3;
    }
  }
  return smoothed;
}

class Panel {
 public:
  explicit Panel(size_t interval_count) : interval_count_(interval_count) {}

  void add_series(const Series& series, const std::string& title, const std::string& style) {
    if (series.empty()) return;
    plots_.push_back(fmt::format("'-' with {} title {}", style, quote_text(title)));
    for (size_t index = 0; index < std::min(series.size(), interval_count_); ++index) {
      data_ +=
          fmt::format("{} {:.1f}\n", (static_cast<double>(index) + 0.5) * kIntervalSeconds, series[index]);
      peak_ = std::max(peak_, series[index]);
    }
    data_ += "e\n";
  }

  std::string format_commands(const std::string& title) const {
    if (plots_.empty()) return "set multiplot next\n";
    return fmt::format("set title {}\nset yrange [0:{}]\nplot {}\n{}", quote_text(title), 1.1 * peak_,
                       fmt::join(plots_, ", "), data_);
  }

 private:
  size_t interval_count_;
  std::vector<std::string> plots_;
  std::string data_;
  double peak_ = 1;
};

std::string format_row(const RunResult& run, const std::string& group, size_t tenant_count) {
  const size_t interval_count = std::max<size_t>(1, get_interval_index(run.phases.back().end_seconds));
  Panel reads(interval_count);
  Panel memory(interval_count);
  if (const SystemResult* fleet = run.find_system(kFleetSystem)) {
    memory.add_series(sum_group(*fleet, group, &TenantResult::remote_bytes, 1.0 / kMiB), "fleet, remote",
                      "filledcurves y=0 lc rgb '#cfe4f2'");
  }
  for (const SystemResult& system : run.systems) {
    const std::string style = "lines " + get_line_style(system.name);
    const Series read_rates = sum_group(system, group, &TenantResult::database_reads, 1 / kIntervalSeconds);
    reads.add_series(smooth_series(read_rates, run.phases), system.name, style);
    memory.add_series(sum_group(system, group, &TenantResult::memory_bytes, 1.0 / kMiB), system.name, style);
  }
  const std::string label = tenant_count == 1 ? group : fmt::format("{} ({} tenants)", group, tenant_count);
  return reads.format_commands(label + ": database reads/s") +
         memory.format_commands(label + ": memory in MiB");
}

// Returns up to kMaxRows groups with their tenant counts, surging groups first.
std::vector<std::pair<std::string, size_t>> list_groups(const RunResult& run) {
  std::vector<std::pair<std::string, size_t>> groups;
  if (run.systems.empty()) return groups;
  for (const bool is_surging : {true, false}) {
    for (const TenantResult& tenant : run.systems.front().tenants) {
      if ((tenant.role == Role::kSurging) != is_surging) continue;
      if (groups.empty() || groups.back().first != tenant.group) groups.emplace_back(tenant.group, 0);
      ++groups.back().second;
    }
  }
  groups.resize(std::min(groups.size(), kMaxRows));
  return groups;
}

}  // namespace

std::string format_plot_script(const RunResult& run, const std::filesystem::path& image_path) {
  const auto groups = list_groups(run);
  const size_t row_count = std::max<size_t>(groups.size(), 1);
  // An absolute path cannot start with "|", which gnuplot would run as a command.
  std::string script = fmt::format(
      "set terminal {} size {},{} noenhanced font 'sans,10' background '#ffffff'\nset output {}\n"
      "set xrange [0:{}]\nset format x '%g s'\nset format y '%.0f'\nset grid ytics\nset border 3\n"
      "set tics nomirror\nset key at graph 1, 1 left top reverse Left samplen 2\n"
      "set lmargin 9\nset rmargin 18\n",
      image_path.extension() == ".png" ? "pngcairo" : "svg", kWidthPixels, kRowPixels * row_count,
      quote_text(std::filesystem::absolute(image_path).string()), run.phases.back().end_seconds);
  for (const Phase& phase : run.phases) {
    script += fmt::format(
        "set arrow from {0}, graph 0 to {0}, graph 1 nohead lc rgb '#999999' dt 3\n"
        "set label {1} at {2}, graph 1 center offset 0, 0.3 textcolor rgb '#777777' font ',9'\n",
        phase.start_seconds, quote_text(phase.name), (phase.start_seconds + phase.end_seconds) / 2);
  }
  script += fmt::format("set multiplot layout {},2\n", row_count);
  for (const auto& [group, tenant_count] : groups) script += format_row(run, group, tenant_count);
  return script + "unset multiplot\n";
}

}  // namespace memtide::bench
