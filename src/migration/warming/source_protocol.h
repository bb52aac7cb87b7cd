// The client's side of the memcached commands that warming sends to its source. No I/O. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/types.h"

namespace memtide {

inline constexpr std::string_view kSourceFlushRequest = "flush_all\r\n";
inline constexpr std::string_view kSourceStatisticsRequest = "stats\r\n";
// With `hash` in place of `all`, some memcached versions hold an item lock while they wait for the reader.
inline constexpr std::string_view kSourceDumpRequest = "lru_crawler metadump all\r\n";

// True for a key of the binary protocol that has a space or a control character.
bool needs_base64(std::string_view key);
// False for a key of the binary protocol that is too long for base64 in a meta command.
bool is_addressable_at_source(std::string_view key);
// These require an addressable key. The fetch is no access to the source's eviction order.
std::string format_source_fetch(std::string_view key);
std::string format_source_delete(std::string_view key);
// Lets the next client win the recache token of a stale item.
std::string format_source_token_release(std::string_view key);

inline constexpr size_t kValuePieceBytes = 64 * kKiB;

struct SourceReply {
  enum class Type : uint8_t {
    kValue,       // `text`, `client_flags`, `ttl_seconds`, and the CAS token in `number`.
    kValuePiece,  // Likewise, for kValuePieceBytes of a longer value. A kValue has the last bytes.
    kMiss,
    kSkipped,       // An item that is too large, stale, about to expire, or reserved for a refill.
    kWonToken,      // A skipped item, whose recache token the fetch has won.
    kConfirmation,  // Of a delete, a flush or a store.
    kExists,
    kRefusal,    // A CLIENT_ERROR, which `text` describes. The stream is still usable.
    kFailure,    // Likewise for another error line, or an item that is not stored.
    kStatistic,  // `text` is its name. `number` is 0 unless its value is a number.
    kListedKey,  // `text` is the key, and `number` the size of its item.
    kEnd,        // Of statistics or a dump.
    kError,      // `text` describes it. The stream is unusable from here on.
  };

  bool operator==(const SourceReply&) const = default;
  bool is_error() const { return type == Type::kError || type == Type::kRefusal || type == Type::kFailure; }

  Type type = Type::kError;
  std::string text;
  uint64_t number = 0;
  uint32_t client_flags = 0;
  std::optional<uint32_t> ttl_seconds;  // At least 1, if the item expires.
  uint32_t preceding_bytes = 0;         // These two count the bytes of the value that are not in `text`.
  uint32_t following_bytes = 0;
};

// The replies do not depend on how the stream is divided. It buffers at most one piece of a value.
class SourceReplyParser {
 public:
  // A value of more than `max_value_bytes` is skipped.
  explicit SourceReplyParser(uint64_t max_value_bytes) : max_value_bytes_(max_value_bytes) {}

  void set_max_value_bytes(uint64_t max_value_bytes) { max_value_bytes_ = max_value_bytes; }
  void append_bytes(std::string_view bytes);
  // Returns nothing if the next reply is incomplete.
  std::optional<SourceReply> take_reply();

 private:
  SourceReply take_piece();
  static SourceReply parse_line(std::string_view line);
  SourceReply parse_value_header(std::string_view line);

  uint64_t max_value_bytes_;
  std::string input_;
  size_t offset_ = 0;                       // Of the unparsed input.
  std::optional<SourceReply> value_reply_;  // Its data block is next.
  uint32_t missing_value_bytes_ = 0;
};

}  // namespace memtide
