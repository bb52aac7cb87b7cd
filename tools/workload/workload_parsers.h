// Parsers of the single values in a workload file, for TableReader.
#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "config/value_parsers.h"

namespace memtide::bench {

inline auto make_count_parser(const std::string& min_text, const std::string& max_text) {
  return restrict_range(parse_number<uint32_t>, min_text, max_text);
}

inline auto make_real_parser(const std::string& min_text, const std::string& max_text) {
  return restrict_range(parse_number<double>, min_text, max_text);
}

inline auto make_size_parser(uint32_t min_bytes, uint32_t max_bytes) {
  return restrict_range(parse_size, fmt::format("{}B", min_bytes), fmt::format("{}B", max_bytes));
}

inline Result<std::string> parse_text(const std::string& text) { return text; }

inline Result<std::string> parse_identifier(const std::string& text) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '_' || character == '-';
  };
  if (!text.empty() && text.size() <= 64 && std::ranges::all_of(text, is_allowed)) return text;
  return make_error(R"("{}" is not 1 to 64 letters, digits, "-" and "_")", text);
}

// Returns the name as TableReader normalizes keys, since phase names are also keys.
inline Result<std::string> parse_phase_name(const std::string& text) {
  return parse_identifier(text).map([](std::string name) {
    std::ranges::replace(name, '-', '_');
    return absl::AsciiStrToLower(name);
  });
}

// Returns a parser that maps each of `names` to its index, as a T.
template <typename T>
auto make_choice_parser(const std::vector<std::string_view>& names) {
  return [names](const std::string& text) -> Result<T> {
    const auto match = std::ranges::find(names, absl::AsciiStrToLower(text));
    if (match != names.end()) return static_cast<T>(match - names.begin());
    return make_error(R"(invalid value "{}": expected one of: {})", text, fmt::join(names, ", "));
  };
}

// Accepts "3" and "3-7".
inline Result<std::pair<uint32_t, uint32_t>> parse_server_range(const std::string& text,
                                                                uint32_t server_count) {
  const std::vector<std::string> bounds = absl::StrSplit(text, '-');
  const auto first = parse_number<uint32_t>(bounds.front());
  const auto last = parse_number<uint32_t>(bounds.back());
  if (bounds.size() <= 2 && first && last && *first <= *last && *last < server_count) {
    return std::pair(*first, *last);
  }
  return make_error(R"("{}" is not a server index or a range within "0-{}")", text, server_count - 1);
}

}  // namespace memtide::bench
