#include "tests/faults/history/client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "tests/faults/history/value_codec.h"

namespace memtide::history {
namespace {

constexpr auto kReconnectDelay = std::chrono::milliseconds(20);
constexpr size_t kMaxQuotedBytes = 200;

uint32_t allocate_connection_id() {
  static std::atomic<uint32_t> next_id;
  return ++next_id;
}

std::optional<Reply> parse_status_word(Command command, std::string_view line) {
  if (line.starts_with("SERVER_ERROR")) return Reply::kServerError;
  if (command == Command::kFlushAll) return line == "OK" ? std::optional(Reply::kOk) : std::nullopt;
  if (is_storage(command) && line == "STORED") return Reply::kOk;
  if (command == Command::kTouch && line == "TOUCHED") return Reply::kOk;
  if (command == Command::kDelete && line == "DELETED") return Reply::kOk;
  if (command == Command::kCas && line == "EXISTS") return Reply::kExists;
  if (command == Command::kAdd && line == "NOT_STORED") return Reply::kExists;
  if (command == Command::kSet) return std::nullopt;
  const bool reports_not_stored = is_storage(command) && command != Command::kCas;
  if (line == (reports_not_stored ? "NOT_STORED" : "NOT_FOUND")) return Reply::kAbsent;
  return std::nullopt;
}

}  // namespace

Client::Client(const Options& options, TenantHistory& history, Report& report, uint32_t client_index)
    : options_(options), history_(history), report_(report), workload_(options, history, client_index) {}

void Client::run_until_stopped(const std::stop_token& stop_token) {
  const double batch_seconds =
      options_.rate > 0 ? options_.pipeline_depth * options_.client_count / options_.rate : 0;
  const auto period = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(batch_seconds));
  TimePoint scheduled_at = Clock::now();
  while (!stop_token.stop_requested()) {
    if (!stream_ && !open_connection()) {
      std::this_thread::sleep_for(kReconnectDelay);
      scheduled_at = Clock::now();
      continue;
    }
    scheduled_at = options_.rate > 0 ? scheduled_at + period : Clock::now();
    std::this_thread::sleep_until(scheduled_at);
    run_batch(scheduled_at);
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
  return true;
}

void Client::run_batch(TimePoint scheduled_at) {
  std::vector<Request> batch = workload_.make_batch();
  std::string output;
  for (Request& request : batch) {
    record_invocation(request);
    encode_request(request, output);
  }
  if (batch.back().is_noreply) output += "version\r\n";
  if (!stream_->get_socket().send_all(output) || !read_replies(batch)) {
    stream_.reset();
    report_.add_count("failed_connections", 1);
    for (Request& request : batch) {
      if (request.operation.reply == Reply::kPending) record_completion(request, Reply::kLost);
    }
  }
  report_.add_batch(batch, scheduled_at);
}

// A flush_all is recorded as one operation on each key.
void Client::record_invocation(Request& request) {
  Operation& operation = request.operation;
  operation.connection_id = connection_id_;
  operation.invoked_at = Clock::now();
  const uint32_t end = operation.command == Command::kFlushAll ? options_.key_count : request.key_index + 1;
  for (uint32_t key_index = request.key_index; key_index < std::min(end, options_.key_count); ++key_index) {
    request.ids.push_back(history_.record_invocation(key_index, operation));
  }
}

void Client::record_completion(Request& request, Reply reply) {
  request.operation.reply = reply;
  request.operation.completed_at = Clock::now();
  uint32_t key_index = request.key_index;
  for (const uint64_t id : request.ids) {
    if (const Result<> result = history_.record_completion(key_index, id, request.operation); !result) {
      report_violation(key_index, result.error());
    }
    ++key_index;
  }
  if (reply == Reply::kAbsent && request.operation.command == Command::kGet) {
    workload_.report_miss(request.key_index);
  }
}

void Client::encode_request(const Request& request, std::string& output) const {
  const Operation& operation = request.operation;
  const Command command = operation.command;
  const auto out = std::back_inserter(output);
  if (request.extends_previous) {
    output.resize(output.size() - 2);
  } else {
    output += to_string(command);
  }
  if (command == Command::kGat || command == Command::kGats)
    fmt::format_to(out, " {}", operation.ttl_seconds);
  if (command != Command::kFlushAll) fmt::format_to(out, " {}", format_key(request.key_index));
  if (command == Command::kTouch) fmt::format_to(out, " {}", operation.ttl_seconds);
  if (is_arithmetic(command)) fmt::format_to(out, " {}", operation.argument.digest);
  std::string value;
  if (is_storage(command)) {
    if (request.chunk_bytes == 0) {
      value = fmt::to_string(operation.argument.digest);
    } else {
      append_chunk(value, {history_.get_tenant_index(), request.key_index}, operation.argument.digest,
                   request.chunk_bytes);
    }
    fmt::format_to(out, " {} {} {}", operation.argument.flags, operation.ttl_seconds, value.size());
  }
  if (command == Command::kCas) fmt::format_to(out, " {}", operation.cas_token);
  output += request.is_noreply ? " noreply\r\n" : "\r\n";
  if (is_storage(command)) output.append(value).append("\r\n");
}

std::string Client::format_key(uint32_t key_index) const {
  return options_.key_prefix + fmt::format_int(key_index).c_str();
}

void Client::report_violation(uint32_t key_index, std::string_view description) {
  report_.add_violation(fmt::format("{} key {}: {}",
                                    to_string(options_.endpoints[history_.get_tenant_index()]),
                                    format_key(key_index), description));
}

bool Client::read_replies(std::span<Request> batch) {
  while (!batch.empty()) {
    const std::optional<std::string_view> line = stream_->read_line();
    if (!line) return false;
    for (; batch.front().is_noreply; batch = batch.subspan(1)) {
      record_completion(batch.front(), Reply::kSuppressed);
      if (batch.size() == 1) return line->starts_with("VERSION ") || reject_line(batch.front(), *line);
    }
    size_t count = 1;
    while (count < batch.size() && batch[count].extends_previous) ++count;
    const bool is_usable = is_retrieval(batch.front().operation.command)
                               ? read_values(batch.first(count), *line)
                               : parse_status(batch.front(), *line);
    if (!is_usable) return false;
    batch = batch.subspan(count);
  }
  return true;
}

bool Client::read_values(std::span<Request> requests, std::string_view first_line) {
  const Request& first = requests.front();
  const size_t field_count = returns_cas_token(first.operation.command) ? 5 : 4;
  std::optional<std::string_view> line = first_line;
  for (; line && *line != "END"; line = stream_->read_line()) {
    const std::vector<absl::string_view> fields =
        absl::StrSplit(absl::string_view(line->data(), line->size()), ' ');
    if (fields.size() != field_count || fields[0] != "VALUE") return reject_line(first, *line);
    for (; !requests.empty() && fields[1] != format_key(requests.front().key_index);
         requests = requests.subspan(1)) {
      record_completion(requests.front(), Reply::kAbsent);
    }
    uint32_t flags = 0;
    uint32_t value_bytes = 0;
    if (requests.empty() || !absl::SimpleAtoi(fields[2], &flags) ||
        !absl::SimpleAtoi(fields[3], &value_bytes) ||
        (field_count == 5 && !absl::SimpleAtoi(fields[4], &requests.front().operation.cas_token))) {
      return reject_line(first, *line);
    }
    const std::optional<std::string_view> bytes = stream_->read_bytes(size_t{value_bytes} + 2);
    if (!bytes) return false;
    Request& request = requests.front();
    const Result<Value> value =
        decode_value(bytes->substr(0, value_bytes), {history_.get_tenant_index(), request.key_index}, flags);
    if (!value) report_violation(request.key_index, value.error());
    request.operation.observed = value.value_or(Value{});
    record_completion(request, value ? Reply::kOk : Reply::kLost);
    requests = requests.subspan(1);
  }
  if (!line) return false;
  for (Request& request : requests) record_completion(request, Reply::kAbsent);
  return true;
}

bool Client::parse_status(Request& request, std::string_view line) {
  Operation& operation = request.operation;
  const bool is_number = is_arithmetic(operation.command) &&
                         absl::SimpleAtoi({line.data(), line.size()}, &operation.observed.digest);
  const std::optional<Reply> reply = is_number ? Reply::kOk : parse_status_word(operation.command, line);
  if (!reply) return reject_line(request, line);
  record_completion(request, *reply);
  return true;
}

bool Client::reject_line(const Request& request, std::string_view line) {
  report_violation(request.key_index,
                   fmt::format("unexpected reply to {}: {}", to_string(request.operation.command),
                               absl::CEscape(std::string(line.substr(0, kMaxQuotedBytes)))));
  return false;
}

}  // namespace memtide::history
