// A MoveChannel on a connection that has passed the peers' TLS handshake. Each frame is
//
//   Wire32 size of the payload | type | the payload encrypted with AES-256-GCM | the tag
//
// The keys are exported from that handshake, one for each direction. The nonce has the frame's number and
// type, so a frame that was altered, replayed or reordered fails. OpenSSL's own records would take a second
// copy of each byte, and a slower cipher.
//
// The kernel sends at the rate of a CopyPacer. Not thread-safe.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/system/unique_descriptor.h"
#include "crypto/aes_gcm.h"
#include "migration/move/copy_pacer.h"
#include "migration/move/move_protocol.h"

namespace memtide {

class SocketChannel final : public MoveChannel {
 public:
  static constexpr uint32_t kMaxPayloadBytes = kGiB;

  struct Session {
    Incarnation peer_incarnation = 0;
    AesGcm::Key sending_key{};
    AesGcm::Key receiving_key{};
  };

  // Every call fails once `stop_descriptor`, which outlives the channel, is readable.
  SocketChannel(UniqueDescriptor socket, const Session& session, int stop_descriptor);

  Incarnation get_peer_incarnation() const override { return peer_incarnation_; }
  Result<> send_frame(MoveFrame frame, TimePoint deadline) override;
  Result<MoveFrame> receive_frame(TimePoint deadline) override;
  bool raise_min_rate() override { return pacer_.raise_min_rate(); }

 private:
  struct Direction {
    AesGcm::Nonce take_nonce(MoveFrameType type);
    // The first `byte_count` of the buffer.
    std::span<char> reserve_bytes(size_t byte_count);

    const std::unique_ptr<const AesGcm> cipher;
    uint64_t frame_count = 0;
    std::vector<char> buffer;
  };

  // These return false after an error. `event` is POLLOUT to send `bytes`, or POLLIN to fill them.
  bool transfer_bytes(short event, std::span<char> bytes, TimePoint deadline);
  bool set_error(std::string error);
  void update_pacing_rate();

  UniqueDescriptor socket_;  // Closed at the first error, so that the peer learns of it.
  const int stop_descriptor_;
  const Incarnation peer_incarnation_;
  Direction sending_;
  Direction receiving_;
  CopyPacer pacer_;
  TimePoint next_pacing_time_;
  std::string error_;
};

}  // namespace memtide
