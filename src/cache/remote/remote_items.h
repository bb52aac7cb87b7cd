// The remote records that one connection has read for its current batch. A record is found by its log
// position, so a result is used only while the index still refers to that very record. A chunk is found by
// its chain and its offset in the value, whose bytes never change. Only verified bytes are returned. Not
// thread-safe. Neither it nor its reads may outlive the cache.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "cache/log/chain.h"
#include "cache/log/log.h"
#include "cache/log/record.h"
#include "memory/page_io.h"

namespace memtide {

class RemoteItems {
 public:
  // After kDamagedCopy, the segment's other copy has yet to be read.
  enum class Outcome : uint8_t { kNotRequested, kDamagedCopy, kFailed, kFenced, kDamaged, kVerified };

  RemoteItems() = default;
  ~RemoteItems() { discard_reads(); }
  RemoteItems(const RemoteItems&) = delete;
  RemoteItems& operator=(const RemoteItems&) = delete;

  // Called at the end of each batch, and cheap if the batch read nothing.
  void clear() {
    round_count_ = 0;
    if (!reads_.empty() || transfer_) discard_reads();
  }

  // While this is true, the results must not be used. Discarding them cancels the round's callback.
  bool has_pending_reads() const { return transfer_ && transfer_->is_pending; }
  // Starts a round that is the only one of `other`, whether or not that has completed.
  void adopt_round(RemoteItems& other, TimePoint now);

  size_t get_byte_count() const {
    return total_bytes_ + (reads_.capacity() * (sizeof(Read) + sizeof(PageRead)));
  }

  // The requests that a client has sent share kMaxOutageWait, so that none waits longer behind the others.
  // Call renew_wait when all of them have been answered.
  bool has_waited() const { return wait_time_ > Duration::zero(); }
  Duration get_wait_time() const { return wait_time_; }
  void renew_wait() { wait_time_ = {}; }

  // The remaining methods are for the cache.

  bool can_wait() const { return wait_time_ < kMaxOutageWait; }

  // Starts the next round trip. It discards the earlier results, except the verified chunks of `kept_chain`.
  void start_round(const Chain* kept_chain, TimePoint now);
  // The round trips since an operation last completed, or gained a chunk.
  uint32_t get_round_count() const { return round_count_; }
  void reset_round_count() { round_count_ = 0; }

  bool has_kept_chunks() const { return reads_.size() > page_reads_.size(); }
  size_t get_round_bytes() const { return total_bytes_; }
  void reserve_reads(size_t count) {
    reads_.reserve(reads_.size() + count);
    page_reads_.reserve(count);
  }
  // Each requires a remote segment, and a read section that lasts until the reads have started.
  void add_record_read(const Log& log, const Segment& segment, uint32_t offset);
  void add_chunk_read(const Log& log, const Segment& segment, Chain& chain, const Chunk& chunk);
  // Sets PageRead::is_required of the reads that are added from now on.
  void set_required(bool is_required) { is_required_ = is_required; }
  // Starts the reads of this round.
  void start_reads(PageReader& reader, std::function<void()> on_complete);

  // Sets `record` with kVerified.
  Outcome find_record(const Log& log, const RecordSealer& sealer, const Segment& segment, uint32_t offset,
                      Record& record);
  // Accounts for the last round's wait, and verifies its chunks. The next two methods require it.
  void finish_round(const RecordSealer& sealer, TimePoint now) {
    if (round_start_time_ || has_waited()) process_round(sealer, now);
  }
  Outcome find_chunk(const Chain& chain, const Chunk& chunk);
  // The verified bytes of `chain` from `value_offset` to the end of a chunk. Empty if there are none.
  std::string_view find_value(const Chain& chain, uint32_t value_offset);

 private:
  struct Read {
    uint64_t sequence = 0;
    uint32_t offset = 0;
    uint32_t byte_count = 0;
    const Segment* segment = nullptr;
    uint32_t copy_version = 0;
    uint8_t copy_index = 0;          // Of the copy that was asked first.
    std::optional<Outcome> outcome;  // Once it has been opened, in place.
    char* bytes = nullptr;
    // For a chunk, which can outlast its round and its segment.
    ChainReference chain;
    std::shared_ptr<const SealingKey> key;
    std::unique_ptr<char[]> buffer;
  };

  // Shared with the reader's callback. It inherits the buffers of a round that is discarded in flight.
  struct Transfer {
    std::function<void()> on_complete;
    bool is_pending = true;
    std::vector<Read> reads;
    std::vector<PageRead> page_reads;
    std::unique_ptr<char[]> record_buffer;
  };

  void add_read(const Log& log, const Segment& segment, uint32_t offset, uint32_t byte_count);
  // Returns the index of the first read that `predicate` accepts, searching from the previous result.
  std::optional<size_t> find_read(absl::FunctionRef<bool(const Read&)> predicate);
  Outcome open_read(const RecordSealer& sealer, const SealingKey& key, size_t index);
  void process_round(const RecordSealer& sealer, TimePoint now);
  void discard_reads();

  std::vector<Read> reads_;  // The kept ones, and then those of page_reads_.
  std::vector<PageRead> page_reads_;
  std::unique_ptr<char[]> record_buffer_;
  std::shared_ptr<Transfer> transfer_;
  size_t total_bytes_ = 0;
  size_t search_start_ = 0;  // Operations look up their records in the order of the reads.
  uint32_t round_count_ = 0;
  bool is_required_ = false;
  std::optional<TimePoint> round_start_time_;  // Until finish_round.
  Duration wait_time_{};
  TimePoint wait_end_time_;
};

}  // namespace memtide
