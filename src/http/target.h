// The path and the query of a request target, with percent-encoding removed.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/result.h"

namespace memtide {

struct HttpTarget {
  std::string path;
  std::map<std::string, std::string> parameters;
};

Result<HttpTarget> parse_target(std::string_view text);
std::string to_string(const HttpTarget& target);

}  // namespace memtide
