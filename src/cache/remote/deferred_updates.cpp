#include "cache/remote/deferred_updates.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// The table's bound is the larger of these.
constexpr uint64_t kMinTableBytes = 4 * kMiB;
constexpr uint64_t kTenantBytesPerTableByte = 128;
constexpr size_t kEntryBytes = 160;  // Without the key.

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

void DeferredUpdates::remove_dead_updates() {
  std::erase_if(entries_, [this](const auto& element) {
    const uint64_t sequence = std::get<uint64_t>(element.first);
    if (log_.find_live_segment({element.second.segment, sequence}) != nullptr) return false;
    byte_count_ -= kEntryBytes + std::get<std::string>(element.first).size();
    --get_stripe(sequence).update_count;
    return true;
  });
}

}  // namespace memtide
