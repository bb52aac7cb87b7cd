#include "frontend/session/session.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/log.h"
#include "cache/command/unavailable_item.h"
#include "frontend/session/statistics.h"
#include "migration/handover/saved_decoder.h"
#include "protocol/key_dump.h"

namespace memtide {
namespace {

using WriteDecision = WriteSequencer::WriteDecision;

// Each takes about as long as copying this much.
constexpr size_t kRequestWorkBytes = 128;
constexpr size_t kControlRequestWorkBytes = 16 * kKiB;
constexpr size_t kDumpStepsPerTurn = 4;  // A whole slice would delay other connections by 1 ms.
constexpr size_t kOperationsPerDeadlineCheck = 8;
// Bounds the time that a sample of the backlog takes.
constexpr size_t kMaxBacklogRequests = 32 * 1024;
constexpr uint8_t kMaxFailedAuthentications = 8;  // Of one connection.
// A throttled connection is then closed, so that no queue of attempts outlasts a flood of them.
constexpr Duration kMaxAuthenticationWait = std::chrono::seconds(2);

}  // namespace

Session::Session(const SessionContext& context, ClientChannel& channel, Callbacks callbacks)
    : context_(&context),
      channel_(channel),
      access_state_(callbacks.on_wake),
      remote_reads_(access_state_, context.tenant, std::move(callbacks.on_remote_complete),
                    callbacks.on_wake),
      sequencer_(context.tenant, callbacks.on_wake),
      fill_client_(context.tenant.pending_fills, std::move(callbacks.on_wake)) {}

Session::Progress Session::process_requests(ByteBuffer& input, ReplyBuffer& output, TimePoint now,
                                            UnixSeconds unix_now, const Limits& limits) {
  if (access_state_.has_pending_reads()) return {.state = State::kAwaitsRemote};
  Call call{*context_, channel_, input, output, now, unix_now, limits};
  if (fill_wait_) fill_wait_->has_new_filler = fill_client_.end_wait() && !fill_wait_->has_been_extended;
  sequencer_.end_wait();
  remote_reads_.start_call(now);
  const BacklogMonitor::QueueState queue = get_queue_state(now);
  access_state_.set_shedding(backlog_monitor_.check_shedding(queue, remote_reads_.has_started_item(),
                                                             context_->tenant.drain_end_time));
  if (const std::optional<TimePoint> end_time = backlog_monitor_.get_suspension_end_time(queue))
    context_->tenant.cache->suspend_demotion(*end_time);
  const Duration lender_wait_time = access_state_.get_lender_wait_time();
  const size_t input_bytes = input.size();
  do {
    process_group(call);
    call.check_deadline();
  } while (call.progress.state == State::kYielded && call.has_budget() && !download_ &&
           limits.starts_requests);
  if (access_state_.get_lender_wait_time() - lender_wait_time >= queue.read_timeout)
    backlog_monitor_.record_outage();
  if (access_state_.take_fill_flag()) backlog_monitor_.record_fill(now);
  sequencer_.finish_call(input_bytes - input.size(),
                         call.progress.state == State::kNeedsInput && input.empty());
  remote_reads_.finish_call(call, input_bytes - input.size(), sequencer_.get_executed_count());
  record_latency(call.progress);
  if (call.progress.state == State::kYielded) context_->get_counters().yields.add(1);
  if (decoder_.oversized_store_count > 0)
    context_->get_counters().oversized_stores.add(std::exchange(decoder_.oversized_store_count, 0));
  if (call.flush_delay) {  // Here, since a CacheAccess must not wait for the log.
    log_event(LogLevel::kWarning, "flush_all", "{} delay={}", describe_client(), *call.flush_delay);
  }
  if (call.progress.state == State::kNeedsInput) {
    access_state_.clear();
    if (access_state_.has_waited_for_lender() && channel_.count_readable_bytes(1) == 0)
      access_state_.renew_lender_wait();
    // A long pipeline takes several reads.
    if (fill_wait_ && input.empty() && channel_.count_readable_bytes(1) == 0) fill_wait_.reset();
  }
  return call.progress;
}

// Once a request is late, the link is the limit, and BacklogMonitor must see the queue.
bool Session::may_prefetch(TimePoint now) const {
  return remote_reads_.may_prefetch(now) && !get_queue_state(now).is_late() &&
         !backlog_monitor_.is_overloaded(now) && !access_state_.has_waited_for_lender();
}

bool Session::prefetch_items(ByteBuffer& input, TimePoint now, UnixSeconds unix_now) {
  ReplyBuffer output;
  const Limits limits;
  Call call{*context_, channel_, input, output, now, unix_now, limits};
  return has_unscanned_input() &&
         remote_reads_.prefetch_items(call, decoder_, sequencer_.get_executed_count());
}

void Session::record_backlog(std::string_view input, TimePoint now) {
  DecoderState decoder = decoder_;
  RequestBatch& batch = context_->batch;
  size_t get_count = 0;
  for (size_t request_count = 0; request_count < kMaxBacklogRequests; request_count += kRequestGroupSize) {
    batch.clear();
    input.remove_prefix(decode_requests(decoder, input, batch, kRequestGroupSize));
    get_count += std::ranges::count(batch.get_operations(), Opcode::kGet, &Operation::opcode);
    if (batch.size() < kRequestGroupSize) break;
  }
  backlog_monitor_.record_backlog(get_queue_state(now), get_count);
}

// The requests of one call share a clock reading.
void Session::record_latency(const Progress& progress) {
  if (progress.request_count > 0) {
    WorkerCounters& counters = context_->get_counters();
    (has_awaited_remote_ ? counters.remote_latency : counters.local_latency)
        .record_latency(Clock::now() - arrival_time_, progress.request_count);
  }
  has_awaited_remote_ =
      progress.state == State::kAwaitsRemote || (has_awaited_remote_ && progress.state != State::kNeedsInput);
  is_remote_bound_ = has_awaited_remote_ && progress.state != State::kAwaitsFill;
}

void Session::sample_keys(size_t request_count, TimePoint now) {
  for (const Operation& operation : context_->batch.get_operations().first(request_count)) {
    if (operation.opcode != Opcode::kNone) context_->tenant.hot_keys.record_request(operation.key, now);
  }
}

bool Session::has_revoked_credential() const {
  const AccessPolicy& policy = *context_->policy;
  if (!policy.requires_authentication()) return false;
  if (credential_) return !policy.accepts_credential(*credential_);
  return !decoder_.requires_authentication &&
         (has_partial_value() || decoder_.key_list.is_active() || dump_cursor_);
}

SavedSession Session::save_state() const {
  return {.decoder = save_decoder(decoder_),
          .credential = credential_,
          .failed_authentication_count = failed_authentication_count_,
          .upload = has_partial_value() ? std::optional(upload_.save_state()) : std::nullopt,
          .download = download_ ? std::optional(download_->save_state()) : std::nullopt,
          .idle_time = sequencer_.get_idle_time(),
          .dump = dump_cursor_ ? std::optional(SavedDump{dump_cursor_->next_shard, dump_cursor_->hashes})
                               : std::nullopt,
          .writes = sequencer_.save_writes()};
}

bool Session::restore_state(const SavedSession& saved) {
  Cache& cache = *context_->tenant.cache;
  decoder_ = restore_decoder(saved.decoder);
  decoder_.offers_authentication = context_->policy->requires_authentication();
  credential_ = saved.credential;
  failed_authentication_count_ = saved.failed_authentication_count;
  if (saved.idle_time) sequencer_.set_idle_time(*saved.idle_time);
  if (saved.dump)
    dump_cursor_ = std::make_unique<ListingCursor>(ListingCursor{saved.dump->next_shard, saved.dump->hashes});
  if (saved.download) download_ = ValueDownload::restore_state(*saved.download, cache);
  return (!saved.download || download_) && (!saved.upload || upload_.restore_state(*saved.upload, cache)) &&
         (!saved.writes || sequencer_.restore_writes(*saved.writes));
}

// The command of a partial value is decoded repeatedly, and a reload must not change it.
void Session::configure_decoder(DecoderState& decoder) const {
  decoder.permissions = context_->policy->get_permissions(credential_);
  if (has_partial_value()) return;
  decoder.max_value_bytes = context_->tenant.cache->get_max_value_bytes();
  decoder.offers_authentication = context_->policy->requires_authentication();
  decoder.requires_authentication = !is_authenticated();
}

bool Session::register_writes(std::string_view input, WriteSequencer::Registration registration) {
  if (!is_authenticated()) return false;
  if (registration.rank.sequence == 0)
    registration.rank.sequence = context_->tenant.pending_writes.take_sequence();
  DecoderState decoder = decoder_;
  configure_decoder(decoder);
  return sequencer_.register_writes(input, decoder, context_->batch, registration,
                                    context_->policy->get_config().max_buffered_bytes / 4);
}

size_t Session::count_missing_bytes(std::string_view input) const {
  DecoderState decoder = decoder_;
  configure_decoder(decoder);
  RequestBatch& batch = context_->batch;
  batch.clear();
  decode_requests(decoder, input, batch, kRequestGroupSize);
  batch.clear();
  return decoder.missing_bytes;
}

size_t Session::measure_first_request(std::string_view input) const {
  DecoderState decoder = decoder_;
  configure_decoder(decoder);
  RequestBatch& batch = context_->batch;
  batch.clear();
  const size_t decoded_bytes = decode_requests(decoder, input, batch, 1);
  const bool is_complete = batch.size() > 0;
  batch.clear();
  if (is_complete) return decoded_bytes;
  if (decoder.streamed_bytes == 0) return input.size();
  // The decoder does not pass a value that is partly in the log.
  decoder.discard_streamed_value();
  return std::min<size_t>(decoder.value_offset + decoder.discard_bytes, input.size());
}

void Session::process_group(Call& call) {
  configure_decoder(decoder_);
  // Authentication changes how the next request is decoded.
  const size_t group_size = decoder_.requires_authentication || has_partial_value() ? 1 : kRequestGroupSize;
  const DecoderState initial_decoder = decoder_;
  ByteBuffer& input = call.input;
  RequestBatch& batch = context_->batch;
  batch.clear();
  const size_t decoded_bytes = decode_requests(decoder_, input.get_bytes(), batch, group_size);
  const std::span<Operation> operations = batch.get_operations();
  const std::span<const Request> requests = batch.get_requests();
  if (initial_decoder.streamed_bytes > 0 && !operations.empty()) {
    upload_.attach_value(batch, operations.front());
    call.progress.streamed_value_bytes = initial_decoder.streamed_bytes;
  }

  State& state = call.progress.state;
  size_t index = execute_operations(call, input.get_bytes().substr(decoded_bytes));
  if (context_->tenant.hot_keys.is_active()) [[unlikely]]
    sample_keys(index, call.now);
  // These take locks and can block, which is not allowed during a CacheAccess.
  if (state == State::kYielded && !download_ && index < operations.size() && requests[index].is_control() &&
      requests[index].type != RequestType::kFlush) {
    if (execute_control_request(call, requests[index], operations[index])) ++index;
    call.progress.work_bytes += kControlRequestWorkBytes;
    // A throttled login that is the last request of a closed connection would only count against its limit.
    if (authentication_wait_ && index + 1 == operations.size() && decoded_bytes == input.size() &&
        channel_.has_peer_closed() && channel_.count_readable_bytes(1) == 0)
      state = State::kClosed;
  }
  sequencer_.record_requests(index, call.now);
  call.progress.request_count += index;
  call.progress.work_bytes += index * kRequestWorkBytes;
  if (initial_decoder.streamed_bytes > 0 && index > 0) upload_.reset();

  if (failed_authentication_count_ >= kMaxFailedAuthentications) [[unlikely]] {
    state = State::kClosed;
    return;
  }
  if (index < operations.size()) {  // Rewinds to the first unexecuted request.
    decoder_ = initial_decoder;
    batch.clear();
    input.consume(decode_requests(decoder_, input.get_bytes(), batch, index));
    return;
  }
  input.consume(decoded_bytes);
  warming_gate_.reset();
  if (download_ || state != State::kYielded) return;
  if (decoder_.is_closed) {
    state = State::kClosed;
  } else if (ValueUpload::is_needed(call, decoder_)) {
    if (!operations.empty() || decoded_bytes > 0) return;  // The next group starts with it.
    upload_.receive_bytes(call, decoder_, access_state_);
    sequencer_.restart_scan();
    remote_reads_.restart_scan();
  } else if (index < group_size || input.empty()) {
    state = State::kNeedsInput;
  }
}

size_t Session::execute_operations(Call& call, std::string_view undecoded_input) {
  std::span<Operation> operations = context_->batch.get_operations();
  const std::span<const Request> requests = context_->batch.get_requests();
  if (operations.empty() && !download_) return 0;
  CacheAccess access = call.access_cache(access_state_);
  access.prepare_operations(operations);
  if (context_->tenant.warming_ports[context_->worker_index] != nullptr) [[unlikely]] {
    operations = operations.first(admit_while_warming(call, access));
  } else {
    warming_gate_.reset();
  }
  if (!call.limits.starts_requests) operations = {};
  State& state = call.progress.state;
  // A read-only client fills no key, so nobody may wait for it.
  const bool has_miss_wait =
      context_->policy->get_config().miss_wait > Duration::zero() && decoder_.permissions.may_write;
  size_t index = 0;
  while ((!download_ || finish_download(call, access)) && index < operations.size() && call.has_budget()) {
    download_.reset();
    if (operations[index].opcode == Opcode::kGet && has_miss_wait) {
      if (waits_for_fill(call, access, requests[index], operations[index])) {
        state = State::kAwaitsFill;
        break;
      }
    } else if (operations[index].opcode == Opcode::kGet) {
      index = execute_plain_gets(call, access, index, operations.size());
      if (index == operations.size() || !call.has_budget() || state == State::kAwaitsMemory) break;
    }
    const Operation& operation = operations[index];
    if (requests[index].is_control() && requests[index].type != RequestType::kFlush) [[unlikely]]
      break;
    const WriteDecision decision =
        admit_request(access, index, undecoded_input.empty() && index + 1 == requests.size());
    if (decision == WriteDecision::kWait) [[unlikely]] {
      state = State::kAwaitsWrite;
      release_copy_lock();  // The awaited write may need it.
      break;
    }
    const OperationResult result = decision == WriteDecision::kExecute
                                       ? execute_request(call, access, index)
                                       : resolve_write(access, index, decision);
    if (result.status == Status::kNeedsRemoteRead || result.status == Status::kWouldBlock) {
      state = result.status == Status::kWouldBlock ? State::kBlocked : State::kAwaitsRemote;
      if (access_state_.awaits_copy_lock()) state = State::kAwaitsFill;
      break;
    }
    if (waits_for_reply_memory(requests[index], operation, result)) [[unlikely]] {
      state = State::kAwaitsMemory;
      break;
    }
    record_result(operation, result.status, has_miss_wait);
    if (result.was_unavailable && access_state_.is_shedding() && !waits_for_unavailable_item(operation))
      context_->get_counters().shed_gets.add(1);
    // A short request, such as touch or append, can copy a whole item.
    if (operation.opcode != Opcode::kGet && operation.opcode != Opcode::kSet) {
      call.progress.work_bytes += result.item.get_value_bytes();
    }
    encode_reply(requests[index++], operation, result, call.unix_now, call.output);
    // Reading the clock costs 3% of a small write, so a few of those can follow the deadline.
    if (index % kOperationsPerDeadlineCheck == 1 || result.item.get_value_bytes() >= kKiB)
      call.check_deadline();
    if (result.item.chain != nullptr) download_ = ValueDownload::start_chain(call, result.item);
  }
  if (!download_) download_ = ValueDownload::start_frame(call, access);
  ValueDownload::send_referenced_values(call, download_);
  if (index > 0) remote_reads_.finish_item();
  if (state == State::kAwaitsRemote) start_remote_round(call, access, index, undecoded_input);
  return index;
}

// A download continues first, since it may have to wait too.
size_t Session::admit_while_warming(Call& call, CacheAccess& access) {
  if (download_) return 0;
  const size_t count = warming_gate_.admit_requests(context_->tenant.warming_ports[context_->worker_index],
                                                    context_->batch, access, channel_);
  if (warming_gate_.is_waiting()) {
    call.progress.state = State::kAwaitsFill;
    release_copy_lock();
  }
  return count;
}

void Session::start_remote_round(Call& call, CacheAccess& access, size_t index,
                                 std::string_view undecoded_input) {
  if (download_) {
    download_->start_round(call, access, remote_reads_);
  } else if (backlog_monitor_.is_overloaded(call.now) && call.progress.request_count + index > 0) {
    // Whether a request is shed depends on its own arrival time, which only the first of a call has.
    call.progress.state = State::kYielded;
    call.exhaust_budget();
  } else {
    remote_reads_.start_round(call, access, index, sequencer_.get_executed_count() + index, decoder_,
                              undecoded_input);
  }
}

WriteDecision Session::admit_request(CacheAccess& access, size_t index, bool is_last) {
  const Request& request = context_->batch.get_requests()[index];
  const Operation& operation = context_->batch.get_operations()[index];
  if (request.type == RequestType::kFlush && operation.expiry == 0) [[unlikely]]
    return channel_.awaits_round() || !sequencer_.admit_flush() ? WriteDecision::kWait
                                                                : WriteDecision::kExecute;
  if (!is_ordered_write(operation)) return WriteDecision::kExecute;
  const WriteDecision decision =
      channel_.awaits_round() ? WriteDecision::kWait : sequencer_.admit_write(operation, index);
  if (!sequencer_.has_late_request() || decision != WriteDecision::kExecute) [[likely]]
    return decision;
  const bool is_only_request = index == 0 && is_last && channel_.count_readable_bytes(1) == 0;
  return is_only_request && sequencer_.is_superseded(access, request, operation) ? WriteDecision::kInvalidate
                                                                                 : decision;
}

OperationResult Session::execute_request(Call& call, CacheAccess& access, size_t index) {
  const Operation& operation = context_->batch.get_operations()[index];
  RecentDeletes& deletes = context_->tenant.recent_deletes;
  if (context_->batch.get_requests()[index].type != RequestType::kFlush) [[likely]] {
    if (operation.opcode == Opcode::kDelete) deletes.record_delete(operation.hash, call.now);
    return access.execute_operation(operation);
  }
  if (operation.expiry == 0) deletes.record_flush(call.now);
  access.flush_items(operation.expiry);
  call.flush_delay = operation.expiry;
  call.exhaust_budget();  // Its cost grows with the tenant's pages.
  return {.status = Status::kOk};
}

OperationResult Session::resolve_write(CacheAccess& access, size_t index, WriteDecision decision) {
  const Operation& operation = context_->batch.get_operations()[index];
  if (decision == WriteDecision::kSupersede) {
    const OperationResult result = access.execute_operation(operation);
    // A set that is refused removes the key's value, which the earlier set must not restore.
    sequencer_.finish_superseding_write(
        operation, index, result.status != Status::kWouldBlock && result.status != Status::kNeedsRemoteRead);
    return result;
  }
  access_state_.finish_operation();
  if (decision == WriteDecision::kSkip) {
    context_->get_counters().superseded_sets.add(1);
    return {.status = Status::kOk};
  }
  context_->get_counters().abandoned_writes.add(1);
  // An add that is refused cannot replace a newer value, and so leaves the key as it is.
  if (operation.opcode != Opcode::kAdd) {
    Operation removal{
        .opcode = Opcode::kDelete, .is_result_ignored = true, .is_invalidation = true, .key = operation.key};
    access.prepare_operations({&removal, 1});
    access.execute_operation(removal);
  }
  return {.status = operation.opcode <= Opcode::kPrepend ? Status::kNotStored : Status::kNotFound};
}

// A reload that turns `miss_wait` off leaves waiters, for which the cheaper check suffices.
void Session::record_result(const Operation& operation, Status status, bool has_miss_wait) {
  if (operation.opcode < Opcode::kSet || operation.opcode == Opcode::kDelete) return;
  if (status != Status::kOk) {
    if (has_miss_wait && operation.opcode == Opcode::kSet && operation.options != nullptr &&
        operation.options->expected_cas)
      fill_client_.record_failed_cas(operation.hash);
    return;
  }
  PendingFills& fills = context_->tenant.pending_fills;
  if (has_miss_wait && operation.opcode == Opcode::kAdd) {
    if (operation.value == kPendingMarker) return fills.record_marker(operation.hash);
    fill_client_.record_add(operation.hash);
  }
  if (has_miss_wait || fills.may_have_keys()) fills.finish_fill(operation.hash);
}

bool Session::waits_for_fill(const Call& call, CacheAccess& access, const Request& request,
                             const Operation& operation) {
  const bool creates_item = operation.options != nullptr && operation.options->autovivify_expiry;
  if (creates_item || request.type == RequestType::kMetaDebug || !access.would_miss(operation)) return false;
  const bool extends_wait = fill_wait_ && fill_wait_->has_new_filler && fill_wait_->hash == operation.hash;
  const bool may_wait = !fill_wait_ || extends_wait ||
                        (fill_wait_->hash != operation.hash && call.now < fill_wait_->last_deadline);
  const std::optional<TimePoint> deadline =
      fill_client_.record_miss(operation.hash, call.now, context_->policy->get_config().miss_wait, may_wait);
  if (!access.would_miss(operation)) {  // The store has not seen this miss.
    context_->tenant.pending_fills.finish_fill(operation.hash);
    return false;
  }
  if (!deadline) return false;
  if (!sequencer_
           .start_miss_wait()) {  // The filler's write may be among those that wait for this connection.
    fill_client_.end_wait();
    return false;
  }
  const TimePoint last_deadline = fill_wait_ && !extends_wait ? fill_wait_->last_deadline : *deadline;
  fill_wait_ = {.hash = operation.hash,
                .deadline = std::min(*deadline, last_deadline),
                .last_deadline = last_deadline,
                .has_been_extended = extends_wait || (fill_wait_ && fill_wait_->has_been_extended)};
  if (!extends_wait) context_->get_counters().miss_waits.add(1);
  return true;
}

size_t Session::execute_plain_gets(Call& call, CacheAccess& access, size_t index, size_t end_index) {
  RequestBatch& batch = context_->batch;
  const std::span<OperationResult> results = batch.get_results();
  size_t count = 0;
  do {
    const std::span<const Operation> operations = batch.get_operations().first(end_index).subspan(index);
    count = access.execute_plain_gets(
        operations, results,
        std::min(call.get_remaining_bytes(), call.limits.output_bytes - call.output.size()));
    if (count > 0 && waits_for_reply_memory(batch.get_requests()[index + count - 1], operations[count - 1],
                                            results[count - 1])) [[unlikely]] {
      call.progress.state = State::kAwaitsMemory;
      --count;
    }
    encode_replies(
        {batch.get_requests().subspan(index, count), operations.first(count), results.first(count)},
        call.unix_now, call.output);
    index += count;
    if (count > 0) call.check_deadline();
  } while (count == results.size() && index < end_index && call.has_budget());
  return index;
}

// A get that has won the right to recache, or that reports an earlier access, would have another reply.
bool Session::waits_for_reply_memory(const Request& request, const Operation& operation,
                                     const OperationResult& result) {
  return result.item.value.size() > kSmallBufferBytes && operation.opcode == Opcode::kGet &&
         !result.has_won_recache && !request.returns_flags &&
         !channel_.reserve_reply_bytes(result.item.value.size());
}

bool Session::finish_download(Call& call, CacheAccess& access) {
  if (!download_->queue_bytes(call, access)) return false;
  if (!download_->needs_own_send()) return true;
  ValueDownload::send_referenced_values(call, download_);
  return !download_;
}

bool Session::execute_control_request(Call& call, const Request& request, const Operation& operation) {
  if (request.type == RequestType::kAuthenticate) return authenticate_client(call, request, operation);
  if (request.type == RequestType::kDump) return dump_keys(call, request);
  if (request.text == "conns") return list_connections(call, request);
  std::vector<Statistic> statistics;
  const StatisticsOutcome outcome =
      collect_statistics(request.text, context_->tenant, context_->policy->get_config(), statistics);
  encode_statistics(request, outcome, statistics, call.output);
  return true;
}

// It takes several system calls for each connection.
bool Session::list_connections(Call& call, const Request& request) {
  if (!connection_report_.valid()) {
    auto report = std::make_shared<std::promise<std::vector<Statistic>>>();
    connection_report_ = report->get_future();
    context_->tenant.post_task([report, &tenant = context_->tenant, policy = context_->policy,
                                on_wake = channel_.make_weak_callback()] {
      std::vector<Statistic> statistics;
      collect_statistics("conns", tenant, policy->get_config(), statistics);
      report->set_value(std::move(statistics));
      on_wake();
    });
  }
  if (connection_report_.wait_for(Duration::zero()) != std::future_status::ready) {
    call.progress.state = State::kAwaitsFill;
    return false;
  }
  encode_statistics(request, StatisticsOutcome::kListed, connection_report_.get(), call.output);
  return true;
}

// One step. The request stays in the input until the last.
bool Session::dump_keys(Call& call, const Request& request) {
  const std::shared_ptr<WarmingPort>& warming = context_->tenant.warming_ports[context_->worker_index];
  const bool is_warming = warming != nullptr && warming->get_need() != WarmingPort::Need::kNone;
  const auto refuse_dump = [&](std::string_view reply) {
    encode_reply({.text = reply}, {}, {.status = Status::kOk}, call.unix_now, call.output);
  };
  if (is_warming && (!dump_cursor_ || !dump_dropped_count_))
    dump_dropped_count_ = count_dropped_items(*context_->tenant.cache);
  if (is_warming && !dump_cursor_ && !warming->has_all_items(*dump_dropped_count_)) {
    refuse_dump("BUSY some items are only at the source of warm_from");
    return true;
  }
  if (!dump_cursor_) dump_cursor_ = std::make_unique<ListingCursor>();
  CacheAccess access = call.access_cache(access_state_);
  const Status status = access.list_items(*dump_cursor_, [&](const ListedItem& item) {
    encode_listed_item(request, item, call.output);
    return call.has_budget();
  });
  call.progress.work_bytes += call.limits.work_bytes / kDumpStepsPerTurn;
  if (status == Status::kWouldBlock) call.progress.state = State::kBlocked;
  if (status == Status::kNeedsRemoteRead) {
    call.progress.state = State::kAwaitsRemote;
    remote_reads_.start_listing_round(call, access, *dump_cursor_);
  }
  if (status != Status::kNotFound) return false;
  if (is_warming && (dump_cursor_->has_omitted_items ||
                     dump_dropped_count_ != count_dropped_items(*context_->tenant.cache))) {
    // A client that reads until END would wait for good.
    refuse_dump("SERVER_ERROR the dump lacks items that are only at the source of warm_from");
    call.progress.state = State::kClosed;
    return false;
  }
  dump_cursor_.reset();
  encode_reply(request, {}, {.status = Status::kOk}, call.unix_now, call.output);
  return true;
}

bool Session::authenticate_client(Call& call, const Request& request, const Operation& credentials) {
  const CredentialDigest digest = compute_credential_digest(credentials.key, credentials.value);
  const bool is_accepted = context_->policy->accepts_credential(digest);
  const bool is_known_user = std::ranges::count(context_->policy->get_config().credentials, credentials.key,
                                                &Credential::username) > 0;
  // Each set of a client that has no credentials is an attempt, so those for unknown users must not count.
  const TimePoint retry_time =
      is_known_user ? context_->tenant.authentication_throttle.admit_attempt(
                          {channel_.get_peer_address(), credentials.key, digest, is_accepted}, call.now)
                    : call.now;
  const auto previous_wait = std::exchange(authentication_wait_, std::nullopt);
  if (retry_time > call.now) {
    const TimePoint start_time = previous_wait ? previous_wait->start_time : call.now;
    authentication_wait_ = {start_time, retry_time};
    call.progress.state =
        call.now - start_time < kMaxAuthenticationWait ? State::kAwaitsFill : State::kClosed;
    return false;
  }
  context_->get_counters().authentication_commands.add(1);
  if (is_accepted) {
    credential_ = digest;
  } else {
    context_->get_counters().authentication_failures.add(1);
    ++failed_authentication_count_;
    // An unknown user name may be a mistyped password.
    log_event(LogLevel::kWarning, "authentication_failed", "{} user={:?}", describe_client(),
              is_known_user ? credentials.key : "(unknown)");
  }
  encode_reply(request, {}, {.status = is_accepted ? Status::kOk : Status::kNotStored}, 0, call.output);
  return true;
}

std::string Session::describe_client() const {
  return fmt::format("tenant={:?} client={}", context_->policy->get_config().name,
                     format_ip_address(channel_.get_peer_address()));
}

}  // namespace memtide
