// Takes one tenant's new connections through their TLS handshakes. It waits for their input on the acceptor
// thread, and runs each step on the HandshakePool. A tenant has only a few steps there at a time, so tenants
// take turns. Handshakes that have started come first, and take at most a quarter of `max_buffered`. The
// others leave their bytes in the kernel, and the newest starts first: in an overload, the oldest would
// finish only after its client has given up.
//
// Constructed and destroyed on any thread, after `stop`. All methods run on the acceptor thread.
#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <mutex>

#include "frontend/session/tenant_context.h"
#include "frontend/stream/handshake_pool.h"
#include "frontend/stream/tls_client_stream.h"

namespace memtide {

class Handshaker {
 public:
  // From the accept.
  static constexpr Duration kTimeout = std::chrono::seconds(10);
  // For a started handshake's next message, while others wait for its memory.
  static constexpr Duration kStallTimeout = std::chrono::seconds(2);

  using Callback = std::function<void(std::unique_ptr<Stream>)>;

  Handshaker(boost::asio::io_context& context, HandshakePool& pool, TenantContext& tenant)
      : context_(context), pool_(pool), tenant_(tenant), timer_(context) {}

  // A handshake that has not started uses the latest certificate.
  void set_policy(const AccessPolicy& policy);
  // Requires a policy with TLS. A failed handshake closes the stream, without `on_finished`.
  void add_stream(std::unique_ptr<TlsClientStream> stream, Callback on_finished);
  // Calls `on_processed` once the started handshakes have processed the input that has arrived. A client of
  // any other cannot have sent a request. Requires that the previous call's callback has run.
  void process_arrived_input(std::function<void()> on_processed);
  // Returns the hops of those `inputs` that a started handshake has not processed.
  std::vector<uint64_t> find_pending_inputs(const ForwardedInputs& inputs) const;
  // Closes all streams, after their running steps. No callback follows.
  void stop();

 private:
  struct Handshake;
  using Position = std::list<std::shared_ptr<Handshake>>::iterator;

  struct Handshake {
    enum class State : uint8_t { kAwaitsInput, kQueued, kRunning };

    Handshake(boost::asio::io_context& context, std::unique_ptr<TlsClientStream> client_stream,
              Callback callback);
    ~Handshake() { watcher.release(); }
    Handshake(const Handshake&) = delete;
    Handshake& operator=(const Handshake&) = delete;

    std::unique_ptr<TlsClientStream> stream;
    boost::asio::posix::stream_descriptor watcher;
    Callback on_finished;
    Position position;
    State state = State::kAwaitsInput;
    bool is_started = false;         // It counts in started_handshakes_.
    uint8_t awaited_step_count = 0;  // By on_processed_.
    const TimePoint deadline = Clock::now() + kTimeout;
    TimePoint step_time;
  };

  void wait_for_input(Handshake& handshake);
  void queue_step(Handshake& handshake);
  void start_steps();
  void start_step(Handshake& handshake);
  void finish_step(Handshake& handshake, const Result<bool>& is_finished);
  void set_started(Handshake& handshake, bool is_started);
  void set_awaited_steps(Handshake& handshake, uint8_t step_count);
  void remove_handshake(Handshake& handshake);
  void fail_handshake(Handshake& handshake, std::string_view cause);
  void report_progress();
  void arm_timer();
  void close_expired_handshakes();

  boost::asio::io_context& context_;
  HandshakePool& pool_;
  TenantContext& tenant_;
  std::shared_ptr<const TlsServerContext> tls_context_;
  std::string tenant_name_;
  size_t max_started_count_ = 0;
  // Pending handlers hold weak pointers.
  std::list<std::shared_ptr<Handshake>> new_handshakes_;
  std::list<std::shared_ptr<Handshake>> started_handshakes_;
  std::deque<std::weak_ptr<Handshake>> new_queue_;
  std::deque<std::weak_ptr<Handshake>> started_queue_;
  size_t running_count_ = 0;  // Until finish_step.
  size_t awaited_count_ = 0;
  std::function<void()> on_processed_;
  boost::asio::steady_timer timer_;
  std::shared_ptr<bool> timer_token_;  // While the timer is armed.
  std::mutex mutex_;
  std::condition_variable task_finished_;
  size_t task_count_ = 0;  // In the pool. Guarded by mutex_.
};

}  // namespace memtide
