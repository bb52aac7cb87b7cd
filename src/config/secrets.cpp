#include "config/secrets.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

namespace memtide {
namespace {

constexpr uint64_t kMaxSecretFileBytes = 64 * kKiB;
constexpr size_t kMinClusterKeyBytes = 16;

Result<std::string> read_secret_file(const std::filesystem::path& path, ConfigFiles& files) {
  return files.read_text(path, kMaxSecretFileBytes).map([](const std::string& text) {
    return std::string(absl::StripPrefix(text, "\ufeff"));
  });
}

}  // namespace

Result<std::string> load_cluster_key(const std::filesystem::path& path) {
  ConfigFiles files;
  return read_cluster_key_file(path, files);
}

Result<std::string> read_cluster_key_file(const std::filesystem::path& path, ConfigFiles& files) {
  Result<std::string> key = read_secret_file(path, files);
  if (!key) return key;
  absl::StripAsciiWhitespace(&*key);
  if (key->size() < kMinClusterKeyBytes) {
    return make_error(
        "the key in {} has {} bytes, but needs at least {}; create one with `openssl rand -hex 32`",
        path.string(), key->size(), kMinClusterKeyBytes);
  }
  return key;
}

Result<std::vector<Credential>> load_credentials(const std::filesystem::path& path) {
  ConfigFiles files;
  return read_password_file(path, files);
}

Result<std::vector<Credential>> read_password_file(const std::filesystem::path& path, ConfigFiles& files) {
  return read_secret_file(path, files).and_then([&](const std::string& text) {
    return parse_credentials(text, path);
  });
}

Result<std::vector<Credential>> parse_credentials(const std::string& text,
                                                  const std::filesystem::path& path) {
  if (text.find('\0') != std::string::npos)
    return make_error("{} has a null byte; save it as UTF-8, not UTF-16", path.string());
  const std::string normalized_text = absl::StrReplaceAll(text, {{"\r\n", "\n"}, {"\r", "\n"}});
  std::vector<Credential> credentials;
  size_t line_number = 0;
  for (const auto raw_line : absl::StrSplit(normalized_text, '\n')) {
    ++line_number;
    const std::string line(absl::StripAsciiWhitespace(raw_line));
    if (line.empty() || line.starts_with('#')) continue;
    std::pair<std::string, std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 1));
    // Text authentication separates the user from the password with any number of spaces.
    absl::StripAsciiWhitespace(&fields.first);
    absl::StripAsciiWhitespace(&fields.second);
    if (fields.first.empty() || fields.second.empty() || fields.first.find(' ') != std::string::npos) {
      return make_error("{}:{}: expected USER:PASSWORD, with no space in USER", path.string(), line_number);
    }
    credentials.push_back({fields.first, fields.second});
  }
  if (credentials.empty()) return make_error("{} has no USER:PASSWORD line", path.string());
  return credentials;
}

}  // namespace memtide
