// memtide-bench isolation: what TLS costs beside memcached, and what one tenant's handshakes or replies do to
// the latency of another.
#include <openssl/ssl.h>
#include <sched.h>

#include <atomic>
#include <boost/asio/connect.hpp>
#include <future>
#include <thread>

#include "base/parsed_option.h"
#include "base/system/parallel.h"
#include "base/text_table.h"
#include "config/value_parsers.h"
#include "tools/bench/commands.h"
#include "tools/bench/systems/emulated_network.h"
#include "tools/bench/systems/probes.h"
#include "tools/bench/systems/server_group.h"
#include "tools/bench/throughput/round_client.h"
#include "tools/client/connection.h"

namespace memtide::bench {
namespace {

namespace asio = boost::asio;

constexpr auto kSetupTimeout = std::chrono::minutes(2);
constexpr uint64_t kTenantBytes = 512 * kMiB;
constexpr Dataset kSmallItems{200'000, 100};
constexpr Dataset kNeighborItems{2000, 100};
constexpr Dataset kSaleItems{2000, 50'000};
constexpr double kLinkBytesPerSecond = 125e6;
constexpr double kSaleShare = 0.8;  // Of the link. The sale offers twice that.
constexpr unsigned kStormThreads = 16;
const LoadShape kNeighborLoad{.connection_count = 8, .keys_per_second = 2000};

struct Arguments {
  std::string experiment;
  Duration duration = std::chrono::seconds(3);
  unsigned repeat_count = 3;
  uint32_t server_threads = 8;
  double handshakes_per_second = 5000;
  std::string groups;
  std::filesystem::path executable;
  std::filesystem::path directory = std::filesystem::path(kDefaultOutputDirectory) / "isolation";
};

// Unwinds the experiment, which cannot go on after any error.
template <typename Value>
Value require_value(Result<Value> result) {
  if (!result) throw std::runtime_error(result.error());
  if constexpr (!std::is_void_v<Value>) return std::move(*result);
}

class Experiment {
 public:
  explicit Experiment(const Arguments& arguments) : arguments_(arguments) {
    sched_getaffinity(0, sizeof(allowed_cpus_), &allowed_cpus_);
    if (!arguments.groups.empty() &&
        SSL_CTX_set1_groups_list(tls_context_.get(), arguments.groups.c_str()) != 1)
      throw std::runtime_error("--groups: OpenSSL does not know " + arguments.groups);
    // Both servers then use one cipher.
    SSL_CTX_set_ciphersuites(tls_context_.get(), "TLS_AES_128_GCM_SHA256");
    require_value(run_program(
        {"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj",
         "/CN=localhost", "-keyout", tls_.key_file, "-out", tls_.certificate_file},
        directory_ / "openssl.log", kSetupTimeout));
  }

  // Returns false after a wrong value.
  bool run_and_print() {
    if (arguments_.experiment == "tls") compare_with_memcached();
    if (arguments_.experiment == "handshakes") measure_handshake_storm();
    if (arguments_.experiment == "bandwidth") measure_full_link();
    fmt::print("{}", format_text_table(rows_));
    return wrong_values_ == 0;
  }

 private:
  enum class Role : uint8_t { kServer, kNeighbor, kLoad };

  // Threads and processes inherit it. Without enough CPUs for all roles, they share all.
  void pin_thread(Role role) const {
    const uint32_t server_count = arguments_.server_threads;
    if (std::cmp_less(CPU_COUNT(&allowed_cpus_), server_count + 2)) return;
    cpu_set_t cpus{};
    for (uint32_t cpu = 0, index = 0; cpu < CPU_SETSIZE; ++cpu) {
      if (!CPU_ISSET(cpu, &allowed_cpus_)) continue;
      const Role client_role = index == server_count ? Role::kNeighbor : Role::kLoad;
      if (role == (index++ < server_count ? Role::kServer : client_role)) CPU_SET(cpu, &cpus);
    }
    sched_setaffinity(0, sizeof(cpus), &cpus);
  }

  // Returns the addresses of `tenant` and of its neighbor, which has its items.
  std::pair<HostPort, HostPort> start_memtide(ServerGroup& servers, TenantConfig tenant) {
    const HostPort any_port{"127.0.0.1", 0};
    if (tenant.listen.port == 0) tenant.listen = any_port;
    tenant.allow = {*parse_network("10.0.0.0/24"), *parse_network("127.0.0.1")};
    TenantConfig neighbor{.name = "neighbor",
                          .listen = tenant.listen,
                          .size_bytes = 16 * kMiB,
                          .floor_bytes = 16 * kMiB,
                          .allow = tenant.allow};
    if (neighbor.listen.port != 0) ++neighbor.listen.port;
    tenant.name = "measured";
    tenant.size_bytes = tenant.floor_bytes = kTenantBytes;
    const Config config{.node = {.name = "server",
                                 .peer_listen = any_port,
                                 .admin_listen = any_port,
                                 .worker_threads = arguments_.server_threads},
                        .tenants = {tenant, neighbor}};
    pin_thread(Role::kServer);
    const auto tenants =
        require_value(servers.start_memtide(arguments_.executable, {config})).front().tenants;
    store_items(tenants[1].listen, kNeighborItems, /*uses_tls=*/false);
    return {tenants[0].listen, tenants[1].listen};
  }

  std::unique_ptr<RoundClient> open_client(Role role, const HostPort& address, const Dataset& dataset,
                                           const LoadShape& shape, bool uses_tls) const {
    pin_thread(role);
    return require_value(
        RoundClient::open_connections(address, dataset, shape,
                                      {.thread_count = role == Role::kLoad ? arguments_.server_threads : 1,
                                       .tls_context = uses_tls ? tls_context_.get() : nullptr}));
  }

  RoundResult run_load(RoundClient& client, Duration duration) {
    RoundResult result = require_value(client.run_load(duration));
    wrong_values_ += result.counters.wrong_values + result.counters.misses + result.counters.failures;
    return result;
  }

  void store_items(const HostPort& address, const Dataset& dataset, bool uses_tls) {
    run_load(*open_client(Role::kLoad, address, dataset,
                          {.steps = {{Verb::kSet}}, .depth = 32, .connection_count = 4, .is_prefill = true},
                          uses_tls),
             kSetupTimeout);
  }

  double measure_keys_per_cpu_second(const ServerGroup& servers, const HostPort& address,
                                     const LoadShape& shape) {
    const auto client = open_client(Role::kLoad, address, kSmallItems, shape, /*uses_tls=*/true);
    const double initial_seconds = measure_processes(servers.list_pids()).cpu_seconds;
    const RoundResult result = run_load(*client, arguments_.duration);
    return static_cast<double>(result.counters.operations) /
           (measure_processes(servers.list_pids()).cpu_seconds - initial_seconds);
  }

  void compare_with_memcached() {
    ServerGroup memtide(directory_ / "memtide");
    ServerGroup memcached(directory_ / "memcached");
    PortReservations ports;
    const HostPort memtide_address = start_memtide(memtide, {.tls = tls_}).first;
    const HostPort memcached_address = require_value(ports.reserve_port());
    pin_thread(Role::kServer);
    require_value(memcached.start_programs(
        {{"memcached", "-u", "root", "-m", std::to_string(kTenantBytes / kMiB), "-t",
          std::to_string(arguments_.server_threads), "-Z", "-o",
          fmt::format("ssl_chain_cert={},ssl_key={}", tls_.certificate_file.string(), tls_.key_file.string()),
          "-l", "notls:127.0.0.1," + to_string(memcached_address)}}));
    for (const HostPort& address : {memtide_address, memcached_address})
      store_items(address, kSmallItems, /*uses_tls=*/true);
    rows_ = {{"keys per CPU second", "memtide", "memcached", "ratio"}};
    for (const auto& [name, shape] : {std::pair("unpipelined get", LoadShape()),
                                      {"multi-get of 32", {.depth = 32, .is_multi_get = true}}}) {
      for (unsigned repeat = 0; repeat < arguments_.repeat_count; ++repeat) {
        const double own_rate = measure_keys_per_cpu_second(memtide, memtide_address, shape);
        const double peer_rate = measure_keys_per_cpu_second(memcached, memcached_address, shape);
        rows_.push_back({name, format_count(own_rate), format_count(peer_rate),
                         fmt::format("{:.2f}", own_rate / peer_rate)});
      }
    }
  }

  // `run_surge` returns the rate that it has reached.
  void measure_neighbor(const std::string& name, const HostPort& neighbor,
                        const std::function<std::string()>& run_surge) {
    std::future<std::string> surge = std::async(std::launch::async, run_surge);
    const RoundResult result =
        run_load(*open_client(Role::kNeighbor, neighbor, kNeighborItems, kNeighborLoad, /*uses_tls=*/false),
                 arguments_.duration);
    if (rows_.empty()) rows_ = {{"other tenant", "its rate", "neighbor's p50 ms", "p99 ms"}};
    const auto format_quantile = [&](double quantile) {
      return fmt::format("{:.2f}", 1e3 * to_seconds(result.latencies.get_quantile(quantile)));
    };
    rows_.push_back({name, surge.get(), format_quantile(0.5), format_quantile(0.99)});
  }

  std::string run_handshakes(const HostPort& address) const {
    pin_thread(Role::kLoad);
    const Endpoints endpoints = require_value(resolve_address(address));
    const TimePoint start = Clock::now();
    std::atomic<uint64_t> started_count = 0;
    std::atomic<uint64_t> finished_count = 0;
    run_in_parallel(kStormThreads, kStormThreads, [&](size_t) {
      for (asio::io_context context; Clock::now() < start + arguments_.duration;) {
        std::this_thread::sleep_until(
            start + to_duration(static_cast<double>(started_count++) / arguments_.handshakes_per_second));
        asio::ip::tcp::socket socket(context);
        boost::system::error_code error;
        asio::connect(socket, endpoints, error);
        TlsEngine engine(tls_context_.get());
        if (!error && run_tls_handshake(engine, socket)) ++finished_count;
      }
    });
    return fmt::format("{:.0f} handshakes/s",
                       static_cast<double>(finished_count) / to_seconds(Clock::now() - start));
  }

  void measure_handshake_storm() {
    ServerGroup servers(directory_ / "memtide");
    const std::pair<HostPort, HostPort> addresses = start_memtide(servers, {.tls = tls_});
    for (unsigned repeat = 0; repeat < arguments_.repeat_count; ++repeat) {
      measure_neighbor("idle", addresses.second, [] { return "-"; });
      measure_neighbor("full handshakes", addresses.second, [&] { return run_handshakes(addresses.first); });
    }
  }

  void run_shell(const std::string& script) const {
    require_value(run_program({"sh", "-ec", script}, directory_ / "shell.log", kSetupTimeout));
  }

  // The servers and the clients have a network namespace each, with a veth pair between them.
  void measure_full_link() {
    require_value(enter_client_namespace(directory_));
    run_shell(
        "ip link add server type veth peer name client; ip address add 10.0.0.1/24 dev server; ip link set "
        "server up");
    ServerGroup uncapped(directory_ / "uncapped");
    ServerGroup capped(directory_ / "capped");
    const auto cap = static_cast<uint64_t>(kSaleShare * kLinkBytesPerSecond);
    const std::map<std::string, std::pair<HostPort, HostPort>> setups = {
        {"sale without a cap", start_memtide(uncapped, {.listen = {"10.0.0.1", 11211}})},
        {"sale capped at 80%",
         start_memtide(capped, {.listen = {"10.0.0.1", 11311}, .max_client_bandwidth = cap})}};
    for (const auto& [name, addresses] : setups) store_items(addresses.first, kSaleItems, /*uses_tls=*/false);
    require_value(enter_client_namespace(directory_));
    run_shell(
        fmt::format("in_server='nsenter --net --target {}'; $in_server ip link set client netns $$; "
                    "$in_server tc qdisc add dev server root tbf rate 1gbit burst 32k limit 1500k; "
                    "ip address add 10.0.0.2/24 dev client; ip link set client up",
                    capped.list_pids().front()));
    const LoadShape sale{.keys_per_second = 2 * static_cast<double>(cap) / kSaleItems.value_bytes};
    for (unsigned repeat = 0; repeat < arguments_.repeat_count; ++repeat) {
      for (const auto& setup : setups) {
        measure_neighbor(setup.first, setup.second.second, [&] {
          const RoundResult result =
              run_load(*open_client(Role::kLoad, setup.second.first, kSaleItems, sale, /*uses_tls=*/false),
                       arguments_.duration);
          return fmt::format("{:.0f} MB/s", static_cast<double>(result.counters.hits) *
                                                kSaleItems.value_bytes / result.seconds / 1e6);
        });
      }
    }
  }

  const Arguments& arguments_;
  const std::filesystem::path directory_ = std::filesystem::absolute(arguments_.directory);
  const TlsConfig tls_{.certificate_file = directory_ / "server.pem", .key_file = directory_ / "server.key"};
  const std::shared_ptr<SSL_CTX> tls_context_{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  cpu_set_t allowed_cpus_{};
  std::atomic<uint64_t> wrong_values_ = 0;
  std::vector<TextRow> rows_;
};

}  // namespace

void add_isolation_command(CLI::App& app, CommandTable& commands) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("isolation", "Measure TLS, and one tenant's latency beside another's surge");
  command->add_option("experiment", arguments->experiment)
      ->required()
      ->check(CLI::IsMember({"tls", "handshakes", "bandwidth"}));
  add_parsed_option(*command, "--duration", "DURATION", arguments->duration,
                    restrict_range(parse_duration, "10ms", "1h"), "Of one measurement [3s]");
  command->option_defaults()->always_capture_default();
  command->add_option("--repeats", arguments->repeat_count, "Measurements of each row")
      ->check(CLI::Range(1, 100));
  command->add_option("--server-threads", arguments->server_threads, "Also the server's CPUs")
      ->check(CLI::Range(1, 256));
  command->add_option("--rate", arguments->handshakes_per_second, "Handshakes per second")
      ->check(CLI::Range(1.0, 1e6));
  command->add_option("--groups", arguments->groups,
                      "The clients' key exchange, such as X25519 [the system's]");
  command->add_option("--memtide", arguments->executable, "The memtide program [beside this one]");
  command->add_option("--output-directory", arguments->directory, "For configurations and logs");
  commands[command] = [arguments]() -> Result<bool> {
    try {
      return Experiment(*arguments).run_and_print();
    } catch (const std::runtime_error& error) {
      return tl::unexpected(error.what());
    }
  };
}

}  // namespace memtide::bench
