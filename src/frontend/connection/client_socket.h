// An accepted socket on its way from the acceptor to a worker, and then owned by a connection.
// One thread uses it at a time.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "base/address.h"
#include "base/clock.h"
#include "frontend/session/connection_list.h"

namespace memtide {

// Returns the wall clock's reading minus Clock's. It changes only when the wall clock is stepped.
Duration measure_wall_clock_offset();

// Owns the descriptor, and counts itself in the tenant's and the process's open connections.
class ClientSocket {
 public:
  ClientSocket(int descriptor, const IpAddress& address, ConnectionList& list,
               std::atomic<uint32_t>& tenant_count, std::atomic<uint32_t>& process_count)
      : descriptor_(descriptor),
        address_(address),
        list_(list),
        tenant_count_(tenant_count),
        process_count_(process_count) {
    list_.add_socket(descriptor_);
    ++tenant_count_;
    ++process_count_;
  }
  ~ClientSocket() {
    list_.remove_socket(descriptor_);
    --tenant_count_;
    --process_count_;
    close(descriptor_);
  }
  ClientSocket(const ClientSocket&) = delete;
  ClientSocket& operator=(const ClientSocket&) = delete;

  // Sets the options that accepted sockets inherit, and that must hold before the accept.
  static void configure_listener(int listening_descriptor);

  int get_descriptor() const { return descriptor_; }
  const IpAddress& get_address() const { return address_; }

  struct Receipt {
    ssize_t byte_count = 0;  // As recv returns it.
    // When the last of the bytes arrived, for statistics only. The kernel merges packets that wait in the
    // socket, so this can be the time of a later one. It is missing under kernel memory pressure.
    std::optional<Duration> wall_time;
  };

  Receipt receive_bytes(std::span<char> destination) const;
  // Copies unread bytes to `buffer` and returns them. They stay in the socket.
  std::string_view peek_bytes(std::span<char> buffer) const;
  size_t count_readable_bytes() const;
  // True if the end of the stream or a reset has arrived, even behind unread bytes.
  bool has_peer_closed() const;
  // Sends a delayed acknowledgment now, which the client's kernel may be waiting for.
  void acknowledge_input() const;
  // Since the kernel last received or transmitted data. A client that reads lets it transmit more.
  Duration get_idle_time() const;

  // Returns what sendmsg does.
  ssize_t send_parts(std::span<iovec> parts) const;
  // If this is false, an epoll event follows.
  bool is_writable() const;
  // Without the limit, the kernel takes as many replies as its send buffer holds.
  void set_unsent_limit(bool is_limited) const;

 private:
  const int descriptor_;
  const IpAddress address_;
  ConnectionList& list_;
  std::atomic<uint32_t>& tenant_count_;
  std::atomic<uint32_t>& process_count_;
};

}  // namespace memtide
