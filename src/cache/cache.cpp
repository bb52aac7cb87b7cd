#include "cache/cache.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "cache/cache_parts.h"

namespace memtide {
namespace {

// The pages without items, in a tenant without and with remote pages.
struct Overhead {
  float local_pages;
  float remote_pages;
};

// Typical values. See journal/segment-size.md.
constexpr Overhead kBlockOverhead{0.7F, 2.3F};
constexpr Overhead kPageOverhead{2.8F, 3.8F};

// The index is local and covers both tiers. That sets `min_local_pages`, and can lower `max_remote_pages`.
void apply_index_limits(uint32_t min_index_pages, CacheUsage& usage) {
  if (usage.item_count == 0 || usage.live_bytes == 0) {
    usage.min_local_pages = IndexMaintainer::get_min_local_pages(min_index_pages);
    return;
  }
  // Local items are evicted along with their entries, so only the remote ones set a lower bound.
  const double pages_per_index_page =
      static_cast<double>(usage.live_bytes) / static_cast<double>(usage.item_count) / kIndexBytesPerEntry;
  const double index_pages = usage.remote_pages / std::max(1.0, pages_per_index_page - 1);
  usage.min_local_pages =
      IndexMaintainer::get_min_local_pages(std::max(min_index_pages, static_cast<uint32_t>(index_pages) + 1));
  const double max_remote_pages =
      IndexMaintainer::get_max_index_pages(usage.local_pages) * (pages_per_index_page - 1);
  usage.max_remote_pages =
      static_cast<uint32_t>(std::clamp<double>(max_remote_pages, 0, usage.max_remote_pages));
}

}  // namespace

void Cache::Parts::schedule_flush(UnixSeconds time, UnixSeconds now) {
  const std::scoped_lock lock(flush_mutex_);
  flush_time_ = time;
  flush_if_due(now);
}

void Cache::Parts::flush_if_due(UnixSeconds now) {
  if (flush_time_ > now) return;
  storage.remote_tier.drop_all_segments();
  flush_time_ = kNoFlush;
  estimator.clear();
  storage.options.callbacks.request_maintenance();
}

Cache::Cache(const CacheOptions& options, std::span<const PageIndex> local_pages, const PageArena& arena,
             PageTransfer& transfer, CurveEstimator& estimator)
    : parts_(std::make_unique<Parts>(options, local_pages, arena, transfer, estimator)) {}

Cache::~Cache() = default;

void Cache::add_local_pages(std::span<const PageIndex> pages) {
  parts_->storage.log.add_pages(pages);
  parts_->storage.options.callbacks.request_maintenance();
}

void Cache::release_local_pages(uint32_t page_count) {
  parts_->storage.log.request_release(page_count);
  parts_->storage.options.callbacks.request_maintenance();
}

void Cache::add_remote_pages(std::span<const RemotePage> pages) {
  parts_->storage.remote_tier.add_remote_pages(pages);
  parts_->storage.options.callbacks.request_maintenance();
}

void Cache::release_remote_pages(Incarnation lender, uint32_t page_count) {
  parts_->storage.remote_tier.release_remote_pages(lender, page_count);
  parts_->storage.options.callbacks.request_maintenance();
}

void Cache::drop_remote_pages(Incarnation lender, std::span<const PageIndex> pages) {
  parts_->storage.remote_tier.drop_remote_pages(lender, pages);
  parts_->storage.options.callbacks.request_maintenance();
}

bool Cache::run_maintenance(TimePoint now, UnixSeconds unix_now) {
  parts_->apply_due_flush(unix_now);
  return parts_->maintenance.run_step(now, unix_now);
}

void Cache::add_waiter(std::function<void()> callback) { parts_->waiters->add_waiter(std::move(callback)); }

bool Cache::has_stalled_writer() const { return parts_->maintenance.has_stalled_writer(); }

// Half of the ids are kept for segments that wait for a grace period or a sweep.
uint32_t Cache::get_page_limit() const { return parts_->storage.format.get_segment_id_count() / 2; }

uint32_t Cache::get_min_page_count() const {
  return get_min_tenant_pages(parts_->storage.options.size_pages);
}

uint32_t Cache::get_max_value_bytes() const { return parts_->max_value_bytes; }

CacheUsage Cache::get_usage(TimePoint now) const {
  const Storage& storage = parts_->storage;
  const LogStatus log = storage.log.get_status();
  const RemoteStatus remote = storage.remote_tier.get_status(now);
  const uint32_t queued_upload_count = subtract_saturating(log.get_staged_page_count(), remote.upload_count);
  const Space reserve = parts_->maintenance.get_reserve(log);
  const Overhead overhead = log.segment_size == ExtentSize::kBlock ? kBlockOverhead : kPageOverhead;
  CacheUsage usage{
      .local_pages = log.page_count,
      .remote_pages = remote.page_count,
      .index_pages = storage.index.get_page_count(),
      .free_local_pages = subtract_saturating(log.free.block_count, reserve.block_count) / kBlocksPerPage,
      .free_remote_pages = subtract_saturating(remote.free_page_count, queued_upload_count),
      .max_remote_pages = subtract_saturating(get_page_limit(), log.page_count),
      .local_overhead_pages = overhead.local_pages,
      .remote_overhead_pages = overhead.remote_pages,
      .index_bytes = uint64_t{storage.index.get_block_count()} * (storage.page_bytes / kBlocksPerPage),
      .item_count = storage.get_entry_count(),
      .live_bytes = storage.get_live_bytes(),
  };
  apply_index_limits(storage.index.get_min_page_count(), usage);
  return usage;
}

CacheCounters Cache::get_counters() const {
  const Storage& storage = parts_->storage;
  CacheCounters counters;
  for (size_t index = 0; index < counters.values.size(); ++index) {
    counters.values[index] = storage.get_counter(static_cast<Counter>(index));
  }
  counters.values[static_cast<size_t>(Counter::kLostRemotePages)] =
      storage.remote_tier.get_status(TimePoint::min()).lost_page_count;
  return counters;
}

}  // namespace memtide
