// Every trace that the reader accepts must have a size entry for each of its keys.
#include <sstream>

#include "tools/workload/data/trace.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  for (const char* header : {"", "key,value_size\n", "operation;key\n"}) {
    std::stringbuf input(header + text);
    const auto trace = memtide::bench::parse_trace(input, "fuzz.csv");
    if (!trace) continue;
    for (const auto& request : trace->requests) {
      if (request.key >= trace->value_sizes.size()) __builtin_trap();
    }
  }
  return 0;
}
