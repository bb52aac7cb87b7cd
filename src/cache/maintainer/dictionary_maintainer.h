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
  // From the start of the sampling until the result has been applied.
  bool is_training() const { return !sources_.empty() || manager_.is_training(); }

  // Dictionaries are on the heap, so the tenant leaves as many of its `local_count` slots unused.
  // Thread-safe.
  uint32_t get_slot_count(uint32_t local_count) const;

  void visit_state(auto& visit) { visit(manager_, older_mark_, newer_mark_); }

 private:
  // A point in the history of the tenant's writes.
  struct WriteMark {
    void visit_state(auto& visit) { visit(plain_bytes, sequence, time); }

    uint64_t plain_bytes = 0;  // As in WriteTotals.
    uint64_t sequence = 0;     // Of the next segment.
    TimePoint time = TimePoint::min();
  };

  // A segment whose values are sampled, if they were written at `min_write_time` or later.
  struct SampleSource {
    SegmentHandle segment;
    TimePoint min_write_time = TimePoint::min();
  };

  void release_dictionaries();
  void update_marks();
  void list_sources();
  // Adds a bounded number of bytes. Returns true if there are no more to add.
  bool collect_samples(SampleSet& samples);
  // These concern the last source, and return the bytes that they have handled.
  size_t sample_record(Record record, SampleSet& samples);
  size_t sample_chain(Chain& chain, SampleSet& samples);
  size_t add_sample(uint64_t hash, std::string_view stored, bool is_compressed, SampleSet& samples) const;
  bool is_recent(uint64_t cas) const;

  ItemStore& store_;
  DictionaryManager manager_;

  DictionaryMask retired_mask_ = 0;  // At the start of `grace_period_`.
  uint64_t grace_period_ = 0;

  TimePoint now_;  // Of the current step.
  // Between one and two samples' worth of values have been written since the older one.
  WriteMark older_mark_;
  WriteMark newer_mark_;
  std::vector<SampleSource> sources_;  // While sampling. The next one is last.
  uint32_t source_offset_ = 0;         // In that one.
};

}  // namespace memtide
