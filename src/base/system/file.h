// Reads and writes small files whole.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace memtide {

// Fails, naming `path`, if the file cannot be read or holds more than `max_bytes`.
Result<std::string> read_file(const std::filesystem::path& path, uint64_t max_bytes);

// Replaces the file's contents, and creates it and its parent directories if they are missing.
Result<> write_file(const std::filesystem::path& path, std::string_view contents);

// Like write_file, but atomic and durable: after a crash the file has its old or its new contents.
Result<> replace_file(const std::filesystem::path& path, std::string_view contents);

// Durably replaces the first bytes of an existing file. That is not atomic, but needs no free space, except
// on a file system that copies on write.
Result<> overwrite_file(const std::filesystem::path& path, std::string_view contents);

// Like replace_file, but only this user can ever read the contents.
Result<> replace_secret_file(const std::filesystem::path& path, std::string_view contents);

}  // namespace memtide
