// memtide-history: drives memcached endpoints and checks each key's history for linearizability.
#include <CLI/CLI.hpp>
#include <deque>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/parsed_option.h"
#include "base/system/signals.h"
#include "base/units.h"
#include "tools/history/client.h"
#include "tools/history/stats_poller.h"
#include "tools/history/value_codec.h"

namespace memtide::history {
namespace {

constexpr int kViolationExitCode = 1;
constexpr int kErrorExitCode = 2;

void add_duration_option(CLI::App& app, const std::string& name, Duration& duration,
                         const std::string& help) {
  add_parsed_option(app, name, "DURATION", duration, parse_duration, help)
      ->default_str(format_duration(duration));
}

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option_function<std::vector<std::string>>(
         "endpoints",
         [&options](const std::vector<std::string>& texts) {
           for (const std::string& text : texts) {
             const Result<HostPort> endpoint = parse_host_port(text);
             if (!endpoint) throw CLI::ValidationError("endpoints", endpoint.error());
             options.endpoints.push_back(*endpoint);
           }
         },
         "HOST:PORT of each tenant. All tenants get the same key names")
      ->required();
  app.add_flag_callback(
      "--cache-aside", [&options] { options.mix = Mix::kCacheAside; },
      "Send uniform gets and set each missed key, instead of racing with every command");
  options.protocols = {&kTextProtocol, &kMetaProtocol, &kBinaryProtocol};
  std::map<std::string, const Protocol*> protocols;
  for (const Protocol* protocol : options.protocols) protocols.emplace(protocol->name, protocol);
  app.add_option_function<std::string>(
         "--protocol",
         [&options, protocols](const std::string& name) { options.protocols = {protocols.at(name)}; },
         "Of all connections. By default, each tenant's connections take the protocols in turn")
      ->check(CLI::IsMember(protocols));
  app.add_flag("--preload", options.preloads_keys, "Set every key once before the other requests");
  app.add_option("--seed", options.seed, "Seed of the requests");
  app.add_option("--clients", options.client_count, "Connections to each tenant")->check(CLI::Range(1, 64));
  app.add_option("--pipeline", options.pipeline_depth, "Requests in each batch")->check(CLI::Range(1, 256));
  app.add_option("--keys", options.key_count, "Keys of each tenant. Choose enough to exceed its local memory")
      ->check(CLI::Range(100, 10'000'000));
  app.add_option("--value-bytes", options.value_bytes, "Mean value size")
      ->check(CLI::Range(kMinChunkBytes, 500'000U));
  app.add_option("--large-value-bytes", options.large_value_bytes,
                 "Large values have a random size up to this. Leave 2 KB to item_size_max for appends")
      ->check(CLI::Range(0, 64 << 20));
  app.add_option("--large-value-percent", options.large_value_percent,
                 "Share of the racing values that are large")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--oversized-bytes", options.oversized_bytes,
                 "Size of the rare values that the server must refuse");
  app.add_option("--filler-percent", options.filler_percent,
                 "Share of unrecorded sets, which push recorded items to remote pages")
      ->check(CLI::Range(0, 90));
  app.add_option("--write-percent", options.write_percent, "Share of sets and deletes, with --cache-aside")
      ->check(CLI::Range(0, 100));
  app.add_option("--rate", options.rate,
                 "Requests per second to each tenant, with latency counted from the schedule. 0 is unlimited")
      ->check(CLI::NonNegativeNumber);
  app.add_flag("!--no-ttls", options.uses_ttls, "Send no positive TTL");
  app.add_flag("--lender-outages", options.allows_outages, "Accept the replies that a suspect lender causes");
  add_duration_option(
      app, "--abandon-timeout", options.abandon_timeout,
      "Half of the batches time out within this time, or 6 usual latencies. Their client then closes the "
      "connection and retries on a new one. 0 abandons none");
  add_duration_option(app, "--drift-interval", options.drift_interval,
                      "Values are compressible text, whose vocabulary changes at this interval. With 0 they "
                      "are incompressible");
  add_duration_option(app, "--duration", options.duration, "Length of the run. SIGTERM ends it early");
  add_duration_option(app, "--flush-interval", options.flush_interval,
                      "Time between flush_all commands, which EMPTY the tenant. 0 sends none");
  app.add_option(
      "--min-requests-per-flush", options.min_requests_per_flush,
      "A flush_all also waits until its connection has sent this many requests since the last one");
  add_duration_option(app, "--reply-timeout", options.reply_timeout,
                      "A connection is closed after this time");
  add_duration_option(app, "--report-interval", options.report_interval, "Time between output lines");
}

void add_connection_options(CLI::App& app, Options& options) {
  app.add_option(
         "--half-close-percent", options.half_close_percent,
         "Share of the batches after which the client shuts down its sending half, and reads the replies")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--early-retry-percent", options.early_retry_percent,
                 "Share of the abandoned batches that are retried before their connection is closed")
      ->check(CLI::Range(0.0, 100.0))
      ->needs("--abandon-timeout");
  app.add_option(
         "--meta-flags-percent", options.meta_flags_percent,
         "Share of a meta connection's gets, updates, deletes and cas commands that have the flag N or I")
      ->check(CLI::Range(0.0, 100.0));
  app.add_flag("--no-losses", options.forbids_losses,
               "The tenant has space for every item and no fault, so a lost item or a second stored add is a "
               "violation")
      ->needs("--no-ttls")
      ->excludes("--abandon-timeout", "--lender-outages");
}

// Prints one line for each interval until the duration has passed or one of `signals` arrives.
void print_intervals(const Options& options, const sigset_t& signals, Report& report) {
  const int64_t nanoseconds = options.report_interval / std::chrono::nanoseconds(1);
  const timespec interval{.tv_sec = nanoseconds / 1'000'000'000, .tv_nsec = nanoseconds % 1'000'000'000};
  const TimePoint deadline = Clock::now() + options.duration;
  while (Clock::now() < deadline && sigtimedwait(&signals, nullptr, &interval) < 0) {
    std::cout << report.take_interval() << '\n' << std::flush;
  }
}

void run_clients(const Options& options, Report& report) {
  const sigset_t signals = block_signals({SIGINT, SIGTERM});

  std::deque<TenantHistory> histories;
  std::vector<std::jthread> threads;
  for (const HostPort& endpoint : options.endpoints) {
    TenantHistory& history =
        histories.emplace_back(static_cast<uint32_t>(histories.size()), options.key_count);
    for (uint32_t index = 0; index < options.client_count; ++index) {
      threads.emplace_back([&, index](const std::stop_token& stop_token) {
        Client(options, history, report, index).run_until_stopped(stop_token);
      });
    }
    threads.emplace_back(poll_stats, endpoint, options.report_interval, std::ref(report));
  }
  print_intervals(options, signals, report);
  for (std::jthread& thread : threads) thread.request_stop();
  threads.clear();
  for (const TenantHistory& history : histories) {
    const AnomalyCounts counts = history.count_anomalies();
    report.add_count("lost_items", counts.lost_items);
    report.add_count("phantom_items", counts.phantom_items);
    report.add_count("invalidated_items", counts.invalidated_items);
  }
}

int run_recorder(int argument_count, char** arguments) {
  CLI::App app(
      "Records requests and replies, and checks each key's history for linearizability. Prints a JSON line "
      "for each interval and one with the totals. Exits with 1 on a violation, and with 2 if no get hit.");
  Options options{.key_prefix = fmt::format("{:08x}:", std::random_device()())};
  add_options(app, options);
  add_connection_options(app, options);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kErrorExitCode;
  }
  Report report;
  run_clients(options, report);
  std::cout << report.take_interval() << '\n';
  const nlohmann::json summary = report.get_summary();
  std::cout << summary << '\n';
  for (const nlohmann::json& violation : summary["violations"])
    std::cerr << violation.get<std::string>() << '\n';
  if (!summary["violations"].empty()) return kViolationExitCode;
  if (summary["totals"].value("hits", uint64_t{0}) > 0) return 0;
  std::cerr << "no get hit, so the run checked nothing\n";
  return kErrorExitCode;
}

}  // namespace
}  // namespace memtide::history

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  return memtide::history::run_recorder(argument_count, arguments);
}
