// Reads and validates the tls_ keys of a tenant, and the files that they name.
#pragma once

#include <filesystem>
#include <optional>

#include "config/config.h"
#include "config/table_reader.h"

namespace memtide {

// Returns nothing without such a key. Relative paths start from `directory`.
std::optional<TlsConfig> read_tls_config(TableReader& reader, const std::filesystem::path& directory,
                                         ConfigFiles& files);

}  // namespace memtide
