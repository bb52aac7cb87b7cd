// An accepted socket on its way from the acceptor to a worker, and then owned by a connection.
// One thread uses it at a time.
#pragma once

#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>

#include "base/address.h"

namespace memtide {

// Owns the descriptor, and counts itself in the tenant's and the process's open connections.
class ClientSocket {
 public:
  ClientSocket(int descriptor, const IpAddress& address, std::atomic<uint32_t>& tenant_count,
               std::atomic<uint32_t>& process_count)
      : descriptor_(descriptor),
        address_(address),
        tenant_count_(tenant_count),
        process_count_(process_count) {
    ++tenant_count_;
    ++process_count_;
  }
  ~ClientSocket() {
    --tenant_count_;
    --process_count_;
    close(descriptor_);
  }
  ClientSocket(const ClientSocket&) = delete;
  ClientSocket& operator=(const ClientSocket&) = delete;

  int get_descriptor() const { return descriptor_; }
  const IpAddress& get_address() const { return address_; }

  size_t count_readable_bytes() const {
    int byte_count = 0;
    return ioctl(descriptor_, FIONREAD, &byte_count) == 0 ? byte_count : 0;
  }
  // The socket is reported as readable once it has `byte_count` bytes, or earlier if its buffer is full.
  bool set_low_water_mark(int byte_count) const {
    return setsockopt(descriptor_, SOL_SOCKET, SO_RCVLOWAT, &byte_count, sizeof(byte_count)) == 0;
  }

 private:
  const int descriptor_;
  const IpAddress address_;
  std::atomic<uint32_t>& tenant_count_;
  std::atomic<uint32_t>& process_count_;
};

}  // namespace memtide
