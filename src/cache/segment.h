// A segment is a page or a block of records. The index addresses items by segment id, so a segment can move
// to another block or to a leased page without an index update.
//
// A segment goes from kFree to kLocal, perhaps to kRemote, and back in one of two ways:
//
//   cleaned, so that no entry refers to it -> grace period -> kFree
//   kDropped -> grace period -> index sweep -> grace period -> kFree
//
// An id is therefore never reused while an index entry or a reader refers to it. Each group of fields states
// which threads use it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <cstdint>

#include "base/clock.h"
#include "base/hash.h"
#include "base/mapped_region.h"
#include "cache/codec/record_sealer.h"
#include "cache/extent_allocator.h"
#include "cache/index_format.h"
#include "memory/page_io.h"

namespace memtide {

enum class SegmentState : uint8_t { kFree, kLocal, kRemote, kDropped };

// Clients write to probation. Items that are read move to main. Items that leave both are packed, with
// gaps for their tags, into overflow segments, which are uploaded to leased pages.
enum class Queue : uint8_t { kProbation, kMain, kOverflow };
inline constexpr size_t kQueueCount = 3;

using SegmentHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::normal_link>>;

struct alignas(kCacheLineBytes) Segment : SegmentHook {
  static constexpr uint32_t kExpirySampleCount = 8;

  // The estimated share of `used_bytes` that is overwritten, deleted or expired. Requires a sealed segment.
  double get_garbage_share(UnixSeconds now) const {
    const auto expired_count = std::ranges::count_if(
        expiry_samples, [now](UnixSeconds expiry) { return expiry != 0 && expiry <= now; });
    const double dead_share =
        std::min(1.0, static_cast<double>(dead_bytes) / std::max(1U, used_bytes.load()));
    return 1 - ((1 - dead_share) * (1 - (static_cast<double>(expired_count) / kExpirySampleCount)));
  }

  bool is_sealed() const { return write_offset > capacity_bytes; }
  bool is_claimed() const { return claimed_sequence == sequence; }
  void set_claimed(bool is_claimed) { claimed_sequence = is_claimed ? sequence.load() : 0; }

  // Identifies one record among all that the tenant ever wrote.
  uint64_t get_position(uint32_t offset) const { return (sequence * kMaxPageBytes) + offset; }

  // Overflow only. `stored_bytes` includes the tag.
  void record_size(IndexEntry entry, uint32_t stored_bytes) {
    size_bound_sum += IndexFormat::get_size_bound(entry);
    uint32_t& max_bytes = max_bytes_by_size_class[IndexFormat::get_size_class(entry)];
    max_bytes = std::max(max_bytes, stored_bytes);
  }
  // The bytes to read for the remote record of `entry`. The size class alone can be half as much again.
  uint32_t get_read_length(IndexEntry entry, uint32_t offset) const {
    return std::min(max_bytes_by_size_class[IndexFormat::get_size_class(entry)], used_bytes - offset);
  }

  // Read by workers. Constant while the segment is kLocal or kRemote, or as noted.
  SegmentId id = 0;
  std::atomic<Queue> queue{Queue::kProbation};
  std::atomic<SegmentState> state{SegmentState::kFree};
  std::atomic<uint64_t> sequence{0};    // The blocks of all earlier segments. Never repeats, unlike the id.
  std::atomic<uint32_t> used_bytes{0};  // Final one grace period after sealing.

  RemotePage remote_page;                         // Valid and constant while kRemote.
  std::shared_ptr<const SealingKey> sealing_key;  // Likewise.
  uint64_t size_bound_sum = 0;  // Overflow only: scales the size of an entry that is removed unread.
  std::array<uint32_t, kSizeClassCount> max_bytes_by_size_class{};  // Overflow only.

  // Written by workers.
  alignas(kCacheLineBytes) std::atomic<uint64_t> write_offset{0};  // Beyond the capacity once sealed.
  std::array<std::atomic<UnixSeconds>, kExpirySampleCount> expiry_samples{};  // At evenly spaced offsets.
  std::atomic<bool> has_large_record{false};  // One that does not fit in a block.
  // Constant until the segment is complete, and then used by the maintenance thread only.
  char* data = nullptr;  // Valid while kLocal.
  std::atomic<uint32_t> capacity_bytes{0};
  // Apart from write_offset: any worker adds to it, also while another appends.
  alignas(kCacheLineBytes) std::atomic<uint32_t> dead_bytes{0};

  // Guarded by the Log's mutex.
  Extent extent;  // Valid while kLocal.
  uint64_t seal_grace_period = 0;
  bool is_linked = false;  // Sealed, and in one of the Log's queues.

  // Used by the maintenance thread only: `sequence` while the segment is being transferred or cleaned.
  uint64_t claimed_sequence = 0;
};

inline bool is_unclaimed(const Segment& segment) { return !segment.is_claimed(); }

using SegmentList = boost::intrusive::list<Segment>;

// Maps ids to segments. Memory is committed only for ids that have been used. Lookups are thread-safe; one
// thread at a time adds segments.
class SegmentTable {
 public:
  explicit SegmentTable(uint32_t id_count)
      : id_count_(id_count),
        segments_(id_count * sizeof(Segment)),
        addresses_(id_count * sizeof(char*)),
        phases_(id_count) {}
  ~SegmentTable() { std::destroy_n(&get_segment(0), get_count()); }
  SegmentTable(const SegmentTable&) = delete;
  SegmentTable& operator=(const SegmentTable&) = delete;

  uint32_t get_id_count() const { return id_count_; }
  uint32_t get_count() const { return count_; }
  Segment& get_segment(SegmentId id) const { return reinterpret_cast<Segment*>(segments_.data())[id]; }

  // Null unless the segment is kLocal. A dense array, because every hit reads it.
  std::atomic_ref<char*> get_address(SegmentId id) const {
    return std::atomic_ref(reinterpret_cast<char**>(addresses_.data())[id]);
  }

  // Which third of its pass the segment is in, and so which access bit a read sets.
  std::atomic_ref<uint8_t> get_phase(SegmentId id) const {
    return std::atomic_ref(reinterpret_cast<uint8_t*>(phases_.data())[id]);
  }

  // Returns null if all ids are in use.
  Segment* add_segment() {
    if (count_ == id_count_) return nullptr;
    Segment* segment = std::construct_at(&get_segment(count_));
    segment->id = count_;
    ++count_;
    return segment;
  }

 private:
  const uint32_t id_count_;
  MappedRegion segments_;
  MappedRegion addresses_;
  MappedRegion phases_;
  std::atomic<uint32_t> count_{0};
};

// Identifies one use of a segment id, for work that can outlast it.
class SegmentHandle {
 public:
  explicit SegmentHandle(Segment& segment) : segment_(&segment), sequence_(segment.sequence) {}

  Segment& get_segment() const { return *segment_; }
  bool is_valid() const {
    const SegmentState state = segment_->state;
    return (state == SegmentState::kLocal || state == SegmentState::kRemote) &&
           segment_->sequence == sequence_;
  }

 private:
  Segment* segment_;
  uint64_t sequence_;
};

}  // namespace memtide
