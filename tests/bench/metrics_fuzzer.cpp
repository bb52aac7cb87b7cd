// Feeds arbitrary bytes to the parser of a server's metrics.
#include <algorithm>

#include "tools/bench/fleet/machine_probes.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  const auto line_count = static_cast<size_t>(std::ranges::count(text, '\n')) + 1;
  if (memtide::bench::parse_metrics(text).size() > line_count) __builtin_trap();
  return 0;
}
