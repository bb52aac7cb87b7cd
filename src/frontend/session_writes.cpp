// The part of Session that keeps an abandoned write from overwriting a newer one.
//
// A client that closes its connection abandons its pending writes, and may retry them or write newer values
// on another one. So a closed connection's write is refused if the WriteHistory says that it may have been
// overtaken. It may also be the newest write, so it then invalidates its key.
//
// A client that has waited for a lender may have retried, and not closed yet. Its overtaken value is stored
// as expired, so that it gets the usual reply if it still waits for one. An add never expires, since a lock
// would get two owners. Neither does a vivifying append, since the next one would create a value that lacks
// it.
#include <algorithm>

#include "frontend/session.h"

namespace memtide {
namespace {

using Overlap = WriteHistory::Overlap;
using PeerState = ClientChannel::PeerState;

// The shortest wait for a lender after which a client is taken to have timed out.
constexpr Duration kMinClientTimeout = std::chrono::milliseconds(50);

bool is_update(Opcode opcode) { return opcode >= Opcode::kAppend && opcode <= Opcode::kDecrement; }

bool may_create_item(const Operation& operation) {
  return operation.options != nullptr && operation.options->autovivify_expiry;
}

bool is_vivifying_concatenation(const Operation& operation) {
  return (operation.opcode == Opcode::kAppend || operation.opcode == Opcode::kPrepend) &&
         may_create_item(operation);
}

bool overwrites_value(const Operation& operation) {
  return (operation.opcode == Opcode::kSet || operation.opcode == Opcode::kReplace) &&
         (operation.options == nullptr || !operation.options->expected_cas);
}

Overlap get_refused_overlap(const Request& request, const Operation& operation) {
  const OperationOptions* options = operation.options;
  // A token that matches proves that nothing has overtaken the write.
  if (options != nullptr && options->expected_cas && !options->invalidates) return Overlap::kNone;
  // A client that closes without a reply that it has asked for has probably timed out, and the network may
  // have delayed its request.
  const bool stores_value = (operation.opcode >= Opcode::kSet && operation.opcode <= Opcode::kReplace) ||
                            is_vivifying_concatenation(operation);
  return stores_value && !request.is_quiet ? Overlap::kSincePreviousRequest : Overlap::kSinceArrival;
}

}  // namespace

void Session::record_input(const Arrival& arrival, TimePoint time) {
  if (!std::exchange(has_pending_request_, true)) first_arrival_ = arrival;
  later_arrival_ = arrival;
  arrival_time_ = time;
}

void Session::update_lender_wait(Duration previous_wait_time) {
  const Duration wait_time = access_state_.get_lender_wait_time();
  if (wait_time >= kMinClientTimeout && wait_time > previous_wait_time)
    lender_wait_end_poll_ = context_.tenant.arrivals.get_started_poll();
}

bool Session::has_waited_for_lender(const Arrival& arrival) const {
  return access_state_.get_lender_wait_time() >= kMinClientTimeout ||
         (lender_wait_end_poll_ && arrival.poll <= *lender_wait_end_poll_);
}

// An upload's value can arrive after the call's poll.
void Session::poll_before_writes(Call& call) {
  if (call.poll && call.progress.upload_bytes == 0) return;
  const auto is_write = [](const Operation& operation) {
    return operation.opcode >= Opcode::kSet || may_create_item(operation);
  };
  if (std::ranges::any_of(context_.batch.get_operations(), is_write) ||
      std::ranges::count(context_.batch.get_requests(), RequestType::kFlush, &Request::type) > 0) {
    call.poll = context_.tenant.arrivals.poll_sockets();
  }
}

WriteOrigin Session::get_write_origin(const Call& call, size_t index) const {
  return {channel_.get_writer_id(), index == 0 ? first_arrival_ : later_arrival_,
          std::min(*call.poll, channel_.get_input_end_poll())};
}

OperationResult Session::execute_operation(const Call& call, CacheAccess& access, size_t index) {
  const Operation& operation = context_.batch.get_operations()[index];
  const Opcode opcode = operation.opcode;
  if (opcode < Opcode::kSet) {
    // Like an add. The record comes first, so a write that follows the new item finds it.
    if (may_create_item(operation) && access.would_miss(operation))
      context_.tenant.writes.record_write(operation.hash, WriteKind::kUpdate, get_write_origin(call, index));
    return access.execute_operation(operation);
  }
  const WriteOrigin origin = get_write_origin(call, index);
  // An add replaces no value, so an update that it has overtaken applies to nothing newer than it meant to.
  write_ = {.origin = origin,
            .kind = is_update(opcode) ? WriteKind::kUpdate : WriteKind::kReplacement,
            .recorded_kind =
                is_update(opcode) || opcode == Opcode::kAdd ? WriteKind::kUpdate : WriteKind::kReplacement,
            .refused_overlap = get_refused_overlap(context_.batch.get_requests()[index], operation),
            .invalidates_if_refused = opcode != Opcode::kAdd,
            .may_have_timed_out = has_waited_for_lender(origin.arrival) && overwrites_value(operation)};
  OperationResult result = access.execute_operation(operation);
  if (result.status == Status::kNotAdmitted) [[unlikely]]
    result = resolve_overtaken_write(access, operation);
  write_.reset();
  return result;
}

OperationResult Session::resolve_overtaken_write(CacheAccess& access, const Operation& operation) {
  OperationResult result{.status = Status::kNotAdmitted};
  while (result.status == Status::kNotAdmitted) {
    if (channel_.get_peer_state() == PeerState::kClosed) {
      return is_vivifying_concatenation(operation) && write_->overlap == Overlap::kSincePreviousRequest
                 ? concatenate_without_vivifying(access, operation)
                 : refuse_write(access, operation);
    }
    if (write_->is_overtaken_after_wait) return store_expired_value(access, operation);
    if (channel_.confirm_open()) {
      result = access.execute_operation(operation);
    } else if (channel_.get_peer_state() != PeerState::kClosed) {
      break;
    }
  }
  return result;
}

OperationResult Session::concatenate_without_vivifying(CacheAccess& access, Operation operation) {
  OperationOptions options = *operation.options;
  options.autovivify_expiry.reset();
  operation.options = &options;
  write_->refused_overlap = Overlap::kSinceArrival;
  const OperationResult result = access.execute_operation(operation);
  if (result.status == Status::kNotStored) context_.get_counters().abandoned_writes.add(1);
  return result.status == Status::kNotAdmitted ? refuse_write(access, operation) : result;
}

// The removal is recorded as the refused write would have been. As a replacement, that of an update would get
// the next pending updates refused, and so on without end.
OperationResult Session::refuse_write(CacheAccess& access, const Operation& operation) {
  context_.get_counters().abandoned_writes.add(1);
  access_state_.finish_operation();
  if (write_->invalidates_if_refused) {
    Operation removal{
        .opcode = Opcode::kDelete, .is_result_ignored = true, .is_invalidation = true, .key = operation.key};
    access.prepare_operations({&removal, 1});
    access.execute_operation(removal);
  }
  const bool is_storage = operation.opcode <= Opcode::kPrepend;
  return {.status = is_storage ? Status::kNotStored : Status::kNotFound};
}

OperationResult Session::store_expired_value(CacheAccess& access, Operation operation) {
  operation.expiry = -1;
  write_->refused_overlap = Overlap::kNone;
  const OperationResult result = access.execute_operation(operation);
  if (result.status == Status::kOk) context_.get_counters().abandoned_writes.add(1);
  return result;
}

bool Session::admit_mutation(uint64_t hash) {
  if (!write_) return true;  // A touch changes no value.
  WriteHistory& history = context_.tenant.writes;
  bool is_refused = false;
  if (write_->refused_overlap != Overlap::kNone) {
    write_->is_overtaken_after_wait =
        write_->may_have_timed_out &&
        history.find_overlap(hash, write_->kind, write_->origin) == Overlap::kSinceArrival;
    const bool is_open = channel_.get_peer_state() == PeerState::kOpen;
    if (!is_open) write_->overlap = history.find_overlap(hash, write_->kind, write_->origin);
    if (!is_open && write_->overlap == Overlap::kNone &&
        write_->refused_overlap == Overlap::kSincePreviousRequest &&
        history.has_retired_overlap(hash, write_->origin))
      write_->overlap = Overlap::kSincePreviousRequest;
    is_refused = write_->is_overtaken_after_wait || (!is_open && write_->overlap >= write_->refused_overlap);
  }
  if (!is_refused || write_->invalidates_if_refused)
    history.record_write(hash, write_->recorded_kind, write_->origin);
  return !is_refused;
}

void Session::execute_flush(Call& call, CacheAccess& access, size_t index) {
  const ClientExpiry delay = context_.batch.get_operations()[index].expiry;
  context_.tenant.writes.record_flush(get_write_origin(call, index), resolve_expiry(delay, call.unix_now),
                                      call.unix_now);
  access.flush_items(delay);
  call.flush_delay = delay;
  call.progress.work_bytes += call.limits.work_bytes;  // Its cost grows with the tenant's pages.
}

}  // namespace memtide
