// Encoded replies on their way to a socket. A large value is not copied: the buffer refers to it, and must be
// sent or copied before the value's memory can change. Not thread-safe.
#pragma once

#include <algorithm>
#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/types.h"
#include "cache/command/operation.h"
#include "protocol/byte_buffer.h"

namespace memtide {

class ReplyBuffer {
 public:
  static constexpr size_t kMinReferencedBytes = 8 * kKiB;

  // Referenced values included.
  size_t size() const { return bytes_.size() + referenced_bytes_; }
  bool has_references() const { return !references_.empty(); }

  // Returns a cursor with space for `framing_bytes` and for write_value of `value`.
  char* reserve_reply(size_t framing_bytes, std::string_view value = {}) {
    return bytes_.reserve_tail(framing_bytes + std::min(value.size(), kMinReferencedBytes));
  }
  // Returns the cursor after the value.
  char* write_value(char* cursor, std::string_view value) {
    if (value.size() < kMinReferencedBytes) [[likely]] {
      return write_bytes(cursor, value);
    }
    add_reference(cursor, value);
    return cursor;
  }
  // As write_value. The value of a chain is left out: see take_suffix.
  char* write_value(char* cursor, const ValueView& value) {
    if (value.chain == nullptr) [[likely]] {
      return write_value(cursor, value.bytes);
    }
    gap_offset_ = cursor - bytes_.get_bytes().data();
    return cursor;
  }
  void commit_reply(const char* cursor) { bytes_.commit_tail(cursor); }

  // If the last reply lacks a chain's value, removes and returns what follows that value.
  std::optional<std::string> take_suffix() {
    if (!gap_offset_) return std::nullopt;
    std::string suffix(bytes_.get_bytes().substr(*gap_offset_));
    bytes_.erase(*std::exchange(gap_offset_, std::nullopt), suffix.size());
    return suffix;
  }
  // What follows `value`, if that is the last referenced one.
  std::optional<std::string_view> find_suffix(std::string_view value) const {
    if (references_.empty() || references_.back().value.data() != value.data()) return std::nullopt;
    return bytes_.get_bytes().substr(references_.back().offset);
  }
  void append_value(std::string_view value) { commit_reply(write_value(reserve_reply(0, value), value)); }

  // Calls `visit` with each contiguous part of the contents, in order. A part can be empty.
  template <typename Visitor>
  void visit_parts(Visitor visit) const {
    size_t offset = 0;
    for (const Reference& reference : references_) {
      visit(bytes_.get_bytes().substr(offset, reference.offset - offset));
      visit(reference.value);
      offset = reference.offset;
    }
    visit(bytes_.get_bytes().substr(offset));
  }

  void clear() {
    bytes_.clear();
    references_.clear();
    referenced_bytes_ = 0;
  }

 private:
  struct Reference {
    size_t offset;  // In bytes_.
    std::string_view value;
  };

  [[gnu::noinline]] void add_reference(const char* cursor, std::string_view value) {
    references_.push_back({static_cast<size_t>(cursor - bytes_.get_bytes().data()), value});
    referenced_bytes_ += value.size();
  }

  ByteBuffer bytes_;
  std::vector<Reference> references_;
  size_t referenced_bytes_ = 0;
  std::optional<size_t> gap_offset_;  // In bytes_.
};

}  // namespace memtide
