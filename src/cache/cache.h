// One tenant's cache: a log of items in local and leased pages, under one index. This is the control
// plane's interface. Workers execute operations through CacheAccess.
//
// Thread-safe. No method waits for eviction or for the network.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string_view>

#include "base/clock.h"
#include "base/statistics/cache_statistics.h"
#include "base/types.h"
#include "base/waiter_list.h"
#include "cache/access/copy_lock.h"
#include "cache/log/cache_options.h"
#include "cache/log/chain.h"
#include "memory/page_arena.h"
#include "memory/page_io.h"

namespace memtide {

class BorrowedMetadata;
class CurveEstimator;
class ItemStore;
class SpaceManager;

class Cache {
 public:
  // Starts with `local_pages`, at least get_min_tenant_pages of them, or with none for
  // TenantManifest::restore_tenant. The references outlive the cache.
  Cache(const CacheOptions& options, std::span<const PageIndex> local_pages, const PageArena& arena,
        PageTransfer& transfer, CurveEstimator& estimator);
  // Requires that no CacheAccess, AccessState with contents or ChainReference exists, and that
  // run_maintenance is not running. Transfers may be pending.
  ~Cache();
  Cache(const Cache&) = delete;
  Cache& operator=(const Cache&) = delete;

  // Raises the target by their count. One thread at a time calls this and set_target_page_count.
  void add_local_pages(std::span<const PageIndex> pages);
  // Gives up the local pages beyond `page_count`, or beyond get_min_page_count if that is more. Their space
  // comes from clean copies and garbage first, and then from the items that are due soonest. A higher target
  // cancels the rest of a release.
  void set_target_page_count(uint32_t page_count);
  uint32_t get_target_page_count() const;
  // For the next `page_count` pages that it gives up, it evicts instead of waiting for a lender or for
  // max_bandwidth.
  void expedite_local_release(uint32_t page_count);
  // While enabled, a writer waits for further local pages instead of evicting. That ends after kMaxWriterWait
  // without a page, until the next one arrives.
  void set_awaits_lent_pages(bool is_enabled);

  void add_remote_pages(std::span<const RemotePage> pages);
  // Vacates up to `page_count` more pages at `lender`, empty and old ones first. Their items move to the
  // tenant's other pages, where they compete with the items already there.
  void release_remote_pages(Incarnation lender, uint32_t page_count);
  // Lowers the pending release at `lender` by up to `page_count` pages, which keep their remaining items.
  void cancel_remote_release(Incarnation lender, uint32_t page_count);
  // Stops using `pages` of `lender` before it returns, without reading them. Ignores unknown pages. Each
  // dropped page also counts towards a pending release at that lender. Their items are counted under `cause`.
  // Returns their number.
  uint64_t drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages, Cause cause);
  // The leased pages that hold no segment, preferring those that would be filled last.
  std::vector<RemotePage> list_empty_remote_pages(uint32_t max_count_per_lender) const;
  // The others, the cheapest to lose first: those whose segments have another copy, and then by deadline.
  std::vector<RemotePage> list_cold_remote_pages(uint32_t max_count_per_lender) const;

  // A replica page mirrors one of the pages above, at a lender in another rack. It is no part of the tenant's
  // capacity or of a release. drop_remote_pages takes it away, and return_remote_pages gives it up.
  void add_replica_pages(std::span<const RemotePage> pages);
  // The mirrors of the pages at `first_lender`, the most valuable first. With 0, the orphans: their first
  // pages are gone, so they hold the only copies.
  std::vector<RemotePage> list_replica_pages(Incarnation first_lender, uint32_t max_count) const;
  // Makes them ordinary leased pages, and frees the slots that they mirror. Ignores unknown pages and leases.
  void promote_replica_pages(std::span<const RemotePage> pages);
  // Gives up that many at once: unused ones first, then the least valuable, and orphans last.
  void release_replica_pages(uint32_t page_count);
  ReplicaReport get_replica_report(TimePoint now) const;

  // Does one bounded step of eviction, demotion, page release or index maintenance. Call it after
  // request_maintenance, until it returns kIdle, and at least once a second.
  MaintenanceStatus run_maintenance(TimePoint now, UnixSeconds unix_now);
  // How many threads should call it at once.
  uint32_t get_thread_demand() const;
  // Call after Status::kWouldBlock. `callback` is called once, on any thread and possibly at once, when a
  // retry may succeed or must fail.
  void add_waiter(std::function<void()> callback);
  // True while a write waits for run_maintenance to free space.
  bool has_stalled_writer() const;
  // True while new keys force evictions, whatever maintenance does. Takes no lock.
  bool is_overflowing() const;
  // Until `end_time`, such a tenant evicts local items instead of demoting them, as a local cache does.
  void suspend_demotion(TimePoint end_time);

  // The most pages, local and remote, that the index can address: 2 TiB, or 2 million segments.
  uint32_t get_page_limit() const;
  // The fewest local pages with which the cache works.
  uint32_t get_min_page_count() const;
  // The largest value that can be stored. It starts as 1 MiB, or half of size_pages if that is less.
  uint32_t get_max_value_bytes() const;
  void set_max_value_bytes(uint32_t byte_count);
  // A value of more than this many bytes is always a chain. One that is up to 300 bytes shorter can be.
  uint32_t get_max_record_bytes() const;
  // Applies to the values that are written from now on. It starts disabled.
  void set_compression_enabled(bool is_enabled);
  // While the items fit `page_count` pages, compaction goes before any step that leaves one only at a lender.
  void set_floor_page_count(uint32_t page_count);
  // Bounds the memory that the training of a dictionary takes while it runs.
  void set_max_training_bytes(uint64_t byte_count);
  // What the metadata of borrowed memory may take besides CacheOptions::metadata_budget. It starts as 0.
  void set_metadata_allowance_bytes(uint64_t byte_count);
  // The most remote pages that those two can describe. CacheUsage::max_remote_pages includes this limit.
  uint32_t get_metadata_page_limit() const;
  // While true, unread writes are evicted no earlier than other items, even if that costs hits.
  void set_keeps_unread_writes(bool is_enabled);
  // While true, all items are evicted in the order of their last use.
  void set_lru_order(bool is_enabled);
  // As CacheAccess::prepare_operations does.
  uint64_t hash_key(std::string_view key) const;
  CacheUsage get_usage(TimePoint now) const;
  CacheCounters get_counters() const;

  // After TenantManifest::restore_tenant, and before any batch or maintenance: each connection takes back the
  // chains that it held, and then the others become garbage. The first returns null for an unknown id.
  ChainReference reference_restored_chain(ChainId id) const;
  void release_restored_chains();
  // After the restoration of another server's manifest, and before any batch or maintenance. `local_pages`
  // include those of the manifest, and no release of the previous server continues. The cache takes the
  // leases of `remote_pages`, returns those that the manifest lacks, and drops its other remote pages with
  // their items.
  void finish_arrival(std::span<const PageIndex> local_pages, std::span<const AdoptedPage> remote_pages);

  // The time by which the tenant's items expire. A tenant that has moved keeps the clock of the server on
  // which it started, so a move neither revives an item nor expires one early.
  Duration get_precise_unix_time() const {
    return memtide::get_precise_unix_time() + unix_clock_offset_.load();
  }
  UnixSeconds get_unix_time() const { return to_unix_seconds(get_precise_unix_time()); }

 private:
  friend class CacheAccess;
  friend class SlotCopier;
  friend class TenantManifest;

  void adopt_remote_pages(std::span<const AdoptedPage> pages);

  const std::shared_ptr<WaiterList> waiters_ = std::make_shared<WaiterList>();
  CopyLocks copy_locks_;
  // A reply waits for a lender. It looks again each second, since its lease or its connection may have ended.
  std::atomic<bool> has_lender_waiter_{false};
  UnixSeconds lender_check_time_ = 0;
  std::atomic<Duration> unix_clock_offset_{};  // From this server's clock.
  const std::unique_ptr<ItemStore> store_;
  const std::unique_ptr<SpaceManager> space_;
  const std::unique_ptr<BorrowedMetadata> borrowed_metadata_;
};

}  // namespace memtide
