#include "cache/cache.h"

#include <algorithm>
#include <utility>

#include "cache/borrowed_metadata.h"
#include "cache/maintainer/directory_scan.h"
#include "cache/space/space_manager.h"

namespace memtide {

Cache::Cache(const CacheOptions& options, std::span<const PageIndex> local_pages, const PageArena& arena,
             PageTransfer& transfer, CurveEstimator& estimator)
    : store_(std::make_unique<ItemStore>(options, local_pages, arena, estimator)),
      space_(std::make_unique<SpaceManager>(*store_, transfer, *waiters_)),
      borrowed_metadata_(std::make_unique<BorrowedMetadata>(*store_)) {
  set_max_value_bytes(std::min(kMiB, uint64_t{options.size_pages} * arena.get_page_bytes() / 2));
}

Cache::~Cache() = default;

void Cache::add_local_pages(std::span<const PageIndex> pages) {
  // The target is first, so that the new pages are not given up.
  space_->get_releaser().set_target_count(get_target_page_count() + pages.size());
  store_->get_log().add_pages(pages);
  store_->get_options().callbacks.request_maintenance();
}

uint32_t Cache::get_target_page_count() const { return space_->get_releaser().get_target_count(); }

void Cache::set_target_page_count(uint32_t page_count) {
  space_->get_releaser().set_target_count(page_count);
  store_->get_options().callbacks.request_maintenance();
}

void Cache::expedite_local_release(uint32_t page_count) {
  space_->get_releaser().expedite_release(page_count);
  store_->get_options().callbacks.request_maintenance();
}

void Cache::set_awaits_lent_pages(bool is_enabled) {
  space_->get_wait_queue().set_awaits_lent_pages(is_enabled);
}

void Cache::add_remote_pages(std::span<const RemotePage> pages) {
  space_->get_remote_tier().add_remote_pages(pages);
  borrowed_metadata_->record_page_count(space_->get_remote_tier().get_status(TimePoint::min()).page_count);
  store_->get_options().callbacks.request_maintenance();
}

void Cache::release_remote_pages(Incarnation lender, uint32_t page_count) {
  space_->get_remote_tier().release_remote_pages(lender, page_count);
  store_->get_options().callbacks.request_maintenance();
}

void Cache::cancel_remote_release(Incarnation lender, uint32_t page_count) {
  space_->get_remote_tier().cancel_remote_release(lender, page_count);
  store_->get_options().callbacks.request_maintenance();
}

std::vector<RemotePage> Cache::list_empty_remote_pages(uint32_t max_count_per_lender) const {
  return space_->get_remote_tier().list_empty_pages(max_count_per_lender);
}

std::vector<RemotePage> Cache::list_cold_remote_pages(uint32_t max_count_per_lender) const {
  return space_->get_remote_tier().list_cold_pages(max_count_per_lender);
}

uint64_t Cache::drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages, Cause cause) {
  uint64_t item_count = 0;
  space_->get_remote_tier().drop_remote_pages(lender, pages, cause, [&](const Segment& segment) {
    item_count += count_lost_items(*store_, segment);
  });
  store_->get_options().callbacks.request_maintenance();
  return item_count;
}

void Cache::add_replica_pages(std::span<const RemotePage> pages) {
  space_->get_remote_tier().add_replica_pages(pages);
  store_->get_options().callbacks.request_maintenance();
}

std::vector<RemotePage> Cache::list_replica_pages(Incarnation first_lender, uint32_t max_count) const {
  return space_->get_remote_tier().list_replica_pages(first_lender, max_count);
}

void Cache::promote_replica_pages(std::span<const RemotePage> pages) {
  space_->get_remote_tier().promote_replica_pages(pages);
  borrowed_metadata_->record_page_count(space_->get_remote_tier().get_status(TimePoint::min()).page_count);
  store_->get_options().callbacks.request_maintenance();
}

void Cache::release_replica_pages(uint32_t page_count) {
  space_->get_remote_tier().release_replica_pages(page_count);
  store_->get_options().callbacks.request_maintenance();
}

ReplicaReport Cache::get_replica_report(TimePoint now) const {
  return space_->get_replicator().get_report(now);
}

MaintenanceStatus Cache::run_maintenance(TimePoint now, UnixSeconds unix_now) {
  return space_->run_step(now, unix_now, [&] {
    if (std::exchange(lender_check_time_, unix_now) != unix_now && has_lender_waiter_.exchange(false))
      waiters_->notify_waiters();
    return borrowed_metadata_->evict_excess_chains() ? MaintenanceStatus::kWorking : MaintenanceStatus::kIdle;
  });
}

uint32_t Cache::get_thread_demand() const { return space_->get_thread_demand(); }

void Cache::add_waiter(std::function<void()> callback) { waiters_->add_waiter(std::move(callback)); }

uint64_t Cache::hash_key(std::string_view key) const { return store_->hash_key(key); }

bool Cache::is_overflowing() const { return space_->is_overflowing(); }

void Cache::suspend_demotion(TimePoint end_time) { space_->suspend_demotion(end_time); }

bool Cache::has_stalled_writer() const { return space_->get_wait_queue().has_parked_writer(); }

uint32_t Cache::get_page_limit() const { return space_->get_page_limit(); }

uint32_t Cache::get_min_page_count() const { return get_min_tenant_pages(store_->get_options().size_pages); }

uint32_t Cache::get_max_value_bytes() const { return store_->get_max_value_bytes(); }

void Cache::set_max_value_bytes(uint32_t byte_count) { store_->set_max_value_bytes(byte_count); }

uint32_t Cache::get_max_record_bytes() const { return store_->get_geometry().max_record_bytes; }

void Cache::set_compression_enabled(bool is_enabled) { store_->get_compressor().set_enabled(is_enabled); }

void Cache::set_floor_page_count(uint32_t page_count) { space_->set_floor_page_count(page_count); }

void Cache::set_max_training_bytes(uint64_t byte_count) {
  store_->get_compressor().set_max_training_bytes(byte_count);
}

void Cache::set_lru_order(bool is_enabled) { store_->get_policy().set_lru_order(is_enabled); }

void Cache::set_keeps_unread_writes(bool is_enabled) {
  store_->get_policy().set_keeps_unread_writes(is_enabled);
}

void Cache::set_metadata_allowance_bytes(uint64_t byte_count) {
  borrowed_metadata_->set_allowance_bytes(byte_count);
}

uint32_t Cache::get_metadata_page_limit() const { return borrowed_metadata_->get_max_page_count(); }

CacheUsage Cache::get_usage(TimePoint now) const {
  CacheUsage usage = space_->get_usage(now);
  borrowed_metadata_->apply_limits(usage);
  return usage;
}

CacheCounters Cache::get_counters() const {
  CacheCounters counters = store_->get_counters();
  const uint32_t slots_per_page = store_->get_geometry().slots_per_page;
  counters[Counter::kLostRemotePages] =
      (space_->get_remote_tier().get_status(TimePoint::min()).lost_segment_count + slots_per_page - 1) /
      slots_per_page;
  return counters;
}

ChainReference Cache::reference_restored_chain(ChainId id) const {
  const ChainTable& chains = store_->get_chains();
  return id < chains.get_end_id() ? chains.try_reference_chain(id) : nullptr;
}

void Cache::release_restored_chains() { store_->release_restored_chains(); }

void Cache::finish_arrival(std::span<const PageIndex> local_pages,
                           std::span<const AdoptedPage> remote_pages) {
  const std::vector<PageIndex> held_pages = store_->get_log().list_local_slots().pages;
  std::vector<PageIndex> further_pages;
  std::ranges::copy_if(local_pages, std::back_inserter(further_pages),
                       [&](PageIndex page) { return !std::ranges::binary_search(held_pages, page); });
  set_target_page_count(held_pages.size());
  add_local_pages(further_pages);
  expedite_local_release(0);
  set_awaits_lent_pages(false);
  adopt_remote_pages(remote_pages);
}

void Cache::adopt_remote_pages(std::span<const AdoptedPage> pages) {
  const auto make_key = [](const RemotePage& page) {
    return std::tuple(page.lender->get_incarnation(), page.page, page.generation);
  };
  absl::flat_hash_map<std::tuple<Incarnation, PageIndex, LeaseGeneration>, const AdoptedPage*> unmatched;
  for (const AdoptedPage& adopted : pages) unmatched[make_key(adopted.page)] = &adopted;
  std::map<Incarnation, std::vector<PageIndex>> lost_pages;
  std::vector<RemotePage> first_pages;
  for (const RemotePage& page : space_->get_remote_tier().renew_leases(pages)) {
    const auto adopted = unmatched.extract(make_key(page));
    if (adopted.empty()) {
      lost_pages[page.lender->get_incarnation()].push_back(page.page);
    } else if (!adopted.mapped()->is_replica) {
      first_pages.push_back(page);
    }
  }
  for (const auto& [lender, indexes] : lost_pages) drop_remote_pages(lender, indexes, Cause::kLenderLost);
  promote_replica_pages(first_pages);  // A lender can have promoted one since the manifest was saved.
  std::vector<RemotePage> unused_pages;
  for (const AdoptedPage& adopted : pages) {
    if (unmatched.contains(make_key(adopted.page))) unused_pages.push_back(adopted.page);
  }
  if (!unused_pages.empty()) store_->get_options().callbacks.return_remote_pages(std::move(unused_pages));
}

}  // namespace memtide
