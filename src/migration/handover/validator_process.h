// A child that runs the next program, and restores the server's state without serving it. It starts before
// the pause, so only that restore is part of it. Every later program keeps this protocol:
//
//   1. It is started as `PROGRAM check-handover --config FILE`, with the two descriptors below.
//   2. It writes "ready\n", and waits for a byte on its standard input. The handover file is then complete.
//   3. It writes "accepted\n", or else the cause to its standard error. Then it exits.
//
// Not thread-safe.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>

#include "base/clock.h"
#include "base/result.h"
#include "base/system/unique_descriptor.h"

namespace memtide {

class ValidatorProcess {
 public:
  static constexpr const char* kCommand = "check-handover";
  static constexpr int kHandoverDescriptor = 3;
  static constexpr int kArenaDescriptor = 4;

  struct Options {
    std::filesystem::path program;
    std::filesystem::path config_path;
    int handover_descriptor = -1;
    int arena_descriptor = -1;
  };

  // Returns once the child is ready. Fails after `timeout`, or if a blocked SIGINT or SIGTERM is pending.
  static Result<std::unique_ptr<ValidatorProcess>> start(const Options& options, Duration timeout);
  // Kills and reaps the child.
  ~ValidatorProcess();
  ValidatorProcess(const ValidatorProcess&) = delete;
  ValidatorProcess& operator=(const ValidatorProcess&) = delete;

  // Call it once, after write_handover. Fails as `start` does.
  Result<> validate_state(Duration timeout);

  // The child's side. wait_for_state returns false if the server has given up.
  static bool wait_for_state();
  static void report_acceptance();

 private:
  ValidatorProcess() = default;
  Result<> spawn_child(const Options& options);
  Result<> wait_for_line(std::string_view line, Duration timeout);
  // Ends the child, and returns its error output or its exit status.
  std::string collect_error();
  // Returns the status of waitpid.
  int end_child();

  pid_t process_id_ = 0;
  UniqueDescriptor socket_;      // The child's standard input and output.
  UniqueDescriptor error_file_;  // Its standard error.
};

}  // namespace memtide
