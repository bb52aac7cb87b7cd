// The identity of a tenant inside one server process.
#pragma once

#include <cstdint>

namespace memtide {

// Nonzero, and never reused within an incarnation.
using TenantId = uint32_t;
inline constexpr TenantId kNoTenant = 0;

}  // namespace memtide
