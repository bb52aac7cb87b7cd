#include "cli/common/output.h"

#include <fmt/format.h>

#include <cerrno>
#include <iostream>
#include <system_error>

#include "admin/fleet/fleet_summary.h"
#include "admin/fleet/member_json.h"
#include "base/text.h"
#include "base/units.h"

namespace memtide {
namespace {

// Such as "dead for 5 s, with 32 GiB and the tenants carts, search".
std::string describe_departure(const MemberSnapshot& member) {
  const ServerSummary& summary = member.summary;
  const size_t omitted_count = summary.tenant_count - summary.tenant_names.size();
  return fmt::format(
      "{} for {}, with {} and the tenants {}{}", to_string(member.state),
      format_duration(std::chrono::floor<std::chrono::seconds>(Clock::now() - member.departure_time)),
      format_size(uint64_t{summary.pool_pages} * member.node.page_bytes),
      fmt::join(summary.tenant_names, ", "),
      omitted_count > 0 ? fmt::format(" and {} more", omitted_count) : "");
}

}  // namespace

void print_text(std::string_view text) {
  if (has_output_failed()) return;
  std::cout << text << std::flush;
  if (has_output_failed())
    report_error(kExitNoResult, "cannot write to standard output: " + std::generic_category().message(errno));
}

bool has_output_failed() { return std::cout.fail(); }

int report_error(int exit_code, std::string_view message) {
  std::cerr << "memtide: " << message << '\n';
  return exit_code;
}

std::string describe_fleet_faults(const FleetStatus& fleet, size_t max_line_count) {
  std::vector<std::string> lines;
  for (const FleetProblem& problem : find_problems(fleet)) lines.push_back(problem.description);
  for (const auto& [member, error] : fleet.unreachable) {
    lines.push_back(fmt::format(
        "unreachable: {} at {}: {}{}", member.node.name, member.node.admin_address, error,
        member.state == MemberState::kDead ? fmt::format(" ({})", describe_departure(member)) : ""));
  }
  for (const auto& [member, error] : fleet.stopped)
    lines.push_back(fmt::format("stopped: {} at {} ({})", member.node.name, member.node.admin_address,
                                describe_departure(member)));
  lines.resize(std::min(lines.size(), max_line_count));
  std::string text;
  for (const std::string& line : lines) text += escape_control_characters(line) + '\n';
  return text;
}

}  // namespace memtide
