// A workload as plain values: servers, phases and the traffic of each tenant. docs/workloads.md describes
// the file format. A Workload from load_workload is valid, and its tenant groups are expanded.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/trading_mode.h"
#include "base/types.h"
#include "tools/workload/data/corpus.h"
#include "tools/workload/data/trace.h"

namespace memtide::bench {

enum class Pattern : uint8_t { kZipf, kLoop, kScan, kSession, kTrace };

// Selects the figures that a tenant contributes to. It has no effect on the system under test.
enum class Role : uint8_t { kSurging, kDonor, kOther };

// One source's requests during one phase.
struct Traffic {
  double requests_per_second = 0;  // With kSession, new keys per second.
  Pattern pattern = Pattern::kZipf;
  std::string key_set;  // Key sets with different names are disjoint.
  uint32_t key_count = 0;
  double alpha = 0.9;
  double drift_keys_per_second = 0;
  double scan_share = 0;
  double load_share = 0;     // Of requests that set the key set's keys in order.
  double write_share = 0;    // With kSession, of the reads that a set follows.
  double delete_share = 0;   // With kSession, of the keys that are deleted after their last read.
  uint32_t batch_size = 16;  // Requests that are scheduled for the same instant.

  // kSession stores each new key, and reads `read_share` of them `read_count` times.
  double read_share = 1;
  uint32_t read_count = 1;
  double read_delay_seconds = 1;  // Before each read.
  double delay_spread = 1;        // Each delay gets a factor between 1 / delay_spread and delay_spread.
  bool starts_with_miss = false;  // A get precedes the key's first set.

  bool uses_key_set() const { return pattern == Pattern::kZipf || pattern == Pattern::kLoop; }
};

struct Phase {
  std::string name;
  double start_seconds = 0;
  double end_seconds = 0;
  bool is_measured = true;

  double get_duration_seconds() const { return end_seconds - start_seconds; }
};

// One kind of item of a tenant. Sources have disjoint keys and independent arrivals.
struct Source {
  KeyId first_key = 0;  // Its keys end at the next source's first_key.
  uint32_t ttl_seconds = 0;
  bool fills_misses = true;  // A set follows each miss.
  // Equally likely sizes. Each key keeps the one that its hash selects.
  std::shared_ptr<const std::vector<uint32_t>> value_sizes;
  std::string_view text;  // If not empty, the bodies of values are slices of it, and so compressible.
  std::shared_ptr<const Trace> trace;
  // If set, the key `first_key + index` has the record `index` as its value, and value_sizes has all their
  // sizes.
  std::shared_ptr<const Corpus> corpus;
  std::vector<Traffic> traffic;  // One for each phase.
};

struct Tenant {
  std::string name;
  std::string group;
  Role role = Role::kDonor;
  uint32_t server_index = 0;
  uint64_t size_bytes = 0;   // Whole pages.
  uint64_t floor_bytes = 0;  // Whole pages.
  double weight = 1;
  double prefill_share = 0;  // Of size_bytes.
  uint32_t connection_count = 1;
  uint32_t key_bytes = 30;
  std::vector<Source> sources;    // Not empty. The prefill uses the first.
  uint32_t surge_phase = 0;       // The first phase that overrides the tenant's base traffic.
  uint32_t last_surge_phase = 0;  // The last such phase.
  uint64_t seed = 0;
};

size_t get_source_index(const Tenant& tenant, KeyId key);
inline const Source& get_source(const Tenant& tenant, KeyId key) {
  return tenant.sources[get_source_index(tenant, key)];
}
uint32_t get_value_bytes(const Tenant& tenant, KeyId key);
// Key, value and kItemOverheadBytes.
uint32_t get_item_bytes(const Tenant& tenant, KeyId key);
// An upper bound of get_value_bytes, and at least kDefaultMaxValueBytes.
uint32_t get_max_value_bytes(const Tenant& tenant);
double get_mean_value_bytes(const Source& source);
// The requests of all phases, without fills and without the later requests of sessions.
double count_requests(const std::vector<Phase>& phases, const Tenant& tenant);

// Each tenant has one behind its cache.
struct Database {
  Duration latency{};
  uint32_t concurrency = 1;  // Further reads wait in a queue.
};

// Each server's emulated link to its peers. Clients do not use it.
struct Link {
  Duration round_trip{};
  Duration mean_jitter{};                                     // Of an exponential extra round-trip time.
  uint64_t bytes_per_second = 1'250'000'000;                  // In each direction.
  Duration max_queue_delay = std::chrono::milliseconds(100);  // A packet that would wait longer is dropped.
};

// Servers whose hosts are descheduled at random times, independently of each other.
struct HostPauses {
  std::vector<uint32_t> server_indexes;
  double time_share = 0;  // Above 0 and below 1.
  Duration mean_duration{};
};

struct Workload {
  std::string name;
  std::string description;
  std::string purpose;       // "tuning", "held-out" or any other label.
  uint64_t fingerprint = 0;  // Equal for workloads that send the same requests to the same tenants.
  uint32_t server_count = 0;
  uint32_t rack_count = 0;  // The servers take the racks in turn. With 0, each is its own.
  uint32_t page_bytes = kMiB;
  uint32_t worker_threads = 1;
  bool compresses_values = true;
  bool uses_replicas = true;
  Duration injected_latency{};
  Duration idle_age = kDefaultIdleAge;
  bool is_concurrent = false;
  std::optional<Database> database;  // Without one, a miss is filled at once.
  std::optional<Link> link;          // Without one, the servers use loopback.
  std::optional<HostPauses> pauses;
  std::vector<Phase> phases;
  std::vector<Tenant> tenants;

  double get_duration_seconds() const { return phases.back().end_seconds; }
  uint64_t get_total_bytes() const;
  uint32_t get_rack_index(uint32_t server_index) const {
    return rack_count == 0 ? server_index : server_index % rack_count;
  }
};

// Command-line overrides.
struct WorkloadOptions {
  std::filesystem::path trace_path;       // Replaces every trace that the file names.
  std::filesystem::path trace_directory;  // Base of relative trace paths. Default: the file's directory.
  std::filesystem::path corpus_path;      // Likewise for corpora.
  std::filesystem::path corpus_directory;
  std::optional<uint64_t> seed;
  double slowdown = 1;  // Multiplies durations and TTLs, and divides rates.
};

// The log and index bytes that the optimum and the prefill charge for an item, beyond its key and value.
inline constexpr uint32_t kItemOverheadBytes = 24;

// An error has the form "FILE:LINE: cause".
Result<Workload> load_workload(const std::filesystem::path& path, const WorkloadOptions& options);

// Like load_workload, on `text`. `path` appears in errors and is the base of relative trace paths.
Result<Workload> parse_workload(std::string_view text, const std::filesystem::path& path,
                                const WorkloadOptions& options);

}  // namespace memtide::bench
