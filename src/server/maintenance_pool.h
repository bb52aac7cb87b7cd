// Runs the caches' background work. Jobs take turns in time slices, so one tenant's eviction cannot starve
// another's. A further thread starts only when the present ones cannot keep up.
//
// Thread-safe.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/clock.h"

namespace memtide {

class MaintenancePool {
 public:
  class Job {
   public:
    // `run_step` returns true if more work is ready. The thread yields its CPU between steps, unless
    // `is_urgent` says that requests are waiting for them. Each request_run adds a thread while
    // `get_thread_demand` exceeds those that run the job. They leave when it falls, or they find no work.
    explicit Job(
        std::function<bool()> run_step, std::function<bool()> is_urgent = [] { return false; },
        std::function<uint32_t()> get_thread_demand = [] { return 1; })
        : run_step_(std::move(run_step)),
          is_urgent_(std::move(is_urgent)),
          get_thread_demand_(std::move(get_thread_demand)) {}

    Duration get_cpu_time() const { return Duration(cpu_nanoseconds_); }

   private:
    friend class MaintenancePool;

    const std::function<bool()> run_step_;
    const std::function<bool()> is_urgent_;
    const std::function<uint32_t()> get_thread_demand_;
    std::atomic<Duration::rep> cpu_nanoseconds_{0};
    std::atomic<bool> is_requested_{false};  // A slice that has not started yet is due.
    uint32_t thread_count_ = 0;              // These three are under the pool's mutex.
    bool is_queued_ = false;
    bool is_canceled_ = false;
  };

  // Throws std::system_error if the system refuses the first thread.
  explicit MaintenancePool(size_t max_thread_count) : max_thread_count_(max_thread_count) { start_thread(); }
  ~MaintenancePool();
  MaintenancePool(const MaintenancePool&) = delete;
  MaintenancePool& operator=(const MaintenancePool&) = delete;

  uint32_t get_max_thread_count() const { return max_thread_count_; }
  // See CacheOptions.
  const std::shared_ptr<std::atomic<double>>& get_busy_count() const { return busy_count_; }
  // Ensures that a step of `job` starts after this call. Takes no lock if one is already due.
  void request_run(const std::shared_ptr<Job>& job);
  // Waits for the current slices. The job never runs again.
  void cancel_job(Job& job);
  // With true, waits for the current slices. Requests then stay queued until the pool resumes.
  void set_paused(bool is_paused);

 private:
  // These two require the mutex.
  void queue_job(const std::shared_ptr<Job>& job);
  void try_add_thread();
  void start_thread();
  void run_jobs();

  const std::shared_ptr<std::atomic<double>> busy_count_ = std::make_shared<std::atomic<double>>(0);
  std::atomic<size_t> max_thread_count_;
  std::mutex mutex_;
  std::condition_variable job_queued_;
  std::condition_variable slice_finished_;
  std::deque<std::shared_ptr<Job>> queue_;
  std::vector<std::thread> threads_;
  size_t running_count_ = 0;
  bool is_paused_ = false;
  bool is_stopping_ = false;
};

}  // namespace memtide
