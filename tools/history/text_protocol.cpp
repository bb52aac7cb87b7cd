#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "tools/history/protocol.h"

namespace memtide::history {
namespace {

void encode_request(const Request& request, std::string& output) {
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
  if (command != Command::kFlushAll) fmt::format_to(out, " {}", request.key);
  if (command == Command::kTouch) fmt::format_to(out, " {}", operation.ttl_seconds);
  if (is_arithmetic(command)) fmt::format_to(out, " {}", operation.argument.digest);
  if (is_storage(command)) {
    fmt::format_to(out, " {} {} {}", operation.argument.flags, operation.ttl_seconds, request.value.size());
  }
  if (command == Command::kCas) fmt::format_to(out, " {}", operation.cas_token);
  output += request.is_noreply ? " noreply\r\n" : "\r\n";
  if (is_storage(command)) output.append(request.value).append("\r\n");
}

std::string encode_batch(std::span<const Request> batch) {
  std::string output;
  for (const Request& request : batch) encode_request(request, output);
  if (batch.back().is_noreply) output += "version\r\n";
  return output;
}

std::optional<Reply> parse_status_word(Command command, std::string_view line) {
  if (line.starts_with("SERVER_ERROR")) return Reply::kServerError;
  if (command == Command::kFlushAll) return line == "OK" ? std::optional(Reply::kOk) : std::nullopt;
  if (is_storage(command) && line == "STORED") return Reply::kOk;
  if (command == Command::kTouch && line == "TOUCHED") return Reply::kOk;
  if (command == Command::kDelete && line == "DELETED") return Reply::kOk;
  if (command == Command::kCas && line == "EXISTS") return Reply::kExists;
  if (command == Command::kAdd && line == "NOT_STORED") return Reply::kExists;
  const bool reports_not_stored = is_storage(command) && command != Command::kCas;
  if (line == (reports_not_stored ? "NOT_STORED" : "NOT_FOUND")) return Reply::kAbsent;
  return std::nullopt;
}

bool read_values(ReplyStream& stream, std::span<Request> requests, const bench::TextReply& first_reply,
                 ReplyRecorder& recorder) {
  const Request& first = requests.front();
  const size_t field_count = returns_cas_token(first.operation.command) ? 5 : 4;
  std::optional<bench::TextReply> reply = first_reply;
  for (; reply && reply->line != "END"; reply = stream.read_text_reply()) {
    const std::vector<absl::string_view> fields =
        absl::StrSplit(absl::string_view(reply->line.data(), reply->line.size()), ' ');
    if (fields.size() != field_count || fields[0] != "VALUE")
      return recorder.reject_reply(first, reply->line);
    for (; !requests.empty() && reply->key != requests.front().key; requests = requests.subspan(1)) {
      recorder.record_completion(requests.front(), Reply::kAbsent);
    }
    uint32_t flags = 0;
    if (requests.empty() || !absl::SimpleAtoi(fields[2], &flags) ||
        (field_count == 5 && !absl::SimpleAtoi(fields[4], &requests.front().operation.cas_token))) {
      return recorder.reject_reply(first, reply->line);
    }
    recorder.record_hit(requests.front(), reply->value, flags);
    requests = requests.subspan(1);
  }
  if (!reply) return false;
  for (Request& request : requests) recorder.record_completion(request, Reply::kAbsent);
  return true;
}

bool record_status(Request& request, std::string_view line, ReplyRecorder& recorder) {
  Operation& operation = request.operation;
  const bool is_number = is_arithmetic(operation.command) &&
                         absl::SimpleAtoi({line.data(), line.size()}, &operation.observed.digest);
  const std::optional<Reply> reply = is_number ? Reply::kOk : parse_status_word(operation.command, line);
  if (!reply) return recorder.reject_reply(request, line);
  recorder.record_completion(request, *reply);
  return true;
}

bool read_replies(ReplyStream& stream, std::span<Request> batch, ReplyRecorder& recorder) {
  while (!batch.empty()) {
    const std::optional<bench::TextReply> reply = stream.read_text_reply();
    if (!reply) return false;
    for (; batch.front().is_noreply; batch = batch.subspan(1)) {
      recorder.record_completion(batch.front(), Reply::kSuppressed);
      if (batch.size() == 1)
        return reply->line.starts_with("VERSION ") || recorder.reject_reply(batch.front(), reply->line);
    }
    size_t count = 1;
    while (count < batch.size() && batch[count].extends_previous) ++count;
    const bool is_usable = is_retrieval(batch.front().operation.command)
                               ? read_values(stream, batch.first(count), *reply, recorder)
                               : record_status(batch.front(), reply->line, recorder);
    if (!is_usable) return false;
    batch = batch.subspan(count);
  }
  return true;
}

}  // namespace

const Protocol kTextProtocol{"text", encode_batch, read_replies};

}  // namespace memtide::history
