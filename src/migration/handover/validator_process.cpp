#include "migration/handover/validator_process.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/system/signals.h"
#include "base/units.h"

namespace memtide {
namespace {

constexpr std::string_view kReadyLine = "ready\n";
constexpr std::string_view kAcceptedLine = "accepted\n";
constexpr int kSignalPollMilliseconds = 50;
constexpr size_t kMaxErrorBytes = 300;

bool write_line(std::string_view line) {
  return std::cmp_equal(write(STDOUT_FILENO, line.data(), line.size()), line.size());
}

}  // namespace

Result<std::unique_ptr<ValidatorProcess>> ValidatorProcess::start(const Options& options, Duration timeout) {
  std::unique_ptr<ValidatorProcess> process(new ValidatorProcess());
  const Result<> ready =
      process->spawn_child(options).and_then([&] { return process->wait_for_line(kReadyLine, timeout); });
  if (!ready) return make_error("{} cannot take over: {}", options.program.string(), ready.error());
  return process;
}

ValidatorProcess::~ValidatorProcess() { end_child(); }

Result<> ValidatorProcess::spawn_child(const Options& options) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return tl::unexpected(describe_errno());
  socket_ = UniqueDescriptor(ends[0]);
  const UniqueDescriptor child_socket(ends[1]);
  error_file_ = UniqueDescriptor(memfd_create("memtide-errors", MFD_CLOEXEC));
  if (!error_file_) return tl::unexpected(describe_errno());
  // By the child's descriptor. Each is copied first, since it may have the number of another's target.
  const std::array sources{child_socket.get(), child_socket.get(), error_file_.get(),
                           options.handover_descriptor, options.arena_descriptor};
  std::vector<UniqueDescriptor> copies;
  for (const int source : sources) {
    if (!copies.emplace_back(fcntl(source, F_DUPFD_CLOEXEC, sources.size())))
      return tl::unexpected(describe_errno());
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  int target = 0;
  for (const UniqueDescriptor& copy : copies)
    posix_spawn_file_actions_adddup2(&actions, copy.get(), target++);
  posix_spawn_file_actions_addclosefrom_np(&actions, target);
  const std::array<const char*, 5> arguments{options.program.c_str(), kCommand, "--config",
                                             options.config_path.c_str(), nullptr};
  const int error = posix_spawn(&process_id_, arguments[0], &actions, nullptr,
                                const_cast<char* const*>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) return {};
  process_id_ = 0;
  return tl::unexpected(std::generic_category().message(error));
}

Result<> ValidatorProcess::validate_state(Duration timeout) {
  send(socket_.get(), "\n", 1, MSG_NOSIGNAL);  // wait_for_line finds a child that has ended.
  return wait_for_line(kAcceptedLine, timeout).map_error([](const std::string& cause) {
    return "the new program refuses the server's state: " + cause;
  });
}

// The timeout counts polls, so a pause of this process, and perhaps of the child, does not use it up.
Result<> ValidatorProcess::wait_for_line(std::string_view line, Duration timeout) {
  for (Duration waited{}; !line.empty();) {
    if (is_stop_signal_pending()) return make_error("the server is stopping");
    if (waited >= timeout) return make_error("it has not answered within {}", format_duration(timeout));
    if (pollfd request{.fd = socket_.get(), .events = POLLIN};
        poll(&request, 1, kSignalPollMilliseconds) <= 0) {
      waited += std::chrono::milliseconds(kSignalPollMilliseconds);
      continue;
    }
    char byte = 0;
    if (read(socket_.get(), &byte, 1) != 1) return tl::unexpected(collect_error());
    if (byte != line.front()) return make_error("its output is not that of `memtide {}`", kCommand);
    line.remove_prefix(1);
  }
  return {};
}

std::string ValidatorProcess::collect_error() {
  const int status = end_child();
  std::string text(kMaxErrorBytes, '\0');
  text.resize(std::max<ssize_t>(pread(error_file_.get(), text.data(), text.size(), 0), 0));
  absl::RemoveExtraAsciiWhitespace(&text);
  if (!text.empty()) return text;
  return WIFSIGNALED(status) ? fmt::format("it has ended with signal {}", WTERMSIG(status))
                             : fmt::format("it has exited with {}", WEXITSTATUS(status));
}

int ValidatorProcess::end_child() {
  int status = 0;
  if (const pid_t process_id = std::exchange(process_id_, 0); process_id != 0) {
    kill(process_id, SIGKILL);
    waitpid(process_id, &status, 0);
  }
  return status;
}

bool ValidatorProcess::wait_for_state() {
  char byte = 0;
  return write_line(kReadyLine) && read(STDIN_FILENO, &byte, 1) == 1;
}

void ValidatorProcess::report_acceptance() { write_line(kAcceptedLine); }

}  // namespace memtide
