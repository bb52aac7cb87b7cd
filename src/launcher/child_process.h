// A child process that cannot outlive its parent. Not thread-safe.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/result.h"

namespace memtide {

class ChildProcess {
 public:
  // Runs `arguments`, searching PATH for the first, in its own process group. Appends stdout and stderr to
  // `log_path`. The kernel kills the child when the calling THREAD exits.
  static Result<ChildProcess> start(const std::vector<std::string>& arguments,
                                    const std::filesystem::path& log_path);

  // Holds no process.
  ChildProcess() = default;
  ChildProcess(ChildProcess&& other) noexcept;
  ChildProcess& operator=(ChildProcess&& other) noexcept;
  // Sends SIGKILL and reaps the child.
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  // Does nothing after the child has been reaped.
  void send_signal(int signal_number) const;
  // Returns the exit code, 128 plus the number of the fatal signal, or nothing if it still runs at
  // `deadline`.
  std::optional<int> wait_for_exit(TimePoint deadline);
  bool is_running() { return !wait_for_exit(TimePoint()); }

 private:
  pid_t pid_ = 0;
  std::optional<int> exit_code_ = 0;
};

}  // namespace memtide
