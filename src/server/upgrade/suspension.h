// Stops a server at a point where its state is consistent, and holds it there. Nothing is torn down, so the
// destructor resumes the server. Borrowers' item reads change no state, and are served throughout.
//
// Used by one thread, which is none of the server's. No reload may run meanwhile.
#pragma once

#include <atomic>
#include <memory>

#include "server/tenant_set.h"
#include "transport/peer_transport.h"

namespace memtide {

inline constexpr Duration kHoldPollInterval = std::chrono::milliseconds(1);

// Returns true once the connections of `endpoints`, which have been held for `hold_time`, can be saved. Fails
// if that takes too long. Requires Frontend::pause_threads.
Result<bool> poll_held_endpoints(const std::vector<TenantEndpoint*>& endpoints, Duration hold_time);

class Suspension {
 public:
  struct Components {
    Frontend& frontend;
    const TenantSet& tenants;
    MaintenancePool& maintenance;
    PeerTransport& transport;
    boost::asio::io_context& control_context;
    const std::atomic<size_t>&
        posted_task_count;  // Those of caches, which the control thread has yet to run.
  };

  // Fails, and has resumed the server, if the connections have not finished their registered writes in time.
  static Result<std::unique_ptr<Suspension>> start(const Components& components);
  ~Suspension();
  Suspension(const Suspension&) = delete;
  Suspension& operator=(const Suspension&) = delete;

  // When the server stopped starting requests.
  TimePoint get_start_time() const { return start_time_; }

 private:
  explicit Suspension(const Components& components) : components_(components) {}
  Result<> hold_connections();
  void pause_background_threads();

  const Components components_;
  const TimePoint start_time_ = Clock::now();
  std::unique_ptr<ThreadPause> frontend_pause_;
  std::unique_ptr<ThreadPause> transfer_pause_;
  std::unique_ptr<ThreadPause> control_pause_;
};

}  // namespace memtide
