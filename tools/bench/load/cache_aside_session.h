// The client side of one pipelined text protocol connection, without a socket: requests in, bytes out, and
// replies verified and counted. A miss is followed by a database read and a set, and gets of the same key
// that were sent before that set share the read. Not thread-safe.
//
// Every set carries a new version, and all requests for one key use one session. Replies arrive in order, so
// a hit must carry the version that was acknowledged last. The exception is a set that was in flight when a
// connection failed: it may take effect at any later time.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "tools/bench/load/database_model.h"
#include "tools/bench/report/results.h"
#include "tools/client/reply_parser.h"
#include "tools/workload/item_format.h"
#include "tools/workload/request.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

struct KeyVersions {
  uint32_t acknowledged = 0;  // Zero if the key must miss.
  uint32_t last_fill = 0;     // Of the last set that followed a miss.
};

// The state that all sessions of one tenant share.
struct TenantState {
  const Tenant& tenant;
  ItemFormat format;
  TenantResult result;
  std::vector<PhaseLatencies>& get_latencies;  // For each phase.
  std::optional<DatabaseModel> database;
  Duration database_timeout{};  // A read that would take longer fails, and no set follows.
  Counters prefill_counters;
  std::vector<KeyVersions> versions;  // For each key.
  absl::flat_hash_set<uint32_t> indeterminate_versions;
  uint32_t last_version = 0;
};

// When a request was scheduled, and so which figures it counts towards.
struct Schedule {
  static constexpr uint32_t kPrefillPhase = UINT32_MAX;

  TimePoint time;
  uint32_t phase_index = kPrefillPhase;
  uint32_t interval_index = 0;
};

class CacheAsideSession {
 public:
  explicit CacheAsideSession(TenantState& state) : state_(state) {}

  // Appends the requests to the output. Adjacent gets become one multi-get.
  void submit_requests(std::span<const Request> requests, const Schedule& schedule);
  // Counts the requests as failed, without sending them.
  void reject_requests(std::span<const Request> requests, const Schedule& schedule, TimePoint now);
  // Appends the sets whose database reads have completed.
  void submit_due_fills(TimePoint now);
  std::optional<TimePoint> get_next_fill_time() const;

  // Processes the complete replies at the start of `input`, and returns their size. After an error, the
  // connection is unusable: call fail_pending_requests.
  Result<size_t> consume_replies(std::string_view input, TimePoint now);
  // Counts all unanswered requests as failed, and discards the output and the waiting fills.
  void fail_pending_requests(TimePoint now);

  // The bytes to send. The caller removes those that it has taken.
  std::string& get_output() { return output_; }
  size_t get_pending_count() const { return pending_.size(); }

 private:
  struct PendingRequest {
    Request request;
    Schedule schedule;
    uint32_t version = 0;        // A set's own. For a get, the last one sent before it.
    bool is_end_marker = false;  // Stands for the END line after the keys of a multi-get.
  };

  void submit_set(KeyId key, const Schedule& schedule);
  void submit_fill(KeyId key, const Schedule& schedule);
  // Records the application's latency. Returns the completion time, or nullopt after a timeout.
  std::optional<TimePoint> read_database(const Schedule& schedule, TimePoint now);
  void record_application_latency(const Schedule& schedule, TimePoint end);
  bool process_reply(const TextReply& reply, TimePoint now);
  bool process_get_reply(const TextReply& reply, TimePoint now);
  void verify_hit(const PendingRequest& get, std::string_view value);
  void complete_miss(TimePoint now);
  PendingRequest complete_get(TimePoint now);
  void count_failure(Operation operation, const Schedule& schedule, TimePoint now);
  Counters& get_counters(const Schedule& schedule);
  KeyVersions& get_versions(KeyId key);

  TenantState& state_;
  std::string output_;
  std::deque<PendingRequest> pending_;
  std::deque<PendingRequest>
      waiting_fills_;  // The gets whose database reads are in progress, in order of completion.
  absl::flat_hash_map<KeyId, TimePoint> fill_times_;  // For each of waiting_fills_.
};

}  // namespace memtide::bench
