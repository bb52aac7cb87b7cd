#include "frontend/session/value_upload.h"

#include <algorithm>

namespace memtide {
namespace {

// Each piece costs a chunk's metadata, so shorter ones wait in the input.
constexpr size_t kMinPieceBytes = 16 * kKiB;

}  // namespace

bool ValueUpload::is_needed(const SessionCall& call, const DecoderState& decoder) {
  if (decoder.value_bytes < PartialValue::kMinValueBytes) return false;
  if (decoder.streamed_bytes > 0) return decoder.streamed_bytes < decoder.value_bytes;
  return decoder.value_bytes >
         std::min<size_t>(call.context.tenant.cache->get_max_record_bytes(), call.limits.input_bytes);
}

void ValueUpload::receive_bytes(SessionCall& call, DecoderState& decoder, AccessState& state) {
  using State = SessionCall::State;
  call.progress.streamed_value_bytes = decoder.value_bytes;
  const size_t missing_bytes = decoder.value_bytes - decoder.streamed_bytes;
  std::string_view buffered = call.input.get_bytes().substr(decoder.value_offset, missing_bytes);
  const size_t buffered_bytes = buffered.size();
  const size_t byte_count = buffered_bytes + call.channel.count_readable_bytes(std::min(
                                                 missing_bytes - buffered_bytes, call.limits.work_bytes));
  if (byte_count < std::min({missing_bytes, kMinPieceBytes, call.limits.input_bytes})) {
    call.progress.state = State::kNeedsInput;
    return;
  }
  if (decoder.streamed_bytes == 0) value_ = PartialValue(decoder.value_bytes);
  Operation& operation = call.context.batch.get_staged_operation();
  CacheAccess access = call.access_cache(state);
  access.prepare_operations({&operation, 1});
  const std::optional<size_t> appended_bytes =
      access.append_value(value_, operation, byte_count, [&](std::span<char> destination) {
        const size_t copied_bytes = buffered.copy(destination.data(), destination.size());
        buffered.remove_prefix(copied_bytes);
        destination = destination.subspan(copied_bytes);
        return destination.empty() || call.channel.receive_bytes(destination) == destination.size();
      });
  if (!appended_bytes) {
    call.progress.state = State::kClosed;
    return;
  }
  call.input.erase(decoder.value_offset, buffered_bytes - buffered.size());
  call.transferred_bytes += *appended_bytes;
  decoder.streamed_bytes += *appended_bytes;
  if (decoder.streamed_bytes == 0) reset();
  if (*appended_bytes < byte_count) {
    call.progress.state = State::kBlocked;
  } else if (byte_count < missing_bytes) {
    call.progress.state = State::kNeedsInput;
  }
}

void ValueUpload::attach_value(RequestBatch& batch, Operation& operation) const {
  OperationOptions& options = batch.add_options();
  if (operation.options != nullptr) options = *operation.options;
  options.streamed_value = value_.get_value();
  operation.options = &options;
}

}  // namespace memtide
