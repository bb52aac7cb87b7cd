// Framing of control messages inside TLS: a length, then the payload.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/types.h"

namespace memtide {

inline constexpr size_t kMaxControlPayloadBytes = 16 * kMiB;

void append_control_frame(std::string_view payload, std::string& output);

// Removes the first frame from `input` and returns its payload, or nullopt if the frame is incomplete. After
// an error the connection must be closed.
Result<std::optional<std::string_view>> take_control_frame(std::string_view& input);

}  // namespace memtide
