#include "tools/bench/load/cache_aside_session.h"

#include <fmt/compile.h>

#include <iterator>

namespace memtide::bench {
namespace {

constexpr size_t kMaxKeysPerGet = 100;

bool is_server_error(const TextReply& reply) { return reply.line.starts_with("SERVER_ERROR"); }

}  // namespace

void CacheAsideSession::submit_requests(std::span<const Request> requests, const Schedule& schedule) {
  Counters& counters = get_counters(schedule);
  size_t key_count = 0;
  const auto finish_get = [&] {
    if (key_count == 0) return;
    output_ += "\r\n";
    pending_.push_back({.schedule = schedule, .is_end_marker = true});
    counters.gets += key_count;
    key_count = 0;
  };
  for (const Request& request : requests) {
    if (request.operation != Operation::kGet || key_count == kMaxKeysPerGet) finish_get();
    if (request.operation == Operation::kSet) {
      submit_set(request.key, schedule);
      continue;
    }
    pending_.push_back({request, schedule, state_.last_version});
    if (request.operation == Operation::kGet) {
      if (key_count++ == 0) output_ += "get";
      state_.format.append_key(output_ += ' ', request.key);
    } else {
      state_.format.append_key(output_ += "delete ", request.key);
      output_ += "\r\n";
      ++counters.deletes;
    }
  }
  finish_get();
}

void CacheAsideSession::submit_set(KeyId key, const Schedule& schedule) {
  const uint32_t version = ++state_.last_version;
  const uint32_t value_bytes = get_value_bytes(state_.tenant, key);
  state_.format.append_key(output_ += "set ", key);
  fmt::format_to(std::back_inserter(output_), FMT_COMPILE(" 0 {} {}\r\n"),
                 get_source(state_.tenant, key).ttl_seconds, value_bytes);
  state_.format.append_value(output_, state_.tenant, key, version);
  output_ += "\r\n";
  pending_.push_back({{key, Operation::kSet}, schedule, version});
  ++get_counters(schedule).sets;
}

void CacheAsideSession::reject_requests(std::span<const Request> requests, const Schedule& schedule,
                                        TimePoint now) {
  Counters& counters = get_counters(schedule);
  for (const Request& request : requests) {
    counters.gets += request.operation == Operation::kGet ? 1 : 0;
    counters.sets += request.operation == Operation::kSet ? 1 : 0;
    counters.deletes += request.operation == Operation::kDelete ? 1 : 0;
    count_failure(request.operation, schedule, now);
  }
}

Result<size_t> CacheAsideSession::consume_replies(std::string_view input, TimePoint now) {
  size_t consumed_bytes = 0;
  for (TextReply reply;; consumed_bytes += reply.total_bytes) {
    const std::string_view rest = input.substr(consumed_bytes);
    const ParseStatus status = parse_text_reply(rest, reply);
    if (status == ParseStatus::kIncomplete) return consumed_bytes;
    if (status == ParseStatus::kComplete && !pending_.empty() && process_reply(reply, now)) continue;
    // An error line refuses a request, but is not a wrong value.
    if (status == ParseStatus::kMalformed || reply.line.find("ERROR") == std::string_view::npos) {
      Counters& counters =
          pending_.empty() ? state_.result.phases.back() : get_counters(pending_.front().schedule);
      ++(status == ParseStatus::kComplete && reply.has_value ? counters.foreign_values
                                                             : counters.corrupt_values);
    }
    return tl::unexpected(describe_unexpected_reply(rest));
  }
}

bool CacheAsideSession::process_reply(const TextReply& reply, TimePoint now) {
  const PendingRequest& pending = pending_.front();
  const Operation operation = pending.request.operation;
  if (operation == Operation::kGet) return process_get_reply(reply, now);

  const bool is_applied = operation == Operation::kSet ? reply.line == "STORED"
                                                       : reply.line == "DELETED" || reply.line == "NOT_FOUND";
  // memtide answers NOT_STORED if it has evicted the first pieces of a value that it was still receiving.
  const bool is_refused =
      is_server_error(reply) || (operation == Operation::kSet && reply.line == "NOT_STORED");
  if (!is_applied && !is_refused) return false;
  if (!is_applied) count_failure(operation, pending.schedule, now);
  // A refused set must remove the previous value.
  if (is_applied || operation == Operation::kSet) {
    get_versions(pending.request.key).acknowledged =
        is_applied && operation == Operation::kSet ? pending.version : 0;
  }
  pending_.pop_front();
  return true;
}

bool CacheAsideSession::process_get_reply(const TextReply& reply, TimePoint now) {
  if (reply.has_value) {
    while (!pending_.front().is_end_marker) {
      if (state_.format.matches_key(reply.key, pending_.front().request.key)) {
        record_application_latency(pending_.front().schedule, now);
        verify_hit(complete_get(now), reply.value);
        return true;
      }
      complete_miss(now);
    }
    return false;
  }
  if (reply.line != "END") return false;
  while (!pending_.front().is_end_marker) complete_miss(now);
  pending_.pop_front();
  return true;
}

void CacheAsideSession::verify_hit(const PendingRequest& get, std::string_view value) {
  const KeyId key = get.request.key;
  get_counters(get.schedule).hit_bytes += value.size();
  const auto [status, version] = state_.format.verify_value(value, state_.tenant, key);
  if (status != ValueStatus::kIntact) {
    Counters& counters = get_counters(get.schedule);
    ++(status == ValueStatus::kForeign ? counters.foreign_values : counters.corrupt_values);
    return;
  }
  const uint32_t acknowledged = get_versions(key).acknowledged;
  const bool is_current = version
                              ? *version == acknowledged || state_.indeterminate_versions.contains(*version)
                              : acknowledged != 0 || !state_.indeterminate_versions.empty();
  if (!is_current) ++get_counters(get.schedule).stale_values;
}

void CacheAsideSession::complete_miss(TimePoint now) {
  const PendingRequest get = complete_get(now);
  const KeyId key = get.request.key;
  if (const auto fill = fill_times_.find(key);
      fill != fill_times_.end() || get_versions(key).last_fill > get.version) {
    ++get_counters(get.schedule).coalesced_misses;
    record_application_latency(get.schedule, fill == fill_times_.end() ? now : std::max(now, fill->second));
    return;
  }
  ++get_counters(get.schedule).misses;
  get_counters(get.schedule).missed_bytes += get_value_bytes(state_.tenant, key);
  const std::optional<TimePoint> fill_time = read_database(get.schedule, now);
  if (!get_source(state_.tenant, key).fills_misses) {
    ++get_counters(get.schedule).unfilled_misses;
  } else if (!state_.database) {
    submit_fill(key, get.schedule);
  } else if (fill_time) {
    waiting_fills_.push_back(get);
    fill_times_[key] = *fill_time;
  }
}

std::optional<TimePoint> CacheAsideSession::read_database(const Schedule& schedule, TimePoint now) {
  ++state_.result.database_reads[schedule.interval_index];
  if (!state_.database) return now;
  const TimePoint deadline = now + state_.database_timeout;
  const std::optional<TimePoint> completion_time = state_.database->start_read(now, deadline);
  record_application_latency(schedule, completion_time.value_or(deadline));
  return completion_time;
}

void CacheAsideSession::record_application_latency(const Schedule& schedule, TimePoint end) {
  if (state_.database)
    state_.get_latencies[schedule.phase_index].application.record_latency(end - schedule.time, 1);
}

void CacheAsideSession::submit_fill(KeyId key, const Schedule& schedule) {
  submit_set(key, schedule);
  get_versions(key).last_fill = state_.last_version;
}

std::optional<TimePoint> CacheAsideSession::get_next_fill_time() const {
  if (waiting_fills_.empty()) return std::nullopt;
  return fill_times_.at(waiting_fills_.front().request.key);
}

void CacheAsideSession::submit_due_fills(TimePoint now) {
  for (; get_next_fill_time().value_or(TimePoint::max()) <= now; waiting_fills_.pop_front()) {
    const PendingRequest& get = waiting_fills_.front();
    fill_times_.erase(get.request.key);
    submit_fill(get.request.key, get.schedule);
  }
}

CacheAsideSession::PendingRequest CacheAsideSession::complete_get(TimePoint now) {
  const PendingRequest get = pending_.front();
  pending_.pop_front();
  PhaseLatencies& latencies = state_.get_latencies[get.schedule.phase_index];
  latencies.cache.record_latency(now - get.schedule.time, 1);
  if (state_.tenant.role == Role::kDonor) latencies.donors.record_latency(now - get.schedule.time, 1);
  return get;
}

void CacheAsideSession::fail_pending_requests(TimePoint now) {
  while (!pending_.empty()) {
    const PendingRequest& pending = pending_.front();
    const Operation operation = pending.request.operation;
    if (!pending.is_end_marker) count_failure(operation, pending.schedule, now);
    if (operation == Operation::kSet) state_.indeterminate_versions.insert(pending.version);
    if (operation == Operation::kGet && !pending.is_end_marker) {
      complete_get(now);
    } else {
      pending_.pop_front();
    }
  }
  output_.clear();
  waiting_fills_.clear();
  fill_times_.clear();
}

void CacheAsideSession::count_failure(Operation operation, const Schedule& schedule, TimePoint now) {
  if (operation == Operation::kGet) {
    ++get_counters(schedule).failed_gets;
    read_database(schedule, now);
  } else {
    ++get_counters(schedule).failed_mutations;
  }
}

Counters& CacheAsideSession::get_counters(const Schedule& schedule) {
  return schedule.phase_index == Schedule::kPrefillPhase ? state_.prefill_counters
                                                         : state_.result.phases[schedule.phase_index];
}

KeyVersions& CacheAsideSession::get_versions(KeyId key) {
  if (key >= state_.versions.size()) state_.versions.resize(size_t{key} + 1);
  return state_.versions[key];
}

}  // namespace memtide::bench
