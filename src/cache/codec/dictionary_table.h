// A tenant's dictionaries, by id. New values use the active one; the others are retired, and only decode.
//
// An id is reused only after release_dictionaries has been told that no record refers to it, so a record is
// never decoded with another dictionary. Thread-safe, except that one thread at a time calls the methods
// marked "maintenance". Other threads use a dictionary only within a read section.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <mutex>

#include "cache/codec/value_frame.h"

namespace memtide {

struct Dictionary {
  size_t get_memory_bytes() const {
    return (encoder ? encoder->get_memory_bytes() : 0) + (decoder ? decoder->get_memory_bytes() : 0);
  }

  void visit_state(auto& visit) {
    std::string_view bytes = decoder ? decoder->get_bytes() : "";
    size_t max_table_bytes = encoder ? encoder->get_max_table_bytes() : 0;
    visit(bytes, max_table_bytes);
    if (decoder || bytes.empty()) return;
    decoder = std::make_unique<DecodingDictionary>(bytes);
    if (max_table_bytes > 0) encoder = std::make_shared<EncodingDictionary>(bytes, max_table_bytes);
  }

  std::shared_ptr<const EncodingDictionary> encoder;  // Shared with a training that compares against it.
  std::unique_ptr<const DecodingDictionary> decoder;
};

class DictionaryTable {
 public:
  // 0 if there is none.
  DictionaryId get_active_id() const { return active_id_; }
  // `id` is 0, was active in this read section, or is that of a live record. The last has only a decoder.
  const Dictionary& get_dictionary(DictionaryId id) const { return dictionaries_[id]; }
  uint32_t get_dictionary_count() const { return dictionary_count_; }
  uint64_t get_memory_bytes() const { return memory_bytes_; }

  // Retires the active dictionary, and starts a generation that accepts none from earlier samples.
  void start_generation();
  uint64_t get_generation() const { return generation_; }

  // Maintenance.
  bool has_free_id() const { return dictionary_count_ < kDictionaryIdCount - 1; }
  // Returns false if no id is free or `generation` has ended.
  bool activate_dictionary(Dictionary dictionary, uint64_t generation);
  DictionaryMask get_retired_mask() const;
  // Frees the encoders of `retired`, and the decoders of those that are not `referenced` by a record. Call it
  // one grace period after get_retired_mask, with `referenced` determined after that period.
  void release_dictionaries(DictionaryMask retired, DictionaryMask referenced);

  void visit_state(auto& visit) { visit(active_id_, dictionaries_, generation_); }
  void finish_restore();

 private:
  void update_totals();

  std::atomic<DictionaryId> active_id_{0};
  std::array<Dictionary, kDictionaryIdCount> dictionaries_;
  std::atomic<uint32_t> dictionary_count_{0};
  std::atomic<uint64_t> memory_bytes_{0};
  std::atomic<uint64_t> generation_{0};
  std::mutex activation_mutex_;
};

}  // namespace memtide
