// One direction of a page connection after its handshake, without a socket. It is a stream of batches:
//
//   header     Wire16 size of the entries, the entries encrypted with AES-256-GCM, the tag
//   payloads   of the entries in their order, as they are
//
// The key is exported from the handshake, and differs between the directions and between connections. The
// nonce counts the batches. So a header that was altered, replayed, reordered, reflected or taken from
// another connection fails verification, as does the next one after an inserted or removed byte.
//
// Payloads are NOT protected. They may only be sealed records, whose own tags detect any change.
//
// No class is thread-safe.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"
#include "crypto/aes_gcm.h"
#include "transport/peer/wire.h"

namespace memtide {

inline constexpr size_t kMaxBatchEntryBytes = 8192;

constexpr size_t get_batch_header_bytes(size_t entry_bytes) {
  return sizeof(Wire16) + entry_bytes + AesGcm::kTagBytes;
}

class BatchHeaderEncoder {
 public:
  explicit BatchHeaderEncoder(const AesGcm::Key& key) : cipher_(make_aes_gcm(key)) {}

  // Writes get_batch_header_bytes(entries.size()) bytes. `entries` has 1 to kMaxBatchEntryBytes bytes.
  void write_header(std::string_view entries, char* output);
  void append_header(std::string_view entries, std::string& output);

 private:
  std::unique_ptr<const AesGcm> cipher_;
  uint64_t batch_count_ = 0;
};

class BatchHeaderDecoder {
 public:
  explicit BatchHeaderDecoder(const AesGcm::Key& key) : cipher_(make_aes_gcm(key)) {}

  // Consumes `input` up to the end of a header. Returns its entries, which are valid until the next call, or
  // nothing if the header is incomplete. After an error the connection must be closed.
  Result<std::string_view> take_header(std::span<const char>& input);

 private:
  // Returns true if `header_` then has at least `byte_count` bytes.
  bool fill_header(std::span<const char>& input, size_t byte_count);

  std::unique_ptr<const AesGcm> cipher_;
  uint64_t batch_count_ = 0;
  std::string header_;
  bool is_complete_ = false;
};

// Splits a stream into verified entries and their payloads. `Entry` is a frame with get_payload_bytes().
template <typename Entry>
class BatchReader {
 public:
  explicit BatchReader(const AesGcm::Key& key) : decoder_(key) {}

  // Requires that the previous entry's payload has been taken. Returns nullopt once `input` is exhausted.
  // After an error the connection must be closed.
  Result<std::optional<Entry>> take_entry(std::span<const char>& input) {
    if (entries_.empty()) {
      const Result<std::string_view> entries = decoder_.take_header(input);
      if (!entries) return tl::unexpected(entries.error());
      if (entries->empty()) return std::nullopt;
      if (entries->size() % sizeof(Entry) != 0)
        return make_error("a batch of {} bytes does not consist of entries of {}", entries->size(),
                          sizeof(Entry));
      entries_ = *entries;
    }
    const auto entry = load_frame<Entry>(entries_);
    entries_.remove_prefix(sizeof(Entry));
    missing_bytes_ = entry.get_payload_bytes();
    return entry;
  }

  // Consumes as much of the current entry's payload as `input` has.
  std::span<const char> take_payload(std::span<const char>& input) {
    const std::span<const char> bytes = input.first(std::min(missing_bytes_, input.size()));
    input = input.subspan(bytes.size());
    missing_bytes_ -= bytes.size();
    return bytes;
  }
  // The caller has received `byte_count` of the missing bytes elsewhere.
  void skip_payload(size_t byte_count) { missing_bytes_ -= byte_count; }
  // Of the current entry's payload.
  size_t get_missing_bytes() const { return missing_bytes_; }
  // Those that follow the current one in its batch.
  std::string_view get_later_entries() const { return entries_; }

 private:
  BatchHeaderDecoder decoder_;
  std::string_view entries_;  // In `decoder_`.
  size_t missing_bytes_ = 0;
};

}  // namespace memtide
