#include "tests/fuzz/codec_check.h"

// The prefix stores an item for the commands to find.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  memtide::check_codec("set k 1 100 2\r\n42\r\n", data, size);
  return 0;
}
