#include "base/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>

#include "base/clock.h"

namespace memtide {
namespace {

constexpr int kBurstLineCount = 20;
constexpr Duration kLineInterval = std::chrono::seconds(1);

class RateLimiter {
 public:
  // Returns nullopt to suppress this line, or else the number of lines suppressed since the last one.
  std::optional<uint64_t> admit_line(std::string_view event) {
    const TimePoint now = Clock::now();
    const std::scoped_lock lock(mutex_);
    Bucket& bucket = buckets_[std::string(event)];
    if (bucket.refill_time >= now + (kBurstLineCount * kLineInterval)) {
      ++bucket.suppressed_count;
      return std::nullopt;
    }
    bucket.refill_time = std::max(bucket.refill_time, now) + kLineInterval;
    return std::exchange(bucket.suppressed_count, 0);
  }

 private:
  struct Bucket {
    TimePoint refill_time;  // When the whole burst is available again.
    uint64_t suppressed_count = 0;
  };

  std::mutex mutex_;
  std::map<std::string, Bucket> buckets_;
};

spdlog::logger& get_logger() {
  static spdlog::logger logger = [] {
    spdlog::logger result("memtide", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    result.set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l %v", spdlog::pattern_time_type::utc);
    return result;
  }();
  return logger;
}

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(level));
}

}  // namespace

void set_log_level(const std::string& name) { get_logger().set_level(spdlog::level::from_str(name)); }

bool is_log_level_enabled(LogLevel level) { return get_logger().should_log(to_spdlog_level(level)); }

void write_log_line(LogLevel level, std::string_view event, std::string_view fields) {
  static RateLimiter rate_limiter;
  const std::optional<uint64_t> suppressed_count = rate_limiter.admit_line(event);
  if (!suppressed_count) return;
  const std::string suffix = *suppressed_count == 0 ? "" : fmt::format(" suppressed={}", *suppressed_count);
  get_logger().log(to_spdlog_level(level), "event={} {}{}", event, fields, suffix);
}

}  // namespace memtide
