// The part of Session that moves chained values between the channel and the log.
#include <algorithm>
#include <array>
#include <utility>

#include "frontend/session/session.h"

namespace memtide {
namespace {

// Each piece of a partial value costs a chunk's metadata, so shorter ones wait in the input.
constexpr size_t kMinValuePieceBytes = 16 * kKiB;
constexpr size_t kMinDownloadPieceBytes = 16 * kKiB;
// A shorter value shares its send with the next replies, and so is copied if the socket does not take it.
constexpr size_t kMaxBatchedValueBytes = 64 * kKiB;

}  // namespace

bool Session::should_stream_value(const Limits& limits) const {
  if (decoder_.value_bytes < PartialValue::kMinValueBytes) return false;
  if (has_partial_value()) return decoder_.streamed_bytes < decoder_.value_bytes;
  return decoder_.value_bytes >
         std::min<size_t>(context_->tenant.cache->get_max_record_bytes(), limits.input_bytes);
}

void Session::continue_partial_value(Call& call) {
  call.progress.streamed_value_bytes = decoder_.value_bytes;
  const size_t missing_bytes = decoder_.value_bytes - decoder_.streamed_bytes;
  std::string_view buffered = call.input.get_bytes().substr(decoder_.value_offset, missing_bytes);
  const size_t buffered_bytes = buffered.size();
  const size_t byte_count = buffered_bytes + channel_.count_readable_bytes(std::min(
                                                 missing_bytes - buffered_bytes, call.limits.work_bytes));
  if (byte_count < std::min({missing_bytes, kMinValuePieceBytes, call.limits.input_bytes})) {
    call.progress.state = State::kNeedsInput;
    return;
  }
  if (!has_partial_value()) partial_value_ = PartialValue(decoder_.value_bytes);
  Operation& operation = context_->batch.get_staged_operation();
  CacheAccess access = access_cache(call);
  access.prepare_operations({&operation, 1});
  const std::optional<size_t> appended_bytes =
      access.append_value(partial_value_, operation, byte_count, [&](std::span<char> destination) {
        const size_t copied_bytes = buffered.copy(destination.data(), destination.size());
        buffered.remove_prefix(copied_bytes);
        destination = destination.subspan(copied_bytes);
        return destination.empty() || channel_.receive_bytes(destination) == destination.size();
      });
  if (!appended_bytes) {
    call.progress.state = State::kClosed;
    return;
  }
  call.input.erase(decoder_.value_offset, buffered_bytes - buffered.size());
  sequencer_.restart_scan();
  call.transferred_bytes += *appended_bytes;
  decoder_.streamed_bytes += *appended_bytes;
  if (!has_partial_value()) partial_value_ = {};
  if (*appended_bytes < byte_count) {
    call.progress.state = State::kBlocked;
  } else if (byte_count < missing_bytes) {
    call.progress.state = State::kNeedsInput;
  }
}

void Session::attach_partial_value(Operation& operation) {
  OperationOptions& options = context_->batch.add_options();
  if (operation.options != nullptr) options = *operation.options;
  options.streamed_value = partial_value_.get_value();
  operation.options = &options;
}

// The channel would otherwise copy the unsent part, and so keep up to 256 KiB for each slow reader.
void Session::start_compressed_download(Call& call, const CacheAccess& access) {
  const auto& [stored, plain] = access.get_large_frame();
  if (plain.size() <= call.limits.output_bytes) return;
  const std::optional<std::string_view> suffix = call.output.find_suffix(plain);
  if (!suffix) return;
  download_ = {.chain = stored.chain,
               .value_bytes = static_cast<uint32_t>(plain.size()),
               .suffix = std::string(*suffix),
               .frame = std::string(stored.bytes),
               .is_compressed = true};
  download_->offset = download_->queued_bytes = download_->get_total_bytes();
}

ValuePieces Session::read_download(Call& call, CacheAccess& access, std::span<std::string_view> pieces) {
  const Download& download = *download_;
  if (!download.is_compressed) return access.read_value(*download.chain, download.offset, pieces);
  call.progress.work_bytes += download.value_bytes;
  const ValuePieces result = access.read_large_frame(
      {download.frame, download.chain.get(), download.chain ? download.chain->value_bytes.load() : 0},
      pieces.front());
  if (result.status == Status::kOk) pieces.front().remove_prefix(download.offset);
  return result;
}

bool Session::queue_download(Call& call, CacheAccess& access) {
  Download& download = *download_;
  const auto queue_bytes = [&](std::string_view bytes) {
    call.output.append_value(bytes);
    download.offset += bytes.size();
    download.queued_bytes += bytes.size();
  };
  // Each turn decompresses the whole value, so it sends as much as the socket takes.
  const size_t max_bytes = download.is_compressed
                               ? download.value_bytes
                               : std::max(call.get_remaining_bytes(), kMinDownloadPieceBytes);
  const size_t end_offset = std::min<size_t>(download.value_bytes, download.offset + max_bytes);
  while (download.offset < end_offset) {
    std::array<std::string_view, 16> pieces;
    const auto [status, count] = read_download(call, access, pieces);
    if (status != Status::kOk) {
      // A reply that has begun cannot become a miss.
      const State state = status == Status::kNotFound ? State::kClosed : State::kBlocked;
      call.progress.state = status == Status::kNeedsRemoteRead ? State::kAwaitsRemote : state;
      if (status == Status::kNotFound) context_->get_counters().evicted_connections.add(1);
      return false;
    }
    for (const std::string_view piece : std::span(pieces).first(count)) {
      queue_bytes(piece.substr(0, end_offset - download.offset));
    }
  }
  if (download.offset < download.value_bytes) return false;
  queue_bytes(std::string_view(download.suffix).substr(download.offset - download.value_bytes));
  if (download.queued_bytes < (download.is_compressed ? kMinDownloadPieceBytes : kMaxBatchedValueBytes))
    return true;
  send_referenced_values(call);
  return !download_;
}

void Session::send_referenced_values(Call& call) {
  const size_t repeatable_bytes = download_ ? std::exchange(download_->queued_bytes, 0) : 0;
  size_t dropped_bytes = 0;
  if (call.output.has_references() || repeatable_bytes >= kMinDownloadPieceBytes) {
    call.transferred_bytes += call.output.size();
    dropped_bytes = channel_.send_replies(call.output, repeatable_bytes);
    call.has_unsent_replies = channel_.has_unsent_replies();
  }
  if (!download_) return;
  download_->offset -= dropped_bytes;
  // The part that needed the wait is no longer the next one.
  if (dropped_bytes > 0 && call.progress.state != State::kClosed) call.progress.state = State::kYielded;
  if (download_->offset == download_->get_total_bytes()) download_.reset();
}

void Session::start_value_read(Call& call, CacheAccess& access) {
  const Download& download = *download_;
  const size_t byte_count = download.is_compressed
                                ? download.chain->value_bytes.load()
                                : std::min(download.value_bytes - download.offset, get_round_bytes(call));
  if (!reserve_remote_round(call, byte_count)) return;
  // The limit counts the chunks' headers too, and a frame needs all its chunks in one round.
  access.start_value_read(*download.chain, download.is_compressed ? 0 : download.offset,
                          download.is_compressed ? SIZE_MAX : byte_count, context_->page_reader,
                          on_remote_complete_);
  call.progress.work_bytes += get_remote_bytes();
}

}  // namespace memtide
