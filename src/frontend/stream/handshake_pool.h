// The threads that run TLS handshakes for all tenants, so that no worker and no acceptor does. They start
// with the first task.
//
// Used on the acceptor thread. No task may be pending when it is destroyed.
#pragma once

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <functional>
#include <thread>
#include <vector>

namespace memtide {

class HandshakePool {
 public:
  explicit HandshakePool(size_t thread_count) : thread_count_(thread_count) {}
  ~HandshakePool() { context_.stop(); }
  HandshakePool(const HandshakePool&) = delete;
  HandshakePool& operator=(const HandshakePool&) = delete;

  size_t get_thread_count() const { return thread_count_; }
  // Tasks start in order. If the system refuses every thread, the caller runs `task`.
  void post_task(std::function<void()> task);

 private:
  void start_threads();

  const size_t thread_count_;
  boost::asio::io_context context_;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard_{
      context_.get_executor()};
  std::vector<std::jthread> threads_;
};

}  // namespace memtide
