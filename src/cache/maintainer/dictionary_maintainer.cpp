#include "cache/maintainer/dictionary_maintainer.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace memtide {
namespace {

constexpr size_t kSampledBytesPerStep = 128 * kKiB;
// A tenant that has shrunk keeps space for its items.
constexpr uint32_t kSlotsPerDictionarySlot = 8;

}  // namespace

DictionaryMaintainer::DictionaryMaintainer(ItemStore& store)
    : store_(store),
      manager_(store.get_compressor(),
               {.client_thread_count = store.get_options().worker_count,
                .size_bytes = uint64_t{store.get_options().size_pages} * store.get_geometry().page_bytes,
                .trains_inline = store.get_options().runs_in_virtual_time,
                .on_training_finished = store.get_options().callbacks.request_maintenance}) {}

MaintenanceStatus DictionaryMaintainer::run_step(const MaintenanceConditions& conditions) {
  release_dictionaries();
  manager_.update_training(uint64_t{conditions.capacity_count} * store_.get_geometry().segment_bytes);
  SampleSet* samples = manager_.get_sample_set();
  if (samples != nullptr && !collect_samples(*samples)) return MaintenanceStatus::kWorking;
  sampled_segments_ = std::vector<SegmentHandle>();
  sample_offset_ = 0;
  if (samples == nullptr) return MaintenanceStatus::kIdle;
  manager_.start_training();
  return MaintenanceStatus::kWorking;
}

uint32_t DictionaryMaintainer::get_slot_count(uint32_t local_count) const {
  const uint32_t segment_bytes = store_.get_geometry().segment_bytes;
  return std::min<uint64_t>(
      (store_.get_compressor().get_dictionaries().get_memory_bytes() + segment_bytes - 1) / segment_bytes,
      local_count / kSlotsPerDictionarySlot);
}

// After the grace period, every worker that used a retired dictionary has marked its segment.
void DictionaryMaintainer::release_dictionaries() {
  DictionaryTable& dictionaries = store_.get_compressor().get_dictionaries();
  if (const DictionaryMask mask = dictionaries.get_retired_mask();
      mask != std::exchange(retired_mask_, mask)) {
    grace_period_ = store_.get_epochs().start_grace_period();
  }
  if (retired_mask_ == 0 || !store_.get_epochs().has_elapsed(grace_period_)) return;
  dictionaries.release_dictionaries(retired_mask_, store_.get_log().get_referenced_dictionaries());
  retired_mask_ &= dictionaries.get_retired_mask();  // A freed id can be reused before the next step.
}

void DictionaryMaintainer::list_sampled_segments() {
  for (SegmentId id = kFirstSegmentId; id < store_.get_log().get_end_id(); ++id) {
    if (store_.get_log().get_address(id) != nullptr)
      sampled_segments_.push_back(make_handle(store_.get_log().get_segment(id)));
  }
  std::ranges::sort(sampled_segments_, {}, &SegmentHandle::sequence);
}

bool DictionaryMaintainer::collect_samples(SampleSet& samples) {
  if (sampled_segments_.empty()) list_sampled_segments();
  for (size_t byte_count = 0; byte_count < kSampledBytesPerStep && !samples.is_full();) {
    if (sampled_segments_.empty()) return true;
    const Segment* segment = store_.get_log().find_live_segment(sampled_segments_.back());
    const char* address = segment != nullptr ? store_.get_log().get_address(segment->id) : nullptr;
    if (address != nullptr && store_.get_log().is_complete(*segment) &&
        sample_offset_ < segment->get_used_bytes()) {
      byte_count += sample_record(*segment, Record(address + sample_offset_), samples);
    } else {
      sampled_segments_.pop_back();
      sample_offset_ = 0;
    }
    byte_count += kCacheLineBytes;
  }
  return samples.is_full() || sampled_segments_.empty();
}

size_t DictionaryMaintainer::sample_record(const Segment& segment, Record record, SampleSet& samples) {
  const uint32_t offset =
      std::exchange(sample_offset_, sample_offset_ + record.get_size() + segment.get_tag_bytes());
  if (record.is_chunk()) {
    return record.get_value_offset() == 0
               ? sample_chain(store_.get_chains().get_chain(record.get_chain()), samples)
               : 0;
  }
  const uint64_t hash = store_.hash_key(record.get_key());
  std::unique_lock lock(store_.get_index().get_lock(hash));
  if (store_.get_index().find_slot(hash, {.tagged_offset = offset, .segment = segment.id}) == nullptr)
    return 0;
  lock.unlock();
  return add_sample(hash, record.get_value(), record.is_compressed(), samples);
}

// If the chain's id has been reused, its present value serves as well.
size_t DictionaryMaintainer::sample_chain(Chain& chain, SampleSet& samples) {
  if (chain.reference_count == 0 || chain.value_bytes > kMaxDictionaryValueBytes) return 0;
  std::string stored(chain.value_bytes, '\0');
  std::unique_lock lock(store_.get_index().get_lock(chain.hash));
  if (store_.find_chain_slot(chain) == nullptr || stored.size() != chain.value_bytes ||
      !store_.copy_value(chain, stored.data(), [](const Chunk&) { return std::string_view(); })) {
    return 0;
  }
  lock.unlock();
  return add_sample(chain.hash, stored, chain.compression.is_compressed(), samples);
}

size_t DictionaryMaintainer::add_sample(uint64_t hash, std::string_view stored, bool is_compressed,
                                        SampleSet& samples) const {
  if (!is_compressed) {
    if (stored.size() >= kMinCompressibleBytes) samples.add_sample(hash, stored);
    return stored.size();
  }
  const ValueFrame frame = parse_frame(stored).value();
  if (frame.plain_bytes > kMaxDictionaryValueBytes) return 0;
  std::string value(frame.plain_bytes, '\0');
  if (store_.get_compressor().decompress_value(frame, value.data())) samples.add_sample(hash, value);
  return value.size();
}

}  // namespace memtide
