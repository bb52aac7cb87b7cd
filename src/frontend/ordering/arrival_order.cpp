#include "frontend/ordering/arrival_order.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>
#include <utility>

namespace memtide {
namespace {

// The data of an event is a descriptor, with one of these for other events than input.
constexpr uint64_t kCloseFlag = uint64_t{1} << 32;
constexpr uint64_t kListenerFlag = uint64_t{1} << 33;

ArrivalOrder::Times make_times(TimePoint time, std::optional<TimePoint> close_time = std::nullopt) {
  return {time, time, time, time, close_time};
}

}  // namespace

ArrivalOrder::~ArrivalOrder() {
  if (epoll_descriptor_ >= 0) close(epoll_descriptor_);
}

void ArrivalOrder::watch_listener(int descriptor) {
  const std::scoped_lock lock(mutex_);
  listening_descriptor_ = descriptor;
  add_socket(descriptor, EPOLLIN, kListenerFlag);
}

void ArrivalOrder::watch_connection(int descriptor, bool is_accepted) {
  const std::scoped_lock lock(mutex_);
  records_[descriptor] = {};
  // The close needs an entry of its own, and so a second descriptor. An entry lasts as long as its socket.
  if (add_socket(descriptor, EPOLLIN, descriptor)) {
    if (const int duplicate = fcntl(descriptor, F_DUPFD_CLOEXEC, 0); duplicate >= 0) {
      add_socket(duplicate, EPOLLRDHUP, kCloseFlag | static_cast<uint64_t>(descriptor));
      close(duplicate);
    }
  }
  read_events();
  const std::optional<TimePoint> queue_time = is_accepted ? queue_time_ : std::nullopt;
  if (std::optional<Times>& times = records_[descriptor].times) {
    times->min_first_time = queue_time.value_or(TimePoint::min());
    // A client that connects for a request sends it at once.
    if (queue_time && !has_accepted_first_) {
      times->first_time = times->last_time = *queue_time;
      if (times->close_time) times->close_time = queue_time;
    }
  }
  if (!is_accepted) return;
  pollfd request{.fd = listening_descriptor_, .events = POLLIN};
  has_accepted_first_ = poll(&request, 1, 0) > 0;
  if (!has_accepted_first_) queue_time_.reset();
}

void ArrivalOrder::collect_events() {
  const std::scoped_lock lock(mutex_);
  read_events();
}

ArrivalOrder::Times ArrivalOrder::take_times(int descriptor, bool is_new_input) {
  const std::scoped_lock lock(mutex_);
  Record& record = records_[descriptor];
  // A read can overtake the event of its bytes, and the kernel may have refused to watch the socket.
  if (!record.times || (record.is_taken && is_new_input))
    record.times =
        make_times(take_time(Clock::now()), record.times ? record.times->close_time : std::nullopt);
  record.is_taken = true;
  return *record.times;
}

bool ArrivalOrder::add_socket(int descriptor, uint32_t events, uint64_t data) {
  if (epoll_descriptor_ < 0) epoll_descriptor_ = epoll_create1(EPOLL_CLOEXEC);
  epoll_event event{.events = events | EPOLLET, .data = {.u64 = data}};
  return epoll_ctl(epoll_descriptor_, EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void ArrivalOrder::read_events() {
  if (epoll_descriptor_ < 0) return;
  constexpr int kMaxEventCount = 256;
  std::array<epoll_event, kMaxEventCount> events;
  for (int event_count = kMaxEventCount; event_count == kMaxEventCount;) {
    event_count = epoll_wait(epoll_descriptor_, events.data(), kMaxEventCount, 0);
    const TimePoint now = Clock::now();
    for (const epoll_event& event : std::span(events).first(std::max(event_count, 0))) {
      const uint64_t data = event.data.u64;
      const TimePoint time = take_time(now);
      if (data == kListenerFlag) {
        queue_time_ = queue_time_.value_or(time);
        continue;
      }
      auto& [times, is_taken] = records_[static_cast<int>(data & ~kCloseFlag)];
      if (!times) times = make_times(time);
      if ((data & kCloseFlag) != 0) {
        times->close_time = times->close_time.value_or(time);
      } else if (std::exchange(is_taken, false)) {
        times = make_times(time, times->close_time);
      } else {
        times->last_time = time;
      }
    }
  }
}

TimePoint ArrivalOrder::take_time(TimePoint now) {
  return latest_time_ = std::max(now, latest_time_ + Duration(1));
}

}  // namespace memtide
