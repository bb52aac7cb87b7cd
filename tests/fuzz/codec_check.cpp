#include "tests/fuzz/codec_check.h"

#include <cstdlib>
#include <map>
#include <string>

#include "cache/command/commands.h"
#include "protocol/codec.h"

namespace memtide {
namespace {

constexpr UnixSeconds kNow = 1'800'000'000;
constexpr uint32_t kMaxValueBytes = 300;

// The commands' real semantics over a map.
class ModelCache {
 public:
  OperationResult execute_operation(const Operation& operation) {
    if (operation.opcode == Opcode::kNone) return {.status = Status::kOk};
    if (operation.key.empty() || operation.key.size() > kMaxKeyBytes ||
        operation.value.size() > kMaxValueBytes) {
      std::abort();
    }
    const std::string key(operation.key);
    const auto found = entries_.find(key);
    const bool is_found = found != entries_.end();
    OperationResult result{.item = is_found ? found->second.item : Item{}};
    Decision decision{result};
    decide_action(operation, is_found, kNow, kMaxValueBytes, number_, decision);
    if (decision.action == Decision::Action::kRemove) entries_.erase(key);
    if (decision.action == Decision::Action::kWrite) {
      Item& item = result.item;
      Entry& entry = entries_[key];
      entry.value = std::string(item.value).append(decision.value_suffix.bytes);
      item.key = entries_.find(key)->first;
      item.value = entry.value;
      item.cas = decision.needs_new_cas ? ++last_cas_ : item.cas;
      entry.item = item;
    }
    return result;
  }

  bool is_empty() const { return entries_.empty(); }

 private:
  struct Entry {
    Item item;
    std::string value;
  };

  std::map<std::string, Entry> entries_;
  NumberBuffer number_{};
  uint64_t last_cas_ = 0;
};

std::string serve_stream(std::string_view stream, uint8_t mode, size_t chunk_bytes, size_t batch_size) {
  static RequestBatch batch;
  const bool is_protected = mode >= 0xe0;
  DecoderState state{.max_value_bytes = kMaxValueBytes,
                     .requires_authentication = is_protected,
                     .offers_authentication = is_protected,
                     .permissions = {.may_write = mode < 0xc0}};
  ModelCache cache;
  std::string replies;
  std::vector<char> input;
  std::string upload;  // The value of an incomplete request, which leaves the input as in a session.
  for (size_t offset = 0; offset < stream.size() && !state.is_closed; offset += chunk_bytes) {
    input.insert(input.end(), stream.begin() + offset,
                 stream.begin() + std::min(offset + chunk_bytes, stream.size()));
    input.shrink_to_fit();  // Exact sizes, here and for `output`, let ASan see every overrun.
    size_t moved_bytes = 0;
    do {
      batch.clear();
      const size_t consumed_bytes = decode_requests(state, {input.data(), input.size()}, batch, batch_size);
      const bool ends_upload = !upload.empty() && batch.size() > 0;
      if (ends_upload) batch.get_operations().front().value = upload;
      for (size_t index = 0; index < batch.size(); ++index) {
        const Request& request = batch.get_requests()[index];
        const Operation& operation = batch.get_operations()[index];
        if (is_protected && operation.opcode != Opcode::kNone) std::abort();
        ReplyBuffer output;
        if (request.type == RequestType::kStatistics) {
          encode_statistics(request, StatisticsOutcome::kListed, {{{std::string(request.text), "1"}}},
                            output);
        } else {
          encode_reply(request, operation, cache.execute_operation(operation), kNow, output);
        }
        output.visit_parts([&](std::string_view part) { replies += part; });
      }
      input.erase(input.begin(), input.begin() + consumed_bytes);
      if (ends_upload) upload.clear();
      moved_bytes = state.value_bytes == 0 ? 0
                                           : std::min<size_t>(state.value_bytes - state.streamed_bytes,
                                                              input.size() - state.value_offset);
      if (moved_bytes > 0) {
        const auto value = input.begin() + state.value_offset;
        upload.append(value, value + moved_bytes);
        input.erase(value, value + moved_bytes);
        state.streamed_bytes += moved_bytes;
      }
    } while (batch.size() == batch_size || moved_bytes > 0);
  }
  if (!state.permissions.may_write && (!cache.is_empty() || !upload.empty())) std::abort();
  return replies;
}

}  // namespace

void check_codec(std::string_view prefix, const uint8_t* data, size_t size) {
  if (size == 0) return;
  const std::string stream = std::string(prefix).append(data + 1, data + size);
  if (serve_stream(stream, data[0], stream.size(), RequestBatch::kCapacity) !=
      serve_stream(stream, data[0], 1 + (data[0] % 32), 1 + (data[0] % 3))) {
    std::abort();
  }
}

}  // namespace memtide
