// One pipelining text protocol client that records each request and reply. It runs on one thread.
#pragma once

#include <optional>
#include <stop_token>

#include "tests/faults/history/reply_stream.h"
#include "tests/faults/history/report.h"
#include "tests/faults/history/workload.h"

namespace memtide::history {

class Client {
 public:
  Client(const Options& options, TenantHistory& history, Report& report, uint32_t client_index);

  // Sends one batch at a time, and reconnects after a failure.
  void run_until_stopped(const std::stop_token& stop_token);

 private:
  bool open_connection();
  void run_batch(TimePoint scheduled_at);
  void record_invocation(Request& request);
  void record_completion(Request& request, Reply reply);
  void encode_request(const Request& request, std::string& output) const;
  std::string format_key(uint32_t key_index) const;
  void report_violation(uint32_t key_index, std::string_view description);

  // These return false if the connection is no longer usable.
  bool read_replies(std::span<Request> batch);
  bool read_values(std::span<Request> requests, std::string_view first_line);
  bool parse_status(Request& request, std::string_view line);
  bool reject_line(const Request& request, std::string_view line);

  const Options& options_;
  TenantHistory& history_;
  Report& report_;
  Workload workload_;
  std::optional<ReplyStream> stream_;
  uint32_t connection_id_ = 0;
};

}  // namespace memtide::history
