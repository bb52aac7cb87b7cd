#include "server/placement/directory_file.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "admin/reports.h"
#include "admin/state_file.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr int kVersion = 1;

json encode_assignment(const PortAssignment& assignment) {
  return {{"node", assignment.node},
          {"port", assignment.port},
          {"revision", assignment.revision},
          {"machine_address", assignment.machine_address},
          {"tenant", assignment.id.tenant},
          {"shard", assignment.id.shard},
          {"is_default_shard", assignment.is_default_shard},
          {"is_released", assignment.is_released}};
}

PortAssignment decode_assignment(const json& record) {
  PortAssignment assignment;
  record.at("node").get_to(assignment.node);
  record.at("port").get_to(assignment.port);
  record.at("revision").get_to(assignment.revision);
  record.at("machine_address").get_to(assignment.machine_address);
  record.at("tenant").get_to(assignment.id.tenant);
  record.at("shard").get_to(assignment.id.shard);
  record.at("is_default_shard").get_to(assignment.is_default_shard);
  record.at("is_released").get_to(assignment.is_released);
  return assignment;
}

DirectoryEntries decode_entries(const json& document) {
  DirectoryEntries entries;
  for (const json& record : document.at("locations")) entries.locations.push_back(decode_location(record));
  for (const json& record : document.at("ports")) entries.ports.push_back(decode_assignment(record));
  return entries;
}

}  // namespace

std::string format_directory(const DirectoryEntries& entries, const std::string& node) {
  json document{
      {"version", kVersion}, {"node", node}, {"locations", json::array()}, {"ports", json::array()}};
  for (const ShardLocation& location : entries.locations)
    document["locations"].push_back(encode_location(location));
  for (const PortAssignment& assignment : entries.ports)
    document["ports"].push_back(encode_assignment(assignment));
  return serialize_json(document) + '\n';
}

Result<DirectoryEntries> parse_directory(std::string_view text, const std::string& node) {
  DirectoryEntries entries;
  return StateFile{.node = node, .version = kVersion}
      .parse_document(text, [&](const json& document) { entries = decode_entries(document); })
      .map([&] { return std::move(entries); });
}

std::optional<DirectoryEntries> load_directory(const std::filesystem::path& path, const std::string& node) {
  std::optional<DirectoryEntries> entries;
  StateFile{path, node, kVersion}.load_document(
      [&](const json& document) { entries = decode_entries(document); });
  return entries;
}

json encode_location(const ShardLocation& location) {
  json record{{"tenant", location.id.tenant},
              {"shard", location.id.shard},
              {"move_count", location.move_count},
              {"address_revision", location.address_revision},
              {"node", location.node},
              {"peer_address", location.peer_address},
              {"signature", absl::Base64Escape(location.signature)},
              {"move_id", location.move_id},
              {"is_removed", location.is_removed}};
  if (const std::optional<PendingMove>& move = location.pending_move) {
    record["pending_move"] = {{"id", move->id},
                              {"node", move->node},
                              {"peer_address", move->peer_address},
                              {"signature", absl::Base64Escape(move->signature)}};
  }
  return record;
}

ShardLocation decode_location(const json& record) {
  ShardLocation location;
  record.at("tenant").get_to(location.id.tenant);
  record.at("shard").get_to(location.id.shard);
  record.at("move_count").get_to(location.move_count);
  record.at("address_revision").get_to(location.address_revision);
  record.at("node").get_to(location.node);
  record.at("peer_address").get_to(location.peer_address);
  location.signature = decode_bytes(record.at("signature"));
  location.move_id = record.value("move_id", MoveId{0});
  location.is_removed = record.value("is_removed", false);
  if (const auto move = record.find("pending_move"); move != record.end()) {
    PendingMove& pending = location.pending_move.emplace();
    move->at("id").get_to(pending.id);
    move->at("node").get_to(pending.node);
    move->at("peer_address").get_to(pending.peer_address);
    pending.signature = decode_bytes(move->at("signature"));
  }
  return location;
}

std::string decode_bytes(const json& base64_text) {
  std::string bytes;
  if (!absl::Base64Unescape(base64_text.get<std::string>(), &bytes))
    throw json::other_error::create(0, "a string is not in base64", &base64_text);
  return bytes;
}

}  // namespace memtide
