#include "tools/workload/lru_stack.h"

#include <algorithm>

namespace memtide::bench {
namespace {

constexpr size_t kMinSlotCount = 64;

size_t get_lowest_bit(size_t value) { return value & (~value + 1); }

}  // namespace

std::optional<uint64_t> LruStack::get_distance(KeyId key) const {
  if (!contains(key)) return std::nullopt;
  int64_t older_bytes = 0;
  for (size_t node = slot_by_key_[key] - 1; node > 0; node -= get_lowest_bit(node)) {
    older_bytes += tree_[node];
  }
  return total_bytes_ - static_cast<uint64_t>(older_bytes);
}

void LruStack::push_key(KeyId key, uint32_t item_bytes) {
  erase_key(key);
  if (slots_.size() >= tree_.size()) compact_slots();
  if (key >= slot_by_key_.size()) slot_by_key_.resize(size_t{key} + 1);
  slot_by_key_[key] = static_cast<uint32_t>(slots_.size());
  add_to_tree(slots_.size(), item_bytes);
  slots_.push_back({key, item_bytes});
  total_bytes_ += item_bytes;
}

void LruStack::erase_key(KeyId key) {
  if (!contains(key)) return;
  Slot& slot = slots_[slot_by_key_[key]];
  add_to_tree(slot_by_key_[key], -int64_t{slot.item_bytes});
  total_bytes_ -= slot.item_bytes;
  slot.item_bytes = 0;
  slot_by_key_[key] = 0;
}

void LruStack::evict_to_capacity(uint64_t capacity_bytes) {
  for (; total_bytes_ > capacity_bytes; ++oldest_slot_) {
    if (slots_[oldest_slot_].item_bytes != 0) erase_key(slots_[oldest_slot_].key);
  }
}

// Removes vacant slots and leaves as many free slots as occupied ones, so its cost is amortized.
void LruStack::compact_slots() {
  const auto is_vacant = [](const Slot& slot) { return slot.item_bytes == 0; };
  slots_.erase(std::remove_if(slots_.begin() + 1, slots_.end(), is_vacant), slots_.end());
  oldest_slot_ = 1;
  tree_.assign(std::max(kMinSlotCount, 2 * slots_.size()), 0);
  for (size_t node = 1; node < tree_.size(); ++node) {
    if (node < slots_.size()) {
      slot_by_key_[slots_[node].key] = static_cast<uint32_t>(node);
      tree_[node] += slots_[node].item_bytes;
    }
    if (const size_t parent = node + get_lowest_bit(node); parent < tree_.size())
      tree_[parent] += tree_[node];
  }
}

void LruStack::add_to_tree(size_t slot, int64_t bytes) {
  for (size_t node = slot; node < tree_.size(); node += get_lowest_bit(node)) tree_[node] += bytes;
}

}  // namespace memtide::bench
