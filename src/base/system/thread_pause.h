// Holds event loops between two of their handlers. While it lasts, its owner may use the objects of those
// threads. Used by one thread.
#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

namespace memtide {

class ThreadPause {
 public:
  ThreadPause() = default;
  // Resumes the threads.
  ~ThreadPause() {
    const std::scoped_lock lock(state_->mutex);
    state_->has_ended = true;
    state_->ended.notify_all();
  }
  ThreadPause(const ThreadPause&) = delete;
  ThreadPause& operator=(const ThreadPause&) = delete;

  // Returns a task that blocks its thread until the pause ends. Each must run once, on a thread of its own.
  std::function<void()> make_task() {
    ++task_count_;
    return [state = state_] {
      std::unique_lock lock(state->mutex);
      ++state->paused_count;
      state->paused.notify_one();
      state->ended.wait(lock, [&] { return state->has_ended; });
    };
  }

  // Returns once all tasks have started.
  void wait_for_tasks() {
    std::unique_lock lock(state_->mutex);
    state_->paused.wait(lock, [&] { return state_->paused_count == task_count_; });
  }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable paused;
    std::condition_variable ended;
    size_t paused_count = 0;
    bool has_ended = false;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
  size_t task_count_ = 0;
};

}  // namespace memtide
