// A SourceLink over TCP.
#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>

#include "base/system/address.h"
#include "migration/warming/warming_host.h"

namespace memtide {

// Call on the thread of `context`. The link fails if `source` leads to `own_address`, at which the tenant
// listens.
std::unique_ptr<SourceLink> open_tcp_link(boost::asio::io_context& context, const HostPort& source,
                                          const HostPort& own_address);

}  // namespace memtide
