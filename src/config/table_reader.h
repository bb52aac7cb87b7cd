// Reads typed values from the tables of a TOML file, with errors that name the file, the line and the cause.
// Keys match in any letter case, with "-" or "_". Not thread-safe.
#pragma once

#include <toml++/toml.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "base/result.h"

namespace memtide {

// A parsed file and the first error found in it. Reading continues after an error, so callers check once.
class TomlFile {
 public:
  TomlFile(std::string_view text, std::string file_name);

  const toml::table& get_root() const { return root_; }
  void report_error(uint32_t line, std::string_view cause);
  const std::optional<std::string>& get_error() const { return error_; }

 private:
  std::string file_name_;
  toml::table root_;
  std::optional<std::string> error_;
};

class TableReader {
 public:
  // Reports any key of `table` that is not in `known_keys`. `title` names the table in errors.
  TableReader(TomlFile& file, const toml::table& table, std::string title,
              const std::vector<std::string_view>& known_keys);

  bool has_key(std::string_view key) const { return nodes_.contains(key); }
  void require_keys(std::initializer_list<std::string_view> keys);
  // The line of `key`, or of the table's header if the key is absent.
  uint32_t get_line(std::string_view key) const;

  template <typename... Args>
  void report_error(std::string_view key, fmt::format_string<Args...> format, Args&&... args) {
    file_.report_error(get_line(key), fmt::format(format, std::forward<Args>(args)...));
  }

  // Sets `target` to the result of `parse` on the text of the string or number at `key`, if there is one.
  template <typename Target, typename Parser>
  void read_value(std::string_view key, Target& target, const Parser& parse) {
    if (const toml::node* node = find_node(key)) {
      if (auto value = parse_node(key, *node, parse)) target = std::move(*value);
    }
  }

  // Also accepts strings such as "false" and "no".
  void read_boolean(std::string_view key, bool& target);

  // Appends each element of the array at `key`. A single value counts as an array of one.
  template <typename T, typename Parser>
  void read_list(std::string_view key, std::vector<T>& target, const Parser& parse) {
    for (const toml::node* node : find_elements(key)) {
      if (auto value = parse_node(key, *node, parse)) target.push_back(std::move(*value));
    }
  }

  // An absent table reads as empty.
  const toml::table& get_table(std::string_view key);
  // A single table counts as an array of one.
  std::vector<const toml::table*> get_tables(std::string_view key);

 private:
  const toml::node* find_node(std::string_view key) const;
  std::vector<const toml::node*> find_elements(std::string_view key) const;
  static Result<std::string> get_text(const toml::node& node);

  template <typename Parser>
  std::invoke_result_t<Parser, std::string> parse_node(std::string_view key, const toml::node& node,
                                                       const Parser& parse) {
    auto value = get_text(node).and_then(parse);
    if (!value) file_.report_error(node.source().begin.line, fmt::format("{}: {}", key, value.error()));
    return value;
  }

  TomlFile& file_;
  uint32_t header_line_;
  std::string title_;
  std::map<std::string, const toml::node*, std::less<>> nodes_;  // By normalized key.
};

}  // namespace memtide
