#include "tools/workload/data/corpus.h"

#include <absl/container/flat_hash_set.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/hash.h"
#include "base/types.h"
#include "tools/workload/data/zstd_buffer.h"
#include "tools/workload/request.h"

namespace memtide::bench {
namespace {

constexpr uint64_t kMaxCorpusBytes = 16 * kGiB;

// Returns false if `input` ends first. It reads in steps, so that a wrong length allocates little.
bool read_record(std::streambuf& input, size_t record_bytes, std::string& record) {
  while (record.size() < record_bytes) {
    const size_t offset = record.size();
    record.resize(std::min(record_bytes, offset + (64 * kKiB)));
    const auto step_bytes = static_cast<std::streamsize>(record.size() - offset);
    if (input.sgetn(&record[offset], step_bytes) != step_bytes) return false;
  }
  return true;
}

}  // namespace

Result<Corpus> parse_corpus(std::streambuf& input, std::string_view source_name) try {
  Corpus corpus;
  absl::flat_hash_set<uint64_t> record_hashes;
  uint64_t total_bytes = 0;
  for (size_t record_number = 1; input.sgetc() != EOF; ++record_number) {
    std::array<unsigned char, 4> prefix{};
    const bool has_prefix =
        input.sgetn(reinterpret_cast<char*>(prefix.data()), prefix.size()) == std::ssize(prefix);
    const uint32_t record_bytes = boost::endian::load_little_u32(prefix.data());
    if (has_prefix && record_bytes > kMaxValueBytes) {
      return make_error(
          "{}: record {} has a length of {}, above the limit of {} bytes; a record starts with a 4-byte "
          "little-endian length",
          source_name, record_number, record_bytes, kMaxValueBytes);
    }
    std::string record;
    if (!has_prefix || !read_record(input, record_bytes, record)) {
      return make_error("{}: record {} is truncated", source_name, record_number);
    }
    total_bytes += prefix.size() + record_bytes;
    if (total_bytes > kMaxCorpusBytes)
      return make_error("{}: the limit is {} GiB", source_name, kMaxCorpusBytes / kGiB);
    if (!record.empty() && record_hashes.insert(hash_bytes(record, 0)).second)
      corpus.push_back(std::move(record));
  }
  if (corpus.empty()) return make_error("{}: the corpus has no records", source_name);
  return corpus;
} catch (const std::ios::failure& error) {
  return make_error("{}: cannot read or decompress the file: {}", source_name, error.what());
}

Result<Corpus> load_corpus(const std::filesystem::path& path) { return parse_file(path, parse_corpus); }

}  // namespace memtide::bench
