// A JSON file that a server keeps across restarts. It names its server and the version of its format. All of
// its numbers are integers.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "base/result.h"

namespace memtide {

struct StateFile {
  // May throw nlohmann::json::exception.
  using Reader = std::function<void(const nlohmann::json&)>;

  // Passes the document in `text` to `read`. Fails if it is malformed, or of another version or server.
  Result<> parse_document(std::string_view text, const Reader& read) const;
  // Does nothing if the file is missing. A file that parse_document rejects is logged and renamed, so that
  // the server starts and save_document does not overwrite it. No earlier rejected file is replaced.
  void load_document(const Reader& read) const;
  std::string format_document(nlohmann::json document) const;
  Result<> save_document(nlohmann::json document) const;

  std::filesystem::path path;
  std::string node;
  int version = 0;
};

}  // namespace memtide
