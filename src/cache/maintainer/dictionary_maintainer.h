// Connects a tenant's dictionaries to its log: samples the latest local values for a training, and frees the
// dictionaries that no segment refers to. One thread at a time calls run_step.
#pragma once

#include <string>
#include <vector>

#include "cache/codec/dictionary_manager.h"
#include "cache/maintainer/maintenance_conditions.h"
#include "cache/store/item_store.h"

namespace memtide {

class DictionaryMaintainer {
 public:
  explicit DictionaryMaintainer(ItemStore& store);

  MaintenanceStatus run_step(const MaintenanceConditions& conditions);

  // Dictionaries are on the heap, so the tenant leaves as many of its `local_count` slots unused.
  // Thread-safe.
  uint32_t get_slot_count(uint32_t local_count) const;

 private:
  void release_dictionaries();
  void list_sampled_segments();
  // Adds a bounded number of bytes. Returns true if there are no more to add.
  bool collect_samples(SampleSet& samples);
  // Returns the bytes that it has handled.
  size_t sample_record(const Segment& segment, Record record, SampleSet& samples);
  size_t sample_chain(Chain& chain, SampleSet& samples);
  size_t add_sample(uint64_t hash, std::string_view stored, bool is_compressed, SampleSet& samples) const;

  ItemStore& store_;
  DictionaryManager manager_;

  DictionaryMask retired_mask_ = 0;  // At the start of `grace_period_`.
  uint64_t grace_period_ = 0;

  std::vector<SegmentHandle> sampled_segments_;  // While sampling. The next and newest one is last.
  uint32_t sample_offset_ = 0;                   // In that one.
};

}  // namespace memtide
