// Measures how fast this server can read a lender's pages back.
#pragma once

#include <functional>

#include "memory/page_io.h"

namespace memtide {

// Reads the start of `page` in parallel transfers, about `byte_count` in all. Calls `on_complete` on any
// thread, unless the transfer buffers are full or a read fails at an unavailable lender. A read that the
// lender refuses takes as long as any other.
void measure_transfer_rate(PageTransfer& transfer, const RemotePage& page, uint32_t byte_count,
                           std::function<TimePoint()> get_time,
                           std::function<void(double bytes_per_second)> on_complete);

}  // namespace memtide
