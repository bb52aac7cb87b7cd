#include "tools/workload/random_workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <vector>

#include "base/hash.h"
#include "base/types.h"
#include "tools/workload/lru_cache.h"
#include "tools/workload/random.h"

namespace memtide::bench {
namespace {

constexpr double kMinTenantBytes = 16 * kMiB;
// These bound the run time: a large tenant has large values, fewer hits for each write, and shorter phases.
constexpr double kMaxItemCount = 200'000;
constexpr double kLargeTenantBytes = kGiB;
// Borrowing is limited so that the local memory has this much for each item's index entry.
constexpr double kLocalBytesPerItem = 48;
// The highest rate of writes that memtide-bench is expected to replay.
constexpr double kMaxWrittenBytesPerSecond = 100 * kMiB;

enum class SourceKind : uint8_t { kZipf, kUniform, kLoop, kSession, kScan };

// What happens to a source at the start of the phase "after".
enum class Change : uint8_t { kNone, kStart, kStop, kNewPattern, kNewKeys, kBulkLoad };

struct SourcePlan {
  SourceKind kind = SourceKind::kZipf;
  Change change = Change::kNone;
  double share = 1;       // Of the tenant's memory and of the bytes that it writes.
  double item_bytes = 0;  // Mean.
  bool fills_misses = true;
  std::string item_keys;  // Lines of TOML.
};

// The values of the traffic keys. Each phase override names all of them, so that it inherits none.
struct TrafficPlan {
  double rate = 0;
  double key_count = 1;
  std::vector<std::string> entries;  // "key = value", without rate.
};

// The share of Zipf requests beyond the `cached_count` most popular of `key_count` keys.
double estimate_miss_ratio(double key_count, double cached_count, double alpha) {
  const auto integrate = [alpha](double count) {
    return (std::pow(count + 1, 1.001 - alpha) - 1) / (1.001 - alpha);
  };
  return std::max(0.0, 1 - integrate(cached_count) / integrate(key_count));
}

// Durations are drawn in turnovers: the time in which the tenant is expected to write its memory's size.
class WorkloadGenerator {
 public:
  explicit WorkloadGenerator(uint64_t seed) : seed_(seed), engine_(hash_integer(seed, 0)) {}

  std::string generate_file() {
    const double borrowing_factor = draw_memory();
    key_bytes_ = std::round(draw_chance(0.9) ? draw_log_uniform(16, 64) : draw_log_uniform(64, 250));
    turnover_seconds_ = std::max(draw_log_uniform(4, 400), memory_bytes_ / kMaxWrittenBytesPerSecond);
    has_change_ = draw_chance(0.5);
    const std::vector<SourcePlan> sources = draw_sources();
    has_burst_ = std::ranges::count(sources, Change::kBulkLoad, &SourcePlan::change) != 0;
    const bool has_scan_burst = has_change_ && draw_chance(0.25);
    has_burst_ |= has_scan_burst;

    const double min_item_bytes = std::ranges::min(sources, {}, &SourcePlan::item_bytes).item_bytes;
    const double local_mib =
        std::ceil(memory_bytes_ /
                  std::min(borrowing_factor, std::max(1.0, min_item_bytes / kLocalBytesPerItem)) / kMiB);
    const double lent_mib = memory_bytes_ / kMiB - local_mib;
    const bool has_lender = lent_mib >= kMinTenantPages;
    add_line("description = \"Seed {0} of memtide-sim search\"\nseed = {0}\nservers = {1}", seed_,
             has_lender ? 2 : 1);
    add_phases();
    add_line("\n[[tenant]]\nname = \"subject\"\nsize = \"{}MiB\"",
             has_lender ? local_mib : memory_bytes_ / kMiB);
    add_line("key_size = \"{}B\"\nprefill = {}", key_bytes_, draw_chance(0.25) ? 0.9 : 0);
    for (const SourcePlan& source : sources) add_source(source);
    if (has_scan_burst) add_scan_burst();
    if (has_lender) {
      add_line("\n[[tenant]]\nname = \"lender\"\nsize = \"{}MiB\"\nfloor = 0\nprefill = 0\nrate = 0",
               lent_mib);
    }
    return text_;
  }

 private:
  bool draw_chance(double probability) { return sample_uniform(engine_) < probability; }
  double draw_uniform(double low, double high) { return low + (high - low) * sample_uniform(engine_); }
  double draw_log_uniform(double low, double high) {
    return low * std::pow(high / low, sample_uniform(engine_));
  }
  // Returns 0 with probability 1 - `probability`.
  double draw_optional(double probability, double low, double high) {
    return draw_chance(probability) ? draw_log_uniform(low, high) : 0;
  }
  // Returns an index into `probabilities`, as a T.
  template <typename T>
  T draw_choice(const std::vector<double>& probabilities) {
    double rest = sample_uniform(engine_);
    size_t index = 0;
    while (index + 1 < probabilities.size() && (rest -= probabilities[index]) >= 0) ++index;
    return static_cast<T>(index);
  }

  template <typename... Args>
  void add_line(fmt::format_string<Args...> format, Args&&... args) {
    text_ += fmt::format(format, std::forward<Args>(args)...) + '\n';
  }

  // Sets memory_bytes_, of both tiers, and returns its ratio to the local memory.
  double draw_memory() {
    constexpr std::array<double, 5> kBounds{kMinTenantBytes, 128 * kMiB, kGiB, 4 * kGiB, 16 * kGiB};
    const auto range = draw_choice<size_t>({0.85, 0.13, 0.015, 0.005});
    const double bytes = draw_log_uniform(kBounds[range], kBounds[range + 1]);
    const double factor = draw_chance(0.3) ? draw_log_uniform(2.5, 17) : 1;
    memory_bytes_ = std::ceil(std::max(bytes, kMinTenantBytes * factor) / kMiB) * kMiB;
    return factor;
  }

  std::vector<SourcePlan> draw_sources() {
    std::vector<SourcePlan> sources(1 + draw_choice<size_t>({0.3, 0.35, 0.2, 0.15}));
    const bool has_common_size = draw_chance(0.4);
    const double common_median = draw_median_value_bytes();
    double total_share = 0;
    for (SourcePlan& source : sources) {
      // The first source has gets that can hit, in every phase.
      const bool is_first = &source == sources.data();
      source.kind = draw_kind(/*may_scan=*/!is_first);
      if (has_change_) {
        source.change = draw_choice<Change>(is_first ? std::vector{0.1, 0.0, 0.0, 0.4, 0.3, 0.2}
                                                     : std::vector{0.3, 0.25, 0.2, 0.1, 0.1, 0.05});
      }
      total_share += source.share = draw_log_uniform(1, 10);
      draw_items(has_common_size ? common_median : draw_median_value_bytes(), source);
    }
    for (SourcePlan& source : sources) source.share /= total_share;
    return sources;
  }

  SourceKind draw_kind(bool may_scan) {
    return draw_choice<SourceKind>(may_scan ? std::vector{0.3, 0.1, 0.12, 0.3, 0.18}
                                            : std::vector{0.45, 0.1, 0.15, 0.3});
  }

  double draw_median_value_bytes() {
    const double low =
        std::max(10.0, memory_bytes_ / kMaxItemCount - key_bytes_ - kMemcachedItemOverheadBytes);
    const double high = std::min<double>(memory_bytes_ / 100, 6 * kMiB);
    const double middle = std::max<double>(16 * kKiB, 4 * low);
    return std::round(draw_chance(0.7) ? draw_log_uniform(low, middle) : draw_log_uniform(middle, high));
  }

  void draw_items(double median_bytes, SourcePlan& source) {
    // The tenant holds at least 40 of its largest values, and the mean is at most about twice the median.
    const double max_bytes = std::floor(std::min<double>(memory_bytes_ / 40, 8 * kMiB));
    const double sigma = draw_chance(0.6) ? draw_uniform(0.1, 1.3) : 0;
    source.item_bytes = key_bytes_ + kMemcachedItemOverheadBytes +
                        std::min(median_bytes * std::exp(sigma * sigma / 2), (median_bytes + max_bytes) / 2);
    source.fills_misses = draw_chance(source.kind == SourceKind::kSession ? 0.4 : 0.8);
    source.item_keys = fmt::format("value_size = \"{:.0f}B\"\non_miss = \"{}\"", median_bytes,
                                   source.fills_misses ? "set" : "nothing");
    if (sigma > 0)
      source.item_keys +=
          fmt::format("\nvalue_sigma = {:.2f}\nmax_value_size = \"{:.0f}B\"", sigma, max_bytes);
    if (const double ttl = draw_optional(0.3, 0.1, 4); ttl > 0) {
      source.item_keys += fmt::format("\nttl = \"{}s\"", std::ceil(ttl * turnover_seconds_) + 1);
    }
  }

  void add_phases() {
    const double scale = turnover_seconds_ * (memory_bytes_ > kLargeTenantBytes ? 0.6 : 1);
    add_line("measure_from = \"before\"\nphase = [");
    const auto add_phase = [&](std::string_view name, double seconds) {
      add_line(R"(  {{ name = "{}", duration = "{:.2f}s" }},)", name, seconds);
    };
    add_phase("warmup", 2 * scale);
    add_phase("before", (has_change_ ? 3 : 6) * scale);
    if (has_burst_) add_phase("burst", get_burst_seconds());
    if (has_change_) add_phase("after", 4 * scale);
    add_line("]");
  }

  double get_burst_seconds() const { return turnover_seconds_ / 2; }

  void add_source(const SourcePlan& source) {
    const TrafficPlan before = draw_traffic(source, source.kind);
    add_line("\n[[tenant.source]]\n{}", source.item_keys);
    add_line("rate = {:.4g}\n{}", source.change == Change::kStart ? 0 : before.rate,
             fmt::join(before.entries, "\n"));
    if (source.change == Change::kStart || source.change == Change::kStop) {
      add_line("phase.after.rate = {:.4g}", source.change == Change::kStart ? before.rate : 0);
    } else if (source.change == Change::kNewKeys && source.kind < SourceKind::kSession) {
      add_line("phase.after.key_set = \"new\"");
    } else if (source.change != Change::kNone) {
      const bool is_loaded = source.change == Change::kBulkLoad;
      const SourceKind kind =
          is_loaded ? draw_choice<SourceKind>({0.6, 0.2, 0.2}) : draw_kind(/*may_scan=*/false);
      const TrafficPlan after = draw_traffic(source, kind);
      const std::string_view key_set = is_loaded || draw_chance(0.5) ? "new" : "old";
      if (is_loaded) add_bulk_load(source, after);
      add_line("phase.after = {{ rate = {:.4g}, {}{} }}", after.rate, fmt::join(after.entries, ", "),
               key_set == "new" ? R"(, key_set = "new")" : "");
    }
  }

  // Sets the keys of the phase "after" in order, up to twice the memory's size.
  void add_bulk_load(const SourcePlan& source, const TrafficPlan& after) {
    const double key_count = std::ceil(std::min(after.key_count, 2 * memory_bytes_ / source.item_bytes));
    add_line(
        R"(phase.burst = {{ rate = {:.4g}, pattern = "loop", key_set = "new", keys = {:.0f}, loads = 1, writes = 0, drift = 0 }})",
        key_count / get_burst_seconds(), key_count);
  }

  void add_scan_burst() {
    SourcePlan source{.kind = SourceKind::kScan};
    draw_items(draw_median_value_bytes(), source);
    const double key_count = draw_log_uniform(0.3, 3) * memory_bytes_ / source.item_bytes;
    const bool has_sets = !source.fills_misses || draw_chance(0.5);
    add_line("\n[[tenant.source]]\n{}\npattern = \"scan\"\nwrites = {:d}\nbatch_size = 1\nrate = 0",
             source.item_keys, has_sets);
    add_line("phase.burst.rate = {:.4g}", key_count / get_burst_seconds());
  }

  TrafficPlan draw_traffic(const SourcePlan& source, SourceKind kind) {
    const double item_count = std::max(4.0, source.share * memory_bytes_ / source.item_bytes);
    TrafficPlan plan{.rate = item_count / turnover_seconds_};
    plan.entries.push_back(
        fmt::format("batch_size = {}", std::clamp(std::floor(item_count / 500), 1.0, 16.0)));
    if (kind == SourceKind::kSession) {
      draw_sessions(plan);
    } else if (kind == SourceKind::kScan) {
      plan.entries.emplace_back(R"(pattern = "scan")");
      plan.entries.push_back(fmt::format("writes = {:d}", !source.fills_misses || draw_chance(0.5)));
    } else {
      draw_key_set(source, kind, item_count, plan);
    }
    return plan;
  }

  void draw_sessions(TrafficPlan& plan) {
    const auto add_entry = [&](std::string_view key, auto value) {
      plan.entries.push_back(fmt::format("{} = {}", key, value));
    };
    add_entry("pattern", R"("session")");
    add_entry("first_request", draw_chance(0.4) ? R"("get")" : R"("set")");
    add_entry("reads", 1 + draw_choice<int>({0.55, 0.2, 0.15, 0.1}));
    add_entry("read_share", draw_chance(0.5) ? 1 : std::round(100 * draw_log_uniform(0.05, 1)) / 100);
    add_entry("read_delay", fmt::format(R"("{:.3f}s")", draw_log_uniform(0.03, 1.5) * turnover_seconds_));
    add_entry("delay_spread", std::round(10 * std::max(1.0, draw_optional(0.6, 1.1, 10))) / 10);
    add_entry("writes", std::round(100 * draw_optional(0.3, 0.1, 1)) / 100);
    add_entry("deletes", std::round(100 * draw_optional(0.3, 0.1, 1)) / 100);
    add_entry("loads", 0);
  }

  void draw_key_set(const SourcePlan& source, SourceKind kind, double item_count, TrafficPlan& plan) {
    const bool is_zipf = kind == SourceKind::kZipf;
    plan.key_count = std::ceil(item_count * (is_zipf ? draw_log_uniform(0.5, 30) : draw_log_uniform(0.3, 3)));
    const double alpha = is_zipf ? draw_uniform(0.5, 1.3) : 0;
    const double drift = draw_optional(0.25, 0.02, 1) * item_count / turnover_seconds_;
    const double load_share = draw_optional(source.fills_misses ? 0.1 : 0.5, 0.05, 0.5);
    const double write_share = draw_optional(source.fills_misses || load_share > 0 ? 0.4 : 1, 0.02, 0.7);
    const double delete_share = draw_optional(0.25, 0.005, 0.2);
    const double miss_ratio = kind == SourceKind::kLoop && plan.key_count > item_count
                                  ? 1
                                  : estimate_miss_ratio(plan.key_count, item_count, alpha);
    const double stores_per_request =
        load_share + write_share + (source.fills_misses ? miss_ratio + delete_share : 0);
    plan.rate /= std::clamp(stores_per_request, memory_bytes_ > kLargeTenantBytes ? 0.4 : 0.15, 1.0);
    plan.entries.emplace_back(kind == SourceKind::kLoop ? R"(pattern = "loop")" : R"(pattern = "zipf")");
    plan.entries.push_back(fmt::format("keys = {:.0f}", plan.key_count));
    for (const auto& [key, value] : {std::pair("alpha", alpha),
                                     {"drift", drift},
                                     {"loads", load_share},
                                     {"writes", write_share},
                                     {"deletes", delete_share}}) {
      plan.entries.push_back(fmt::format("{} = {:.3g}", key, value));
    }
  }

  const uint64_t seed_;
  RandomEngine engine_;
  double memory_bytes_ = 0;
  double key_bytes_ = 0;
  double turnover_seconds_ = 0;
  bool has_change_ = false;  // There is a phase "after".
  bool has_burst_ = false;   // A phase "burst" precedes it.
  std::string text_;
};

}  // namespace

std::string generate_workload_file(uint64_t seed) { return WorkloadGenerator(seed).generate_file(); }

}  // namespace memtide::bench
