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

#include "cache/cache_access.h"
#include "frontend/access_policy.h"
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
};

class Session {
 public:
  enum class State : uint8_t {
    kNeedsInput,    // The input has no complete request.
    kYielded,       // It has done the most that one call may, and requests may remain.
    kAwaitsRemote,  // Call nothing but the const methods until `on_remote_complete` has been called.
    kClosed,        // The output is the last.
  };

  struct Progress {
    State state = State::kNeedsInput;
    size_t request_count = 0;
    size_t work_bytes = 0;  // Work in the cache that the input and the output do not show, in copied bytes.
  };

  // One call ends once the output plus `work_bytes`, or the executed requests, reach these. One request may
  // exceed the first.
  static constexpr size_t kMaxOutputBytes = 256 * kKiB;
  static constexpr size_t kMaxRequestsPerCall = 1024;

  // `context` outlives the session.
  Session(const SessionContext& context, std::function<void()> on_remote_complete);

  // Consumes requests from `input` and appends their replies to `output`.
  Progress process_requests(ByteBuffer& input, ByteBuffer& output, TimePoint now, UnixSeconds unix_now);

  // The bytes that the incomplete request lacks, or 0 if that is not known.
  size_t get_missing_bytes() const { return decoder_.missing_bytes; }
  size_t get_remote_bytes() const { return remote_items_.get_byte_count(); }
  // True if the session authenticated with a credential that the context's policy no longer has.
  bool has_revoked_credential() const;

 private:
  bool has_budget(const ByteBuffer& output) const { return output.size() + work_bytes_ < kMaxOutputBytes; }
  Progress process_group(ByteBuffer& input, ByteBuffer& output, TimePoint now, UnixSeconds unix_now);
  void start_remote_reads(CacheAccess& access, std::string_view undecoded_input, size_t first_index);
  void execute_control_request(const Request& request, const Operation& operation, ByteBuffer& output);
  bool authenticate_client(const Operation& credentials);

  const SessionContext& context_;
  std::function<void()> on_remote_complete_;
  DecoderState decoder_;
  RemoteItems remote_items_;
  size_t work_bytes_ = 0;  // Of the current call.
  std::optional<CredentialDigest> credential_;
};

}  // namespace memtide
