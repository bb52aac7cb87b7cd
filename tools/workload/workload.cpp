#include "tools/workload/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/math/special_functions/erf.hpp>
#include <numbers>
#include <numeric>
#include <set>

#include "base/file.h"
#include "base/hash.h"
#include "config/table_reader.h"
#include "config/value_parsers.h"
#include "tools/workload/fingerprint.h"
#include "tools/workload/random.h"
#include "tools/workload/workload_parsers.h"

namespace memtide::bench {
namespace {

constexpr uint64_t kMaxWorkloadBytes = 4 * kMiB;
constexpr size_t kMaxTenants = 20'000;
constexpr size_t kMaxPhases = 64;
constexpr double kMaxKeysPerTenant = 2e9;  // Leaves half of KeyId's range for the variance of arrivals.
constexpr double kMaxTenantSeconds = 1e7;  // Bounds the memory of the time series.
constexpr size_t kSizeQuantileCount = 1024;

std::vector<std::string_view> add_traffic_keys(std::vector<std::string_view> keys) {
  keys.insert(keys.end(), {"rate", "pattern", "keys", "working_set", "key_set", "alpha", "drift", "scans",
                           "writes", "deletes", "batch_size"});
  return keys;
}

// Returns evenly spaced quantiles of a log-normal distribution around each median.
std::vector<uint32_t> make_value_sizes(const std::vector<uint64_t>& medians, double sigma) {
  const size_t quantile_count = sigma > 0 ? std::max<size_t>(1, kSizeQuantileCount / medians.size()) : 1;
  std::vector<uint32_t> sizes;
  for (size_t index = 0; index < quantile_count; ++index) {
    const double deviate = std::numbers::sqrt2 * boost::math::erf_inv((2.0 * index + 1) / quantile_count - 1);
    for (const uint64_t median : medians) {
      const double size = std::round(static_cast<double>(median) * std::exp(sigma * deviate));
      sizes.push_back(static_cast<uint32_t>(std::clamp<double>(size, kMinValueBytes, kMaxValueBytes)));
    }
  }
  return sizes;
}

// Returns a log-uniform factor between 1 / spread and spread.
double sample_spread(RandomEngine& engine, double spread) {
  return std::pow(spread, 2 * sample_uniform(engine) - 1);
}

class WorkloadReader {
 public:
  WorkloadReader(std::string_view text, const std::filesystem::path& path, const WorkloadOptions& options)
      : file_(text, path.string()), directory_(path.parent_path()), options_(options) {
    workload_.name = path.stem().string();
  }

  Result<Workload> read_workload() {
    TableReader root(file_, file_.get_root(), "the top level",
                     {"description", "purpose", "seed", "servers", "page_size", "worker_threads",
                      "injected_latency", "execution", "measure_from", "phase", "tenant"});
    root.require_keys({"servers", "phase", "tenant"});
    root.read_value("description", workload_.description, parse_text);
    root.read_value("purpose", workload_.purpose, parse_text);
    root.read_value("seed", seed_, parse_number<uint64_t>);
    seed_ = options_.seed.value_or(seed_);
    root.read_value("servers", workload_.server_count, make_count_parser("1", "10000"));
    root.read_value("page_size", workload_.page_bytes, parse_page_size);
    root.read_value("worker_threads", workload_.worker_threads, make_count_parser("1", "256"));
    root.read_value("injected_latency", workload_.injected_latency,
                    restrict_range(parse_duration, "0", "1s"));
    root.read_value("execution", workload_.is_concurrent,
                    make_choice_parser<bool>({"sequential", "concurrent"}));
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
    workload_.fingerprint = compute_fingerprint(workload_, traces_);
    return std::move(workload_);
  }

 private:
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
    TableReader reader(file_, table, "[[tenant]]",
                       add_traffic_keys({"name", "count", "servers", "size", "floor", "weight", "role",
                                         "prefill", "connections", "key_size", "value_size", "value_sigma",
                                         "ttl", "trace", "rate_spread", "key_spread", "phase"}));
    reader.require_keys({"name", "size", "rate"});
    Tenant tenant{.prefill_share = 0.9};
    reader.read_value("name", tenant.group, parse_identifier);
    reader.read_value("weight", tenant.weight, make_real_parser("0.001", "1000"));
    reader.read_value("prefill", tenant.prefill_share, make_real_parser("0", "4"));
    reader.read_value("connections", tenant.connection_count, make_count_parser("1", "256"));
    read_memory(reader, tenant);
    read_items(reader, tenant);
    if (file_.get_error()) return;

    const Traffic base =
        read_traffic(reader, {.pattern = tenant.trace ? Pattern::kTrace : Pattern::kZipf}, tenant);
    TableReader overrides(file_, reader.get_table("phase"), "[tenant.phase]", phase_names_);
    for (const std::string_view name : phase_names_) {
      if (overrides.has_key(name) && tenant.role != Role::kSurging) {
        tenant.role = Role::kSurging;
        tenant.surge_phase = static_cast<uint32_t>(tenant.traffic.size());
      }
      if (overrides.has_key(name)) tenant.last_surge_phase = static_cast<uint32_t>(tenant.traffic.size());
      TableReader phase_reader(file_, overrides.get_table(name), fmt::format("[tenant.phase.{}]", name),
                               add_traffic_keys({}));
      tenant.traffic.push_back(read_traffic(phase_reader, base, tenant));
    }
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

  void read_items(TableReader& reader, Tenant& tenant) {
    reader.read_value("key_size", tenant.key_bytes, make_size_parser(kMinKeyBytes, kMaxKeyBytes));
    std::vector<uint64_t> medians;
    double sigma = 0;
    reader.read_list("value_size", medians, make_size_parser(kMinValueBytes, kMaxValueBytes));
    reader.read_value("value_sigma", sigma, make_real_parser("0", "4"));
    if (medians.empty()) medians = {kKiB};
    tenant.value_sizes = std::make_shared<std::vector<uint32_t>>(make_value_sizes(medians, sigma));
    Duration ttl{};
    reader.read_value("ttl", ttl, restrict_range(parse_duration, "1s", "1d"));
    tenant.ttl_seconds = static_cast<uint32_t>(std::ceil(to_seconds(ttl) * options_.slowdown));
    reader.read_value("trace", tenant.trace, [this](const std::string& text) { return find_trace(text); });
  }

  Result<std::shared_ptr<const Trace>> find_trace(const std::string& name) {
    std::filesystem::path path = options_.trace_path;
    if (path.empty())
      path = (options_.trace_directory.empty() ? directory_ : options_.trace_directory) / name;
    std::shared_ptr<const Trace>& trace = traces_[path];
    if (trace) return trace;
    if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) {
      return make_error("{} is not a file; pass --trace or --trace-directory", path.string());
    }
    return load_trace(path).map(
        [&](Trace loaded) { return trace = std::make_shared<Trace>(std::move(loaded)); });
  }

  static Traffic read_traffic(TableReader& reader, Traffic traffic, const Tenant& tenant) {
    reader.read_value("rate", traffic.requests_per_second, make_real_parser("0", "1e8"));
    reader.read_value("pattern", traffic.pattern,
                      make_choice_parser<Pattern>({"zipf", "loop", "scan", "trace"}));
    reader.read_value("key_set", traffic.key_set, parse_identifier);
    reader.read_value("keys", traffic.key_count, make_count_parser("1", "1000000000"));
    reader.read_value("working_set", traffic.key_count, [&](const std::string& text) {
      const std::vector<uint32_t>& sizes = *tenant.value_sizes;
      const double mean_item_bytes =
          std::reduce(sizes.begin(), sizes.end(), 0.0) / sizes.size() + tenant.key_bytes + kItemOverheadBytes;
      return parse_size(text).map([&](uint64_t bytes) {
        return static_cast<uint32_t>(std::clamp(bytes / mean_item_bytes, 1.0, kMaxKeysPerTenant));
      });
    });
    reader.read_value("alpha", traffic.alpha, make_real_parser("0", "4"));
    reader.read_value("drift", traffic.drift_keys_per_second, make_real_parser("0", "1e7"));
    reader.read_value("scans", traffic.scan_share, make_real_parser("0", "1"));
    reader.read_value("writes", traffic.write_share, make_real_parser("0", "1"));
    reader.read_value("deletes", traffic.delete_share, make_real_parser("0", "1"));
    reader.read_value("batch_size", traffic.batch_size, make_count_parser("1", "1000"));

    if (reader.has_key("keys") && reader.has_key("working_set")) {
      reader.report_error("keys", "give keys or working_set, not both");
    } else if (traffic.uses_key_set() && traffic.key_count == 0) {
      reader.report_error("pattern", "the patterns zipf and loop require keys or working_set");
    } else if (traffic.pattern == Pattern::kTrace && !tenant.trace) {
      reader.report_error("pattern", "the pattern trace requires the tenant's trace key");
    } else if (traffic.write_share + traffic.delete_share > 1) {
      reader.report_error("writes", "the sum of writes and deletes exceeds 1");
    }
    return traffic;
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
      if (scale_traffic(tenant, rate_factor, sample_spread(engine, key_spread)) > kMaxKeysPerTenant) {
        reader.report_error("name", "the tenant could use more than {} keys", kMaxKeysPerTenant);
      }
      workload_.tenants.push_back(std::move(tenant));
    }
  }

  // Returns up to `count` servers. Without a `servers` key, groups get all servers round-robin.
  std::vector<uint32_t> read_servers(TableReader& reader, uint32_t count) {
    std::vector<std::pair<uint32_t, uint32_t>> ranges;
    reader.read_list("servers", ranges, [this](const std::string& text) {
      return parse_server_range(text, workload_.server_count);
    });
    std::vector<uint32_t> servers;
    for (const auto& [first, last] : ranges) {
      for (uint32_t server = first; server <= last && servers.size() < count; ++server)
        servers.push_back(server);
    }
    while (ranges.empty() && servers.size() < count)
      servers.push_back(next_server_++ % workload_.server_count);
    return servers;
  }

  // Returns an upper estimate of the KeyIds that the tenant needs.
  double scale_traffic(Tenant& tenant, double rate_factor, double key_factor) const {
    const uint32_t min_item_bytes =
        tenant.key_bytes + std::ranges::min(*tenant.value_sizes) + kItemOverheadBytes;
    double key_total = tenant.prefill_share * static_cast<double>(tenant.size_bytes) / min_item_bytes;
    for (size_t index = 0; index < tenant.traffic.size(); ++index) {
      Traffic& traffic = tenant.traffic[index];
      traffic.requests_per_second *= rate_factor / options_.slowdown;
      traffic.drift_keys_per_second *= key_factor / options_.slowdown;
      traffic.key_count =
          static_cast<uint32_t>(std::clamp(traffic.key_count * key_factor, 1.0, kMaxKeysPerTenant));
      const double scan_share = traffic.pattern == Pattern::kScan ? 1 : traffic.scan_share;
      const Phase& phase = workload_.phases[index];
      key_total +=
          traffic.key_count + (phase.end_seconds - phase.start_seconds) *
                                  (traffic.drift_keys_per_second + traffic.requests_per_second * scan_share);
    }
    return key_total;
  }

  void check_servers_used(TableReader& root) const {
    std::vector<bool> is_used(workload_.server_count);
    for (const Tenant& tenant : workload_.tenants) is_used[tenant.server_index] = true;
    if (const auto unused = std::ranges::find(is_used, false); unused != is_used.end()) {
      root.report_error("servers", "server {} has no tenant", unused - is_used.begin());
    }
  }

  TomlFile file_;
  std::filesystem::path directory_;
  const WorkloadOptions& options_;
  Workload workload_;
  uint64_t seed_ = 1;
  uint32_t next_server_ = 0;
  std::vector<std::string_view> phase_names_;
  std::set<std::string> tenant_names_;
  TraceMap traces_;
};

}  // namespace

uint64_t Workload::get_total_bytes() const {
  return std::transform_reduce(tenants.begin(), tenants.end(), uint64_t{0}, std::plus{},
                               std::mem_fn(&Tenant::size_bytes));
}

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
