// An accepted socket on its way from the acceptor to a worker, and then owned by a connection.
// One thread uses it at a time.
#pragma once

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

 private:
  const int descriptor_;
  const IpAddress address_;
  std::atomic<uint32_t>& tenant_count_;
  std::atomic<uint32_t>& process_count_;
};

}  // namespace memtide
