// Framing of control messages on an authenticated connection: length, payload, MAC. The MAC covers the
// frame's position in the stream under the session key, so a frame cannot be replayed, reordered or moved
// to another connection. Not thread-safe.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/types.h"
#include "transport/peer/cluster_keys.h"

namespace memtide {

inline constexpr size_t kMaxControlPayloadBytes = 16 * kMiB;

class ControlEncoder {
 public:
  explicit ControlEncoder(const Mac& session_key) : session_key_(session_key) {}

  void append_frame(std::string_view payload, std::string& output);

 private:
  Mac session_key_;
  uint64_t sequence_ = 0;
};

class ControlDecoder {
 public:
  explicit ControlDecoder(const Mac& session_key) : session_key_(session_key) {}

  // Removes the first frame from `input` and returns its payload, or nullopt if the frame is incomplete.
  // After an error the connection must be closed.
  Result<std::optional<std::string_view>> take_frame(std::string_view& input);

 private:
  Mac session_key_;
  uint64_t sequence_ = 0;
};

}  // namespace memtide
