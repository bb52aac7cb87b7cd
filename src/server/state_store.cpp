#include "server/state_store.h"

#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/log.h"

namespace memtide {
namespace {

// Below the default timeout of the operator's commands.
constexpr Duration kSaveTimeout = std::chrono::seconds(5);
constexpr Duration kRetryInterval = std::chrono::seconds(10);

}  // namespace

struct StateStore::Files {
  Files(const Config& config, const std::filesystem::path& config_path, std::string_view usage_history)
      : state_file{get_state_path(config, config_path, "state"), config.node.name, SavedState::kVersion},
        usage(get_state_path(config, config_path, "usage"), config.node.name, usage_history) {}

  // Runs on the writer's thread.
  Result<> write_state(SavedState state) {
    Result<> saved = state_file.save_document(encode_state(state, Clock::now(), get_unix_time()));
    unsaved_state = saved ? std::nullopt : std::optional(std::move(state));
    retry_time = Clock::now() + kRetryInterval;
    const std::scoped_lock lock(mutex);
    outcome = saved;
    return saved;
  }

  const StateFile state_file;
  UsageRecorder usage;
  std::optional<SavedState> unsaved_state;  // These two are used on the writer's thread.
  TimePoint retry_time;
  std::mutex mutex;
  Result<> outcome;  // Of the latest write_state.
};

StateStore::StateStore(const Config& config, const std::filesystem::path& config_path,
                       std::string_view usage_history)
    : files_(std::make_shared<Files>(config, config_path, usage_history)) {}

StateStore::~StateStore() {
  if (!writer_.wait_for_writes(kSaveTimeout))
    log_event(LogLevel::kWarning, "state_not_saved", "error={:?}", "the write has timed out");
}

SavedState StateStore::load_state() const {
  SavedState state;
  files_->state_file.load_document(
      [&](const nlohmann::json& document) { state = decode_state(document, Clock::now(), get_unix_time()); });
  return state;
}

UsageRecorder& StateStore::get_usage() const { return files_->usage; }

void StateStore::start_state_save(SavedState state) {
  writer_.submit_write([files = files_, state = std::move(state)] {
    if (const Result<> saved = files->write_state(state); !saved)
      log_event(LogLevel::kWarning, "state_not_saved", "error={:?} action={:?}", saved.error(),
                "set state_directory");
  });
}

Result<> StateStore::wait_for_state_save() {
  if (!writer_.wait_for_writes(kSaveTimeout))
    return make_error("the write of {} has not finished after {} s", files_->state_file.path.string(),
                      to_seconds(kSaveTimeout));
  const std::scoped_lock lock(files_->mutex);
  return files_->outcome;
}

void StateStore::start_due_saves(bool is_stopping) {
  writer_.submit_write([files = files_, is_stopping] {
    if (files->unsaved_state && (is_stopping || Clock::now() >= files->retry_time) &&
        files->write_state(*files->unsaved_state))
      log_event(LogLevel::kInfo, "state_saved", "path={:?}", files->state_file.path.string());
    is_stopping ? files->usage.save_history() : files->usage.save_if_due(Clock::now());
  });
}

}  // namespace memtide
