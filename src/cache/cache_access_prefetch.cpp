// The part of CacheAccess that overlaps the cache misses of a batch.
#include <algorithm>
#include <array>

#include "cache/cache_access.h"
#include "cache/cache_parts.h"

namespace memtide {
namespace {

constexpr size_t kPrefetchGroupSize = 32;
constexpr uint32_t kMaxPrefetchBytes = 5 * kCacheLineBytes;

}  // namespace

void CacheAccess::prepare_operations(std::span<Operation> operations) {
  for (size_t first = 0; first < operations.size(); first += kPrefetchGroupSize) {
    prefetch_group(operations.subspan(first, std::min(kPrefetchGroupSize, operations.size() - first)));
  }
}

// A prefetch that misses the TLB does not retire until its page walk ends. Walks therefore overlap only
// within the reorder buffer, so each kind of prefetch has a short loop of its own, without branches.
[[gnu::flatten]] void CacheAccess::prefetch_group(std::span<Operation> operations) {
  Index& index = storage_.index;
  // NOLINTBEGIN(*-member-init): set before use.
  std::array<BucketPair, kPrefetchGroupSize> buckets;
  std::array<RecordRange, kPrefetchGroupSize> records;
  // NOLINTEND(*-member-init)
  bool has_update = false;
  for (size_t position = 0; position < operations.size(); ++position) {
    Operation& operation = operations[position];
    operation.hash = storage_.hash_key(operation.key);
    buckets[position] = index.get_buckets(operation.hash);
    has_update |= operation.opcode > Opcode::kGet;
  }
  for (const BucketPair& pair : std::span(buckets).first(operations.size())) {
    __builtin_prefetch(pair[0]);
    __builtin_prefetch(pair[1]);
  }
  for (size_t position = 0; has_update && position < operations.size(); ++position) {
    if (operations[position].opcode > Opcode::kGet)
      prefetch_for_write(&index.get_lock(operations[position].hash));
  }
  size_t record_count = 0;
  for (size_t position = 0; position < operations.size(); ++position) {
    records[record_count] = locate_record(operations[position], buckets[position]);
    record_count += records[record_count].first != nullptr ? 1 : 0;
  }
  for (const RecordRange& record : std::span(records).first(record_count)) {
    __builtin_prefetch(record.first);
  }
  for (const RecordRange& record : std::span(records).first(record_count)) {
#pragma GCC unroll 4
    for (uint32_t offset = kCacheLineBytes; offset < kMaxPrefetchBytes; offset += kCacheLineBytes) {
      __builtin_prefetch(record.first + std::min(offset, record.last_offset));
    }
  }
}

// Sets the operation's hints from its first candidate, and returns the bytes of a local one that it will
// read.
[[gnu::always_inline]] inline CacheAccess::RecordRange CacheAccess::locate_record(
    Operation& operation, std::array<Bucket*, 2> buckets) {
  const IndexFormat& format = storage_.format;
  operation.likely_slot = nullptr;
  if (operation.opcode == Opcode::kNone) return {};
  Candidates candidates = storage_.index.find(operation.hash, buckets);
  if (!candidates.find_next()) {
    if (operation.opcode == Opcode::kGet) {
      __builtin_prefetch(&storage_.index.get_lock(operation.hash));  // Its version confirms the miss.
    } else {
      prefetch_for_write(buckets[0]);
      prefetch_for_write(buckets[1]);
    }
    return {};
  }
  const IndexEntry entry = candidates.get_entry();
  const SegmentId segment = format.get_segment(entry);
  operation.read_size_bound = operation.opcode == Opcode::kGet || needs_current_item(operation)
                                  ? IndexFormat::get_size_bound(entry)
                                  : 0;
  const char* page = storage_.segments.get_address(segment);
  if (page == nullptr || operation.opcode != Opcode::kGet) {
    __builtin_prefetch(&storage_.segments.get_segment(segment));
    if (operation.opcode != Opcode::kGet) prefetch_for_write(&candidates.get_slot());
  }
  if (page == nullptr) return {};
  operation.likely_slot = &candidates.get_slot();
  const uint32_t byte_count = std::max<uint32_t>(operation.read_size_bound, kCacheLineBytes);
  const uint32_t offset = format.get_offset(entry);
  return {page + offset, std::min(byte_count, storage_.page_bytes - offset) - 1};
}

}  // namespace memtide
