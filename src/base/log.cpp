#include "base/log.h"

#include <poll.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <map>
#include <mutex>
#include <optional>

#include "base/background_writer.h"
#include "base/clock.h"
#include "base/types.h"

namespace memtide {
namespace {

constexpr int kBurstLineCount = 20;
constexpr Duration kLineInterval = std::chrono::seconds(1);
constexpr size_t kMaxUnwrittenBytes = kMiB;
// A caller waits for its line, so that a crash loses none while the log works.
constexpr Duration kWriteTimeout = std::chrono::milliseconds(100);
constexpr Duration kFlushTimeout = std::chrono::seconds(1);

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

// An error drops the rest of `line`.
void write_to_standard_error(std::string_view line) {
  while (!line.empty()) {
    if (const ssize_t written_bytes = write(STDERR_FILENO, line.data(), line.size()); written_bytes > 0) {
      line.remove_prefix(written_bytes);
    } else if (written_bytes < 0 && (errno == EAGAIN || errno == EINTR)) {
      pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
      poll(&request, 1, -1);
    } else {
      return;
    }
  }
}

class StandardErrorSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  void start_writer() { writer_.emplace("log", /*is_pausable=*/false); }
  void wait_for_lines(Duration timeout) {
    if (writer_) writer_->wait_for_writes(timeout);
  }

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t buffer;
    formatter_->format(message, buffer);
    std::string line(buffer.data(), buffer.size());
    if (!writer_) return write_to_standard_error(line);
    if (unwritten_bytes_ > kMaxUnwrittenBytes) {
      ++dropped_count_;
      return;
    }
    if (dropped_count_ > 0)
      line.insert(line.size() - 1, fmt::format(" dropped_lines={}", std::exchange(dropped_count_, 0)));
    unwritten_bytes_ += line.size();
    writer_->submit_write([this, line = std::move(line)] {
      write_to_standard_error(line);
      unwritten_bytes_ -= line.size();
    });
  }
  void flush_() override {}

  std::optional<BackgroundWriter> writer_;
  std::atomic<size_t> unwritten_bytes_{0};
  uint64_t dropped_count_ = 0;
};

struct Log {
  Log() { logger.set_pattern("time=%Y-%m-%dT%H:%M:%S.%eZ level=%l %v", spdlog::pattern_time_type::utc); }

  const std::shared_ptr<StandardErrorSink> sink = std::make_shared<StandardErrorSink>();
  spdlog::logger logger{"memtide", sink};
  RateLimiter rate_limiter;
};

// Never destroyed, since a stalled write can outlast main.
Log& get_log() {
  static Log& log = *new Log;
  return log;
}

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  return static_cast<spdlog::level::level_enum>(spdlog::level::debug + static_cast<int>(level));
}

}  // namespace

void set_log_level(const std::string& name) { get_log().logger.set_level(spdlog::level::from_str(name)); }

bool is_log_level_enabled(LogLevel level) { return get_log().logger.should_log(to_spdlog_level(level)); }

void start_background_logging() { get_log().sink->start_writer(); }

void flush_log() { get_log().sink->wait_for_lines(kFlushTimeout); }

void write_log_line(LogLevel level, std::string_view event, std::string_view fields) {
  const std::optional<uint64_t> suppressed_count = get_log().rate_limiter.admit_line(event);
  if (!suppressed_count) return;
  const std::string suffix = *suppressed_count == 0 ? "" : fmt::format(" suppressed={}", *suppressed_count);
  get_log().logger.log(to_spdlog_level(level), "event={} {}{}", event, fields, suffix);
  get_log().sink->wait_for_lines(kWriteTimeout);
}

void write_audit_line(std::string_view event, std::string_view fields) {
  spdlog::logger& logger = get_log().logger;
  logger.log(std::max(logger.level(), spdlog::level::info), "event={} {}", event, fields);
  get_log().sink->wait_for_lines(kWriteTimeout);
}

}  // namespace memtide
