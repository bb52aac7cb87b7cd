#include "tools/sim/fleet_search/random_fleet.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "base/hash.h"
#include "base/random_engine.h"
#include "base/types.h"

namespace memtide::sim {
namespace {

constexpr double kHourSeconds = 20;
constexpr double kDaySeconds = 24 * kHourSeconds;
// Two more precede them: two hours, and half an hour in which the quiet tenants are read.
constexpr int kPhaseCount = 60;

enum class TenantKind : uint8_t {
  kSteady,
  kEmpty,
  kShort,
  kQuiet,
  kSlow,
  kBursty,
  kPeriodic,
  kDaily,
  kWriteOnly,
  kSessions,
  kScan,
  kBatch,
  kSale,
};

struct KindShare {
  TenantKind kind;
  std::string_view name;
  double share;
};
constexpr auto kKindShares = std::to_array<KindShare>({{TenantKind::kSteady, "steady", 0.24},
                                                       {TenantKind::kEmpty, "empty", 0.08},
                                                       {TenantKind::kShort, "short", 0.07},
                                                       {TenantKind::kQuiet, "quiet", 0.07},
                                                       {TenantKind::kSlow, "slow", 0.06},
                                                       {TenantKind::kBursty, "bursty", 0.06},
                                                       {TenantKind::kPeriodic, "periodic", 0.06},
                                                       {TenantKind::kDaily, "daily", 0.08},
                                                       {TenantKind::kWriteOnly, "writer", 0.04},
                                                       {TenantKind::kSessions, "sessions", 0.07},
                                                       {TenantKind::kScan, "scan", 0.05},
                                                       {TenantKind::kBatch, "batch", 0.05},
                                                       {TenantKind::kSale, "sale", 0.07}});

// Rates are drawn in requests for each item of the tenant's size and hour. The retailer's mean is 2.4.
class FleetGenerator {
 public:
  explicit FleetGenerator(uint64_t seed) : seed_(seed), engine_(hash_integer(seed, 1)) {}

  std::string generate_file() {
    const int server_count = draw_integer(3, 6);
    // A fifth of the workloads last three days, and the others 5 to 20 hours.
    phase_seconds_ =
        draw_chance(0.2) ? 3 * kDaySeconds / kPhaseCount : draw_log_uniform(1.0 / 12, 1.0 / 3) * kHourSeconds;
    write_text("seed = {}\nservers = {}\nidle_age = '{}s'\nmeasure_from = 'p0'\nphase = [\n", seed_,
               server_count, kHourSeconds);
    write_text("  {{ name = 'past', duration = '{}s' }},\n  {{ name = 'recent', duration = '{}s' }},\n",
               2 * kHourSeconds, kHourSeconds / 2);
    for (int phase = 0; phase < kPhaseCount; ++phase)
      write_text("  {{ name = 'p{}', duration = '{:.3f}s' }},\n", phase, phase_seconds_);
    write_text("]\n");
    write_tenant(kKindShares.back(), 0);
    for (int server = 0; server < server_count; ++server) {
      for (int count = draw_integer(1, 3); count > 0; --count) write_tenant(draw_kind(), server);
    }
    return text_;
  }

 private:
  template <typename... Arguments>
  void write_text(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += fmt::format(format, std::forward<Arguments>(arguments)...);
  }
  bool draw_chance(double probability) { return sample_uniform(engine_) < probability; }
  double draw_uniform(double low, double high) { return std::lerp(low, high, sample_uniform(engine_)); }
  double draw_log_uniform(double low, double high) {
    return std::exp(draw_uniform(std::log(low), std::log(high)));
  }
  int draw_integer(int low, int high) { return static_cast<int>(draw_uniform(low, high + 1)); }
  const KindShare& draw_kind() {
    double draw = sample_uniform(engine_);
    for (const KindShare& kind : kKindShares) {
      if (draw < kind.share) return kind;
      draw -= kind.share;
    }
    return kKindShares.back();
  }
  double to_rate(double requests_per_item_hour) const {
    return requests_per_item_hour * item_count_ / kHourSeconds;
  }
  int to_key_count(double sizes) const { return std::max(1, static_cast<int>(sizes * item_count_)); }
  int to_phase_count(double hours) const {
    return std::max(1, static_cast<int>(std::lround(hours * kHourSeconds / phase_seconds_)));
  }
  // The rate at which one phase has this many requests for each item.
  double to_phase_rate(double requests_per_item) const {
    return requests_per_item * item_count_ / phase_seconds_;
  }

  void write_base(double rate, double sizes, double alpha) {
    write_text("rate = {:.4f}\nkeys = {}\nalpha = {:.2f}\n", rate, to_key_count(sizes), alpha);
  }
  void write_steady_base(double min_sizes, double max_sizes) {
    const double rate = to_rate(draw_log_uniform(0.5, 6));
    const double sizes = draw_uniform(min_sizes, max_sizes);
    write_base(rate, sizes, draw_uniform(0.5, 1.1));
  }
  void write_phases(int first_phase, int phase_count, const std::string& traffic) {
    for (int phase = first_phase; phase < std::min(kPhaseCount, first_phase + phase_count); ++phase)
      write_text("phase.p{} = {{ {} }}\n", phase, traffic);
  }

  void write_tenant(const KindShare& kind, int server) {
    const double size_mib = std::round(draw_log_uniform(32, 128));
    const bool has_large_values = draw_chance(0.1);
    item_count_ = has_large_values ? draw_log_uniform(100, 500) : draw_log_uniform(1000, 8000);
    const double value_bytes = size_mib * kMiB / item_count_;
    const bool starts_empty = kind.kind == TenantKind::kEmpty || kind.kind == TenantKind::kSessions;
    write_text(
        "\n[[tenant]]\nname = '{}{}'\nservers = {}\nsize = '{:.0f}MiB'\nvalue_size = '{:.0f}B'\nprefill = "
        "{}\nbatch_size = 4\n",
        kind.name, tenant_count_++, server, size_mib, value_bytes, starts_empty ? 0 : 0.9);
    write_traffic(kind.kind);
  }

  void write_traffic(TenantKind kind) {
    switch (kind) {
      case TenantKind::kSteady:
        write_steady_base(0.2, 0.9);
        if (draw_chance(0.3)) write_text("writes = {:.3f}\n", draw_log_uniform(0.01, 0.5));
        if (draw_chance(0.2)) write_text("ttl = '{:.0f}s'\n", draw_log_uniform(0.5, 8) * kHourSeconds);
        if (draw_chance(0.2)) write_text("drift = {:.4f}\n", to_rate(draw_log_uniform(0.01, 0.3)));
        return;
      case TenantKind::kEmpty:
        return write_steady_base(0.02, 0.2);
      case TenantKind::kShort:
        return write_steady_base(1.1, 4);
      case TenantKind::kSlow: {
        const double rate = to_rate(draw_log_uniform(0.02, 0.4));
        return write_base(rate, draw_uniform(0.6, 0.9), 0);
      }
      case TenantKind::kQuiet:
      case TenantKind::kBursty:
      case TenantKind::kPeriodic:
        return write_bursts(kind);
      case TenantKind::kDaily:
        return write_daily_cycle();
      case TenantKind::kWriteOnly:
        write_text("rate = {:.4f}\npattern = 'session'\nread_share = 0\n", to_rate(draw_log_uniform(0.1, 3)));
        return;
      case TenantKind::kSessions:
        return write_sessions();
      case TenantKind::kScan:
      case TenantKind::kBatch:
        return write_job(kind);
      case TenantKind::kSale:
        return write_sale();
    }
  }

  // The tenant is silent, except in phases in which it reads most of its memory.
  void write_bursts(TenantKind kind) {
    const double sizes = draw_uniform(0.6, kind == TenantKind::kQuiet ? 0.9 : 1.3);
    write_base(0, sizes, draw_uniform(0, 0.7));
    if (draw_chance(0.5)) write_text("pattern = 'loop'\n");
    write_text("phase.recent = {{ rate = {:.4f} }}\n", to_rate(2 * 2 * sizes));
    const std::string traffic = fmt::format("rate = {:.4f}", to_phase_rate(sizes * draw_log_uniform(1, 6)));
    const int period = draw_integer(3, 12);
    const double probability = kind == TenantKind::kQuiet ? 0.04 : draw_uniform(0.1, 0.3);
    for (int phase = 0; phase < kPhaseCount; ++phase) {
      if (kind == TenantKind::kPeriodic ? (phase + 1) % period == 0 : draw_chance(probability))
        write_phases(phase, 1, traffic);
    }
  }

  // The rate and the working set follow the time of day.
  void write_daily_cycle() {
    const double peak_rate = to_rate(draw_log_uniform(2, 10));
    const double peak_sizes = draw_uniform(0.7, 2.5);
    const double night_share = draw_log_uniform(0.01, 0.3);
    const double offset = draw_uniform(0, kDaySeconds);
    const auto get_level = [&](int phase) {
      return std::max(night_share,
                      std::sin(2 * std::numbers::pi * (offset + (phase * phase_seconds_)) / kDaySeconds));
    };
    write_base(peak_rate * get_level(0), peak_sizes * std::sqrt(get_level(0)), draw_uniform(0.5, 1));
    for (int phase = 1; phase < kPhaseCount; ++phase) {
      write_phases(phase, 1,
                   fmt::format("rate = {:.4f}, keys = {}", peak_rate * get_level(phase),
                               to_key_count(peak_sizes * std::sqrt(get_level(phase)))));
    }
  }

  // Each key is written once and read up to three times, and nothing is stored after a miss.
  void write_sessions() {
    const double delay_seconds = draw_log_uniform(0.1, 2) * kHourSeconds;
    const int read_count = draw_integer(1, 3);
    const double live_sizes = draw_log_uniform(0.2, 2);
    const double lifetime_seconds = delay_seconds * read_count;
    write_text(
        "rate = {:.4f}\npattern = 'session'\non_miss = 'nothing'\nread_delay = '{:.3f}s'\nreads = {}\n",
        live_sizes * item_count_ / lifetime_seconds, delay_seconds, read_count);
    write_text("delay_spread = {:.2f}\n", draw_uniform(1, 2));
    write_text("read_share = {:.2f}\n", draw_uniform(0.3, 1));
    if (draw_chance(0.6)) write_text("ttl = '{:.0f}s'\n", std::ceil(2 * lifetime_seconds));
  }

  // A scan, or a batch job that loops over its data. It runs once or periodically.
  void write_job(TenantKind kind) {
    write_steady_base(0.1, 0.8);
    const int phase_count = to_phase_count(draw_log_uniform(0.25, 4));
    const double sizes = draw_log_uniform(1.2, 6);
    const double lap_count = draw_log_uniform(1, 6);
    const std::string traffic = fmt::format("rate = {:.4f}, key_set = 'job', keys = {}, pattern = '{}'",
                                            to_phase_rate(sizes * lap_count / phase_count),
                                            to_key_count(sizes), kind == TenantKind::kScan ? "scan" : "loop");
    const int period = draw_chance(0.5) ? kPhaseCount : phase_count * draw_integer(2, 8);
    for (int phase = draw_integer(0, kPhaseCount / 2); phase < kPhaseCount; phase += period)
      write_phases(phase, phase_count, traffic);
  }

  // It lasts from 10 minutes to 4 hours.
  void write_sale() {
    write_steady_base(0.4, 0.9);
    const int phase_count = to_phase_count(draw_log_uniform(1.0 / 6, 4));
    const double rate = to_rate(draw_log_uniform(10, 80));
    const int key_count = to_key_count(draw_log_uniform(2, 10));
    const double alpha = draw_uniform(0.5, 1);
    const bool has_new_keys = draw_chance(0.5);
    write_phases(draw_integer(0, kPhaseCount * 2 / 3), phase_count,
                 fmt::format("rate = {:.4f}, keys = {}, alpha = {:.2f}{}", rate, key_count, alpha,
                             has_new_keys ? ", key_set = 'sale'" : ""));
  }

  uint64_t seed_;
  RandomEngine engine_;
  std::string text_;
  double phase_seconds_ = 0;
  int tenant_count_ = 0;
  double item_count_ = 0;  // That fill the present tenant.
};

}  // namespace

std::string generate_fleet_file(uint64_t seed) { return FleetGenerator(seed).generate_file(); }

Result<> scale_sizes(uint32_t factor, bench::Workload& workload) {
  for (bench::Tenant& tenant : workload.tenants) {
    tenant.size_bytes *= factor;
    tenant.floor_bytes *= factor;
    for (bench::Source& source : tenant.sources) {
      std::vector<uint32_t> sizes = *source.value_sizes;
      if (uint64_t{std::ranges::max(sizes)} * factor >= 2 * kGiB)
        return make_error("the values of tenant '{}' times {} exceed 2 GiB", tenant.name, factor);
      for (uint32_t& size : sizes) size *= factor;
      source.value_sizes = std::make_shared<const std::vector<uint32_t>>(std::move(sizes));
    }
  }
  return {};
}

}  // namespace memtide::sim
