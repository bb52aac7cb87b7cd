// The combined effect of the touches and meta invalidations that an item has had while its record could not
// be read.
#pragma once

#include <cstdint>
#include <optional>

#include "cache/command/operation.h"

namespace memtide {

struct DeferredUpdate {
  void apply_to_item(Item& item) const {
    if (item.is_expired(time)) return;
    if (expiry) item.expiry = *expiry;
    if (!cas) return;
    item.cas = *cas;
    item.is_stale = is_stale;
    item.has_recache_winner = false;
    if (!client_flags) return;
    item.client_flags = *client_flags;
    item.set_value({});
  }

  // True if a record with `record_expiry` has expired at `now`, with this update.
  bool leaves_expired(UnixSeconds record_expiry, UnixSeconds now) const {
    return has_expired(record_expiry, time) || has_expired(expiry.value_or(record_expiry), now);
  }

  // Requires that `expiry` has not passed at the time of `later`.
  void append_update(const DeferredUpdate& later) {
    if (!expiry) time = later.time;
    if (later.expiry) expiry = later.expiry;
    if (later.client_flags) client_flags = later.client_flags;
    if (!later.cas) return;
    cas = later.cas;
    is_stale = later.is_stale;
  }

  UnixSeconds time = 0;  // It applies unless the record's own expiry had passed by then.
  std::optional<UnixSeconds> expiry;
  std::optional<uint64_t> cas;           // Set by an invalidation.
  bool is_stale = false;                 // With `cas`.
  std::optional<uint32_t> client_flags;  // With `cas`: the value has been removed.
};

}  // namespace memtide
