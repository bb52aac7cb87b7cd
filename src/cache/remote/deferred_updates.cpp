#include "cache/remote/deferred_updates.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// The table's bound is the larger of these.
constexpr uint64_t kMinTableBytes = 4 * kMiB;
constexpr uint64_t kTenantBytesPerTableByte = 128;
constexpr size_t kEntryBytes = 160;  // Without the key.
// Below this share of the bound, updates wait for their segment's next cleaning.
constexpr uint64_t kRewriteDivisor = 8;

}  // namespace

DeferredUpdates::DeferredUpdates(const Log& log, uint64_t tenant_bytes)
    : log_(log), max_byte_count_(std::max(kMinTableBytes, tenant_bytes / kTenantBytesPerTableByte)) {}

bool DeferredUpdates::try_add_update(const Segment& segment, uint32_t offset, std::string_view key,
                                     const DeferredUpdate& update) {
  const std::scoped_lock lock(mutex_);
  RecordId id{segment.sequence, offset, key};
  Stripe& stripe = get_stripe(segment.sequence);
  if (const auto found = entries_.find(id); found != entries_.end()) {
    found->second.update.append_update(update);
  } else {
    const size_t entry_bytes = kEntryBytes + key.size();
    if (byte_count_ + entry_bytes > max_byte_count_ && std::exchange(sweep_time_, update.time) != update.time)
      remove_dead_updates();
    if (byte_count_ + entry_bytes > max_byte_count_) return false;
    entries_.emplace(std::move(id), Entry{segment.id, update});
    byte_count_ += entry_bytes;
    ++stripe.update_count;
  }
  ++stripe.version;
  return true;
}

std::optional<DeferredUpdate> DeferredUpdates::find_stored_update(const Segment& segment, uint32_t offset,
                                                                  std::string_view key) const {
  const RecordId id{segment.sequence, offset, key};
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(id);
  return found != entries_.end() ? std::optional(found->second.update) : std::nullopt;
}

Record DeferredUpdates::apply_update(const Segment& segment, uint32_t offset, Record record,
                                     std::string& buffer) const {
  const std::optional<DeferredUpdate> update = find_update(segment, offset, record.get_key());
  if (!update) return record;
  Item item;
  record.decode_item(item);
  update->apply_to_item(item);
  buffer.resize(Record::get_encoded_size(item, item.value.size()));
  Record::encode_item(buffer.data(), item, {});
  return Record(buffer.data());
}

Segment* DeferredUpdates::find_segment_to_rewrite(UnixSeconds now,
                                                  absl::FunctionRef<bool(const Segment&)> is_eligible) {
  if (byte_count_ <= max_byte_count_ / kRewriteDivisor) return nullptr;
  const std::scoped_lock lock(mutex_);
  if (search_sequence_ == UINT64_MAX && std::exchange(search_time_, now) != now) search_sequence_ = 0;
  for (auto first = entries_.lower_bound({search_sequence_, 0, {}}); first != entries_.end();
       first = sweep_segment(first)) {
    Segment* segment = log_.find_live_segment({first->second.segment, std::get<uint64_t>(first->first)});
    if (segment == nullptr || !is_eligible(*segment)) continue;
    search_sequence_ = std::get<uint64_t>(first->first) + 1;
    return segment;
  }
  search_sequence_ = UINT64_MAX;
  return nullptr;
}

DeferredUpdates::Entries::iterator DeferredUpdates::sweep_segment(Entries::iterator first) {
  const uint64_t sequence = std::get<uint64_t>(first->first);
  const auto end = entries_.lower_bound({sequence + 1, 0, {}});
  if (log_.find_live_segment({first->second.segment, sequence}) != nullptr) return end;
  for (; first != end; first = entries_.erase(first)) {
    byte_count_ -= kEntryBytes + std::get<std::string>(first->first).size();
    --get_stripe(sequence).update_count;
  }
  return end;
}

void DeferredUpdates::remove_dead_updates() {
  for (auto first = entries_.begin(); first != entries_.end();) first = sweep_segment(first);
}

}  // namespace memtide
