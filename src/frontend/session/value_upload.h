// Moves the large value of a connection's incomplete request from its socket to the log, while the command
// stays in the input. Not thread-safe.
#pragma once

#include "frontend/session/session_call.h"

namespace memtide {

class ValueUpload {
 public:
  // True if the request at which `decoder` has stopped has a value to move.
  static bool is_needed(const SessionCall& call, const DecoderState& decoder);
  // Moves what has arrived. The request is the batch's staged one.
  void receive_bytes(SessionCall& call, DecoderState& decoder, AccessState& state);
  // For the decoded request, once the value is complete.
  void attach_value(RequestBatch& batch, Operation& operation) const;
  void reset() { value_ = {}; }

 private:
  PartialValue value_;  // While DecoderState::streamed_bytes is not 0.
};

}  // namespace memtide
