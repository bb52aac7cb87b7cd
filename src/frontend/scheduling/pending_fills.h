// The keys of one tenant that have recently missed, for `miss_wait`. The first client to miss a key is its
// filler. Until a deadline, the others wait for the key to be stored instead of reading their database too.
//
// - No client waits for itself, or for one that waits for it, directly or through others.
// - A key whose waiters have timed out causes no more waits until it has been stored.
// - If the filler's connection closes or its `cas` fails, one other client takes over, with a new deadline.
//   Only one, since some clients open a connection for each command, and their filler is still at work.
// - A key that holds kPendingMarker is still to be filled. The first client to read the marker has the token
//   for that, and so becomes the filler.
// - A filler that adds a key that it has not missed may be taking a lock, after which it reads the missed key
//   again, through any connection of its pool. So one more get of that key misses without a wait.
//
// Thread-safe.
#pragma once

#include <absl/container/node_hash_map.h>

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "frontend/scheduling/turn_queue.h"

namespace memtide {

class PendingFills {
 public:
  class Client;

 private:
  using RecencyHook =
      boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  // The QueueHook is for the filler's claims.
  struct Fill : QueueHook {
    uint64_t hash = 0;
    TimePoint deadline = TimePoint::min();
    Client* filler = nullptr;
    std::vector<Client*> waiters;
    bool has_caused_wait = false;
    bool has_changed_filler = false;
    bool needs_new_deadline = false;  // The successor has not missed yet.
    bool has_unread_marker = false;
    bool expects_second_miss = false;  // Of the filler's application, on another connection.
    bool has_allowed_second_miss = false;
    RecencyHook recency_hook;
  };

 public:
  // The least recently missed key without waiters is forgotten first.
  static constexpr size_t kMaxKeyCount = 32768;

  // One connection. One thread uses it at a time.
  class Client {
   public:
    // `on_wake` ends a wait before its deadline. It runs on any thread, and must not use the table.
    Client(PendingFills& fills, std::function<void()> on_wake)
        : fills_(fills), on_wake_(std::move(on_wake)) {}
    ~Client();
    Client(const Client&) = delete;
    Client& operator=(const Client&) = delete;

    // Returns the deadline if the client is to wait, which it may only with `may_wait`. Ends an earlier wait.
    std::optional<TimePoint> record_miss(uint64_t hash, TimePoint now, Duration miss_wait, bool may_wait);
    // Returns true if the key is still to be filled, and has got another filler during the wait.
    bool end_wait();
    // Call for a stored `add`, before finish_fill.
    void record_add(uint64_t hash);
    void record_failed_cas(uint64_t hash);

   private:
    friend class PendingFills;

    PendingFills& fills_;
    const std::function<void()> on_wake_;
    bool has_missed_ = false;
    // Guarded by the table's mutex.
    IntrusiveQueue<Fill> claims_;
    Fill* awaited_fill_ = nullptr;
    bool awaits_successor_ = false;
  };

  // Call after the key has been stored. Wakes its waiters.
  void finish_fill(uint64_t hash);
  // Call instead of finish_fill after a store of kPendingMarker.
  void record_marker(uint64_t hash);
  // Takes no lock, and so can overlook a concurrent miss.
  bool may_have_keys() const { return has_keys_.load(std::memory_order_relaxed); }

 private:
  // These require the mutex.
  Fill& find_or_add_fill(uint64_t hash);
  void erase_fill(Fill& fill);
  static void assign_filler(Fill& fill, Client* client);
  static void replace_filler(Fill& fill);
  static void remove_waiter(Client& client);
  static bool depends_on(const Fill& fill, const Client& client);

  std::mutex mutex_;
  boost::intrusive::list<Fill, boost::intrusive::member_hook<Fill, RecencyHook, &Fill::recency_hook>,
                         boost::intrusive::constant_time_size<false>>
      fills_by_recency_;
  absl::node_hash_map<uint64_t, Fill> fills_;
  std::atomic<bool> has_keys_{false};
};

}  // namespace memtide
