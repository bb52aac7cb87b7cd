// One pipelining client that records each request and reply. It runs on one thread.
#pragma once

#include <optional>
#include <stop_token>

#include "tools/history/protocol.h"
#include "tools/history/report.h"
#include "tools/history/workload.h"

namespace memtide::history {

class Client final : private ReplyRecorder {
 public:
  Client(const Options& options, TenantHistory& history, Report& report, uint32_t client_index);

  // Sends one batch at a time, retries an abandoned one, and reconnects after a failure.
  void run_until_stopped(const std::stop_token& stop_token);

 private:
  bool open_connection();
  // Returns true if the batch has exceeded `abandon_timeout`, and needs abandon_batch.
  bool run_batch(std::span<Request> batch, TimePoint scheduled_at, std::optional<Duration> abandon_timeout);
  // Closes the connection and retries, in either order.
  void abandon_batch(std::span<Request> batch, TimePoint scheduled_at);
  void complete_pending_requests(std::span<Request> batch, Reply reply);
  void record_invocation(Request& request);
  void fill_key_and_value(Request& request) const;
  std::string format_key(uint32_t key_index) const;
  void report_violation(uint32_t key_index, std::string_view description);

  void record_completion(Request& request, Reply reply) override;
  void record_hit(Request& request, std::string_view value_bytes, uint32_t flags) override;
  bool reject_reply(const Request& request, std::string_view reply_bytes) override;

  const Options& options_;
  TenantHistory& history_;
  Report& report_;
  const Protocol& protocol_;
  Workload workload_;
  std::optional<ReplyStream> stream_;
  uint32_t connection_id_ = 0;
  std::optional<TimePoint> previous_batch_at_;             // Of `stream_`.
  Duration usual_latency_ = std::chrono::milliseconds(1);  // Of a batch.
};

}  // namespace memtide::history
