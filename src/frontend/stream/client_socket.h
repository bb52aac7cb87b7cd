// An accepted socket on its way from the acceptor to a worker, and then owned by a Stream.
// One thread uses it at a time.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "base/clock.h"
#include "base/system/address.h"
#include "base/types.h"
#include "frontend/ordering/input_times.h"
#include "frontend/session/connection_list.h"
#include "frontend/stream/forwarded_input.h"

namespace memtide {

// Returns the wall clock's reading minus Clock's. It changes only when the wall clock is stepped.
Duration measure_wall_clock_offset();

inline constexpr std::string_view kDeniedAddressLine = "CLIENT_ERROR address is not in the allow list\r\n";
inline constexpr std::string_view kTooManyConnectionsLine = "ERROR Too many open connections\r\n";

// Returns what accept4 does. The `address` of a Unix socket's client is its user.
int accept_client(int listening_descriptor, IpAddress& address);
// Sets the options of an admitted connection.
void configure_client_socket(int descriptor);
// Sends `line`, which is informative only, and closes the descriptor.
void refuse_connection(int descriptor, std::string_view line);

// Owns the descriptor, and counts itself in the tenant's and the process's open connections.
class ClientSocket {
 public:
  static constexpr size_t kMinBlockingBytes = InputTimes::kMinBlockingBytes;

  ClientSocket(int descriptor, const IpAddress& address, uint64_t accept_index, ConnectionList& list,
               std::atomic<uint32_t>& process_count)
      : descriptor_(descriptor),
        address_(address),
        accept_index_(accept_index),
        list_(&list),
        process_count_(process_count) {
    list_->add_socket(descriptor_);
    ++process_count_;
  }
  ~ClientSocket() {
    list_->remove_socket(descriptor_);
    --process_count_;
    close(descriptor_);
  }
  ClientSocket(const ClientSocket&) = delete;
  ClientSocket& operator=(const ClientSocket&) = delete;

  // Sets the options that accepted sockets inherit, and that must hold before the accept.
  static void configure_listener(int listening_descriptor);

  void set_list(ConnectionList& list) {
    std::exchange(list_, &list)->remove_socket(descriptor_);
    list.add_socket(descriptor_);
  }

  const ClientOrigin& get_origin() const { return origin_; }
  void set_origin(const ClientOrigin& origin) { origin_ = origin; }

  int get_descriptor() const { return descriptor_; }
  const IpAddress& get_address() const { return address_; }
  // Without them, ArrivalOrder dates its input.
  bool has_timestamps() const { return !is_user_address(address_) || origin_.is_forwarded(); }
  // Counts the tenant's connections.
  uint64_t get_accept_index() const { return accept_index_; }

  struct Receipt {
    ssize_t byte_count = 0;  // As recv returns it.
    // When the last of the bytes arrived. The kernel merges packets that wait in the
    // socket, so this can be the time of a later one. It is missing under kernel memory pressure.
    std::optional<Duration> wall_time;
    bool is_truncated = false;  // The read has stopped short, although more bytes may be readable.
  };

  // `flags` are those of recv.
  Receipt receive_bytes(std::span<char> destination, int flags = 0) const;
  // Receipt::wall_time of the first unread byte.
  std::optional<Duration> peek_wall_time() const;
  // Copies unread bytes to `buffer` and returns them. They stay in the socket.
  std::string_view peek_bytes(std::span<char> buffer) const;
  size_t count_unread_bytes() const;
  // True if a read would return bytes, the end of the stream or an error.
  bool has_input() const;
  // Sends a delayed acknowledgment now, which the client's kernel may be waiting for.
  void acknowledge_input() const;

  struct Timing {
    Duration time_since_receive{};  // Of data, by the kernel.
    Duration time_since_send{};     // A client that reads lets the kernel transmit more.
    Duration min_round_trip_time{};
    PendingWrites::Interval receive_interval;  // Contains the last arrival of data, which a close is not.
  };

  // A Unix socket has no times, and reports the longest ones.
  Timing get_timing() const;

  // Returns what sendmsg does.
  ssize_t send_parts(std::span<iovec> parts) const;
  // If this is false, an epoll event follows.
  bool is_writable() const;
  // The client's next send then fails, whereas the first one after an orderly close succeeds. Does nothing
  // while replies are unsent, since a reset discards those.
  void reset_at_close() const;
  // Without the limit, the kernel takes as many replies as its send buffer holds.
  void set_unsent_limit(bool is_limited) const;

 private:
  const int descriptor_;
  const IpAddress address_;
  const uint64_t accept_index_;
  ClientOrigin origin_;
  ConnectionList* list_;
  std::atomic<uint32_t>& process_count_;
};

}  // namespace memtide
