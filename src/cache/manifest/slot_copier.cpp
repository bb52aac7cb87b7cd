#include "cache/manifest/slot_copier.h"

#include <absl/base/dynamic_annotations.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "base/hash.h"
#include "base/random.h"
#include "cache/store/item_store.h"
#include "serialization/parallel_tasks.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

// A write changes one bucket of 64 bytes, and resends its block. The hashes take 1/64 of the index.
constexpr uint32_t kBlockBytes = 512;

struct SlotChanges {
  struct Extent {
    void visit_state(auto& visit) { visit(offset, bytes); }

    uint32_t offset = 0;  // In the page.
    std::string_view bytes;
  };

  void visit_state(auto& visit) { visit(page_position, extents); }

  uint32_t page_position = 0;
  std::vector<Extent> extents;
};

// Workers write what the copier reads, and can even have reused the slot. A later round corrects that.
class UnsynchronizedReads {
 public:
  UnsynchronizedReads() { ABSL_ANNOTATE_IGNORE_READS_BEGIN(); }
  ~UnsynchronizedReads() { ABSL_ANNOTATE_IGNORE_READS_END(); }
  UnsynchronizedReads(const UnsynchronizedReads&) = delete;
  UnsynchronizedReads& operator=(const UnsynchronizedReads&) = delete;
};

// Copies the blocks that differ from `hashes` to the same offsets in `copy`, and returns them. The new hashes
// are those of the copies, since `bytes` can change between two reads.
std::vector<SlotChanges::Extent> copy_changed_blocks(std::string_view bytes, uint64_t seed,
                                                     std::vector<uint64_t>& hashes, char* copy) {
  const size_t known_count = hashes.size();
  hashes.resize((bytes.size() + kBlockBytes - 1) / kBlockBytes);
  std::vector<SlotChanges::Extent> extents;
  for (uint32_t index = 0, offset = 0; index < hashes.size(); ++index, offset += kBlockBytes) {
    const std::string_view block = bytes.substr(offset, kBlockBytes);
    if (index < known_count && hash_bytes(block, seed) == hashes[index]) continue;
    block.copy(copy + offset, block.size());
    hashes[index] = hash_bytes({copy + offset, block.size()}, seed);
    if (extents.empty() || extents.back().offset + extents.back().bytes.size() != offset)
      extents.push_back({.offset = offset});
    SlotChanges::Extent& extent = extents.back();
    extent.bytes = {copy + extent.offset, extent.bytes.size() + block.size()};
  }
  return extents;
}

}  // namespace

SlotCopier::SlotCopier(const Cache& cache)
    : log_(cache.store_->get_log()), geometry_(cache.store_->get_geometry()), hash_seed_(generate_secret()) {
  log_.set_append_only(true);
}

SlotCopier::~SlotCopier() { log_.set_append_only(false); }

size_t SlotCopier::start_round() {
  LocalSlots slots = log_.list_local_slots();
  assign_positions(slots.pages);
  sent_slots_.resize(size_t{get_image_page_count()} * geometry_.slots_per_page);
  round_ = std::move(slots.used_slots);
  std::erase_if(round_, [&](const UsedSlot& used) {
    return used.version.sequence != 0 && used.version == sent_slots_[get_image_slot(used.slot)].version;
  });
  // The slots that keep changing go last, so that their copies are the most recent.
  std::ranges::stable_partition(round_, [](const UsedSlot& used) { return used.version.sequence != 0; });
  return round_.size();
}

// The search for changed blocks reads the whole index, so it needs all CPUs.
SlotCopier::LastRound SlotCopier::start_last_round(size_t max_bytes) {
  std::vector<std::optional<std::string>> changes(start_round());
  std::atomic<size_t> byte_count = 0;
  run_state_tasks(changes.size(), [&](size_t index) {
    if (round_[index].version.sequence == 0 && byte_count < max_bytes)
      byte_count += changes[index].emplace(encode_changes(index)).size();
  });
  LastRound round;
  for (size_t index = 0; std::optional<std::string> & encoded : changes) {
    encoded ? round.changes.push_back(std::move(*encoded)) : round.remaining_indexes.push_back(index);
    ++index;
  }
  return round;
}

void SlotCopier::assign_positions(std::span<const PageIndex> pages) {
  absl::erase_if(positions_, [&](const auto& entry) {
    const bool is_released = !std::ranges::binary_search(pages, entry.first);
    if (is_released) free_positions_.push_back(entry.second);
    return is_released;
  });
  for (const PageIndex page : pages) {
    if (positions_.contains(page)) continue;
    if (free_positions_.empty()) free_positions_.push_back(positions_.size());
    positions_[page] = free_positions_.back();
    free_positions_.pop_back();
  }
}

SlotIndex SlotCopier::get_image_slot(SlotIndex slot) const {
  return (positions_.at(geometry_.get_page(slot)) * geometry_.slots_per_page) +
         (slot % geometry_.slots_per_page);
}

std::string SlotCopier::encode_changes(size_t index) {
  const UsedSlot& used = round_[index];
  const SlotIndex image_slot = get_image_slot(used.slot);
  SentSlot& sent = sent_slots_[image_slot];
  const std::string_view bytes(log_.get_slot_address(used.slot), used.byte_count);
  const bool is_complete = used.version.sequence != 0;
  const UnsynchronizedReads reads;
  SlotChanges changes{.page_position = geometry_.get_page(image_slot), .extents = {{.bytes = bytes}}};
  std::unique_ptr<char[]> copy;  // NOLINT(modernize-avoid-c-arrays)
  if (!is_complete || !sent.block_hashes.empty()) {
    copy = std::make_unique_for_overwrite<char[]>(bytes.size());  // NOLINT(modernize-avoid-c-arrays)
    changes.extents = copy_changed_blocks(bytes, hash_seed_, sent.block_hashes, copy.get());
  }
  sent.version = used.version;
  if (is_complete) sent.block_hashes = std::vector<uint64_t>();
  for (SlotChanges::Extent& extent : changes.extents) extent.offset += geometry_.get_page_offset(image_slot);
  return changes.extents.empty() ? "" : encode_state(changes);
}

Result<> SlotCopier::apply_changes(std::string_view changes, const PageArena& arena,
                                   std::span<const PageIndex> image_pages) {
  return catch_state_error([&] {
    SlotChanges decoded;
    read_state(changes, decoded);
    for (const auto& [offset, bytes] : decoded.extents) {
      require_state(
          decoded.page_position < image_pages.size() && offset + bytes.size() <= arena.get_page_bytes(),
          "{} bytes at offset {} of page {} lie outside the tenant's {} pages", bytes.size(), offset,
          decoded.page_position, image_pages.size());
      bytes.copy(arena.get_page(image_pages[decoded.page_position]) + offset, bytes.size());
    }
  });
}

}  // namespace memtide
