#include "tests/fuzz/codec_check.h"

// The prefix selects the binary protocol.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  memtide::check_codec("\x80", data, size);
  return 0;
}
