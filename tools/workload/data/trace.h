// Request traces: CSV files with a header row, a `key` column and optional `value_size` (or `size`) and
// `operation` (or `op`) columns.
#pragma once

#include <cstdint>
#include <filesystem>
#include <streambuf>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "tools/workload/request.h"

namespace memtide::bench {

struct Trace {
  std::vector<Request> requests;  // Not empty. Keys are numbered in order of first appearance.
  // For each key, its first nonzero value_size, clamped to the value limits. Zero if it has none.
  std::vector<uint32_t> value_sizes;
  std::vector<std::string> ignored_columns;
};

// Decompresses the file if its extension is ".zst", and names the ignored columns on standard error.
// An error has the form "FILE:LINE: cause".
Result<Trace> load_trace(const std::filesystem::path& path);

// Like load_trace, on uncompressed `input`. `source_name` appears in errors.
Result<Trace> parse_trace(std::streambuf& input, std::string_view source_name);

}  // namespace memtide::bench
