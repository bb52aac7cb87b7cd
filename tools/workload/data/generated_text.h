// Compressible text for values: JSON product records with words of Zipf-distributed frequency.
#pragma once

#include <string_view>

#include "base/types.h"

namespace memtide::bench {

// Far more than a dictionary or a segment holds, so that a compressor rarely sees one record twice.
inline constexpr size_t kGeneratedTextBytes = 16 * kMiB;

// One record on each line, kGeneratedTextBytes in all. The first call generates it. Thread-safe.
std::string_view get_generated_text();

}  // namespace memtide::bench
