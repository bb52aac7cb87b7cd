// What a tenant's home needs to know of the connections that its old addresses forward.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>

#include "frontend/access/access_policy.h"

namespace memtide {

// What an old address waits for before it sends later requests.
struct ForwardedInput {
  void visit_state(auto& visit) { visit(hop, byte_count, needs_execution); }

  // True if the kernel has received `byte_count` bytes on the connection's socket.
  bool has_arrived(int descriptor) const;

  uint64_t hop = 0;              // The SavedRelay::hop of the connection.
  uint64_t byte_count = 0;       // From its start. A close counts as one.
  bool needs_execution = false;  // The home must also have executed them, or have taken over their order.
};

using ForwardedInputs = std::map<uint64_t, ForwardedInput>;  // By hop.
using OriginPredicate = std::function<bool(const ClientOrigin&)>;

// `hops` are the SavedConnection::hops of the socket's client.
ClientOrigin find_client_origin(int descriptor, std::span<const uint64_t> hops);

}  // namespace memtide
