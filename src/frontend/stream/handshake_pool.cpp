#include "frontend/stream/handshake_pool.h"

#include <pthread.h>

#include <boost/asio/post.hpp>
#include <system_error>
#include <utility>

#include "base/log.h"
#include "base/system/cpu_yielder.h"

namespace memtide {

void HandshakePool::post_task(std::function<void()> task) {
  if (threads_.empty()) start_threads();
  if (threads_.empty()) return task();
  boost::asio::post(context_, std::move(task));
}

void HandshakePool::start_threads() {
  const auto run_tasks = [this] {
    pthread_setname_np(pthread_self(), "handshake");
    // A batch thread preempts no worker when it wakes up. A lower priority would starve handshakes at a peak.
    const sched_param parameters{};
    pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
    for (CpuYielder yielder; context_.run_one() > 0;) yielder.yield_if_due(Clock::now());
  };
  try {
    while (threads_.size() < thread_count_) threads_.emplace_back(run_tasks);
  } catch (const std::system_error& error) {
    log_event(LogLevel::kWarning, "handshake_thread_refused", "error={:?} action={:?}",
              error.code().message(), "raise ulimit -u");
  }
}

}  // namespace memtide
