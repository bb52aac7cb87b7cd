// The borrower's end of a page connection's streams, for tests without sockets.
#pragma once

#include <string>
#include <vector>

#include "transport/page/batch_codec.h"

namespace memtide {

inline constexpr AesGcm::Key kRequestKey{1};
inline constexpr AesGcm::Key kReplyKey{2};

template <typename Entry>
struct ReceivedEntry {
  Entry entry;
  std::string payload;
};

// Appends to `entries`, and to the payload of the last one. Returns false after an error.
template <typename Entry>
bool read_entries(BatchReader<Entry>& reader, std::span<const char> input,
                  std::vector<ReceivedEntry<Entry>>& entries) {
  while (true) {
    const std::span<const char> payload = reader.take_payload(input);
    if (!payload.empty()) entries.back().payload.append(payload.begin(), payload.end());
    if (reader.get_missing_bytes() > 0) return true;
    const Result<std::optional<Entry>> result = reader.take_entry(input);
    const std::optional<Entry> entry = result.value_or(std::nullopt);
    if (!entry) return result.has_value();
    entries.push_back({*entry, {}});
  }
}

}  // namespace memtide
