#include "base/file.h"

#include <array>
#include <fstream>

#include "base/units.h"

namespace memtide {

Result<std::string> read_file(const std::filesystem::path& path, uint64_t max_bytes) {
  std::ifstream file(path, std::ios::binary);
  std::string contents;
  std::array<char, 4096> chunk{};
  while (file) {
    file.read(chunk.data(), chunk.size());
    contents.append(chunk.data(), file.gcount());
    if (contents.size() > max_bytes) {
      return make_error("{} exceeds the size limit of {}", path.string(), format_size(max_bytes));
    }
  }
  if (!file.eof()) return make_error("cannot read {}: {}", path.string(), describe_errno());
  return contents;
}

Result<> write_file(const std::filesystem::path& path, std::string_view contents) {
  std::error_code ignored;  // Opening the file reports the cause.
  std::filesystem::create_directories(path.parent_path(), ignored);
  std::ofstream file(path, std::ios::binary);
  file << contents << std::flush;
  if (!file) return make_error("cannot write {}: {}", path.string(), describe_errno());
  return {};
}

}  // namespace memtide
