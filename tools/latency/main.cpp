// memtide-latency: the client and the bare server of tests/faults/remote_latency.py.
#include "base/parsed_option.h"
#include "tools/latency/application.h"
#include "tools/latency/bare_server.h"

namespace memtide::bench {
namespace {

int run_program(int argument_count, char** arguments) {
  CLI::App app("Measures the latency of a cache-aside application");
  app.option_defaults()->always_capture_default();
  ApplicationOptions options;
  add_parsed_option(app, "address", "HOST:PORT", options.address, parse_host_port, "Of the cache")
      ->required();
  const CLI::Option* const serve =
      app.add_flag("--serve")->description("Be a bare server on the address instead");
  app.add_flag("!--bare", options.verifies_values,
               "The cache is a bare server, so its values are not verified");
  app.add_option("--rate", options.gets_per_second, "Gets per second")->check(CLI::PositiveNumber);
  app.add_option("--connections", options.connection_count, "Size of the pool")->check(CLI::PositiveNumber);
  app.add_option("--keys", options.key_count, "Keys in use at one time")->check(CLI::PositiveNumber);
  app.add_option("--value-bytes", options.value_bytes, "Size of each value");
  app.add_option("--database-concurrency", options.database_concurrency,
                 "Parallel database reads, of 2 ms each")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);
  if (*serve) {
    run_bare_server(options.address, options.value_bytes);
  } else if (const Result<> result = run_application(options); !result) {
    fmt::print(stderr, "memtide-latency: {}\n", result.error());
  }
  return EXIT_FAILURE;
}

}  // namespace
}  // namespace memtide::bench

int main(int argument_count, char** arguments) {
  try {
    return memtide::bench::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "memtide-latency: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
