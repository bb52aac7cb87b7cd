// An io_context with a thread of its own, both created on first use: a server that neither lends nor
// borrows pays for neither. Thread-safe.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <mutex>
#include <string>
#include <thread>

#include "base/cpu_yielder.h"

namespace memtide {

class EventLoop {
 public:
  // A background loop yields its CPU between handlers: see CpuYielder.
  enum class Priority : uint8_t { kNormal, kBackground };

  // `thread_name` has at most 15 characters.
  explicit EventLoop(std::string thread_name, Priority priority = Priority::kNormal)
      : thread_name_(std::move(thread_name)), priority_(priority) {}
  ~EventLoop() { stop(); }
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  boost::asio::io_context& get_context() {
    std::call_once(start_flag_, [this] {
      thread_ = std::thread([this] {
        pthread_setname_np(pthread_self(), thread_name_.c_str());
        const auto work_guard = boost::asio::make_work_guard(context_);
        if (priority_ == Priority::kBackground) {
          run_with_yields();
        } else {
          context_.run();
        }
      });
    });
    return context_;
  }

  // Joins the thread. Pending and later handlers never run.
  void stop() {
    std::call_once(start_flag_, [] {});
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

  const std::string thread_name_;
  const Priority priority_;
  boost::asio::io_context context_{1};  // Opens its descriptors with the first socket or timer.
  std::once_flag start_flag_;
  std::thread thread_;
};

}  // namespace memtide
