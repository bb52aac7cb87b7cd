#include "frontend/arrival_monitor.h"

#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <optional>
#include <utility>

#include "frontend/round_trip_time.h"

namespace memtide {
namespace {

constexpr int kMaxEventsPerCall = 256;
// Of each listener. It bounds the time for which a flood of connections holds the mutex.
constexpr int kMaxAcceptsPerPoll = 32;
// Of the search for the oldest pending request, which visits every socket.
constexpr Duration kScanInterval = std::chrono::milliseconds(10);
// The resolution of RecentPolls.
constexpr Duration kRecentPollInterval = std::chrono::seconds(1);

// Returns nothing if the kernel does not tell.
std::optional<size_t> count_unread_bytes(int descriptor) {
  int unread_bytes = 0;
  if (ioctl(descriptor, FIONREAD, &unread_bytes) != 0) return std::nullopt;
  return unread_bytes;
}

}  // namespace

PollNumber RecentPolls::add_poll(PollNumber poll, TimePoint now) {
  if (intervals_.empty() || now >= intervals_.back().end_time)
    intervals_.push_back({poll, now + kRecentPollInterval});
  while (intervals_.front().end_time + kMaxAge <= now) intervals_.pop_front();
  return intervals_.front().first_poll;
}

ArrivalMonitor::~ArrivalMonitor() {
  if (epoll_descriptor_ >= 0) close(epoll_descriptor_);
}

void ArrivalMonitor::set_listeners(ListeningSockets listeners, AcceptHandler handler) {
  const std::scoped_lock lock(mutex_);
  for (const auto& listener : listeners_)
    epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, listener->get_descriptor(), nullptr);
  listeners_ = std::move(listeners);
  std::erase_if(backlog_polls_,
                [&](const auto& entry) { return std::ranges::count(listeners_, entry.first) == 0; });
  accept_handler_ = std::move(handler);
  has_watched_listeners_ = false;
  watch_listeners();
}

// This fails where an accept would, so each poll tries again.
bool ArrivalMonitor::watch_listeners() {
  if (has_watched_listeners_) return true;
  if (epoll_descriptor_ < 0) epoll_descriptor_ = epoll_create1(EPOLL_CLOEXEC);
  has_watched_listeners_ = std::ranges::all_of(listeners_, [&](const auto& listener) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = nullptr}};
    return epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, listener->get_descriptor(), &event) == 0 ||
           errno == EEXIST;
  });
  return has_watched_listeners_;
}

bool ArrivalMonitor::add_socket(int descriptor, MonitoredSocket& socket) {
  epoll_event event{.events = EPOLLIN | EPOLLRDHUP | EPOLLET, .data = {.ptr = &socket}};
  if (epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event) != 0) return false;
  sockets_.push_back(socket);
  socket.descriptor = descriptor;
  const std::optional<size_t> unread_bytes = count_unread_bytes(descriptor);
  socket.initial_bytes = unread_bytes.value_or(0);
  if (unread_bytes != 0U) socket.unread_poll = accept_poll_;
  return true;
}

void ArrivalMonitor::remove_socket(int descriptor, MonitoredSocket& socket) {
  const std::scoped_lock lock(mutex_);
  epoll_ctl(epoll_descriptor_, EPOLL_CTL_DEL, descriptor, nullptr);
  sockets_.erase(sockets_.iterator_to(socket));
}

PollNumber ArrivalMonitor::poll_sockets() {
  const PollNumber earlier_poll = started_poll_;
  const std::scoped_lock lock(mutex_);
  if (completed_poll_ > earlier_poll) return earlier_poll + 1;  // Workers that wait share one poll.
  const PollNumber poll = ++started_poll_;
  const TimePoint now = Clock::now();
  const bool has_listeners = watch_listeners();
  const bool has_backlog = collect_events(poll);
  if (!has_listeners) {
    accept_error_ = EMFILE;
  } else {
    accept_error_ = has_backlog ? accept_connections(poll) : EAGAIN;
  }
  if (accept_error_ == EAGAIN) {
    backlog_polls_.clear();
  } else {
    record_backlogs(poll);
  }
  if (now >= next_scan_time_) update_oldest_pending_poll(poll, now);
  first_recent_poll_ = recent_polls_.add_poll(poll, now);
  poll_time_ = now;
  completed_poll_ = poll;
  return poll;
}

// The kernel reports sockets in the order in which they became ready. So the loop has seen all that were
// ready at its start once it has had an event for each, however fast new ones come.
bool ArrivalMonitor::collect_events(PollNumber poll) {
  bool has_backlog = false;
  std::array<epoll_event, kMaxEventsPerCall> events;
  int event_count = kMaxEventsPerCall;
  for (size_t socket_count = 0; event_count == kMaxEventsPerCall && socket_count <= sockets_.size();) {
    event_count = epoll_wait(epoll_descriptor_, events.data(), kMaxEventsPerCall, 0);
    for (int index = 0; index < event_count; ++index) {
      auto* socket = static_cast<MonitoredSocket*>(events[index].data.ptr);
      if (socket == nullptr) {
        has_backlog = true;
        continue;
      }
      ++socket_count;
      if ((events[index].events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0) socket->has_closed = true;
      record_unread_bytes(*socket, poll);
    }
  }
  return has_backlog;
}

// The reader may have taken the bytes since the kernel reported them. It stores `drained_poll` and then looks
// at `unread_poll`, so one of the two sides withdraws the report.
void ArrivalMonitor::record_unread_bytes(MonitoredSocket& socket, PollNumber poll) const {
  PollNumber expected = kNoPoll;
  if (socket.unread_poll != expected) return;
  socket.empty_time = poll_time_.load();
  if (socket.unread_poll.compare_exchange_strong(expected, poll) && socket.drained_poll >= poll &&
      count_unread_bytes(socket.descriptor) == 0U) {
    socket.unread_poll.compare_exchange_strong(poll, kNoPoll);
  }
}

int ArrivalMonitor::accept_connections(PollNumber poll) {
  int result = EAGAIN;
  for (const auto& listener : listeners_) {
    const auto backlog = backlog_polls_.find(listener);
    int error = 0;
    for (int index = 0; index < kMaxAcceptsPerPoll && (error == 0 || error == ECONNABORTED); ++index) {
      sockaddr_storage storage{};
      auto* peer = reinterpret_cast<sockaddr*>(&storage);
      socklen_t peer_bytes = sizeof(storage);
      const int descriptor = accept4(listener->get_descriptor(), peer, &peer_bytes, SOCK_CLOEXEC);
      error = descriptor < 0 ? errno : 0;
      const bool has_date = backlog != backlog_polls_.end() && !backlog->second.empty();
      accept_poll_ = has_date ? backlog->second.front() : poll;
      if (has_date && (error == 0 || error == ECONNABORTED)) backlog->second.pop_front();
      if (descriptor >= 0) accept_handler_(descriptor, get_ip_address(*peer));
    }
    if (error != EAGAIN && result != 0) result = error == ECONNABORTED ? 0 : error;
  }
  return result;
}

void ArrivalMonitor::record_backlogs(PollNumber poll) {
  for (const auto& listener : listeners_)
    backlog_polls_[listener].resize(count_queued_connections(listener->get_descriptor()), poll);
}

void ArrivalMonitor::update_oldest_pending_poll(PollNumber poll, TimePoint now) {
  PollNumber oldest_poll = poll;
  for (const auto& [listener, polls] : backlog_polls_) {
    if (!polls.empty()) oldest_poll = std::min(oldest_poll, polls.front());
  }
  for (const MonitoredSocket& socket : sockets_) {
    oldest_poll = std::min<PollNumber>(oldest_poll, socket.unread_poll);
    if (socket.get_empty_time(poll_time_) < socket.pending_end.load())
      oldest_poll = std::min<PollNumber>(oldest_poll, socket.pending_poll);
  }
  oldest_pending_poll_ = oldest_poll;
  next_scan_time_ = now + kScanInterval;
}

}  // namespace memtide
