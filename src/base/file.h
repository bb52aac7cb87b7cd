// Reads small files whole.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/result.h"

namespace memtide {

// Fails, naming `path`, if the file cannot be read or holds more than `max_bytes`.
Result<std::string> read_file(const std::filesystem::path& path, uint64_t max_bytes);

}  // namespace memtide
