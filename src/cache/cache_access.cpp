#include "cache/cache_access.h"

#include <utility>

#include "cache/space/space_manager.h"

namespace memtide {

CacheAccess::CacheAccess(Cache& cache, uint32_t worker_index, AccessState& state, TimePoint now,
                         UnixSeconds unix_now)
    : state_(state),
      context_{.store = *cache.store_,
               .space = *cache.space_,
               .copy_locks = cache.copy_locks_,
               .waiters = cache.waiters_,
               .has_lender_waiter = cache.has_lender_waiter_,
               .worker_index = worker_index,
               .thread = cache.store_->get_worker_state(worker_index),
               .remote_items = state.remote_items_,
               .write_state = state.write_state_,
               .is_shedding = state.is_shedding(),
               .now = now,
               .unix_now = unix_now,
               .time = cache.store_->get_clock().get_time()} {
  ItemStore& store = context_.store;
  store.apply_due_flush(unix_now);
  context_.remote_items.finish_round(context_.thread.sealer, now);
  store.get_epochs().enter_section(worker_index);
  context_.layout_version = store.get_index().get_layout_version();
}

CacheAccess::~CacheAccess() {
  ThreadState& thread = context_.thread;
  if (!thread.replaced_entries.empty()) context_.store.account_replaced_entries(thread);
  context_.store.get_epochs().leave_section(context_.worker_index);
  thread.chains.clear();
  recorder_.flush_events();
}

OperationResult CacheAccess::execute_operation(const Operation& operation) {
  OperationResult result;
  if (operation.opcode != Opcode::kGet ||
      plain_get_executor_.execute_gets({&operation, 1}, {&result, 1}, SIZE_MAX) == 0) {
    command_executor_.execute_command(operation, result);
  }
  WriteState& write_state = context_.write_state;
  if (operation.opcode == Opcode::kGet || operation.opcode == Opcode::kTouch)
    write_state.write_run = {.retrieval_time = context_.now};
  if (result.status != Status::kNeedsRemoteRead && result.status != Status::kWouldBlock) {
    if (write_state.wait_start) context_.space.get_wait_queue().end_turn(*write_state.wait_start);
    state_.finish_operation();
  }
  return result;
}

size_t CacheAccess::execute_plain_gets(std::span<const Operation> operations,
                                       std::span<OperationResult> results, size_t max_bytes) {
  const size_t count = plain_get_executor_.execute_gets(operations, results, max_bytes);
  if (count == 0) return 0;
  context_.write_state.write_run = {.retrieval_time = context_.now};
  state_.finish_operation();
  return count;
}

void CacheAccess::start_remote_reads(std::span<const Operation> operations, size_t max_bytes,
                                     PageReader& reader, std::function<void()> on_complete) {
  remote_reader_.start_remote_reads(operations, max_bytes, reader, std::move(on_complete));
}

ValuePieces CacheAccess::read_value(Chain& chain, uint32_t offset, std::span<std::string_view> pieces) {
  return chain_reader_.read_value(chain, offset, pieces);
}

ValuePieces CacheAccess::read_large_frame(const ValueView& stored, std::string_view& plain) {
  return chain_reader_.read_large_frame(stored, plain);
}

void CacheAccess::start_value_read(Chain& chain, uint32_t offset, size_t max_bytes, PageReader& reader,
                                   std::function<void()> on_complete) {
  remote_reader_.start_value_read(chain, offset, max_bytes, reader, std::move(on_complete));
}

std::optional<size_t> CacheAccess::append_value(PartialValue& partial_value, const Operation& operation,
                                                size_t byte_count,
                                                absl::FunctionRef<bool(std::span<char>)> fill) {
  return partial_value_writer_.append_value(partial_value, operation, byte_count, fill);
}

std::optional<size_t> CacheAccess::append_value(PartialValue& partial_value, const Operation& operation,
                                                std::string_view bytes) {
  return partial_value_writer_.append_value(partial_value, operation, bytes);
}

bool CacheAccess::would_miss(const Operation& operation) {
  Item item;
  const Lookup lookup = finder_.find_item_unlocked(operation, item);
  const bool may_create_item = operation.options != nullptr && operation.options->autovivify_expiry;
  if (lookup.is_found()) return !may_create_item && !item.is_compressed && item.value == kPendingMarker;
  return lookup.state != Lookup::State::kNeedsRead;
}

TimePoint CacheAccess::find_write_time(const Operation& operation) {
  static_assert(AccessTimes::kMaxLead <= kMaxWriteTimeError);
  Item item;
  const Lookup lookup = finder_.find_item_unlocked(
      {.opcode = Opcode::kGet, .key = operation.key, .hash = operation.hash}, item);
  if (!lookup.is_found()) return TimePoint::min();
  return context_.store.get_access_times().get_write_time(item.cas, context_.now).value_or(TimePoint::min());
}

void CacheAccess::flush_items(ClientExpiry delay) {
  context_.thread.add_count(Counter::kFlushCommands);
  context_.store.schedule_flush(resolve_expiry(delay, context_.unix_now), context_.unix_now);
}

}  // namespace memtide
