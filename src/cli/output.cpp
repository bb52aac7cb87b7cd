#include "cli/output.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <iostream>

#include "base/text.h"

namespace memtide {
namespace {

size_t count_code_points(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
}

}  // namespace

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

TextTable::TextTable(std::vector<std::string> titles, size_t text_column_count)
    : text_column_count_(text_column_count), widths_(titles.size()) {
  add_row(std::move(titles));
}

void TextTable::add_row(std::vector<std::string> cells) {
  for (size_t i = 0; i < cells.size(); ++i) {
    cells[i] = escape_control_characters(cells[i]);
    widths_.at(i) = std::max(widths_.at(i), count_code_points(cells[i]));
  }
  rows_.push_back(std::move(cells));
}

std::string TextTable::format_rows() const {
  std::string text;
  for (const std::vector<std::string>& cells : rows_) {
    for (size_t i = 0; i < cells.size(); ++i) {
      const std::string padding(widths_[i] - count_code_points(cells[i]), ' ');
      text += i < text_column_count_ ? cells[i] + padding : padding + cells[i];
      text += "  ";
    }
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  return text;
}

}  // namespace memtide
