// What a decoder remembers about one connection between calls.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/permissions.h"
#include "protocol/request.h"

namespace memtide {

enum class WireProtocol : uint8_t { kUnknown, kText, kBinary };

// A plain value: restoring a copy and decoding the same bytes again yields the same requests.
struct DecoderState {
  // Skips the rest of the incomplete request's value. The next input starts at `value_offset`.
  void discard_streamed_value() {
    discard_bytes = value_bytes - streamed_bytes + (protocol == WireProtocol::kText ? 2 : 0);
    streamed_bytes = 0;
    scanned_bytes = 0;
  }

  // Set by the caller.
  uint32_t max_value_bytes = 0;
  bool requires_authentication = false;  // Only requests that authenticate are decoded.
  bool offers_authentication = false;    // SASL commands exist.
  Permissions permissions;
  // The first bytes of the first request's value, which the caller has removed from the input. That request
  // is decoded, with an empty value, only when this is the whole value. The decoder then resets it.
  uint32_t streamed_bytes = 0;

  WireProtocol protocol = WireProtocol::kUnknown;  // The connection's first byte decides.
  bool is_closed = false;                          // After quit or an unrecoverable error.
  // If the incomplete request is a storage command with all of its parameters: where its value starts in the
  // undecoded input, and its length. RequestBatch::get_staged_operation has the parameters.
  uint32_t value_offset = 0;
  uint32_t value_bytes = 0;
  uint32_t missing_bytes = 0;  // Of the incomplete request, if its length is known.
  uint32_t scanned_bytes = 0;  // Prefix of the incomplete line that has no line feed.
  uint64_t discard_bytes = 0;  // Rest of the body of a refused request, with a data block's line end.
  std::optional<Request> deferred_reply;  // Follows the discarded body. Its `text` is static.

  // The undecoded part of a text retrieval line, which may have more keys than a batch holds.
  struct KeyList {
    bool is_active() const { return remaining_bytes > 0 || is_long; }

    uint32_t remaining_bytes = 0;  // To the end of the last key, or of the last checked one of a long line.
    uint32_t trailing_bytes = 0;   // From there to the end of the line.
    RequestType type = RequestType::kTextGet;
    bool is_long = false;  // Its last reply is a request of its own.
    std::optional<ClientExpiry> new_expiry;
    const char* error = nullptr;  // The reply to a long line whose rest is discarded.
  } key_list;

  uint32_t oversized_store_count = 0;  // For statistics. The caller resets it.
};

// The arguments of one decoding step. A step removes what it has decoded from `input`.
struct DecodeContext {
  DecoderState& state;
  std::string_view input;
  RequestBatch& batch;

  // Returns true if `input` has `byte_count` bytes. Otherwise records how many are missing.
  bool require_bytes(size_t byte_count) {
    if (input.size() < byte_count) {
      state.missing_bytes = static_cast<uint32_t>(byte_count - input.size());
      return false;
    }
    return true;
  }

  // Refuses the storage command `store`, whose `body_bytes` come next. Clients take a reply to a request that
  // they are still sending for a protocol error, so `reply` waits for the end of the body.
  void refuse_oversized_store(const Operation& store, uint64_t body_bytes, const Request& reply) {
    ++state.oversized_store_count;
    state.discard_bytes = body_bytes;
    state.deferred_reply = reply;
    batch.add_request({.is_quiet = true}, make_oversized_store_operation(store));
  }

  // True if a storage command must be refused before its value, which the caller might otherwise stream into
  // the cache.
  bool is_store_forbidden() const { return !state.permissions.may_write && state.streamed_bytes == 0; }

  // Call for a staged storage command whose value starts at `value_offset` in `input`. Returns the part of
  // the value that is in `input`, or nothing if the command cannot be decoded yet.
  std::optional<std::string_view> require_value(size_t value_offset, uint32_t value_bytes,
                                                size_t terminator_bytes) {
    const uint32_t byte_count = value_bytes - state.streamed_bytes;
    if (!require_bytes(value_offset + byte_count + terminator_bytes) ||
        (state.streamed_bytes > 0 && byte_count > 0)) {
      state.value_offset = static_cast<uint32_t>(value_offset);
      state.value_bytes = value_bytes;
      return std::nullopt;
    }
    state.streamed_bytes = 0;
    return input.substr(value_offset, byte_count);
  }
};

}  // namespace memtide
