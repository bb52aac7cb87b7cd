// `memtide status` and `memtide top`.
#include <thread>

#include "admin/fleet/fleet_summary.h"
#include "cli/common/commands.h"
#include "cli/common/output.h"
#include "cli/inspection/fleet_view.h"
#include "cli/inspection/screen.h"

namespace memtide {
namespace {

Result<FleetStatus> fetch_statuses(const ClientOptions& client) {
  return fetch_fleet_status(client.admin_address, client.http);
}

bool has_iteration(const TopOptions& options, uint32_t iteration) {
  return options.iteration_count == 0 || iteration < options.iteration_count;
}

int run_full_screen(const ClientOptions& client, ViewOptions view, const TopOptions& options) {
  Result<FleetStatus> fleet = fetch_statuses(client);
  if (!fleet) return report_error(kExitNoResult, fleet.error());
  const Screen screen;
  for (uint32_t iteration = 0; has_iteration(options, iteration); ++iteration) {
    if (iteration > 0) fleet = fetch_statuses(client);
    Screen::draw_text(
        fmt::format("{}Sorted by {}. Keys: m)isses g)ets a)voided u)tility b)orrowed l)ent n)ame q)uit",
                    fleet ? format_fleet_view(*fleet, view, Screen::get_line_count()) : fleet.error() + "\n",
                    view.sort_order));
    const char key = screen.wait_for_key(options.interval);
    if (key == 'q') break;
    for (const auto& [name, field] : get_sort_orders()) {
      if (name.front() == key) view.sort_order = name;
    }
  }
  return kExitSuccess;
}

}  // namespace

int run_status(const ClientOptions& client, const ViewOptions& view) {
  const Result<FleetStatus> fleet = fetch_statuses(client);
  if (!fleet) return report_error(kExitNoResult, fleet.error());
  print_text(client.prints_json ? format_fleet_status(*fleet) + '\n' : format_fleet_view(*fleet, view));
  return kExitSuccess;
}

int run_top(const ClientOptions& client, const ViewOptions& view, const TopOptions& options) {
  if (!client.prints_json && Screen::is_terminal_available()) return run_full_screen(client, view, options);
  for (uint32_t iteration = 0; has_iteration(options, iteration); ++iteration) {
    if (iteration > 0) std::this_thread::sleep_for(options.interval);
    if (iteration > 0 && !client.prints_json) print_text("\n");
    if (const int exit_code = run_status(client, view); exit_code != kExitSuccess) return exit_code;
    if (has_output_failed()) return kExitNoResult;
  }
  return kExitSuccess;
}

}  // namespace memtide
