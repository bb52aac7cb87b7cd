#include "tools/sim/wait_search/random_scenario.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

namespace memtide::sim {
namespace {

using namespace std::chrono_literals;

constexpr double kPhaseSeconds = 4;

struct ItemSize {
  uint64_t value_bytes = 0;
  uint64_t page_bytes = 0;
};

class ScenarioGenerator {
 public:
  explicit ScenarioGenerator(uint64_t seed)
      : random_(seed),
        item_(draw_one_of<ItemSize>({{300, 16 * kKiB},
                                     {2 * kKiB, 64 * kKiB},
                                     {2 * kKiB, 128 * kKiB},
                                     {16 * kKiB, 256 * kKiB},
                                     {100 * kKiB, 256 * kKiB}})),
        size_bytes_(draw_one_of<uint64_t>({32, 64, 128}) * item_.page_bytes),
        bytes_per_second_(draw_logarithmic(0.4, 2) * static_cast<double>(size_bytes_)),
        lender_count_(draw_one_of<uint32_t>({1, 3, 3, 6})) {
    scenario_.options.seed = seed;
  }

  WaitScenario generate_scenario() {
    draw_network();
    append_text("servers = {}\npage_size = \"{}B\"\nworker_threads = {}\ncompression = \"off\"\nseed = {}\n",
                lender_count_ + 1, item_.page_bytes, draw_one_of<int>({1, 2, 4}), scenario_.options.seed);
    append_text(
        R"(phase = [{{ name = "first", duration = "{0}s" }}, {{ name = "second", duration = "{0}s" }}])"
        "\n",
        kPhaseSeconds);
    append_tenant("subject", "0", size_bytes_, size_bytes_ / 2);
    append_text("connections = {}\n", draw_one_of<int>({1, 4, 4, 16}));
    (this->*draw_one_of({&ScenarioGenerator::add_cache_aside, &ScenarioGenerator::add_carts,
                         &ScenarioGenerator::add_sessions, &ScenarioGenerator::add_bulk_load,
                         &ScenarioGenerator::add_load_beside_reads, &ScenarioGenerator::add_owner_fill}))();
    append_tenant("neighbor", "0", size_bytes_, size_bytes_);
    append_source(count_items(size_bytes_) / 2, get_request_rate() / 10,
                  "writes = 0.2\non_miss = \"nothing\"");
    scenario_.lossless_tenants.emplace_back("neighbor");
    append_tenant("lender", fmt::format("\"1-{}\"", lender_count_),
                  lender_size_factor_ * size_bytes_ / lender_count_, 4 * item_.page_bytes);
    append_text("count = {}\n", lender_count_);
    append_source(1, 10, "");
    return scenario_;
  }

 private:
  template <typename Value>
  Value draw_one_of(std::initializer_list<Value> values) {
    return values.begin()[random_.draw_bits() % values.size()];
  }
  double draw_logarithmic(double low, double high) {
    return low * std::pow(high / low, random_.draw_fraction());
  }
  uint64_t count_items(uint64_t byte_count) const { return byte_count / (item_.value_bytes + 64); }
  double get_request_rate() const { return bytes_per_second_ / static_cast<double>(item_.value_bytes); }

  template <typename... Args>
  void append_text(fmt::format_string<Args...> format, Args&&... args) {
    scenario_.workload_text += fmt::format(format, std::forward<Args>(args)...);
  }
  void append_tenant(std::string_view name, std::string_view servers, uint64_t size_bytes,
                     uint64_t floor_bytes) {
    append_text("\n[[tenant]]\nname = \"{}\"\nservers = {}\nsize = \"{}B\"\nfloor = \"{}B\"\nprefill = 0\n",
                name, servers, size_bytes / item_.page_bytes * item_.page_bytes, floor_bytes);
  }
  // Without keys, the source is one of sessions.
  void append_source(uint64_t key_count, double rate, std::string_view further_keys) {
    append_text("[[tenant.source]]\nvalue_size = \"{}B\"\nrate = {:.1f}\nbatch_size = {}\n{}\n{}\n",
                item_.value_bytes, rate, item_.value_bytes > 16 * kKiB ? 1 : draw_one_of<int>({1, 4, 16}),
                key_count > 0 ? fmt::format("keys = {}", key_count) : "pattern = \"session\"", further_keys);
  }

  void draw_network() {
    SimulationOptions& options = scenario_.options;
    const int round_trip_microseconds = draw_one_of({200, 200, 1000, 3000, 10'000});
    const int jitter_milliseconds = draw_one_of({0, 0, 1, 2});
    append_text("link = {{ round_trip = \"{}us\", jitter = \"{}ms\", rate = \"{:.0f}B/s\" }}\n",
                round_trip_microseconds, jitter_milliseconds,
                std::max(2.5e6, draw_logarithmic(0.3, 30) * bytes_per_second_));
    if (const auto share = draw_one_of<double>({0, 0, 0.1, 0.3}); share > 0)
      append_text("pause = {{ servers = 0, share = {}, duration = \"2ms\" }}\n", share);
    options.cpu.slowdown = draw_one_of<double>({1, 1, 4, 10});
    if (!random_.draw_boolean(0.3)) return;
    options.faults.push_back(
        {.kind = draw_one_of({Fault::Kind::kStop, Fault::Kind::kStop, Fault::Kind::kDrain}),
         .server = random_.draw_integer(1, lender_count_),
         .start = std::chrono::milliseconds(random_.draw_integer(2000, 6000)),
         .duration = draw_one_of<Duration>({100ms, 400ms, 2s, 8s})});
  }

  void append_cache_aside_source() {
    const uint64_t key_count = count_items(size_bytes_) * random_.draw_integer(2, 12);
    append_source(key_count, 2 * get_request_rate(),
                  fmt::format("alpha = 0.8\nwrites = {}\nphase.second = {{ key_set = \"second\" }}",
                              draw_one_of<double>({0, 0.01, 0.2})));
  }

  void add_cache_aside() {
    scenario_.kind = "cache-aside";
    append_cache_aside_source();
  }

  void add_carts() {
    scenario_.kind = "carts";
    append_source(count_items(size_bytes_) * random_.draw_integer(2, 4), 2 * get_request_rate(),
                  "alpha = 0.6\non_miss = \"nothing\"\nwrites = 0.5");
  }

  void add_sessions() {
    scenario_.kind = "sessions";
    append_source(
        0, get_request_rate() / 2,
        fmt::format("read_delay = \"2s\"\non_miss = \"nothing\"\nttl = \"{}s\"", draw_one_of({3, 3600})));
  }

  void add_bulk_load() {
    scenario_.kind = "bulk load";
    scenario_.options.timeout = 1h;
    const uint64_t key_count = count_items(size_bytes_) * random_.draw_integer(2, 5);
    append_source(key_count, static_cast<double>(key_count) / kPhaseSeconds,
                  "on_miss = \"nothing\"\nloads = 1\nphase.second = { rate = 0 }");
    if (scenario_.options.faults.empty()) scenario_.lossless_tenants.emplace_back("subject");
  }

  void add_load_beside_reads() {
    scenario_.kind = "load beside reads";
    append_cache_aside_source();
    append_source(count_items(size_bytes_) * 4, get_request_rate(), "on_miss = \"nothing\"\nloads = 1");
  }

  // The owner has most of the idle memory, on the subject's server or on another.
  void add_owner_fill() {
    scenario_.kind = "owner fill";
    append_cache_aside_source();
    lender_size_factor_ = 2;
    append_tenant("owner", draw_one_of({"0", "1"}), 4 * size_bytes_, size_bytes_ / 2);
    const uint64_t key_count = count_items(4 * size_bytes_) * 7 / 10;
    append_source(key_count, 1,
                  fmt::format("on_miss = \"nothing\"\nphase.second = {{ loads = 1, rate = {} }}",
                              draw_one_of<uint64_t>({1, 4}) * key_count / 4));
    if (scenario_.options.faults.empty()) scenario_.lossless_tenants.emplace_back("owner");
  }

  Random random_;
  const ItemSize item_;
  const uint64_t size_bytes_;      // Of the subject.
  const double bytes_per_second_;  // Of the subject's requests.
  const uint32_t lender_count_;
  uint64_t lender_size_factor_ = 12;  // All lenders' memory, in sizes of the subject.
  WaitScenario scenario_;
};

}  // namespace

WaitScenario generate_wait_scenario(uint64_t seed) { return ScenarioGenerator(seed).generate_scenario(); }

std::string format_run_options(const SimulationOptions& options) {
  std::string text = fmt::format("--seed {} --cpu-slowdown {} --timeout {}s", options.seed,
                                 options.cpu.slowdown, options.timeout / 1s);
  for (const Fault& fault : options.faults) {
    text += fmt::format(" --{} {} {}ms {}ms", fault.kind == Fault::Kind::kStop ? "stop" : "drain",
                        fault.server, fault.start / 1ms, fault.duration / 1ms);
  }
  return text;
}

}  // namespace memtide::sim
