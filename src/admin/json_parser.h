// Parses JSON that another process sent.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "base/result.h"

namespace memtide {

// Refuses deep nesting, since nlohmann::json copies, compares and serializes recursively.
Result<nlohmann::json> parse_json(std::string_view text);

}  // namespace memtide
