#include "tools/history/client.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "tools/history/value_codec.h"

namespace memtide::history {
namespace {

// The largest record of the smallest tenant. A longer value can be received in pieces.
constexpr uint32_t kMinRecordLimit = 1024;

constexpr auto kReconnectDelay = std::chrono::milliseconds(20);
constexpr size_t kMaxQuotedBytes = 200;

uint32_t allocate_connection_id() {
  static std::atomic<uint32_t> next_id;
  return ++next_id;
}

}  // namespace

Client::Client(const Options& options, TenantHistory& history, Report& report, uint32_t client_index)
    : options_(options),
      history_(history),
      report_(report),
      protocol_(*options.protocols[client_index % options.protocols.size()]),
      workload_(options, history, client_index, &protocol_ == &kMetaProtocol) {}

void Client::run_until_stopped(const std::stop_token& stop_token) {
  const double batch_seconds =
      options_.rate > 0 ? options_.pipeline_depth * options_.client_count / options_.rate : 0;
  const auto period = to_duration(batch_seconds);
  TimePoint scheduled_at = Clock::now();
  while (!stop_token.stop_requested()) {
    if (!stream_ && !open_connection()) {
      std::this_thread::sleep_for(kReconnectDelay);
      scheduled_at = Clock::now();
      continue;
    }
    scheduled_at = options_.rate > 0 ? scheduled_at + period : Clock::now();
    std::this_thread::sleep_until(scheduled_at);
    std::vector<Request> batch = workload_.make_batch();
    if (run_batch(batch, scheduled_at, workload_.draw_abandon_timeout(usual_latency_)))
      abandon_batch(batch, scheduled_at);
  }
}

void Client::abandon_batch(std::span<Request> batch, TimePoint scheduled_at) {
  report_.add_count("abandoned_batches", 1);
  std::optional<ReplyStream> stream = std::move(stream_);
  stream_.reset();
  std::vector<Request> retry = workload_.make_retry(batch);
  const auto run_retry = [&] {
    if (!retry.empty() && open_connection()) run_batch(retry, scheduled_at, std::nullopt);
  };
  const bool retries_early = workload_.draw_early_retry() && stream->is_delivered();
  if (retries_early) {
    for (Request& request : batch) request.operation.timed_out_at = Clock::now();
    report_.add_count("early_retries", 1);
    run_retry();
  }
  const Reply reply = stream->deliver_close() ? Reply::kAbandoned : Reply::kLost;
  stream.reset();
  complete_pending_requests(batch, reply);
  report_.add_batch(batch, protocol_.name, scheduled_at);
  if (!retries_early) run_retry();
}

void Client::complete_pending_requests(std::span<Request> batch, Reply reply) {
  for (Request& request : batch) {
    if (request.operation.reply == Reply::kPending) record_completion(request, reply);
  }
}

bool Client::open_connection() {
  Result<Socket> socket =
      Socket::connect_tcp(options_.endpoints[history_.get_tenant_index()], options_.reply_timeout);
  if (!socket) {
    report_.add_count("failed_connects", 1);
    return false;
  }
  stream_.emplace(std::move(*socket));
  connection_id_ = allocate_connection_id();
  previous_batch_at_.reset();
  return true;
}

bool Client::run_batch(std::span<Request> batch, TimePoint scheduled_at,
                       std::optional<Duration> abandon_timeout) {
  const bool half_closes = !abandon_timeout && workload_.draw_half_close();
  for (Request& request : batch) {
    fill_key_and_value(request);
    request.operation.is_half_closed = half_closes;
    request.operation.previous_batch_at = previous_batch_at_.value_or(Clock::now());
    record_invocation(request);
  }
  const TimePoint sent_at = Clock::now();
  previous_batch_at_ = sent_at;
  stream_->set_timeout(options_.reply_timeout);
  bool is_usable =
      stream_->send_bytes(protocol_.encode_batch(batch)) && (!half_closes || stream_->shut_down_sending());
  const bool may_abandon = is_usable && abandon_timeout;
  if (may_abandon) stream_->set_timeout(*abandon_timeout);
  is_usable = is_usable && protocol_.read_replies(*stream_, batch, *this);
  if (const std::string_view bytes = stream_->get_malformed_bytes(); !bytes.empty())
    reject_reply(batch.back(), bytes);
  if (!is_usable && may_abandon && stream_->has_timed_out()) return true;
  if (is_usable) {
    // Follows the median, which a stall does not move.
    usual_latency_ += (Clock::now() - sent_at > usual_latency_ ? 1 : -1) * usual_latency_ / 16;
  } else {
    report_.add_count("failed_connections", 1);
    if (stream_->has_timed_out()) report_.add_count("reply_timeouts", 1);
    complete_pending_requests(batch, Reply::kLost);
  }
  if (half_closes) report_.add_count("half_closed_batches", 1);
  if (!is_usable || half_closes) stream_.reset();
  report_.add_batch(batch, protocol_.name, scheduled_at);
  return false;
}

// A flush_all is recorded as one operation on each key.
void Client::record_invocation(Request& request) {
  Operation& operation = request.operation;
  operation.connection_id = connection_id_;
  operation.allows_outage = options_.allows_outages;
  operation.forbids_loss = options_.forbids_losses;
  operation.is_large = request.chunk_bytes > kMinRecordLimit;
  operation.hides_errors = request.is_noreply && &protocol_ == &kTextProtocol;
  operation.invoked_at = Clock::now();
  const uint32_t end = operation.command == Command::kFlushAll ? options_.key_count : request.key_index + 1;
  for (uint32_t key_index = request.key_index; key_index < std::min(end, options_.key_count); ++key_index) {
    request.ids.push_back(history_.record_invocation(key_index, operation));
  }
}

void Client::record_completion(Request& request, Reply reply) {
  const Command command = request.operation.command;
  const bool is_get = is_retrieval(command) || (command == Command::kTouch && &protocol_ == &kMetaProtocol);
  request.operation.reply = reply == Reply::kAbsent && is_get ? Reply::kMiss : reply;
  request.operation.completed_at = Clock::now();
  uint32_t key_index = request.key_index;
  for (const uint64_t id : request.ids) {
    if (const Result<> result = history_.record_completion(key_index, id, request.operation); !result) {
      report_violation(key_index, result.error());
    }
    ++key_index;
  }
  if (reply == Reply::kAbsent && command == Command::kGet) {
    workload_.report_miss(request.key_index);
  }
}

void Client::record_hit(Request& request, std::string_view value_bytes, uint32_t flags) {
  // The checker accepts an empty value only after `mg N` has created one.
  const Result<Value> value =
      value_bytes.empty() && options_.meta_flags_percent > 0
          ? Value{.flags = flags}
          : decode_value(value_bytes, {history_.get_tenant_index(), request.key_index}, flags);
  if (!value) report_violation(request.key_index, value.error());
  if (value_bytes.size() > options_.large_value_bytes / 10 && options_.large_value_bytes > 0)
    report_.add_count("large_hits", 1);
  request.operation.observed = value.value_or(Value{});
  record_completion(request, value ? Reply::kOk : Reply::kLost);
}

void Client::fill_key_and_value(Request& request) const {
  const Operation& operation = request.operation;
  if (operation.command != Command::kFlushAll) request.key = format_key(request.key_index);
  if (!is_storage(operation.command)) return;
  if (request.chunk_bytes == 0) {
    request.value = fmt::to_string(operation.argument.digest);
  } else {
    const Duration interval = options_.drift_interval;
    const auto vocabulary = static_cast<uint32_t>(
        interval > Duration::zero() ? 1 + (Clock::now().time_since_epoch() / interval) : 0);
    append_chunk(request.value, {history_.get_tenant_index(), request.key_index}, operation.argument.digest,
                 request.chunk_bytes, vocabulary);
  }
}

std::string Client::format_key(uint32_t key_index) const {
  return options_.key_prefix + fmt::format_int(key_index).c_str();
}

void Client::report_violation(uint32_t key_index, std::string_view description) {
  report_.add_violation(fmt::format("{} key {}: {}",
                                    to_string(options_.endpoints[history_.get_tenant_index()]),
                                    format_key(key_index), description));
}

bool Client::reject_reply(const Request& request, std::string_view reply_bytes) {
  report_violation(
      request.key_index,
      fmt::format("unexpected {} reply to {}: {}", protocol_.name, to_string(request.operation.command),
                  absl::CEscape(std::string(reply_bytes.substr(0, kMaxQuotedBytes)))));
  return false;
}

}  // namespace memtide::history
