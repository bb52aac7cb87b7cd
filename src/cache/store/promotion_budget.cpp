#include "cache/store/promotion_budget.h"

#include <algorithm>

namespace memtide {
namespace {

// The simulated cache holds about this many keys, and at most four times as many.
constexpr uint64_t kSampledItemCount = 1024;
// Garbage and free slots take the rest. A simulated cache that is too large would promote without end.
constexpr double kUsableLocalShare = 0.8;
// A promotion also demotes an item and leaves garbage in a leased page.
constexpr int64_t kExcessHitsPerPromotion = 2;
// The budget stays within this fraction of the local size on both sides of 0, so old evidence is forgotten.
constexpr int64_t kLocalBytesPerBudgetByte = 64;
constexpr uint32_t kEventsPerUpdate = 1024;
constexpr uint32_t kMaxLocalEventCount = 64 * 1024;

}  // namespace

void PromotionBudget::record_events(std::span<const KeyEvent> events,
                                    absl::FunctionRef<Conditions()> get_conditions) {
  std::unique_lock lock(mutex_, std::defer_lock);
  for (const KeyEvent& event : events) {
    const uint32_t threshold = threshold_.load(std::memory_order_relaxed);
    if (threshold == 0 ? !event.is_remote : get_sample_bits(event.hash) >= threshold) continue;
    if (!lock && !lock.try_lock()) return;
    if (threshold_ == 0 || ++event_count_ % kEventsPerUpdate == 0) apply_conditions(get_conditions());
    if (get_sample_bits(event.hash) < threshold_) apply_event(event);
  }
}

bool PromotionBudget::try_spend_bytes(uint64_t byte_count) {
  if (budget_bytes_.load(std::memory_order_relaxed) <= 0) return false;
  budget_bytes_.fetch_sub(static_cast<int64_t>(byte_count), std::memory_order_relaxed);
  return true;
}

void PromotionBudget::apply_conditions(const Conditions& conditions) {
  local_bytes_ = static_cast<uint64_t>(kUsableLocalShare * static_cast<double>(conditions.local_bytes));
  const uint64_t threshold =
      kSampleSpace * kSampledItemCount * conditions.mean_item_bytes / (local_bytes_ + 1);
  threshold_ = std::max<uint64_t>(std::min<uint64_t>(threshold, conditions.sample_threshold), 1);
}

void PromotionBudget::apply_event(const KeyEvent& event) {
  const bool is_simulated_hit = remove_item(event.hash);
  if (event.kind == KeyEvent::Kind::kHit && is_simulated_hit == event.is_remote) {
    const int64_t byte_count =
        int64_t{event.item_bytes} * kSampleSpace / threshold_ / kExcessHitsPerPromotion;
    const int64_t limit = static_cast<int64_t>(local_bytes_) / kLocalBytesPerBudgetByte;
    budget_bytes_ = std::clamp(budget_bytes_ + (event.is_remote ? byte_count : -byte_count), -limit, limit);
  }
  if (event.item_bytes > 0) {
    positions_[event.hash] = items_.insert(items_.begin(), {event.hash, event.item_bytes});
    sampled_bytes_ += event.item_bytes;
  }
  local_event_count_ = event.is_remote ? 0 : local_event_count_ + 1;
  if (local_event_count_ >= kMaxLocalEventCount) {
    threshold_ = local_event_count_ = 0;
    budget_bytes_ = 0;
  }
  const uint64_t capacity_bytes = local_bytes_ / 256 * threshold_ / (kSampleSpace / 256);
  while (sampled_bytes_ > capacity_bytes || items_.size() > 4 * kSampledItemCount)
    remove_item(items_.back().hash);
}

bool PromotionBudget::remove_item(uint64_t hash) {
  const auto position = positions_.find(hash);
  if (position == positions_.end()) return false;
  sampled_bytes_ -= position->second->byte_count;
  items_.erase(position->second);
  positions_.erase(position);
  return true;
}

}  // namespace memtide
