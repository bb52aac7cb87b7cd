#include "admin/json_parser.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace memtide {
namespace {

using nlohmann::json;

constexpr int kMaxDepth = 32;

bool exceeds_depth(const json& value, int max_depth) {
  const auto exceeds_remaining_depth = [&](const json& child) { return exceeds_depth(child, max_depth - 1); };
  return value.is_structured() && (max_depth == 0 || std::ranges::any_of(value, exceeds_remaining_depth));
}

}  // namespace

// The parser's callback could check the depth, but it makes parsing an array of objects quadratic.
Result<json> parse_json(std::string_view text) {
  json document = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (document.is_discarded()) return make_error("the document is not valid JSON");
  if (exceeds_depth(document, kMaxDepth))
    return make_error("the document is nested more than {} levels deep", kMaxDepth);
  return document;
}

}  // namespace memtide
