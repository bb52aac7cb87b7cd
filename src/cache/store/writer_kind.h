// The kinds of writes that SlotWaitQueue tells apart.
#pragma once

#include <cstdint>

#include "base/clock.h"

namespace memtide {

enum class WriterKind : uint8_t {
  kFill,    // Stores a key that has recently missed, on any connection, so gets wait behind it.
  kLoader,  // Its connection only writes, so no retrieval waits behind it.
  kOther,
};

// The writes of one connection since its last retrieval.
struct WriteRun {
  // A few large values or one batch fill a segment, so a connection that has just retrieved needs more.
  static constexpr Duration kRetrievalWindow = std::chrono::seconds(1);
  static constexpr uint64_t kSegmentsAfterRetrieval = 16;

  // `pending_bytes` is the size of the value that is being stored.
  bool is_load(uint32_t segment_bytes, uint32_t pending_bytes, TimePoint now) const {
    if (now < retrieval_time + kRetrievalWindow) return byte_count >= segment_bytes * kSegmentsAfterRetrieval;
    return byte_count + pending_bytes >= segment_bytes;
  }

  uint64_t byte_count = 0;
  TimePoint retrieval_time = TimePoint::min();
};

}  // namespace memtide
