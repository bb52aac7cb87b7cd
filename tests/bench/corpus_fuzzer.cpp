// An accepted corpus has records, and no more bytes than its file.
#include <sstream>

#include "tools/workload/data/corpus.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::stringbuf input(std::string(reinterpret_cast<const char*>(data), size));
  const auto corpus = memtide::bench::parse_corpus(input, "fuzz.rec");
  if (!corpus) return 0;
  size_t total_bytes = 0;
  for (const std::string& record : *corpus) total_bytes += 4 + record.size();
  if (corpus->empty() || total_bytes > size) __builtin_trap();
  return 0;
}
