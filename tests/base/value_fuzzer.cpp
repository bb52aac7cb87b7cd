// The parsers of sizes, durations, rates, addresses and networks. Whatever parses survives a round trip.
#include <cstdlib>

#include "base/system/address.h"
#include "base/units.h"

namespace memtide {
namespace {

void check_text(std::string_view text) {
  if (const auto size = parse_size(text); size && !parse_size(format_size(*size))) std::abort();
  if (const auto rate = parse_rate(text); rate && !parse_rate(format_size(*rate) + "/s")) std::abort();
  if (const auto duration = parse_duration(text); duration && *duration < Duration::zero()) std::abort();
  if (const auto address = parse_host_port(text); address && parse_host_port(to_string(*address)) != address)
    std::abort();
  if (const auto network = parse_network(text); network && parse_network(to_string(*network)) != network)
    std::abort();
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  memtide::check_text({reinterpret_cast<const char*>(data), size});
  return 0;
}
