#include "frontend/ordering/close_monitor.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cerrno>
#include <span>
#include <system_error>
#include <utility>

namespace memtide {
namespace {

constexpr uint32_t kListenerIndex = UINT32_MAX;  // In place of a worker's.

bool set_socket(int epoll_descriptor, int operation, CloseMonitor::Socket socket, uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = std::bit_cast<uint64_t>(socket)}};
  return epoll_ctl(epoll_descriptor, operation, socket.descriptor, &event) == 0;
}

CloseMonitor::Socket get_socket(const epoll_event& event) {
  return std::bit_cast<CloseMonitor::Socket>(uint64_t{event.data.u64});
}

}  // namespace

CloseMonitor::CloseMonitor(PauseDetector& pauses, Callback on_request)
    : pauses_(pauses),
      epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      handled_pause_time_(pauses.get_pause_time()),
      on_request_(std::move(on_request)) {
  if (epoll_descriptor_ < 0)
    throw std::system_error(errno, std::system_category(), "cannot create a tenant's epoll set");
}

CloseMonitor::~CloseMonitor() { close(epoll_descriptor_); }

void CloseMonitor::stop_rounds() {
  const std::scoped_lock lock(mutex_);
  on_request_ = [] {};
}

void CloseMonitor::watch_listener(int descriptor) const {
  set_socket(epoll_descriptor_, EPOLL_CTL_ADD, {kListenerIndex, descriptor}, EPOLLIN);
}

bool CloseMonitor::watch_connection(Socket socket) const {
  return set_socket(epoll_descriptor_, EPOLL_CTL_ADD, socket, EPOLLRDHUP);
}

void CloseMonitor::update_connection(Socket socket) const {
  set_socket(epoll_descriptor_, EPOLL_CTL_MOD, socket, EPOLLRDHUP);
}

void CloseMonitor::unwatch_socket(int descriptor) const {
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor, nullptr);
}

void CloseMonitor::record_hold(TimePoint start_time, TimePoint end_time) {
  const std::scoped_lock lock(mutex_);
  hold_ = {start_time, end_time};
  hold_end_time_ = end_time;
}

bool CloseMonitor::needs_round(int own_descriptor, TimePoint arrival_time) const {
  // The thread's latest check that found nothing. It precedes all input of a later monitor at the same
  // address.
  thread_local std::pair<const CloseMonitor*, TimePoint> empty_check;
  if (has_new_pause()) return true;
  if (empty_check.first == this && arrival_time < empty_check.second) return false;
  const TimePoint start_time = Clock::now();
  const uint64_t accept_sequence = accept_sequence_;
  if (accept_sequence % 2 != 0) return true;
  std::array<epoll_event, 2> events{};
  const int event_count = epoll_wait(epoll_descriptor_, events.data(), events.size(), 0);
  const int own_count = event_count > 0 && get_socket(events[0]).descriptor == own_descriptor ? 1 : 0;
  if (event_count != own_count || accept_sequence_ != accept_sequence) return true;
  if (event_count == 0) empty_check = {this, start_time};
  return false;
}

uint64_t CloseMonitor::request_round() {
  const std::scoped_lock lock(mutex_);
  requested_number_ = started_number_ + 1;
  dispatch_request();
  return requested_number_;
}

bool CloseMonitor::await_round(uint64_t number, const Callback& callback) {
  const std::scoped_lock lock(mutex_);
  if (number <= finished_number_) return false;
  awaited_numbers_[&callback] = number;
  return true;
}

void CloseMonitor::cancel_wait(const Callback& callback) {
  const std::scoped_lock lock(mutex_);
  awaited_numbers_.erase(&callback);
}

bool CloseMonitor::has_active_round() {
  const std::scoped_lock lock(mutex_);
  return is_round_active_;
}

std::shared_ptr<const CloseMonitor::Round> CloseMonitor::start_round(uint64_t sequence, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const TimePoint pause_time = get_pause_time();
  return {new Round{.number = ++started_number_,
                    .sequence = sequence,
                    .start_time = now,
                    .follows_pause = pause_time > handled_pause_time_.load(),
                    .pauses = {pauses_.get_long_pause(), hold_}},
          [this, pause_time](const Round* round) {
            delete round;
            finish_round(pause_time);
          }};
}

// The set is level-triggered, so a call with enough space returns every ready socket once.
std::vector<CloseMonitor::Socket> CloseMonitor::list_closed_sockets() const {
  std::vector<epoll_event> events;
  int event_count = 0;
  while (std::cmp_equal(event_count, events.size())) {
    events.resize(std::max<size_t>(64, 4 * events.size()));
    event_count = epoll_wait(epoll_descriptor_, events.data(), static_cast<int>(events.size()), 0);
  }
  std::vector<Socket> sockets;
  for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
    if (const Socket socket = get_socket(event); socket.worker_index != kListenerIndex)
      sockets.push_back(socket);
  }
  return sockets;
}

void CloseMonitor::finish_round(TimePoint pause_time) {
  const std::scoped_lock lock(mutex_);
  handled_pause_time_ = pause_time;
  finished_number_ = started_number_;
  is_round_active_ = false;
  absl::erase_if(awaited_numbers_, [this](const auto& wait) {
    if (wait.second <= finished_number_) (*wait.first)();
    return wait.second <= finished_number_;
  });
  dispatch_request();
}

void CloseMonitor::dispatch_request() {
  if (requested_number_ > started_number_ && !std::exchange(is_round_active_, true)) on_request_();
}

}  // namespace memtide
