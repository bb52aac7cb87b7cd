#include "cache/log/record_directory.h"

#include <algorithm>
#include <climits>
#include <cmath>
#include <cstring>
#include <iterator>

#include "base/arithmetic.h"
#include "base/hash.h"

#include "base/prefetch.h"
#include "serialization/state_error.h"

namespace memtide {
namespace {

// Free space of up to one slot and this share of all slots stays. That bounds the bytes that compaction moves
// for each one that it frees.
constexpr uint32_t kSlackDivisor = 16;
// What one call of take_surplus_slot may move.
constexpr uint32_t kMaxMovedSlots = 2;
// The limit of stale marks. Each takes about 24 bytes of the heap: 768 KiB and 1% of the directories.
constexpr uint64_t kMinStaleCount = 32'768;
constexpr uint64_t kRecordsPerStaleMark = 128;

// With a key of one byte and a tag. So a directory takes at most 60% of a slot.
constexpr uint32_t kMinStoredBytes = kRecordKeyOffset + 1 + kSealTagBytes;

struct Entry {
  uint64_t hash;
  uint32_t extension : KeyDigest::kExtensionBits;
  uint32_t offset : kMaxOffsetBits;
  UnixSeconds expiry;
};
static_assert(sizeof(Entry) == RecordDirectories::kBytesPerRecord);

// The entries, and then the bitmap.
uint32_t count_directory_bytes(uint32_t max_record_count) {
  constexpr uint32_t kBitsPerEntry = sizeof(Entry) * CHAR_BIT;
  return (max_record_count + ((max_record_count + kBitsPerEntry - 1) / kBitsPerEntry)) * sizeof(Entry);
}

// A view of one directory. Requires the segment's mutex.
class Directory {
 public:
  Directory(char* address, const Segment& segment)
      : entries_(reinterpret_cast<Entry*>(address), segment.directory.record_count),
        dead_bits_(reinterpret_cast<uint8_t*>(entries_.data() + segment.directory.max_record_count)),
        used_bytes_(segment.get_used_bytes()) {}

  std::span<Entry> get_entries() const { return entries_; }
  bool is_dead(size_t index) const { return ((dead_bits_[index / CHAR_BIT] >> (index % CHAR_BIT)) & 1) != 0; }
  void mark_dead(size_t index) const { dead_bits_[index / CHAR_BIT] |= 1U << (index % CHAR_BIT); }

  DirectoryRecord get_record(size_t index) const {
    const Entry& entry = entries_[index];
    const uint32_t end = index + 1 < entries_.size() ? entries_[index + 1].offset : used_bytes_;
    return {{entry.hash, entry.extension}, entry.offset, end - entry.offset, entry.expiry};
  }

  // Where equal sizes would put the record. Requires an entry, and an offset within the segment.
  size_t estimate_index(uint32_t offset) const { return uint64_t{offset} * entries_.size() / used_bytes_; }

  // Each probe can miss the CPU's cache, so the search starts at an estimate, which the first probe corrects.
  std::optional<size_t> find_index(uint32_t offset) const {
    if (entries_.empty() || offset >= used_bytes_) return std::nullopt;
    size_t first = estimate_index(offset);
    first =
        std::min(subtract_saturating(2 * first, estimate_index(entries_[first].offset)), entries_.size() - 1);
    size_t last = first;
    for (size_t step = 1; first > 0 && entries_[first].offset > offset; step *= 2)
      last = std::exchange(first, first - std::min(first, step));
    for (size_t step = 1; last + 1 < entries_.size() && entries_[last].offset < offset; step *= 2)
      first = std::exchange(last, std::min(last + step, entries_.size() - 1));
    const auto found = std::ranges::partition_point(
        entries_.subspan(first, last - first), [&](const Entry& entry) { return entry.offset < offset; });
    const size_t index = std::to_address(found) - entries_.data();
    return entries_[index].offset == offset ? std::optional(index) : std::nullopt;
  }
  Entry& find_entry(uint32_t offset) const { return entries_[find_index(offset).value()]; }

 private:
  std::span<Entry> entries_;
  uint8_t* dead_bits_;
  uint32_t used_bytes_;
};

}  // namespace

KeyDigest KeyDigest::make_for_key(std::string_view key, uint64_t hash, uint64_t seed) {
  const uint64_t other_hash = XXH3_128bits_withSeed(key.data(), key.size(), ~seed).high64;
  return {hash, static_cast<uint32_t>(1 + (other_hash % ((1U << kExtensionBits) - 1)))};
}

Record DirectoryRecord::update_record(Record record, std::string& buffer) const {
  if (expiry == record.get_expiry() && stale_cas == 0) return record;
  Item item;
  record.decode_item(item);
  update_item(item);
  buffer.resize(Record::get_encoded_size(item, item.value.size()));
  Record::encode_item(buffer.data(), item, {});
  return Record(buffer.data());
}

std::optional<DirectoryRecord> RecordDirectories::find_record(const Segment& segment, uint32_t offset) const {
  const std::scoped_lock lock(segment.mutex);
  const Directory directory(get_address(segment.directory), segment);
  const std::optional<size_t> index = directory.find_index(offset);
  if (!index) return std::nullopt;
  DirectoryRecord record = directory.get_record(*index);
  if (segment.has_marked_record && stale_count_ > 0) {
    const std::scoped_lock mark_lock(mark_mutex_);
    if (const auto mark = stale_tokens_.find({segment.id, offset}); mark != stale_tokens_.end())
      record.stale_cas = mark->second;
  }
  return record;
}

void RecordDirectories::prefetch_record(const Segment& segment, uint32_t offset) const {
  const std::scoped_lock lock(segment.mutex);
  const Directory directory(get_address(segment.directory), segment);
  if (directory.get_entries().empty() || offset >= segment.get_used_bytes()) return;
  const Entry* entry = &directory.get_entries()[directory.estimate_index(offset)];
  prefetch_line(entry);
  prefetch_line(entry + 1);  // Its offset ends the record.
}

std::vector<DirectoryRecord> RecordDirectories::list_records(const Segment& segment) const {
  const std::scoped_lock lock(segment.mutex);
  const Directory directory(get_address(segment.directory), segment);
  std::vector<DirectoryRecord> records;
  records.reserve(directory.get_entries().size());
  for (size_t index = 0; index < directory.get_entries().size(); ++index) {
    if (!directory.is_dead(index)) records.push_back(directory.get_record(index));
  }
  return records;
}

void RecordDirectories::set_expiry(Segment& segment, uint32_t offset, UnixSeconds expiry) const {
  const std::scoped_lock lock(segment.mutex);
  Directory(get_address(segment.directory), segment).find_entry(offset).expiry = expiry;
  if (expiry != 0) segment.schedule_expiry_scan(expiry);
}

void RecordDirectories::mark_stale(Segment& segment, uint32_t offset, UnixSeconds expiry, uint64_t cas) {
  const std::scoped_lock lock(segment.mutex);
  Directory(get_address(segment.directory), segment).find_entry(offset).expiry = expiry;
  if (expiry != 0) segment.schedule_expiry_scan(expiry);
  segment.has_marked_record = true;
  const std::scoped_lock mark_lock(mark_mutex_);
  stale_tokens_[{segment.id, offset}] = cas;
  stale_count_ = stale_tokens_.size();
}

bool RecordDirectories::can_mark_stale() const {
  return stale_count_ < kMinStaleCount + (byte_count_ / (kBytesPerRecord * kRecordsPerStaleMark));
}

uint32_t RecordDirectories::mark_dead(const Segment& segment, uint32_t offset) const {
  const std::scoped_lock lock(segment.mutex);
  const Directory directory(get_address(segment.directory), segment);
  const std::optional<size_t> index = directory.find_index(offset);
  if (!index) return 0;
  directory.mark_dead(*index);
  return directory.get_record(*index).stored_bytes;
}

void RecordDirectories::store_records(Segment& segment, std::span<const DirectoryRecord> records) {
  const std::scoped_lock lock(segment.mutex);
  char* address = get_address(segment.directory);
  const size_t entry_bytes = records.size() * sizeof(Entry);
  std::memset(address + entry_bytes, 0,
              count_directory_bytes(segment.directory.max_record_count) - entry_bytes);
  std::ranges::transform(records, reinterpret_cast<Entry*>(address), [](const DirectoryRecord& record) {
    return Entry{record.digest.hash, record.digest.extension, record.offset, record.expiry};
  });
  segment.directory.record_count = records.size();
}

int64_t RecordDirectories::count_further_directories(uint32_t max_slot_count) const {
  const uint32_t directory_count = directory_count_;
  const auto byte_count = static_cast<double>(byte_count_);
  if (directory_count == 0 || byte_count == 0) return max_slot_count > 0 ? INT32_MAX : 0;
  // A slot holds only whole directories.
  const double count_per_slot = std::max(1.0, std::floor(slot_bytes_ / (byte_count / directory_count)));
  const double usable_slot_count =
      max_slot_count - std::floor(static_cast<double>(max_slot_count) / kSlackDivisor);
  return std::min<int64_t>(std::llround(usable_slot_count * count_per_slot) - directory_count, INT32_MAX);
}

void RecordDirectories::add_slot(SlotIndex slot) {
  const std::scoped_lock lock(mutex_);
  slots_[slot] = {};
  slots_by_used_bytes_.emplace(0, slot);
  ++slot_count_;
}

// The emptiest slot is the least likely to need compaction.
bool RecordDirectories::try_allocate_directory(Segment& segment, uint32_t max_record_count) {
  const std::scoped_lock lock(mutex_);
  const uint32_t byte_count = count_directory_bytes(max_record_count);
  if (!has_space(max_record_count)) return false;
  const SlotIndex slot = slots_by_used_bytes_.begin()->second;
  const uint32_t offset = find_free_range(slot, byte_count);
  slots_.at(slot).segments[offset] = &segment;
  add_used_bytes(slot, byte_count);
  ++directory_count_;
  const std::scoped_lock segment_lock(segment.mutex);
  segment.directory = {.slot = slot, .offset = offset, .max_record_count = max_record_count};
  return true;
}

void RecordDirectories::free_directory(Segment& segment) {
  const std::scoped_lock lock(mutex_);
  const std::scoped_lock segment_lock(segment.mutex);
  const DirectoryLocation location = std::exchange(segment.directory, {});
  if (location.max_record_count == 0) return;
  slots_.at(location.slot).segments.erase(location.offset);
  add_used_bytes(location.slot, -int64_t{count_directory_bytes(location.max_record_count)});
  --directory_count_;
  const std::scoped_lock mark_lock(mark_mutex_);
  stale_tokens_.erase(stale_tokens_.lower_bound({segment.id, 0}),
                      stale_tokens_.lower_bound({segment.id + 1, 0}));
  stale_count_ = stale_tokens_.size();
}

std::optional<SlotIndex> RecordDirectories::take_surplus_slot() {
  if (slot_count_ == 0) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  if (slots_.empty()) return std::nullopt;
  const SlotIndex source = slots_by_used_bytes_.begin()->second;
  const uint64_t total_bytes = uint64_t{slot_bytes_} * slots_.size();
  const bool has_surplus = total_bytes - byte_count_ > slot_bytes_ + (total_bytes / kSlackDivisor);
  const uint64_t max_moved_bytes = moved_bytes_ + (uint64_t{kMaxMovedSlots} * slot_bytes_);
  while (!slots_.at(source).segments.empty()) {
    if (!has_surplus || moved_bytes_ >= max_moved_bytes) return std::nullopt;
    Segment& segment = *slots_.at(source).segments.rbegin()->second;
    const uint32_t byte_count = count_directory_bytes(segment.directory.max_record_count);
    const auto [used_bytes, target] = *std::next(slots_by_used_bytes_.begin());
    if (used_bytes + byte_count > slot_bytes_) return std::nullopt;
    move_directory(segment, target, find_free_range(target, byte_count));
  }
  remove_slot(source);
  return source;
}

bool RecordDirectories::replace_slot(SlotIndex slot, SlotIndex target) {
  const std::scoped_lock lock(mutex_);
  if (!slots_.contains(slot)) return false;
  slots_[target] = {};
  ++slot_count_;
  slots_by_used_bytes_.emplace(0, target);
  for (const auto& [offset, segment] : Slot(slots_.at(slot)).segments)
    move_directory(*segment, target, slots_.at(target).used_bytes);
  remove_slot(slot);
  return true;
}

bool RecordDirectories::has_space(uint32_t max_record_count) const {
  return !slots_.empty() &&
         slots_by_used_bytes_.begin()->first + count_directory_bytes(max_record_count) <= slot_bytes_;
}

void RecordDirectories::update_spare_space() { has_spare_space_ = has_space(slot_bytes_ / kMinStoredBytes); }

void RecordDirectories::add_used_bytes(SlotIndex slot, int64_t byte_count) {
  uint32_t& used_bytes = slots_.at(slot).used_bytes;
  slots_by_used_bytes_.erase({used_bytes, slot});
  used_bytes += byte_count;
  slots_by_used_bytes_.emplace(used_bytes, slot);
  byte_count_ += byte_count;
  update_spare_space();
}

uint32_t RecordDirectories::find_free_range(SlotIndex slot, uint32_t byte_count) {
  uint32_t end = 0;
  for (const auto& [offset, segment] : slots_.at(slot).segments) {
    if (offset - end >= byte_count) return end;
    end = offset + count_directory_bytes(segment->directory.max_record_count);
  }
  if (slot_bytes_ - end >= byte_count) return end;
  end = 0;
  for (const auto& [offset, segment] : Slot(slots_.at(slot)).segments) {
    if (offset - end >= byte_count) break;
    if (offset != end) move_directory(*segment, slot, end);
    end += count_directory_bytes(segment->directory.max_record_count);
  }
  return end;
}

void RecordDirectories::move_directory(Segment& segment, SlotIndex slot, uint32_t offset) {
  const std::scoped_lock lock(segment.mutex);
  const DirectoryLocation source = segment.directory;
  const uint32_t byte_count = count_directory_bytes(source.max_record_count);
  segment.directory.slot = slot;
  segment.directory.offset = offset;
  std::memmove(get_address(segment.directory), get_address(source), byte_count);
  moved_bytes_ += byte_count;
  slots_.at(source.slot).segments.erase(source.offset);
  slots_.at(slot).segments[offset] = &segment;
  if (slot == source.slot) return;
  add_used_bytes(source.slot, -int64_t{byte_count});
  add_used_bytes(slot, byte_count);
}

void RecordDirectories::remove_slot(SlotIndex slot) {
  slots_.erase(slot);
  slots_by_used_bytes_.erase(std::pair(0U, slot));
  --slot_count_;
  update_spare_space();
}

void RecordDirectories::restore_directory(Segment& segment) {
  const DirectoryLocation location = segment.directory;
  if (location.max_record_count == 0) return;
  const std::scoped_lock lock(mutex_);
  const auto slot = slots_.find(location.slot);
  const uint32_t byte_count = count_directory_bytes(std::min(location.max_record_count, slot_bytes_));
  require_state(slot != slots_.end() && uint64_t{location.offset} + byte_count <= slot_bytes_ &&
                    location.record_count <= location.max_record_count &&
                    slot->second.segments.emplace(location.offset, &segment).second,
                "the directory of segment {} lies outside the directory slots", segment.id);
  add_used_bytes(location.slot, byte_count);
  ++directory_count_;
}

}  // namespace memtide
