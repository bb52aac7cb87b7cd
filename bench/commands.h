// The subcommands of memtide-bench.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <string>
#include <type_traits>

#include "base/result.h"

namespace memtide::bench {

// Returns false after a wrong value or a failed audit.
using Command = std::function<Result<bool>()>;
using CommandTable = std::map<const CLI::App*, Command>;

inline constexpr const char* kDefaultOutputDirectory = "bench-results";

void add_workload_commands(CLI::App& app, CommandTable& commands);
void add_throughput_commands(CLI::App& app, CommandTable& commands);

// Adds an option whose text `parse` converts to `target`.
template <typename Target, typename Parser>
CLI::Option* add_parsed_option(CLI::App& app, const std::string& name, Target& target, const Parser& parse,
                               const std::string& description) {
  const auto store_value = [&target, parse = std::decay_t<const Parser&>(parse),
                            name](const std::string& text) {
    const auto value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error());
    target = *value;
  };
  return app.add_option_function<std::string>(name, store_value, description);
}

}  // namespace memtide::bench
