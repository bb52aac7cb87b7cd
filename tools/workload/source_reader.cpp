#include "tools/workload/source_reader.h"

#include <algorithm>
#include <boost/math/special_functions/erf.hpp>
#include <numbers>

#include "tools/workload/data/generated_text.h"
#include "tools/workload/request_stream.h"
#include "tools/workload/workload_parsers.h"

namespace memtide::bench {
namespace {

constexpr size_t kSizeQuantileCount = 1024;

std::vector<std::string_view> add_traffic_keys(std::vector<std::string_view> keys) {
  keys.insert(keys.end(), {"rate", "pattern", "keys", "working_set", "key_set", "alpha", "drift", "scans",
                           "loads", "writes", "deletes", "batch_size", "reads", "read_share", "read_delay",
                           "delay_spread", "first_request"});
  return keys;
}

// Returns evenly spaced quantiles of a log-normal distribution around each median.
std::vector<uint32_t> make_value_sizes(const std::vector<uint64_t>& medians, double sigma,
                                       uint32_t max_bytes) {
  const size_t quantile_count = sigma > 0 ? std::max<size_t>(1, kSizeQuantileCount / medians.size()) : 1;
  std::vector<uint32_t> sizes;
  for (size_t index = 0; index < quantile_count; ++index) {
    const double deviate = std::numbers::sqrt2 * boost::math::erf_inv((2.0 * index + 1) / quantile_count - 1);
    for (const uint64_t median : medians) {
      const double size = std::round(static_cast<double>(median) * std::exp(sigma * deviate));
      sizes.push_back(static_cast<uint32_t>(std::clamp<double>(size, kMinValueBytes, max_bytes)));
    }
  }
  return sizes;
}

void read_session_keys(TableReader& reader, Traffic& traffic) {
  reader.read_value("reads", traffic.read_count, make_count_parser("1", "1000"));
  reader.read_value("read_share", traffic.read_share, make_real_parser("0", "1"));
  reader.read_value("read_delay", traffic.read_delay_seconds, [](const std::string& text) {
    return restrict_range(parse_duration, "1ms", "1d")(text).map(to_seconds);
  });
  reader.read_value("delay_spread", traffic.delay_spread, make_real_parser("1", "1000"));
  reader.read_value("first_request", traffic.starts_with_miss, make_choice_parser<bool>({"set", "get"}));
}

// `traffic` has the defaults.
Traffic read_traffic(TableReader& reader, Traffic traffic, const Source& source, uint32_t key_bytes) {
  reader.read_value("rate", traffic.requests_per_second, make_real_parser("0", "1e8"));
  reader.read_value("pattern", traffic.pattern,
                    make_choice_parser<Pattern>({"zipf", "loop", "scan", "session", "trace"}));
  reader.read_value("key_set", traffic.key_set, parse_identifier);
  reader.read_value("keys", traffic.key_count, make_count_parser("1", "1000000000"));
  reader.read_value("working_set", traffic.key_count, [&](const std::string& text) {
    const double mean_item_bytes = get_mean_value_bytes(source) + key_bytes + kItemOverheadBytes;
    return parse_size(text).map([&](uint64_t bytes) {
      return static_cast<uint32_t>(std::clamp(bytes / mean_item_bytes, 1.0, kMaxKeysPerTenant));
    });
  });
  reader.read_value("alpha", traffic.alpha, make_real_parser("0", "4"));
  reader.read_value("drift", traffic.drift_keys_per_second, make_real_parser("0", "1e7"));
  reader.read_value("scans", traffic.scan_share, make_real_parser("0", "1"));
  reader.read_value("loads", traffic.load_share, make_real_parser("0", "1"));
  reader.read_value("writes", traffic.write_share, make_real_parser("0", "1"));
  reader.read_value("deletes", traffic.delete_share, make_real_parser("0", "1"));
  reader.read_value("batch_size", traffic.batch_size, make_count_parser("1", "1000"));
  read_session_keys(reader, traffic);

  if (reader.has_key("keys") && reader.has_key("working_set")) {
    reader.report_error("keys", "give keys or working_set, not both");
  } else if (traffic.uses_key_set() && traffic.key_count == 0 && traffic.requests_per_second > 0) {
    reader.report_error("pattern", "the patterns zipf and loop require keys or working_set");
  } else if (!traffic.uses_key_set() && traffic.load_share > 0) {
    reader.report_error("loads", "loads requires the pattern zipf or loop");
  } else if (traffic.pattern == Pattern::kTrace && !source.trace) {
    reader.report_error("pattern", "the pattern trace requires the key trace");
  } else if (traffic.pattern != Pattern::kSession && traffic.write_share + traffic.delete_share > 1) {
    reader.report_error("writes", "the sum of writes and deletes exceeds 1");
  }
  return traffic;
}

// `option_name` is that of the command-line option that replaces `path`.
template <typename T>
Result<std::shared_ptr<const T>> load_once(const std::filesystem::path& path, std::string_view option_name,
                                           Result<T> (*load)(const std::filesystem::path&),
                                           FileMap<T>& files) {
  if (const auto found = files.find(path); found != files.end()) return found->second;
  if (std::error_code ignored; !std::filesystem::is_regular_file(path, ignored)) {
    return make_error("{0} is not a file; pass --{1} or --{1}-directory", path.string(), option_name);
  }
  return load(path).map([&](T contents) { return files[path] = std::make_shared<T>(std::move(contents)); });
}

void record_surge_phase(Tenant& tenant, uint32_t phase_index) {
  tenant.surge_phase =
      tenant.role == Role::kSurging ? std::min(tenant.surge_phase, phase_index) : phase_index;
  tenant.last_surge_phase = std::max(tenant.last_surge_phase, phase_index);
  tenant.role = Role::kSurging;
}

}  // namespace

std::vector<std::string_view> add_source_keys(std::vector<std::string_view> keys) {
  keys.insert(keys.end(), {"value_size", "value_sigma", "max_value_size", "values", "ttl", "on_miss", "trace",
                           "corpus", "phase"});
  return add_traffic_keys(std::move(keys));
}

bool has_source_key(const TableReader& reader) {
  return std::ranges::any_of(add_source_keys({}), [&](std::string_view key) { return reader.has_key(key); });
}

void SourceReader::add_source(TableReader& reader, Tenant& tenant) {
  reader.require_keys({"rate"});
  Source source = read_items(reader);
  read_corpus(reader, tenant, source);
  if (file_.get_error()) return;
  const Traffic base = read_traffic(reader, {.pattern = source.trace ? Pattern::kTrace : Pattern::kZipf},
                                    source, tenant.key_bytes);
  TableReader overrides(file_, reader.get_table("phase"), "[tenant.phase]", phase_names_);
  for (const std::string_view name : phase_names_) {
    if (overrides.has_key(name)) record_surge_phase(tenant, static_cast<uint32_t>(source.traffic.size()));
    TableReader phase_reader(file_, overrides.get_table(name), fmt::format("[tenant.phase.{}]", name),
                             add_traffic_keys({}));
    source.traffic.push_back(read_traffic(phase_reader, base, source, tenant.key_bytes));
  }
  tenant.sources.push_back(std::move(source));
}

Source SourceReader::read_items(TableReader& reader) {
  Source source;
  std::vector<uint64_t> medians;
  double sigma = 0;
  reader.read_list("value_size", medians, make_size_parser(kMinValueBytes, kMaxValueBytes));
  reader.read_value("value_sigma", sigma, make_real_parser("0", "4"));
  if (medians.empty()) medians = {kKiB};
  auto max_bytes = std::max<uint32_t>(kDefaultMaxValueBytes, std::ranges::max(medians));
  reader.read_value("max_value_size", max_bytes, make_size_parser(kMinValueBytes, kMaxValueBytes));
  source.value_sizes = std::make_shared<std::vector<uint32_t>>(make_value_sizes(medians, sigma, max_bytes));
  bool is_json = false;
  reader.read_value("values", is_json, make_choice_parser<bool>({"random", "json"}));
  if (is_json) source.text = get_generated_text();
  Duration ttl{};
  reader.read_value("ttl", ttl, restrict_range(parse_duration, "1s", "1d"));
  source.ttl_seconds = static_cast<uint32_t>(std::ceil(to_seconds(ttl) * options_.slowdown));
  reader.read_value("on_miss", source.fills_misses, make_choice_parser<bool>({"nothing", "set"}));
  reader.read_value("trace", source.trace, [this](const std::string& text) {
    const std::filesystem::path& base =
        options_.trace_directory.empty() ? directory_ : options_.trace_directory;
    return load_once(options_.trace_path.empty() ? base / text : options_.trace_path, "trace", load_trace,
                     traces_);
  });
  return source;
}

void SourceReader::read_corpus(TableReader& reader, const Tenant& tenant, Source& source) {
  reader.read_value("corpus", source.corpus, [this](const std::string& text) {
    const std::filesystem::path& base =
        options_.corpus_directory.empty() ? directory_ : options_.corpus_directory;
    return load_once(options_.corpus_path.empty() ? base / text : options_.corpus_path, "corpus", load_corpus,
                     corpora_);
  });
  if (!source.corpus) return;
  if (reader.has_key("value_size") || reader.has_key("value_sigma") || reader.has_key("max_value_size")) {
    reader.report_error("corpus",
                        "a corpus sets the value sizes; remove value_size, value_sigma and max_value_size");
  } else if (reader.has_key("values")) {
    reader.report_error("values", "give corpus or values, not both");
  } else if (std::ranges::count(tenant.sources, source.corpus, &Source::corpus) != 0) {
    reader.report_error("corpus",
                        "two sources of a tenant have this corpus, so a record would have two keys");
  }
  std::vector<uint32_t> sizes(source.corpus->size());
  std::ranges::transform(*source.corpus, sizes.begin(), std::ranges::size);
  source.value_sizes = std::make_shared<std::vector<uint32_t>>(std::move(sizes));
}

}  // namespace memtide::bench
