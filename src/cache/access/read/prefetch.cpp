#include "cache/access/read/prefetch.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "cache/command/commands.h"

namespace memtide {
namespace {

constexpr size_t kPrefetchGroupSize = 32;
constexpr size_t kRecordsPerBurst = 8;
constexpr uint32_t kMaxPrefetchBytes = 5 * kCacheLineBytes;

struct RecordRange {
  const char* first;
  uint32_t last_offset;  // Can lie beyond the page, but within the arena's mapping.
};

using RemoteEntries = boost::container::static_vector<IndexEntry, kPrefetchGroupSize>;

// Sets the operation's hints from its first candidate, and returns the bytes of a local one that it will
// read.
[[gnu::always_inline]] inline RecordRange locate_record(ItemStore& store, Operation& operation,
                                                        Candidates candidates,
                                                        RemoteEntries& remote_entries) {
  if (!candidates.find_next()) {
    __builtin_prefetch(&store.get_index().get_lock(operation.hash));  // Its version confirms the miss.
    return {};
  }
  const IndexEntry entry = candidates.get_entry();
  if (entry.is_chain()) [[unlikely]] {
    const Chain& chain = store.get_chain(entry);
    operation.read_size_bound = needs_current_value(operation) ? chain.value_bytes + kChunkHeaderBytes : 0;
    return {};
  }
  const bool is_get = operation.opcode == Opcode::kGet;
  const char* segment = store.get_log().get_address(entry.segment);
  const uint32_t size_bound =
      is_get || (segment == nullptr ? reads_remote_record(operation) : needs_current_item(operation))
          ? entry.get_size_bound()
          : 0;
  operation.read_size_bound = size_bound;
  if (segment == nullptr || !is_get) __builtin_prefetch(&store.get_log().get_segment(entry.segment));
  if (segment == nullptr) {
    const Segment& remote_segment = store.get_log().get_segment(entry.segment);
    prefetch_for_write(&remote_segment.mutex);
    __builtin_prefetch(&remote_segment.write_offset);
    remote_entries.push_back(entry);
    return {};
  }
  operation.likely_slot = &candidates.get_slot();
  return {segment + store.get_geometry().get_offset(entry),
          std::max<uint32_t>(size_bound, kCacheLineBytes) - 1};
}

// First the buckets, then the records, so that the cache misses of each overlap. A prefetch that misses the
// TLB holds up retirement, so records are prefetched from a short loop without branches. A longer burst than
// kRecordsPerBurst is slower. See journal/data-path-tuning.md.
[[gnu::flatten]] void prefetch_group(ItemStore& store, std::span<Operation> operations) {
  Index& index = store.get_index();
  // NOLINTBEGIN(*-member-init): set before use.
  std::array<BucketPair, kPrefetchGroupSize> buckets;
  std::array<RecordRange, kRecordsPerBurst> records;
  // NOLINTEND(*-member-init)
  RemoteEntries remote_entries;
  for (size_t position = 0; position < operations.size(); ++position) {
    Operation& operation = operations[position];
    if (operation.opcode == Opcode::kNone) continue;
    operation.hash = store.hash_key(operation.key);
    if (operation.opcode == Opcode::kGet) {
      buckets[position] = index.get_buckets(operation.hash);
      __builtin_prefetch(buckets[position][0]);
      __builtin_prefetch(buckets[position][1]);
    } else {
      buckets[position] = index.prefetch_for_update(operation.hash);
    }
  }
  for (size_t position = 0; position < operations.size();) {
    size_t record_count = 0;
    for (const size_t end = std::min(position + kRecordsPerBurst, operations.size()); position < end;
         ++position) {
      Operation& operation = operations[position];
      operation.likely_slot = nullptr;
      operation.read_size_bound = 0;
      if (operation.opcode == Opcode::kNone) continue;
      records[record_count] = locate_record(
          store, operation, index.find_candidates(operation.hash, buckets[position]), remote_entries);
      record_count += records[record_count].first != nullptr ? 1 : 0;
    }
    for (const RecordRange& record : std::span(records).first(record_count)) {
#pragma GCC unroll 5
      for (uint32_t offset = 0; offset < kMaxPrefetchBytes; offset += kCacheLineBytes) {
        __builtin_prefetch(record.first + std::min(offset, record.last_offset));
      }
    }
  }
  const Log& log = store.get_log();
  for (const IndexEntry entry : remote_entries)
    log.get_directories().prefetch_record(log.get_segment(entry.segment),
                                          store.get_geometry().get_offset(entry));
}

}  // namespace

void prefetch_operations(ItemStore& store, std::span<Operation> operations) {
  for (size_t first = 0; first < operations.size(); first += kPrefetchGroupSize) {
    prefetch_group(store, operations.subspan(first, std::min(kPrefetchGroupSize, operations.size() - first)));
  }
}

}  // namespace memtide
