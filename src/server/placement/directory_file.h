// A server's copy of the shard directory.
//
// Version 1 of NAME.directory.json has these fields:
// - `version` and `node`, as in the state file.
// - `locations` and `ports`: each ShardLocation and PortAssignment, with the names of its members. Bytes are
//   in base64.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "server/placement/directory_entries.h"

namespace memtide {

std::string format_directory(const DirectoryEntries& entries, const std::string& node);
Result<DirectoryEntries> parse_directory(std::string_view text, const std::string& node);
// Returns nothing for a file that is missing, malformed or of another server, as StateFile::load_document.
std::optional<DirectoryEntries> load_directory(const std::filesystem::path& path, const std::string& node);

// Also for the placement file. Decoding throws nlohmann::json::exception.
nlohmann::json encode_location(const ShardLocation& location);
ShardLocation decode_location(const nlohmann::json& record);
std::string decode_bytes(const nlohmann::json& base64_text);

}  // namespace memtide
