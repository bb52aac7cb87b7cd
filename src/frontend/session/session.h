// Executes one connection's requests in order: decodes them, runs them on the cache and encodes the
// replies. No sockets. Not thread-safe.
//
// A session keeps no decoded requests between calls. When it has to stop, it leaves the unexecuted ones in
// the input and decodes them again later, so that all connections of a worker share one RequestBatch.
//
// A large value is never buffered. It moves from the socket to the log while its command stays in the input,
// and from the log to the socket as fast as that takes it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/arithmetic.h"
#include "cache/cache_access.h"
#include "frontend/access/access_policy.h"
#include "frontend/scheduling/backlog_monitor.h"
#include "frontend/session/tenant_context.h"
#include "frontend/session/write_sequencer.h"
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

// The session's access to its connection's socket. No method blocks.
class ClientChannel {
 public:
  // Sends or copies `replies`, and clears them. Of their last `repeatable_bytes`, it drops instead of copying
  // those that the socket does not take, and returns their number.
  virtual size_t send_replies(ReplyBuffer& replies, size_t repeatable_bytes) = 0;
  // True if the last send_replies had to copy bytes.
  virtual bool has_unsent_replies() const { return false; }
  // How many of the `max_bytes` that follow the input receive_bytes can return at once.
  virtual size_t count_readable_bytes(size_t max_bytes) = 0;
  virtual size_t receive_bytes(std::span<char> destination) = 0;
  // Asks for the memory of a round of remote reads. After false, the session is called again later. With
  // `repeats_request`, the previous round was for the same request, and its memory is still needed.
  virtual bool reserve_remote_bytes(size_t byte_count, bool repeats_request) = 0;
  // True if the writes in the input have to wait for a round of the CloseMonitor. `on_wake` or its equivalent
  // follows.
  virtual bool awaits_round() { return false; }
  virtual bool has_peer_closed() const = 0;
  virtual IpAddress get_peer_address() const = 0;

 protected:
  ~ClientChannel() = default;
};

class Session final {
 public:
  enum class State : uint8_t {
    kNeedsInput,    // The input has no complete request.
    kYielded,       // It has done the most that one call may, and requests may remain.
    kDeferred,      // The same, because the channel has refused remote reads.
    kAwaitsRemote,  // Call nothing but the const methods until `on_remote_complete` has been called.
    kBlocked,       // The cache cannot execute the next request yet. See Cache::add_waiter.
    kAwaitsFill,    // Call again after `on_wake`, or at get_fill_deadline(). See PendingFills, CopyLock
                    // and AuthenticationThrottle.
    kAwaitsWrite,   // Call again after `on_wake`. The next write may follow another connection's.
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
  };

  struct Progress {
    State state = State::kNeedsInput;
    size_t request_count = 0;
    size_t unexecuted_count = 0;      // Requests that have been decoded, and remain in the input.
    size_t work_bytes = 0;            // Work that the input and the output do not show, in copied bytes.
    size_t streamed_value_bytes = 0;  // The length of a value that has moved to the log, or is doing so.
  };

  struct Callbacks {
    std::function<void()> on_remote_complete;
    std::function<void()> on_wake;  // Called on any thread, also shortly after the wait has timed out.
  };

  // `context` and `channel` outlive the session.
  Session(const SessionContext& context, ClientChannel& channel, Callbacks callbacks);

  // Consumes requests from `input` and appends their replies to `output`. Replies that refer to a value go to
  // the channel before the call returns, with everything before them.
  Progress process_requests(ByteBuffer& input, ReplyBuffer& output, TimePoint now, UnixSeconds unix_now,
                            const Limits& limits);

  // `time` is that of the oldest unexecuted input.
  void record_input(TimePoint time) { arrival_time_ = time; }
  // Call when more input arrives in State::kAwaitsRemote or kDeferred. After true, call record_backlog with
  // the unexecuted input. See BacklogMonitor.
  bool needs_backlog_sample(TimePoint now) const {
    return backlog_monitor_.is_sample_due(get_queue_state(now));
  }
  void record_backlog(std::string_view input, TimePoint now);
  // The last byte of a read has arrived at `arrival_time`.
  void record_read(TimePoint arrival_time) {
    sequencer_.record_read(arrival_time, channel_.has_peer_closed());
  }
  // These three are allowed in any state. See WriteSequencer. A rank without a sequence gets the next one.
  bool register_writes(std::string_view input, WriteSequencer::Registration registration);
  void withdraw_writes() { sequencer_.withdraw_writes(); }
  bool has_registered_writes() const { return sequencer_.has_registered_writes(); }
  bool is_authenticated() const { return credential_ || !context_->policy->requires_authentication(); }
  TimePoint get_fill_deadline() const {
    if (authentication_wait_) return authentication_wait_->retry_time;
    return awaits_copy_lock() ? TimePoint::max() : fill_wait_->deadline;
  }
  bool awaits_copy_lock() const { return access_state_.awaits_copy_lock(); }
  // Call when the client delays the next call. Allowed in any state. It ends a wait for the lock.
  void release_copy_lock() { access_state_.release_copy_lock(); }
  // At the start of the input.
  const DecoderState& get_decoder() const { return decoder_; }
  // Continues on another worker. Requires State::kNeedsInput, and no partial value.
  void set_context(const SessionContext& context) { context_ = &context; }
  bool has_partial_value() const { return decoder_.streamed_bytes > 0; }
  // The bytes that the incomplete request lacks, or 0 if that is not known.
  size_t get_missing_bytes() const { return decoder_.missing_bytes; }
  // The same for the last request of `input`, which may not have been decoded. Allowed in any state.
  size_t count_missing_bytes(std::string_view input) const;
  size_t get_frame_bytes() const { return download_ ? download_->frame.size() : 0; }
  size_t get_remote_bytes() const { return access_state_.get_byte_count(); }
  // Also counts the rest of a value that takes several round trips.
  size_t get_needed_remote_bytes() const { return std::max(get_remote_bytes(), awaited_item_bytes_); }
  // They are read again when they are needed.
  void drop_remote_items() {
    access_state_.discard_remote_reads();
    awaited_item_bytes_ = 0;
  }
  // True if the session authenticated with a credential that the context's policy no longer has, or is within
  // a command that it began when the policy needed none.
  bool has_revoked_credential() const;

 private:
  // The rest of a reply whose value is a chain, or is decompressed again for each part.
  struct Download {
    size_t get_total_bytes() const { return value_bytes + suffix.size(); }

    ChainReference chain;
    uint32_t value_bytes = 0;
    std::string suffix;       // Follows the value.
    size_t offset = 0;        // In the value and the suffix, of the first byte that the output lacks.
    size_t queued_bytes = 0;  // At the end of the output.
    std::string frame;        // The stored bytes of a compressed value that has no chain.
    bool is_compressed = false;
  };

  // The requests of one input share their waits for fills.
  struct FillWait {
    uint64_t hash = 0;               // Of the latest one.
    TimePoint deadline;              // Likewise.
    TimePoint last_deadline;         // Of all: that of the first.
    bool has_new_filler = false;     // The latest one may go on until the new deadline of its key.
    bool has_been_extended = false;  // So that only one does.
  };

  struct AuthenticationWait {
    TimePoint start_time;
    TimePoint retry_time;
  };

  // The arguments and the progress of one process_requests.
  struct Call {
    size_t get_remaining_bytes() const {
      return subtract_saturating(limits.work_bytes, output.size() + transferred_bytes + progress.work_bytes);
    }
    bool has_budget() const {
      return get_remaining_bytes() > 0 && output.size() < limits.output_bytes && !has_unsent_replies;
    }
    // Uses up the budget at the deadline.
    void check_deadline() {
      if (get_remaining_bytes() > 0 && Clock::now() >= limits.deadline)
        progress.work_bytes += get_remaining_bytes();
    }

    ByteBuffer& input;
    ReplyBuffer& output;
    const TimePoint now;
    const UnixSeconds unix_now;
    const Limits& limits;
    Progress progress{.state = State::kYielded};
    size_t transferred_bytes = 0;
    bool has_unsent_replies = false;  // The channel would have to copy further ones too.
    std::optional<AuthenticationWait> previous_authentication_wait;  // Of the first request.
    std::optional<ClientExpiry> flush_delay;  // Of the flush that this call has executed.
  };

  // session.cpp
  CacheAccess access_cache(const Call& call);
  void configure_decoder(DecoderState& decoder) const;
  BacklogMonitor::QueueState get_queue_state(TimePoint now) const {
    return {now, arrival_time_, context_->page_reader.get_read_timeout()};
  }
  void process_group(Call& call);
  // Of the batch's first `request_count` requests.
  void sample_keys(size_t request_count, TimePoint now);
  void record_latency(const Progress& progress);
  // Executes the batch up to a request that has to wait, or that needs execute_control_request. Returns the
  // number of executed requests.
  size_t execute_operations(Call& call, std::string_view undecoded_input);
  // For the request at `index`. With `is_last`, the input has no later one.
  WriteSequencer::WriteDecision admit_request(CacheAccess& access, size_t index, bool is_last);
  OperationResult execute_request(Call& call, CacheAccess& access, size_t index);
  // For a write whose `decision` is neither kExecute nor kWait.
  OperationResult resolve_write(CacheAccess& access, size_t index, WriteSequencer::WriteDecision decision);
  // Tells PendingFills of a store.
  void record_result(const Operation& operation, Status status, bool has_miss_wait);
  // Returns true if the get has to wait for another client's fill.
  bool waits_for_fill(const Call& call, CacheAccess& access, const Request& request,
                      const Operation& operation);
  // Executes the run of gets at `index` that CacheAccess::execute_plain_gets accepts, and returns its end.
  size_t execute_plain_gets(Call& call, CacheAccess& access, size_t index);
  void start_remote_reads(Call& call, CacheAccess& access, std::string_view undecoded_input,
                          size_t first_index);
  // Several turns' worth, so that a long reply needs few round trips, but no more than a deferred round has
  // waited for.
  size_t get_round_bytes(const Call& call) const {
    return std::min(2 * call.limits.output_bytes, deferred_round_bytes_);
  }
  // Returns false, and defers the call, if the reads have to wait.
  bool reserve_remote_round(Call& call, size_t byte_count);
  // These two return false, and set the call's state, if the request has not been executed.
  bool execute_control_request(Call& call, const Request& request, const Operation& operation);
  bool authenticate_client(Call& call, const Request& request, const Operation& credentials);
  // The fields of a log line that name the tenant and the client.
  std::string describe_client() const;

  // session_values.cpp
  bool should_stream_value(const Limits& limits) const;
  // Moves what has arrived of the incomplete request's value to the log.
  void continue_partial_value(Call& call);
  void attach_partial_value(Operation& operation);
  // Makes a download of the output's last reply, if that has a CacheAccess::LargeFrame that may not be
  // copied.
  void start_compressed_download(Call& call, const CacheAccess& access);
  ValuePieces read_download(Call& call, CacheAccess& access, std::span<std::string_view> pieces);
  // Adds as much of the download to the output as the call may. Returns true if that is the rest of it.
  bool queue_download(Call& call, CacheAccess& access);
  // Must precede the end of a CacheAccess, and its remote reads.
  void send_referenced_values(Call& call);
  void start_value_read(Call& call, CacheAccess& access);

  const SessionContext* context_;
  ClientChannel& channel_;
  std::function<void()> on_remote_complete_;
  DecoderState decoder_;
  AccessState access_state_;
  size_t deferred_round_bytes_ = SIZE_MAX;  // The share that the channel will grant.
  size_t awaited_item_bytes_ = 0;           // Of the next request, once its remote reads have started.
  bool has_awaited_remote_ = false;         // For the current input.
  WriteSequencer sequencer_;
  TimePoint arrival_time_;
  BacklogMonitor backlog_monitor_;
  PartialValue partial_value_;  // While has_partial_value().
  std::optional<Download> download_;
  PendingFills::Client fill_client_;
  std::optional<FillWait> fill_wait_;
  std::optional<CredentialDigest> credential_;
  std::optional<AuthenticationWait> authentication_wait_;
  uint8_t failed_authentication_count_ = 0;
};

}  // namespace memtide
