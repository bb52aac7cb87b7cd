#include "cache/codec/dictionary_table.h"

#include <utility>

#include "serialization/state_error.h"

namespace memtide {

void DictionaryTable::start_generation() {
  const std::scoped_lock lock(activation_mutex_);
  ++generation_;
  active_id_ = 0;
}

bool DictionaryTable::activate_dictionary(Dictionary dictionary, uint64_t generation) {
  const std::scoped_lock lock(activation_mutex_);
  for (DictionaryId id = 1; id < kDictionaryIdCount && generation == generation_; ++id) {
    if (dictionaries_[id].decoder != nullptr) continue;
    dictionaries_[id] = std::move(dictionary);
    active_id_ = id;
    update_totals();
    return true;
  }
  return false;
}

DictionaryMask DictionaryTable::get_retired_mask() const {
  DictionaryMask mask = 0;
  for (DictionaryId id = 1; id < kDictionaryIdCount; ++id) {
    if (dictionaries_[id].decoder != nullptr && id != active_id_) mask |= 1U << id;
  }
  return mask;
}

void DictionaryTable::release_dictionaries(DictionaryMask retired, DictionaryMask referenced) {
  for (DictionaryId id = 1; id < kDictionaryIdCount; ++id) {
    if ((retired >> id & 1) == 0) continue;
    dictionaries_[id].encoder.reset();
    if ((referenced >> id & 1) == 0) dictionaries_[id].decoder.reset();
  }
  update_totals();
}

void DictionaryTable::update_totals() {
  uint32_t count = 0;
  uint64_t bytes = 0;
  for (const Dictionary& dictionary : dictionaries_) {
    count += dictionary.decoder != nullptr ? 1 : 0;
    bytes += dictionary.get_memory_bytes();
  }
  dictionary_count_ = count;
  memory_bytes_ = bytes;
}

void DictionaryTable::finish_restore() {
  const DictionaryId id = active_id_;
  require_state(id == 0 || (id < kDictionaryIdCount && dictionaries_[id].encoder != nullptr),
                "the active dictionary {} is missing", id);
  update_totals();
}

}  // namespace memtide
