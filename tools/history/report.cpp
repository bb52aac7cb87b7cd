#include "tools/history/report.h"

#include <algorithm>
#include <bit>
#include <nlohmann/json.hpp>

namespace memtide::history {
namespace {

constexpr size_t kMaxQuotedViolations = 5;
constexpr int kSignificantBits = 6;  // A bucket is at most 3% wide.

uint64_t get_bucket_bound(Duration latency) {
  const auto microseconds = static_cast<uint64_t>(latency / std::chrono::microseconds(1));
  const int shift = std::max(0, static_cast<int>(std::bit_width(microseconds)) - kSignificantBits);
  return ((microseconds >> shift) + 1) << shift;
}

}  // namespace

void Report::add_batch(std::span<const Request> requests, std::string_view protocol_name,
                       TimePoint scheduled_at) {
  const std::scoped_lock guard(mutex_);
  uint64_t& operation_count = interval_counts_["operations"];
  uint64_t& protocol_operation_count = interval_counts_[std::string(protocol_name) + "_operations"];
  uint64_t& hit_count = interval_counts_["hits"];
  uint64_t& miss_count = interval_counts_["misses"];
  for (const Request& request : requests) {
    if (request.ids.empty()) continue;
    const Operation& operation = request.operation;
    ++operation_count;
    ++protocol_operation_count;
    if (operation.reply == Reply::kLost) ++interval_counts_["lost_replies"];
    if (operation.reply == Reply::kAbandoned && !is_plain_read(operation.command))
      ++interval_counts_["abandoned_writes"];
    if (is_unanswered(operation.reply)) continue;
    if (operation.reply == Reply::kServerError && !request.is_oversized) ++interval_counts_["server_errors"];
    if (operation.command == Command::kFlushAll) ++interval_counts_["flushes"];
    if (const std::optional<RecacheFlags>& flags = operation.recache_flags; flags && flags->has_won)
      ++interval_counts_[flags->is_stale ? "stale_item_wins" : "vivified_item_wins"];
    if (is_retrieval(operation.command)) ++(operation.reply == Reply::kOk ? hit_count : miss_count);
    Histogram& latencies = is_plain_read(operation.command) ? get_latencies_ : update_latencies_;
    ++latencies[get_bucket_bound(operation.completed_at - scheduled_at)];
  }
}

void Report::add_count(const std::string& name, uint64_t count) { add_counts({{name, count}}); }

void Report::add_counts(const Counts& counts) {
  const std::scoped_lock guard(mutex_);
  for (const auto& [name, count] : counts) interval_counts_[name] += count;
}

void Report::add_violation(const std::string& description) {
  const std::scoped_lock guard(mutex_);
  ++interval_counts_["violations"];
  if (violations_.size() < kMaxQuotedViolations) violations_.push_back(description);
}

nlohmann::json Report::take_interval() {
  const std::scoped_lock guard(mutex_);
  for (const auto& [name, count] : interval_counts_) total_counts_[name] += count;
  return {{"time", to_seconds(Clock::now().time_since_epoch())},
          {"counts", std::exchange(interval_counts_, {})},
          {"get_latencies_us", std::exchange(get_latencies_, {})},
          {"update_latencies_us", std::exchange(update_latencies_, {})}};
}

nlohmann::json Report::get_summary() {
  const std::scoped_lock guard(mutex_);
  return {{"totals", total_counts_}, {"violations", violations_}};
}

}  // namespace memtide::history
