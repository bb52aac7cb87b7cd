#include "base/background_writer.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <utility>

namespace memtide {

struct BackgroundWriter::Queue {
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
      execute();
      lock.lock();
      writes.pop_front();
      ++finished_count;
      finished.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable submitted;
  std::condition_variable finished;
  std::deque<Write> writes;  // The first may be in progress.
  uint64_t finished_count = 0;
  bool is_stopping = false;
};

BackgroundWriter::BackgroundWriter(const std::string& thread_name)
    : queue_(std::make_shared<Queue>()), thread_([queue = queue_, thread_name] {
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
  queue_->submitted.notify_one();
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
