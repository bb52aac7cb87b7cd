#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "tools/history/protocol.h"

namespace memtide::history {
namespace {

using Tokens = std::vector<absl::string_view>;

bool is_quiet(const Request& request) { return request.is_noreply || request.extends_previous; }

char get_storage_mode(Command command) {
  if (command == Command::kAdd) return 'E';
  if (command == Command::kReplace) return 'R';
  if (command == Command::kAppend) return 'A';
  return command == Command::kPrepend ? 'P' : 'S';
}

std::string format_command(const Request& request) {
  const Operation& operation = request.operation;
  const Command command = operation.command;
  if (command == Command::kDelete) return "md " + request.key;
  if (command == Command::kInvalidate) return fmt::format("md {} I", request.key);
  if (command == Command::kVivifyingGet)
    return fmt::format("mg {} v f c N{}", request.key, operation.ttl_seconds);
  if (command == Command::kTouch) return fmt::format("mg {} T{}", request.key, operation.ttl_seconds);
  if (is_arithmetic(command)) {
    return fmt::format("ma {} M{} D{}{}", request.key, command == Command::kIncrement ? 'I' : 'D',
                       operation.argument.digest, is_quiet(request) ? "" : " v");
  }
  if (is_storage(command)) {
    return fmt::format("ms {} {} M{} F{} T{}{}", request.key, request.value.size(), get_storage_mode(command),
                       operation.argument.flags, operation.ttl_seconds,
                       command == Command::kCas ? fmt::format(" C{}", operation.cas_token) : "");
  }
  return fmt::format("mg {} v f{}{}", request.key, returns_cas_token(command) ? " c" : "",
                     is_plain_read(command) ? "" : fmt::format(" T{}", operation.ttl_seconds));
}

std::string format_meta_flags(const Operation& operation) {
  if (!operation.vivifies) return operation.invalidates ? " I" : "";
  return is_arithmetic(operation.command)
             ? fmt::format(" N{} J{}", operation.ttl_seconds, operation.initial_number)
             : fmt::format(" N{}", operation.ttl_seconds);
}

// The opaque token is the request's index.
std::string encode_batch(std::span<const Request> batch) {
  std::string output;
  for (size_t index = 0; index < batch.size(); ++index) {
    const Request& request = batch[index];
    if (request.operation.command == Command::kFlushAll) {
      output += is_quiet(request) ? "flush_all noreply\r\n" : "flush_all\r\n";
      continue;
    }
    output += fmt::format("{}{} O{}{}\r\n", format_command(request), format_meta_flags(request.operation),
                          index, is_quiet(request) ? " q" : "");
    if (is_storage(request.operation.command)) output.append(request.value).append("\r\n");
  }
  return output + "mn\r\n";
}

template <typename Number>
bool parse_flag(const Tokens& tokens, char flag, Number& number) {
  return std::any_of(tokens.begin() + 1, tokens.end(), [&](absl::string_view token) {
    return !token.empty() && token.front() == flag && absl::SimpleAtoi(token.substr(1), &number);
  });
}

std::optional<Reply> parse_status(const Request& request, std::string_view line) {
  const Command command = request.operation.command;
  const std::string_view status = line.substr(0, line.find(' '));
  if (status == "SERVER_ERROR") return Reply::kServerError;
  if (command == Command::kFlushAll) return status == "OK" ? std::optional(Reply::kOk) : std::nullopt;
  if (status == "HD" && !is_retrieval(command) && !is_arithmetic(command)) return Reply::kOk;
  if (command == Command::kAdd) return status == "NS" ? std::optional(Reply::kExists) : std::nullopt;
  if (command == Command::kCas && status == "EX") return Reply::kExists;
  if (request.operation.invalidates && status == "NS") return Reply::kAbsent;
  const char* absent_status = "NF";
  if (is_retrieval(command) || command == Command::kTouch) absent_status = "EN";
  if (is_storage(command) && command != Command::kCas) absent_status = "NS";
  return status == absent_status ? std::optional(Reply::kAbsent) : std::nullopt;
}

bool record_value(Request& request, const bench::TextReply& text, const Tokens& tokens,
                  ReplyRecorder& recorder) {
  Operation& operation = request.operation;
  uint32_t flags = 0;
  if (!text.has_value ||
      !(is_arithmetic(operation.command) ||
        (is_retrieval(operation.command) && parse_flag(tokens, 'f', flags))) ||
      (returns_cas_token(operation.command) && !parse_flag(tokens, 'c', operation.cas_token))) {
    return recorder.reject_reply(request, text.line);
  }
  recorder.record_hit(request, text.value, flags);
  return true;
}

// `text` is the first reply that belongs to `request`.
bool record_reply(Request& request, const bench::TextReply& text, const Tokens& tokens,
                  ReplyRecorder& recorder) {
  const Command command = request.operation.command;
  if ((is_retrieval(command) || command == Command::kTouch) && (tokens[0] == "VA" || tokens[0] == "HD")) {
    const auto has_flag = [&](absl::string_view flag) { return std::ranges::count(tokens, flag) > 0; };
    request.operation.recache_flags = {has_flag("X"), has_flag("W"), has_flag("Z")};
  }
  if (tokens[0] == "VA") return record_value(request, text, tokens, recorder);
  const std::optional<Reply> reply = parse_status(request, text.line);
  if (!reply) return recorder.reject_reply(request, text.line);
  recorder.record_completion(request, *reply);
  return true;
}

bool read_replies(ReplyStream& stream, std::span<Request> batch, ReplyRecorder& recorder) {
  for (size_t next_index = 0;; ++next_index) {
    const std::optional<bench::TextReply> text = stream.read_text_reply();
    if (!text) return false;
    const std::string_view line = text->line;
    const Tokens tokens = absl::StrSplit(absl::string_view(line.data(), line.size()), ' ');
    // A reply without an opaque token belongs to the next request that is not quiet.
    size_t index = batch.size();
    const bool has_opaque = parse_flag(tokens, 'O', index);
    // It has no token and is sent for quiet requests too, so the failed request is unknown.
    if (line.starts_with("SERVER_ERROR out of memory") && next_index < batch.size()) {
      return recorder.reject_reply(batch[next_index], line);
    }
    for (; next_index < std::min(index, batch.size()) && is_quiet(batch[next_index]); ++next_index) {
      recorder.record_completion(batch[next_index], get_quiet_reply(batch[next_index].operation.command));
    }
    if (next_index == batch.size()) return line == "MN" || recorder.reject_reply(batch.back(), line);
    Request& request = batch[next_index];
    if (has_opaque && index != next_index) return recorder.reject_reply(request, line);
    if (!record_reply(request, *text, tokens, recorder)) return false;
  }
}

}  // namespace

const Protocol kMetaProtocol{"meta", encode_batch, read_replies};

}  // namespace memtide::history
