// Real values. A corpus file is a sequence of records, each a 4-byte little-endian length and that many
// bytes.
#pragma once

#include <filesystem>
#include <streambuf>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace memtide::bench {

// Distinct records of 1 to kMaxValueBytes bytes, in the file's order. Not empty.
using Corpus = std::vector<std::string>;

// Decompresses the file if its extension is ".zst". Skips empty and repeated records: a repeat would fake a
// gain from compression.
Result<Corpus> load_corpus(const std::filesystem::path& path);

// Like load_corpus, on uncompressed `input`. `source_name` appears in errors.
Result<Corpus> parse_corpus(std::streambuf& input, std::string_view source_name);

}  // namespace memtide::bench
