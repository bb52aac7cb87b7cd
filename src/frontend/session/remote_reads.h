// One connection's reads of remote items, and their memory. The next request starts a round, which also
// covers the requests behind it. While that is in flight, further rounds prefetch the items of later
// requests, also of those that arrive meanwhile. Execution takes each round over when it needs one of its
// items, so only execution and replies are ordered. See journal/overlapping-remote-reads.md.
//
// May be destroyed with reads in flight. Not thread-safe.
#pragma once

#include <functional>
#include <list>
#include <string_view>

#include "frontend/session/input_scan.h"
#include "frontend/session/session_call.h"

namespace memtide {

class RemoteReads {
 public:
  // `state` executes the connection's requests. The callbacks end the two waits of start_round.
  RemoteReads(AccessState& state, TenantContext& tenant, std::function<void()> on_complete,
              std::function<void()> on_granted);

  // For the batch's request at `batch_index`, which is the connection's `request_index`. It may extend the
  // batch from `undecoded_input`, at whose start `decoder` is. Sets the call's state.
  void start_round(SessionCall& call, CacheAccess& access, size_t batch_index, uint64_t request_index,
                   DecoderState decoder, std::string_view undecoded_input);
  // The same for a reply that has begun: for all of `chain` with `needs_all`, or else a part from `offset`.
  void start_value_round(SessionCall& call, CacheAccess& access, Chain& chain, size_t offset, bool needs_all);
  // The same for the next items of a dump.
  void start_listing_round(SessionCall& call, CacheAccess& access, const ListingCursor& cursor);
  // Starts a round for the next requests of the call's input that none covers. The arguments are those of its
  // start. Returns true if a further call may start another.
  bool prefetch_items(SessionCall& call, const DecoderState& decoder, uint64_t request_index);
  bool has_unscanned_input() const { return has_unscanned_input_; }
  bool may_prefetch(TimePoint now) const;

  void record_input() { has_unscanned_input_ = true; }
  void restart_scan() { scan_.restart(); }
  void start_call(TimePoint now) {
    if (is_awaited_) round_time_ = now - awaited_start_time_;
  }
  // The next request has started a round.
  bool has_started_item() const { return awaited_item_bytes_ > 0; }
  void finish_item() { awaited_item_bytes_ = 0; }
  // The call has removed `consumed_bytes` from the input, whose first request is now `request_index`.
  void finish_call(const SessionCall& call, size_t consumed_bytes, uint64_t request_index);
  // Call when anything but the lenders delays the connection. It drops the items if they exceed `free_bytes`,
  // and reads them again when they are needed.
  void release_reservation(size_t free_bytes);
  size_t get_unreserved_bytes() const {
    return subtract_saturating(get_byte_count(), reservation_.get_byte_count());
  }

 private:
  // Values of 4 MiB, with the rounding of their size bounds and the metadata of their reads.
  static constexpr size_t kMaxBytes = 6 * kMiB;

  struct Round {
    AccessState state;
    uint64_t first_index = 0;  // Of the requests that it covers.
    uint64_t end_index = 0;
    TimePoint start_time;
  };

  size_t get_byte_count() const { return state_.get_byte_count() + prefetched_bytes_; }
  size_t get_round_bytes(const SessionCall& call) const;
  // Returns false, and sets the call's state, if the reads have to wait.
  bool reserve_round(SessionCall& call, size_t byte_count);
  void shrink_reservation(size_t byte_count);
  void remove_first_round();
  void drop_items();

  AccessState& state_;
  TenantContext& tenant_;
  BufferBudget::Reservation reservation_;
  const std::function<void()> on_complete_;
  std::list<Round> rounds_;  // Prefetched, in the order of their requests.
  size_t prefetched_bytes_ = 0;
  InputScan scan_;
  uint64_t covered_end_index_ = 0;  // No earlier request needs a prefetch.
  size_t awaited_item_bytes_ = 0;   // Of the next request, once its reads have started.
  TimePoint awaited_start_time_;    // Of the round that `state_` has.
  Duration round_time_{};           // Of the last one that the connection has waited for.
  bool is_awaited_ = false;
  bool is_last_round_full_ = false;
  bool has_unscanned_input_ = false;
  bool has_dropped_items_ = false;
};

}  // namespace memtide
