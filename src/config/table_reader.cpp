#include "config/table_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <cstdlib>

#include "base/text.h"

namespace memtide {
namespace {

constexpr size_t kMaxQuotedLineBytes = 200;
// toml++ recurses once for each part of a dotted key, without a limit of its own. Each of the 256 nested
// values that it allows can have such a key.
constexpr int kMaxDotsInKey = 16;

std::string normalize_key(std::string_view key) {
  std::string result = absl::AsciiStrToLower(std::string(key));
  std::ranges::replace(result, '-', '_');
  return result;
}

// Returns the index after the string that starts at `start`.
size_t skip_string(std::string_view text, size_t start) {
  const char quote = text[start];
  const std::string delimiter(text.substr(start).starts_with(std::string(3, quote)) ? 3 : 1, quote);
  size_t index = start + delimiter.size();
  while (index < text.size() && !text.substr(index).starts_with(delimiter)) {
    index += quote == '"' && text[index] == '\\' ? 2 : 1;
  }
  // The contents of a multi-line string may end with quotes.
  return delimiter.size() == 1 ? index + 1 : text.find_first_not_of(quote, index);
}

// Returns the line of the first key with more than kMaxDotsInKey dots.
std::optional<uint32_t> find_deep_key(std::string_view text) {
  int dot_count = 0;
  for (size_t index = 0; index < text.size();) {
    const char character = text[index];
    if (character == '=' || character == ',' || character == '\n') dot_count = 0;
    if (character == '.' && ++dot_count > kMaxDotsInKey)
      return 1 + std::ranges::count(text.substr(0, index), '\n');
    if (character == '"' || character == '\'') {
      index = skip_string(text, index);
    } else {
      index = character == '#' ? text.find('\n', index) : index + 1;
    }
  }
  return std::nullopt;
}

// Replaces each ${NAME} by that environment variable, whose value is not expanded, and each $${ by ${.
Result<std::string> expand_variables(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    if (text.starts_with("$${")) {
      result += "${";
      text.remove_prefix(3);
    } else if (text.starts_with("${")) {
      const size_t end = text.find('}');
      if (end == std::string_view::npos)
        return make_error(R"("${{" lacks its "}}"; a literal one is "$${{")");
      const std::string name(text.substr(2, end - 2));
      const char* value = secure_getenv(name.c_str());
      if (value == nullptr)
        return make_error(R"(the environment variable "{}" is not set)", escape_control_characters(name));
      // The conversion skips invalid sequences.
      if (boost::locale::conv::utf_to_utf<char>(value) != value)
        return make_error(R"(the environment variable "{}" is not UTF-8)", escape_control_characters(name));
      result += value;
      text.remove_prefix(end + 1);
    } else {
      result += text.front();
      text.remove_prefix(1);
    }
  }
  return result;
}

// Explains a syntax error, with a hint for the common ones.
std::string describe_syntax_error(const toml::parse_error& error, const std::vector<std::string>& lines) {
  std::string description(error.description());
  const size_t line_index = error.source().begin.line - 1;
  if (line_index >= lines.size()) return description;
  std::string line = lines[line_index].substr(0, kMaxQuotedLineBytes);
  absl::StripAsciiWhitespace(&line);
  if (line.find("\u201c") != std::string::npos || line.find("\u2018") != std::string::npos) {
    description = "typographic quotes are not TOML; use \"";
  } else if (line.find("\u00a0") != std::string::npos) {
    description += "; the line contains a no-break space (U+00A0), which is not TOML whitespace";
  } else if (line.find('\r') != std::string::npos) {
    description = "lines must end with LF or CRLF, not with CR alone";
  } else if (line.find('=') != std::string::npos && line.find_first_of("\"'") == std::string::npos &&
             description.find("redefine") == std::string::npos) {
    description += "; names, addresses and values with a unit need quotes";
  }
  return fmt::format("{}\n    {}", escape_control_characters(description), escape_control_characters(line));
}

}  // namespace

TomlFile::TomlFile(std::string_view text, std::string file_name) : file_name_(std::move(file_name)) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    report_error(1, "the file is UTF-16; save it as UTF-8");
    return;
  }
  if (const std::optional<uint32_t> line = find_deep_key(text)) {
    report_error(*line, fmt::format("invalid TOML: a key is nested more than {} levels deep", kMaxDotsInKey));
    return;
  }
  try {
    root_ = toml::parse(text);
  } catch (const toml::parse_error& error) {
    const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n');
    report_error(error.source().begin.line, "invalid TOML: " + describe_syntax_error(error, lines));
  }
}

void TomlFile::report_error(uint32_t line, std::string_view cause) {
  if (!error_) error_ = fmt::format("{}:{}: {}", file_name_, std::max(line, 1U), cause);
}

TableReader::TableReader(TomlFile& file, const toml::table& table, std::string title,
                         const std::vector<std::string_view>& known_keys)
    : file_(file), header_line_(table.source().begin.line), title_(std::move(title)) {
  for (const auto& [key, node] : table) {
    const std::string name = normalize_key(key.str());
    if (std::ranges::find(known_keys, name) == known_keys.end()) {
      file_.report_error(
          key.source().begin.line,
          fmt::format(R"(unknown key "{}" in {}; expected one of: {})", escape_control_characters(key.str()),
                      title_, fmt::join(known_keys, ", ")));
    } else if (const auto [existing, is_new] = nodes_.emplace(name, &node); !is_new) {
      const auto [first_line, second_line] =
          std::minmax(existing->second->source().begin.line, node.source().begin.line);
      file_.report_error(second_line, fmt::format(R"(duplicate key "{}": line {} has it in another spelling)",
                                                  name, first_line));
    }
  }
}

void TableReader::require_keys(std::initializer_list<std::string_view> keys) {
  for (const std::string_view key : keys) {
    if (!has_key(key)) report_error(key, R"({} lacks the required key "{}")", title_, key);
  }
}

void TableReader::read_boolean(std::string_view key, bool& target) {
  if (const toml::node* node = find_node(key); node != nullptr && node->is_boolean()) {
    target = node->as_boolean()->get();
    return;
  }
  read_value(key, target, [](const std::string& text) -> Result<bool> {
    if (bool value = false; absl::SimpleAtob(text, &value)) return value;
    return make_error(R"(expected true or false, but found "{}")", text);
  });
}

uint32_t TableReader::get_line(std::string_view key) const {
  const toml::node* node = find_node(key);
  return node == nullptr ? header_line_ : node->source().begin.line;
}

const toml::table& TableReader::get_table(std::string_view key) {
  static const toml::table kEmptyTable;
  const toml::node* node = find_node(key);
  if (node != nullptr && node->is_table()) return *node->as_table();
  if (node != nullptr) report_error(key, "{0} must be a table, written [{0}]", key);
  return kEmptyTable;
}

std::vector<const toml::table*> TableReader::get_tables(std::string_view key) {
  std::vector<const toml::table*> tables;
  for (const toml::node* node : find_elements(key)) {
    if (node->is_table()) {
      tables.push_back(node->as_table());
    } else {
      report_error(key, "each {0} must be a table, written [[{0}]]", key);
    }
  }
  return tables;
}

const toml::node* TableReader::find_node(std::string_view key) const {
  const auto entry = nodes_.find(key);
  return entry == nodes_.end() ? nullptr : entry->second;
}

std::vector<const toml::node*> TableReader::find_elements(std::string_view key) const {
  const toml::node* node = find_node(key);
  if (node == nullptr) return {};
  if (!node->is_array()) return {node};
  std::vector<const toml::node*> elements;
  for (const toml::node& element : *node->as_array()) elements.push_back(&element);
  return elements;
}

Result<std::string> TableReader::get_text(const toml::node& node) {
  if (const auto* integer = node.as_integer()) return std::to_string(integer->get());
  if (const auto* number = node.as_floating_point()) return fmt::format("{}", number->get());
  if (!node.is_string()) return make_error("expected a string or a number");
  return expand_variables(node.as_string()->get()).and_then([](std::string text) -> Result<std::string> {
    absl::StripAsciiWhitespace(&text);
    if (escape_control_characters(text) != text) return make_error("the value contains a control character");
    return text;
  });
}

}  // namespace memtide
