#include "frontend/session/remote_reads.h"

#include <malloc.h>

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

using State = SessionCall::State;

// malloc keeps freed memory for the same thread, so each worker would keep the largest value that it has
// read.
constexpr size_t kMinTrimmedBytes = 4 * kMiB;
// Each round costs system calls here and at its lenders, so a steady stream of requests shares about this
// many in a round trip. A request then waits an eighth of one on average.
constexpr int kRoundsPerRoundTrip = 4;
// The longest queue that a dump puts in front of other reads: 0.2 ms at 10 Gbit/s.
constexpr size_t kMaxListingRoundBytes = 256 * kKiB;

// Extends the batch to at most `max_size` requests, while those from `first_index` on need at most
// `max_bytes` of remote items. The first that needs any may exceed that. Returns the index after them.
size_t select_requests(SessionCall& call, CacheAccess& access, InputScan::Position& position,
                       std::string_view input, size_t first_index, size_t max_size, size_t max_bytes,
                       size_t& byte_count) {
  RequestBatch& batch = call.context.batch;
  size_t index = first_index;
  for (; index < max_size; ++index) {
    if (index == batch.size()) {
      position.offset += decode_requests(position.decoder, input.substr(position.offset), batch,
                                         std::min(index + kRequestGroupSize, max_size));
      if (index == batch.size()) break;
      access.prepare_operations(batch.get_operations().subspan(index), PrefetchScope::kRemoteItems);
    }
    const size_t size_bound = batch.get_operations()[index].get_remote_size_bound();
    if (byte_count > 0 && byte_count + size_bound > max_bytes) break;
    byte_count += size_bound;
  }
  return index;
}

// Moves `position` over `request_count` requests, or as many as `input` has.
void skip_requests(RequestBatch& batch, InputScan::Position& position, std::string_view input,
                   size_t request_count) {
  batch.clear();
  position.offset += decode_requests(position.decoder, input.substr(position.offset), batch, request_count);
  position.request_index += batch.size();
  batch.clear();
}

BufferBudget::Pool select_pool(const SessionCall& call, size_t byte_count) {
  return call.context.tenant.buffers.select_remote_pool(call.context.worker_index,
                                                        call.channel.get_level(byte_count), byte_count);
}

}  // namespace

RemoteReads::RemoteReads(AccessState& state, TenantContext& tenant, std::function<void()> on_complete,
                         std::function<void()> on_granted)
    : state_(state),
      tenant_(tenant),
      reservation_(tenant.buffers, BufferBudget::kRemoteReads, std::move(on_granted)),
      on_complete_(std::move(on_complete)) {}

void RemoteReads::start_round(SessionCall& call, CacheAccess& access, size_t batch_index,
                              uint64_t request_index, DecoderState decoder,
                              std::string_view undecoded_input) {
  RequestBatch& batch = call.context.batch;
  const size_t item_bytes = batch.get_operations()[batch_index].read_size_bound;
  while (!rounds_.empty() && rounds_.front().end_index <= request_index) remove_first_round();
  if (!rounds_.empty() && rounds_.front().first_index <= request_index) {
    prefetched_bytes_ -= rounds_.front().state.get_byte_count();
    state_.adopt_remote_reads(rounds_.front().state, call.now);
    awaited_start_time_ = rounds_.front().start_time;
    rounds_.pop_front();
    awaited_item_bytes_ = item_bytes;
    if (!state_.has_pending_reads()) call.progress.state = State::kYielded;
    return;
  }
  const size_t max_size = std::min<uint64_t>(
      RequestBatch::kCapacity,
      rounds_.empty() ? UINT64_MAX : batch_index + rounds_.front().first_index - request_index);
  InputScan::Position position{decoder};
  size_t byte_count = item_bytes;
  const size_t end_index = select_requests(call, access, position, undecoded_input, batch_index + 1, max_size,
                                           get_round_bytes(call), byte_count);
  if (!reserve_round(call, byte_count)) return;
  awaited_item_bytes_ = item_bytes;
  covered_end_index_ = std::max(covered_end_index_, request_index + end_index - batch_index);
  has_unscanned_input_ = is_last_round_full_ = end_index < batch.size() || end_index == max_size;
  access.start_remote_reads(batch.get_operations().subspan(batch_index, end_index - batch_index), SIZE_MAX,
                            call.context.page_reader, [this] { on_complete_(); });
  call.progress.work_bytes += state_.get_byte_count();
}

void RemoteReads::start_value_round(SessionCall& call, CacheAccess& access, Chain& chain, size_t offset,
                                    bool needs_all) {
  const size_t value_bytes = chain.value_bytes;
  const size_t byte_count = needs_all ? value_bytes : std::min(value_bytes - offset, get_round_bytes(call));
  if (!reserve_round(call, byte_count)) return;
  // The limit counts the chunks' headers too.
  access.start_value_read(chain, needs_all ? 0 : offset, needs_all ? SIZE_MAX : byte_count,
                          call.context.page_reader, [this] { on_complete_(); });
  call.progress.work_bytes += state_.get_byte_count();
}

void RemoteReads::start_listing_round(SessionCall& call, CacheAccess& access, const ListingCursor& cursor) {
  // The last record can exceed the limit.
  const size_t byte_count = std::min(get_round_bytes(call), kMaxListingRoundBytes);
  if (!reserve_round(call, byte_count)) return;
  access.start_listing_reads(cursor, byte_count, call.context.page_reader, [this] { on_complete_(); });
  call.progress.work_bytes += state_.get_byte_count();
}

// After a drop, the client would stall on further items too. No timer ends the interval between rounds: the
// next request or completion does.
bool RemoteReads::may_prefetch(TimePoint now) const {
  return !has_dropped_items_ && get_byte_count() < kMaxBytes &&
         (is_last_round_full_ || rounds_.size() < 2 ||
          now >= rounds_.back().start_time + (round_time_ / kRoundsPerRoundTrip));
}

bool RemoteReads::prefetch_items(SessionCall& call, const DecoderState& decoder, uint64_t request_index) {
  RequestBatch& batch = call.context.batch;
  const std::string_view input = call.input.get_bytes();
  InputScan::Position& position = scan_.get_position(decoder, request_index);
  const uint64_t covered_count = subtract_saturating(covered_end_index_, position.request_index);
  skip_requests(batch, position, input, std::min<uint64_t>(covered_count, RequestBatch::kCapacity));
  if (covered_count > RequestBatch::kCapacity) return position.offset < input.size();
  std::list<Round> added(1);
  Round& round = added.front();
  InputScan::Position end = position;
  size_t byte_count = 0;
  CacheAccess access = call.access_cache(round.state);
  const size_t request_count = select_requests(call, access, end, input, 0, RequestBatch::kCapacity,
                                               get_round_bytes(call), byte_count);
  const size_t total_bytes = reservation_.get_byte_count() + byte_count;
  // A longer value takes several rounds anyway.
  if (byte_count > 0 && (byte_count > 2 * get_round_bytes(call) ||
                         !reservation_.try_replace(select_pool(call, total_bytes), total_bytes)))
    return false;
  round.first_index = position.request_index;
  round.end_index = covered_end_index_ = position.request_index + request_count;
  round.start_time = call.now;
  has_unscanned_input_ = is_last_round_full_ =
      request_count < batch.size() || request_count == RequestBatch::kCapacity;
  end.request_index = round.end_index;
  if (request_count == batch.size()) position = end;
  if (byte_count == 0) return has_unscanned_input_;
  access.start_remote_reads(batch.get_operations().first(request_count), SIZE_MAX, call.context.page_reader,
                            [this] {
                              if (is_awaited_ && !state_.has_pending_reads()) on_complete_();
                            });
  prefetched_bytes_ += round.state.get_byte_count();
  rounds_.splice(rounds_.end(), added);
  return has_unscanned_input_;
}

void RemoteReads::finish_call(const SessionCall& call, size_t consumed_bytes, uint64_t request_index) {
  const State state = call.progress.state;
  is_awaited_ = state == State::kAwaitsRemote;
  scan_.record_execution(consumed_bytes, request_index);
  if (state == State::kNeedsInput) {
    drop_items();
    has_dropped_items_ = has_dropped_items_ && call.channel.count_readable_bytes(1) > 0;
  }
  if (state == State::kAwaitsMemory && reservation_.is_requested()) return;
  const size_t needed_bytes = std::max(state_.get_byte_count(), awaited_item_bytes_) + prefetched_bytes_;
  shrink_reservation(needed_bytes);
}

void RemoteReads::release_reservation(size_t free_bytes) {
  if (get_byte_count() > free_bytes) {
    drop_items();
    has_dropped_items_ = true;
  }
  shrink_reservation(0);
}

void RemoteReads::shrink_reservation(size_t byte_count) {
  const size_t released_bytes = subtract_saturating(reservation_.get_byte_count(), byte_count);
  if (released_bytes >= kMinTrimmedBytes) tenant_.post_task([] { malloc_trim(0); });
  reservation_.resize(reservation_.get_byte_count() - released_bytes);
}

// Several turns' worth, so that a long reply needs few rounds, but no more than a round has waited for.
size_t RemoteReads::get_round_bytes(const SessionCall& call) const {
  return std::min(2 * call.limits.output_bytes,
                  reservation_.is_requested() ? reservation_.get_byte_count() : SIZE_MAX);
}

bool RemoteReads::reserve_round(SessionCall& call, size_t byte_count) {
  if (call.has_unsent_replies) {  // The items would wait for the client.
    call.progress.state = State::kYielded;
    return false;
  }
  awaited_start_time_ = call.now;
  // A connection that waits holds nothing, so waits cannot deadlock.
  const bool keeps_items = has_started_item() || !rounds_.empty();
  if ((keeps_items && reservation_.get_byte_count() > 0 && !reservation_.is_requested()) ||
      reservation_.request(select_pool(call, byte_count), byte_count))
    return true;
  drop_items();
  call.progress.state = State::kAwaitsMemory;
  return false;
}

void RemoteReads::remove_first_round() {
  prefetched_bytes_ -= rounds_.front().state.get_byte_count();
  rounds_.pop_front();
}

void RemoteReads::drop_items() {
  state_.discard_remote_reads();
  rounds_.clear();
  scan_.restart();
  prefetched_bytes_ = awaited_item_bytes_ = covered_end_index_ = 0;
}

}  // namespace memtide
