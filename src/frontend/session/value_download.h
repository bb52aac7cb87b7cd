// The rest of a reply whose value is a chain, or is decompressed again for each part. It moves from the log
// to the socket as fast as that takes it. Not thread-safe.
#pragma once

#include <memory>
#include <span>
#include <string>

#include "frontend/session/remote_reads.h"
#include "migration/handover/saved_endpoint.h"

namespace memtide {

class ValueDownload {
 public:
  // These two return null unless the output's last reply needs a download: because it lacks the value of
  // `item`, or because it has a LargeFrame that may not be copied.
  static std::unique_ptr<ValueDownload> start_chain(SessionCall& call, const Item& item);
  static std::unique_ptr<ValueDownload> start_frame(SessionCall& call, const CacheAccess& access);
  // Returns null if `cache` lacks the value.
  static std::unique_ptr<ValueDownload> restore_state(const SavedDownload& saved, Cache& cache);
  // Must precede the end of a CacheAccess, and its remote reads. Resets `download`, which may be null, once
  // the channel has all of it.
  static void send_referenced_values(SessionCall& call, std::unique_ptr<ValueDownload>& download);

  // Adds as much to the output as the call may. Returns true if that is the rest.
  bool queue_bytes(SessionCall& call, CacheAccess& access);
  // A shorter value shares its send with the next replies, and so is copied if the socket does not take it.
  bool needs_own_send() const;
  // After queue_bytes has set State::kAwaitsRemote.
  void start_round(SessionCall& call, CacheAccess& access, RemoteReads& reads) const {
    reads.start_value_round(call, access, *chain_, offset_, is_compressed_);
  }
  bool has_chain() const { return static_cast<bool>(chain_); }
  size_t get_frame_bytes() const { return frame_.size(); }
  SavedDownload save_state() const;

 private:
  size_t get_total_bytes() const { return value_bytes_ + suffix_.size(); }
  ValuePieces read_pieces(SessionCall& call, CacheAccess& access, std::span<std::string_view> pieces) const;

  ChainReference chain_;
  size_t value_bytes_ = 0;
  std::string suffix_;       // Follows the value.
  size_t offset_ = 0;        // In the value and the suffix, of the first byte that the output lacks.
  size_t queued_bytes_ = 0;  // At the end of the output.
  std::string frame_;        // The stored bytes of a compressed value that has no chain.
  bool is_compressed_ = false;
};

}  // namespace memtide
