#include "server/placement/replaced_file.h"

#include <mutex>

#include "base/log.h"
#include "base/system/file.h"

namespace memtide {
namespace {

// Below the timeout of a move's step.
constexpr Duration kSaveTimeout = std::chrono::seconds(5);

}  // namespace

struct ReplacedFile::State {
  void write_latest_text() {
    std::unique_lock lock(mutex);
    is_queued = false;
    const std::function<std::string()> format = format_text;
    lock.unlock();
    const Result<> saved = replace_secret_file(path, format()).map_error([](const std::string& error) {
      return error + "; set state_directory";
    });
    lock.lock();
    if (!saved && outcome) log_event(LogLevel::kError, "placement_failed", "error={:?}", saved.error());
    outcome = saved;
    is_saving = is_queued;
  }

  std::filesystem::path path;
  std::mutex mutex;
  std::function<std::string()> format_text;
  bool is_queued = false;
  bool is_saving = false;  // Queued or in progress.
  Result<> outcome;        // Of the latest finished write.
};

ReplacedFile::ReplacedFile(std::filesystem::path path, const std::string& thread_name)
    : state_(std::make_shared<State>()), writer_(thread_name) {
  state_->path = std::move(path);
}

ReplacedFile::~ReplacedFile() { writer_.wait_for_writes(kSaveTimeout); }

void ReplacedFile::start_save(std::function<std::string()> format_text) {
  const std::scoped_lock lock(state_->mutex);
  state_->format_text = std::move(format_text);
  state_->is_saving = true;
  if (!std::exchange(state_->is_queued, true))
    writer_.submit_write([state = state_] { state->write_latest_text(); });
}

void ReplacedFile::retry_save() {
  const std::scoped_lock lock(state_->mutex);
  if (state_->is_saving || state_->outcome) return;
  state_->is_saving = state_->is_queued = true;
  writer_.submit_write([state = state_] { state->write_latest_text(); });
}

std::optional<Result<>> ReplacedFile::get_outcome() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->is_saving ? std::nullopt : std::optional(state_->outcome);
}

Result<> ReplacedFile::wait_for_save() {
  if (!writer_.wait_for_writes(kSaveTimeout))
    return make_error("the write of {} has not finished after {} s", state_->path.string(),
                      to_seconds(kSaveTimeout));
  const std::scoped_lock lock(state_->mutex);
  return state_->outcome;
}

}  // namespace memtide
