// An io_context with a thread of its own. The constructor acquires the thread and the descriptors, so a limit
// on either cannot fail a later use. Thread-safe.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <string>
#include <thread>

#include "base/system/cpu_yielder.h"

namespace memtide {

class EventLoop {
 public:
  // A background loop yields its CPU between handlers: see CpuYielder.
  enum class Priority : uint8_t { kNormal, kBackground };

  // `thread_name` has at most 15 characters. Throws if the system refuses a thread or a descriptor.
  explicit EventLoop(const std::string& thread_name, Priority priority = Priority::kNormal) {
    const boost::asio::steady_timer timer(context_);  // The first timer or socket opens the descriptors.
    thread_ = std::thread([this, thread_name, priority] {
      pthread_setname_np(pthread_self(), thread_name.c_str());
      const auto work_guard = boost::asio::make_work_guard(context_);
      if (priority == Priority::kBackground) {
        run_with_yields();
      } else {
        context_.run();
      }
    });
  }
  ~EventLoop() { stop(); }
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  boost::asio::io_context& get_context() { return context_; }

  // Joins the thread. Pending and later handlers never run.
  void stop() {
    context_.stop();
    if (thread_.joinable()) thread_.join();
  }

 private:
  void run_with_yields() {
    for (CpuYielder yielder; context_.run_one() > 0;) {
      yielder.record_wakeup(Clock::now());
      while (context_.poll_one() > 0) yielder.yield_if_due(Clock::now());
    }
  }

  boost::asio::io_context context_{1};
  std::thread thread_;
};

// Loops with one purpose, over which connections are spread. Thread-safe.
class EventLoopGroup {
 public:
  EventLoopGroup(size_t count, const std::string& thread_name, EventLoop::Priority priority) {
    while (loops_.size() < count) loops_.emplace_back(thread_name, priority);
  }

  size_t get_count() const { return loops_.size(); }
  // `index` wraps around.
  boost::asio::io_context& get_context(size_t index) { return loops_[index % loops_.size()].get_context(); }

  void stop() {
    for (EventLoop& loop : loops_) loop.stop();
  }

 private:
  std::deque<EventLoop> loops_;
};

}  // namespace memtide
