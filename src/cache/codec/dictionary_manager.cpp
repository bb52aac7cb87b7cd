#include "cache/codec/dictionary_manager.h"

#include <pthread.h>
#include <sys/resource.h>

#include <algorithm>
#include <exception>
#include <utility>

#include "base/log.h"
#include "cache/codec/dictionary_trainer.h"

namespace memtide {
namespace {

constexpr int kTrainingNiceness = 10;
// Every eighth sample, up to a limit, is not trained on, and measures the result.
constexpr size_t kEvaluationStride = 8;
constexpr size_t kMaxEvaluationCount = 2048;
// A new dictionary has all local values compressed again, so it must be clearly better.
constexpr double kMinGain = 0.03;

// A dictionary takes at most about 4% of a small tenant.
size_t get_max_content_bytes(uint64_t capacity_bytes) { return std::min(capacity_bytes / 128, 512 * kKiB); }
size_t get_max_table_bytes(uint64_t capacity_bytes) { return capacity_bytes / 48; }

double count_stored_bytes(std::span<const std::string_view> values, const EncodingDictionary* encoder) {
  size_t stored_bytes = 0;
  for (const std::string_view value : values)
    stored_bytes += encode_frame(value, encoder != nullptr ? 1 : 0, encoder).value_or(value).size();
  return static_cast<double>(stored_bytes);
}

// Without memory or a thread for a training, the tenant keeps its dictionary until the next one is due.
void run_logging_failure(auto function) {
  try {
    function();
  } catch (const std::exception& error) {
    log_event(LogLevel::kWarning, "dictionary_training_failed", "error={:?}", error.what());
  }
}

}  // namespace

DictionaryManager::DictionaryManager(ValueCompressor& compressor, Options options)
    : compressor_(compressor),
      dictionaries_(compressor.get_dictionaries()),
      options_(std::move(options)),
      generation_(dictionaries_.get_generation()),
      schedule_(compressor.get_write_totals(), options_.size_bytes) {}

void DictionaryManager::update_training(uint64_t capacity_bytes) {
  const WriteTotals totals = compressor_.get_write_totals();
  if (const uint64_t generation = dictionaries_.get_generation(); generation != generation_) {
    generation_ = generation;
    schedule_ = TrainingSchedule(totals, options_.size_bytes);
    job_.reset();
    thread_.request_stop();
  }
  if (result_.valid()) {
    if (result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    TrainingResult result;
    run_logging_failure([&] { result = result_.get(); });
    if (result_generation_ != generation_) return;
    const bool has_new_dictionary =
        result.dictionary.decoder != nullptr &&
        dictionaries_.activate_dictionary(std::move(result.dictionary), generation_);
    schedule_.record_outcome(totals, {result.is_compressible, has_new_dictionary});
  }
  if (job_ != nullptr || !compressor_.is_enabled() || !dictionaries_.has_free_id()) return;
  if (const auto sample_bytes = schedule_.poll_training(totals))
    run_logging_failure([&] { start_sampling(*sample_bytes, capacity_bytes); });
}

void DictionaryManager::start_sampling(uint64_t sample_bytes, uint64_t capacity_bytes) {
  static std::atomic_flag is_permit_taken;
  if (!options_.trains_inline && is_permit_taken.test_and_set()) return;
  TrainingPermit permit(options_.trains_inline ? nullptr : &is_permit_taken,
                        [](std::atomic_flag* flag) { flag->clear(); });
  schedule_.record_start(compressor_.get_write_totals());
  // The trainer's tables take about as much as the sample.
  sample_bytes = std::min(sample_bytes, compressor_.get_max_training_bytes() / 2);
  // NOLINTNEXTLINE(modernize-make-unique): a SampleSet is not movable.
  job_.reset(new Job{std::move(permit), SampleSet(sample_bytes),
                     dictionaries_.get_dictionary(dictionaries_.get_active_id()).encoder, capacity_bytes});
}

void DictionaryManager::start_training() {
  std::packaged_task<TrainingResult(std::unique_ptr<Job>, std::stop_token)> task(
      [](std::unique_ptr<Job> job, const std::stop_token& stop_token) { return run_job(*job, stop_token); });
  result_ = task.get_future();
  result_generation_ = generation_;
  if (options_.trains_inline) return task(std::move(job_), {});
  auto run_task = [this, task = std::move(task), job = std::move(job_)](std::stop_token stop_token) mutable {
    pthread_setname_np(pthread_self(), "training");
    setpriority(PRIO_PROCESS, 0, kTrainingNiceness);  // On Linux it applies to this thread.
    task(std::move(job), std::move(stop_token));
    options_.on_training_finished();
  };
  run_logging_failure([&] { thread_ = std::jthread(std::move(run_task)); });
}

DictionaryManager::TrainingResult DictionaryManager::run_job(const Job& job,
                                                             const std::stop_token& stop_token) {
  const std::span<const std::string_view> samples = job.samples.get_samples();
  const size_t stride = std::max(kEvaluationStride, samples.size() / kMaxEvaluationCount);
  MappedVector<std::string_view> training_values;
  MappedVector<std::string_view> evaluation_values;
  double plain_bytes = 0;
  for (size_t index = 0; index < samples.size(); ++index) {
    (index % stride == 0 ? evaluation_values : training_values).push_back(samples[index]);
    if (index % stride == 0) plain_bytes += static_cast<double>(samples[index].size());
  }
  const double active_bytes = count_stored_bytes(evaluation_values, job.active_encoder.get());
  const auto is_compressible = [&](double stored_bytes) {
    return stored_bytes < (1 - kMinGain) * plain_bytes;
  };
  const std::string bytes =
      train_dictionary(training_values, get_max_content_bytes(job.capacity_bytes), stop_token);
  if (bytes.empty()) return {.is_compressible = is_compressible(active_bytes)};

  Dictionary dictionary{std::make_shared<EncodingDictionary>(bytes, get_max_table_bytes(job.capacity_bytes)),
                        std::make_unique<DecodingDictionary>(bytes)};
  const double new_bytes = count_stored_bytes(evaluation_values, dictionary.encoder.get());
  const double gain = 1 - (new_bytes / active_bytes);
  const double added_bytes =
      static_cast<double>(dictionary.get_memory_bytes()) -
      static_cast<double>(job.active_encoder ? job.active_encoder->get_memory_bytes() : 0);
  // Keys, headers and the index take a part of the capacity, which the gain does not apply to.
  const bool is_better = gain >= kMinGain && gain * static_cast<double>(job.capacity_bytes) / 2 > added_bytes;
  return {is_compressible(std::min(active_bytes, new_bytes)),
          is_better ? std::move(dictionary) : Dictionary()};
}

}  // namespace memtide
