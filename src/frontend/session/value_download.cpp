#include "frontend/session/value_download.h"

#include <algorithm>
#include <array>
#include <utility>

namespace memtide {
namespace {

using State = SessionCall::State;

constexpr size_t kMinPieceBytes = 16 * kKiB;
constexpr size_t kMaxBatchedValueBytes = 64 * kKiB;

}  // namespace

std::unique_ptr<ValueDownload> ValueDownload::start_chain(SessionCall& call, const Item& item) {
  std::optional<std::string> suffix = call.output.take_suffix();
  if (!suffix) return nullptr;
  auto download = std::make_unique<ValueDownload>();
  download->chain_ = item.chain;
  download->value_bytes_ = item.chain_bytes;
  download->suffix_ = std::move(*suffix);
  return download;
}

// The channel would otherwise copy the unsent part, and so keep up to 256 KiB for each slow reader.
std::unique_ptr<ValueDownload> ValueDownload::start_frame(SessionCall& call, const CacheAccess& access) {
  const auto& [stored, plain] = access.get_large_frame();
  if (plain.size() <= call.limits.output_bytes) return nullptr;
  const std::optional<std::string_view> suffix = call.output.find_suffix(plain);
  if (!suffix) return nullptr;
  auto download = std::make_unique<ValueDownload>();
  download->chain_ = stored.chain;
  download->value_bytes_ = plain.size();
  download->suffix_ = *suffix;
  download->frame_ = stored.bytes;
  download->is_compressed_ = true;
  download->offset_ = download->queued_bytes_ = download->get_total_bytes();
  return download;
}

std::unique_ptr<ValueDownload> ValueDownload::restore_state(const SavedDownload& saved, Cache& cache) {
  auto download = std::make_unique<ValueDownload>();
  if (saved.chain_id) download->chain_ = cache.reference_restored_chain(*saved.chain_id);
  if (saved.chain_id && !download->chain_) return nullptr;
  download->value_bytes_ = saved.value_bytes;
  download->suffix_ = saved.suffix;
  download->offset_ = saved.offset;
  download->frame_ = saved.frame;
  download->is_compressed_ = saved.is_compressed;
  return download;
}

SavedDownload ValueDownload::save_state() const {
  return {chain_ ? std::optional(chain_->id) : std::nullopt,
          value_bytes_,
          offset_,
          suffix_,
          frame_,
          is_compressed_};
}

void ValueDownload::send_referenced_values(SessionCall& call, std::unique_ptr<ValueDownload>& download) {
  const size_t repeatable_bytes = download ? std::exchange(download->queued_bytes_, 0) : 0;
  size_t dropped_bytes = 0;
  if (call.output.has_references() || repeatable_bytes >= kMinPieceBytes) {
    call.transferred_bytes += call.output.size();
    dropped_bytes = call.channel.send_replies(call.output, repeatable_bytes);
    call.has_unsent_replies = !call.channel.accepts_replies();
  }
  if (!download) return;
  download->offset_ -= dropped_bytes;
  // The part that needed the wait is no longer the next one.
  if (dropped_bytes > 0 && call.progress.state != State::kClosed) call.progress.state = State::kYielded;
  if (download->offset_ == download->get_total_bytes()) download.reset();
}

bool ValueDownload::queue_bytes(SessionCall& call, CacheAccess& access) {
  const auto queue_piece = [&](std::string_view bytes) {
    call.output.append_value(bytes);
    offset_ += bytes.size();
    queued_bytes_ += bytes.size();
  };
  // Each turn decompresses the whole value, so it sends as much as the socket takes.
  const size_t max_bytes =
      is_compressed_ ? value_bytes_ : std::max(call.get_remaining_bytes(), kMinPieceBytes);
  const size_t end_offset = std::min(value_bytes_, offset_ + max_bytes);
  while (offset_ < end_offset) {
    std::array<std::string_view, 16> pieces;
    const auto [status, count] = read_pieces(call, access, pieces);
    if (status != Status::kOk) {
      // A reply that has begun cannot become a miss.
      const State state = status == Status::kNotFound ? State::kClosed : State::kBlocked;
      call.progress.state = status == Status::kNeedsRemoteRead ? State::kAwaitsRemote : state;
      if (status == Status::kNotFound) call.context.get_counters().evicted_connections.add(1);
      return false;
    }
    for (const std::string_view piece : std::span(pieces).first(count))
      queue_piece(piece.substr(0, end_offset - offset_));
  }
  if (offset_ < value_bytes_) return false;
  queue_piece(std::string_view(suffix_).substr(offset_ - value_bytes_));
  return true;
}

bool ValueDownload::needs_own_send() const {
  return queued_bytes_ >= (is_compressed_ ? kMinPieceBytes : kMaxBatchedValueBytes);
}

ValuePieces ValueDownload::read_pieces(SessionCall& call, CacheAccess& access,
                                       std::span<std::string_view> pieces) const {
  if (!is_compressed_) return access.read_value(*chain_, offset_, pieces);
  call.progress.work_bytes += value_bytes_;
  const ValuePieces result = access.read_large_frame(
      {frame_, chain_.get(), chain_ ? chain_->value_bytes.load() : 0}, pieces.front());
  if (result.status == Status::kOk) pieces.front().remove_prefix(offset_);
  return result;
}

}  // namespace memtide
