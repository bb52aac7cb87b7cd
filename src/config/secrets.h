// Reads the files that hold a tenant's passwords and the cluster key. Errors never quote their contents.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "config/config.h"

namespace memtide {

// Returns the secret without surrounding whitespace.
Result<std::string> load_cluster_key(const std::filesystem::path& path);

Result<std::vector<Credential>> load_credentials(const std::filesystem::path& path);

// As the two above, through `files`.
Result<std::string> read_cluster_key_file(const std::filesystem::path& path, ConfigFiles& files);
Result<std::vector<Credential>> read_password_file(const std::filesystem::path& path, ConfigFiles& files);

// Each line is USER:PASSWORD, as for memcached's --auth-file. Skips empty lines and lines that start with #.
// `path` appears in errors.
Result<std::vector<Credential>> parse_credentials(const std::string& text, const std::filesystem::path& path);

}  // namespace memtide
