// Reads arbitrary bytes as a handover file, and as the header of one with a valid checksum.
#include <boost/endian/conversion.hpp>

#include "migration/handover/handover_file.h"
#include "serialization/checked_state.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string input(data, data + size);
  std::ignore = memtide::decode_handover(input);
  const std::string header = memtide::append_state_trailer(input);
  std::string file(sizeof(uint64_t), '\0');
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(file.data()), header.size());
  std::ignore = memtide::decode_handover(file + header + input);
  return 0;
}
