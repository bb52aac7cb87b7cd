// Finds out whether a growing input ends within a request, without executing it. Each byte is decoded once.
//
// Not thread-safe.
#pragma once

#include <string_view>

#include "protocol/codec.h"

namespace memtide {

class RequestScanner {
 public:
  // `decoder` is at the start of an input of `input_bytes`.
  RequestScanner(const DecoderState& decoder, size_t input_bytes)
      : decoder_(decoder), undecoded_bytes_(input_bytes) {}

  // `input` has grown by `new_bytes`, and may have lost complete requests at its start. Overwrites `batch`.
  void scan_input(std::string_view input, size_t new_bytes, RequestBatch& batch);
  bool has_incomplete_request() const {
    return !decoder_.is_closed && (undecoded_bytes_ > 0 || decoder_.discard_bytes > 0);
  }

 private:
  DecoderState decoder_;
  size_t undecoded_bytes_;  // At the end of the input.
};

}  // namespace memtide
