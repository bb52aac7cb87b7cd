// What a borrower's transport reports to its tracker about one lender.
#pragma once

#include <cstdint>

namespace memtide {

enum class LenderEvent : uint8_t {
  kUnreachable,  // It has been suspect for longer than a brief fault explains.
  kReachable,    // Ends kUnreachable.
  // These three are repeated while their cause lasts.
  kCongested,  // The link to it has no spare bandwidth.
  kSlow,       // It answers, but for much of the time its reads wait or are shed.
  kBlocked,    // For `long_outage_time`, the connection of each probe was refused, closed or dropped.
};

}  // namespace memtide
