#include "admin/state_file.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/json_parser.h"
#include "admin/reports.h"
#include "base/log.h"
#include "base/system/file.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr uint64_t kMaxFileBytes = 256 * kMiB;

// Converting a large floating-point number to an integer would be undefined.
bool has_float(const json& value) {
  return value.is_structured() ? std::ranges::any_of(value, has_float) : value.is_number_float();
}

}  // namespace

Result<> StateFile::parse_document(std::string_view text, const Reader& read) const {
  const Result<json> parsed = parse_json(text);
  if (!parsed) return make_error("it is malformed: {}", parsed.error());
  const json& document = *parsed;
  if (has_float(document)) return make_error("it is malformed: a number is not an integer");
  try {
    if (const int file_version = document.at("version"); file_version != version)
      return make_error("it has version {}, and this program reads version {}", file_version, version);
    if (const std::string file_node = document.at("node"); file_node != node)
      return make_error(R"(it belongs to server "{}")", file_node);
    read(document);
    return {};
  } catch (const json::exception& error) {
    return make_error("it is malformed: {}", error.what());
  }
}

void StateFile::load_document(const Reader& read) const {
  std::error_code ignored;
  if (!std::filesystem::exists(path, ignored)) return;
  const Result<> loaded = read_file(path, kMaxFileBytes).and_then([&](const std::string& text) {
    return parse_document(text, read);
  });
  if (loaded) return;
  std::string kept_path = path.string() + ".rejected";
  for (int number = 2; std::filesystem::exists(kept_path, ignored); ++number) {
    kept_path = fmt::format("{}.rejected.{}", path.string(), number);
  }
  std::filesystem::rename(path, kept_path, ignored);
  log_event(LogLevel::kError, "state_file_rejected", "path={:?} error={:?} kept_as={:?}", path.string(),
            loaded.error(), kept_path);
}

std::string StateFile::format_document(json document) const {
  document["version"] = version;
  document["node"] = node;
  return serialize_json(document) + '\n';
}

Result<> StateFile::save_document(json document) const {
  return replace_file(path, format_document(std::move(document)));
}

}  // namespace memtide
