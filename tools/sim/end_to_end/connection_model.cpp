#include "tools/sim/end_to_end/connection_model.h"

#include <utility>

#include "tools/sim/faults/violation.h"

namespace memtide::sim {
namespace {

// As far as a Connection reads ahead of remote reads.
constexpr size_t kMaxReadBytes = kMiB;
// A wait for another connection is polled.
constexpr Duration kRetryInterval = std::chrono::microseconds(300);

}  // namespace

ConnectionModel::ConnectionModel(SessionContext context, Machine& machine, ThreadModel& worker,
                                 const CpuModel& cpu, ReplyHandler on_replies)
    : context_(std::move(context)),
      machine_(machine),
      worker_(worker),
      cpu_(cpu),
      on_replies_(std::move(on_replies)),
      session_(context_, *this, {.on_remote_complete = [this] { schedule_turn(); }, .on_wake = [] {}}) {}

void ConnectionModel::add_input(std::string_view bytes) {
  socket_.append(bytes);
  // Each piece is dated as if the connection had read it ahead.
  arrivals_.record_read(bytes.size(), machine_.get_time(), /*is_socket_empty=*/true);
  if (state_ == Session::State::kAwaitsRemote && session_.needs_backlog_sample(machine_.get_time()))
    session_.record_backlog(std::string(input_.get_bytes()).append(socket_.get_bytes()), machine_.get_time());
  if (state_ == Session::State::kNeedsInput || state_ == Session::State::kAwaitsRemote) schedule_turn();
}

void ConnectionModel::schedule_turn() {
  if (!std::exchange(is_turn_scheduled_, true)) worker_.post_task([this] { return run_turn(); });
}

Duration ConnectionModel::run_turn() {
  is_turn_scheduled_ = false;
  const TimePoint now = machine_.get_time();
  const bool is_new_batch = state_ == Session::State::kNeedsInput;
  const Duration wait_time = now - std::exchange(turn_time_, now);
  if (state_ == Session::State::kBlocked) blocked_time_ += wait_time;
  if (state_ == Session::State::kAwaitsRemote) remote_time_ += wait_time;
  if (state_ == Session::State::kNeedsInput ||
      (state_ == Session::State::kAwaitsRemote && session_.may_prefetch(now))) {
    const size_t byte_count = count_readable_bytes(subtract_saturating(kMaxReadBytes, input_.size()));
    char* const tail = input_.reserve_tail(byte_count);
    input_.commit_tail(tail + receive_bytes({tail, byte_count}));
    session_.record_read(now);
  }
  if (arrivals_.has_waiting_bytes()) session_.record_input(arrivals_.get_oldest_time());
  ReplyBuffer output;
  const Session::Progress progress = session_.process_requests(input_, output, now, to_unix_time(now), {});
  send_replies(output, 0);
  state_ = progress.state;
  while (state_ == Session::State::kAwaitsRemote && session_.may_prefetch(now) &&
         session_.prefetch_items(input_, now, to_unix_time(now))) {
  }
  if (arrivals_.keep_last_bytes(socket_.size() + (state_ == Session::State::kNeedsInput ? 0 : input_.size())))
    session_.record_input(arrivals_.get_oldest_time());
  const Duration cpu_time =
      cpu_.get_turn_time(progress.request_count, std::exchange(turn_bytes_, 0) + progress.work_bytes);
  // As in Connection, one send takes the replies before and after a remote read.
  if ((state_ != Session::State::kAwaitsRemote || !is_new_batch) && !replies_.empty())
    machine_.schedule_after(cpu_time, [this, bytes = std::exchange(replies_, {})] { on_replies_(bytes); });
  await_next_turn();
  return cpu_time;
}

void ConnectionModel::await_next_turn() {
  require_condition(state_ != Session::State::kClosed, "the session has closed its connection");
  if (state_ == Session::State::kBlocked) {
    context_.tenant.cache->add_waiter([this] { schedule_turn(); });
  } else if (state_ == Session::State::kYielded || state_ == Session::State::kNeedsInput) {
    if (state_ == Session::State::kYielded || !socket_.empty()) schedule_turn();
  } else if (state_ != Session::State::kAwaitsRemote) {
    machine_.schedule_after(kRetryInterval, [this] { schedule_turn(); });
  }
}

size_t ConnectionModel::send_replies(ReplyBuffer& replies, size_t /*repeatable_bytes*/) {
  turn_bytes_ += replies.size();
  replies.visit_parts([this](std::string_view part) { replies_ += part; });
  replies.clear();
  return 0;
}

size_t ConnectionModel::receive_bytes(std::span<char> destination) {
  const size_t byte_count = socket_.get_bytes().copy(destination.data(), destination.size());
  socket_.consume(byte_count);
  turn_bytes_ += byte_count;
  return byte_count;
}

}  // namespace memtide::sim
