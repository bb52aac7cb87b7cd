#include "base/background_writer.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

namespace memtide {
namespace {

// Counts the writes of a set of writers, and holds new ones back during a pause.
class WriteGate {
 public:
  void add_write() {
    const std::scoped_lock lock(mutex_);
    ++unfinished_count_;
  }

  void execute_write(const std::function<void()>& write) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return pause_count_ == 0; });
    lock.unlock();
    write();
    lock.lock();
    --unfinished_count_;
    changed_.notify_all();
  }

  std::shared_ptr<void> pause_writes(Duration timeout) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait_for(lock, timeout, [this] { return unfinished_count_ == 0; })) return nullptr;
    ++pause_count_;
    lock.unlock();
    return {this, [this](void*) {
              const std::scoped_lock resume_lock(mutex_);
              --pause_count_;
              changed_.notify_all();
            }};
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  size_t unfinished_count_ = 0;
  size_t pause_count_ = 0;
};

WriteGate& get_write_gate() {
  static auto* const gate = new WriteGate();  // Never destroyed, since a write can outlast main.
  return *gate;
}

}  // namespace

struct BackgroundWriter::Queue {
  explicit Queue(WriteGate* write_gate) : gate(write_gate) {}

  struct Write {
    std::function<void()> execute;
    TimePoint submit_time;
  };

  void execute_writes() {
    std::unique_lock lock(mutex);
    while (true) {
      submitted.wait(lock, [this] { return is_stopping || !writes.empty(); });
      if (writes.empty()) return;
      const std::function<void()> execute = std::move(writes.front().execute);
      lock.unlock();
      gate != nullptr ? gate->execute_write(execute) : execute();
      lock.lock();
      writes.pop_front();
      ++finished_count;
      finished.notify_all();
    }
  }

  WriteGate* const gate;  // Null unless it is pausable.
  std::mutex mutex;
  std::condition_variable submitted;
  std::condition_variable finished;
  std::deque<Write> writes;  // The first may be in progress.
  uint64_t finished_count = 0;
  bool is_stopping = false;
};

BackgroundWriter::BackgroundWriter(const std::string& thread_name, bool is_pausable)
    : queue_(std::make_shared<Queue>(is_pausable ? &get_write_gate() : nullptr)),
      thread_([queue = queue_, thread_name] {
        pthread_setname_np(pthread_self(), thread_name.c_str());
        queue->execute_writes();
      }) {}

BackgroundWriter::~BackgroundWriter() {
  {
    const std::scoped_lock lock(queue_->mutex);
    queue_->is_stopping = true;
  }
  queue_->submitted.notify_one();
  is_idle() ? thread_.join() : thread_.detach();
}

void BackgroundWriter::submit_write(std::function<void()> write) {
  const std::scoped_lock lock(queue_->mutex);
  queue_->writes.push_back({std::move(write), Clock::now()});
  if (queue_->gate != nullptr) queue_->gate->add_write();
  queue_->submitted.notify_one();
}

std::shared_ptr<void> BackgroundWriter::pause_writers(Duration timeout) {
  return get_write_gate().pause_writes(timeout);
}

bool BackgroundWriter::wait_for_writes(Duration timeout) {
  std::unique_lock lock(queue_->mutex);
  for (const uint64_t submitted_count = queue_->finished_count + queue_->writes.size();
       queue_->finished_count < submitted_count;) {
    const TimePoint deadline = queue_->writes.front().submit_time + timeout;
    if (Clock::now() >= deadline) return false;
    queue_->finished.wait_until(lock, deadline);
  }
  return true;
}

}  // namespace memtide
