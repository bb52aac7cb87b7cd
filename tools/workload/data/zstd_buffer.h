// A stream buffer that decompresses zstd frames. Unlike Boost.Iostreams' filter, it fails on a truncated
// file: reading throws std::ios::failure. Not thread-safe.
#pragma once

#include <absl/strings/match.h>
#include <zstd.h>

#include <filesystem>
#include <fstream>
#include <memory>
#include <vector>

#include "base/result.h"

namespace memtide::bench {

class ZstdBuffer final : public std::streambuf {
 public:
  explicit ZstdBuffer(std::istream& source) : source_(source) {}

 private:
  int_type underflow() override {
    ZSTD_outBuffer output{decompressed_.data(), decompressed_.size(), 0};
    while (output.pos == 0) {
      if (input_.pos == input_.size) {
        source_.read(compressed_.data(), std::ssize(compressed_));
        input_ = {compressed_.data(), static_cast<size_t>(source_.gcount()), 0};
      }
      if (input_.size == 0 && is_frame_complete_) return traits_type::eof();
      const size_t result = ZSTD_decompressStream(context_.get(), &output, &input_);
      if (ZSTD_isError(result) != 0 || (input_.size == 0 && output.pos == 0)) {
        throw std::ios::failure("invalid or truncated zstd data");
      }
      is_frame_complete_ = result == 0;
    }
    setg(decompressed_.data(), decompressed_.data(), decompressed_.data() + output.pos);
    return traits_type::to_int_type(decompressed_.front());
  }

  std::istream& source_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  std::vector<char> compressed_ = std::vector<char>(ZSTD_DStreamInSize());
  std::vector<char> decompressed_ = std::vector<char>(ZSTD_DStreamOutSize());
  ZSTD_inBuffer input_{};
  bool is_frame_complete_ = true;
};

// Returns parse(contents, name) of the file, which is decompressed if its extension is ".zst".
template <typename T>
Result<T> parse_file(const std::filesystem::path& path,
                     Result<T> (*parse)(std::streambuf&, std::string_view)) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return make_error("cannot open {}: {}", path.string(), describe_errno());
  if (!absl::EqualsIgnoreCase(path.extension().string(), ".zst")) return parse(*file.rdbuf(), path.string());
  ZstdBuffer buffer(file);
  return parse(buffer, path.string());
}

}  // namespace memtide::bench
