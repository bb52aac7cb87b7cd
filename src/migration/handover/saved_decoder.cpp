#include "migration/handover/saved_decoder.h"

#include <mutex>
#include <set>

namespace memtide {
namespace {

// A decoder refers to static error messages, and those of the previous program may differ from this one's.
const char* intern_message(const std::string& message) {
  static std::mutex mutex;
  static std::set<std::string> messages;
  const std::scoped_lock lock(mutex);
  return messages.insert(message).first->c_str();
}

}  // namespace

SavedDecoder save_decoder(const DecoderState& decoder) {
  const DecoderState::KeyList& list = decoder.key_list;
  SavedDecoder saved{.is_closed = decoder.is_closed,
                     .max_value_bytes = decoder.max_value_bytes,
                     .streamed_bytes = decoder.streamed_bytes,
                     .value_offset = decoder.value_offset,
                     .discard_bytes = decoder.discard_bytes,
                     .key_list = {.remaining_bytes = list.remaining_bytes,
                                  .trailing_bytes = list.trailing_bytes,
                                  .returns_cas = list.type == RequestType::kTextGetWithCas,
                                  .is_long = list.is_long,
                                  .new_expiry = list.new_expiry,
                                  .error = list.error != nullptr ? list.error : ""}};
  if (decoder.protocol != WireProtocol::kUnknown) saved.is_binary = decoder.protocol == WireProtocol::kBinary;
  if (const std::optional<Request>& reply = decoder.deferred_reply) {
    saved.refusal = {std::string(reply->text), reply->is_quiet, reply->binary_opcode, reply->binary_status,
                     reply->binary_opaque};
  }
  return saved;
}

DecoderState restore_decoder(const SavedDecoder& saved) {
  const SavedKeyList& list = saved.key_list;
  DecoderState decoder{
      .max_value_bytes = saved.max_value_bytes,
      .streamed_bytes = saved.streamed_bytes,
      .is_closed = saved.is_closed,
      .value_offset = saved.value_offset,
      .discard_bytes = saved.discard_bytes,
      .key_list = {.remaining_bytes = list.remaining_bytes,
                   .trailing_bytes = list.trailing_bytes,
                   .type = list.returns_cas ? RequestType::kTextGetWithCas : RequestType::kTextGet,
                   .is_long = list.is_long,
                   .new_expiry = list.new_expiry,
                   .error = list.error.empty() ? nullptr : intern_message(list.error)}};
  if (saved.is_binary) decoder.protocol = *saved.is_binary ? WireProtocol::kBinary : WireProtocol::kText;
  if (const std::optional<SavedRefusal>& refusal = saved.refusal) {
    const bool is_binary = decoder.protocol == WireProtocol::kBinary;
    decoder.deferred_reply = {
        .type = is_binary ? RequestType::kBinaryFixedReply : RequestType::kTextFixedReply,
        .is_quiet = refusal->is_quiet,
        .is_binary = is_binary,
        .binary_opcode = refusal->binary_opcode,
        .binary_status = refusal->binary_status,
        .binary_opaque = refusal->binary_opaque,
        .text = intern_message(refusal->text)};
  }
  return decoder;
}

}  // namespace memtide
