// What the search for one key has found. A value type.
#pragma once

#include <cstdint>

#include "base/statistics/cause.h"
#include "cache/index/bucket.h"
#include "memory/page_io.h"

namespace memtide {

struct Lookup {
  // A kUnreadable item is lost. A kUnavailable one may be readable later.
  enum class State : uint8_t { kAbsent, kUnreadable, kUnavailable, kNeedsRead, kNeedsLock, kExpired, kFound };

  bool is_found() const { return state == State::kFound; }

  // kUnknown if the item is found, or the index has no trace of it.
  Cause get_cause() const { return state == State::kExpired ? Cause::kExpired : loss_cause; }

  State state = State::kAbsent;
  Cause loss_cause = Cause::kUnknown;  // With kAbsent or kUnreadable.
  bool is_remote = false;              // A part of the value has been read from a lender.
  // Of an item that only its directory has described: the record's bytes that the Item lacks.
  uint32_t unread_bytes = 0;
  IndexSlot* slot = nullptr;         // The key's, unless kAbsent or kNeedsLock.
  IndexEntry entry{};                // Likewise.
  Lender* lender = nullptr;          // With kUnavailable.
  const char* chain_copy = nullptr;  // The bytes of a compressed chain whose value is needed.
};

}  // namespace memtide
