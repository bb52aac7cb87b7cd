// The property that the codec fuzzers check.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace memtide {

// Serves `prefix` and the fuzzer's bytes twice: whole, and in small chunks and batches. Aborts if the
// replies differ, or if the decoder yields an operation that the cache's contract forbids. The first
// fuzzer byte selects the chunking and whether authentication is required.
void check_codec(std::string_view prefix, const uint8_t* data, size_t size);

}  // namespace memtide
