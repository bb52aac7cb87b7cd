// Keeps one connection's writes in order with the abandoned writes of others, and with their retries. It
// registers the unexecuted ones in the tenant's PendingWrites, and decides whether the next one may run.
//
// Only two kinds of write invalidate their key instead. Both are from a connection that has closed while it
// awaited a reply, without `quit`, as a client does at a timeout:
//
// - After a long pause, one that conflicts with the write of another closed connection.
// - A lone set that arrives with the close on an idle connection, if the key has been written or deleted
//   meanwhile. The network has then probably delayed the set past its retry.
//
// Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>
#include <utility>

#include "cache/cache_access.h"
#include "frontend/session/input_scan.h"
#include "frontend/session/tenant_context.h"
#include "protocol/codec.h"

namespace memtide {

// True for the operations that are ordered. A touch is not, since it brings back no value.
inline bool is_ordered_write(const Operation& operation) {
  return operation.opcode >= Opcode::kSet ||
         (operation.options != nullptr && operation.options->autovivify_expiry);
}

class WriteSequencer {
 public:
  // A write that has been delayed for less is never invalidated.
  static constexpr Duration kMinAbandonedDelay = std::chrono::milliseconds(50);

  enum class WriteDecision : uint8_t { kExecute, kWait, kInvalidate, kSupersede, kSkip };

  // Only closed connections whose writes have waited for kMinAbandonedDelay in a pause are unordered.
  using Registration = PendingWrites::Registration;

  // `on_wake` ends a wait, on any thread.
  WriteSequencer(TenantContext& tenant, std::function<void()> on_wake)
      : tenant_(tenant), client_(tenant.pending_writes, std::move(on_wake)) {}

  // `arrival_time` is that of the read's last byte.
  void record_read(TimePoint arrival_time, bool has_peer_closed);
  // The session has executed further requests.
  void record_requests(size_t request_count, TimePoint now);
  // Call when the session stops. It has removed `consumed_bytes` from the start of its input. With `is_idle`,
  // no part of a request remains.
  void finish_call(size_t consumed_bytes, bool is_idle);
  // Call when bytes have left the middle of the input.
  void restart_scan() { scan_.restart(); }
  uint64_t get_executed_count() const { return executed_count_; }
  // The time of the last request, if no part of another has arrived since.
  std::optional<TimePoint> get_idle_time() const {
    return is_idle_ ? std::optional(last_request_time_) : std::nullopt;
  }
  // For a connection that another program has served until now.
  void set_idle_time(TimePoint time) {
    last_request_time_ = time;
    is_idle_ = true;
  }

  // Registers the next few writes of `input`, at whose start `decoder` is, unless they exceed the
  // connection's share of `max_table_bytes`. Overwrites `batch`. Returns true if a further call may find
  // more.
  bool register_writes(std::string_view input, const DecoderState& decoder, RequestBatch& batch,
                       const Registration& registration, size_t max_table_bytes);
  void withdraw_writes();
  bool has_registered_writes() const { return client_.has_writes(); }
  std::optional<SavedWrites> save_writes() const;
  // For a new sequencer. Returns false if `saved` is malformed.
  bool restore_writes(const SavedWrites& saved);

  // For the prepared write that follows `offset` executed requests which record_requests has not counted.
  WriteDecision admit_write(const Operation& operation, size_t offset) {
    return tenant_.pending_writes.empty() ? WriteDecision::kExecute : admit_among_writes(operation, offset);
  }
  // Must follow the execution of that write at once after WriteDecision::kSupersede.
  void finish_superseding_write(const Operation& operation, size_t offset, bool has_completed) {
    client_.finish_superseding_write(operation.hash, executed_count_ + offset, arrival_time_, has_completed);
  }
  // True if the next request has arrived with the close on an idle connection.
  bool has_late_request() const { return has_late_request_; }
  // Requires has_late_request(), and that the prepared `operation` is the connection's last request.
  bool is_superseded(CacheAccess& access, const Request& request, const Operation& operation) const;
  // See PendingWrites::Client.
  bool admit_flush() { return client_.admit_flush(); }
  bool start_miss_wait() { return client_.start_miss_wait(); }
  void end_wait() { client_.end_wait(); }

 private:
  WriteDecision admit_among_writes(const Operation& operation, size_t offset);

  TenantContext& tenant_;
  PendingWrites::Client client_;
  InputScan scan_;
  uint64_t executed_count_ = 0;
  uint64_t registered_end_ = 0;  // The request index after that of the last registered write.
  uint64_t reply_end_ = 0;       // Likewise, of the last scanned request that asks for a reply.
  uint64_t barrier_end_ = 0;     // Likewise, of the last one that uses the cache and is no plain set.
  bool may_be_abandoned_ = false;
  TimePoint arrival_time_;
  TimePoint last_request_time_;
  bool is_idle_ = false;
  bool has_late_request_ = false;
};

}  // namespace memtide
