#include "tests/fuzz/codec_check.h"

// The prefix stores an item for the commands to find, and starts a meta command.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  memtide::check_codec("ms k 2 T100\r\n42\r\nm", data, size);
  return 0;
}
