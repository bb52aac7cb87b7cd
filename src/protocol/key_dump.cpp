#include "protocol/key_dump.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "protocol/text_syntax.h"

namespace memtide {
namespace {

constexpr std::string_view kMetadumpEnd = "END";
constexpr std::string_view kMgdumpEnd = "EN";
constexpr uint32_t kMaxClassId = 63;

bool is_unreserved_in_uri(char byte) {
  return absl::ascii_isalnum(byte) || std::string_view("-._~").find(byte) != std::string_view::npos;
}

}  // namespace

Request decode_crawler_command(std::string_view subcommand, std::string_view classes) {
  if ((subcommand != "metadump" && subcommand != "mgdump") || classes.empty())
    return {.text = kUnknownCommand};
  const std::string_view end_line = subcommand == "metadump" ? kMetadumpEnd : kMgdumpEnd;
  if (classes == "all" || classes == "hash") return {.type = RequestType::kDump, .text = end_line};
  bool has_items = false;
  for (const auto token : absl::StrSplit(absl::string_view(classes.data(), classes.size()), ',')) {
    uint32_t class_id = 0;
    if (!parse_number(std::string_view(token.data(), token.size()), class_id) || class_id == 0 ||
        class_id > kMaxClassId)
      return {.text = "BADCLASS invalid class id"};
    has_items |= class_id == 1;
  }
  return {.type = has_items ? RequestType::kDump : RequestType::kTextFixedReply, .text = end_line};
}

void encode_listed_item(const Request& request, const ListedItem& item, ReplyBuffer& output) {
  if (request.text == kMgdumpEnd) return append_line(output, "mg " + format_meta_key(item.key));
  constexpr size_t kMaxFieldBytes = 64 + (4 * kMaxNumberBytes);
  char* cursor = write_bytes(output.reserve_reply((3 * item.key.size()) + kMaxFieldBytes), "key=");
  for (const char byte : item.key) {
    if (is_unreserved_in_uri(byte)) {
      *cursor++ = byte;
    } else {
      cursor = fmt::format_to(cursor, "%{:02X}", static_cast<uint8_t>(byte));
    }
  }
  // As in memcached, the line has no carriage return.
  output.commit_reply(fmt::format_to(cursor, " exp={} la={} cas={} fetch={} cls=1 size={}\n",
                                     item.expiry == 0 ? -1 : int64_t{item.expiry}, item.access_time, item.cas,
                                     item.was_read ? "yes" : "no", item.byte_count));
}

std::string format_meta_key(std::string_view key) {
  if (key.find_first_of(std::string_view(" \r\n\0", 4)) == std::string_view::npos) return std::string(key);
  return absl::Base64Escape({key.data(), key.size()}) + " b";
}

}  // namespace memtide
