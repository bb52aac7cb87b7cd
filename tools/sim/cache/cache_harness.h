// A cache on a FakeNetwork, with the test in the roles of tracker, maintenance thread and connections.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "cache/cache_access.h"
#include "cache/manifest/slot_copier.h"
#include "cache/manifest/tenant_manifest.h"
#include "market/curve/curve_estimator.h"
#include "tools/sim/cache/fake_network.h"

namespace memtide {

struct HarnessOptions {
  uint32_t page_bytes = 16 * kKiB;
  uint32_t local_pages = 16;
  uint32_t remote_pages = 0;
  uint32_t spare_pages = 0;  // Count as released, so that restore_local_pages adds them.
  uint32_t worker_count = 1;
  uint32_t job_thread_count = 1;  // However small the tenant is.
  uint64_t seed = 1;
  bool compresses_values = false;
  bool can_move = false;  // The arena has a second half, which stands for another server's.
  SurvivorPolicy survivor_policy = SurvivorPolicy::kAdaptive;
  // Of further lenders, which follow the first kLenderCount and start without pages.
  std::span<const std::string_view> extra_racks;
};

struct MoveOptions {
  std::chrono::milliseconds steady_clock_shift{};  // Of the new server.
  Incarnation lost_lender = 0;                     // It passes no lease on.
  bool promotes_replicas = false;                  // The lenders have done so since the manifest.
};

// Thread-safe.
class CacheHarness {
 public:
  static constexpr Incarnation kLenderCount = 2;  // Their incarnations start at 1.

  explicit CacheHarness(const HarnessOptions& options,
                        std::shared_ptr<MetadataBudget> metadata_budget = std::make_shared<MetadataBudget>());

  Cache& get_cache() { return *cache_; }
  const CacheOptions& get_cache_options() const { return cache_options_; }
  CurveEstimator& get_estimator() { return *estimator_; }
  const PageArena& get_arena() const { return arena_; }
  FakeNetwork& get_network() { return network_; }
  Lender& get_lender(Incarnation lender) { return *lenders_[lender - 1]; }
  uint64_t get_counter(Counter counter) const { return cache_->get_counters()[counter]; }
  CacheUsage get_usage() const { return cache_->get_usage(get_time()); }

  TimePoint get_time() const {
    return TimePoint(std::chrono::milliseconds(milliseconds_)) + steady_clock_shift_;
  }
  UnixSeconds get_unix_time() const { return 1'800'000'000 + (milliseconds_ / 1000); }
  void advance_time(std::chrono::milliseconds duration) {
    milliseconds_ += duration.count();
    network_.set_time(get_time());
  }

  // Leases the lowest unleased pages, so that page numbers are reused.
  void lease_pages(Incarnation lender, uint32_t page_count);
  void lease_replica_pages(Incarnation lender, uint32_t page_count);
  uint32_t count_leased_pages(Incarnation lender) const;  // Of both kinds.
  // Of both kinds, the lowest pages first.
  void recall_pages(Incarnation lender, uint32_t page_count, Cause cause = Cause::kRecalled);
  void release_local_pages(uint32_t page_count);
  // Released local pages are overwritten at once, as their next owner would. This adds them back.
  void restore_local_pages();
  size_t get_released_local_count() const;

  // These two are not thread-safe. See TenantManifest.
  std::vector<std::string> save_manifest() const;
  // Replaces the cache, unless it fails. Every TestClient has discarded its state.
  Result<> restore_manifest(const std::vector<std::string>& parts);

  // One thread calls these two, which require HarnessOptions::can_move. The first starts a move or a round if
  // necessary, and copies up to `slot_count` slots of the round. It returns their bytes.
  size_t copy_slots(size_t slot_count);
  // As restore_manifest, but into the other half of the arena, and with new leases. It overwrites this half.
  Result<> finish_move(const MoveOptions& options = {});

  // Returns true if more work is ready.
  bool run_maintenance_step();
  // What happens while a connection is parked: a step, or else a transfer, or else a millisecond passes.
  void serve_blocked_client();
  // Runs maintenance and delivers transfers until nothing is left to do.
  void finish_maintenance();
  void finish_requested_maintenance() {
    if (is_maintenance_requested_.load(std::memory_order_relaxed)) finish_maintenance();
  }

 private:
  std::vector<RemotePage> take_unleased_pages(Incarnation lender, uint32_t page_count);
  Result<> replace_cache(const std::vector<std::string>& parts, const TenantManifest::Relocation* relocation);
  std::vector<AdoptedPage> transfer_leases(const MoveOptions& options);

  PageArena arena_;
  FakeNetwork network_;
  std::unique_ptr<CurveEstimator> estimator_;
  CacheOptions cache_options_;
  std::vector<std::shared_ptr<Lender>> lenders_;
  std::atomic<int64_t> milliseconds_{0};
  Duration steady_clock_shift_{};
  std::atomic<bool> is_maintenance_requested_{false};

  std::mutex tracker_mutex_;  // Keeps leases and recalls in order.
  mutable std::mutex mutex_;
  std::vector<PageIndex> released_local_pages_;
  std::vector<std::map<PageIndex, LeaseGeneration>> leased_pages_;
  LeaseGeneration next_generation_ = 1;
  std::unique_ptr<Cache> cache_;

  std::vector<PageIndex> image_pages_;  // The other half of the arena, in descending order.
  std::optional<SlotCopier> copier_;
  size_t round_slot_count_ = 0;
  size_t copied_slot_count_ = 0;
};

// An OperationResult that owns its value.
struct Reply {
  Status status = Status::kNotFound;
  std::string value;
  uint64_t cas = 0;
  uint32_t client_flags = 0;
  UnixSeconds expiry = 0;
  // The value is a chain that the operation did not need, or that moved or was evicted as it was being read.
  bool is_truncated = false;
  bool was_unavailable = false;
};

// One connection. Not thread-safe.
class TestClient {
 public:
  explicit TestClient(CacheHarness& harness, uint32_t worker_index = 0)
      : harness_(harness), worker_index_(worker_index), reader_(harness.get_network()) {}

  // Starts a batch. `operations` and their bytes stay valid until it ends.
  void start_batch(std::span<Operation> operations);
  // Delivers pending reads, and executes until the batch ends or needs another round trip or a wait. Returns
  // true if it has ended.
  bool resume_batch();
  // The rest of the batch starts anew, as after an upgrade.
  void discard_state();
  const std::vector<Reply>& get_replies() const { return replies_; }
  uint64_t get_remote_read_bytes() const { return reader_.get_read_bytes(); }

  // Runs maintenance only as long as the operation is blocked.
  Reply execute_operation(Operation operation);
  std::optional<std::string> get(std::string_view key);
  // Lets maintenance catch up afterwards.
  Status set(std::string_view key, std::string_view value, ClientExpiry expiry = 0);
  void flush_items(ClientExpiry delay = 0);

 private:
  // Returns kOk, or why the batch has to wait.
  Status execute_batch();

  CacheHarness& harness_;
  const uint32_t worker_index_;
  FakeReader reader_;
  AccessState state_;
  std::span<Operation> operations_;
  std::vector<Reply> replies_;
};

}  // namespace memtide
