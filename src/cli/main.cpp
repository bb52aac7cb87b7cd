// The `memtide` program: parses the command line and runs one subcommand.
#include <CLI/CLI.hpp>
#include <functional>

#include "base/parsed_option.h"
#include "base/units.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "cli/inspection/fleet_view.h"
#include "config/secrets.h"
#include "config/value_parsers.h"
#include "migration/handover/validator_process.h"
#include "server/run_server.h"
#include "server/upgrade/handover_check.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Also accepts the dashboard's URL.
Result<HostPort> parse_admin_address(std::string_view text) {
  constexpr std::string_view kScheme = "http://";
  if (text.starts_with(kScheme)) text.remove_prefix(kScheme.size());
  if (text.ends_with('/')) text.remove_suffix(1);
  return parse_host_port(text);
}

Result<Duration> parse_interval(std::string_view text) {
  Result<Duration> duration = parse_duration(text);
  if (duration && (*duration < milliseconds(10) || *duration > std::chrono::hours(24))) {
    return make_error("{} is out of range: expected 10ms to 24h", text);
  }
  return duration;
}

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", "memtide " MEMTIDE_VERSION);
    app_.require_subcommand(0, 1);
    add_server_commands();
    add_cluster_command();
    add_view_commands();
    add_control_commands();
    add_move_commands();
  }

  int run_command(int argc, char** argv) {
    try {
      app_.parse(argc, argv);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? kExitSuccess : kExitNoResult;
    }
    if (!selected_action_) return report_error(kExitNoResult, "a subcommand is required\n\n" + app_.help());
    return selected_action_();
  }

 private:
  CLI::App& add_command(const std::string& name, const std::string& description,
                        std::function<int()> action) {
    return *app_.add_subcommand(name, description)->callback([this, action = std::move(action)] {
      selected_action_ = action;
    });
  }

  // A server that has not loaded the operator key yet takes the cluster key.
  void select_keys(const NodeConfig& node) {
    if (!node.cluster_keys.empty()) client_.key = node.cluster_keys.front();
    if (!node.operator_key.empty()) client_.fallback_key = std::exchange(client_.key, node.operator_key);
  }

  // A command that reaches the fleet through the admin interface.
  CLI::App& add_client_command(const std::string& name, const std::string& description,
                               Duration default_timeout, const std::function<int()>& action) {
    CLI::App& command = add_command(name, description, [this, default_timeout, action] {
      if (config_) {
        client_.admin_address = config_->node.admin_listen;
        if (is_wildcard(client_.admin_address.host)) client_.admin_address.host = "localhost";
        if (client_.key.empty()) select_keys(config_->node);
      }
      if (config_ && !admin_address_ && client_.node.empty()) {
        client_.config_path = config_path_;
        client_.config_node = config_->node.name;
      }
      client_.admin_address = admin_address_.value_or(client_.admin_address);
      client_.http.timeout = timeout_.value_or(default_timeout);
      return action();
    });
    add_parsed_option(command, "--admin", "HOST:PORT", admin_address_, parse_admin_address,
                      "The admin address of any server (default: 127.0.0.1:7401)");
    // An error in a tenant, such as an expired certificate, must not prevent a command.
    add_parsed_option(command, "-c,--config", "FILE", config_, load_node_config,
                      "Take the admin address and the key from a server's configuration")
        ->each([this](const std::string& path) { config_path_ = path; });
    add_parsed_option(command, "--timeout", "DURATION", timeout_, parse_interval,
                      fmt::format("For each request (default: {})", format_duration(default_timeout)));
    command.add_flag("--json", client_.prints_json, "Print JSON");
    return command;
  }

  // A command that needs a key.
  CLI::App& add_signed_command(const std::string& name, const std::string& description,
                               const std::function<int()>& action, Duration default_timeout = seconds(10)) {
    CLI::App& command = add_client_command(name, description, default_timeout, action);
    add_parsed_option(command, "--key-file,--cluster-key-file", "FILE", client_.key, load_cluster_key,
                      "The operator key, or else the cluster key, if the server has one")
        ->envname("MEMTIDE_KEY_FILE");
    return command;
  }

  CLI::App& add_control_command(const std::string& name, const std::string& description,
                                const std::function<int()>& action, Duration default_timeout = seconds(10)) {
    CLI::App& command = add_signed_command(name, description, action, default_timeout);
    command.add_option("--node", client_.node, "Act on this server of the fleet")->type_name("NAME");
    return command;
  }

  void add_server_commands() {
    add_command("serve", "Run one server in the foreground", [this] { return run_server(config_path_); })
        .add_option("-c,--config", config_path_, "The server's configuration")
        ->type_name("FILE")
        ->required();
    add_command(ValidatorProcess::kCommand, "", [this]() -> int { run_handover_check(config_path_); })
        .group("")  // Hides it.
        ->add_option("--config", config_path_);
    CLI::App& check = add_command("check-config", "Validate a configuration file",
                                  [this] { return run_check_config(config_path_, client_.prints_json); });
    check.add_option("FILE", config_path_, "A server's configuration")->required();
    check.add_flag("--json", client_.prints_json, "Print JSON");
  }

  void add_cluster_command() {
    CLI::App& command = add_command("cluster", "Run a local fleet until interrupted",
                                    [this] { return run_cluster(cluster_); });
    command.add_option("--servers", cluster_.server_count, "The number of servers")
        ->required()
        ->check(CLI::Range(1, 5000));
    command.add_option("--tenants", cluster_.tenants_per_server, "Tenants on each server (default: 1)")
        ->check(CLI::Range(1, 5000));
    command.add_option("--worker-threads", cluster_.worker_threads, "Threads of each server (default: 1)");
    add_parsed_option(command, "--size", "SIZE", cluster_.size_bytes, parse_size,
                      "Each tenant's size (default: 64MiB, or less in a large fleet)");
    add_parsed_option(command, "--page-size", "SIZE", cluster_.page_bytes, parse_page_size,
                      "The page size (default: 1MiB)");
    add_parsed_option(command, "--mode", "MODE", cluster_.mode, parse_trading_mode,
                      "fleet (default), local or off");
    add_parsed_option(command, "--injected-latency", "DURATION", cluster_.injected_latency, parse_duration,
                      "Added to each page operation");
    add_parsed_option(command, "--idle-age", "DURATION", cluster_.idle_age, parse_duration,
                      "Data unused for this long may be taken without a measured gain (default: 1h)");
    command.add_option("--directory", cluster_.directory, "Keep the configurations and logs here")
        ->type_name("PATH");
    command.add_flag("--json", cluster_.prints_json, "Print JSON");
  }

  void add_view_commands() {
    CLI::App& status = add_client_command("status", "Show the fleet's servers and tenants", seconds(1),
                                          [this] { return run_status(client_, view_); });
    CLI::App& top = add_client_command("top", "Show the fleet continuously", seconds(1),
                                       [this] { return run_top(client_, view_, top_); });
    for (CLI::App* command : {&status, &top}) {
      command->add_option("--sort", view_.sort_order, "The order of rows (default: misses)")
          ->check(CLI::IsMember(get_sort_orders()))
          ->excludes("--json");
      command->add_option("--filter", view_.filter, "Show only tenants or servers whose name contains this")
          ->excludes("--json");
      command->add_flag("--shards", view_.lists_shards, "Show each shard of a tenant in its own row")
          ->excludes("--json");
    }
    add_parsed_option(top, "--interval", "DURATION", top_.interval, parse_interval,
                      "Between updates (default: 2s)");
    top.add_option("-n,--iterations", top_.iteration_count, "Exit after this many updates");
    CLI::App& audit = add_client_command(
        "audit", "Cross-check all ledgers; exit with 0 if exact, 1 on a violation, 2 if incomplete",
        seconds(5), [this] { return run_audit(client_, settle_timeout_); });
    add_parsed_option(audit, "--settle", "DURATION", settle_timeout_, parse_interval,
                      "How long a mismatch must persist; above lease_term + 3s (default: 10s)");
    CLI::App& report = add_client_command("report", "Advise on sizes, and show what trading has saved",
                                          seconds(10), [this] { return run_report(client_, report_); });
    add_parsed_option(report, "--since", "DURATION", report_.since,
                      restrict_range(parse_duration, "1s", "35d"), "How far to look back (default: 7d)");
    report.add_flag("--csv", report_.prints_csv, "Print a CSV row for each tenant")->excludes("--json");
    CLI::App& hotkeys = add_client_command("hotkeys", "Show a tenant's most requested keys", seconds(5),
                                           [this] { return run_hotkeys(client_, hotkeys_); });
    hotkeys.add_option("TENANT", hotkeys_.tenant, "The tenant's name")->required();
    add_parsed_option(hotkeys, "--password-file", "FILE", hotkeys_.credentials, load_credentials,
                      "A line USER:PASSWORD, if the tenant requires one");
    const auto add_file = [&](const std::string& name, std::string& path, const std::string& description) {
      return hotkeys.add_option(name, path, description)->check(CLI::ExistingFile);
    };
    TlsClientOptions& tls = hotkeys_.tls;
    CLI::Option* authorities = add_file("--tls-ca-file", tls.ca_file, "Use TLS, and trust these authorities");
    add_file("--tls-certificate-file", tls.certificate_file, "A client certificate")
        ->needs(authorities)
        ->needs(add_file("--tls-key-file", tls.key_file, "The key of the client certificate"));
    hotkeys
        .add_option("--tls-server-name", tls.server_name,
                    "The name in the shards' certificates (default: each host)")
        ->needs(authorities);
  }

  void add_control_commands() {
    add_control_command("recall", "Take back a server's lent pages at once",
                        [this] { return run_recall(client_); });
    CLI::App& drain =
        add_control_command("drain", "Stop a server's lending, and let its borrowers move their data",
                            [this] { return run_drain(client_, drain_); });
    add_parsed_option(drain, "--notice", "DURATION", drain_.notice, parse_duration,
                      "Recall what is still lent after this (default: wait while pages keep returning)");
    drain.add_flag("--no-wait", drain_.skips_wait, "Return without following the progress");
    drain.add_flag("--force", drain_.is_forced, "Drain even if the borrowers would lose items");
    drain.add_flag("--undo", drain_.is_undo, "Let the server lend again")->excludes("--notice");
    CLI::App& reserve = add_control_command("reserve", "Let a tenant hold idle memory ahead of a surge",
                                            [this] { return run_reserve(client_, reserve_); });
    reserve.add_option("TENANT", reserve_.tenant, "The tenant's name")->required();
    add_parsed_option(reserve, "SIZE", "SIZE", reserve_.size_bytes, parse_size,
                      "The memory to hold in all, over all shards and with its own; 0 cancels")
        ->required();
    add_parsed_option(reserve, "--for", "DURATION", reserve_.duration, parse_duration, "How long to hold it");
    reserve.add_flag("--wait", reserve_.waits, "Return once the tenant holds the memory");
    CLI::App& reload =
        add_control_command("reload", "Apply a server's configuration file, whole or not at all",
                            [this] { return run_reload(client_, is_dry_run_, is_reload_forced_); });
    reload.add_flag("--dry-run", is_dry_run_, "Only say what the reload would change and empty");
    reload.add_flag("--force", is_reload_forced_, "Also rename a tenant that has items, which empties it");
    add_control_command(
        "upgrade", "Hand a running server over to the program that is now at its path",
        [this] { return run_upgrade(client_, is_fleet_wide_); }, seconds(60))
        .add_flag("--fleet", is_fleet_wide_, "Upgrade each server in turn, and stop at the first failure")
        ->excludes("--node");
    CLI::App& forget =
        add_signed_command("forget", "Remove a dead or stopped server from the fleet's records",
                           [this] { return run_forget(client_, forgotten_node_); });
    forget.add_option("NODE", forgotten_node_, "The server's name")->required();
  }

  void add_move_commands() {
    static constexpr Duration kMoveTimeout = std::chrono::hours(1);
    CLI::App& move = add_signed_command("move", "Move a tenant with its items to another server", [this] {
      move_.timeout = timeout_.value_or(kMoveTimeout);
      return run_move(client_, move_);
    });
    move.add_option("TENANT", move_.tenant, "The tenant's name")->required();
    move.add_option("--to", move_.destination, "The destination")->type_name("NODE")->required();
    move.add_option("--from,--node", client_.node, "The source, if the tenant has several shards")
        ->type_name("NODE");
    move.add_option("--shard", move_.shard, "The shard, as `memtide endpoints` names it")->type_name("NAME");
    add_parsed_option(
        move, "--listen", "HOST:PORT", move_.listen, parse_host_port,
        "The tenant's new address (default: its port at the destination, or the next free one)");
    move.add_flag("--force", move_.is_forced, "Move even if tenants would lose items");
    CLI::App& evacuate =
        add_signed_command("evacuate", "Move all tenants off a server, and drain it", [this] {
          evacuate_.move_timeout = timeout_.value_or(kMoveTimeout);
          return run_evacuate(client_, evacuate_);
        });
    evacuate.add_option("NODE", evacuate_.node, "The server's name")->required();
    evacuate.add_flag("--force", evacuate_.is_forced, "Evacuate even if tenants would lose items");
    evacuate.add_flag("--dry-run", evacuate_.is_dry_run, "Only say where each tenant would go");
    CLI::App& endpoints =
        add_client_command("endpoints", "Show the current address of each shard", seconds(5),
                           [this] { return run_endpoints(client_, endpoints_); });
    endpoints.add_option("TENANT", endpoints_.tenant, "Only this tenant");
    endpoints.add_option("--format", endpoints_.format, "Print a proxy's pools")
        ->check(CLI::IsMember({"twemproxy", "mcrouter"}))
        ->excludes("--json");
    add_control_command("stop-forwarding", "Close a server's old addresses of tenants that have moved",
                        [this] { return run_stop_forwarding(client_, move_.tenant); })
        .add_option("TENANT", move_.tenant, "Only this tenant");
  }

  CLI::App app_{"A memcached-compatible cache fleet whose tenants borrow idle memory from other servers.",
                "memtide"};
  std::function<int()> selected_action_;
  std::string config_path_;
  std::optional<Config> config_;
  std::optional<HostPort> admin_address_;
  std::optional<Duration> timeout_;
  Duration settle_timeout_ = seconds(10);
  ClientOptions client_;
  ClusterOptions cluster_;
  ViewOptions view_;
  TopOptions top_;
  ReportOptions report_;
  HotKeysOptions hotkeys_;
  DrainOptions drain_;
  ReserveOptions reserve_;
  MoveOptions move_;
  EvacuateOptions evacuate_;
  EndpointsOptions endpoints_;
  bool is_dry_run_ = false;
  bool is_reload_forced_ = false;
  bool is_fleet_wide_ = false;
  std::string forgotten_node_;
};

}  // namespace
}  // namespace memtide

int main(int argc, char** argv) {
  try {
    const int exit_code = memtide::CommandLine().run_command(argc, argv);
    return exit_code == memtide::kExitSuccess && memtide::has_output_failed() ? memtide::kExitNoResult
                                                                              : exit_code;
  } catch (const std::exception& error) {
    return memtide::report_error(memtide::kExitNoResult, error.what());
  }
}
