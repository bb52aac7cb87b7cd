// Executes one connection's requests in order: decodes them, runs them on the cache and encodes the
// replies. No sockets. Not thread-safe.
//
// A session keeps no decoded requests between calls. When it has to stop, it leaves the unexecuted ones in
// the input and decodes them again later, so that all connections of a worker share one RequestBatch.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "cache/cache_access.h"
#include "frontend/access_policy.h"
#include "frontend/input_arrival.h"
#include "frontend/tenant_context.h"
#include "protocol/codec.h"

namespace memtide {

// What the sessions of one tenant on one worker share.
struct SessionContext {
  WorkerCounters& get_counters() const { return tenant.worker_counters[worker_index]; }

  TenantContext& tenant;
  std::shared_ptr<const AccessPolicy> policy;
  uint32_t worker_index;
  PageReader& page_reader;
  RequestBatch& batch;
  RecentWrites& recent_writes;
};

// The session's access to its connection's socket. No method blocks.
class ClientChannel {
 public:
  // Sends or copies `replies`, and clears them.
  virtual void send_replies(ReplyBuffer& replies) = 0;
  // Fills `value` and then `terminator` with the bytes that follow the input. Returns false on an error.
  virtual bool receive_value(std::span<char> value, std::span<char> terminator) = 0;
  // Asks the kernel whether the client has closed the connection, or its sending half.
  virtual bool has_peer_closed() = 0;

 protected:
  ~ClientChannel() = default;
};

class Session {
 public:
  enum class State : uint8_t {
    kNeedsInput,    // The input has no complete request.
    kYielded,       // It has done the most that one call may, and requests may remain.
    kAwaitsRemote,  // Call nothing but the const methods until `on_remote_complete` has been called.
    kBlocked,       // The cache cannot execute the next request yet. See Cache::add_waiter.
    kNeedsMemory,   // The next request reads a large item, and the call was restricted.
    kClosed,        // The output is the last.
  };

  struct CallOptions {
    // Replies and remote reads each stay within kMaxRestrictedBytes.
    bool is_restricted = false;
    // The channel can receive the missing bytes at once. Requires has_partial_set().
    bool receives_value = false;
  };

  struct Progress {
    State state = State::kNeedsInput;
    size_t request_count = 0;
    size_t work_bytes = 0;  // Work that the input and the output do not show, in copied bytes.
  };

  // One call ends once the output plus `work_bytes`, or the executed requests, reach these. One request may
  // exceed the first.
  static constexpr size_t kMaxOutputBytes = 256 * kKiB;
  static constexpr size_t kMaxRequestsPerCall = 1024;
  static constexpr size_t kMaxRestrictedBytes = 32 * kKiB;

  // `context` and `channel` outlive the session.
  Session(const SessionContext& context, ClientChannel& channel, std::function<void()> on_remote_complete);

  // Consumes requests from `input` and appends their replies to `output`. Replies that refer to a value go to
  // the channel before the call returns, with everything before them.
  Progress process_requests(ByteBuffer& input, ReplyBuffer& output, TimePoint now, UnixSeconds unix_now,
                            CallOptions options);

  // The caller keeps this up to date.
  InputArrival& get_arrival() { return arrival_; }
  // True if the incomplete request is a set whose value can be received straight into the cache.
  bool has_partial_set() const { return decoder_.has_partial_set; }
  // The bytes that the incomplete request lacks, or 0 if that is not known.
  size_t get_missing_bytes() const { return decoder_.missing_bytes; }
  size_t get_remote_bytes() const { return remote_items_.get_byte_count(); }
  // True if the session authenticated with a credential that the context's policy no longer has.
  bool has_revoked_credential() const;

 private:
  class ValueTransfer;

  bool has_budget(const ReplyBuffer& output) const { return output.size() + work_bytes_ < kMaxOutputBytes; }
  Progress process_group(ByteBuffer& input, ReplyBuffer& output, TimePoint now, UnixSeconds unix_now);
  // Executes the batch up to a request that has to wait, or that needs execute_control_request.
  Progress execute_operations(std::string_view undecoded_input, ReplyBuffer& output, TimePoint now,
                              UnixSeconds unix_now);
  OperationResult execute_operation(CacheAccess& access, const Operation& operation);
  // Executes the run of gets at `index` that CacheAccess::execute_plain_gets accepts, and returns its end.
  // Requires has_budget.
  size_t execute_plain_gets(CacheAccess& access, size_t index, ReplyBuffer& output, UnixSeconds unix_now);
  void start_remote_reads(CacheAccess& access, std::string_view undecoded_input, size_t first_index);
  void execute_control_request(const Request& request, const Operation& operation, ReplyBuffer& output);
  bool authenticate_client(const Operation& credentials);

  const SessionContext& context_;
  ClientChannel& channel_;
  std::function<void()> on_remote_complete_;
  DecoderState decoder_;
  RemoteItems remote_items_;
  InputArrival arrival_;
  size_t work_bytes_ = 0;       // Of the current call.
  bool is_restricted_ = false;  // Likewise.
  std::optional<CredentialDigest> credential_;
};

}  // namespace memtide
