// Moves the large value of a connection's incomplete request from its socket to the log, while the command
// stays in the input. Not thread-safe.
#pragma once

#include "frontend/session/session_call.h"
#include "migration/handover/saved_endpoint.h"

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
  // Requires a partial value.
  SavedUpload save_state() const {
    return {value_.get_value().chain->id, value_.get_total_bytes(), value_.get_lifetime_offset()};
  }
  // Returns false if `cache` lacks the value's first bytes.
  bool restore_state(const SavedUpload& saved, Cache& cache) {
    value_ = {cache.reference_restored_chain(saved.chain_id), saved.total_bytes, saved.lifetime_offset};
    return value_.get_value().chain != nullptr;
  }

 private:
  PartialValue value_;  // While DecoderState::streamed_bytes is not 0.
};

}  // namespace memtide
