// Converts a connection's DecoderState to and from the handover format. Thread-safe.
#pragma once

#include "migration/handover/saved_endpoint.h"
#include "protocol/decoder_state.h"

namespace memtide {

SavedDecoder save_decoder(const DecoderState& decoder);
// The result decodes the connection's unexecuted input as the saved decoder would have.
DecoderState restore_decoder(const SavedDecoder& saved);

}  // namespace memtide
