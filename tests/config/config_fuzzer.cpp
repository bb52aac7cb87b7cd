// The readers of configuration and password files. An accepted configuration survives a round trip.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <cstdlib>

#include "config/config.h"
#include "config/secrets.h"

namespace memtide {
namespace {

void check_credentials(const std::string& text) {
  for (const Credential& credential :
       parse_credentials(text, "passwords").value_or(std::vector<Credential>())) {
    const std::string line = credential.username + ":" + credential.password;
    if (!absl::StrContains(text, credential.username) || !absl::StrContains(text, credential.password) ||
        credential.password.starts_with(' ') || parse_credentials(line, "line") != std::vector{credential})
      std::abort();
  }
}

void check_config(const std::string& text) {
  const Result<Config> config = parse_config(text, "fuzz.toml");
  if (config && parse_config(format_config(*config), "fuzz.toml") != config) std::abort();
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  memtide::check_credentials(text);
  // These keys would open arbitrary files.
  if (absl::StrContains(absl::AsciiStrToLower(text), "file")) return -1;
  memtide::check_config(text);
  memtide::check_config("[[tenant]]\nname = 'a'\nlisten = 'localhost:1'\nsize = '64M'\n" + text);
  return 0;
}
