// Turns the requests that a client may not make into refusals, for all three protocols. It works on decoded
// requests and names what is allowed, so a new command is refused until it is added here.
#pragma once

#include "protocol/request.h"

namespace memtide {

struct Permissions {
  bool may_write = true;  // Change an item, its expiry or its recache state, or the statistics.
  bool may_flush = true;  // Also requires may_write.
};

// The reply to the write `request` of a client without may_write.
Request make_write_refusal(const Request& request);

// Applies to the requests of `batch` from `first_index` on.
void enforce_permissions(Permissions permissions, RequestBatch& batch, size_t first_index);

}  // namespace memtide
