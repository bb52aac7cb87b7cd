#include "base/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <span>

namespace memtide {
namespace {

struct Unit {
  std::string_view spellings;  // Lower case, each between spaces.
  double multiplier = 1;
};

constexpr auto kSizeUnits = std::to_array<Unit>({{" b byte bytes ", 1},
                                                 {" k kb ki kib kilobyte kilobytes ", 0x1p10},
                                                 {" m mb mi mib megabyte megabytes ", 0x1p20},
                                                 {" g gb gi gib gigabyte gigabytes ", 0x1p30},
                                                 {" t tb ti tib terabyte terabytes ", 0x1p40}});
constexpr auto kBitRateUnits = std::to_array<Unit>({{" bit/s bps ", 1.0 / 8},
                                                    {" kbit kbit/s kbps ", 1e3 / 8},
                                                    {" mbit mbit/s mbps ", 1e6 / 8},
                                                    {" gbit gbit/s gbps ", 1e9 / 8}});
constexpr auto kDurationUnits =
    std::to_array<Unit>({{" ns nsec nanosecond nanoseconds ", 1},
                         {" us \u00b5s \u03bcs usec microsecond microseconds ", 1e3},
                         {" ms msec millisecond milliseconds ", 1e6},
                         {" s sec secs second seconds ", 1e9},
                         {" m min mins minute minutes ", 60e9},
                         {" h hr hrs hour hours ", 3600e9},
                         {" d day days ", 86400e9}});

// Leaves space to add or double a result without overflow.
constexpr double kMaxQuantity = 0x1p61;

// Lower case without surrounding spaces. A no-break space counts as a space.
std::string normalize_text(std::string_view text) {
  std::string result = absl::StrReplaceAll(std::string(text), {{"\u00a0", " "}, {"\u202f", " "}});
  absl::AsciiStrToLower(&result);
  absl::RemoveExtraAsciiWhitespace(&result);
  return absl::StrReplaceAll(result, {{" / ", "/"}, {" /", "/"}, {"/ ", "/"}});
}

void skip_spaces(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
}

// Removes one number and its unit from the front of `text`, and returns their product.
std::optional<double> consume_quantity(std::string_view& text, std::span<const Unit> units) {
  double number = 0;
  const auto [end, error] =
      std::from_chars(text.data(), text.data() + text.size(), number, std::chars_format::fixed);
  if (error != std::errc() || !std::isfinite(number) || std::signbit(number)) return std::nullopt;
  text.remove_prefix(end - text.data());
  skip_spaces(text);
  const std::string_view unit_name = text.substr(0, text.find_first_of(" 0123456789"));
  text.remove_prefix(unit_name.size());
  skip_spaces(text);
  if (unit_name.empty() && number == 0 && text.empty()) return 0;
  const std::string pattern = fmt::format(" {} ", unit_name);
  for (const Unit& unit : units) {
    if (unit.spellings.find(pattern) != std::string_view::npos) return number * unit.multiplier;
  }
  return std::nullopt;
}

std::optional<uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  const std::optional<double> quantity = consume_quantity(text, units);
  if (!quantity || !text.empty() || *quantity > kMaxQuantity) return std::nullopt;
  return static_cast<uint64_t>(std::llround(*quantity));
}

// Formats `value` in the largest of the ascending `units` that it reaches.
std::string format_quantity(double value, std::initializer_list<Unit> units) {
  const Unit* selected = units.begin();
  for (const Unit& unit : units) {
    if (std::abs(value) >= unit.multiplier) selected = &unit;
  }
  const double scaled = value / selected->multiplier;
  if (std::abs(scaled) >= 100) return fmt::format("{:.0f}{}", scaled, selected->spellings);
  return fmt::format("{:.3g}{}", static_cast<double>(std::lround(scaled * 100)) / 100, selected->spellings);
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  if (const auto bytes = parse_quantity(normalize_text(text), kSizeUnits)) return *bytes;
  return make_error(R"(invalid size "{}": expected a number and a unit, such as "512MiB" or "1.5GiB")", text);
}

Result<Duration> parse_duration(std::string_view text) {
  const std::string normalized = normalize_text(text);
  std::string_view remainder = normalized;
  double nanoseconds = 0;
  while (const std::optional<double> term = consume_quantity(remainder, kDurationUnits)) {
    nanoseconds += *term;
    if (nanoseconds > kMaxQuantity) break;
    if (remainder.empty()) return std::chrono::nanoseconds(std::llround(nanoseconds));
  }
  return make_error(R"(invalid duration "{}": expected a number and a unit, such as "50us", "5s" or "2h")",
                    text);
}

Result<uint64_t> parse_rate(std::string_view text) {
  std::string normalized = normalize_text(text);
  if (normalized.ends_with("/sec")) normalized.resize(normalized.size() - 2);
  // Only letter case distinguishes bytes from bits in "MBps" and "Mbps".
  if (text.find("Bps") != std::string_view::npos)
    normalized = absl::StrReplaceAll(normalized, {{"bps", "b"}});
  if (const auto rate = parse_quantity(normalized, kBitRateUnits)) return *rate;
  if (normalized.ends_with("/s")) normalized.resize(normalized.size() - 2);
  if (const auto rate = parse_quantity(normalized, kSizeUnits)) return *rate;
  return make_error(R"(invalid rate "{}": expected a number and a unit, such as "1GiB/s" or "10Gbit/s")",
                    text);
}

std::string format_size(uint64_t bytes) {
  return format_quantity(static_cast<double>(bytes),
                         {{" B", 1}, {" KiB", 0x1p10}, {" MiB", 0x1p20}, {" GiB", 0x1p30}, {" TiB", 0x1p40}});
}

std::string format_duration(Duration duration) {
  if (duration == Duration::zero()) return "0 s";
  return format_quantity(
      to_seconds(duration) * 1e9,
      {{" ns", 1}, {" us", 1e3}, {" ms", 1e6}, {" s", 1e9}, {" min", 60e9}, {" h", 3600e9}});
}

std::string format_count(double count) {
  return format_quantity(count, {{"", 1}, {"k", 1e3}, {"M", 1e6}, {"G", 1e9}});
}

}  // namespace memtide
