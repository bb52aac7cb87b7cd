#include "cache/borrowed_metadata.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "base/arithmetic.h"
#include "cache/maintainer/index_maintainer.h"

namespace memtide {
namespace {

// The entries of the lease's and the RemoteTier's tables, with the space that a hash table needs to grow.
constexpr uint64_t kBytesPerPage = 256;
// Likewise those of the SegmentOrder, and the lists in a Segment.
constexpr uint64_t kBytesPerSlot = sizeof(Segment) + 160;

// The larger of these describes all chains of a tenant's own size, unless its pages are small or it has
// grown.
constexpr uint64_t kMinUnchargedBytes = 8 * kMiB;
constexpr uint64_t kOwnBytesPerUnchargedByte = 100;

constexpr double kHomeBytesPerRemoteItem = kIndexBytesPerEntry + RecordDirectories::kSlotBytesPerRecord;
constexpr double kMinRemotePagesPerLocalPage = 0.5;

constexpr uint64_t kMaxEvictionsPerStep = 256;
constexpr uint32_t kSamplesPerEviction = 16;

}  // namespace

void BorrowedMetadata::set_allowance_bytes(uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  allowance_bytes_ = byte_count;
  update_shared_bytes();
}

void BorrowedMetadata::record_page_count(uint32_t remote_page_count) {
  const std::scoped_lock lock(mutex_);
  page_table_bytes_ = std::max(page_table_bytes_, remote_page_count * get_bytes_per_page());
  update_shared_bytes();
}

uint32_t BorrowedMetadata::get_max_page_count() const {
  const uint64_t page_bytes = store_.get_geometry().page_bytes;
  const uint64_t chain_bytes_per_page =
      store_.get_chains().get_byte_count() / (1 + (store_.get_live_bytes() / page_bytes));
  const std::scoped_lock lock(mutex_);
  const uint64_t max_bytes = get_max_bytes();
  // Half is left for chains and for other tenants.
  const uint64_t table_bytes =
      std::max(page_table_bytes_, std::min(max_bytes / 2, subtract_saturating(max_bytes, chain_bytes_)));
  const uint64_t page_count =
      std::min(table_bytes / get_bytes_per_page(), max_bytes / (get_bytes_per_page() + chain_bytes_per_page));
  return std::min<uint64_t>(page_count, UINT32_MAX);
}

void BorrowedMetadata::apply_limits(CacheUsage& usage) const {
  usage.max_remote_pages = std::min(usage.max_remote_pages, get_max_page_count());
  if (usage.item_count == 0 || usage.live_bytes == 0) return;
  const double item_bytes = static_cast<double>(usage.live_bytes) / static_cast<double>(usage.item_count);
  // The rest of the local pages holds items, which need entries too.
  const auto get_max_ratio = [&](double local_share, double bytes_per_remote_item) {
    return ((local_share * item_bytes) - ((1 - local_share) * kIndexBytesPerEntry)) / bytes_per_remote_item;
  };
  const double remote_pages_per_local_page =
      std::max(kMinRemotePagesPerLocalPage,
               std::min(get_max_ratio(1.0 / IndexMaintainer::kSlotsPerIndexBlock, kIndexBytesPerEntry),
                        get_max_ratio(Log::kMaxMetadataShare, kHomeBytesPerRemoteItem)));
  // Local items are evicted along with their entries, so only the remote ones set a lower bound.
  usage.min_local_pages =
      std::max(usage.min_local_pages,
               static_cast<uint32_t>(std::ceil(usage.remote_pages / remote_pages_per_local_page)));
  usage.max_remote_pages = static_cast<uint32_t>(
      std::min<double>(usage.local_pages * remote_pages_per_local_page, usage.max_remote_pages));
}

bool BorrowedMetadata::evict_excess_chains() {
  const uint64_t all_bytes = store_.get_chains().get_byte_count();
  checked_bytes_ = std::min(checked_bytes_, all_bytes);
  if (checked_bytes_ == all_bytes) return false;
  const uint64_t needed_bytes = estimate_chain_bytes();
  std::unique_lock lock(mutex_);
  chain_bytes_ =
      std::max(chain_bytes_, std::min(needed_bytes, subtract_saturating(get_max_bytes(), page_table_bytes_)));
  update_shared_bytes();
  const uint64_t excess_bytes = subtract_saturating(needed_bytes, chain_bytes_);
  lock.unlock();
  const uint64_t count = std::min(excess_bytes / ChainTable::kMaxBytesPerChain, kMaxEvictionsPerStep);
  bool has_evicted = false;
  for (uint64_t index = 0; index < count; ++index) has_evicted |= evict_sampled_chain();
  if (count == 0) checked_bytes_ = all_bytes;
  return has_evicted;
}

uint64_t BorrowedMetadata::get_bytes_per_page() const {
  return kBytesPerPage + (store_.get_geometry().slots_per_page * kBytesPerSlot);
}

uint64_t BorrowedMetadata::estimate_chain_bytes() const {
  const uint64_t own_bytes =
      uint64_t{std::max(store_.get_options().size_pages, store_.get_log().get_status().page_count)} *
      store_.get_geometry().page_bytes;
  const uint64_t all_bytes = store_.get_chains().get_byte_count();
  const double own_share =
      static_cast<double>(own_bytes) / static_cast<double>(std::max(store_.get_live_bytes(), own_bytes));
  const uint64_t max_uncharged_bytes = std::max(kMinUnchargedBytes, own_bytes / kOwnBytesPerUnchargedByte);
  return subtract_saturating(
      all_bytes,
      std::min(static_cast<uint64_t>(own_share * static_cast<double>(all_bytes)), max_uncharged_bytes));
}

// A chain's fields are local, so this needs no read of its segments, which become garbage.
bool BorrowedMetadata::evict_sampled_chain() {
  const EvictionTime time = store_.get_clock().get_time();
  const Chain* victim = nullptr;
  EvictionEpoch min_deadline = INT64_MAX;
  for (uint32_t count = 0; count < kSamplesPerEviction; ++count) {
    const Chain& chain = store_.get_chains().get_chain(engine_() % store_.get_chains().get_end_id());
    if (chain.reference_count != 1) continue;  // It is free, or a client uses it.
    const std::scoped_lock lock(store_.get_index().get_lock(chain.hash));
    const IndexSlot* slot = store_.find_chain_slot(chain);
    if (slot == nullptr) continue;
    const EvictionEpoch deadline =
        store_.get_deadline(time, slot->load_entry(), chain.get_record_bytes(), chain.hash);
    if (deadline < min_deadline) std::tie(victim, min_deadline) = std::pair(&chain, deadline);
  }
  if (victim == nullptr) return false;
  const std::scoped_lock lock(store_.get_index().get_lock(victim->hash));
  IndexSlot* slot = store_.find_chain_slot(*victim);
  if (slot == nullptr) return false;
  store_.evict_entry(*slot, victim->hash, store_.get_maintenance_state());
  return true;
}

uint64_t BorrowedMetadata::get_max_bytes() const {
  return allowance_bytes_ + shared_bytes_ +
         subtract_saturating(budget_.max_bytes.load(), budget_.used_bytes.load());
}

void BorrowedMetadata::update_shared_bytes() {
  const uint64_t byte_count = subtract_saturating(page_table_bytes_ + chain_bytes_, allowance_bytes_);
  budget_.used_bytes += byte_count - std::exchange(shared_bytes_, byte_count);
}

}  // namespace memtide
