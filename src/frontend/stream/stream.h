// The requests and replies of one client, as plaintext. This class passes them to the socket as they are, and
// TlsClientStream encrypts them. No call blocks. Readiness is edge-triggered: after a short read or write, an
// epoll event of the socket or the writable callback follows.
//
// One thread uses it at a time.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <utility>

#include "frontend/access/access_policy.h"
#include "frontend/stream/client_socket.h"
#include "frontend/stream/reply_pacer.h"

namespace memtide {

class Stream {
 public:
  using Receipt = ClientSocket::Receipt;

  Stream(std::unique_ptr<ClientSocket> socket, ReplyPacer& pacer)
      : socket_(std::move(socket)), pacing_(pacer) {}
  virtual ~Stream() = default;
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;

  ClientSocket& get_socket() const { return *socket_; }

  virtual Receipt read_bytes(std::span<char> destination) { return socket_->receive_bytes(destination); }
  // Returns how many bytes read_bytes can return at once. It may stop counting at `max_bytes`. Like a read,
  // it can consume the socket's readiness, so the caller must go on until a short read.
  virtual size_t count_readable_bytes(size_t /*max_bytes*/) { return socket_->count_unread_bytes(); }

  // Returns what sendmsg does, and may change `parts`. Without parts, it only sends the unsent bytes.
  ssize_t write_parts(std::span<iovec> parts) {
    return pacing_.is_active() ? write_paced_parts(parts) : send_parts(parts);
  }
  // True if the socket has not taken all that write_parts has. That counts as a short write.
  virtual bool has_unsent_bytes() const { return false; }
  // For a caller that has no memory for a short write: true if the socket has space, and the pacer allows
  // the next write `byte_count` bytes. False counts as a short write. Call cancel_write if none follows.
  bool prepare_write(size_t byte_count) {
    if (socket_->is_writable()) return !pacing_.is_active() || pacing_.reserve_bytes(byte_count);
    cancel_write();
    return false;
  }
  // Gives up the stream's turn at the pacer. No writable callback follows.
  void cancel_write() {
    if (pacing_.is_waiting() || pacing_.has_reservation()) pacing_.return_bytes(0);
  }
  // True if `max_client_bandwidth` has shortened the last write, so the client is not the cause of the wait.
  bool is_paced() const { return pacing_.is_waiting(); }
  // Any thread calls `callback` when a paced stream may write again, until the stream's destructor returns.
  void set_writable_callback(std::function<void()> callback) { pacing_.set_callback(std::move(callback)); }

  // The memory of the bytes in transit.
  virtual size_t get_buffered_bytes() const { return 0; }
  // True if another program can continue the stream with the socket alone.
  virtual bool is_transferable() const { return true; }
  // False if `policy` would refuse this client's connection.
  virtual bool is_admitted_by(const AccessPolicy& policy) const;

 protected:
  virtual ssize_t send_parts(std::span<iovec> parts) { return socket_->send_parts(parts); }

 private:
  ssize_t write_paced_parts(std::span<iovec> parts);

  const std::unique_ptr<ClientSocket> socket_;
  ReplyPacer::Client pacing_;
};

}  // namespace memtide
