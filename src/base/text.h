// Makes text from users and peers safe for a terminal or a log line.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace memtide {

// Replaces each ASCII control character with \xNN, and each of U+0080 to U+009F with \u00NN.
inline std::string escape_control_characters(std::string_view text) {
  std::string result;
  for (const char character : text) {
    const auto byte = static_cast<unsigned char>(character);
    if (byte < 0x20 || byte == 0x7f) {
      result += fmt::format("\\x{:02x}", byte);
    } else if (byte >= 0x80 && byte < 0xa0 && result.ends_with('\xc2')) {
      result.pop_back();
      result += fmt::format("\\u{:04x}", byte);
    } else {
      result += character;
    }
  }
  return result;
}

}  // namespace memtide
