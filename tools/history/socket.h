// Blocking sockets for tests and fault tools, which give each connection its own thread.
#pragma once

#include <span>
#include <string_view>
#include <utility>

#include "base/clock.h"
#include "base/result.h"
#include "base/system/address.h"

namespace memtide {

// Owns a descriptor. One thread may send while another receives.
class Socket {
 public:
  explicit Socket(int descriptor) : descriptor_(descriptor) {}
  Socket(Socket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  Socket& operator=(Socket&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~Socket();

  // `timeout` applies to the connect and to each later send and receive. Zero means none.
  static Socket create_tcp(int address_family, Duration timeout);
  static Result<Socket> connect_tcp(const HostPort& address, Duration timeout);

  int get_descriptor() const { return descriptor_; }
  void disable_nagle() const;
  bool send_all(std::string_view bytes) const;
  // Returns the byte count, which is 0 after the end of the stream, an error or a timeout.
  size_t receive_some(std::span<char> buffer) const;

 private:
  int descriptor_;
};

}  // namespace memtide
