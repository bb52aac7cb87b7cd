// memtide-fault-proxy: injects network faults between servers on loopback. fault_proxy.py drives it.
//
// Each line of stdin is one JSON command, answered by one JSON line. It exits at the end of stdin.
#include <cstdlib>
#include <iostream>
#include <nlohmann/json.hpp>

#include "tests/faults/proxy/proxy.h"

namespace memtide::fault_proxy {
namespace {

using nlohmann::json;

std::map<Link, LinkFault> parse_faults(const json& entries) {
  std::map<Link, LinkFault> faults;
  for (const json& entry : entries) {
    faults[{entry.at("source"), entry.at("destination")}] = {
        .is_blocked = entry.at("is_blocked"),
        .delay = std::chrono::milliseconds(entry.at("delay_ms")),
        .corruption_probability = entry.at("corruption_probability")};
  }
  return faults;
}

json run_command(Proxy& proxy, const json& command) {
  const std::string name = command.at("command");
  if (name == "start_routes") {
    std::vector<Route> routes;
    for (const json& ports : command.at("routes"))
      routes.push_back({ports.at(0), ports.at(1), command.at("is_transparent")});
    if (const Result<> started = proxy.start_routes(routes); !started) return {{"error", started.error()}};
  } else if (name == "add_incarnation") {
    proxy.get_links().add_incarnation(command.at("incarnation"), command.at("server"));
  } else if (name == "replace_keys") {
    proxy.get_keys().replace_keys(command.at("keys"));
  } else if (name == "replace_faults") {
    proxy.get_links().replace_faults(parse_faults(command.at("faults")));
  } else if (name == "reset_connections") {
    return {{"connection_count", proxy.reset_connections(command.at("server"))}};
  } else {
    return {{"error", "unknown command " + name}};
  }
  return {{"corrupted_value_count", proxy.get_corrupted_value_count()},
          {"cleartext_count", proxy.get_cleartext_count()}};
}

}  // namespace
}  // namespace memtide::fault_proxy

int main() {  // NOLINT(bugprone-exception-escape)
  memtide::fault_proxy::Proxy proxy;
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << memtide::fault_proxy::run_command(proxy, nlohmann::json::parse(line)) << '\n' << std::flush;
  }
  std::_Exit(0);  // The proxy's threads still use it.
}
