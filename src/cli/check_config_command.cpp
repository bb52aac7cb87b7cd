// `memtide check-config`.
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "admin/reports.h"
#include "base/text_table.h"
#include "base/units.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "config/resource_limits.h"
#include "server/placement/placement_records.h"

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

// Returns the configuration with which the server would start, unless its seeds know of later moves.
Result<Config> apply_placement_file(const Config& file, const std::filesystem::path& config_path) {
  const std::filesystem::path path = get_state_path(file, config_path, "placement");
  if (access(path.c_str(), R_OK) != 0 && errno == EACCES) {
    report_error(kExitSuccess,
                 fmt::format("warning: {} is not checked: {}", path.string(), describe_errno()));
    return file;
  }
  return load_placements(path, file.node.name).and_then([&](PlacementRecords records) {
    records.adopt_config(records.apply_default_shards(file));
    return records.override_config(file).map_error([&](const std::string& error) {
      return fmt::format("{} conflicts with {}, unless the seeds know of a later move: {}",
                         config_path.string(), path.string(), error);
    });
  });
}

}  // namespace

int run_check_config(const std::filesystem::path& path, bool prints_json) {
  const Result<Config> config = load_config(path);
  if (!config) return report_error(kExitNoResult, config.error());
  const Result<Config> placed = apply_placement_file(*config, path);
  if (!placed) return report_error(kExitNoResult, placed.error());
  print_text(prints_json ? format_summary_json(*config) : format_summary_text(path, *config));
  // The file may be meant for another machine.
  const Result<Config> fits = fit_to_memory(*placed, read_memory_limits());
  return fits ? kExitSuccess
              : report_error(kExitSuccess, "warning: it cannot be served here: " + fits.error());
}

}  // namespace memtide
