// What a Session and its parts share: their surroundings, and the state of one Session::process_requests.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/arithmetic.h"
#include "cache/cache_access.h"
#include "frontend/access/access_policy.h"
#include "frontend/session/tenant_context.h"
#include "protocol/codec.h"

namespace memtide {

// Requests whose memory accesses are prefetched together.
inline constexpr size_t kRequestGroupSize = 64;

// What the sessions of one tenant on one worker share.
struct SessionContext {
  WorkerCounters& get_counters() const { return tenant.worker_counters[worker_index]; }

  TenantContext& tenant;
  std::shared_ptr<const AccessPolicy> policy;
  uint32_t worker_index;
  PageReader& page_reader;
  RequestBatch& batch;
};

// The session's access to its connection. No method blocks.
class ClientChannel {
 public:
  // Sends or copies `replies`, and clears them. Of their last `repeatable_bytes`, it drops instead of copying
  // those that the socket does not take, and returns their number.
  virtual size_t send_replies(ReplyBuffer& replies, size_t repeatable_bytes) = 0;
  // After send_replies: false if it would have to copy further ones.
  virtual bool accepts_replies() { return true; }
  // Asks for the memory of a reply that it may have to copy. After false, `on_wake` follows.
  virtual bool reserve_reply_bytes(size_t /*byte_count*/) { return true; }
  // How many of the `max_bytes` that follow the input receive_bytes can return at once.
  virtual size_t count_readable_bytes(size_t max_bytes) = 0;
  virtual size_t receive_bytes(std::span<char> destination) = 0;
  // See JobTracker::get_level.
  virtual size_t get_level(size_t /*added_bytes*/) const { return 0; }
  // See BacklogMonitor::QueueState.
  virtual Duration get_worker_backlog_time() const { return {}; }
  // True if the writes in the input have to wait for a round of the CloseMonitor. `on_wake` follows.
  virtual bool awaits_round() { return false; }
  // Returns an `on_wake` that may outlive the session.
  virtual std::function<void()> make_weak_callback() {
    return [] {};
  }
  virtual bool has_peer_closed() const = 0;
  virtual IpAddress get_peer_address() const = 0;

 protected:
  ~ClientChannel() = default;
};

struct SessionCall {
  // A call before the end of a wait is allowed, and can only shorten one for a fill.
  enum class State : uint8_t {
    kNeedsInput,    // The input has no complete request.
    kYielded,       // It has done the most that one call may, and requests may remain.
    kAwaitsMemory,  // Until `on_wake`. See BufferBudget.
    kAwaitsRemote,  // Until `on_remote_complete`.
    kBlocked,       // The cache cannot execute the next request yet. See Cache::add_waiter.
    kAwaitsFill,    // Until `on_wake` or Session::get_fill_deadline. See PendingFills, CopyLock,
                    // AuthenticationThrottle, WarmingGate and TenantContext::post_task.
    kAwaitsWrite,   // Until `on_wake`. The next write may follow another connection's.
    kClosed,        // The output is the last.
  };

  // One call ends at these. One request may exceed them.
  struct Limits {
    // Bytes received and sent, plus Progress::work_bytes. A value of 1 MiB takes one turn: several cost a
    // quarter more CPU.
    size_t work_bytes = 1280 * kKiB;
    size_t output_bytes = 256 * kKiB;  // Replies that the channel may have to copy.
    size_t input_bytes = 128 * kKiB;   // A longer incomplete value moves to the log, as a chained one does.
    TimePoint deadline = TimePoint::max();  // On Clock. Bounds the work that bytes do not measure.
    bool starts_requests = true;            // Otherwise it only continues a download.
  };

  struct Progress {
    State state = State::kNeedsInput;
    size_t request_count = 0;
    size_t work_bytes = 0;            // Work that the input and the output do not show, in copied bytes.
    size_t streamed_value_bytes = 0;  // The length of a value that has moved to the log, or is doing so.
  };

  CacheAccess access_cache(AccessState& state) const {
    return {*context.tenant.cache, context.worker_index, state, now, unix_now};
  }
  size_t get_remaining_bytes() const {
    return subtract_saturating(limits.work_bytes, output.size() + transferred_bytes + progress.work_bytes);
  }
  bool has_budget() const {
    return get_remaining_bytes() > 0 && output.size() < limits.output_bytes && !has_unsent_replies;
  }
  void exhaust_budget() { progress.work_bytes += get_remaining_bytes(); }
  void check_deadline() {
    if (get_remaining_bytes() > 0 && Clock::now() >= limits.deadline) exhaust_budget();
  }

  const SessionContext& context;
  ClientChannel& channel;
  ByteBuffer& input;
  ReplyBuffer& output;
  const TimePoint now;
  const UnixSeconds unix_now;
  const Limits& limits;
  Progress progress{.state = State::kYielded};
  size_t transferred_bytes = 0;
  bool has_unsent_replies = false;          // The channel would have to copy further ones too.
  std::optional<ClientExpiry> flush_delay;  // Of the flush that this call has executed.
};

}  // namespace memtide
