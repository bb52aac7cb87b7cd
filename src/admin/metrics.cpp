#include "admin/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <array>
#include <limits>
#include <map>

#include "admin/reports.h"

namespace memtide {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

template <typename Source>
struct CounterDefinition {
  Source source;
  const char* name;
  const char* help;
};

constexpr auto kCacheCounters = std::to_array<CounterDefinition<Counter>>({
    {Counter::kRemoteHits, "tenant_remote_hits", "Hits served from leased pages."},
    {Counter::kRemoteReadFailures, "tenant_remote_read_failures",
     "Remote reads that timed out or were fenced."},
    {Counter::kChecksumFailures, "tenant_checksum_failures", "Remote items rejected by their checksum."},
    {Counter::kSetCommands, "tenant_sets", "Storage commands."},
    {Counter::kStoreFailures, "tenant_store_failures", "Storage commands that failed for size or memory."},
    {Counter::kFlushCommands, "tenant_flushes", "flush_all commands."},
    {Counter::kStoredItems, "tenant_stored_items", "Items that clients wrote."},
    {Counter::kStoredBytes, "tenant_stored_bytes", "Bytes that clients wrote."},
    {Counter::kEvictedItems, "tenant_evictions", "Live items evicted."},
    {Counter::kEvictedBytes, "tenant_evicted_bytes", "Bytes of live items evicted."},
    {Counter::kExpiredItems, "tenant_expirations", "Items reclaimed after their expiry."},
    {Counter::kDemotedBytes, "tenant_demoted_bytes", "Bytes moved to leased pages."},
    {Counter::kPromotedItems, "tenant_promotions", "Items moved back to local pages."},
    {Counter::kLostRemotePages, "tenant_lost_pages", "Leased pages dropped with their contents."},
});

constexpr auto kTrackerCounters = std::to_array<CounterDefinition<uint64_t TrackerCounters::*>>({
    {&TrackerCounters::transferred_pages, "transferred_pages", "Pages moved between local tenants."},
    {&TrackerCounters::granted_pages, "granted_pages", "Pages leased to other servers."},
    {&TrackerCounters::recalled_pages, "recalled_pages", "Lent pages fenced before their return."},
    {&TrackerCounters::expired_pages, "expired_pages", "Lent pages reclaimed after a lease term."},
    {&TrackerCounters::borrowed_pages, "borrowed_pages", "Pages leased from other servers."},
    {&TrackerCounters::returned_pages, "returned_pages", "Borrowed pages returned."},
    {&TrackerCounters::lost_pages, "lost_pages", "Borrowed pages dropped after a recall or a lease term."},
    {&TrackerCounters::requests_sent, "lease_requests_sent", "Requests for pages sent."},
    {&TrackerCounters::requests_received, "lease_requests_received", "Requests for pages received."},
    {&TrackerCounters::requests_refused, "lease_requests_refused", "Requests answered with no page."},
    {&TrackerCounters::replica_requests_received, "replica_requests_received",
     "Requests for replica pages received."},
    {&TrackerCounters::revoked_replica_pages, "revoked_replica_pages",
     "Replica pages taken back for other uses."},
    {&TrackerCounters::promoted_pages, "promoted_pages", "Replica pages sold to their holders."},
    {&TrackerCounters::reconciliations, "reconciliations", "Lease records compared after a digest mismatch."},
    {&TrackerCounters::control_messages_sent, "control_messages_sent", "Lease messages sent."},
    {&TrackerCounters::control_bytes_sent, "control_sent_bytes", "Bytes of lease messages sent."},
    {&TrackerCounters::gossip_messages_sent, "gossip_messages_sent", "Gossip messages sent."},
    {&TrackerCounters::gossip_bytes_sent, "gossip_sent_bytes", "Bytes of gossip messages sent."},
    {&TrackerCounters::invalid_messages, "invalid_messages", "Malformed or incompatible peer messages."},
});

// Groups samples into families, and prefixes their names.
class MetricSet {
 public:
  void add_gauge(const std::string& name, const std::string& help, double value, const Labels& labels = {}) {
    add_metric(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
  }

  template <typename Number>
  void add_counter(const std::string& name, const std::string& help, Number value,
                   const Labels& labels = {}) {
    add_metric(name + "_total", help, prometheus::MetricType::Counter, labels).counter.value =
        static_cast<double>(value);
  }

  void add_histogram(const std::string& name, const std::string& help, const LatencyCounts& latency,
                     const Labels& labels) {
    auto& histogram =
        add_metric(name + "_seconds", help, prometheus::MetricType::Histogram, labels).histogram;
    histogram.sample_sum = static_cast<double>(latency.sum_microseconds) / 1e6;
    for (size_t bucket = 0; bucket < latency.buckets.size(); ++bucket) {
      histogram.sample_count += latency.buckets[bucket];
      histogram.bucket.push_back(
          {histogram.sample_count, to_seconds(LatencyCounts::get_upper_bound(bucket))});
    }
    histogram.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
  }

  std::string serialize_families() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& add_metric(const std::string& name, const std::string& help,
                                       prometheus::MetricType type, const Labels& labels) {
    const auto [entry, is_new] = family_indexes_.try_emplace(name, families_.size());
    if (is_new) families_.push_back({.name = "memtide_" + name, .help = help, .type = type});
    prometheus::ClientMetric& metric = families_[entry->second].metric.emplace_back();
    metric.label = labels;
    return metric;
  }

  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string, size_t> family_indexes_;
};

void add_server_metrics(MetricSet& metrics, const ServerSnapshot& snapshot) {
  const StatusSnapshot& status = snapshot.tracker;
  const double page_bytes = status.node.page_bytes;
  metrics.add_gauge("info", "The server's identity.", 1,
                    {{"node", status.node.name}, {"zone", status.node.zone}, {"version", MEMTIDE_VERSION}});
  metrics.add_gauge("members", "Live servers that this server knows, including itself.", status.member_count);
  const MembershipStatus& membership = status.membership;
  metrics.add_gauge("dead_members",
                    "Servers that gossip no longer reaches, until they return or are forgotten.",
                    membership.dead_count);
  metrics.add_gauge("stopped_members",
                    "Servers that have shut down in order, until they return or are forgotten.",
                    membership.stopped_count);
  metrics.add_gauge("seeds_unreachable", "1 if this server reaches none of its seeds.",
                    membership.unreachable_seeds.empty() ? 0 : 1);
  metrics.add_gauge("duplicate_names", "Names that several live servers have.",
                    static_cast<double>(membership.duplicate_names.size()));
  metrics.add_gauge("page_bytes", "The page size.", page_bytes);
  metrics.add_gauge("pool_bytes", "The sum of the tenants' sizes.", status.total_pages * page_bytes);
  metrics.add_gauge("lent_bytes", "Memory leased to other servers.", status.lent_pages * page_bytes);
  metrics.add_gauge("replica_bytes", "Empty memory that holds other servers' replicas.",
                    status.replica_pages * page_bytes);
  metrics.add_gauge("idle_bytes", "Memory that could be lent at almost no loss.",
                    status.supply.idle_pages * page_bytes);
  metrics.add_gauge("draining", "1 while the server is drained.", status.is_draining ? 1 : 0);
  metrics.add_gauge("last_reload_failed", "1 if the latest reload was rejected.",
                    snapshot.last_reload_failed ? 1 : 0);
  metrics.add_counter("process_cpu_seconds", "CPU time of all threads, in user and kernel mode.",
                      to_seconds(snapshot.process_cpu_time));
  for (const auto& [lender, latency] : snapshot.lender_latencies) {
    metrics.add_histogram("lender_read_duration", "Round trips of item reads, estimated from a sample.",
                          latency, {{"lender", lender}});
  }
  for (const auto& counter : kTrackerCounters)
    metrics.add_counter(counter.name, counter.help, status.counters.*counter.source);
  for (const NamedCounter& counter : snapshot.counters)
    metrics.add_counter(counter.name, counter.help, counter.value);
}

void add_tenant_metrics(MetricSet& metrics, const TenantSnapshot& tenant, double page_bytes,
                        const TenantSample& sample) {
  const Labels labels = {{"tenant", tenant.settings.name}};
  const auto add_memory = [&](const char* name, const char* help, uint32_t page_count) {
    metrics.add_gauge(name, help, page_count * page_bytes, labels);
  };
  add_memory("tenant_size_bytes", "The configured size.", tenant.settings.size_pages);
  add_memory("tenant_floor_bytes", "Memory that is never lent.", tenant.settings.floor_pages);
  add_memory("tenant_local_bytes", "Memory held on this server.", tenant.local_pages);
  add_memory("tenant_remote_bytes", "Memory held on other servers.", tenant.remote_pages);
  add_memory("tenant_replica_bytes", "Memory of its replicas on other servers.", tenant.replica_pages);
  add_memory("tenant_lent_bytes", "The part of the size that other tenants hold.", count_lent_pages(tenant));
  add_memory("tenant_borrowed_bytes", "Memory held of other tenants.", count_borrowed_pages(tenant));
  add_memory("tenant_reserved_bytes", "The target of an active reservation.", tenant.reserved_pages);
  metrics.add_gauge("tenant_marginal_utility", "Weighted hits per second from one more page.",
                    tenant.prices.gain, labels);
  metrics.add_gauge("tenant_marginal_loss", "Weighted hits per second lost with one page fewer.",
                    tenant.prices.loss, labels);
  metrics.add_counter("tenant_unreplaced_bytes",
                      "Borrowed memory vacated after a notice, with no replacement.",
                      static_cast<double>(tenant.unreplaced_pages) * page_bytes, labels);
  metrics.add_counter("tenant_misses_avoided", "Estimated misses avoided by borrowing.",
                      sample.misses_avoided, labels);
  metrics.add_counter("tenant_misses_added", "Estimated misses added by lending.", sample.misses_added,
                      labels);
}

void add_cache_metrics(MetricSet& metrics, const std::string& tenant, const CacheSnapshot& cache) {
  const Labels labels = {{"tenant", tenant}};
  metrics.add_gauge("tenant_items", "Items in both tiers.", static_cast<double>(cache.usage.item_count),
                    labels);
  metrics.add_gauge("tenant_live_bytes", "Bytes of items in both tiers.",
                    static_cast<double>(cache.usage.live_bytes), labels);
  metrics.add_gauge("tenant_compression_ratio",
                    "Size of the items without compression, over their stored size.",
                    cache.usage.get_compression_ratio(), labels);
  metrics.add_gauge("tenant_compression_saved_bytes", "Bytes that compression saves in both tiers.",
                    static_cast<double>(cache.usage.compression_saved_bytes), labels);
  metrics.add_gauge("tenant_dictionary_bytes", "Memory of the compression dictionaries.",
                    static_cast<double>(cache.usage.dictionary_bytes), labels);
  metrics.add_gauge("tenant_dictionaries", "Compression dictionaries in use.", cache.usage.dictionary_count,
                    labels);
  metrics.add_gauge("tenant_lender_survival_share",
                    "Remote hits that would survive the loss of any one lender.", cache.lender_survival_share,
                    labels);
  metrics.add_gauge("tenant_rack_survival_share", "Remote hits that would survive the loss of any one rack.",
                    cache.rack_survival_share, labels);
  metrics.add_counter("tenant_replicated_bytes", "Bytes written to replica pages.", cache.replicated_bytes,
                      labels);
  metrics.add_gauge("tenant_connections", "Open client connections.",
                    static_cast<double>(cache.connections.open_connections), labels);
  metrics.add_gauge("tenant_pending_writes", "Delayed writes that later writes of their keys wait for.",
                    static_cast<double>(cache.connections.pending_writes), labels);
  metrics.add_counter("tenant_shed_gets", "Gets of remote items that missed on an overloaded connection.",
                      cache.connections.shed_gets, labels);
  metrics.add_counter("tenant_connection_moves", "Moves of a connection to another worker thread.",
                      cache.connections.moved_connections, labels);
  metrics.add_counter("tenant_authentication_failures",
                      "Authentications with an unknown user or a wrong password.",
                      cache.connections.authentication_failures, labels);
  metrics.add_counter("tenant_tls_handshakes", "Finished TLS handshakes, with resumptions.",
                      cache.connections.tls_handshakes, labels);
  metrics.add_counter("tenant_tls_resumptions", "TLS handshakes that resumed a session.",
                      cache.connections.tls_resumptions, labels);
  metrics.add_counter("tenant_tls_handshake_failures", "TLS handshakes that were refused or timed out.",
                      cache.connections.tls_handshake_failures, labels);
  metrics.add_counter("tenant_hits", "Gets that found their key, gat and mg included.",
                      cache.counters.count_hits(), labels);
  metrics.add_counter("tenant_misses", "Gets that did not find their key, gat and mg included.",
                      cache.counters.count_misses(), labels);
  for (const auto& [tier, latency] :
       {std::pair("local", cache.latency.local), {"remote", cache.latency.remote}}) {
    metrics.add_histogram("tenant_request_duration",
                          "From a request's arrival in the socket until its reply is ready to be sent.",
                          latency, {{"tenant", tenant}, {"tier", tier}});
  }
  const auto make_labels = [&](Cause cause) {
    return Labels{{"tenant", tenant}, {"cause", std::string(to_string(cause))}};
  };
  for (const Cause cause : kMissCauses) {
    metrics.add_counter("tenant_misses_by_cause", "Misses by cause, partly estimated from a sample of keys.",
                        cache.counters[get_miss_counter(cause)], make_labels(cause));
  }
  for (const Cause cause : kRemovalCauses) {
    metrics.add_counter("tenant_removed_items", "Items that have left the cache, each counted once.",
                        cache.counters[get_removal_counter(cause)], make_labels(cause));
  }
  for (const auto& counter : kCacheCounters)
    metrics.add_counter(counter.name, counter.help, cache.counters[counter.source], labels);
}

void add_warming_metrics(MetricSet& metrics, const std::string& tenant, const WarmingStatus& warming) {
  const Labels labels = {{"tenant", tenant}};
  for (size_t state = 0; state < kWarmingStateNames.size(); ++state) {
    metrics.add_gauge("tenant_warming_state", "1 for the present state of warm_from.",
                      state == static_cast<size_t>(warming.state) ? 1 : 0,
                      {{"tenant", tenant}, {"state", std::string(kWarmingStateNames[state])}});
  }
  metrics.add_gauge("tenant_warming_source_items", "Items at the source.",
                    static_cast<double>(warming.source_items), labels);
  metrics.add_counter("tenant_warming_copied_items", "Items copied in the background.", warming.copied_items,
                      labels);
  metrics.add_counter("tenant_warming_read_through_hits", "Absent keys that the source had.",
                      warming.read_through_hits, labels);
  metrics.add_counter("tenant_warming_read_through_misses", "Absent keys that the source lacked too.",
                      warming.read_through_misses, labels);
  metrics.add_counter("tenant_warming_invalidations", "Deletes and flushes that the source has confirmed.",
                      warming.invalidations, labels);
  metrics.add_counter("tenant_warming_foreign_writes",
                      "Writes of other clients at the source since the cutover.", warming.foreign_writes,
                      labels);
}

void add_placement_metrics(MetricSet& metrics, const PlacementSnapshot& placement) {
  metrics.add_gauge("moves_in_progress", "Tenants that are moving from or to this server.",
                    static_cast<double>(placement.moves.size()));
  for (const PlacementSnapshot::Shard& shard : placement.shards) {
    if (shard.old_listen.empty()) continue;
    const Labels labels = {{"tenant", shard.tenant}, {"shard", shard.shard}};
    metrics.add_gauge("forwarded_open_connections",
                      "Clients that are connected to a moved tenant's old address.",
                      static_cast<double>(shard.forwarding.open_connections), labels);
    metrics.add_counter("forwarded_connections", "Connections that the old address has accepted.",
                        shard.forwarding.accepted_connections, labels);
    metrics.add_counter("forwarding_failures",
                        "Connections to the old address that have not reached the new home.",
                        shard.forwarding.failed_connections, labels);
  }
}

void add_resource_metrics(MetricSet& metrics, const std::string& tenant, const CacheSnapshot& cache) {
  const ConnectionCounters& connections = cache.connections;
  for (size_t state = 0; state < kRequestStateNames.size(); ++state) {
    metrics.add_counter(
        "tenant_request_state_seconds",
        "Time in which a connection's oldest request executed or waited, over all connections.",
        connections.state_seconds[state],
        {{"tenant", tenant}, {"state", std::string(kRequestStateNames[state])}});
  }
  for (const auto& [thread, cpu_time] : {std::pair("worker", connections.worker_cpu_time),
                                         {"maintenance", cache.maintenance_cpu_time},
                                         {"handshake", connections.handshake_cpu_time}}) {
    metrics.add_counter("tenant_cpu_seconds", "CPU time, in user and kernel mode.", to_seconds(cpu_time),
                        {{"tenant", tenant}, {"thread", thread}});
  }
  const auto add_network_bytes = [&](const char* link, const char* direction, uint64_t byte_count) {
    metrics.add_counter("tenant_network_bytes",
                        "Bytes exchanged with clients and with lenders, without headers.", byte_count,
                        {{"tenant", tenant}, {"link", link}, {"direction", direction}});
  };
  add_network_bytes("client", "sent", connections.bytes_written);
  add_network_bytes("client", "received", connections.bytes_read);
  add_network_bytes("peer", "sent", cache.peer_sent_bytes);
  add_network_bytes("peer", "received", cache.peer_received_bytes);
}

}  // namespace

std::string format_metrics(const ServerSnapshot& snapshot, const Config& config, const History& history) {
  MetricSet metrics;
  add_server_metrics(metrics, snapshot);
  add_placement_metrics(metrics, snapshot.placement);
  metrics.add_gauge("may_lend", "1 if the server's mode is fleet, and it is not drained.",
                    config.trading.mode == TradingMode::kFleet && !snapshot.tracker.is_draining ? 1 : 0);
  for (const TenantSnapshot& tenant : snapshot.tracker.tenants) {
    add_tenant_metrics(metrics, tenant, snapshot.tracker.node.page_bytes,
                       history.get_latest_sample(tenant.settings.name));
  }
  for (const TenantConfig& tenant : config.tenants) {
    if (!tenant.tls) continue;
    metrics.add_gauge(
        "tenant_certificate_expiry_seconds",
        "The Unix time at which the first of the tenant's certificates and client authorities expires.",
        static_cast<double>(tenant.tls->expiry_unix_seconds), {{"tenant", tenant.name}});
  }
  for (const auto& [tenant, cache] : snapshot.caches) {
    add_cache_metrics(metrics, tenant, cache);
    add_resource_metrics(metrics, tenant, cache);
    if (cache.warming) add_warming_metrics(metrics, tenant, *cache.warming);
  }
  return metrics.serialize_families();
}

}  // namespace memtide
