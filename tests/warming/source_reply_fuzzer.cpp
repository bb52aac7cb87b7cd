// The replies of a warming source must not depend on how their stream is divided, and must respect the
// limits.
#include <cstdint>
#include <cstdlib>
#include <vector>

#include "cache/command/operation.h"
#include "migration/warming/source_protocol.h"

namespace memtide {
namespace {

constexpr size_t kMaxValueBytes = 16;

std::vector<SourceReply> parse_replies(std::string_view stream, size_t chunk_bytes) {
  using Type = SourceReply::Type;
  SourceReplyParser parser(kMaxValueBytes);
  std::vector<SourceReply> replies;
  for (size_t offset = 0; offset < stream.size(); offset += chunk_bytes) {
    parser.append_bytes(stream.substr(offset, chunk_bytes));
    while (std::optional<SourceReply> next = parser.take_reply()) {
      const SourceReply& reply = replies.emplace_back(std::move(*next));
      if (reply.type == Type::kError) return replies;
      if (reply.type == Type::kValue && (reply.text.size() > kMaxValueBytes || reply.ttl_seconds == 0U))
        std::abort();
      if (reply.type == Type::kListedKey && (reply.text.empty() || reply.text.size() > kMaxKeyBytes))
        std::abort();
    }
  }
  return replies;
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const std::string_view stream(reinterpret_cast<const char*>(data) + 1, size - 1);
  if (memtide::parse_replies(stream, size) != memtide::parse_replies(stream, 1 + data[0])) std::abort();
  return 0;
}
