#include "frontend/stream/handshake_pool.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <system_error>
#include <utility>

#include "base/log.h"
#include "base/system/cpu_yielder.h"

namespace memtide {
namespace {

// The first version of the kernel's sched_attr, which the C library lacks.
struct SchedulingAttributes {
  uint32_t struct_bytes = sizeof(SchedulingAttributes);
  uint32_t policy = 0;
  uint64_t flags = 0;
  int32_t nice = 0;
  uint32_t priority = 0;
  uint64_t slice_nanoseconds = 0;
  uint64_t deadline_nanoseconds = 0;
  uint64_t period_nanoseconds = 0;
};

// A batch thread preempts no other when it wakes up. From Linux 6.12 on, a thread that wakes up preempts one
// with a longer slice, and the default is at most 3 ms. A lower priority would starve handshakes at a peak.
void let_workers_preempt() {
  const SchedulingAttributes attributes{
      .policy = SCHED_BATCH, .nice = getpriority(PRIO_PROCESS, 0), .slice_nanoseconds = 5'000'000};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void HandshakePool::post_task(std::function<void()> task) {
  if (threads_.empty()) start_threads();
  if (threads_.empty()) return task();
  boost::asio::post(context_, std::move(task));
}

void HandshakePool::start_threads() {
  const auto run_tasks = [this] {
    pthread_setname_np(pthread_self(), "handshake");
    let_workers_preempt();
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
