// Executes one connection's requests in order: decodes them, runs them on the cache and encodes the
// replies. No sockets. Not thread-safe.
//
// A session keeps no decoded requests between calls. When it has to stop, it leaves the unexecuted ones in
// the input and decodes them again later, so that all connections of a worker share one RequestBatch.
//
// A large value is never buffered: see ValueUpload and ValueDownload.
#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "frontend/scheduling/backlog_monitor.h"
#include "frontend/session/remote_reads.h"
#include "frontend/session/value_download.h"
#include "frontend/session/value_upload.h"
#include "frontend/session/write_sequencer.h"

namespace memtide {

class Session final {
 public:
  using State = SessionCall::State;
  using Limits = SessionCall::Limits;
  using Progress = SessionCall::Progress;

  // A longer reply needs ClientChannel::reserve_reply_bytes.
  static constexpr size_t kSmallBufferBytes = 16 * kKiB;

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

  // In State::kAwaitsRemote, these start the reads of later requests. prefetch_items returns true if a
  // further call may start more. See RemoteReads.
  bool may_prefetch(TimePoint now) const;
  bool has_unscanned_input() const { return remote_reads_.has_unscanned_input(); }
  bool prefetch_items(ByteBuffer& input, TimePoint now, UnixSeconds unix_now);

  // `time` is that of the oldest unexecuted input.
  void record_input(TimePoint time) { arrival_time_ = time; }
  // Call when more input arrives in State::kAwaitsRemote or kAwaitsMemory. After true, call record_backlog
  // with the unexecuted input. See BacklogMonitor.
  bool needs_backlog_sample(TimePoint now) const {
    return backlog_monitor_.is_sample_due(get_queue_state(now));
  }
  void record_backlog(std::string_view input, TimePoint now);
  void record_client_wait(TimePoint now) { backlog_monitor_.record_client_wait(now); }
  // The last byte of a read has arrived at `arrival_time`.
  void record_read(TimePoint arrival_time) {
    sequencer_.record_read(arrival_time, channel_.has_peer_closed());
    remote_reads_.record_input();
  }
  // See WriteSequencer. A rank without a sequence gets the next one.
  bool register_writes(std::string_view input, WriteSequencer::Registration registration);
  void withdraw_writes() { sequencer_.withdraw_writes(); }
  bool has_registered_writes() const { return sequencer_.has_registered_writes(); }
  bool is_authenticated() const { return credential_ || !context_->policy->requires_authentication(); }
  TimePoint get_fill_deadline() const {
    if (authentication_wait_) return authentication_wait_->retry_time;
    const bool has_no_deadline =
        awaits_copy_lock() || connection_report_.valid() || warming_gate_.is_waiting();
    return has_no_deadline ? TimePoint::max() : fill_wait_->deadline;
  }
  bool awaits_copy_lock() const { return access_state_.awaits_copy_lock(); }
  // Call when the client delays the next call. It ends a wait for the lock.
  void release_copy_lock() { access_state_.release_copy_lock(); }
  // Continues on another worker. Requires State::kNeedsInput, and no partial value.
  void set_context(const SessionContext& context) { context_ = &context; }
  bool has_partial_value() const { return decoder_.streamed_bytes > 0; }
  size_t get_streamed_bytes() const { return decoder_.streamed_bytes; }
  bool is_sending_chain() const { return download_ && download_->has_chain(); }
  bool is_within_long_line() const { return decoder_.key_list.is_long; }
  // The bytes that the last request of `input` lacks, or 0 if that is not known.
  size_t count_missing_bytes(std::string_view input) const;
  // How many bytes of `input` belong to its first request.
  size_t measure_first_request(std::string_view input) const;
  // The memory that the session holds without a reservation.
  size_t get_buffered_bytes() const {
    return remote_reads_.get_unreserved_bytes() + (download_ ? download_->get_frame_bytes() : 0) +
           (dump_cursor_ ? dump_cursor_->hashes.capacity() * sizeof(uint64_t) : 0);
  }
  // See RemoteReads::release_reservation. It may end a wait for remote reads or their memory without a
  // callback.
  void release_remote_memory(size_t free_bytes) { remote_reads_.release_reservation(free_bytes); }
  // True if the session authenticated with a credential that the context's policy no longer has, or is within
  // a command that it began when the policy needed none.
  bool has_revoked_credential() const;

  SavedSession save_state() const;
  // For a new session. Returns false if the cache lacks a value that was being received or sent, or if
  // `saved` is malformed.
  bool restore_state(const SavedSession& saved);

 private:
  using Call = SessionCall;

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

  void configure_decoder(DecoderState& decoder) const;
  BacklogMonitor::QueueState get_queue_state(TimePoint now) const {
    return {now,
            arrival_time_,
            context_->page_reader.get_read_timeout(),
            is_remote_bound_,
            channel_.get_worker_backlog_time(),
            context_->tenant.cache->is_overflowing()};
  }
  void process_group(Call& call);
  // Of the batch's first `request_count` requests.
  void sample_keys(size_t request_count, TimePoint now);
  void record_latency(const Progress& progress);
  // Executes the batch up to a request that has to wait, or that needs execute_control_request. Returns the
  // number of executed requests.
  size_t execute_operations(Call& call, std::string_view undecoded_input);
  // For the download in progress, or else for the operations from `index` on.
  void start_remote_round(Call& call, CacheAccess& access, size_t index, std::string_view undecoded_input);
  // For the request at `index`. With `is_last`, the input has no later one.
  WriteSequencer::WriteDecision admit_request(CacheAccess& access, size_t index, bool is_last);
  OperationResult execute_request(Call& call, CacheAccess& access, size_t index);
  // For a write whose `decision` is neither kExecute nor kWait.
  OperationResult resolve_write(CacheAccess& access, size_t index, WriteSequencer::WriteDecision decision);
  // Returns how many of the batch's prepared requests may execute. See WarmingGate.
  size_t admit_while_warming(Call& call, CacheAccess& access);
  // Tells PendingFills of a store.
  void record_result(const Operation& operation, Status status, bool has_miss_wait);
  // Returns true if the get has to wait for another client's fill.
  bool waits_for_fill(const Call& call, CacheAccess& access, const Request& request,
                      const Operation& operation);
  // Executes the run of gets at `index` that CacheAccess::execute_plain_gets accepts, and returns its end.
  size_t execute_plain_gets(Call& call, CacheAccess& access, size_t index, size_t end_index);
  // Returns true if the get has to be executed again, when its reply has memory.
  bool waits_for_reply_memory(const Request& request, const Operation& operation,
                              const OperationResult& result);
  // Returns true if the output has, or has had, the rest of the download.
  bool finish_download(Call& call, CacheAccess& access);
  // These return false, and set the call's state, if the request has not been executed.
  bool execute_control_request(Call& call, const Request& request, const Operation& operation);
  bool list_connections(Call& call, const Request& request);
  bool dump_keys(Call& call, const Request& request);
  bool authenticate_client(Call& call, const Request& request, const Operation& credentials);
  // The fields of a log line that name the tenant and the client.
  std::string describe_client() const;

  const SessionContext* context_;
  ClientChannel& channel_;
  DecoderState decoder_;
  AccessState access_state_;
  RemoteReads remote_reads_;
  bool has_awaited_remote_ = false;  // For the current input.
  bool is_remote_bound_ = false;     // See BacklogMonitor::QueueState.
  WriteSequencer sequencer_;
  TimePoint arrival_time_;
  BacklogMonitor backlog_monitor_;
  ValueUpload upload_;
  std::unique_ptr<ValueDownload> download_;
  PendingFills::Client fill_client_;
  std::optional<FillWait> fill_wait_;
  std::optional<CredentialDigest> credential_;
  std::optional<AuthenticationWait> authentication_wait_;  // Of the next request.
  std::future<std::vector<Statistic>> connection_report_;  // Of a `stats conns` that waits.
  std::unique_ptr<ListingCursor> dump_cursor_;             // Of a dump that has begun.
  std::optional<uint64_t> dump_dropped_count_;  // count_dropped_items at its start, while the tenant warms.
  WarmingGate warming_gate_;
  uint8_t failed_authentication_count_ = 0;
};

}  // namespace memtide
