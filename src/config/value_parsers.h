// Parsers of single values for TableReader.
#pragma once

#include <absl/strings/numbers.h>

#include <bit>
#include <string>
#include <type_traits>

#include "base/result.h"
#include "base/types.h"
#include "base/units.h"

namespace memtide {

template <typename T>
Result<T> parse_number(const std::string& text) {
  T number{};
  if constexpr (std::is_integral_v<T>) {
    if (!absl::SimpleAtoi(text, &number))
      return make_error(R"(expected a positive integer, but found "{}")", text);
  } else if (!absl::SimpleAtod(text, &number)) {
    return make_error(R"(expected a number, such as 1.5, but found "{}")", text);
  }
  return number;
}

// Returns a parser like `parse` that accepts only values from `min_text` to `max_text`.
template <typename Parser>
auto restrict_range(Parser parse, const std::string& min_text, const std::string& max_text) {
  return [=](const std::string& text) -> decltype(parse(text)) {
    auto value = parse(text);
    if (!value || (*value >= *parse(min_text) && *value <= *parse(max_text))) return value;
    return make_error("{} is out of range: expected {} to {}", text, min_text, max_text);
  };
}

inline Result<uint32_t> parse_page_size(const std::string& text) {
  return parse_size(text).and_then([&](uint64_t bytes) -> Result<uint32_t> {
    if (std::has_single_bit(bytes) && bytes >= kMinPageBytes && bytes <= kMaxPageBytes)
      return static_cast<uint32_t>(bytes);
    return make_error("{} is not a power of two from {} to {}", text, format_size(kMinPageBytes),
                      format_size(kMaxPageBytes));
  });
}

}  // namespace memtide
