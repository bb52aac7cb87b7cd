// What a decoder remembers about one connection between calls.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "protocol/request.h"

namespace memtide {

enum class WireProtocol : uint8_t { kUnknown, kText, kBinary };

// A plain value: restoring a copy and decoding the same bytes again yields the same requests.
struct DecoderState {
  // Set by the caller.
  uint32_t max_value_bytes = 0;
  bool requires_authentication = false;  // Only requests that authenticate are decoded.
  bool offers_authentication = false;    // SASL commands exist.
  bool decodes_partial_set = false;      // The input is one partial set, and the rest of it can be received.

  WireProtocol protocol = WireProtocol::kUnknown;  // The connection's first byte decides.
  bool is_closed = false;                          // After quit or an unrecoverable error.
  // The incomplete request is an unconditional set that lacks part of its value.
  bool has_partial_set = false;
  uint32_t missing_bytes = 0;  // Of the incomplete request, if its length is known.
  uint32_t scanned_bytes = 0;  // Prefix of the incomplete line that has no line feed.
  uint64_t discard_bytes = 0;  // Rest of the body of a refused request, with a data block's line end.

  // The undecoded part of a text retrieval line, which may have more keys than a batch holds.
  struct KeyList {
    uint32_t remaining_bytes = 0;  // To the end of the last key.
    uint32_t trailing_bytes = 0;   // From there to the end of the line.
    RequestType type = RequestType::kTextGet;
    std::optional<ClientExpiry> new_expiry;
  } key_list;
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

  // Call for an incomplete storage command whose value starts at `value_offset` in `input`. Returns true if
  // it added the command with `unread_value_bytes`, and consumed the input.
  bool try_add_partial_set(size_t value_offset, size_t value_bytes, const Request& request,
                           Operation operation);
};

}  // namespace memtide
