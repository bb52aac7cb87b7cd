// The state file and the usage file of a server. A thread of its own writes them, so that a stalled disk
// blocks no caller without a bound. Thread-safe.
#pragma once

#include <filesystem>
#include <memory>

#include "admin/usage/usage_recorder.h"
#include "base/background_writer.h"
#include "config/config.h"
#include "server/saved_state.h"

namespace memtide {

class StateStore {
 public:
  // Loads the usage file, unless there is a `usage_history` from UsageRecorder::encode_history.
  StateStore(const Config& config, const std::filesystem::path& config_path,
             std::string_view usage_history = {});
  // Waits up to 5 s for unfinished writes.
  ~StateStore();
  StateStore(const StateStore&) = delete;
  StateStore& operator=(const StateStore&) = delete;

  SavedState load_state() const;
  UsageRecorder& get_usage() const;

  // Starts a write of the state file.
  void start_state_save(SavedState state);
  // Returns the outcome of the latest write of the state file. Fails if that takes more than 5 s.
  Result<> wait_for_state_save();

  // Starts the writes that are due: of the usage history, and of a state whose write has failed. With
  // `is_stopping`, both are due.
  void start_due_saves(bool is_stopping);

  bool is_writing() { return !writer_.is_idle(); }

 private:
  struct Files;

  const std::shared_ptr<Files> files_;  // Shared with the writes.
  BackgroundWriter writer_{"files"};
};

}  // namespace memtide
