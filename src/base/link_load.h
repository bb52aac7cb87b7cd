// What a lender's transport reports to its tracker about its own network link.
#pragma once

#include <cstdint>

namespace memtide {

enum class LinkLoad : uint8_t {
  kNormal,
  kFull,        // Item reads queue, although only one page transfer runs at a time.
  kOverloaded,  // They queue for so long that the lender must serve fewer.
};

}  // namespace memtide
