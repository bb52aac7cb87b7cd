// Structured logs: one line of key=value pairs for each event, on standard error. Thread-safe.
//
//   log_event(LogLevel::kInfo, "tenant_added", "tenant={:?} size_pages={}", name, size_pages);
//
// Format text from users and peers with {:?}, which quotes and escapes it.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace memtide {

enum class LogLevel : uint8_t { kDebug, kInfo, kWarning, kError };

// `name` is "debug", "info" (the default), "warning" or "error".
void set_log_level(const std::string& name);
bool is_log_level_enabled(LogLevel level);

// From now on a thread writes the lines, so that a full pipe or a stalled disk delays callers for at most 100
// ms. Lines beyond 1 MiB of unwritten ones are dropped, and the next line reports their number. Call it once,
// before other threads log. Throws std::system_error if the system refuses a thread.
void start_background_logging();
// Waits up to 1 s for the lines that are not written yet.
void flush_log();

// Each `event` name has its own rate limit: a burst of 20 lines, then one line per second. The next line
// that is written reports the number of suppressed ones.
void write_log_line(LogLevel level, std::string_view event, std::string_view fields);

// For an audit trail: neither the log level nor a rate limit applies.
void write_audit_line(std::string_view event, std::string_view fields);

template <typename... Args>
void log_event(LogLevel level, std::string_view event, fmt::format_string<Args...> fields, Args&&... args) {
  if (is_log_level_enabled(level))
    write_log_line(level, event, fmt::format(fields, std::forward<Args>(args)...));
}

}  // namespace memtide
