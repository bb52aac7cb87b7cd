#include "cache/cleaner/remote_compactor.h"

#include <algorithm>
#include <mutex>
#include <numeric>
#include <utility>

#include "cache/cleaner/item_reviewer.h"

namespace memtide {
namespace {

constexpr uint32_t kChunkOverheadBytes = kChunkHeaderBytes + kSealTagBytes;
constexpr size_t kSurvivorsPerStep = 1024;
constexpr size_t kPrefetchDistance = 16;  // In pieces.
// An output is reviewed once this share of it is due.
constexpr double kDueSharePerOutput = 1.0 / 4;

}  // namespace

RemoteCompactor::RemoteCompactor(std::span<Segment* const> sources,
                                 std::vector<std::unique_ptr<UploadTicket>> tickets)
    : tickets_(std::move(tickets)), remaining_counts_(sources.size(), SIZE_MAX) {
  for (const Segment* source : sources) result_.sources.push_back({make_handle(*source)});
}

Job::Progress RemoteCompactor::run_step(const JobContext& context) {
  switch (phase_) {
    case Phase::kStart:
      if (!select_survivors(context)) {
        result_.sources.front().outcome = JobResult::Outcome::kNeedsLocalSlots;
        return finish_job();
      }
      if (survivors_.empty()) return finish_job();
      if (!reader_.start_reads(context, survivors_)) return Progress::kRefused;
      pack_survivors(context.store.get_geometry());
      if (!reserve_outputs(context)) {  // The directories have no space.
        result_.sources.front().outcome = JobResult::Outcome::kNeedsLocalSlots;
        return finish_job();
      }
      tickets_.clear();
      phase_ = Phase::kRead;
      return Progress::kAdvanced;
    case Phase::kRead:
      if (!visit_survivors([&](std::span<Piece> pieces) { write_survivor(context, pieces); }))
        return Progress::kAdvanced;
      reader_ = {};
      pending_upload_count_ = outputs_.size();
      for (auto& output : outputs_) context.remote_tier.start_upload(std::move(output), context.now);
      outputs_.clear();
      phase_ = Phase::kUpload;
      return Progress::kAdvanced;
    case Phase::kUpload:
      return visit_survivors([&](std::span<Piece> pieces) { commit_survivor(context, pieces); })
                 ? finish_job()
                 : Progress::kAdvanced;
  }
  return Progress::kFinished;
}

bool RemoteCompactor::take_transfers(FinishedTransfers& transfers) {
  pending_upload_count_ -= std::erase_if(transfers.uploads, [&](const FinishedUpload& upload) {
    return std::ranges::count(result_.outputs, upload.segment.sequence, &SegmentHandle::sequence) > 0;
  });
  return reader_.take_transfers(transfers) && pending_upload_count_ == 0;
}

bool RemoteCompactor::select_survivors(const JobContext& context) {
  const Geometry& geometry = context.store.get_geometry();
  uint64_t byte_count = 0;
  // The most that packing wastes at the end of an output.
  uint32_t max_waste_bytes = geometry.min_chunk_bytes + kChunkOverheadBytes;
  const auto count_outputs = [&](uint64_t bytes, uint32_t waste_bytes) {
    return bytes <= geometry.segment_bytes
               ? 1
               : 1 + ((bytes - waste_bytes - 1) / (geometry.segment_bytes - waste_bytes));
  };
  size_t emptied_count = 0;
  for (size_t index = 0; index < result_.sources.size(); ++index) {
    Segment* source = context.store.get_log().find_live_segment(result_.sources[index].handle);
    if (source == nullptr) continue;
    const std::vector<Survivor> survivors = review_directory(context, {}, *source);
    if (!context.store.get_log().is_live(*source)) continue;
    remaining_counts_[index] = survivors.size();
    const size_t initial_count = survivors_.size();
    for (const Survivor& survivor : survivors) {
      const uint32_t stored_bytes = survivor.record.stored_bytes;
      const uint32_t waste_bytes = std::max(max_waste_bytes, survivor.record.is_chunk() ? 0 : stored_bytes);
      if (count_outputs(byte_count + stored_bytes, waste_bytes) > tickets_.size()) continue;
      byte_count += stored_bytes;
      max_waste_bytes = waste_bytes;
      survivors_.push_back(survivor);
    }
    if (survivors_.size() - initial_count < survivors.size()) break;
    ++emptied_count;
  }
  const uint64_t output_count = byte_count > 0 ? count_outputs(byte_count, max_waste_bytes) : 0;
  return emptied_count > output_count ||
         byte_count >= output_count * (geometry.segment_bytes - geometry.max_record_bytes - kSealTagBytes);
}

// A chunk is split if that fills the tail of an output.
void RemoteCompactor::pack_survivors(const Geometry& geometry) {
  std::vector<uint32_t> indexes(survivors_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](uint32_t index) { return survivors_[index].deadline; });
  uint32_t output_index = 0;
  uint32_t free_bytes = geometry.segment_bytes;
  for (const uint32_t index : indexes) {
    uint32_t stored_bytes = survivors_[index].record.stored_bytes;
    if (stored_bytes > free_bytes) {
      if (survivors_[index].record.is_chunk() &&
          free_bytes >= geometry.min_chunk_bytes + kChunkOverheadBytes) {
        pieces_.push_back({index, output_index, free_bytes});
        stored_bytes -= free_bytes - kChunkOverheadBytes;
      }
      ++output_index;
      free_bytes = geometry.segment_bytes;
    }
    pieces_.push_back({index, output_index, stored_bytes});
    free_bytes -= stored_bytes;
  }
}

bool RemoteCompactor::reserve_outputs(const JobContext& context) {
  for (auto piece = pieces_.begin(); piece != pieces_.end();) {
    std::vector<Survivor> contents;
    for (; piece != pieces_.end() && piece->output_index == outputs_.size(); ++piece)
      contents.push_back(survivors_[piece->survivor_index]);
    const EvictionEpoch deadline = std::clamp(find_deadline_quantile(contents, kDueSharePerOutput),
                                              context.time.cutoff, context.time.epoch);
    std::unique_ptr<RemoteOutput> output = context.remote_tier.try_reserve_output(
        std::move(tickets_.at(outputs_.size())), deadline, contents.size());
    if (output == nullptr) return false;
    result_.outputs.push_back(make_handle(output->get_segment()));
    outputs_.push_back(std::move(output));
  }
  return true;
}

bool RemoteCompactor::visit_survivors(absl::FunctionRef<void(std::span<Piece>)> visit) {
  for (size_t count = 0; count < kSurvivorsPerStep && next_piece_index_ < pieces_.size(); ++count) {
    const std::span rest = std::span(pieces_).subspan(next_piece_index_);
    const size_t piece_count = rest.size() > 1 && rest[0].survivor_index == rest[1].survivor_index ? 2 : 1;
    visit(rest.first(piece_count));
    next_piece_index_ += piece_count;
  }
  if (next_piece_index_ < pieces_.size()) return false;
  next_piece_index_ = 0;
  return true;
}

void RemoteCompactor::write_survivor(const JobContext& context, std::span<Piece> pieces) {
  const Survivor& survivor = survivors_[pieces.front().survivor_index];
  char* bytes = reader_.get_bytes(pieces.front().survivor_index);
  const Segment* source = context.store.get_log().find_live_segment(survivor.source);
  if (bytes == nullptr || source == nullptr) return;
  const std::optional<Record> record = context.remote_tier.decrypt_record(
      context.state.sealer, *source, survivor.record.offset, {bytes, survivor.record.stored_bytes});
  if (!record) {
    // The SegmentCleaner counts the failures, and gives up in the end.
    context.state.add_count(Counter::kChecksumFailures);
    result_.sources[find_source_index(survivor)].outcome = JobResult::Outcome::kNeedsLocalSlots;
    return;
  }
  if (record->is_compressed()) pieces.front().compression = summarize_frame(record->get_value());
  uint32_t value_offset = record->is_chunk() ? record->get_value_offset() : 0;
  for (Piece& piece : pieces) {
    const uint32_t value_bytes = piece.stored_bytes - kChunkOverheadBytes;
    // The second header overwrites bytes that have been encrypted.
    if (pieces.size() > 1)
      Record::encode_chunk(bytes, survivor.record.get_chain(), value_offset, value_bytes);
    piece.offset =
        outputs_[piece.output_index]->append_record(context.state.sealer, Record(bytes), survivor.record);
    piece.is_written = true;
    context.state.add_count(Counter::kDemotedBytes, piece.stored_bytes);
    if (pieces.size() == 1) break;
    bytes += value_bytes;
    value_offset += value_bytes;
  }
}

void RemoteCompactor::commit_survivor(const JobContext& context, std::span<const Piece> pieces) {
  if (const size_t index = next_piece_index_ + kPrefetchDistance; index < pieces_.size())
    context.store.get_index().prefetch_for_update(
        survivors_[pieces_[index].survivor_index].record.digest.hash);
  const Survivor& survivor = survivors_[pieces.front().survivor_index];
  // The source is checked after the outputs have their sequences: see Log::flush_segments.
  const Log& log = context.store.get_log();
  Segment* source = log.find_live_segment(survivor.source);
  const auto is_uploaded = [&](const Piece& piece) {
    return piece.is_written && log.find_live_segment(result_.outputs[piece.output_index]) != nullptr;
  };
  if (source == nullptr || !std::ranges::all_of(pieces, is_uploaded)) return;
  if (survivor.record.is_chunk()) {
    commit_chunk(context, *source, pieces);
  } else {
    commit_record(context, *source, pieces.front());
  }
}

void RemoteCompactor::commit_record(const JobContext& context, Segment& source, const Piece& piece) {
  ItemStore& store = context.store;
  const Survivor& survivor = survivors_[piece.survivor_index];
  const uint64_t hash = survivor.record.digest.hash;
  const std::scoped_lock lock(store.get_index().get_lock(hash));
  IndexSlot* slot =
      store.get_index().find_slot(hash, {.tagged_offset = survivor.record.offset, .segment = source.id});
  if (slot != nullptr) {
    if (!store.get_log().is_live(source)) return;
    Segment& output = store.get_log().get_segment(result_.outputs[piece.output_index].id);
    RecordDirectories& directories = store.get_log().get_directories();
    const DirectoryRecord current = directories.find_record(source, survivor.record.offset).value();
    if (current.stale_cas != 0) {
      directories.mark_stale(output, piece.offset, current.expiry, current.stale_cas);
    } else if (current.expiry != survivor.record.expiry) {
      directories.set_expiry(output, piece.offset, current.expiry);
    }
    if (piece.compression.is_compressed()) store.get_log().add_compressed_value(output, piece.compression);
    account_move(context, source, {&piece, 1});
    store.update_entry(
        *slot, hash,
        slot->load_entry().move_to(IndexEntry::make_for_record(output.id, piece.offset, piece.stored_bytes)));
  }
  --remaining_counts_[find_source_index(survivor)];
}

void RemoteCompactor::commit_chunk(const JobContext& context, Segment& source,
                                   std::span<const Piece> pieces) {
  ItemStore& store = context.store;
  const Survivor& survivor = survivors_[pieces.front().survivor_index];
  const ItemReviewer reviewer(context, {}, source);
  if (Chain* chain = reviewer.find_chain(survivor.record.get_chain())) {
    const std::scoped_lock lock(store.get_index().get_lock(chain->hash));
    if (!store.get_log().is_live(source)) return;
    if (uint32_t value_offset = survivor.record.get_value_offset();
        reviewer.holds_chunk(*chain, value_offset, survivor.record.offset)) {
      Chain::Chunks copies;
      for (const Piece& piece : pieces) {
        const SegmentHandle output = result_.outputs[piece.output_index];
        copies.push_back({output.sequence, output.id, piece.offset, value_offset,
                          piece.stored_bytes - kChunkOverheadBytes});
        value_offset += copies.back().value_bytes;
      }
      account_move(context, source, pieces);
      for (const Chunk& copy : copies) {
        if (chain->expiry != 0) store.get_log().get_segment(copy.segment).schedule_expiry_scan(chain->expiry);
      }
      store.replace_chunk(*chain, copies);
    }
  }
  --remaining_counts_[find_source_index(survivor)];
}

void RemoteCompactor::account_move(const JobContext& context, Segment& source,
                                   std::span<const Piece> pieces) const {
  for (const Piece& piece : pieces) {
    context.store.get_log().get_segment(result_.outputs[piece.output_index].id).dead_bytes -=
        piece.stored_bytes;
    context.state.live_bytes.add(piece.stored_bytes);
  }
  const DirectoryRecord& record = survivors_[pieces.front().survivor_index].record;
  context.store.get_log().get_directories().mark_dead(source, record.offset);
  ItemStore::account_garbage(source, record.stored_bytes, context.state);
}

size_t RemoteCompactor::find_source_index(const Survivor& survivor) const {
  const auto get_id = [](const JobResult::Source& source) { return source.handle.id; };
  return std::ranges::find(result_.sources, survivor.source.id, get_id) - result_.sources.begin();
}

Job::Progress RemoteCompactor::finish_job() {
  for (size_t index = 0; index < result_.sources.size(); ++index) {
    if (remaining_counts_[index] == 0) result_.sources[index].outcome = JobResult::Outcome::kEmptied;
  }
  return Progress::kFinished;
}

}  // namespace memtide
