// Limits the rate of one tenant's replies over all workers: a token bucket with a FIFO queue of connections.
// Tokens are taken at the write and not at the wakeup, so a worker that was delayed cannot exceed the burst.
// The burst is 0.5 ms of the rate or 64 KiB, which bounds the queue that the tenant causes in the network
// interface.
//
// Thread-safe, but one thread uses a Client at a time.
#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "base/clock.h"

namespace memtide {

// Must be owned by a shared_ptr, and outlives its clients.
class ReplyPacer : public std::enable_shared_from_this<ReplyPacer> {
 public:
  class Client : public boost::intrusive::list_base_hook<> {
   public:
    explicit Client(ReplyPacer& pacer) : pacer_(pacer) {}
    ~Client() {
      if (is_waiting_ || has_reservation()) return_bytes(0);
    }
    Client(const Client&) = delete;
    Client& operator=(const Client&) = delete;

    // `callback` runs with the pacer's mutex held.
    void set_callback(std::function<void()> callback) { callback_ = std::move(callback); }
    // False if a write needs no acquire_bytes.
    bool is_active() const {
      return is_waiting_ || reserved_bytes_ > 0 ||
             pacer_.bytes_per_second_.load(std::memory_order_relaxed) > 0;
    }
    bool is_waiting() const { return is_waiting_; }
    // Returns how many of `byte_count` may be sent now. If those are fewer, the callback follows.
    size_t acquire_bytes(size_t byte_count);
    // For acquired bytes that the socket has not taken. It ends the wait and the reservation.
    void return_bytes(size_t byte_count);
    // Reserves tokens for the next acquire_bytes, at most the burst. After false, the callback follows.
    bool reserve_bytes(size_t byte_count);
    bool has_reservation() const { return reserved_bytes_ > 0; }

   private:
    friend class ReplyPacer;

    // These require the pacer's mutex. start_attempt ends the wait and the reservation, and returns whether
    // the client precedes the queue.
    bool start_attempt();
    void wait_for_tokens(size_t byte_count, bool is_first);

    ReplyPacer& pacer_;
    std::function<void()> callback_;
    bool is_waiting_ = false;  // It is queued, or has been woken.
    size_t needed_bytes_ = 0;
    size_t reserved_bytes_ = 0;
  };

  // Callbacks run on the thread of `context`.
  explicit ReplyPacer(boost::asio::io_context& context) : timer_(context) {}

  // 0 is no limit.
  void set_rate(uint64_t bytes_per_second);

 private:
  // These require the mutex.
  size_t get_quantum_bytes() const;
  void add_tokens(TimePoint now);
  void schedule_wakeup(double missing_bytes);
  void wake_clients();

  std::atomic<uint64_t> bytes_per_second_{0};
  std::mutex mutex_;
  double token_bytes_ = 0;
  TimePoint refill_time_;
  boost::intrusive::list<Client> queue_;
  boost::asio::steady_timer timer_;
  bool is_timer_armed_ = false;
};

}  // namespace memtide
