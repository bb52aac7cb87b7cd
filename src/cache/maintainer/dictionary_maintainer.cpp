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
               {.size_bytes = uint64_t{store.get_options().size_pages} * store.get_geometry().page_bytes,
                .trains_inline = store.get_options().runs_in_virtual_time,
                .on_training_finished = store.get_options().callbacks.request_maintenance}) {}

MaintenanceStatus DictionaryMaintainer::run_step(const MaintenanceConditions& conditions) {
  now_ = conditions.now;
  release_dictionaries();
  update_marks();
  manager_.update_training(uint64_t{conditions.capacity_count} * store_.get_geometry().segment_bytes);
  SampleSet* samples = manager_.get_sample_set();
  if (samples != nullptr && !collect_samples(*samples)) return MaintenanceStatus::kWorking;
  sources_ = std::vector<SampleSource>();
  source_offset_ = 0;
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

void DictionaryMaintainer::update_marks() {
  const uint64_t plain_bytes = store_.get_compressor().get_write_totals().plain_bytes;
  if (plain_bytes - newer_mark_.plain_bytes < manager_.get_max_sample_bytes()) return;
  older_mark_ = std::exchange(newer_mark_, {plain_bytes, store_.get_log().get_next_sequence(), now_});
}

// The newest segments of a full tenant consist mostly of old values that the cleaner has copied, and a
// dictionary of those would miss a change of the format. So they complete the sample only if recent values do
// not.
void DictionaryMaintainer::list_sources() {
  const Log& log = store_.get_log();
  for (SegmentId id = kFirstSegmentId; id < log.get_end_id(); ++id) {
    if (log.get_address(id) != nullptr) sources_.push_back({make_handle(log.get_segment(id))});
  }
  std::ranges::sort(sources_, {}, [](const SampleSource& source) { return source.segment.sequence; });
  for (size_t index = 0, count = sources_.size(); index < count && older_mark_.sequence > 0; ++index) {
    if (const SegmentHandle segment = sources_[index].segment; segment.sequence >= older_mark_.sequence)
      sources_.push_back({segment, older_mark_.time});
  }
}

bool DictionaryMaintainer::collect_samples(SampleSet& samples) {
  if (sources_.empty()) list_sources();
  const auto has_ended = [&] { return samples.is_full() || sources_.empty(); };
  for (size_t byte_count = 0; byte_count < kSampledBytesPerStep && !has_ended();
       byte_count += kCacheLineBytes) {
    const SegmentHandle segment = sources_.back().segment;
    if (const auto records = store_.get_log().find_local_records(segment); source_offset_ < records.size()) {
      const Record record(records.data() + source_offset_);
      byte_count += sample_record(record, samples);
      source_offset_ += record.get_size() + store_.get_log().get_segment(segment.id).get_tag_bytes();
    } else {
      sources_.pop_back();
      source_offset_ = 0;
    }
  }
  return has_ended();
}

size_t DictionaryMaintainer::sample_record(Record record, SampleSet& samples) {
  if (record.is_chunk()) {
    return record.get_value_offset() == 0
               ? sample_chain(store_.get_chains().get_chain(record.get_chain()), samples)
               : 0;
  }
  const uint64_t hash = store_.hash_key(record.get_key());
  const IndexEntry entry{.tagged_offset = source_offset_, .segment = sources_.back().segment.id};
  std::unique_lock lock(store_.get_index().get_lock(hash));
  if (store_.get_index().find_slot(hash, entry) == nullptr) return 0;
  Item item;
  record.decode_item(item);
  lock.unlock();
  return is_recent(item.cas) ? add_sample(hash, item.value, item.is_compressed, samples) : 0;
}

bool DictionaryMaintainer::is_recent(uint64_t cas) const {
  const TimePoint min_time = sources_.back().min_write_time;
  return min_time == TimePoint::min() ||
         store_.get_access_times().get_write_time(cas, now_).value_or(min_time) >= min_time;
}

// If the chain's id has been reused, its present value serves as well.
size_t DictionaryMaintainer::sample_chain(Chain& chain, SampleSet& samples) {
  if (chain.reference_count == 0 || chain.value_bytes > kMaxDictionaryValueBytes) return 0;
  std::string stored(chain.value_bytes, '\0');
  std::unique_lock lock(store_.get_index().get_lock(chain.hash));
  if (store_.find_chain_slot(chain) == nullptr || stored.size() != chain.value_bytes ||
      !is_recent(chain.cas) ||
      !store_.copy_value(chain, stored.data(), [](const Chunk&) { return std::string_view(); })) {
    return 0;
  }
  const bool is_compressed = chain.compression.is_compressed();
  lock.unlock();
  return add_sample(chain.hash, stored, is_compressed, samples);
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
