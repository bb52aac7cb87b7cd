#include "server/maintenance_pool.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "base/system/cpu_time.h"
#include "base/system/cpu_yielder.h"

namespace memtide {
namespace {

constexpr Duration kTimeSlice = std::chrono::microseconds(500);

}  // namespace

MaintenancePool::~MaintenancePool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  job_queued_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void MaintenancePool::request_run(const std::shared_ptr<Job>& job) {
  if (job->is_requested_.exchange(true)) return;
  {
    const std::scoped_lock lock(mutex_);
    // A job with enough threads is queued again by one of them, which may have done so already.
    if (job->is_queued_ || job->is_canceled_) return;
    if (job->thread_count_ > 0 && job->thread_count_ >= job->get_thread_demand_()) return;
    queue_job(job);
  }
  job_queued_.notify_one();
}

void MaintenancePool::queue_job(const std::shared_ptr<Job>& job) {
  job->is_requested_ = true;
  if (!std::exchange(job->is_queued_, true)) queue_.push_back(job);
}

void MaintenancePool::cancel_job(Job& job) {
  std::unique_lock lock(mutex_);
  job.is_canceled_ = true;
  std::erase_if(queue_, [&](const auto& queued) { return queued.get() == &job; });
  slice_finished_.wait(lock, [&] { return job.thread_count_ == 0; });
}

void MaintenancePool::set_paused(bool is_paused) {
  std::unique_lock lock(mutex_);
  is_paused_ = is_paused;
  if (!is_paused) return job_queued_.notify_all();
  slice_finished_.wait(lock, [&] { return running_count_ == 0; });
}

// After a refusal the present threads do all the work.
void MaintenancePool::try_add_thread() {
  if (is_stopping_ || threads_.size() == max_thread_count_) return;
  try {
    start_thread();
  } catch (const std::system_error& error) {
    max_thread_count_ = threads_.size();
    log_event(LogLevel::kWarning, "thread_not_started", "purpose={:?} error={:?}", "maintenance",
              error.what());
  }
}

void MaintenancePool::start_thread() {
  threads_.emplace_back([this] {
    pthread_setname_np(pthread_self(), "maintenance");
    run_jobs();
  });
}

void MaintenancePool::run_jobs() {
  CpuYielder yielder;
  Duration charged_cpu_time{};
  std::unique_lock lock(mutex_);
  while (true) {
    while (!is_stopping_ && (queue_.empty() || is_paused_)) {
      job_queued_.wait(lock);
      yielder.record_wakeup(Clock::now());
    }
    if (is_stopping_) return;
    const std::shared_ptr<Job> job = std::move(queue_.front());
    queue_.pop_front();
    job->is_queued_ = false;
    ++running_count_;
    if (++job->thread_count_ < job->get_thread_demand_() && running_count_ == threads_.size())
      try_add_thread();
    lock.unlock();

    job->is_requested_.exchange(false);  // Acquires what the requester wrote.
    bool has_more_work = true;
    for (TimePoint now = Clock::now(), slice_end = now + kTimeSlice; has_more_work && now < slice_end;
         now = Clock::now()) {
      if (!job->is_urgent_()) yielder.yield_if_due(now);
      has_more_work = job->run_step_();
    }
    const Duration cpu_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    job->cpu_nanoseconds_ += (cpu_time - std::exchange(charged_cpu_time, cpu_time)).count();

    lock.lock();
    if (has_more_work && !queue_.empty() && running_count_ == threads_.size()) try_add_thread();
    --running_count_;
    --job->thread_count_;
    if (is_paused_) slice_finished_.notify_all();
    if (job->is_canceled_) {
      slice_finished_.notify_all();
    } else if (job->thread_count_ >= job->get_thread_demand_()) {
      if (has_more_work) job->is_requested_ = true;  // Another of its threads takes over.
    } else if (has_more_work || job->is_requested_) {
      queue_job(job);
    }
  }
}

}  // namespace memtide
