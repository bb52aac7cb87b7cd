// `memtide check-config`.
#include <nlohmann/json.hpp>

#include "admin/reports.h"
#include "base/text_table.h"
#include "base/units.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "config/resource_limits.h"

namespace memtide {
namespace {

std::string format_summary_json(const Config& config) {
  nlohmann::json tenants;
  for (const TenantConfig& tenant : config.tenants) {
    tenants.push_back({{"name", tenant.name},
                       {"listen", to_string(tenant.listen)},
                       {"size_bytes", tenant.size_bytes},
                       {"floor_bytes", tenant.floor_bytes},
                       {"weight", tenant.weight}});
  }
  return serialize_json({{"node", config.node.name},
                         {"mode", to_string(config.trading.mode)},
                         {"page_bytes", config.node.page_bytes},
                         {"pool_bytes", config.get_pool_bytes()},
                         {"tenants", tenants}}) +
         '\n';
}

std::string format_summary_text(const std::filesystem::path& path, const Config& config) {
  std::vector<TextRow> rows = {{"TENANT", "LISTEN", "SIZE", "FLOOR", "WEIGHT", "MAX REMOTE"}};
  for (const TenantConfig& tenant : config.tenants) {
    rows.push_back({tenant.name, to_string(tenant.listen), format_size(tenant.size_bytes),
                    format_size(tenant.floor_bytes), fmt::format("{}", tenant.weight),
                    tenant.max_remote_bytes ? format_size(*tenant.max_remote_bytes) : "-"});
  }
  return fmt::format("{} is valid: server {}, a pool of {}, trading mode {}\n\n{}", path.string(),
                     config.node.name, format_size(config.get_pool_bytes()), to_string(config.trading.mode),
                     format_text_table(rows, 2));
}

}  // namespace

int run_check_config(const std::filesystem::path& path, bool prints_json) {
  const Result<Config> config = load_config(path);
  if (!config) return report_error(kExitNoResult, config.error());
  print_text(prints_json ? format_summary_json(*config) : format_summary_text(path, *config));
  // The file may be meant for another machine.
  const Result<Config> fits = fit_to_memory(*config, read_memory_limits());
  return fits ? kExitSuccess
              : report_error(kExitSuccess, "warning: it cannot be served here: " + fits.error());
}

}  // namespace memtide
