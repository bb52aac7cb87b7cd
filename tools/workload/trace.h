// Request traces: CSV files with a header row, a `key` column and optional `value_size` and `operation`
// columns. Other columns are ignored.
#pragma once

#include <cstdint>
#include <filesystem>
#include <streambuf>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "tools/workload/request.h"

namespace memtide::bench {

struct Trace {
  std::vector<Request> requests;  // Not empty. Keys are numbered in order of first appearance.
  // For each key, its first nonzero value_size, clamped to the value limits. Zero if it has none.
  std::vector<uint32_t> value_sizes;
};

// Decompresses the file if its extension is ".zst". An error has the form "FILE:LINE: cause".
Result<Trace> load_trace(const std::filesystem::path& path);

// Like load_trace, on uncompressed `input`. `source_name` appears in errors.
Result<Trace> parse_trace(std::streambuf& input, std::string_view source_name);

}  // namespace memtide::bench
