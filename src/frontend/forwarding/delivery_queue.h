// Releases the requests of an old address in the order of their arrival, so that the home can order them by
// key as if its clients were direct ones. Two TCP connections are not ordered, so a request waits here for:
//
// - The delivery of each close that has arrived before it.
// - The execution of each earlier request that this server or the network has delayed, since the home cannot
//   see that delay. The home confirms it, or that it has taken over the request's order.
// - The return of the connections of a former home.
//
// Otherwise a request is released at once. See journal/bug-w109-old-address-order.md.
//
// Not thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "frontend/forwarding/relay.h"
#include "frontend/stream/forwarded_input.h"

namespace memtide {

class DeliveryQueue {
 public:
  // With the error of the kernel's times, it covers the 10 ms of docs/guarantees.md.
  static constexpr Duration kMinDelay = std::chrono::milliseconds(8);

  struct Selection {
    uint64_t id = 0;
    Relay::Requests requests;
    std::optional<TimePoint> arrival_time;  // Missing if it is unknown, and may be over kMinDelay ago.
    bool is_single_packet = false;          // `arrival_time` then dates all bytes of the connection.
  };

  // `run_relay` must call record_send after Relay::send_requests, and later remove a relay that has ended.
  explicit DeliveryQueue(std::function<void(uint64_t id)> run_relay) : run_relay_(std::move(run_relay)) {}

  // `relay` lives until remove_relay. Without add_relay, the other methods ignore an `id`.
  void add_relay(uint64_t id, Relay& relay) { streams_.emplace(id, Stream{.relay = &relay}); }
  void remove_relay(uint64_t id);

  // `selections` are in the order in which their sockets became readable after `start_time`, and include each
  // close that has preceded any of them.
  void add_selections(std::vector<Selection> selections, TimePoint start_time);
  // Requires that the input which has arrived before `selection_time` has been selected.
  void release_requests(TimePoint selection_time);
  // When release_requests is due without an event.
  std::optional<TimePoint> get_check_time() const;

  // Of the relay's unexecuted requests, if it has any. Follows Relay::splice_upstream.
  std::optional<TimePoint> find_arrival_time(uint64_t id) const;

  void record_connect(uint64_t id);
  void record_send(uint64_t id, size_t byte_count);

  // The relay is connected to a server that the tenant has left.
  void record_former_home(uint64_t id);
  // Follows Relay::splice_upstream.
  void record_return(uint64_t id);

  // Returns what to ask the home now, if anything. finish_query must follow a result that is not empty.
  std::vector<ForwardedInput> start_query(TimePoint selection_time);
  // `pending_hops` are those of the query that the home has not confirmed, in ascending order.
  void finish_query(const std::optional<std::vector<uint64_t>>& pending_hops);
  // A home that answers no query orders requests that reach it kUnconfirmedDelay apart.
  void set_has_queries(bool has_queries) { has_queries_ = has_queries; }

 private:
  // Consecutive requests of one client.
  struct Batch {
    uint64_t id = 0;
    Relay::Requests requests;
    TimePoint arrival_time;
    TimePoint close_time = TimePoint::max();
    bool is_undated = false;
    bool is_returned = false;  // It stands for the requests that its relay withholds.
  };

  // The released requests of one client that later requests wait for.
  struct Barrier {
    TimePoint start_time;
    TimePoint order_time = TimePoint::max();  // Requests that have arrived after it wait.
    bool is_delayed = false;                  // Otherwise it is a close, or an overdue acknowledgment.
    bool is_queried = false;                  // The running query covers all of its requests.
    std::optional<TimePoint> delivery_time;
    std::optional<TimePoint> answer_time;  // Of the home's first answer.
  };

  struct Stream {
    bool is_closed() const { return last_released.close_time != TimePoint::max(); }

    Relay* relay = nullptr;
    Batch* last_queued = nullptr;
    Batch last_released;
    // These are of the released requests that the home has not acknowledged.
    bool is_watched = false;
    TimePoint first_arrival_time;
    TimePoint progress_time;
    uint64_t acknowledged_bytes = 0;
    size_t backlog_bytes = 0;
    // The client's kernel may hold bytes back that a read lets it send. They arrive before this time.
    TimePoint held_bytes_deadline = TimePoint::min();
    size_t unchecked_bytes = 0;
  };

  void add_selection(const Selection& selection, bool is_undated, TimePoint start_time);
  void release_batch(const Batch& batch);
  void add_barrier(uint64_t id, TimePoint order_time, bool is_delayed);
  void add_delay_barrier(uint64_t id, TimePoint arrival_time, bool is_undated = false);
  Duration get_parallel_interval() const;
  void check_acknowledgments(TimePoint now);
  // Returns nothing unless bytes are unacknowledged.
  static std::optional<Duration> measure_stall(Stream& stream, const Relay::Transmission& transmission);
  bool is_complete(uint64_t id, Barrier& barrier, TimePoint selection_time);
  // Returns true if the barrier is complete.
  static bool apply_answer(const Stream& stream, Barrier& barrier, bool is_pending);
  void withhold_requests(uint64_t id, Stream& stream);
  bool awaits_returns(TimePoint now);

  const std::function<void(uint64_t id)> run_relay_;
  std::map<uint64_t, Stream> streams_;
  std::deque<Batch> batches_;
  TimePoint last_arrival_time_;
  std::map<uint64_t, Barrier> barriers_;
  TimePoint order_time_ = TimePoint::max();             // At most that of each barrier.
  std::deque<std::pair<TimePoint, uint64_t>> watches_;  // When to check each watched stream.
  std::optional<TimePoint> wait_start_time_;            // Of the first batch.
  Duration mean_wait_time_{};                           // Since batches_ was empty.
  bool has_queries_ = true;
  bool is_querying_ = false;
  TimePoint next_query_time_;
  std::set<uint64_t> former_home_ids_;
  std::optional<TimePoint> return_deadline_;
  std::vector<Batch> returned_batches_;
};

}  // namespace memtide
