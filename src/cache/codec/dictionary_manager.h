// Keeps a tenant's active dictionary up to date: asks for samples when a training is due, trains on a thread
// of low priority, and activates the result if it saves more memory than it takes.
//
// The samples are copied from the cache and freed after the training, and a process runs one training at a
// time, so a tenant keeps no samples. One thread at a time uses this class.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <thread>

#include "cache/codec/sample_set.h"
#include "cache/codec/training_schedule.h"
#include "cache/codec/value_compressor.h"

namespace memtide {

class DictionaryManager {
 public:
  struct Options {
    uint64_t size_bytes = 0;     // The tenant's, which bounds the sample.
    bool trains_inline = false;  // For virtual time: start_training returns when it has finished.
    std::function<void()> on_training_finished = [] {};  // Called on the training's thread.
  };

  DictionaryManager(ValueCompressor& compressor, Options options);

  // Applies a finished training, abandons one whose generation has ended, and begins to sample if one is due.
  // `capacity_bytes` covers both tiers.
  void update_training(uint64_t capacity_bytes);

  // Null unless samples are needed. The caller adds the latest values, and then calls start_training.
  SampleSet* get_sample_set() { return job_ != nullptr ? &job_->samples : nullptr; }
  void start_training();
  uint64_t get_max_sample_bytes() const { return schedule_.get_max_sample_bytes(); }
  bool is_training() const { return result_.valid(); }

  // A training in progress is abandoned.
  void visit_state(auto& visit) { visit(generation_, schedule_); }

 private:
  // The right to hold samples, which one tenant of the process has at a time.
  using TrainingPermit = std::unique_ptr<std::atomic_flag, void (*)(std::atomic_flag*)>;

  struct Job {
    TrainingPermit permit;
    SampleSet samples;
    std::shared_ptr<const EncodingDictionary> active_encoder;
    uint64_t capacity_bytes = 0;
  };

  struct TrainingResult {
    bool is_compressible = false;
    Dictionary dictionary;  // Empty unless it should replace the active one.
  };

  static TrainingResult run_job(const Job& job, const std::stop_token& stop_token);
  void start_sampling(uint64_t sample_bytes, uint64_t capacity_bytes);

  ValueCompressor& compressor_;
  DictionaryTable& dictionaries_;
  const Options options_;
  uint64_t generation_;
  TrainingSchedule schedule_;
  std::unique_ptr<Job> job_;  // While sampling.
  std::future<TrainingResult> result_;
  uint64_t result_generation_ = 0;
  std::jthread thread_;
};

}  // namespace memtide
