// Implements load_workload and parse_workload.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "base/system/file.h"
#include "config/config.h"
#include "config/table_reader.h"
#include "config/value_parsers.h"
#include "tools/workload/fingerprint.h"
#include "tools/workload/random.h"
#include "tools/workload/request_stream.h"
#include "tools/workload/source_reader.h"
#include "tools/workload/workload.h"
#include "tools/workload/workload_parsers.h"

namespace memtide::bench {
namespace {

constexpr uint64_t kMaxWorkloadBytes = 4 * kMiB;
constexpr size_t kMaxTenants = 20'000;
constexpr size_t kMaxPhases = 64;
constexpr size_t kMaxSources = 64;
constexpr uint32_t kMaxLinkedServers = 250;  // Their addresses are in one /24 network.
constexpr double kMaxTenantSeconds = 1e7;    // Bounds the memory of the time series.

class WorkloadReader {
 public:
  WorkloadReader(std::string_view text, const std::filesystem::path& path, const WorkloadOptions& options)
      : file_(text, path.string()),
        options_(options),
        source_reader_(file_, phase_names_, path.parent_path(), options) {
    workload_.name = path.stem().string();
  }

  Result<Workload> read_workload() {
    TableReader root(file_, file_.get_root(), "the top level",
                     {"description", "purpose", "seed", "servers", "racks", "page_size", "worker_threads",
                      "compression", "replicas", "injected_latency", "idle_age", "execution", "measure_from",
                      "database", "link", "pause", "phase", "tenant"});
    root.require_keys({"servers", "phase", "tenant"});
    root.read_value("description", workload_.description, parse_text);
    root.read_value("purpose", workload_.purpose, parse_text);
    root.read_value("seed", seed_, parse_number<uint64_t>);
    seed_ = options_.seed.value_or(seed_);
    root.read_value("servers", workload_.server_count, make_count_parser("1", "10000"));
    root.read_value("racks", workload_.rack_count, make_count_parser("2", "10000"));
    if (workload_.rack_count > workload_.server_count) root.report_error("racks", "racks exceeds servers");
    root.read_value("page_size", workload_.page_bytes, parse_page_size);
    root.read_value("compression", workload_.compresses_values, parse_compression);
    root.read_value("replicas", workload_.uses_replicas, parse_replicas);
    root.read_value("worker_threads", workload_.worker_threads, make_count_parser("1", "256"));
    root.read_value("injected_latency", workload_.injected_latency,
                    restrict_range(parse_duration, "0", "1s"));
    root.read_value("idle_age", workload_.idle_age, restrict_range(parse_duration, "100ms", "30d"));
    workload_.idle_age = to_duration(to_seconds(workload_.idle_age) * options_.slowdown);
    root.read_value("execution", workload_.is_concurrent,
                    make_choice_parser<bool>({"sequential", "concurrent"}));
    if (root.has_key("database")) read_database(root);
    if (root.has_key("link")) read_link(root);
    if (root.has_key("pause")) read_pauses(root);
    read_phases(root);
    for (const toml::table* table : root.get_tables("tenant")) {
      if (!file_.get_error()) read_group(*table);
    }
    check_servers_used(root);
    if (!file_.get_error() &&
        workload_.get_duration_seconds() * workload_.tenants.size() > kMaxTenantSeconds) {
      root.report_error("phase", "the duration times the tenant count exceeds {:.0f} tenant-seconds",
                        kMaxTenantSeconds);
    }
    if (const auto& error = file_.get_error()) return tl::unexpected(*error);
    workload_.fingerprint = compute_fingerprint(workload_, source_reader_.get_traces());
    return std::move(workload_);
  }

 private:
  void read_database(TableReader& root) {
    TableReader reader(file_, root.get_table("database"), "[database]", {"latency", "concurrency"});
    reader.require_keys({"latency", "concurrency"});
    Database& database = workload_.database.emplace();
    reader.read_value("latency", database.latency, restrict_range(parse_duration, "1us", "1s"));
    reader.read_value("concurrency", database.concurrency, make_count_parser("1", "1000000"));
    database.latency = to_duration(to_seconds(database.latency) * options_.slowdown);
  }

  void read_link(TableReader& root) {
    TableReader reader(file_, root.get_table("link"), "[link]", {"round_trip", "jitter", "rate", "queue"});
    Link& link = workload_.link.emplace();
    reader.read_value("round_trip", link.round_trip, restrict_range(parse_duration, "0", "1s"));
    reader.read_value("jitter", link.mean_jitter, restrict_range(parse_duration, "0", "1s"));
    reader.read_value("rate", link.bytes_per_second, restrict_range(parse_rate, "1Mbit/s", "100Gbit/s"));
    reader.read_value("queue", link.max_queue_delay, restrict_range(parse_duration, "1ms", "10s"));
    link.bytes_per_second =
        static_cast<uint64_t>(static_cast<double>(link.bytes_per_second) / options_.slowdown);
    if (workload_.server_count > kMaxLinkedServers) {
      root.report_error("link", "a workload with a link has at most {} servers, but servers is {}",
                        kMaxLinkedServers, workload_.server_count);
    }
  }

  void read_pauses(TableReader& root) {
    TableReader reader(file_, root.get_table("pause"), "[pause]", {"servers", "share", "duration"});
    reader.require_keys({"servers", "share", "duration"});
    HostPauses& pauses = workload_.pauses.emplace();
    pauses.server_indexes = list_servers(reader, kMaxTenants);
    if (pauses.server_indexes.empty()) reader.report_error("servers", "servers lists no server");
    reader.read_value("share", pauses.time_share, make_real_parser("0.001", "0.9"));
    reader.read_value("duration", pauses.mean_duration, restrict_range(parse_duration, "1ms", "10s"));
  }

  void read_phases(TableReader& root) {
    double seconds = 0;
    for (const toml::table* table : root.get_tables("phase")) {
      TableReader reader(file_, *table, "[[phase]]", {"name", "duration"});
      reader.require_keys({"name", "duration"});
      Phase phase{.start_seconds = seconds};
      Duration duration{};
      reader.read_value("name", phase.name, parse_phase_name);
      reader.read_value("duration", duration, restrict_range(parse_duration, "10ms", "1d"));
      if (std::ranges::count(workload_.phases, phase.name, &Phase::name) != 0) {
        reader.report_error("name", R"(duplicate phase name "{}")", phase.name);
      }
      phase.end_seconds = seconds += to_seconds(duration) * options_.slowdown;
      workload_.phases.push_back(phase);
      if (workload_.phases.size() > kMaxPhases) break;
    }
    if (workload_.phases.empty() || workload_.phases.size() > kMaxPhases) {
      root.report_error("phase", "a workload has 1 to {} [[phase]] tables", kMaxPhases);
    }
    for (const Phase& phase : workload_.phases) phase_names_.emplace_back(phase.name);
    size_t first_measured = 0;
    root.read_value("measure_from", first_measured, [this](const std::string& text) {
      return parse_phase_name(text).and_then(make_choice_parser<size_t>(phase_names_));
    });
    for (size_t index = 0; index < first_measured; ++index) workload_.phases[index].is_measured = false;
  }

  void read_group(const toml::table& table) {
    TableReader reader(
        file_, table, "[[tenant]]",
        add_source_keys({"name", "count", "servers", "size", "floor", "weight", "role", "prefill",
                         "connections", "key_size", "rate_spread", "key_spread", "source"}));
    reader.require_keys({"name", "size"});
    Tenant tenant{.prefill_share = 0.9};
    reader.read_value("name", tenant.group, parse_identifier);
    reader.read_value("weight", tenant.weight, make_real_parser("0.001", "1000"));
    reader.read_value("prefill", tenant.prefill_share, make_real_parser("0", "4"));
    reader.read_value("connections", tenant.connection_count, make_count_parser("1", "256"));
    read_memory(reader, tenant);
    reader.read_value("key_size", tenant.key_bytes, make_size_parser(kMinKeyBytes, kMaxKeyBytes));
    const std::vector<const toml::table*> source_tables = reader.get_tables("source");
    if (source_tables.empty() || has_source_key(reader)) source_reader_.add_source(reader, tenant);
    if (source_tables.size() > kMaxSources)
      reader.report_error("source", "the limit is {} sources", kMaxSources);
    for (const toml::table* source_table : source_tables) {
      TableReader source(file_, *source_table, "[[tenant.source]]", add_source_keys({}));
      source_reader_.add_source(source, tenant);
    }
    if (file_.get_error()) return;
    reader.read_value("role", tenant.role, make_choice_parser<Role>({"surging", "donor", "other"}));
    expand_group(reader, tenant);
  }

  void read_memory(TableReader& reader, Tenant& tenant) const {
    const uint32_t page_bytes = workload_.page_bytes;
    const std::string min_size = fmt::format("{}KiB", kMinTenantPages * page_bytes / kKiB);
    reader.read_value("size", tenant.size_bytes, restrict_range(parse_size, min_size, "1024GiB"));
    tenant.floor_bytes = tenant.size_bytes / 2;
    reader.read_value("floor", tenant.floor_bytes, parse_size);
    if (tenant.floor_bytes > tenant.size_bytes) reader.report_error("floor", "floor exceeds size");
    tenant.size_bytes -= tenant.size_bytes % page_bytes;
    tenant.floor_bytes -= tenant.floor_bytes % page_bytes;
  }

  void expand_group(TableReader& reader, const Tenant& prototype) {
    uint32_t count = 1;
    double rate_spread = 1;
    double key_spread = 1;
    reader.read_value("count", count, make_count_parser("1", std::to_string(kMaxTenants)));
    reader.read_value("rate_spread", rate_spread, make_real_parser("1", "1000"));
    reader.read_value("key_spread", key_spread, make_real_parser("1", "1000"));
    const std::vector<uint32_t> servers = read_servers(reader, count);
    if (workload_.tenants.size() + count > kMaxTenants) {
      reader.report_error("count", "the limit is {} tenants", kMaxTenants);
    }
    for (uint32_t index = 0; index < count && !file_.get_error(); ++index) {
      Tenant tenant = prototype;
      tenant.name = count == 1 ? tenant.group : fmt::format("{}-{}", tenant.group, index);
      tenant.server_index = servers[index % servers.size()];
      tenant.seed = hash_bytes(tenant.name, seed_);
      if (!tenant_names_.insert(tenant.name).second) {
        reader.report_error("name", R"(duplicate tenant name "{}")", tenant.name);
      }
      RandomEngine engine(~tenant.seed);
      const double rate_factor = sample_spread(engine, rate_spread);
      scale_traffic(tenant, rate_factor, sample_spread(engine, key_spread));
      if (const Result<> assigned = assign_key_ranges(workload_.phases, tenant); !assigned) {
        reader.report_error("name", "{}", assigned.error());
      }
      workload_.tenants.push_back(std::move(tenant));
    }
  }

  // Returns the first `count` of the servers that the key `servers` lists.
  std::vector<uint32_t> list_servers(TableReader& reader, uint32_t count) const {
    std::vector<std::pair<uint32_t, uint32_t>> ranges;
    reader.read_list("servers", ranges, [this](const std::string& text) {
      return parse_server_range(text, workload_.server_count);
    });
    std::vector<uint32_t> servers;
    for (const auto& [first, last] : ranges) {
      for (uint32_t server = first; server <= last && servers.size() < count; ++server)
        servers.push_back(server);
    }
    return servers;
  }

  // Returns up to `count` servers. Without a `servers` key, groups get all servers round-robin.
  std::vector<uint32_t> read_servers(TableReader& reader, uint32_t count) {
    std::vector<uint32_t> servers = list_servers(reader, count);
    if (!servers.empty()) return servers;
    while (servers.size() < count) servers.push_back(next_server_++ % workload_.server_count);
    return servers;
  }

  void scale_traffic(Tenant& tenant, double rate_factor, double key_factor) const {
    for (Source& source : tenant.sources) {
      for (Traffic& traffic : source.traffic) {
        traffic.requests_per_second *= rate_factor / options_.slowdown;
        traffic.drift_keys_per_second *= key_factor / options_.slowdown;
        traffic.read_delay_seconds *= options_.slowdown;
        traffic.key_count =
            static_cast<uint32_t>(std::clamp(traffic.key_count * key_factor, 1.0, kMaxKeysPerTenant));
      }
    }
  }

  void check_servers_used(TableReader& root) const {
    std::vector<bool> is_used(workload_.server_count);
    for (const Tenant& tenant : workload_.tenants) is_used[tenant.server_index] = true;
    if (const auto unused = std::ranges::find(is_used, false); unused != is_used.end()) {
      root.report_error("servers", "server {} has no tenant", unused - is_used.begin());
    }
  }

  TomlFile file_;
  const WorkloadOptions& options_;
  Workload workload_;
  uint64_t seed_ = 1;
  uint32_t next_server_ = 0;
  std::vector<std::string_view> phase_names_;
  std::set<std::string> tenant_names_;
  SourceReader source_reader_;
};

}  // namespace

Result<Workload> parse_workload(std::string_view text, const std::filesystem::path& path,
                                const WorkloadOptions& options) {
  return WorkloadReader(text, path, options).read_workload();
}

Result<Workload> load_workload(const std::filesystem::path& path, const WorkloadOptions& options) {
  return read_file(path, kMaxWorkloadBytes).and_then([&](const std::string& text) {
    return parse_workload(text, path, options);
  });
}

}  // namespace memtide::bench
