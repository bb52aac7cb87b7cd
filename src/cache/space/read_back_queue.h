// Reads whole remote segments for the cleaner, and verifies them. Only the maintenance thread uses it, except
// for get_count.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <optional>

#include "cache/remote/remote_tier.h"

namespace memtide {

// The verified records of a remote segment.
struct SegmentImage {
  SegmentHandle handle;
  std::unique_ptr<char[]> bytes;
  uint32_t byte_count = 0;  // Less than the segment's if a record is damaged.
  bool evicts = false;      // As passed to start_read_back.
};

class ReadBackQueue {
 public:
  ReadBackQueue(Log& log, RemoteTier& tier, const RecordSealer& sealer)
      : log_(log), tier_(tier), sealer_(sealer) {}

  // In flight, waiting for the cleaner, or being cleaned.
  uint32_t get_count() const { return count_; }

  // Claims and reads a segment. Returns false if that cannot start now. A failed read ends the claim.
  bool start_read_back(Segment& segment, bool evicts, TimePoint now) {
    const SegmentExtent extent{make_handle(segment), 0, segment.get_used_bytes()};
    const std::optional<ReadId> id = tier_.try_start_read({&extent, 1}, now);
    if (!id) return false;
    requests_[*id] = {.handle = extent.segment, .evicts = evicts};
    segment.maintenance.is_claimed = true;
    ++count_;
    return true;
  }

  void add_read(FinishedRead read) { reads_.push_back(std::move(read)); }

  // The caller then calls finish_read_back.
  std::optional<SegmentImage> take_image() {
    for (; !reads_.empty(); finish_read_back()) {
      const FinishedRead read = std::move(reads_.front());
      reads_.pop_front();
      SegmentImage image = std::move(requests_.extract(read.id).mapped());
      Segment* segment = log_.find_stored_segment(image.handle);
      if (segment == nullptr) continue;
      if (read.bytes) {
        const uint32_t byte_count = segment->get_used_bytes();
        image.bytes = std::make_unique_for_overwrite<char[]>(byte_count);
        image.byte_count = sealer_.decrypt_image(
            *log_.get_sealing_key(*segment), segment->sequence, {read.bytes.get(), byte_count},
            {kRecordHeaderBytes, Record::decode_size}, image.bytes.get());
        if (image.byte_count == byte_count ||
            ++segment->maintenance.damaged_read_count >= kMaxDamagedReadCount) {
          return image;
        }
      }
      segment->maintenance.is_claimed = false;
    }
    return std::nullopt;
  }
  void finish_read_back() { --count_; }

 private:
  // The damage of a segment that fails verification this often is at the lender, and not on the way.
  static constexpr uint8_t kMaxDamagedReadCount = 3;

  Log& log_;
  RemoteTier& tier_;
  const RecordSealer& sealer_;
  std::map<ReadId, SegmentImage> requests_;
  std::deque<FinishedRead> reads_;
  std::atomic<uint32_t> count_{0};
};

}  // namespace memtide
