#include "cache/access/read/plain_get_executor.h"

#include <algorithm>

namespace memtide {
namespace {

// A get that changes nothing unless it finds a stale item.
bool is_plain_get(const Operation& operation) {
  const OperationOptions* options = operation.options;
  return operation.opcode == Opcode::kGet &&
         (options == nullptr ||
          !(options->new_expiry || options->autovivify_expiry || options->recache_below_ttl ||
            options->reports_idle_time || options->skips_access_update));
}

}  // namespace

[[gnu::always_inline]] inline bool PlainGetExecutor::try_plain_get(const Operation& operation,
                                                                   OperationResult& result) {
  if (!is_plain_get(operation)) return false;
  Item& item = result.item;
  result.has_won_recache = result.was_autovivified = false;
  if (operation.read_size_bound == 0) {
    if (!finder_.is_certain_miss(operation)) return false;
    result.status = Status::kNotFound;
    item.set_value({});
    context_.thread.add_count(Counter::kGetMisses);
    recorder_.count_miss_cause(operation, Cause::kUnknown);
    recorder_.record_miss(operation);
    return true;
  }
  const IndexEntry entry = finder_.find_likely_item(operation, /*accepts_mutable=*/false, item);
  if (entry.is_empty() || item.is_stale || item.is_expired(context_.unix_now)) return false;
  result.status = Status::kOk;
  result.was_accessed = was_read(entry);
  context_.thread.add_count(Counter::kGetHits);
  recorder_.record_hit(operation, {.slot = operation.likely_slot, .entry = entry}, item);
  if (item.is_compressed && !converter_.decompress_item(nullptr, item)) result.status = Status::kNotFound;
  return true;
}

size_t PlainGetExecutor::execute_gets(std::span<const Operation> operations,
                                      std::span<OperationResult> results, size_t max_bytes) {
  const size_t max_count = std::min(operations.size(), results.size());
  size_t count = 0;
  for (size_t byte_count = 0; count < max_count && byte_count < max_bytes; ++count) {
    if (!try_plain_get(operations[count], results[count])) break;
    byte_count += operations[count].key.size() + results[count].item.value.size();
  }
  return count;
}

}  // namespace memtide
