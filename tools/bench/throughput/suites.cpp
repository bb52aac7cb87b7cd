#include "tools/bench/throughput/suites.h"

#include <algorithm>

#include "base/units.h"

namespace memtide::bench {
namespace {

constexpr double kZipfAlpha = 0.99;
constexpr double kHotAlpha = 1.5;  // Ten keys take three quarters of the requests.
constexpr uint32_t kPipelineDepth = 16;
constexpr uint32_t kLenderCount = 8;
constexpr uint32_t kLocalKeyCount = 2000;

const LoadShape kSingleGet;
const LoadShape kMultiGet32{.depth = 32, .is_multi_get = true};
const LoadShape kHalfSets{.protocol = Protocol::kMeta, .depth = kPipelineDepth, .set_share = 0.5};

LoadShape copy_with_alpha(LoadShape shape, double alpha) {
  shape.alpha = alpha;
  return shape;
}

LoadShape copy_with_rate(LoadShape shape, double keys_per_second) {
  shape.keys_per_second = keys_per_second;
  return shape;
}

// Returns as many keys as have `total_bytes` of key and value.
Dataset make_dataset(uint64_t total_bytes, uint32_t value_bytes) {
  return {static_cast<uint32_t>(total_bytes / (kDatasetKeyBytes + value_bytes)), value_bytes};
}

LoadShape make_new_key_sets(uint32_t depth) {
  return {
      .steps = {{Verb::kSet}}, .depth = depth, .connection_count = 16, .is_prefill = true, .adds_keys = true};
}

// Unpipelined gets of local items, while `background` runs.
Case make_local_get_case(std::string name, std::optional<LoadShape> background) {
  return {.name = std::move(name),
          .shape = copy_with_rate(kSingleGet, 20'000),
          .local_key_count = kLocalKeyCount,
          .background = std::move(background)};
}

Setup make_borrower_setup(Setup setup, uint32_t lender_count, uint32_t value_bytes) {
  setup.memory_bytes = 256 * kMiB;
  setup.dataset = make_dataset(value_bytes < kKiB ? 445 * kMiB : 480 * kMiB, value_bytes);
  setup.lender_count = lender_count;
  setup.has_roofline = false;
  return setup;
}

void add_core_setups(const Setup& base, std::vector<Setup>& setups) {
  const auto add_setup = [&](Setup setup, const std::vector<Case>& cases) {
    for (const Case& entry : cases) {
      setup.cases.push_back({entry.name + ", uniform", entry.shape});
      setup.cases.push_back({entry.name + ", Zipf", copy_with_alpha(entry.shape, kZipfAlpha)});
    }
    setups.push_back(std::move(setup));
  };
  add_setup(base, {{"unpipelined get", kSingleGet},
                   {"multi-get of 16", {.depth = 16, .is_multi_get = true}},
                   {"multi-get of 32", kMultiGet32},
                   {"16 pipelined mg", {.protocol = Protocol::kMeta, .depth = kPipelineDepth}}});
  Setup evicting = base;
  evicting.memory_bytes = 256 * kMiB;
  evicting.dataset.key_count = 6'000'000;
  add_setup(evicting, {{"16 pipelined mg/ms, half evicting", kHalfSets},
                       {"16 pipelined get/set, half evicting", {.depth = kPipelineDepth, .set_share = 0.5}}});
}

std::vector<Step> make_counter_steps(Verb verb) {
  std::vector<Step> steps(kPipelineDepth, {verb});
  steps.front() = {Verb::kSet, Payload::kCounter};
  steps.back() = {Verb::kSet};
  return steps;
}

void add_command_setups(const Setup& base, std::vector<Setup>& setups) {
  const std::vector<std::pair<const char*, std::vector<Step>>> sequences = {
      {"get", {{Verb::kGet}}},
      {"gets", {{Verb::kGets}}},
      {"gat", {{Verb::kGetAndTouch}}},
      {"touch", {{Verb::kTouch}}},
      {"set", {{Verb::kSet}}},
      {"replace", {{Verb::kReplace}}},
      {"delete, add", {{Verb::kDelete}, {Verb::kAdd}}},
      {"gets, cas", {{Verb::kGets}, {Verb::kCas}}},
      {"set, append, get", {{Verb::kSet, Payload::kHead}, {Verb::kAppend, Payload::kTail}, {Verb::kGet}}},
      {"set, prepend, get", {{Verb::kSet, Payload::kTail}, {Verb::kPrepend, Payload::kHead}, {Verb::kGet}}},
      {"14 incr, 2 set", make_counter_steps(Verb::kIncrement)},
      {"14 decr, 2 set", make_counter_steps(Verb::kDecrement)}};
  Setup setup = base;
  setup.has_roofline = false;
  for (const auto& [name, protocol] :
       {std::pair("text", Protocol::kText), {"meta", Protocol::kMeta}, {"binary", Protocol::kBinary}}) {
    for (const auto& [sequence_name, steps] : sequences) {
      setup.cases.push_back({fmt::format("{}: {}", name, sequence_name), {protocol, steps, kPipelineDepth}});
    }
  }
  setups.push_back(std::move(setup));
}

void add_value_setups(const Setup& base, std::vector<Setup>& setups) {
  for (const uint32_t value_bytes : {10, 100, 1'000, 10'000, 100'000, 1'000'000}) {
    Setup& setup = setups.emplace_back(base);
    setup.dataset = make_dataset(
        std::min(400 * kMiB, uint64_t{base.dataset.key_count} * (kDatasetKeyBytes + value_bytes)),
        value_bytes);
    const uint32_t depth = std::clamp(200'000 / value_bytes, 1U, kPipelineDepth);
    setup.cases = {
        {fmt::format("{} B, {} pipelined mg", value_bytes, depth), {Protocol::kMeta, {{Verb::kGet}}, depth}},
        {fmt::format("{} B, {} pipelined ms", value_bytes, depth), {Protocol::kMeta, {{Verb::kSet}}, depth}}};
  }
}

void add_connection_setups(const Setup& base, std::vector<Setup>& setups) {
  Setup& setup = setups.emplace_back(base);
  for (const uint32_t count : {10, 100, 1'000, 10'000}) {
    setup.cases.push_back(
        {fmt::format("{} connections, unpipelined get", count), {.connection_count = count}});
    setup.cases.push_back({fmt::format("{} connections, multi-get of 32", count),
                           {.depth = 32, .is_multi_get = true, .connection_count = count}});
  }
}

void add_thread_setups(const Setup& base, std::vector<Setup>& setups) {
  for (const uint32_t count : {1, 2, 4, 8}) {
    Setup& setup = setups.emplace_back(base);
    setup.server_threads = count;
    setup.cases = {
        {fmt::format("{} threads, multi-get of 32, uniform", count), kMultiGet32},
        {fmt::format("{} threads, multi-get of 32, hot keys", count),
         copy_with_alpha(kMultiGet32, kHotAlpha)},
        {fmt::format("{} threads, mg/ms, uniform", count), kHalfSets},
        {fmt::format("{} threads, mg/ms, hot keys", count), copy_with_alpha(kHalfSets, kHotAlpha)}};
  }
}

void add_memory_setups(const Setup& base, std::vector<Setup>& setups) {
  for (const uint32_t value_bytes : {50, 200, 1000}) {
    Setup& setup = setups.emplace_back(base);
    setup.dataset = make_dataset(base.memory_bytes * 3 / 2, value_bytes);
    setup.has_roofline = false;
    setup.cases = {{fmt::format("{} B values, full", value_bytes), kMultiGet32}};
  }
}

void add_latency_setups(const Setup& base, std::vector<Setup>& setups) {
  const LoadShape shape = copy_with_alpha(kSingleGet, kZipfAlpha);
  setups.emplace_back(base).cases = {{"get at 20k/s", copy_with_rate(shape, 20'000)},
                                     {"get at 30% of memcached's maximum", shape, 0.3},
                                     {"get at 70% of memcached's maximum", shape, 0.7},
                                     {"10% sets at 20k/s", copy_with_rate({.set_share = 0.1}, 20'000)}};

  Setup& growing = setups.emplace_back(base);
  growing.dataset.key_count = 200'000;
  growing.restarts_servers = true;
  growing.cases = {
      make_local_get_case("get while the index grows", copy_with_rate(make_new_key_sets(32), 500'000))};

  LoadShape cache_aside = copy_with_rate(kMultiGet32, 200'000);
  cache_aside.fills_misses = true;
  Setup& trading = setups.emplace_back(make_borrower_setup(base, 2, 200));
  trading.cases = {make_local_get_case("get during a recall and new trades", cache_aside)};
  trading.cases.front().has_recall = true;
}

void add_remote_setups(const Setup& base, std::vector<Setup>& setups) {
  const LoadShape remote_load = copy_with_rate(kMultiGet32, 200'000);
  for (const int latency : {0, 50, 500}) {
    Setup& setup = setups.emplace_back(make_borrower_setup(base, kLenderCount, 200));
    setup.injected_latency = std::chrono::microseconds(latency);
    setup.cases = {
        {fmt::format("+{} us, get at 5k/s", latency), copy_with_rate(kSingleGet, 5'000)},
        {fmt::format("+{} us, multi-get of 32 at 1k/s", latency), copy_with_rate(kMultiGet32, 32'000)},
        {fmt::format("+{} us, multi-get of 32, saturated", latency),
         {.depth = 32, .is_multi_get = true, .connection_count = 256}},
        make_local_get_case(fmt::format("+{} us, local get beside remote hits", latency), remote_load)};
  }
  setups.emplace_back(make_borrower_setup(base, kLenderCount, 32'000)).cases = {
      {"overflow: 32 KB mg/ms", {.protocol = Protocol::kMeta, .depth = 4, .set_share = 0.5}}};
  for (const uint32_t value_bytes : {1000, 32'000}) {
    Setup& setup = setups.emplace_back(make_borrower_setup(base, kLenderCount, value_bytes));
    setup.memory_bytes = kGiB;
    setup.dataset = make_dataset(kGiB, value_bytes);
    setup.lender_memory_factor = 5;
    setup.restarts_servers = true;
    setup.cases = {{fmt::format("overflow: new {} KB items", value_bytes / 1000),
                    make_new_key_sets(128'000 / value_bytes)}};
  }
  Setup& lending = setups.emplace_back(make_borrower_setup(base, 1, 200));
  lending.cases = {make_local_get_case("lender's own gets, borrower idle", std::nullopt),
                   make_local_get_case("lender's own gets, borrower at 200k keys/s", remote_load)};
  for (Case& entry : lending.cases) entry.targets_lender = true;
}

void add_size_setups(const Setup& base, std::vector<Setup>& setups) {
  for (const uint64_t size_bytes : {kGiB, 4 * kGiB, 16 * kGiB, 32 * kGiB}) {
    Setup& setup = setups.emplace_back(base);
    setup.memory_bytes = size_bytes;
    setup.dataset = make_dataset(size_bytes * 3 / 5, 200);
    setup.cases = {{format_size(size_bytes) + ", multi-get of 32", kMultiGet32},
                   {format_size(size_bytes) + ", 16 pipelined mg/ms", kHalfSets}};
  }
}

}  // namespace

std::vector<Setup> list_setups(uint32_t server_threads) {
  std::vector<Setup> setups;
  auto name = kSuiteNames.begin();
  for (const auto add_setups :
       {add_core_setups, add_command_setups, add_value_setups, add_connection_setups, add_thread_setups,
        add_memory_setups, add_latency_setups, add_remote_setups, add_size_setups}) {
    add_setups({.suite = *name++, .server_threads = server_threads}, setups);
  }
  return setups;
}

}  // namespace memtide::bench
