// What the admin interface needs from the server: snapshots, which hold no cache keys or values, and operator
// commands. One thread makes the commands and another the other calls. A call may block while the control
// thread answers.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/statistics/cache_statistics.h"
#include "base/statistics/connection_counters.h"
#include "base/statistics/forwarding_counters.h"
#include "base/statistics/latency_histogram.h"
#include "base/statistics/warming_status.h"
#include "cluster/core/snapshots.h"
#include "config/config.h"
#include "migration/handover/envelope.h"

namespace memtide {

struct CacheSnapshot {
  CacheCounters counters;
  CacheUsage usage;
  ConnectionCounters connections;
  LatencyByTier latency;
  std::optional<WarmingStatus> warming;
  Duration maintenance_cpu_time{};
  uint64_t peer_sent_bytes = 0;      // Pages that were written to lenders.
  uint64_t peer_received_bytes = 0;  // Items and pages that were read from lenders.
  // See ReplicaReport.
  double lender_survival_share = 1;
  double rack_survival_share = 1;
  uint64_t replicated_bytes = 0;
};

// A counter that /metrics exports as memtide_<name>_total.
struct NamedCounter {
  std::string name;
  std::string help;
  uint64_t value = 0;
};

// Until a server knows which shards have moved, its tenants have no `listen`.
inline bool has_closed_port(const TenantConfig& tenant) { return tenant.listen.host.empty(); }

struct PlacementSnapshot {
  // One that has moved.
  struct Shard {
    std::string tenant;
    std::string shard;
    std::string node;  // Its home.
    uint64_t move_count = 0;
    uint64_t revision = 0;    // Orders the reports with one `move_count`.
    bool is_removed = false;  // On purpose.
    std::string old_listen;   // Empty unless this server forwards it.
    ForwardingCounters forwarding;
  };
  struct Move {
    std::string tenant;
    std::string shard;
    std::string source;
    std::string destination;
  };

  std::vector<Shard> shards;                            // Those that have left or reached this server.
  std::shared_ptr<const std::vector<Shard>> directory;  // Those of the whole fleet. May be null.
  bool is_waiting = false;                              // See AdminBackend.
  std::vector<Move> moves;                              // In progress.
  uint64_t free_bytes = 0;  // The size of the largest tenant that the server can receive.
};

struct ServerSnapshot {
  StatusSnapshot tracker;
  std::map<std::string, CacheSnapshot> caches;  // By tenant name.
  std::vector<NamedCounter> counters;           // Of the transport and the server.
  bool last_reload_failed = false;
  std::map<std::string, LatencyCounts> lender_latencies;  // Of item reads, by the name of a present lender.
  Duration process_cpu_time{};
  PlacementSnapshot placement;
};

struct CurveSample {
  double pages = 0;  // Local and remote.
  double miss_ratio = 0;
};

enum class ReloadMode : uint8_t { kApply, kDryRun };

// What a reload does, or would do.
struct ReloadReport {
  struct RemovedTenant {
    std::string name;
    uint64_t item_count = 0;
  };

  std::string path;
  std::vector<std::string> changes;
  std::vector<RemovedTenant> removed_tenants;
  std::string warning;
};

struct MoveCommand {
  std::string tenant;
  std::string destination;
  std::optional<HostPort> listen;  // At the destination, which otherwise chooses it.
};

struct MoveReport {
  std::string shard;
  std::string listen;
  uint64_t item_count = 0;
  uint64_t byte_count = 0;
  Duration copy_time{};
  Duration pause_time{};
};

class AdminBackend {
 public:
  virtual ~AdminBackend() = default;

  // The configuration in force.
  virtual std::shared_ptr<const Config> get_config() = 0;
  // True from the start of a shutdown.
  virtual bool is_stopping() = 0;
  // True until the server has caught up with its seeds, and has opened its tenants' ports.
  virtual bool is_waiting() = 0;
  // Called once a second.
  virtual ServerSnapshot get_snapshot() = 0;
  virtual LedgerSnapshot get_ledger() = 0;
  // The servers of the fleet in every zone, also the dead and the stopped ones. This one is first.
  virtual std::vector<MemberSnapshot> get_members() = 0;
  // The estimated miss ratio curve in ascending pages. Empty for an unknown tenant or without samples.
  // Called once a second for each tenant that has gets.
  virtual std::vector<CurveSample> get_curve(const std::string& tenant) = 0;
  // A bounded history, oldest first.
  virtual std::vector<Trade> get_recent_trades() = 0;

  // Takes back every page that is leased to another server. Returns their count.
  virtual uint32_t recall_pages() = 0;
  // Stops lending. Borrowers have `notice` to move their items; what remains then is recalled.
  // Without a `notice`, the drain lasts while pages keep returning.
  virtual void start_drain(std::optional<Duration> notice) = 0;
  virtual void stop_drain() = 0;
  // Lets `tenant` hold `page_count` pages in total, from idle memory, for `duration`. 0 pages cancel it.
  virtual Result<> reserve_pages(const std::string& tenant, uint32_t page_count, Duration duration) = 0;
  virtual Result<> forget_server(const std::string& name) = 0;
  // Returns once the move has ended. Several threads may call it at once.
  virtual Result<MoveReport> move_tenant(const MoveCommand& command) = 0;
  // Closes the old addresses of `tenant`, or of all tenants if that is empty, for good. Returns them.
  virtual Result<std::vector<std::string>> stop_forwarding(const std::string& tenant) = 0;
  // Makes the drain, the reservations and the known servers survive a restart.
  virtual Result<> save_state() = 0;
  // Applies the configuration file, or returns why the present configuration stays in force. Renaming a
  // tenant that has items requires `is_forced`.
  virtual Result<ReloadReport> reload_config(ReloadMode mode, bool is_forced) = 0;
  // Hands the server to the program that is now at its path, which answers `command`. Returns only if that is
  // refused, with the cause.
  virtual std::string upgrade_program(const UpgradeCommand& command) = 0;
};

}  // namespace memtide
