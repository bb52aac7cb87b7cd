// The memfd in which a server passes its state to the next program. It has no name, so no state outlives the
// process. Its layout is fixed: the length of the header in 8 bytes of little endian, the header, and the
// parts. The header has the Envelope and the sizes of the parts, and a trailer with the format version.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/system/unique_descriptor.h"
#include "migration/handover/envelope.h"

namespace memtide {

struct Handover {
  Envelope envelope;
  std::vector<std::string_view> parts;  // Of ControlPlane::save_state.
  std::shared_ptr<const void> mapping;  // Owns the parts' bytes.
};

Result<UniqueDescriptor> create_handover_file();
// Requires an empty file.
Result<> write_handover(int descriptor, const Envelope& envelope, std::span<const std::string> parts);
// Maps the file, and closes it before it returns. Fails if it is damaged, or has a later format version.
Result<Handover> read_handover(UniqueDescriptor owned_file);
// As read_handover, for a file's contents. The parts point into `bytes`.
Result<Handover> decode_handover(std::string_view bytes);

}  // namespace memtide
