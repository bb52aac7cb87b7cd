// Replaces the kernel's timestamps for one tenant's Unix sockets, which have none.
//
// An edge-triggered epoll set lists its sockets in the order in which they became ready, also while the
// process is stopped. Each event gets the time at which it is collected. That is later than the event, by the
// whole of a pause, but the times of all events are in the order of the events. A socket that has an
// uncollected event gets no second one, so the bytes that follow its first are not dated.
//
// Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>

#include "base/clock.h"

namespace memtide {

class ArrivalOrder {
 public:
  // Of the input that has arrived since the previous take_times. Without any, those of the latest.
  struct Times {
    // The first byte has arrived between these. They differ for one that preceded watch_connection.
    TimePoint min_first_time;
    TimePoint max_first_time;
    TimePoint first_time;  // The likeliest.
    TimePoint last_time;
    std::optional<TimePoint> close_time;
  };

  ArrivalOrder() = default;
  ~ArrivalOrder();
  ArrivalOrder(const ArrivalOrder&) = delete;
  ArrivalOrder& operator=(const ArrivalOrder&) = delete;

  // It replaces the previous listener, and must stay open while its connections are accepted.
  void watch_listener(int descriptor);
  // With `is_accepted`, it has just left the listener's queue. Closing the socket unwatches it.
  void watch_connection(int descriptor, bool is_accepted);
  // Call before each read and accept, since the kernel drops the event of a socket that is no longer ready.
  void collect_events();
  // Call after each read. With `is_new_input`, the previous one has emptied the socket.
  Times take_times(int descriptor, bool is_new_input = false);

 private:
  struct Record {
    std::optional<Times> times;
    bool is_taken = false;
  };

  // These require the mutex.
  bool add_socket(int descriptor, uint32_t events, uint64_t data);
  void read_events();
  TimePoint take_time(TimePoint now);

  std::mutex mutex_;
  int epoll_descriptor_ = -1;  // A tenant without a Unix socket needs none.
  int listening_descriptor_ = -1;
  TimePoint latest_time_;
  std::optional<TimePoint> queue_time_;  // Of the first connection since the listener's queue was empty.
  bool has_accepted_first_ = false;
  absl::flat_hash_map<int, Record> records_;  // By descriptor.
};

}  // namespace memtide
