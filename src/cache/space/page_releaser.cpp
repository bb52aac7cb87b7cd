#include "cache/space/page_releaser.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"

namespace memtide {

uint32_t PageReleaser::get_page_count(uint32_t local_page_count) const {
  return subtract_saturating(
      local_page_count,
      std::max(target_count_.load(), get_min_tenant_pages(store_.get_options().size_pages)));
}

std::optional<Duration> PageReleaser::update_owner_wait(const SpaceSnapshot& snapshot) {
  if (snapshot.release_count == 0) awaited_count_ = 0;
  if (awaited_count_ == 0) {
    wait_start_time_.reset();
    return std::nullopt;
  }
  wait_start_time_ = wait_start_time_.value_or(snapshot.now);
  return snapshot.now - *wait_start_time_;
}

MaintenanceStatus PageReleaser::run_step(const SpaceSnapshot& snapshot) {
  const uint32_t slots_per_page = store_.get_geometry().slots_per_page;
  // A resize of the index must be able to finish, beside a head of each kind.
  const uint32_t directory_count = store_.get_log().get_directories().get_slot_count();
  const uint32_t metadata_count = store_.count_metadata_slots();
  const uint32_t needed_slot_count =
      std::max(store_.get_index().get_peak_block_count() + directory_count + Log::kSpareSlotCount + 3,
               directory_count > 0 ? metadata_count + std::min(metadata_count, Log::kMinDataSlotCount) : 0);
  const uint32_t max_page_count =
      std::min(snapshot.release_count,
               subtract_saturating(snapshot.log.page_count * slots_per_page, needed_slot_count)) /
      slots_per_page;
  if (const bool is_active = max_page_count > 0; is_active != std::exchange(is_active_, is_active)) {
    store_.get_log().withhold_slots(is_active ? slots_per_page : 0, slots_per_page);
    if (!is_active) store_.get_log().cancel_drain();
    return MaintenanceStatus::kWorking;
  }
  if (!is_active_) return MaintenanceStatus::kIdle;
  const bool is_writers_turn = snapshot.log.has_failed_allocation && snapshot.log.client_credit > 0;
  // Compression fills segments before its garbage frees any.
  const bool awaits_compression = (snapshot.findings.compression.has_work || snapshot.findings.is_training) &&
                                  awaited_count_ == 0 && snapshot.local_surplus < 0 && !snapshot.is_evicting;
  const uint32_t retained_slot_count = Log::kSpareSlotCount + (is_writers_turn ? 1 : 0) +
                                       (awaits_compression ? snapshot.log.head_limit + 1 : 0);
  if (std::vector<PageIndex> pages = store_.get_log().take_empty_pages(max_page_count, retained_slot_count);
      !pages.empty()) {
    awaited_count_ =
        subtract_saturating<uint32_t>(awaited_count_, pages.size());  // A lost update is repeated.
    store_.get_log().withhold_slots(slots_per_page, slots_per_page);
    store_.get_options().callbacks.return_local_pages(std::move(pages));
    return MaintenanceStatus::kWorking;
  }
  MaintenanceStatus result = MaintenanceStatus::kIdle;
  for (const auto& [slot, owner] : store_.get_log().drain_page(retained_slot_count)) {
    result = std::max(result, vacate_slot(slot, owner, retained_slot_count));
  }
  return result;
}

MaintenanceStatus PageReleaser::vacate_slot(SlotIndex slot, SlotOwner owner, uint32_t retained_slot_count) {
  Log& log = store_.get_log();
  if (owner == kIndexSlot) {
    const std::optional<SlotIndex> target = log.allocate_index_block(retained_slot_count);
    if (!target) return MaintenanceStatus::kIdle;
    store_.get_index().move_block(slot, *target);
    log.free_index_block(slot);
    return MaintenanceStatus::kWorking;
  }
  if (owner == kDirectorySlot) {
    return log.move_directory_slot(slot, retained_slot_count) ? MaintenanceStatus::kWorking
                                                              : MaintenanceStatus::kIdle;
  }
  Segment& segment = log.get_segment(owner);
  if (!segment.maintenance.is_listed) return MaintenanceStatus::kPolling;
  if (segment.maintenance.is_claimed) return MaintenanceStatus::kIdle;  // Its job will end.
  log.close_segment(segment);
  if (!log.is_complete(segment)) return MaintenanceStatus::kPolling;
  return log.move_segment(segment, retained_slot_count) ? MaintenanceStatus::kWorking
                                                        : MaintenanceStatus::kIdle;
}

}  // namespace memtide
