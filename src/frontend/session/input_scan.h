// How far a connection's input has been decoded ahead of its execution. Not thread-safe.
#pragma once

#include <cstdint>
#include <memory>

#include "protocol/decoder_state.h"

namespace memtide {

class InputScan {
 public:
  struct Position {
    DecoderState decoder;
    size_t offset = 0;           // In the input.
    uint64_t request_index = 0;  // Counts the requests of the connection.
  };

  // The arguments are those of the input's start, where a new scan begins.
  Position& get_position(const DecoderState& decoder, uint64_t executed_count) {
    if (position_ == nullptr) position_ = std::make_unique<Position>(Position{decoder, 0, executed_count});
    return *position_;
  }
  // Execution has removed `consumed_bytes` from the start of the input.
  void record_execution(size_t consumed_bytes, uint64_t executed_count) {
    if (position_ == nullptr) return;
    if (position_->request_index <= executed_count || position_->offset < consumed_bytes) return restart();
    position_->offset -= consumed_bytes;
  }
  // Call when bytes have left the middle of the input.
  void restart() { position_.reset(); }

 private:
  std::unique_ptr<Position> position_;
};

}  // namespace memtide
