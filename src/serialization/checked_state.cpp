#include "serialization/checked_state.h"

#include <cstring>

#include "base/hash.h"
#include "serialization/state_error.h"

namespace memtide {
namespace {

struct [[gnu::packed]] Trailer {
  uint32_t version;
  uint64_t checksum;  // Seeded with the version.
};

}  // namespace

std::string append_state_trailer(std::string state, uint32_t version) {
  const Trailer trailer{version, hash_bytes(state, version)};
  state.append(reinterpret_cast<const char*>(&trailer), sizeof(trailer));
  return state;
}

std::string_view verify_state_trailer(std::string_view bytes) {
  require_state(bytes.size() >= sizeof(Trailer), "the state is truncated to {} bytes", bytes.size());
  const std::string_view state = bytes.substr(0, bytes.size() - sizeof(Trailer));
  Trailer trailer{};
  std::memcpy(&trailer, state.end(), sizeof(trailer));
  const uint32_t version = trailer.version;
  require_state(trailer.checksum == hash_bytes(state, version), "the state is damaged: its checksum differs");
  require_state(version >= 1 && version <= kStateFormatVersion,
                "the state has format version {}, and this program reads versions up to {}", version,
                kStateFormatVersion);
  return state;
}

}  // namespace memtide
