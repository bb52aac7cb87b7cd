#include "cache/cleaner/survivor_reader.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// A shorter gap between survivors costs less than a further extent.
constexpr uint32_t kMaxGapBytes = 128;

}  // namespace

bool SurvivorReader::start_reads(const JobContext& context, std::span<const Survivor> survivors) {
  while (positions_.size() < survivors.size()) {
    const size_t first_index = positions_.size();
    std::vector<SegmentExtent> extents;
    uint32_t byte_count = 0;
    for (const Survivor& survivor : survivors.subspan(first_index)) {
      const DirectoryRecord& record = survivor.record;
      SegmentExtent* last = extents.empty() ? nullptr : &extents.back();
      const uint32_t gap_bytes = last != nullptr && last->segment.sequence == survivor.source.sequence
                                     ? record.offset - last->offset - last->byte_count
                                     : UINT32_MAX;
      const uint32_t added_bytes = record.stored_bytes + (gap_bytes <= kMaxGapBytes ? gap_bytes : 0);
      if (byte_count + added_bytes > context.store.get_geometry().page_bytes) break;
      if (gap_bytes > kMaxGapBytes) last = &extents.emplace_back(survivor.source, record.offset, 0);
      last->byte_count += added_bytes;
      byte_count += added_bytes;
      positions_.push_back({static_cast<uint32_t>(reads_.size()), byte_count - record.stored_bytes});
    }
    const std::optional<ReadId> id = context.remote_tier.try_start_read(extents, context.now);
    if (!id) {
      positions_.resize(first_index);
      break;
    }
    reads_.push_back({*id});
  }
  pending_count_ = reads_.size();
  return pending_count_ > 0;
}

bool SurvivorReader::take_transfers(FinishedTransfers& transfers) {
  pending_count_ -= std::erase_if(transfers.reads, [&](const FinishedRead& finished) {
    const auto read = std::ranges::find(reads_, finished.id, &FinishedRead::id);
    if (read != reads_.end()) read->bytes = finished.bytes;
    return read != reads_.end();
  });
  return pending_count_ == 0;
}

char* SurvivorReader::get_bytes(size_t index) const {
  if (index >= positions_.size()) return nullptr;
  const TransferBuffer& buffer = reads_[positions_[index].read_index].bytes;
  return buffer != nullptr ? buffer.get() + positions_[index].offset : nullptr;
}

}  // namespace memtide
