// The kinds of writes that SlotWaitQueue tells apart.
#pragma once

#include <cstdint>

namespace memtide {

enum class WriterKind : uint8_t {
  kFill,    // Stores a key that has recently missed, on any connection, so the database has its value.
  kLoader,  // Its connection has written a segment's bytes since its last retrieval.
  kOther,
};

}  // namespace memtide
