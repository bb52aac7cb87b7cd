// What a borrower's transport reports to its tracker about one lender.
#pragma once

#include <cstdint>

namespace memtide {

enum class LenderEvent : uint8_t {
  kUnreachable,  // It has been suspect for longer than a brief fault explains.
  kReachable,    // Ends kUnreachable.
  kSlow,         // It answers, but keeps reads waiting for much of the time. Repeated while that lasts.
};

}  // namespace memtide
