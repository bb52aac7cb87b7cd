// A file that only the server's user can read. A thread of its own replaces it, so that a stalled disk blocks
// no caller without a bound. Thread-safe.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/background_writer.h"
#include "base/result.h"

namespace memtide {

class ReplacedFile {
 public:
  // Throws std::system_error if the system refuses a thread.
  ReplacedFile(std::filesystem::path path, const std::string& thread_name);
  // Waits as wait_for_save does.
  ~ReplacedFile();
  ReplacedFile(const ReplacedFile&) = delete;
  ReplacedFile& operator=(const ReplacedFile&) = delete;

  // Supersedes a save that has not begun. `format_text` runs on the thread, and owns what it uses.
  void start_save(std::function<std::string()> format_text);
  // Starts the latest save again if it has failed.
  void retry_save();
  // Of the latest save. Returns nothing while that is in progress.
  std::optional<Result<>> get_outcome() const;
  // Returns that outcome. Fails once a write is 5 s old, so all callers share one wait for a stalled disk.
  Result<> wait_for_save();

 private:
  struct State;

  const std::shared_ptr<State> state_;  // Shared with the thread.
  BackgroundWriter writer_;
};

}  // namespace memtide
