#include "cache/remote/remote_items.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// The requests behind a wait count as answered after this time, also on a connection that is never idle. With
// a longer one, separate short outages would add up until a mutation invalidated its key.
constexpr Duration kMaxBacklogTime = std::chrono::milliseconds(50);

}  // namespace

void RemoteItems::discard_reads() {
  if (has_pending_reads()) {
    *transfer_ = {nullptr, true, std::move(reads_), std::move(page_reads_), std::move(record_buffer_)};
    round_start_time_.reset();
  }
  transfer_.reset();
  // Frees the storage too, since an idle connection keeps its RemoteItems.
  reads_ = std::vector<Read>();
  page_reads_ = std::vector<PageRead>();
  record_buffer_.reset();
  total_bytes_ = 0;
  search_start_ = 0;
}

void RemoteItems::start_round(const Chain* kept_chain, TimePoint now) {
  const size_t kept_count = reads_.size() - page_reads_.size();
  std::vector<Read> reads = std::move(reads_);
  discard_reads();
  for (size_t index = 0; index < reads.size(); ++index) {
    Read& read = reads[index];
    if (kept_chain == nullptr || read.chain != kept_chain || read.outcome != Outcome::kVerified) continue;
    if (index >= kept_count) round_count_ = 0;
    total_bytes_ += read.byte_count;
    reads_.push_back(std::move(read));
  }
  ++round_count_;
  round_start_time_ = now;
}

void RemoteItems::add_read(const Log& log, const Segment& segment, uint32_t offset, uint32_t byte_count) {
  const RemoteLocation location = log.choose_remote_location(segment, round_start_time_.value(), 1);
  reads_.push_back({.sequence = segment.sequence,
                    .offset = offset,
                    .byte_count = byte_count,
                    .segment = &segment,
                    .copy_version = location.copy_version,
                    .copy_index = location.copy_index});
  page_reads_.push_back({.lender = location.lender,
                         .page = location.page,
                         .generation = location.generation,
                         .offset = location.offset + offset,
                         .length = byte_count,
                         .is_required = is_required_ || location.lender->is_upgrading(*round_start_time_),
                         .max_wait = kMaxOutageWait - wait_time_,
                         .alternative = location.alternative});
  total_bytes_ += byte_count;
}

void RemoteItems::add_record_read(const Log& log, const Segment& segment, uint32_t offset) {
  if (const std::optional<DirectoryRecord> record = log.get_directories().find_record(segment, offset))
    add_read(log, segment, offset, record->stored_bytes);
}

void RemoteItems::add_chunk_read(const Log& log, const Segment& segment, Chain& chain, const Chunk& chunk) {
  add_read(log, segment, chunk.offset, kChunkHeaderBytes + chunk.value_bytes + kSealTagBytes);
  reads_.back().chain = &chain;
  reads_.back().key = log.get_sealing_key(segment);
}

void RemoteItems::start_reads(PageReader& reader, std::function<void()> on_complete) {
  const std::span reads = std::span(reads_).last(page_reads_.size());
  size_t record_bytes = 0;
  for (const Read& read : reads) record_bytes += read.chain ? 0 : read.byte_count;
  record_buffer_ = std::make_unique_for_overwrite<char[]>(record_bytes);
  char* next_record = record_buffer_.get();
  for (size_t index = 0; index < reads.size(); ++index) {
    Read& read = reads[index];
    if (read.chain) read.buffer = std::make_unique_for_overwrite<char[]>(read.byte_count);
    read.bytes = read.chain ? read.buffer.get() : std::exchange(next_record, next_record + read.byte_count);
    page_reads_[index].destination = read.bytes;
  }
  transfer_ = std::make_shared<Transfer>(Transfer{std::move(on_complete)});
  reader.start_reads(page_reads_, [transfer = transfer_] {
    transfer->is_pending = false;
    if (const auto callback = std::exchange(transfer->on_complete, nullptr)) callback();
  });
}

void RemoteItems::adopt_round(RemoteItems& other, TimePoint now) {
  start_round(nullptr, now);
  reads_.swap(other.reads_);
  page_reads_.swap(other.page_reads_);
  record_buffer_.swap(other.record_buffer_);
  transfer_.swap(other.transfer_);
  std::swap(total_bytes_, other.total_bytes_);
}

std::optional<size_t> RemoteItems::find_read(absl::FunctionRef<bool(const Read&)> predicate) {
  for (size_t step = 0; step < reads_.size(); ++step) {
    if (predicate(reads_[search_start_])) return search_start_;
    search_start_ = search_start_ + 1 < reads_.size() ? search_start_ + 1 : 0;
  }
  return std::nullopt;
}

RemoteItems::Outcome RemoteItems::open_read(const RecordSealer& sealer, const SealingKey& key, size_t index) {
  Read& read = reads_[index];
  if (read.outcome) return *read.outcome;
  const PageRead& page_read = page_reads_[index - (reads_.size() - page_reads_.size())];
  if (page_read.has_succeeded &&
      sealer.decrypt_record(key, read.sequence, read.offset, {read.bytes, read.byte_count},
                            {kRecordHeaderBytes, Record::decode_size}, read.bytes)) {
    return read.outcome.emplace(Outcome::kVerified);
  }
  // The segment has moved, and its earlier slot may have been reused or returned.
  if (read.segment->copy_version != read.copy_version) return read.outcome.emplace(Outcome::kNotRequested);
  if (!page_read.has_succeeded && !page_read.was_fenced) return read.outcome.emplace(Outcome::kFailed);
  const uint32_t copy_index = (read.copy_index + page_read.switch_count) % kMaxRemoteCopyCount;
  if (read.segment->report_unreadable_copy({copy_index, read.offset}, read.copy_version))
    return read.outcome.emplace(page_read.has_succeeded ? Outcome::kDamagedCopy : Outcome::kNotRequested);
  return read.outcome.emplace(page_read.has_succeeded ? Outcome::kDamaged : Outcome::kFenced);
}

RemoteItems::Outcome RemoteItems::find_record(const Log& log, const RecordSealer& sealer,
                                              const Segment& segment, uint32_t offset, Record& record) {
  const uint64_t sequence = segment.sequence;
  const auto index =
      find_read([&](const Read& read) { return read.sequence == sequence && read.offset == offset; });
  if (!index) return Outcome::kNotRequested;
  const Outcome outcome = open_read(sealer, *log.get_sealing_key(segment), *index);
  if (outcome == Outcome::kVerified) record = Record(reads_[*index].bytes);
  return outcome;
}

void RemoteItems::process_round(const RecordSealer& sealer, TimePoint now) {
  const std::optional<TimePoint> start_time = std::exchange(round_start_time_, std::nullopt);
  if (start_time && std::ranges::any_of(page_reads_, &PageRead::was_delayed)) {
    // The round's duration includes the pauses of this process, and a read's wait_time is rounded up.
    wait_time_ +=
        std::min(now - *start_time, std::ranges::max(page_reads_, {}, &PageRead::wait_time).wait_time);
    wait_end_time_ = now;
  }
  if (now - wait_end_time_ > kMaxBacklogTime) renew_wait();
  if (!start_time) return;
  for (size_t index = 0; index < reads_.size(); ++index) {
    if (reads_[index].chain) open_read(sealer, *reads_[index].key, index);
  }
}

RemoteItems::Outcome RemoteItems::find_chunk(const Chain& chain, const Chunk& chunk) {
  // A chunk is only ever split, so one that has moved is still within what was read.
  if (!find_value(chain, chunk.value_offset).empty()) return Outcome::kVerified;
  const auto index = find_read(
      [&](const Read& read) { return read.sequence == chunk.sequence && read.offset == chunk.offset; });
  return index ? reads_[*index].outcome.value_or(Outcome::kNotRequested) : Outcome::kNotRequested;
}

std::string_view RemoteItems::find_value(const Chain& chain, uint32_t value_offset) {
  const auto index = find_read([&](const Read& read) {
    if (read.chain != &chain || read.outcome != Outcome::kVerified) return false;
    const Record record(read.bytes);
    return value_offset - record.get_value_offset() < record.get_chunk_value().size();
  });
  if (!index) return {};
  const Record record(reads_[*index].bytes);
  return record.get_chunk_value().substr(value_offset - record.get_value_offset());
}

}  // namespace memtide
