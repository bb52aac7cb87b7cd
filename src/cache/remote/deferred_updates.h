// The updates of remote records that could not be read. Each is stored under its record's log position, which
// is never reused, so a write, a move or a flush of the item ends its effect. It is also stored under the
// full key, since the unread record may be another key's. An update is discarded once its segment is gone.
//
// Thread-safe. Most segments without updates cost their callers no lock.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <tuple>

#include "cache/command/deferred_update.h"
#include "cache/log/log.h"
#include "cache/log/record.h"

namespace memtide {

class DeferredUpdates {
 public:
  DeferredUpdates(const Log& log, uint64_t tenant_bytes);

  // Requires the key's lock. Returns false if the table is full.
  bool try_add_update(const Segment& segment, uint32_t offset, std::string_view key,
                      const DeferredUpdate& update);

  std::optional<DeferredUpdate> find_update(const Segment& segment, uint32_t offset,
                                            std::string_view key) const {
    return may_have_updates(segment) ? find_stored_update(segment, offset, key) : std::nullopt;
  }
  // Returns `record`, or its updated copy in `buffer`.
  Record apply_update(const Segment& segment, uint32_t offset, Record record, std::string& buffer) const;

  // If false, the segment's records have their current expiry.
  bool may_have_updates(const Segment& segment) const {
    return get_stripe(segment.sequence).update_count > 0;
  }
  // Changes with each update of a record of `segment`.
  uint32_t get_version(const Segment& segment) const { return get_stripe(segment.sequence).version; }

  // Once the table is an eighth full, returns each segment with updates that `is_eligible`, at most once a
  // second. The caller has the cleaner rewrite it, which applies the updates and so frees their entries.
  Segment* find_segment_to_rewrite(UnixSeconds now, absl::FunctionRef<bool(const Segment&)> is_eligible);

 private:
  using RecordId = std::tuple<uint64_t, uint32_t, std::string>;  // Segment sequence, offset and key.

  struct Entry {
    SegmentId segment = 0;
    DeferredUpdate update;
  };

  using Entries = std::map<RecordId, Entry>;

  struct Stripe {
    std::atomic<uint32_t> update_count{0};
    std::atomic<uint32_t> version{0};
  };

  Stripe& get_stripe(uint64_t sequence) const { return stripes_[sequence % stripes_.size()]; }
  std::optional<DeferredUpdate> find_stored_update(const Segment& segment, uint32_t offset,
                                                   std::string_view key) const;
  // These require the mutex. The first takes the first entry of a segment, removes all of them if the segment
  // is gone, and returns the first entry of the next segment.
  Entries::iterator sweep_segment(Entries::iterator first);
  void remove_dead_updates();

  const Log& log_;
  const uint64_t max_byte_count_;
  mutable std::array<Stripe, 512> stripes_;
  mutable std::mutex mutex_;
  Entries entries_;
  std::atomic<uint64_t> byte_count_{0};
  UnixSeconds sweep_time_ = 0;
  UnixSeconds search_time_ = 0;            // When the latest pass of find_segment_to_rewrite began.
  uint64_t search_sequence_ = UINT64_MAX;  // Where it continues. UINT64_MAX once it has ended.
};

}  // namespace memtide
