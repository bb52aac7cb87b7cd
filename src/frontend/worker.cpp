#include "frontend/worker.h"

#include <pthread.h>
#include <sys/epoll.h>

#include <array>
#include <boost/asio/post.hpp>
#include <utility>

namespace memtide {
namespace {

constexpr int kMaxEventsPerPoll = 256;
// Rounds between returns to the io_context, each of which costs a system call.
constexpr int kMaxRoundsPerService = 8;

}  // namespace

Worker::Worker(uint32_t index, const PageReaderFactory& make_page_reader)
    : index_(index),
      epoll_set_(io_context_, epoll_create1(EPOLL_CLOEXEC)),
      page_reader_(make_page_reader(io_context_)) {
  wait_for_sockets();
  thread_ = std::thread([this] {
    pthread_setname_np(pthread_self(), "worker");
    io_context_.run();
  });
}

Worker::~Worker() {
  io_context_.stop();
  thread_.join();
}

bool Worker::watch_socket(int descriptor, ConnectionGroup::Entry& entry) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data = {.ptr = &entry}};
  return epoll_ctl(epoll_set_.native_handle(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Worker::schedule_group(ConnectionGroup& group) {
  if (!group.is_linked()) {
    runnable_groups_.push_back(group);
  }
  post_service();
}

void Worker::serve_clients() {
  is_service_pending_ = true;
  bool is_busy = true;
  for (int round = 0; round < kMaxRoundsPerService && is_busy; ++round) {
    poll_sockets();
    is_busy = !runnable_groups_.empty();
    run_round();
    if (suspended_count_ > 0) {
      is_busy = !runnable_groups_.empty();
      break;
    }
  }
  is_service_pending_ = false;
  if (is_busy) {
    post_service();
  } else {
    wait_for_sockets();
  }
}

void Worker::poll_sockets() {
  std::array<epoll_event, kMaxEventsPerPoll> events;
  const int event_count = epoll_wait(epoll_set_.native_handle(), events.data(), kMaxEventsPerPoll, 0);
  for (int index = 0; index < event_count; ++index) {
    auto& entry = *static_cast<ConnectionGroup::Entry*>(events[index].data.ptr);
    entry.group.handle_events(entry, events[index].events);
  }
}

void Worker::run_round() {
  IntrusiveQueue<ConnectionGroup> groups;
  groups.swap(runnable_groups_);
  while (!groups.empty()) {
    ConnectionGroup& group = groups.front();
    groups.pop_front();
    if (group.run_connections()) {
      schedule_group(group);
    }
  }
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
