#include "cache/access/read/item_lister.h"

#include <algorithm>
#include <mutex>
#include <ranges>
#include <utility>

#include "cache/access/access_recorder.h"

namespace memtide {
namespace {

constexpr size_t kMaxStepHashCount = 64;  // About 20 microseconds.
constexpr uint32_t kMaxStepShardCount = 32;
constexpr size_t kMaxRoundHashCount = 512;

}  // namespace

Status ItemLister::list_items(ListingCursor& cursor, Visitor visit) {
  Index& index = store_.get_index();
  const uint32_t shard_count = index.get_geometry().shard_count;
  if (cursor.hashes.empty()) {
    if (cursor.next_shard >= shard_count) return Status::kNotFound;
    const uint32_t end_shard = std::min(shard_count, cursor.next_shard + kMaxStepShardCount);
    while (cursor.next_shard < end_shard && cursor.hashes.size() < kMaxRoundHashCount)
      index.append_hashes(cursor.next_shard++, cursor.hashes);
    return Status::kOk;
  }
  bool continues = true;
  for (size_t count = 0; continues && count < kMaxStepHashCount && !cursor.hashes.empty(); ++count) {
    Items items;
    if (const Status status = find_items(cursor.hashes.back(), items, cursor.has_omitted_items);
        status != Status::kOk)
      return status;
    cursor.hashes.pop_back();
    context_.remote_items.reset_round_count();
    for (const ListedItem& item : items) continues = visit(item);
  }
  return Status::kOk;
}

Status ItemLister::find_items(uint64_t hash, Items& items, bool& has_omitted_items) {
  std::unique_lock guard(store_.get_index().get_lock(hash));
  for (Candidates candidates = store_.get_index().find_candidates(hash); candidates.find_next();) {
    const IndexEntry entry = candidates.get_entry();
    Item item;
    if (const char* segment = store_.get_log().get_address(entry.segment)) {
      Record(segment + store_.get_geometry().get_offset(entry)).decode_item(item);
    } else if (store_.is_lost(entry)) {
      continue;
    } else if (entry.is_chain()) {
      decode_chain(*context_.thread.chains.emplace_back(&store_.get_chain(entry)), item);
    } else if (const Lookup lookup = read_remote_item(entry, item); !lookup.is_found()) {
      if (lookup.state == Lookup::State::kNeedsRead) return Status::kNeedsRemoteRead;
      has_omitted_items |= lookup.state == Lookup::State::kUnreadable;
      if (lookup.state != Lookup::State::kUnavailable) continue;
      guard.unlock();
      // After a long outage, the item is a miss to every other command too.
      const Status status = remote_reader_.wait_for_lender(*lookup.lender);
      has_omitted_items |= status == Status::kNotFound;
      return status == Status::kNotFound ? Status::kOk : status;
    }
    if (!item.is_expired(context_.unix_now)) items.push_back(describe_item(item, entry));
  }
  return Status::kOk;
}

Lookup ItemLister::read_remote_item(IndexEntry entry, Item& item) {
  const Log& log = store_.get_log();
  const Segment& segment = log.get_segment(entry.segment);
  Lookup lookup;
  if (segment.state != SegmentState::kRemote) return lookup;
  const uint32_t offset = store_.get_geometry().get_offset(entry);
  const DirectoryRecord listed = log.get_directories().find_record(segment, offset).value();
  if (has_expired(listed.expiry, context_.unix_now)) return lookup;
  Record record;
  const RemoteItems::Outcome outcome =
      context_.remote_items.find_record(log, context_.thread.sealer, segment, offset, record);
  if (outcome != RemoteItems::Outcome::kVerified) {
    remote_reader_.examine_unread_part(segment, outcome, /*is_required=*/true, lookup);
    return lookup;
  }
  record.decode_item(item);
  listed.update_item(item);
  return {.state = Lookup::State::kFound};
}

ListedItem ItemLister::describe_item(const Item& item, IndexEntry entry) {
  size_t value_bytes = item.get_value_bytes();
  if (item.is_compressed)
    value_bytes +=
        (item.chain != nullptr ? item.chain->compression : summarize_frame(item.value)).saved_bytes;
  const uint32_t idle_seconds = store_.get_access_times().get_idle_seconds(
      store_.hash_key(item.key), item.cas, context_.now, context_.unix_now);
  return {.key = item.key,
          .cas = item.cas,
          .expiry = item.expiry,
          .access_time = context_.unix_now - idle_seconds,
          .byte_count = static_cast<uint32_t>(item.key.size() + value_bytes),
          .was_read = was_read(entry)};
}

void ItemLister::start_listing_reads(const ListingCursor& cursor, size_t max_bytes, PageReader& reader,
                                     std::function<void()> on_complete) {
  // An increment reads the records that have its hash's tag and no chain, and its reads are required.
  std::vector<Operation> operations;
  for (const uint64_t hash : cursor.hashes | std::views::reverse | std::views::take(kMaxRoundHashCount))
    operations.push_back({.opcode = Opcode::kIncrement, .hash = hash});
  context_.thread.chains.clear();
  remote_reader_.start_remote_reads(operations, max_bytes, reader, std::move(on_complete));
}

}  // namespace memtide
