// Command-line options whose values a parser of this project converts. Users of this header link CLI11.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <utility>

namespace memtide {

// Adds an option whose text `parse` turns into a Result for `target`.
template <typename Target, typename Parser>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, const std::string& type_name,
                               Target& target, Parser parse, const std::string& description) {
  const auto assign_value = [name, parse = std::move(parse), &target](const std::string& text) {
    auto value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error());
    target = std::move(*value);
  };
  return command.add_option_function<std::string>(name, assign_value, description)->type_name(type_name);
}

}  // namespace memtide
