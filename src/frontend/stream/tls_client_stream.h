// The Stream of a client that uses TLS. OpenSSL gets only whole records, and works in buffers of the calling
// thread, so a stream holds no more than the bytes that a call leaves over. It reads until the socket is
// exhausted, so a short read means what it does on a plain stream. A `close_notify` or an invalid record
// shuts the socket's receiving side down, which epoll reports as the client's close.
//
// One thread uses it at a time.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "crypto/tls_engine.h"
#include "crypto/tls_server_context.h"
#include "frontend/stream/stream.h"
#include "protocol/byte_buffer.h"

namespace memtide {

class TlsClientStream final : public Stream {
 public:
  // The most that a handshake adds to get_state_bytes.
  static constexpr size_t kHandshakeBytes = 64 * kKiB;
  // What OpenSSL keeps for a connection.
  static constexpr size_t get_state_bytes(bool has_client_certificate) {
    return (has_client_certificate ? 32 : 20) * kKiB;
  }

  // Counts `state_bytes` in `total_state_bytes`.
  TlsClientStream(std::unique_ptr<ClientSocket> socket, ReplyPacer& pacer, size_t state_bytes,
                  std::atomic<uint64_t>& total_state_bytes);
  ~TlsClientStream() override;

  // Processes the bytes that have arrived, which can take a millisecond. Returns true once the handshake has
  // finished, which the methods of Stream require. The first request is then still in the socket. `context`
  // counts only until has_started_handshake().
  Result<bool> continue_handshake(const TlsServerContext& context);
  // False until the ClientHello is complete. The stream holds only that until then.
  bool has_started_handshake() const { return engine_.has_value(); }
  bool has_handshake_input() const { return handshake_input_bytes_ > 0; }
  bool is_resumed() const;

  Receipt read_bytes(std::span<char> destination) override;
  size_t count_readable_bytes(size_t max_bytes) override;
  bool has_unsent_bytes() const override { return !unsent_.empty(); }
  size_t get_buffered_bytes() const override;
  bool is_transferable() const override { return false; }
  bool is_admitted_by(const AccessPolicy& policy) const override;

 private:
  ssize_t send_parts(std::span<iovec> parts) override;

  Result<bool> process_handshake_records(std::string_view records);
  // Stops short if the socket is exhausted, the stream has ended, or is_truncated_. With
  // `keeps_timestamp`, it receives no further bytes once it has plaintext from the socket.
  size_t decrypt_bytes(std::span<char> destination, bool keeps_timestamp);
  // Returns false if the socket is exhausted.
  bool receive_ciphertext(ByteBuffer& input, size_t max_bytes);
  // Decrypts from the next record, or from the rest of the previous one.
  size_t read_record(ByteBuffer& input, std::span<char> destination);
  // Keeps what the socket does not take. Returns false after an error, with errno.
  bool send_ciphertext(std::string_view ciphertext);
  void end_input();

  const size_t state_bytes_;
  std::atomic<uint64_t>& total_state_bytes_;
  std::optional<TlsEngine> engine_;
  std::optional<TlsServerContext::AuthorityDigest> authority_;
  size_t handshake_input_bytes_ = 0;
  bool is_open_ = false;  // From the end of the handshake until an error.
  bool has_ended_ = false;
  bool is_truncated_ = false;          // The last decrypt_bytes has stopped at one of its limits.
  std::optional<Duration> wall_time_;  // Of the last read from the socket.
  ByteBuffer ciphertext_;
  ByteBuffer plaintext_;
  ByteBuffer unsent_;
};

}  // namespace memtide
