// Sizes, durations and rates in human-readable form. Parsing ignores letter case and the spaces
// around the number and the unit.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/clock.h"
#include "base/result.h"

namespace memtide {

// Returns bytes. Multiples are binary, as in memcached: "32G", "32 gb" and "32GiB" are equal. Accepts
// fractions ("1.5GiB"). Every number but 0 needs a unit.
Result<uint64_t> parse_size(std::string_view text);

// Accepts ns, us, ms, s, m, h and d, their usual long forms, fractions and sums ("1h30m"). Every number
// but 0 needs a unit.
Result<Duration> parse_duration(std::string_view text);

// Returns bytes per second, from a size with an optional "/s" ("1GiB/s") or from a decimal bit rate
// ("10Gbit/s", "10Gbps").
Result<uint64_t> parse_rate(std::string_view text);

// These round to about three significant digits: "1.5 GiB", "50 us", "2.7k".
std::string format_size(uint64_t bytes);
std::string format_duration(Duration duration);
std::string format_count(double count);

}  // namespace memtide
