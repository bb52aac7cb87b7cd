// The command `lru_crawler`, which lists a tenant's keys, and the forms in which it names a key.
#pragma once

#include <string>
#include <string_view>

#include "protocol/reply_buffer.h"
#include "protocol/request.h"

namespace memtide {

// The request for `lru_crawler SUBCOMMAND CLASSES`. All items are in class 1.
Request decode_crawler_command(std::string_view subcommand, std::string_view classes);

// For a request of RequestType::kDump. encode_reply appends the end of the dump.
void encode_listed_item(const Request& request, const ListedItem& item, ReplyBuffer& output);

// The key of a meta command: `key` itself if a command line can hold it, and otherwise its base64 and " b".
std::string format_meta_key(std::string_view key);

}  // namespace memtide
