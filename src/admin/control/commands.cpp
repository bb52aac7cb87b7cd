#include "admin/control/commands.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "admin/json_parser.h"
#include "admin/reports.h"
#include "base/units.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr auto kMaxDuration = std::chrono::days(30);
constexpr std::string_view kReloadPath = "/v1/reload";
constexpr std::string_view kStopForwardingPath = "/v1/stop-forwarding";
constexpr std::string_view kCheckReloadPath = "/v1/check-reload";

Result<std::string> get_argument(const json& arguments, const char* name) {
  const auto argument = arguments.find(name);
  if (argument == arguments.end() || !argument->is_string()) {
    return make_error(R"(expected a JSON object with the string "{}")", name);
  }
  return argument->get<std::string>();
}

Result<Duration> get_duration_argument(const json& arguments, const char* name) {
  Result<Duration> duration = get_argument(arguments, name).and_then(parse_duration);
  if (duration && *duration > kMaxDuration)
    return make_error("the {} exceeds {} days", name, kMaxDuration.count());
  return duration;
}

Result<json> reserve_pages(AdminBackend& backend, const json& arguments) {
  const Result<std::string> tenant = get_argument(arguments, "tenant");
  if (!tenant) return tl::unexpected(tenant.error());
  const Result<uint64_t> size_bytes = get_argument(arguments, "size").and_then(parse_size);
  if (!size_bytes) return tl::unexpected(size_bytes.error());
  const Result<Duration> duration = get_duration_argument(arguments, "duration");
  if (!duration) return tl::unexpected(duration.error());
  if (*size_bytes > 0 && *duration == Duration::zero()) return make_error("the duration must be above 0");
  const std::shared_ptr<const Config> config = backend.get_config();
  const uint32_t page_count = config->to_pages(*size_bytes + config->node.page_bytes - 1);
  return backend.reserve_pages(*tenant, page_count, *duration).map([&]() -> json {
    return {{"tenant", *tenant}, {"reserved_pages", page_count}, {"reserved_seconds", to_seconds(*duration)}};
  });
}

Result<json> recall_pages(AdminBackend& backend, const json& /*arguments*/) {
  return json{{"recalled_pages", backend.recall_pages()}};
}

Result<json> start_drain(AdminBackend& backend, const json& arguments) {
  if (!arguments.contains("notice")) {
    backend.start_drain(std::nullopt);
    return json{{"draining", true}};
  }
  return get_duration_argument(arguments, "notice").map([&](Duration notice) {
    backend.start_drain(notice);
    return json{{"draining", true}};
  });
}

Result<json> stop_drain(AdminBackend& backend, const json& /*arguments*/) {
  backend.stop_drain();
  return json{{"draining", false}};
}

Result<json> forget_server(AdminBackend& backend, const json& arguments) {
  return get_argument(arguments, "node").and_then([&](const std::string& node) {
    return backend.forget_server(node).map([&] { return json{{"forgotten", node}}; });
  });
}

Result<json> move_tenant(AdminBackend& backend, const json& arguments) {
  const Result<std::string> tenant = get_argument(arguments, "tenant");
  if (!tenant) return tl::unexpected(tenant.error());
  const Result<std::string> destination = get_argument(arguments, "to");
  if (!destination) return tl::unexpected(destination.error());
  MoveCommand command{.tenant = *tenant, .destination = *destination};
  if (arguments.contains("listen")) {
    const Result<HostPort> listen = get_argument(arguments, "listen").and_then(parse_host_port);
    if (!listen) return tl::unexpected(listen.error());
    command.listen = *listen;
  }
  return backend.move_tenant(command).map([&](const MoveReport& report) {
    return json{{"tenant", *tenant},
                {"shard", report.shard},
                {"to", *destination},
                {"listen", report.listen},
                {"item_count", report.item_count},
                {"copied_bytes", report.byte_count},
                {"copy_seconds", to_seconds(report.copy_time)},
                {"pause_seconds", to_seconds(report.pause_time)}};
  });
}

Result<json> stop_forwarding(AdminBackend& backend, const json& arguments) {
  return (arguments.contains("tenant") ? get_argument(arguments, "tenant") : std::string())
      .and_then([&](const std::string& tenant) { return backend.stop_forwarding(tenant); })
      .map([](const std::vector<std::string>& addresses) { return json{{"closed_addresses", addresses}}; });
}

template <ReloadMode Mode>
Result<json> reload_config(AdminBackend& backend, const json& arguments) {
  const auto force = arguments.find("force");
  return backend.reload_config(Mode, force != arguments.end() && *force == true)
      .map([](const ReloadReport& report) {
        json removed = json::array();
        for (const auto& [name, item_count] : report.removed_tenants)
          removed.push_back({{"name", name}, {"item_count", item_count}});
        json result{{"path", report.path},
                    {"applied", Mode == ReloadMode::kApply},
                    {"changes", report.changes},
                    {"removed_tenants", removed}};
        if (!report.warning.empty()) result["warning"] = report.warning;
        return result;
      });
}

struct Command {
  std::string_view path;
  Result<json> (*execute)(AdminBackend& backend, const json& arguments);
  bool changes_saved_state = false;
};

constexpr auto kCommands = std::to_array<Command>({
    {"/v1/recall", recall_pages},
    {"/v1/drain", start_drain, true},
    {"/v1/undrain", stop_drain, true},
    {"/v1/reserve", reserve_pages, true},
    {"/v1/forget", forget_server, true},
    {kMovePath, move_tenant},
    {kStopForwardingPath, stop_forwarding},
    {kReloadPath, reload_config<ReloadMode::kApply>},
    {kCheckReloadPath, reload_config<ReloadMode::kDryRun>},
});

}  // namespace

bool is_command_path(std::string_view path) {
  return std::ranges::count(kCommands, path, &Command::path) > 0;
}

bool is_reload_path(std::string_view path) {
  return path == kReloadPath || path == kCheckReloadPath || path == kStopForwardingPath;
}

Result<std::string> execute_command(AdminBackend& backend, std::string_view path, std::string_view body) {
  const Command& command = *std::ranges::find(kCommands, path, &Command::path);
  return command.execute(backend, parse_json(body).value_or(json())).map([&](json result) {
    if (const Result<> saved = command.changes_saved_state ? backend.save_state() : Result<>(); !saved)
      result["warning"] =
          fmt::format("this lasts only until a restart: {}; set state_directory", saved.error());
    const std::shared_ptr<const Config> config = backend.get_config();
    result["node"] = config->node.name;
    result["page_bytes"] = config->node.page_bytes;
    return serialize_json(result);
  });
}

}  // namespace memtide
