#include "admin/admin_server.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/control/authorization.h"
#include "admin/control/commands.h"
#include "admin/dashboard_assets.h"
#include "admin/fleet/fleet_proxy.h"
#include "admin/metrics.h"
#include "admin/reports.h"
#include "admin/usage/history.h"
#include "base/arithmetic.h"
#include "base/log.h"
#include "base/system/thread_pause.h"
#include "base/system/unique_descriptor.h"
#include "base/text.h"
#include "base/units.h"
#include "http/server.h"
#include "http/target.h"

namespace memtide {
namespace {

// The share of the memory budget for responses that clients have not read.
constexpr uint64_t kMinUnsentBytes = 4 * kMiB;
constexpr uint64_t kPoolBytesPerUnsentByte = 200;
constexpr size_t kMaxConcurrentMoves = 2;  // From this server. Further ones wait.
constexpr std::string_view kUpgradePath = "/v1/upgrade";
// An upgrade closes the admin connections, so those that have just been accepted get this time to be
// answered.
constexpr Duration kAcceptedRequestTime = std::chrono::milliseconds(20);

HttpResponse make_json_response(std::string body) {
  return {.headers = {{"content-type", "application/json"},
                      {"cache-control", "no-store"},
                      {"x-content-type-options", "nosniff"}},
          .body = std::move(body)};
}

HttpResponse make_json_response(const Result<std::string>& body, unsigned error_status) {
  return body ? make_json_response(*body) : make_text_response(error_status, body.error());
}

FleetProxy::Callback make_proxy_callback(HttpResponder respond) {
  return [respond = std::move(respond)](const Result<std::string>& body) {
    respond(make_json_response(body, kHttpBadGateway));
  };
}

void log_command(std::string_view path, const IpAddress& caller, std::string_view arguments,
                 const HttpResponse& response) {
  constexpr size_t kMaxFieldBytes = 1024;
  const bool is_ok = response.status == kHttpOk;
  const std::string_view text = response.body;
  write_audit_line(
      "operator_command",
      fmt::format("path={} caller={} arguments={:?} result={}{}", path, format_ip_address(caller),
                  arguments.substr(0, kMaxFieldBytes), is_ok ? "ok" : "failed",
                  is_ok ? ""
                        : fmt::format(" error={:?}", text.substr(0, std::min(text.find_last_not_of('\n') + 1,
                                                                             kMaxFieldBytes)))));
}

// Routes requests. Apart from start, the destructor and the commands, everything runs on the HTTP server's
// thread.
class AdminRouter final : public AdminServer {
 public:
  AdminRouter(AdminBackend& backend, UsageRecorder& usage)
      : backend_(backend), usage_(usage), startup_config_(backend.get_config()) {}
  ~AdminRouter() override {
    if (server_) server_->stop();
  }

  Result<> start_listening(ListeningSockets sockets) {
    const auto record_history = [this] {
      usage_.record_intervals(
          history_.record_snapshot(backend_.get_snapshot(),
                                   std::bind_front(&AdminBackend::get_curve, &backend_), Clock::now()),
          get_unix_time());
    };
    return HttpServer::start({.listen = get_node().admin_listen,
                              .sockets = std::move(sockets),
                              .handle_request = std::bind_front(&AdminRouter::handle_request, this),
                              .handle_tick = record_history,
                              .get_max_unsent_bytes =
                                  [this] {
                                    return kMinUnsentBytes + (backend_.get_config()->get_pool_bytes() /
                                                              kPoolBytesPerUnsentByte);
                                  }})
        .map([this](std::unique_ptr<HttpServer> server) { server_ = std::move(server); });
  }

  std::shared_ptr<void> pause_requests() override {
    auto pause = std::make_shared<ThreadPause>();
    boost::asio::post(command_thread_, pause->make_task());
    pause->wait_for_tasks();
    server_->set_accepting(false);
    std::this_thread::sleep_for(kAcceptedRequestTime);
    return {nullptr, [this, pause](void*) { server_->set_accepting(true); }};
  }

  const ListeningSockets& get_sockets() const override { return server_->get_sockets(); }

  void finish_upgrade(const Envelope& envelope, Duration pause) override {
    const UpgradeCommand& command = envelope.command;
    const UniqueDescriptor connection(command.descriptor);
    nlohmann::json result{{"node", get_node().name},
                          {"previous_version", envelope.release},
                          {"version", MEMTIDE_VERSION},
                          {"pause_seconds", to_seconds(pause)},
                          {"connection_count", envelope.count_connections()}};
    if (!command.warning.empty()) result["warning"] = command.warning;
    const HttpResponse response = make_json_response(serialize_json(result));
    log_command(kUpgradePath, command.caller, command.arguments, response);
    send_final_response(connection.get(), response);
  }

 private:
  // Use only the settings that a reload cannot change.
  const NodeConfig& get_node() const { return startup_config_->node; }

  void handle_request(const HttpRequest& request, const IpAddress& caller, const HttpResponder& respond) {
    Result<HttpTarget> target = parse_target(request.target);
    if (!target) {
      respond(make_text_response(kHttpBadRequest, target.error()));
    } else if (const Result<> addressed = check_addressee(request, caller); !addressed) {
      respond(make_text_response(kHttpMisdirectedRequest, addressed.error()));
    } else if (const char* method =
                   is_command_path(target->path) || target->path == kUpgradePath ? "POST" : "GET";
               request.method != method) {
      HttpResponse response =
          make_text_response(kHttpMethodNotAllowed, fmt::format("expected the method {}", method));
      response.headers["allow"] = method;
      respond(std::move(response));
    } else if (request.method == "POST") {
      handle_command(request, caller, target->path, respond);
    } else if (target->path == "/v1/fleet") {
      const HostPort& listen = get_node().admin_listen;
      proxy_.fetch_fleet_status({is_wildcard(listen.host) ? "localhost" : listen.host, listen.port},
                                make_proxy_callback(respond));
    } else if (const auto node = target->parameters.extract("node");
               node && node.mapped() != get_node().name) {
      forward_query(node.mapped(), *target, respond);
    } else {
      respond(handle_query(*target));
    }
  }

  Result<> check_addressee(const HttpRequest& request, const IpAddress& caller) const {
    if (request.headers.contains(kNodeHeader) && request.get_header(kNodeHeader) != get_node().name) {
      return make_error("this address belongs to server {}; check admin_listen and admin_advertise",
                        get_node().name);
    }
    // A web page can reach a loopback listener by rebinding its own DNS name. Any host name may be
    // that of a loopback address, which the caller's address then shows.
    const HostPort& listen = get_node().admin_listen;
    const std::string_view host = request.get_header("host");
    if ((parse_ip_address(listen.host) ? is_loopback(listen.host) : is_loopback(caller)) &&
        !has_loopback_host(request) && host != to_string(listen) &&
        host != to_string(get_node().admin_advertise)) {
      return make_error("admin_listen is a loopback address, so the Host header must be one too");
    }
    return {};
  }

  void handle_command(const HttpRequest& request, const IpAddress& caller, const std::string& path,
                      const HttpResponder& respond) {
    const std::shared_ptr<const Config> config = backend_.get_config();
    const Result<> authorized = authorizer_.authorize_command(request, caller, config->node.cluster_keys,
                                                              config->node.operator_key, Clock::now());
    if (!authorized) {
      log_event(LogLevel::kWarning, "operator_command_refused", "path={} caller={} error={:?}", path,
                format_ip_address(caller), authorized.error());
      return respond(make_text_response(kHttpForbidden, authorized.error()));
    }
    if (path == kUpgradePath) return start_upgrade(request, caller, respond);
    if (path == kMovePath && !move_threads_) move_threads_.emplace(kMaxConcurrentMoves);
    boost::asio::post(path == kMovePath      ? *move_threads_
                      : is_reload_path(path) ? reload_thread_
                                             : command_thread_,
                      [this, path, caller, body = request.body, respond] {
                        HttpResponse response = run_command(path, body);
                        log_command(path, caller, body, response);
                        respond(std::move(response));
                      });
  }

  // On the thread of reloads, which must not overlap with it.
  void start_upgrade(const HttpRequest& request, const IpAddress& caller, const HttpResponder& respond) {
    const auto connection =
        std::make_shared<UniqueDescriptor>(fcntl(request.descriptor, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
    boost::asio::post(reload_thread_, [this, connection, caller, body = request.body, respond] {
      const std::string cause = *connection ? backend_.upgrade_program({connection->get(), caller, body})
                                            : "the server has no free descriptor (see ulimit -n)";
      HttpResponse response = make_text_response(
          kHttpBadRequest,
          fmt::format("the upgrade is refused, and release {} keeps serving: {}", MEMTIDE_VERSION, cause));
      log_command(kUpgradePath, caller, body, response);
      respond(std::move(response));
    });
  }

  HttpResponse run_command(const std::string& path, const std::string& body) {
    try {
      return make_json_response(execute_command(backend_, path, body), kHttpBadRequest);
    } catch (const std::exception& exception) {
      return make_text_response(kHttpInternalError, exception.what());
    }
  }

  // Contacts only addresses from the member list, and only for the dashboard's two documents.
  void forward_query(const std::string& node, const HttpTarget& target, const HttpResponder& respond) {
    if (target.path != "/v1/tenant" && target.path != "/v1/trades") {
      respond(make_text_response(kHttpBadRequest, "only /v1/tenant and /v1/trades take the parameter node"));
      return;
    }
    for (const MemberSnapshot& member : backend_.get_members()) {
      if (member.node.name != node) continue;
      proxy_.forward_call(make_member_call(member.node, to_string(target)), make_proxy_callback(respond));
      return;
    }
    respond(make_text_response(kHttpNotFound,
                               fmt::format(R"(unknown server "{}")", escape_control_characters(node))));
  }

  HttpResponse handle_query(HttpTarget& target) {
    const std::string& path = target.path;
    if (path == "/readyz" && backend_.is_stopping())
      return make_text_response(kHttpServiceUnavailable, "stopping");
    if (path == "/healthz" || path == "/readyz") {
      return backend_.is_waiting() ? make_text_response(kHttpServiceUnavailable, "waiting")
                                   : make_text_response(kHttpOk, "ok");
    }
    if (path == "/metrics") {
      return {.headers = {{"content-type", "text/plain; version=0.0.4; charset=utf-8"}},
              .body = format_metrics(backend_.get_snapshot(), *backend_.get_config(), history_)};
    }
    if (path == "/v1/status")
      return make_json_response(format_status(backend_.get_snapshot(), *backend_.get_config(), history_));
    if (path == "/v1/ledger") {
      Result<std::string> ledger = format_ledger(backend_.get_ledger());
      return ledger ? make_json_response(std::move(*ledger))
                    : make_text_response(kHttpInternalError, ledger.error());
    }
    if (path == "/v1/shards")
      return make_json_response(format_moved_shards(backend_.get_snapshot().placement));
    if (path == "/v1/members")
      return make_json_response(format_members(backend_.get_members(), Clock::now()));
    if (path == "/v1/trades")
      return make_json_response(format_trades(backend_.get_recent_trades(), Clock::now()));
    if (path == "/v1/tenant") return describe_tenant(target.parameters["name"]);
    if (path == "/v1/usage") return describe_usage(target.parameters["since"]);
    if (path == "/v1/nonce")
      return make_json_response(fmt::format(R"({{"nonce":"{}"}})", authorizer_.issue_nonce(Clock::now())));
    return find_dashboard_asset(path).value_or(make_text_response(kHttpNotFound, "unknown path"));
  }

  HttpResponse describe_tenant(const std::string& name) {
    const std::shared_ptr<const Config> config = backend_.get_config();
    if (std::ranges::find(config->tenants, name, &TenantConfig::name) == config->tenants.end()) {
      return make_text_response(kHttpNotFound,
                                fmt::format(R"(unknown tenant "{}")", escape_control_characters(name)));
    }
    return make_json_response(
        format_tenant_details(backend_.get_curve(name), history_.get_samples(name), Clock::now()));
  }

  HttpResponse describe_usage(const std::string& since) {
    return make_json_response(parse_duration(since).map([&](Duration age) {
      const UnixSeconds seconds =
          std::min<int64_t>(age / std::chrono::seconds(1), UsageHistory::kRetentionSeconds);
      return usage_.format_usage(*backend_.get_config(), subtract_saturating(get_unix_time(), seconds));
    }),
                              kHttpBadRequest);
  }

  AdminBackend& backend_;
  UsageRecorder& usage_;
  std::shared_ptr<const Config> startup_config_;
  History history_;
  CommandAuthorizer authorizer_;
  std::unique_ptr<HttpServer> server_;
  // These hold responders, so they are destroyed before server_.
  FleetProxy proxy_;
  boost::asio::thread_pool command_thread_{1};  // A command may wait for a disk.
  boost::asio::thread_pool reload_thread_{1};   // A reload may wait for DNS, which must not delay a recall.
  std::optional<boost::asio::thread_pool> move_threads_;  // From the first move on.
};

}  // namespace

Result<std::unique_ptr<AdminServer>> AdminServer::start(AdminBackend& backend, UsageRecorder& usage,
                                                        ListeningSockets sockets) {
  auto router = std::make_unique<AdminRouter>(backend, usage);
  if (const Result<> started = router->start_listening(std::move(sockets)); !started)
    return make_error("admin_listen: {}", started.error());
  return router;
}

}  // namespace memtide
