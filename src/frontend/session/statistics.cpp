#include "frontend/session/statistics.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <string>
#include <utility>

namespace memtide {
namespace {

// Each takes four system calls on a worker.
constexpr size_t kMaxListedConnections = 1000;

// The cache has no slab classes. The per-class groups describe it as the single class 1.
class StatisticsCollector {
 public:
  StatisticsCollector(const TenantContext& tenant, const TenantConfig& config,
                      std::vector<Statistic>& statistics)
      : tenant_(tenant),
        config_(config),
        counters_(tenant.get_client_counters()),
        usage_(tenant.cache->get_usage(Clock::now())),
        statistics_(statistics) {}

  void add_general_group() {
    add_process_statistics();
    add_connection_statistics();
    add_command_statistics();
    add_statistic("limit_maxbytes", config_.size_bytes);
    add_statistic("bytes", usage_.live_bytes);
    add_statistic("curr_items", usage_.item_count);
    add_counter("total_items", Counter::kStoredItems);
    add_counter("evictions", Counter::kEvictedItems);
    add_counter("reclaimed", Counter::kExpiredItems);
    add_unread_statistics("");
    add_statistic("hash_bytes", usage_.index_bytes);
    for (const Cause cause : kRemovalCauses)
      add_counter(fmt::format("memtide_removed_{}", to_string(cause)), get_removal_counter(cause));
    for (const Cause cause : kMissCauses)
      add_counter(fmt::format("memtide_misses_{}", to_string(cause)), get_miss_counter(cause));
    add_statistic("memtide_version", MEMTIDE_VERSION);
    add_statistic("memtide_local_bytes", to_bytes(usage_.local_pages));
    add_statistic("memtide_remote_bytes", to_bytes(usage_.remote_pages));
    add_statistic("memtide_compression_saved_bytes", usage_.compression_saved_bytes);
    add_statistic("memtide_dictionary_bytes", usage_.dictionary_bytes);
    add_counter("memtide_remote_hits", Counter::kRemoteHits);
    add_counter("memtide_demoted_bytes", Counter::kDemotedBytes);
    add_counter("memtide_remote_read_failures", Counter::kRemoteReadFailures);
    add_counter("memtide_checksum_failures", Counter::kChecksumFailures);
    add_statistic("memtide_buffered_bytes", counters_.connections.buffered_bytes);
    add_statistic("memtide_denied_connections", counters_.connections.denied_connections);
    add_statistic("memtide_evicted_connections", counters_.connections.evicted_connections);
    add_statistic("idle_kicks", counters_.connections.idle_connections);
    add_statistic("memtide_miss_waits", counters_.connections.miss_waits);
    add_statistic("memtide_shed_gets", counters_.connections.shed_gets);
    add_statistic("memtide_pending_writes", counters_.connections.pending_writes);
    add_statistic("memtide_abandoned_writes", counters_.connections.abandoned_writes);
  }

  void add_settings_group() {
    const char* has_credentials = config_.credentials.empty() ? "no" : "yes";
    add_statistic("maxbytes", config_.size_bytes);
    add_statistic("maxconns", config_.max_connections);
    add_statistic("tcpport", config_.listen.port);
    add_statistic("udpport", 0);
    add_statistic("inter", config_.listen.host);
    add_statistic("verbosity", 0);
    add_statistic("evictions", "on");
    add_statistic("num_threads", tenant_.worker_counters.size());
    add_statistic("cas_enabled", "yes");
    add_statistic("binding_protocol", "auto-negotiate");
    add_statistic("auth_enabled_sasl", has_credentials);
    add_statistic("auth_enabled_ascii", has_credentials);
    add_statistic("item_size_max", tenant_.cache->get_max_value_bytes());
    add_statistic("idle_timeout",
                  std::chrono::ceil<std::chrono::seconds>(config_.idle_timeout.value_or(Duration())).count());
    add_statistic("flush_enabled", config_.allows_flush ? "yes" : "no");
    add_statistic("lru_crawler", "yes");
    add_statistic("dump_enabled", "yes");
    add_statistic("ssl_enabled", config_.tls ? "yes" : "no");
    if (config_.tls) {
      // OpenSSL's flags for a required certificate.
      add_statistic("ssl_verify_mode", config_.tls->client_authorities.empty() ? 0 : 3);
      add_statistic("ssl_min_version", "tlsv1.2");
    }
    add_statistic("domain_socket", config_.unix_socket.empty() ? "NULL" : config_.unix_socket.string());
    add_statistic("memtide_floor_bytes", config_.floor_bytes);
    add_statistic("memtide_max_buffered_bytes", config_.max_buffered_bytes);
  }

  void add_items_group() {
    if (usage_.item_count == 0) {
      return;
    }
    add_statistic("items:1:number", usage_.item_count);
    add_statistic("items:1:age", 0);  // Not tracked. Monitoring tools expect the name.
    add_statistic("items:1:mem_requested", usage_.live_bytes);
    add_counter("items:1:evicted", Counter::kEvictedItems);
    add_counter("items:1:outofmemory", Counter::kOutOfMemoryStores);
    add_unread_statistics("items:1:");
    add_counter("items:1:reclaimed", Counter::kExpiredItems);
  }

  // A chunk is a page.
  void add_slabs_group() {
    const uint32_t page_count = usage_.local_pages + usage_.remote_pages;
    const uint32_t free_page_count = usage_.free_local_pages + usage_.free_remote_pages;
    add_statistic("1:chunk_size", tenant_.page_bytes);
    add_statistic("1:chunks_per_page", 1);
    add_statistic("1:total_pages", page_count);
    add_statistic("1:total_chunks", page_count);
    add_statistic("1:used_chunks", page_count - free_page_count);
    add_statistic("1:free_chunks", free_page_count);
    add_statistic("1:free_chunks_end", 0);
    add_hit_statistics("1:");
    add_statistic("active_slabs", 1);
    add_statistic("total_malloced", to_bytes(page_count));
  }

  void add_connections_group() {
    std::vector<ConnectionDetails> connections;
    for (const WorkerCounters& worker : tenant_.worker_counters) {
      std::ranges::move(worker.connections.describe_connections(kMaxListedConnections - connections.size()),
                        std::back_inserter(connections));
    }
    for (const ConnectionDetails& connection : connections) {
      const std::string prefix = fmt::format("{}:", connection.descriptor);
      const bool is_ipv6 = connection.peer_address.host.find(':') != std::string::npos;
      const char* input_state = connection.unread_bytes > 0 ? "conn_read" : "conn_waiting";
      const char* protocol = is_ipv6 ? "tcp6:" : "tcp:";
      add_statistic(prefix + "addr", connection.peer_address.host.empty()
                                         ? "unix:" + config_.unix_socket.string()
                                         : protocol + to_string(connection.peer_address));
      add_statistic(prefix + "state", connection.unsent_bytes > 0 ? "conn_mwrite" : input_state);
      add_statistic(prefix + "secs_since_last_cmd", connection.idle_time / std::chrono::seconds(1));
    }
  }

 private:
  template <typename Value>
  void add_statistic(std::string name, const Value& value) {
    statistics_.push_back({std::move(name), fmt::to_string(value)});
  }
  void add_counter(std::string name, Counter counter) {
    add_statistic(std::move(name), counters_.cache[counter]);
  }
  uint64_t to_bytes(uint32_t page_count) const { return uint64_t{page_count} * tenant_.page_bytes; }

  void add_process_statistics() {
    rusage usage{};
    getrusage(RUSAGE_SELF, &usage);
    add_statistic("pid", getpid());
    add_statistic("uptime", static_cast<uint64_t>(to_seconds(Clock::now() - tenant_.start_time)));
    add_statistic("time", tenant_.cache->get_unix_time());
    add_statistic("version", kMemcachedVersion);
    add_statistic("pointer_size", 8 * sizeof(void*));
    add_statistic("rusage_user", fmt::format("{}.{:06}", usage.ru_utime.tv_sec, usage.ru_utime.tv_usec));
    add_statistic("rusage_system", fmt::format("{}.{:06}", usage.ru_stime.tv_sec, usage.ru_stime.tv_usec));
    add_statistic("threads", tenant_.worker_counters.size());
  }

  void add_connection_statistics() {
    const ConnectionCounters& connections = counters_.connections;
    add_statistic("max_connections", config_.max_connections);
    add_statistic("curr_connections", connections.open_connections);
    add_statistic("total_connections", connections.accepted_connections);
    add_statistic("rejected_connections", connections.rejected_connections);
    add_statistic("connection_structures", connections.open_connections);
    add_statistic("accepting_conns", connections.open_connections < config_.max_connections ? 1 : 0);
    add_statistic("listen_disabled_num", 0);
    add_statistic("conn_yields", connections.yields);
    add_statistic("auth_cmds", connections.authentication_commands);
    add_statistic("auth_errors", connections.authentication_failures);
    if (config_.tls) {
      add_statistic("ssl_new_sessions", connections.tls_handshakes - std::min(connections.tls_resumptions,
                                                                              connections.tls_handshakes));
      add_statistic("ssl_handshake_errors", connections.tls_handshake_failures);
    }
    add_statistic("bytes_read", connections.bytes_read);
    add_statistic("bytes_written", connections.bytes_written);
  }

  void add_command_statistics() {
    const CacheCounters& cache = counters_.cache;
    add_statistic("cmd_get", cache[Counter::kGetHits] + cache[Counter::kGetMisses]);
    add_statistic("cmd_touch", cache[Counter::kTouchHits] + cache[Counter::kTouchMisses]);
    add_counter("cmd_flush", Counter::kFlushCommands);
    add_hit_statistics("");
    add_counter("get_misses", Counter::kGetMisses);
    add_counter("get_expired", Counter::kGetExpired);
    add_counter("get_flushed", get_miss_counter(Cause::kFlushed));
    add_counter("delete_misses", Counter::kDeleteMisses);
    add_counter("incr_misses", Counter::kIncrementMisses);
    add_counter("decr_misses", Counter::kDecrementMisses);
    add_counter("cas_misses", Counter::kCasMisses);
    add_counter("touch_misses", Counter::kTouchMisses);
    add_statistic("store_too_large", counters_.connections.oversized_stores);
    add_counter("store_no_memory", Counter::kOutOfMemoryStores);
  }

  void add_unread_statistics(const std::string& prefix) {
    add_counter(prefix + "evicted_unfetched", Counter::kEvictedUnreadItems);
    add_counter(prefix + "expired_unfetched", Counter::kExpiredUnreadItems);
  }

  // The counters that memcached reports both in total and per slab class.
  void add_hit_statistics(const std::string& prefix) {
    add_counter(prefix + "cmd_set", Counter::kSetCommands);
    add_counter(prefix + "get_hits", Counter::kGetHits);
    add_counter(prefix + "delete_hits", Counter::kDeleteHits);
    add_counter(prefix + "incr_hits", Counter::kIncrementHits);
    add_counter(prefix + "decr_hits", Counter::kDecrementHits);
    add_counter(prefix + "cas_hits", Counter::kCasHits);
    add_counter(prefix + "cas_badval", Counter::kCasMismatches);
    add_counter(prefix + "touch_hits", Counter::kTouchHits);
  }

  const TenantContext& tenant_;
  const TenantConfig& config_;
  const TenantCounters counters_;
  const CacheUsage usage_;
  std::vector<Statistic>& statistics_;
};

// A key of the meta or the binary protocol can have any bytes.
std::string percent_encode_key(std::string_view key) {
  std::string text;
  for (const unsigned char byte : key) {
    text += absl::ascii_isgraph(byte) && byte != '%' ? std::string(1, static_cast<char>(byte))
                                                     : fmt::format("%{:02X}", byte);
  }
  return text;
}

void add_hot_keys(const HotKeyReport& report, std::vector<Statistic>& statistics) {
  statistics.push_back({"seconds", fmt::format("{:.3f}", to_seconds(report.duration))});
  statistics.push_back({"requests", fmt::to_string(report.request_count)});
  for (size_t rank = 1; const auto& [key, request_count] : report.entries) {
    statistics.push_back({fmt::format("{}:key", rank), percent_encode_key(key)});
    statistics.push_back({fmt::format("{}:requests", rank++), fmt::to_string(request_count)});
  }
}

}  // namespace

StatisticsOutcome collect_statistics(std::string_view group, TenantContext& tenant,
                                     const TenantConfig& config, std::vector<Statistic>& statistics) {
  if (group == "reset") {
    tenant.reset_client_counters();
    return StatisticsOutcome::kReset;
  }
  StatisticsCollector collector(tenant, config, statistics);
  if (group.empty()) {
    collector.add_general_group();
  } else if (group == "settings") {
    collector.add_settings_group();
  } else if (group == "items") {
    collector.add_items_group();
  } else if (group == "slabs") {
    collector.add_slabs_group();
  } else if (group == "conns") {
    collector.add_connections_group();
  } else if (group == "hotkeys") {
    add_hot_keys(tenant.hot_keys.make_report(Clock::now()), statistics);
  } else if (group == "sizes") {
    statistics.push_back({"sizes_status", "disabled"});
  } else {
    return StatisticsOutcome::kUnknownGroup;
  }
  return StatisticsOutcome::kListed;
}

}  // namespace memtide
