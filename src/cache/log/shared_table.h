// Numbers the shared objects that segments refer to, so that a segment holds no pointer. An object is
// destroyed a grace period after its last reference has been released. Thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <stdexcept>
#include <utility>
#include <vector>

#include "cache/log/reclamation_epochs.h"
#include "cache/log/stable_table.h"

namespace memtide {

using SharedId = uint32_t;
inline constexpr SharedId kNoSharedId = UINT32_MAX;

template <typename Object>
class SharedTable {
 public:
  SharedTable(ReclamationEpochs& epochs, uint32_t max_size) : epochs_(epochs), entries_(max_size) {}

  // Requires a reference, or a read section in which one existed.
  const std::shared_ptr<Object>& get_object(SharedId id) const { return entries_[id].object; }

  // Returns an id with one reference.
  SharedId add_object(std::shared_ptr<Object> object) {
    const std::scoped_lock lock(mutex_);
    if (free_ids_.empty()) {
      if (entries_.add_element() == nullptr) throw std::length_error("SharedTable: max_size exceeded");
      free_ids_.push_back(entries_.size() - 1);
    }
    const SharedId id = free_ids_.back();
    free_ids_.pop_back();
    entries_[id] = {std::move(object), 1};
    return id;
  }

  void add_reference(SharedId id) {
    const std::scoped_lock lock(mutex_);
    ++entries_[id].reference_count;
  }

  void release_reference(SharedId id) {
    const std::scoped_lock lock(mutex_);
    if (--entries_[id].reference_count == 0) released_ids_.emplace_back(epochs_.start_grace_period(), id);
  }

  // Destroys the objects whose grace period has elapsed.
  void reclaim_objects() {
    const std::scoped_lock lock(mutex_);
    std::erase_if(released_ids_, [&](const auto& released) {
      const auto [grace_period, id] = released;
      if (!epochs_.has_elapsed(grace_period)) return false;
      entries_[id].object.reset();
      free_ids_.push_back(id);
      return true;
    });
  }

  // Saves `encode(object)` of each referenced object, and restores `decode` of that under the same id. The
  // holders then call restore_reference, and one of them release_unreferenced_objects.
  template <typename Encoded>
  void visit_objects(auto& visit, const auto& encode, const auto& decode) {
    std::vector<std::optional<Encoded>> objects(entries_.size());
    for (SharedId id = 0; id < objects.size(); ++id) {
      if (entries_[id].reference_count > 0) objects[id] = encode(*entries_[id].object);
    }
    visit(objects);
    visit.run_if_reading([&] {
      for (const std::optional<Encoded>& object : objects) {
        Entry* entry = entries_.add_element();
        require_state(entry != nullptr, "there are {} shared objects", objects.size());
        if (object) entry->object = decode(*object);
      }
    });
  }
  void restore_reference(SharedId id) {
    require_state(id < entries_.size() && entries_[id].object != nullptr, "the key or lender {} is missing",
                  id);
    ++entries_[id].reference_count;
  }
  // Calls `update` with the pointer of each object. Requires that no other thread uses the table.
  void update_objects(const auto& update) {
    for (SharedId id = 0; id < entries_.size(); ++id) {
      if (entries_[id].object != nullptr) update(entries_[id].object);
    }
  }
  void release_unreferenced_objects() {
    for (SharedId id = 0; id < entries_.size(); ++id) {
      if (entries_[id].reference_count > 0) continue;
      entries_[id].object.reset();
      free_ids_.push_back(id);
    }
  }

 private:
  struct Entry {
    std::shared_ptr<Object> object;
    uint32_t reference_count = 0;
  };

  ReclamationEpochs& epochs_;
  std::mutex mutex_;
  StableTable<Entry> entries_;
  std::vector<SharedId> free_ids_;
  std::vector<std::pair<uint64_t, SharedId>> released_ids_;  // Each after its grace period.
};

}  // namespace memtide
