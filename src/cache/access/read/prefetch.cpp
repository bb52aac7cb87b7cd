#include "cache/access/read/prefetch.h"

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "cache/command/commands.h"

namespace memtide {
namespace {

constexpr size_t kPrefetchGroupSize = 32;
constexpr uint32_t kSmallRecordBytes = 4 * kCacheLineBytes;
constexpr uint32_t kMaxPrefetchBytes = 8 * kKiB;

using RemoteEntries = boost::container::static_vector<IndexEntry, kPrefetchGroupSize>;

// Sets the operation's hints from its first candidate, and prefetches what it will read of a local record.
[[gnu::always_inline]] inline void prefetch_record(ItemStore& store, Operation& operation,
                                                   Candidates candidates, RemoteEntries& remote_entries,
                                                   PrefetchScope scope) {
  if (!candidates.find_next()) {
    prefetch_line(&store.get_index().get_lock(operation.hash));  // Its version confirms the miss.
    store.get_recent_misses().prefetch_key(operation.hash);
    return;
  }
  const IndexEntry entry = candidates.get_entry();
  if (entry.is_chain()) [[unlikely]] {
    const Chain& chain = store.get_chain(entry);
    operation.read_size_bound = needs_current_value(operation) ? chain.value_bytes + kChunkHeaderBytes : 0;
    return;
  }
  const bool is_get = operation.opcode == Opcode::kGet;
  const char* segment = store.get_log().get_address(entry.segment);
  const uint32_t size_bound =
      is_get || (segment == nullptr ? reads_remote_record(operation) : needs_current_item(operation))
          ? entry.get_size_bound()
          : 0;
  operation.read_size_bound = size_bound;
  if (segment == nullptr || !is_get) prefetch_line(&store.get_log().get_segment(entry.segment));
  if (segment == nullptr) {
    const Segment& remote_segment = store.get_log().get_segment(entry.segment);
    prefetch_for_write(&remote_segment.mutex);
    prefetch_line(&remote_segment.write_offset);
    remote_entries.push_back(entry);
    return;
  }
  operation.likely_slot = &candidates.get_slot();
  if (scope == PrefetchScope::kRemoteItems) return;
  if (!is_get) prefetch_for_write(operation.likely_slot);
  const char* record = segment + store.get_geometry().get_offset(entry);
  // The lines of a small record without a branch. The last can lie beyond the page, but within the arena's
  // mapping.
  const uint32_t last_offset = std::clamp<uint32_t>(size_bound, kCacheLineBytes, kMaxPrefetchBytes) - 1;
#pragma GCC unroll 4
  for (uint32_t offset = 0; offset < kSmallRecordBytes; offset += kCacheLineBytes)
    prefetch_line(record + std::min(offset, last_offset));
  if (last_offset >= kSmallRecordBytes)
    prefetch_range(record, kSmallRecordBytes, last_offset + 1 - kSmallRecordBytes);
}

// First the buckets, then the records, so that the cache misses of each overlap.
[[gnu::flatten]] void prefetch_group(ItemStore& store, std::span<Operation> operations, PrefetchScope scope) {
  Index& index = store.get_index();
  std::array<BucketPair, kPrefetchGroupSize> buckets;  // NOLINT(*-member-init): set before use.
  for (size_t position = 0; position < operations.size(); ++position) {
    Operation& operation = operations[position];
    if (operation.opcode == Opcode::kNone) continue;
    operation.hash = store.hash_key(operation.key);
    if (operation.opcode == Opcode::kGet) {
      buckets[position] = index.get_buckets(operation.hash);
      prefetch_line(buckets[position][0]);
      prefetch_line(buckets[position][1]);
    } else {
      buckets[position] = index.prefetch_for_update(operation.hash);
      store.get_policy().prefetch_key(operation.hash);
    }
  }
  RemoteEntries remote_entries;
  for (size_t position = 0; position < operations.size(); ++position) {
    Operation& operation = operations[position];
    operation.likely_slot = nullptr;
    operation.read_size_bound = 0;
    if (operation.opcode != Opcode::kNone)
      prefetch_record(store, operation, index.find_candidates(operation.hash, buckets[position]),
                      remote_entries, scope);
  }
  const Log& log = store.get_log();
  for (const IndexEntry entry : remote_entries)
    log.get_directories().prefetch_record(log.get_segment(entry.segment),
                                          store.get_geometry().get_offset(entry));
}

}  // namespace

void prefetch_operations(ItemStore& store, std::span<Operation> operations, PrefetchScope scope) {
  for (size_t first = 0; first < operations.size(); first += kPrefetchGroupSize) {
    prefetch_group(store, operations.subspan(first, std::min(kPrefetchGroupSize, operations.size() - first)),
                   scope);
  }
}

}  // namespace memtide
