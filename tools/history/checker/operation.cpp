#include "tools/history/checker/operation.h"

#include <fmt/core.h>

#include <array>

namespace memtide::history {
namespace {

constexpr uint64_t kDigestBase = 0x9e3779b97f4a7c15;

constexpr auto kCommandNames = std::to_array<std::string_view>(
    {"get", "gets", "gat", "gats", "set", "add", "replace", "append", "prepend", "cas", "incr", "decr",
     "touch", "delete", "flush_all", "mg N", "md I"});
constexpr auto kReplyNames = std::to_array<std::string_view>(
    {"pending", "ok", "miss", "absent", "exists", "server error", "noreply", "lost", "abandoned"});

std::string format_value(const Value& value) {
  return fmt::format("{:x}/{}/{:x}", value.digest, value.chunk_count, value.flags);
}

std::string format_meta_flags(const Operation& operation) {
  const RecacheFlags flags = operation.recache_flags.value_or(RecacheFlags{});
  return fmt::format("{}{}{}{}{}", operation.vivifies ? fmt::format(" N J{}", operation.initial_number) : "",
                     operation.invalidates ? " I" : "", flags.is_stale ? " X" : "", flags.has_won ? " W" : "",
                     flags.has_other_winner ? " Z" : "");
}

}  // namespace

Value concatenate_values(const Value& first, const Value& second) {
  uint64_t digest = first.digest;
  for (uint32_t i = 0; i < second.chunk_count; ++i) digest *= kDigestBase;
  return {digest + second.digest, first.chunk_count + second.chunk_count, first.flags};
}

std::string_view to_string(Command command) { return kCommandNames[static_cast<size_t>(command)]; }

std::string to_string(const Operation& operation) {
  return fmt::format("[{:.6f}, {:.6f}] connection {}: {} argument={} ttl={} -> {} observed={} cas={}{}",
                     to_seconds(operation.invoked_at.time_since_epoch()),
                     to_seconds(operation.completed_at.time_since_epoch()), operation.connection_id,
                     to_string(operation.command), format_value(operation.argument), operation.ttl_seconds,
                     kReplyNames[static_cast<size_t>(operation.reply)], format_value(operation.observed),
                     operation.cas_token, format_meta_flags(operation));
}

}  // namespace memtide::history
