#include "admin/commands.h"

#include <nlohmann/json.hpp>

#include "admin/reports.h"
#include "base/units.h"

namespace memtide {
namespace {

using nlohmann::json;

constexpr auto kMaxDuration = std::chrono::days(30);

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

Result<json> dispatch_command(AdminBackend& backend, std::string_view path, const json& arguments) {
  if (path == "/v1/reserve") return reserve_pages(backend, arguments);
  if (path == "/v1/recall") return json{{"recalled_pages", backend.recall_pages()}};
  if (path == "/v1/drain") {
    return get_duration_argument(arguments, "notice").map([&](Duration notice) {
      backend.start_drain(notice);
      return json{{"draining", true}};
    });
  }
  backend.stop_drain();
  return json{{"draining", false}};
}

}  // namespace

bool is_command_path(std::string_view path) {
  return path == "/v1/recall" || path == "/v1/drain" || path == "/v1/undrain" || path == "/v1/reserve";
}

Result<std::string> execute_command(AdminBackend& backend, std::string_view path, std::string_view body) {
  return dispatch_command(backend, path, json::parse(body, nullptr, /*allow_exceptions=*/false))
      .map([&](json result) {
        const std::shared_ptr<const Config> config = backend.get_config();
        result["node"] = config->node.name;
        result["page_bytes"] = config->node.page_bytes;
        return serialize_json(result);
      });
}

}  // namespace memtide
