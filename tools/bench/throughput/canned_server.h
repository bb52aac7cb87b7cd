// The roofline of the data path benchmark: a server that stores nothing. It answers get and mg with the
// value that the Dataset defines for the key, and acknowledges set. It spends one epoll event, one read and
// one write on a round, which is the least that a server on sockets can.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/system/address.h"

namespace memtide::bench {

// Appends the replies to the complete requests at the start of `input`, and returns the requests' size.
size_t answer_requests(std::string_view input, uint32_t value_bytes, std::string& output);

// Serves the IPv4 `address` until the process is killed.
Result<> run_canned_server(const HostPort& address, unsigned thread_count, uint32_t value_bytes);

}  // namespace memtide::bench
