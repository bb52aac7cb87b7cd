// memtide-bench density: the items of a corpus that memtide and memcached hold for each GiB of memory.
#include <algorithm>
#include <bit>
#include <memory>

#include "base/text_table.h"
#include "base/units.h"
#include "tools/bench/commands.h"
#include "tools/bench/load/load_generator.h"
#include "tools/bench/systems/deployment.h"
#include "tools/bench/systems/probes.h"
#include "tools/bench/systems/server_group.h"

namespace memtide::bench {
namespace {

// A tenant that holds more of the corpus may have unused memory, so it is measured again at half of its size.
constexpr double kMaxHeldShare = 0.95;
constexpr uint64_t kMinTenantBytes = kMiB;
constexpr uint64_t kMinPageCount = 256;
constexpr double kMaxRequestsPerSecond = 40'000;
constexpr double kMaxBytesPerSecond = 40 * kMiB;
// The corpus is stored several times, so that the last pass finds a trained dictionary.
constexpr int kFillPassCount = 3;
constexpr double kMinPassSeconds = 2;
// With this much data, memcached's partly filled slab pages cost it only a few percent.
constexpr uint64_t kMemcachedDataBytes = 512 * kMiB;

struct Arguments {
  std::vector<std::filesystem::path> paths;
  std::filesystem::path executable;
  std::filesystem::path output_directory = kDefaultOutputDirectory;

  std::filesystem::path get_log_directory() const { return output_directory / "density-logs"; }
};

struct Density {
  double item_count = 0;
  uint64_t private_bytes = 0;
  uint64_t pool_bytes = 0;  // memtide's tenant, or what memcached has added to its empty process.
  uint64_t wrong_values = 0;

  double get_items_per_gib(uint64_t bytes) const { return item_count * kGiB / static_cast<double>(bytes); }
};

// Has a phase that stores the corpus in order, and one that reads it without filling the misses.
Result<Workload> make_density_workload(const std::filesystem::path& path) {
  return parse_workload(R"(servers = 1
phase = [{ name = "fill", duration = "1s" }, { name = "read", duration = "1s" }]
[[tenant]]
name = "density"
size = "4MiB"
prefill = 0
corpus = "corpus"
on_miss = "nothing"
keys = 1
pattern = "loop"
rate = 1
phase.fill.loads = 1)",
                        path, {.corpus_path = path});
}

void schedule_load(Workload& workload, uint32_t key_count, double requests_per_second, double fill_seconds,
                   double read_seconds) {
  workload.phases[1].start_seconds = workload.phases[0].end_seconds = fill_seconds;
  workload.phases[1].end_seconds = fill_seconds + read_seconds;
  for (Traffic& traffic : workload.tenants[0].sources[0].traffic) {
    traffic.key_count = key_count;
    traffic.requests_per_second = requests_per_second;
  }
}

// The item count is the keys times the byte hit ratio, so that keeping the small items gains nothing.
Result<Density> measure_density(const Workload& workload, const ServerGroup& servers,
                                const std::vector<HostPort>& addresses) {
  const auto generator = LoadGenerator::start(workload, addresses, {.timeout = std::chrono::minutes(1)});
  if (!generator) return tl::unexpected(generator.error());
  const SystemResult result = (*generator)->run_phases(Clock::now());
  if (!result.first_error.empty()) return tl::unexpected(result.first_error);
  const Counters& reads = result.tenants[0].phases.back();
  const double hit_ratio =
      static_cast<double>(reads.hit_bytes) / std::max<uint64_t>(reads.hit_bytes + reads.missed_bytes, 1);
  return Density{.item_count = hit_ratio * workload.tenants[0].sources[0].traffic[0].key_count,
                 .private_bytes = measure_processes(servers.list_pids()).private_bytes,
                 .pool_bytes = workload.tenants[0].size_bytes,
                 .wrong_values = reads.get_wrong_values()};
}

Result<Density> measure_memtide(Workload workload, const Arguments& arguments) {
  Tenant& tenant = workload.tenants[0];
  const auto record_count = static_cast<uint32_t>(tenant.sources[0].corpus->size());
  const double corpus_bytes = record_count * get_mean_value_bytes(tenant.sources[0]);
  const double pass_seconds =
      std::max({kMinPassSeconds, record_count / kMaxRequestsPerSecond, corpus_bytes / kMaxBytesPerSecond});
  schedule_load(workload, record_count, record_count / pass_seconds, kFillPassCount * pass_seconds,
                pass_seconds);
  for (auto size_bytes = static_cast<uint64_t>(0.75 * corpus_bytes);; size_bytes /= 2) {
    workload.page_bytes =
        std::clamp<uint64_t>(std::bit_floor(size_bytes / kMinPageCount), kMinPageBytes, kMiB);
    tenant.size_bytes = tenant.floor_bytes =
        std::max(size_bytes - (size_bytes % workload.page_bytes), kMinTenantBytes);
    fmt::print(stderr, "Measuring memtide with {}\n", format_size(tenant.size_bytes));
    ServerGroup servers(arguments.get_log_directory());
    Result<Density> density =
        servers.start_memtide(arguments.executable, make_server_configs(workload, TradingMode::kOff))
            .and_then([&](const std::vector<Config>& configs) {
              return measure_density(workload, servers, make_deployment(workload, configs).tenant_addresses);
            });
    if (!density || density->wrong_values > 0 || density->item_count <= kMaxHeldShare * record_count ||
        tenant.size_bytes == kMinTenantBytes)
      return density;
  }
}

// memcached does not compress, so it gets generated values of the corpus's sizes, and memory for all of them.
Result<Density> measure_memcached(Workload workload, const Arguments& arguments) {
  fmt::print(stderr, "Measuring memcached\n");
  Tenant& tenant = workload.tenants[0];
  Source& source = tenant.sources[0];
  std::vector<uint32_t> value_sizes = *source.value_sizes;
  for (uint32_t& size : value_sizes) size = std::max(size, kMinValueBytes);
  source.value_sizes = std::make_shared<std::vector<uint32_t>>(std::move(value_sizes));
  source.corpus = nullptr;
  const double item_bytes = get_mean_value_bytes(source) + tenant.key_bytes + kItemOverheadBytes;
  const auto key_count = static_cast<uint32_t>(kMemcachedDataBytes / item_bytes);
  // The prefill stores exactly these keys.
  tenant.prefill_share = 1;
  tenant.size_bytes = 0;
  for (KeyId key = 0; key < key_count; ++key) tenant.size_bytes += get_item_bytes(tenant, key);
  schedule_load(workload, key_count, std::min(kMaxRequestsPerSecond, kMaxBytesPerSecond / item_bytes), 0,
                kMinPassSeconds);

  ServerGroup servers(arguments.get_log_directory());
  const auto addresses = servers.start_memcached(
      {{.memory_mib = 4 * kMemcachedDataBytes / kMiB, .max_value_bytes = get_max_value_bytes(tenant)}});
  if (!addresses) return tl::unexpected(addresses.error());
  const uint64_t empty_bytes = measure_processes(servers.list_pids()).private_bytes;
  Result<Density> density = measure_density(workload, servers, *addresses);
  if (density) density->pool_bytes = density->private_bytes - empty_bytes;
  return density;
}

TextRow format_density_row(const std::string& corpus_name, const char* system_name, const Density& density,
                           const Density& memcached) {
  TextRow row{corpus_name, system_name, format_count(density.item_count)};
  for (const auto bytes : {&Density::private_bytes, &Density::pool_bytes}) {
    const double items_per_gib = density.get_items_per_gib(density.*bytes);
    row.insert(row.end(),
               {format_size(density.*bytes), format_count(items_per_gib),
                fmt::format("{:.2f}", items_per_gib / memcached.get_items_per_gib(memcached.*bytes))});
  }
  row.push_back(std::to_string(density.wrong_values));
  return row;
}

Result<bool> run_density(const Arguments& arguments) {
  std::vector<TextRow> rows{{"corpus", "system", "items", "RSS", "items/GiB", "vs memcached", "pool",
                             "items/GiB", "vs memcached", "wrong values"}};
  uint64_t wrong_values = 0;
  for (const std::filesystem::path& path : arguments.paths) {
    const Result<Workload> workload = make_density_workload(path);
    if (!workload) return tl::unexpected(workload.error());
    const Result<Density> memcached = measure_memcached(*workload, arguments);
    if (!memcached) return make_error("memcached: {}", memcached.error());
    const Result<Density> memtide = measure_memtide(*workload, arguments);
    if (!memtide) return make_error("memtide: {}", memtide.error());
    rows.push_back(format_density_row(path.filename(), "memcached", *memcached, *memcached));
    rows.push_back(format_density_row(path.filename(), "memtide", *memtide, *memcached));
    wrong_values += memcached->wrong_values + memtide->wrong_values;
  }
  fmt::print("\n{}", format_text_table(rows, 2));
  return wrong_values == 0;
}

}  // namespace

void add_density_command(CLI::App& app, CommandTable& commands) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("density", "Measure the items for each GiB of RSS on real values, beside memcached");
  command->add_option("corpus", arguments->paths, "Files of length-prefixed records")
      ->required()
      ->check(CLI::ExistingFile);
  command->add_option("--memtide", arguments->executable, "The memtide program [beside this one]");
  command->add_option("--output-directory", arguments->output_directory, "For logs")
      ->default_str(kDefaultOutputDirectory);
  commands[command] = [arguments] { return run_density(*arguments); };
}

}  // namespace memtide::bench
