#include "launcher/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>
#include <utility>

namespace memtide {
namespace {

constexpr int kExecFailureExitCode = 127;
constexpr int kSignalExitCodeBase = 128;

// Runs between vfork and exec, so it only makes system calls.
[[noreturn]] void execute_child(char* const* arguments, int log_descriptor, pid_t parent_pid) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  setpgid(0, 0);
  dup2(log_descriptor, STDOUT_FILENO);
  dup2(log_descriptor, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  // The parent may have exited before prctl took effect.
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_pid) execvp(arguments[0], arguments);
  constexpr std::string_view kMessage = "cannot execute the program: it is missing or not executable\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  _exit(kExecFailureExitCode);
}

// Unlike fork, vfork takes the same time however large the parent is. posix_spawn cannot set
// PR_SET_PDEATHSIG.
[[gnu::noinline]] pid_t spawn_child(char* const* arguments, int log_descriptor, pid_t parent_pid) {
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (pid == 0) execute_child(arguments, log_descriptor, parent_pid);
  return pid;
}

}  // namespace

Result<ChildProcess> ChildProcess::start(const std::vector<std::string>& arguments,
                                         const std::filesystem::path& log_path) {
  std::vector<std::string> copies = arguments;
  std::vector<char*> pointers(copies.size() + 1);
  for (size_t i = 0; i < copies.size(); ++i) pointers[i] = copies[i].data();
  const int log_descriptor = open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (log_descriptor < 0) return make_error("cannot open {}: {}", log_path.string(), describe_errno());
  const pid_t pid = spawn_child(pointers.data(), log_descriptor, getpid());
  const std::string cause = describe_errno();
  close(log_descriptor);
  if (pid < 0) return make_error("cannot start {}: {}", arguments.front(), cause);
  ChildProcess child;
  child.pid_ = pid;
  child.exit_code_.reset();
  return child;
}

ChildProcess::ChildProcess(ChildProcess&& other) noexcept
    : pid_(std::exchange(other.pid_, 0)), exit_code_(std::exchange(other.exit_code_, 0)) {}

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  ChildProcess previous(std::move(other));
  std::swap(pid_, previous.pid_);
  std::swap(exit_code_, previous.exit_code_);
  return *this;
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  wait_for_exit(TimePoint::max());
}

void ChildProcess::send_signal(int signal_number) const {
  if (!exit_code_) kill(pid_, signal_number);
}

std::optional<int> ChildProcess::wait_for_exit(TimePoint deadline) {
  while (!exit_code_) {
    int status = 0;
    if (waitpid(pid_, &status, WNOHANG) != 0) {
      exit_code_ = WIFSIGNALED(status) ? kSignalExitCodeBase + WTERMSIG(status) : WEXITSTATUS(status);
    } else if (Clock::now() >= deadline) {
      break;
    } else {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  return exit_code_;
}

}  // namespace memtide
