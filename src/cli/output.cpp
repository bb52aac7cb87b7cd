#include "cli/output.h"

#include <iostream>

#include "base/text.h"

namespace memtide {

void print_text(std::string_view text) { std::cout << text << std::flush; }

int report_error(int exit_code, std::string_view message) {
  std::cerr << "memtide: " << message << '\n';
  return exit_code;
}

std::string describe_unreachable_members(const std::vector<UnreachableMember>& members) {
  std::string text;
  for (const auto& [member, error] : members) {
    text += escape_control_characters(fmt::format("unreachable: {} at {}: {}", member.node,
                                                  to_string(member.admin_address), error)) +
            '\n';
  }
  return text;
}

}  // namespace memtide
