// Frees leased slots without a local one: reads the survivors of several remote segments, sorts them by
// deadline, and uploads them as fewer segments. It fills its outputs, so its last source can keep some.
//
// It has its slots before it reads. A move commits after the upload, under the key's lock, and
// only if the index or the chain still refers to the source. Until then the sources serve all reads, so a
// failure at any point loses nothing.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "cache/cleaner/survivor_reader.h"

namespace memtide {

class RemoteCompactor final : public Job {
 public:
  // Takes survivors from `sources` in their order, until it has filled a segment for each of `tickets`.
  RemoteCompactor(std::span<Segment* const> sources, std::vector<std::unique_ptr<UploadTicket>> tickets);

  Progress run_step(const JobContext& context) override;
  bool take_transfers(FinishedTransfers& transfers) override;

 private:
  enum class Phase : uint8_t { kStart, kRead, kUpload };

  // A record, or a part of a chunk, in an output.
  struct Piece {
    uint32_t survivor_index = 0;
    uint32_t output_index = 0;
    uint32_t stored_bytes = 0;
    uint32_t offset = 0;
    bool is_written = false;
    CompressionSummary compression;
  };

  // Fills survivors_. Returns false if moving them would not concentrate the garbage.
  bool select_survivors(const JobContext& context);
  void pack_survivors(const Geometry& geometry);
  bool reserve_outputs(const JobContext& context);
  // Each takes the pieces of one survivor.
  void write_survivor(const JobContext& context, std::span<Piece> pieces);
  void commit_survivor(const JobContext& context, std::span<const Piece> pieces);
  void commit_record(const JobContext& context, Segment& source, const Piece& piece);
  void commit_chunk(const JobContext& context, Segment& source, std::span<const Piece> pieces);
  void account_move(const JobContext& context, Segment& source, std::span<const Piece> pieces) const;
  // Calls `visit` for a bounded number of survivors. Returns true after the last one.
  bool visit_survivors(absl::FunctionRef<void(std::span<Piece>)> visit);
  size_t find_source_index(const Survivor& survivor) const;
  Progress finish_job();

  std::vector<std::unique_ptr<UploadTicket>> tickets_;
  Phase phase_ = Phase::kStart;
  std::vector<Survivor> survivors_;       // By source and offset.
  std::vector<size_t> remaining_counts_;  // By source: its survivors that have not left it.
  SurvivorReader reader_;
  std::vector<Piece> pieces_;  // By output and offset.
  size_t next_piece_index_ = 0;
  std::vector<std::unique_ptr<RemoteOutput>> outputs_;
  size_t pending_upload_count_ = 0;
};

}  // namespace memtide
