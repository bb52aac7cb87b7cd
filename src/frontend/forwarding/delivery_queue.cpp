#include "frontend/forwarding/delivery_queue.h"

#include <algorithm>
#include <ranges>

#include "frontend/stream/client_socket.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;

// Requests that arrive within this time of each other run in parallel, as at the home.
constexpr Duration kMinRetryDelay = milliseconds(5);
// The longest tick of the kernel, which dates packets in ticks.
constexpr Duration kMaxKernelTick = milliseconds(10);
constexpr Duration kCheckInterval = milliseconds(1);
// Beyond two round trips. Without queries, only the length tells an outage from a delayed acknowledgment.
constexpr Duration kAcknowledgmentTimeout = DeliveryQueue::kMinDelay / 2;
constexpr Duration kMaxAcknowledgmentDelay = milliseconds(50);
// The home executes a request within this time of its delivery, or orders it as one that it has delayed.
constexpr Duration kUnconfirmedDelay = milliseconds(15);
// The longest that requests wait for a connection that a running home, or a former one, holds back.
constexpr Duration kMaxHomeWait = std::chrono::seconds(1);
// A connection whose bytes the network has lost for this long is reset.
constexpr Duration kDeliveryTimeout = std::chrono::seconds(10);
// Requests that lie further back in one connection race, as beyond the home's read-ahead.
constexpr size_t kMaxBacklogBytes = 8 * kMiB;
// Bytes that a window has held back arrive within this time of the read that opens it.
constexpr int kHeldBytesRoundTrips = 8;
constexpr Duration kMaxHeldBytesDelay = milliseconds(20);
constexpr int kWaitsPerQueryInterval = 8;
constexpr int kWaitsPerMean = 8;

}  // namespace

void DeliveryQueue::remove_relay(uint64_t id) {
  streams_.erase(id);
  barriers_.erase(id);
  former_home_ids_.erase(id);
}

// As at the home after a pause, closed connections come first, and then the order is that of the last
// packets. A closed connection stays behind the open ones that have certainly sent before its first byte.
void DeliveryQueue::add_selections(std::vector<Selection> selections, TimePoint start_time) {
  std::set<uint64_t> undated_ids;
  TimePoint previous_time = start_time;
  TimePoint first_time = TimePoint::max();
  for (Selection& selection : selections) {
    if (!selection.arrival_time) undated_ids.insert(selection.id);
    selection.arrival_time = previous_time = selection.arrival_time.value_or(previous_time);
    first_time = std::min(first_time, previous_time);
  }
  std::ranges::stable_sort(selections, {}, [](const Selection& selection) {
    return std::pair(!selection.requests.has_end, *selection.arrival_time);
  });
  TimePoint closed_time = TimePoint::max();  // The closed connections keep their order among themselves.
  for (Selection& selection : selections | std::views::reverse) {
    if (!selection.requests.has_end) continue;
    selection.arrival_time = closed_time =
        selection.is_single_packet
            ? std::clamp(*selection.arrival_time - kMaxKernelTick, first_time, closed_time)
            : first_time;
  }
  std::ranges::stable_sort(selections, {}, &Selection::arrival_time);
  for (Selection& selection : selections) {
    last_arrival_time_ = std::max(last_arrival_time_ + Duration(1), *selection.arrival_time);
    selection.arrival_time = last_arrival_time_;
    if (streams_.contains(selection.id))
      add_selection(selection, undated_ids.contains(selection.id), start_time);
  }
}

void DeliveryQueue::add_selection(const Selection& selection, bool is_undated, TimePoint start_time) {
  Stream& stream = streams_.at(selection.id);
  Batch batch{.id = selection.id,
              .requests = selection.requests,
              .arrival_time = *selection.arrival_time,
              .close_time = selection.requests.has_end ? *selection.arrival_time : TimePoint::max(),
              .is_undated = is_undated};
  stream.backlog_bytes += batch.requests.byte_count;
  // A close, and bytes that were held back, keep the position of the connection's previous requests.
  const size_t earlier_bytes = stream.relay->count_selected_bytes() - batch.requests.byte_count;
  const bool is_held_back =
      (start_time < stream.held_bytes_deadline || earlier_bytes >= ClientSocket::kMinBlockingBytes) &&
      stream.backlog_bytes <= kMaxBacklogBytes &&
      (stream.last_queued != nullptr || barriers_.contains(batch.id));
  const bool awaits_release = stream.relay->has_unreleased_input() || stream.relay->is_withheld();
  if ((batch.requests.byte_count > 0 && !is_held_back) || (awaits_release && stream.last_queued == nullptr)) {
    stream.last_queued = &batches_.emplace_back(batch);
  } else if (stream.last_queued != nullptr) {
    stream.last_queued->requests.byte_count += batch.requests.byte_count;
    stream.last_queued->requests.has_end = batch.requests.has_end;
    stream.last_queued->close_time = batch.close_time;
  } else {
    batch.is_undated = false;
    release_batch(batch);
  }
}

void DeliveryQueue::release_requests(TimePoint selection_time) {
  check_acknowledgments(Clock::now());
  order_time_ = TimePoint::max();
  for (auto entry = barriers_.begin(); entry != barriers_.end();) {
    const bool has_completed = is_complete(entry->first, entry->second, selection_time);
    if (!has_completed) order_time_ = std::min(order_time_, entry->second.order_time);
    entry = has_completed ? barriers_.erase(entry) : std::next(entry);
  }
  if (awaits_returns(selection_time)) return;
  while (!batches_.empty() && batches_.front().arrival_time <= order_time_) {
    // One outage must not make the interval long.
    if (const std::optional<TimePoint> start_time = std::exchange(wait_start_time_, std::nullopt)) {
      const Duration wait_time = std::min(Clock::now() - *start_time, 4 * get_parallel_interval());
      mean_wait_time_ += (wait_time - mean_wait_time_) / kWaitsPerMean;
    }
    const Batch batch = batches_.front();
    const auto stream = streams_.find(batch.id);
    if (stream != streams_.end() && stream->second.last_queued == &batches_.front())
      stream->second.last_queued = nullptr;
    batches_.pop_front();
    if (stream != streams_.end()) release_batch(batch);
  }
  if (batches_.empty()) {
    mean_wait_time_ = {};
  } else if (!wait_start_time_) {
    wait_start_time_ = Clock::now();
  }
}

std::optional<TimePoint> DeliveryQueue::get_check_time() const {
  const TimePoint now = Clock::now();
  if (!barriers_.empty() || !batches_.empty() || return_deadline_)
    return next_query_time_ > now ? std::min(next_query_time_, now + kCheckInterval) : now + kCheckInterval;
  if (watches_.empty()) return std::nullopt;
  return std::max(watches_.front().first, now + kCheckInterval);
}

std::optional<TimePoint> DeliveryQueue::find_arrival_time(uint64_t id) const {
  const auto entry = streams_.find(id);
  if (entry == streams_.end()) return std::nullopt;
  const Stream& stream = entry->second;
  if (stream.relay->has_released_bytes() && stream.last_released.id == id)
    return stream.last_released.arrival_time;
  if (stream.last_queued != nullptr) return stream.last_queued->arrival_time;
  return std::nullopt;
}

void DeliveryQueue::release_batch(const Batch& batch) {
  Stream& stream = streams_.at(batch.id);
  const bool has_bytes =
      batch.requests.byte_count > 0 || batch.is_returned || stream.relay->has_unreleased_input();
  stream.last_released.close_time = batch.close_time;
  if (has_bytes) stream.last_released = batch;
  stream.relay->release_requests(batch.requests);
  run_relay_(batch.id);
  const TimePoint now = Clock::now();  // After the send, which a pause may have preceded.
  if (const auto barrier = barriers_.find(batch.id); barrier != barriers_.end()) {
    barrier->second.is_queried = false;
    barrier->second.delivery_time.reset();
  }
  if (!stream.is_watched) {
    stream.is_watched = true;
    stream.first_arrival_time = batch.arrival_time;
    stream.progress_time = now;
    watches_.emplace_back(now + kAcknowledgmentTimeout, batch.id);
  }
  if (has_bytes && (batch.is_undated || now >= batch.arrival_time + kMinDelay))
    add_delay_barrier(batch.id, batch.arrival_time, batch.is_undated);
  if (batch.requests.has_end && (stream.relay->is_connected() || stream.relay->has_requests()))
    add_barrier(batch.id, batch.close_time, /*is_delayed=*/false);
}

void DeliveryQueue::add_barrier(uint64_t id, TimePoint order_time, bool is_delayed) {
  Barrier& barrier = barriers_.try_emplace(id, Barrier{.start_time = Clock::now()}).first->second;
  barrier.order_time = std::min(barrier.order_time, order_time);
  barrier.is_queried &= barrier.is_delayed || !is_delayed;
  barrier.is_delayed |= is_delayed;
  order_time_ = std::min(order_time_, order_time);
}

void DeliveryQueue::add_delay_barrier(uint64_t id, TimePoint arrival_time, bool is_undated) {
  if (streams_.at(id).backlog_bytes > kMaxBacklogBytes) return;
  add_barrier(id, arrival_time + (is_undated ? Duration::zero() : get_parallel_interval()),
              /*is_delayed=*/true);
}

// Each wait delays the requests behind it, which others then wait for. So the queue drains only if a wait
// releases more arrivals than it lasts.
Duration DeliveryQueue::get_parallel_interval() const {
  return std::max(kMinRetryDelay, 3 * mean_wait_time_ / 2);
}

void DeliveryQueue::record_connect(uint64_t id) {
  const auto entry = streams_.find(id);
  if (entry == streams_.end()) return;
  Stream& stream = entry->second;
  stream.acknowledged_bytes = 0;
  stream.progress_time = Clock::now();
  if (stream.is_watched && stream.progress_time >= stream.first_arrival_time + kMinDelay)
    add_delay_barrier(id, stream.first_arrival_time);
}

void DeliveryQueue::record_send(uint64_t id, size_t byte_count) {
  const auto entry = streams_.find(id);
  if (entry == streams_.end()) return;
  Stream& stream = entry->second;
  stream.unchecked_bytes += byte_count;
  if (stream.unchecked_bytes < ClientSocket::kMinBlockingBytes) return;
  stream.unchecked_bytes = 0;
  stream.relay->acknowledge_requests();
  const Duration round_trip_time =
      stream.relay->get_client_timing().value_or(Relay::ClientTiming()).min_round_trip_time;
  stream.held_bytes_deadline =
      Clock::now() + std::clamp(kHeldBytesRoundTrips * round_trip_time, kCheckInterval, kMaxHeldBytesDelay);
}

// A connection that makes progress is limited by the link or by the home, as a direct one would be.
void DeliveryQueue::check_acknowledgments(TimePoint now) {
  while (!watches_.empty() && watches_.front().first <= now) {
    const uint64_t id = watches_.front().second;
    watches_.pop_front();
    const auto entry = streams_.find(id);
    if (entry == streams_.end()) continue;
    Stream& stream = entry->second;
    if (!stream.relay->is_connected()) {
      if (stream.relay->has_requests() && now >= stream.first_arrival_time + kMinDelay)
        add_delay_barrier(id, stream.first_arrival_time);
    } else {
      const Relay::Transmission transmission = stream.relay->get_transmission();
      const std::optional<Duration> stall_time = measure_stall(stream, transmission);
      const Duration timeout = (has_queries_ && !former_home_ids_.contains(id) ? kAcknowledgmentTimeout
                                                                               : kMaxAcknowledgmentDelay) +
                               (2 * transmission.round_trip_time);
      if (!stall_time && stream.last_queued == nullptr && !barriers_.contains(id)) stream.backlog_bytes = 0;
      stream.is_watched = stall_time && *stall_time < timeout;
      if (stall_time && !stream.is_watched && stream.backlog_bytes <= kMaxBacklogBytes)
        add_barrier(id, stream.first_arrival_time + kMinRetryDelay, /*is_delayed=*/false);
    }
    if (stream.is_watched) watches_.emplace_back(now + kAcknowledgmentTimeout, id);
  }
}

std::optional<Duration> DeliveryQueue::measure_stall(Stream& stream,
                                                     const Relay::Transmission& transmission) {
  const TimePoint now = Clock::now();
  const uint64_t previous_bytes = std::exchange(stream.acknowledged_bytes, transmission.acknowledged_bytes);
  if (transmission.is_complete()) return std::nullopt;
  if (previous_bytes != transmission.acknowledged_bytes) {
    stream.progress_time = now;
    stream.first_arrival_time = stream.last_released.arrival_time;
  }
  return now - stream.progress_time;
}

bool DeliveryQueue::is_complete(uint64_t id, Barrier& barrier, TimePoint selection_time) {
  Stream& stream = streams_.at(id);
  Relay& relay = *stream.relay;
  if (!relay.is_connected()) return !relay.has_requests();
  // Such a server relays to the home, which cannot answer for the connection. Only a close passes through it.
  const bool is_indirect = former_home_ids_.contains(id);
  if (is_indirect && selection_time >= barrier.start_time + kMaxHomeWait) return true;
  if (is_indirect && stream.is_closed()) return false;
  const Relay::Transmission transmission = relay.get_transmission();
  if (const std::optional<Duration> stall_time = measure_stall(stream, transmission)) {
    if (transmission.has_closed_window) return !has_queries_ && *stall_time >= kMaxHomeWait;
    if (*stall_time < kDeliveryTimeout) return false;
    relay.abort();
    run_relay_(id);
    return true;
  }
  // An acknowledgment is no proof of delivery, since it can come from a proxy.
  barrier.delivery_time = barrier.delivery_time.value_or(Clock::now());
  return (!has_queries_ || is_indirect) &&
         selection_time >= std::max(*barrier.delivery_time + kUnconfirmedDelay, stream.held_bytes_deadline);
}

std::vector<ForwardedInput> DeliveryQueue::start_query(TimePoint selection_time) {
  std::vector<ForwardedInput> inputs;
  const TimePoint now = Clock::now();
  if (!has_queries_ || is_querying_ || now < next_query_time_) return inputs;
  for (auto& [id, barrier] : barriers_) {
    const Stream& stream = streams_.at(id);
    const bool is_closed = stream.is_closed();
    // The home usually confirms a close with its own.
    if (!stream.relay->is_connected() || former_home_ids_.contains(id) ||
        selection_time < stream.held_bytes_deadline ||
        (is_closed && now < barrier.start_time + kAcknowledgmentTimeout))
      continue;
    const Relay::Transmission transmission = stream.relay->get_transmission();
    // A home that answers at once has closed the window on purpose.
    const bool is_throttled = transmission.has_closed_window && !is_closed && !barrier.is_delayed;
    inputs.push_back({.hop = stream.relay->get_hop(),
                      .byte_count = is_throttled ? 0 : transmission.released_bytes,
                      .needs_execution = barrier.is_delayed && !is_closed});
    barrier.is_queried = true;
  }
  is_querying_ = !inputs.empty();
  return inputs;
}

void DeliveryQueue::finish_query(const std::optional<std::vector<uint64_t>>& pending_hops) {
  const TimePoint now = Clock::now();
  is_querying_ = false;
  std::optional<TimePoint> answer_time;  // The latest of the barriers that stay.
  for (auto entry = barriers_.begin(); entry != barriers_.end();) {
    auto& [id, barrier] = *entry++;
    if (!std::exchange(barrier.is_queried, false) || !pending_hops || former_home_ids_.contains(id)) continue;
    barrier.answer_time = barrier.answer_time.value_or(now);
    const Stream& stream = streams_.at(id);
    if (apply_answer(stream, barrier, std::ranges::binary_search(*pending_hops, stream.relay->get_hop()))) {
      barriers_.erase(uint64_t{id});
    } else {
      answer_time = std::max(answer_time, barrier.answer_time);
    }
  }
  next_query_time_ =
      now + (pending_hops ? (now - answer_time.value_or(now)) / kWaitsPerQueryInterval : kCheckInterval);
}

bool DeliveryQueue::apply_answer(const Stream& stream, Barrier& barrier, bool is_pending) {
  if (!stream.relay->is_connected()) return false;
  const TimePoint now = Clock::now();
  const Relay::Transmission transmission = stream.relay->get_transmission();
  // Only a prompt answer shows that the acknowledgment alone was late.
  if (!barrier.is_delayed && !stream.is_closed() &&
      (is_pending ||
       now > barrier.start_time + kAcknowledgmentTimeout + (2 * transmission.round_trip_time))) {
    barrier.is_delayed = true;
    return false;
  }
  return !is_pending || (now >= *barrier.answer_time + kMaxHomeWait &&
                         (transmission.is_complete() || transmission.has_closed_window));
}

void DeliveryQueue::record_former_home(uint64_t id) {
  if (!streams_.contains(id) || !former_home_ids_.insert(id).second) return;
  if (std::exchange(return_deadline_, Clock::now() + kMaxHomeWait)) return;
  // These would reach the next home ahead of the requests that return.
  for (auto& [other_id, stream] : streams_) {
    if (!stream.relay->is_connected()) withhold_requests(other_id, stream);
  }
}

void DeliveryQueue::record_return(uint64_t id) {
  const auto entry = streams_.find(id);
  if (entry == streams_.end()) return;
  former_home_ids_.erase(id);
  barriers_.erase(id);
  if (return_deadline_) {
    return_deadline_ = Clock::now() + kMaxHomeWait;
    withhold_requests(id, entry->second);
  } else if (entry->second.relay->withhold_requests()) {
    entry->second.relay->abort();  // Their retries may have been executed.
  }
}

void DeliveryQueue::withhold_requests(uint64_t id, Stream& stream) {
  if (!stream.relay->withhold_requests()) return;
  barriers_.erase(id);
  Batch& batch = returned_batches_.emplace_back(stream.last_released);
  batch.id = id;
  batch.is_returned = true;
  batch.requests = {.has_end = stream.is_closed()};
}

bool DeliveryQueue::awaits_returns(TimePoint now) {
  if (!return_deadline_) return false;
  if (!former_home_ids_.empty() && now < *return_deadline_) return true;
  return_deadline_.reset();
  std::ranges::sort(returned_batches_, std::greater(), &Batch::arrival_time);
  for (const Batch& batch : std::exchange(returned_batches_, {})) batches_.push_front(batch);
  return false;
}

}  // namespace memtide
