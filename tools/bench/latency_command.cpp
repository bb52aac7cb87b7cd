// memtide-bench latency: the client of tests/faults/remote_latency.py.
#include <memory>

#include "base/parsed_option.h"
#include "tools/bench/commands.h"
#include "tools/bench/latency/application.h"

namespace memtide::bench {

void add_latency_command(CLI::App& app, CommandTable& commands) {
  const auto options = std::make_shared<ApplicationOptions>();
  CLI::App* command = app.add_subcommand(
      "latency", "Stream the latencies of a cache-aside application with a connection pool");
  add_parsed_option(*command, "address", "HOST:PORT", options->address, parse_host_port, "Of the cache")
      ->required();
  command->option_defaults()->always_capture_default();
  command->add_option("--rate", options->gets_per_second, "Gets per second")->check(CLI::PositiveNumber);
  command->add_option("--connections", options->connection_count, "Size of the pool")
      ->check(CLI::PositiveNumber);
  command->add_option("--keys", options->key_count, "Keys in use at one time")->check(CLI::PositiveNumber);
  command->add_option("--value-bytes", options->value_bytes, "Size of each value")
      ->check(CLI::Range(kMinValueBytes, kMaxValueBytes));
  command
      ->add_option("--database-concurrency", options->database.concurrency,
                   "Parallel database reads, of 2 ms each")
      ->check(CLI::PositiveNumber);
  commands[command] = [options] { return run_application(*options).map([] { return true; }); };
}

}  // namespace memtide::bench
