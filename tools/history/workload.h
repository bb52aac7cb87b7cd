// Chooses one client's requests. Not thread-safe.
#pragma once

#include <deque>
#include <optional>
#include <random>
#include <span>
#include <vector>

#include "tools/history/checker/tenant_history.h"
#include "tools/history/options.h"

namespace memtide::history {

struct Request {
  Operation operation;
  uint32_t key_index = 0;    // From Options::key_count upward, a filler key, which is not recorded.
  uint32_t chunk_bytes = 0;  // Of a storage command. 0 sends a number.
  bool is_noreply = false;
  bool is_oversized = false;       // The server is expected to refuse the value.
  bool extends_previous = false;   // A further key of the previous request's retrieval command.
  std::vector<uint64_t> ids = {};  // From record_invocation: one, or one for each key of a flush_all.
  std::string key = {};
  std::string value = {};
};

class Workload {
 public:
  Workload(const Options& options, TenantHistory& history, uint32_t client_index, bool is_meta_client);

  std::vector<Request> make_batch();
  // Returns the time after which the client abandons its next batch, if it does. It is well above
  // `usual_latency`, so that a slow server still gets most of its work done.
  std::optional<Duration> draw_abandon_timeout(Duration usual_latency);
  // Repeats or supersedes each unanswered write of an abandoned batch. The result can be empty.
  std::vector<Request> make_retry(std::span<const Request> batch);
  // In the cache-aside mix, the next batch sets the key.
  void report_miss(uint32_t key_index);

  bool draw_half_close() {
    return options_.half_close_percent > 0 && draw_percent(options_.half_close_percent);
  }
  bool draw_early_retry() {
    return options_.early_retry_percent > 0 && draw_percent(options_.early_retry_percent);
  }

 private:
  bool draw_percent(double percent);
  uint32_t draw_below(uint32_t limit);
  uint32_t draw_racing_key(const std::vector<Request>& batch);
  uint32_t draw_large_value_bytes();
  int32_t draw_ttl();
  Request make_request(Command command, uint32_t key_index);
  Request make_racing_request(const std::vector<Request>& batch);
  void add_meta_flag(Request& request);
  Request make_cache_aside_request();

  const Options& options_;
  TenantHistory& history_;
  const bool sends_meta_flags_;
  std::mt19937_64 random_;
  std::discrete_distribution<int> command_distribution_;
  TimePoint next_flush_ = TimePoint::max();
  uint64_t requests_since_flush_ = 0;
  uint32_t next_preloaded_key_;
  std::vector<uint32_t> missed_keys_;
  std::deque<uint32_t> rewritten_keys_;  // By retries. Later batches return to them.
};

}  // namespace memtide::history
