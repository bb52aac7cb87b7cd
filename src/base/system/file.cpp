#include "base/system/file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "base/units.h"

namespace memtide {
namespace {

Result<> sync_path(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  Result<> result;
  if (descriptor < 0 || fsync(descriptor) != 0)
    result = make_error("cannot write {}: {}", path.string(), describe_errno());
  if (descriptor >= 0) close(descriptor);
  return result;
}

}  // namespace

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

Result<> replace_file(const std::filesystem::path& path, std::string_view contents) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  return write_file(temporary_path, contents)
      .and_then([&] { return sync_path(temporary_path); })
      .and_then([&]() -> Result<> {
        if (rename(temporary_path.c_str(), path.c_str()) != 0)
          return make_error("cannot write {}: {}", path.string(), describe_errno());
        return sync_path(std::filesystem::absolute(path).parent_path());
      });
}

Result<> overwrite_file(const std::filesystem::path& path, std::string_view contents) {
  std::fstream file(path, std::ios::binary | std::ios::in | std::ios::out);
  file << contents << std::flush;
  if (!file) return make_error("cannot write {}: {}", path.string(), describe_errno());
  return sync_path(path).and_then([&] { return sync_path(std::filesystem::absolute(path).parent_path()); });
}

// replace_file keeps the mode of its temporary file.
Result<> replace_secret_file(const std::filesystem::path& path, std::string_view contents) {
  const std::string temporary_path = path.string() + ".new";
  std::error_code ignored;  // Opening the file reports the cause.
  std::filesystem::create_directories(path.parent_path(), ignored);
  unlink(temporary_path.c_str());
  const int descriptor =
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return make_error("cannot write {}: {}", temporary_path, describe_errno());
  close(descriptor);
  return replace_file(path, contents);
}

}  // namespace memtide
