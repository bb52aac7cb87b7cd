// The part of Session that orders its writes after the delayed writes of other connections.
#include <algorithm>
#include <vector>

#include "base/arithmetic.h"
#include "frontend/session/session.h"

namespace memtide {
namespace {

bool is_write(const Operation& operation) {
  return operation.opcode >= Opcode::kSet ||
         (operation.options != nullptr && operation.options->autovivify_expiry);
}

bool is_replacement(const Operation& operation) {
  return operation.opcode == Opcode::kSet || operation.opcode == Opcode::kReplace ||
         operation.opcode == Opcode::kDelete;
}

uint64_t hash_key(std::string_view key) { return std::hash<std::string_view>()(key); }

}  // namespace

Session::~Session() { withdraw_writes(); }

void Session::withdraw_writes() {
  context_.tenant.pending_writes.remove_writes(write_queue_, UINT64_MAX);
  scan_ = {};
}

void Session::register_writes(std::string_view input, size_t new_bytes, bool is_unordered) {
  if (scan_.request_index <= executed_count_ || has_partial_value()) {
    scan_.decoder = decoder_;
    if (!has_partial_value()) scan_.decoder.max_value_bytes = context_.tenant.cache->get_max_value_bytes();
    scan_.request_index = executed_count_;
  } else {
    input.remove_prefix(subtract_saturating(input.size(), scan_.undecoded_bytes + new_bytes));
  }
  std::vector<PendingWrites::Write> writes;
  const auto add_write = [&](const Operation& operation) {
    if (!is_write(operation) || scan_.request_index < scan_.registered_end) return;
    writes.push_back({hash_key(operation.key), scan_.request_index, is_replacement(operation)});
    scan_.registered_end = scan_.request_index + 1;
  };
  RequestBatch& batch = context_.batch;
  // The decoder does not pass a value that is partly in the log, so the scan skips the rest of it.
  if (DecoderState& decoder = scan_.decoder;
      has_partial_value() && decoder.streamed_bytes < decoder.value_bytes) {
    batch.clear();
    decode_requests(decoder, input, batch, 1);
    add_write(batch.get_staged_operation());
    ++scan_.request_index;
    input.remove_prefix(decoder.value_offset);
    decoder.discard_bytes = decoder.value_bytes - std::exchange(decoder.streamed_bytes, 0) +
                            (decoder.protocol == WireProtocol::kText ? 2 : 0);
  }
  do {
    batch.clear();
    input.remove_prefix(decode_requests(scan_.decoder, input, batch, RequestBatch::kCapacity));
    for (const Operation& operation : batch.get_operations()) {
      add_write(operation);
      ++scan_.request_index;
    }
  } while (batch.size() == RequestBatch::kCapacity);
  if (scan_.decoder.value_bytes > 0 && !input.empty()) add_write(batch.get_staged_operation());
  batch.clear();
  scan_.undecoded_bytes = input.size();
  context_.tenant.pending_writes.add_writes(write_queue_, writes, is_unordered);
}

bool Session::awaits_round() {
  TenantContext& tenant = context_.tenant;
  if (std::exchange(has_unchecked_input_, false) && tenant.needs_round())
    awaited_round_ = tenant.request_round();
  if (awaited_round_ != 0 && awaited_round_ <= tenant.completed_round) awaited_round_ = 0;
  return awaited_round_ != 0;
}

OperationResult Session::execute_operation(CacheAccess& access, size_t index) {
  const Operation& operation = context_.batch.get_operations()[index];
  if (!is_write(operation)) return access.execute_operation(operation);
  using Admission = PendingWrites::Admission;
  PendingWrites& pending_writes = context_.tenant.pending_writes;
  Admission admission = awaits_round() ? Admission::kWait : Admission::kExecute;
  if (admission == Admission::kExecute && !pending_writes.empty()) [[unlikely]]
    admission = pending_writes.admit_write(write_queue_, hash_key(operation.key), executed_count_ + index);
  if (admission == Admission::kExecute) [[likely]]
    return access.execute_operation(operation);
  if (admission == Admission::kWait) {
    release_copy_lock();
    return {.status = Status::kNotAdmitted};
  }
  if (operation.opcode < Opcode::kSet || operation.opcode == Opcode::kDelete ||
      (operation.options != nullptr && operation.options->expected_cas))
    return access.execute_operation(operation);
  return refuse_write(access, operation);
}

OperationResult Session::refuse_write(CacheAccess& access, const Operation& operation) {
  context_.get_counters().abandoned_writes.add(1);
  access_state_.finish_operation();
  if (operation.opcode != Opcode::kAdd) {
    Operation removal{
        .opcode = Opcode::kDelete, .is_result_ignored = true, .is_invalidation = true, .key = operation.key};
    access.prepare_operations({&removal, 1});
    access.execute_operation(removal);
  }
  return {.status = operation.opcode <= Opcode::kPrepend ? Status::kNotStored : Status::kNotFound};
}

bool Session::execute_flush(Call& call, CacheAccess& access, size_t index) {
  const ClientExpiry delay = context_.batch.get_operations()[index].expiry;
  if (delay == 0 && (awaits_round() || !context_.tenant.pending_writes.admit_flush(write_queue_)))
    return false;
  access.flush_items(delay);
  call.flush_delay = delay;
  call.progress.work_bytes += call.limits.work_bytes;  // Its cost grows with the tenant's pages.
  return true;
}

}  // namespace memtide
