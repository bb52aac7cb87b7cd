// The configuration reader. A file that it accepts is written and read again without a change.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <cstdlib>

#include "config/config.h"

namespace memtide {
namespace {

void check_text(const std::string& text) {
  const Result<Config> config = parse_config(text, "fuzz.toml");
  if (config && parse_config(format_config(*config), "fuzz.toml") != config) std::abort();
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  // These keys would open arbitrary files.
  if (absl::StrContains(absl::AsciiStrToLower(text), "file")) return -1;
  memtide::check_text(text);
  memtide::check_text("[[tenant]]\nname = 'a'\nlisten = 'localhost:1'\nsize = '64M'\n" + text);
  return 0;
}
