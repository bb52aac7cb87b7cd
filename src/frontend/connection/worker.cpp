#include "frontend/connection/worker.h"

#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <system_error>
#include <utility>

#include "base/system/cpu_time.h"
#include "frontend/connection/coalescing_page_reader.h"

namespace memtide {
namespace {

constexpr int kMaxEventsPerPoll = 256;
// The longest wait in the worker's own epoll set, and the time after which it visits the io_context.
constexpr std::chrono::milliseconds kServiceInterval{5};
// A burst shows in these after 1 or 2 ms, and in the average load only after 10 ms.
constexpr size_t kMinBacklogSlices = 8;

}  // namespace

Worker::Worker(uint32_t index, LoadBalancer& balancer, const PageReaderFactory& make_page_reader)
    : index_(index),
      balancer_(balancer),
      epoll_set_(io_context_, epoll_create1(EPOLL_CLOEXEC)),
      interrupt_descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      page_reader_(std::make_unique<CoalescingPageReader>(io_context_, make_page_reader(io_context_))) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = nullptr}};
  if (epoll_ctl(epoll_set_.native_handle(), EPOLL_CTL_ADD, interrupt_descriptor_, &event) != 0) {
    throw std::system_error(errno, std::system_category(), "cannot create a worker's eventfd");
  }
  wait_for_sockets();
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "worker");
    io_context_.run();
  });
}

Worker::~Worker() {
  io_context_.stop();
  thread_.join();
  close(interrupt_descriptor_);
}

bool Worker::watch_socket(int descriptor, ConnectionGroup::Entry& entry) {
  epoll_event event{.events = EPOLLIN | EPOLLPRI | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = &entry}};
  return epoll_ctl(epoll_set_.native_handle(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Worker::unwatch_socket(int descriptor) {
  epoll_ctl(epoll_set_.native_handle(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void Worker::schedule_group(ConnectionGroup& group) {
  scheduler_.wake_task(group);
  post_service();
}

void Worker::serve_clients() {
  is_service_pending_ = true;
  TimePoint now = Clock::now();
  const TimePoint deadline = now + kServiceInterval;
  state_.wall_clock_offset = measure_wall_clock_offset();
  bool is_active = true;
  for (bool may_continue = true; may_continue;) {
    const bool may_block = !scheduler_.has_runnable_task() && suspended_count_ == 0;
    may_continue = poll_sockets(may_block ? static_cast<int>(kServiceInterval.count()) : 0);
    is_active = scheduler_.has_runnable_task();
    now = is_active ? run_slice() : state_.poll_time;
    may_continue = may_continue && is_active && suspended_count_ == 0 && now < deadline;
  }
  if (now >= next_report_time_) report_usage(now);
  is_service_pending_ = false;
  if (scheduler_.has_runnable_task() || (is_active && suspended_count_ == 0)) {
    post_service();
  } else {
    wait_for_sockets();
  }
}

// Takes all pending events, so that the queues' levels and not the kernel's list decide who is served first.
bool Worker::poll_sockets(int timeout_milliseconds) {
  std::array<epoll_event, kMaxEventsPerPoll> events;
  bool is_interrupted = false;
  for (int event_count = kMaxEventsPerPoll; event_count == kMaxEventsPerPoll;) {
    event_count = epoll_wait(epoll_set_.native_handle(), events.data(), kMaxEventsPerPoll,
                             std::exchange(timeout_milliseconds, 0));
    state_.poll_time = Clock::now();
    for (int index = 0; index < event_count; ++index) {
      if (auto* entry = static_cast<ConnectionGroup::Entry*>(events[index].data.ptr)) {
        entry->group->handle_events(*entry, events[index].events);
      } else {
        eventfd_t interrupt_count = 0;
        eventfd_read(interrupt_descriptor_, &interrupt_count);
        is_interrupted = true;
      }
    }
  }
  return !is_interrupted;
}

void Worker::interrupt_poll() const { eventfd_write(interrupt_descriptor_, 1); }

TimePoint Worker::run_slice() {
  TimePoint now = state_.poll_time;
  const Scheduler::Slice slice = scheduler_.start_slice(now);
  state_.slice_length = slice.length;
  if (backlog_slice_count_ == 0) state_.backlog_start_time = now;
  if (static_cast<ConnectionGroup&>(slice.task).run_connections(now)) scheduler_.wake_task(slice.task);
  scheduler_.finish_slice(slice, now);
  backlog_slice_count_ = scheduler_.has_runnable_task() ? backlog_slice_count_ + 1 : 0;
  load_sample_.needs_all_workers |= backlog_slice_count_ >= kMinBacklogSlices;
  if (backlog_slice_count_ == kMinBacklogSlices) report_usage(now);
  return now;
}

void Worker::report_usage(TimePoint now) {
  next_report_time_ = now + kServiceInterval;
  const Duration cpu_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
  scheduler_.distribute_cpu_time(cpu_time - std::exchange(distributed_cpu_time_, cpu_time));
  balancer_.record_sample(index_, std::exchange(load_sample_, {}), now);
}

void Worker::post_service() {
  if (!std::exchange(is_service_pending_, true)) {
    boost::asio::post(io_context_, [this] { serve_clients(); });
  }
}

void Worker::wait_for_sockets() {
  if (std::exchange(is_waiting_, true)) {
    return;
  }
  epoll_set_.async_wait(boost::asio::posix::descriptor_base::wait_read,
                        [this](const boost::system::error_code&) {
                          is_waiting_ = false;
                          if (!is_service_pending_) {
                            serve_clients();
                          }
                        });
}

}  // namespace memtide
