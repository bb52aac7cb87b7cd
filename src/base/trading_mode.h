// How far a server trades pages.
#pragma once

#include <chrono>
#include <cstdint>
#include <string_view>

namespace memtide {

// Data that has been unused for `idle_age` may be taken from its tenant without a measured gain.
inline constexpr std::chrono::hours kDefaultIdleAge{1};

enum class TradingMode : uint8_t {
  kOff,    // Every tenant keeps its configured size.
  kLocal,  // Between the tenants of one server.
  kFleet,  // Also with other servers.
};

// The spelling in configuration files and reports.
constexpr std::string_view to_string(TradingMode mode) {
  if (mode == TradingMode::kOff) return "off";
  return mode == TradingMode::kLocal ? "local" : "fleet";
}

}  // namespace memtide
