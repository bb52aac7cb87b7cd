#include "tools/bench/load/open_loop_client.h"

#include <algorithm>

namespace memtide::bench {
namespace {

// For each connection. It bounds the buffers, and the time between a miss and its fill.
constexpr size_t kMaxPendingRequests = 512;
constexpr size_t kClosedLoopChunkBytes = 64 * kKiB;

}  // namespace

OpenLoopClient::OpenLoopClient(const Workload& workload, TenantState state, Duration timeout,
                               std::function<bool(size_t)> is_connection_closed)
    : state_(std::move(state)),
      stream_(workload.phases, state_.tenant),
      timeout_(timeout),
      is_connection_closed_(std::move(is_connection_closed)) {
  while (sessions_.size() < state_.tenant.connection_count) sessions_.emplace_back(state_);
}

void OpenLoopClient::start_closed_loop(std::vector<KeyId> keys, Operation operation,
                                       const Schedule& schedule) {
  closed_loop_keys_ = std::move(keys);
  std::ranges::reverse(closed_loop_keys_);
  closed_loop_operation_ = operation;
  closed_loop_schedule_ = schedule;
}

void OpenLoopClient::start_phases(TimePoint start) {
  start_ = start;
  has_batch_ = stream_.generate_batch(batch_);
}

std::optional<TimePoint> OpenLoopClient::submit_due_requests(TimePoint now) {
  if (!closed_loop_keys_.empty() && get_pending_count() == 0) submit_closed_loop_chunk(now);
  for (; has_batch_; has_batch_ = stream_.generate_batch(batch_)) {
    const TimePoint due = start_ + to_duration(batch_.seconds);
    if (due > now) return due;
    const bool is_expired = now - due > timeout_;
    if (!is_expired && get_pending_count() >= kMaxPendingRequests * sessions_.size()) break;
    max_send_delay_ = std::max(max_send_delay_, now - due);
    const auto interval_index = static_cast<uint32_t>(get_interval_index(batch_.seconds));
    dispatch_requests(batch_.requests, {due, batch_.phase_index, interval_index}, is_expired, now);
  }
  return std::nullopt;
}

void OpenLoopClient::submit_closed_loop_chunk(TimePoint now) {
  std::vector<Request> requests;
  for (size_t bytes = 0; bytes < kClosedLoopChunkBytes && !closed_loop_keys_.empty();
       closed_loop_keys_.pop_back()) {
    requests.push_back({closed_loop_keys_.back(), closed_loop_operation_});
    bytes += get_item_bytes(state_.tenant, closed_loop_keys_.back());
  }
  dispatch_requests(requests, closed_loop_schedule_, /*is_expired=*/false, now);
}

void OpenLoopClient::dispatch_requests(const std::vector<Request>& requests, const Schedule& schedule,
                                       bool is_expired, TimePoint now) {
  const auto session_count = static_cast<uint32_t>(sessions_.size());
  for (uint32_t index = 0; index < session_count; ++index) {
    session_requests_.clear();
    std::ranges::copy_if(requests, std::back_inserter(session_requests_),
                         [&](const Request& request) { return request.key % session_count == index; });
    if (is_expired || is_connection_closed_(index)) {
      sessions_[index].reject_requests(session_requests_, schedule, now);
    } else {
      sessions_[index].submit_requests(session_requests_, schedule);
    }
  }
}

size_t OpenLoopClient::get_pending_count() const {
  size_t count = 0;
  for (const CacheAsideSession& session : sessions_) count += session.get_pending_count();
  return count;
}

}  // namespace memtide::bench
