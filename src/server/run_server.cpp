#include "server/run_server.h"

#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>

#include "base/log.h"
#include "base/system/descriptor_limit.h"
#include "base/system/signals.h"
#include "base/units.h"
#include "config/resource_limits.h"
#include "migration/handover/program.h"
#include "serialization/parallel_tasks.h"
#include "server/server.h"

namespace memtide {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitInvalidConfig = 2;
constexpr size_t kLimitedStackBytes = 2 * kMiB;
constexpr size_t kLimitedStateThreadCount = 8;
constexpr timespec kSaveInterval{.tv_sec = 1};
constexpr timespec kDrainPollInterval{.tv_nsec = 20'000'000};

// Otherwise the arena or a client's socket could get the number of stderr, and with it the log.
bool open_closed_standard_descriptors() {
  return std::ranges::all_of(std::array{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}, [](int descriptor) {
    return fcntl(descriptor, F_GETFD) >= 0 || open("/dev/null", O_RDWR) == descriptor;
  });
}

// A startup error is for a terminal, so it is plain text instead of a log line.
int report_failure(const std::string& error, int exit_code) {
  flush_log();
  fmt::print(stderr, "memtide: {}\n", error);
  return exit_code;
}

Result<std::unique_ptr<Server>> start_server(const std::function<Result<std::unique_ptr<Server>>()>& start) {
  try {
    start_background_logging();
    return start();
  } catch (const std::exception& error) {
    // The system refused address space, a thread or a file descriptor.
    return make_error("cannot start the server: {}", error.what());
  }
}

// Serves clients while the borrowers move their items. A further SIGTERM or SIGINT ends that.
void drain_before_exit(Server& server, const sigset_t& signals) {
  const Duration timeout = server.get_config()->node.shutdown_timeout;
  if (timeout == Duration::zero()) return;
  const TimePoint deadline = Clock::now() + timeout;
  server.prepare_shutdown(timeout);
  while (!server.poll_shutdown() && Clock::now() < deadline) {
    const int signal_number = sigtimedwait(&signals, nullptr, &kDrainPollInterval);
    if (signal_number == SIGINT || signal_number == SIGTERM) return;
  }
}

int serve_until_stopped(std::unique_ptr<Server> server, const sigset_t& signals,
                        const std::vector<int>& foreign_descriptors) {
  int signal_number = 0;
  while (signal_number != SIGINT && signal_number != SIGTERM) {
    signal_number = sigtimedwait(&signals, nullptr, &kSaveInterval);
    reap_children();
    if (signal_number == SIGHUP) std::ignore = server->reload_config(ReloadMode::kApply, /*is_forced=*/false);
    if (signal_number == SIGURG) server->record_failed_reload();
    if (signal_number == UpgradeQueue::kSignal) server->run_requested_upgrade(foreign_descriptors);
    if (signal_number >= 0) continue;
    server->save_files(/*is_stopping=*/false);
    server->update_placement();
  }
  log_event(LogLevel::kInfo, "server_stopping", "signal=SIG{}", sigabbrev_np(signal_number));
  server->start_stopping();
  drain_before_exit(*server, signals);
  server->save_files(/*is_stopping=*/true);
  kill(getpid(), SIGTERM);  // Stays pending, and so ends the name lookups and file reads of reload commands.
  server.reset();
  flush_log();
  return 0;
}

int run_new_server(const std::filesystem::path& config_path, const sigset_t& signals) {
  const std::vector<int> foreign_descriptors = list_inheritable_descriptors();
  Result<Config> config;
  try {
    config = load_config_until_stopped(config_path);
  } catch (const std::exception& error) {
    return report_failure(fmt::format("cannot start the server: {}", error.what()), kExitFailure);
  }
  if (!config)
    return report_failure(config.error(), is_stop_signal_pending() ? kExitFailure : kExitInvalidConfig);
  set_log_level(config->node.log_level);
  Result<std::unique_ptr<Server>> server = start_server([&] { return Server::start(*config, config_path); });
  if (!server) return report_failure(server.error(), kExitFailure);
  log_event(LogLevel::kInfo, "server_started", "node={:?} peer={} admin={} tenants={} pool={:?}",
            config->node.name, to_string(config->node.peer_listen), to_string(config->node.admin_listen),
            config->tenants.size(), format_size(config->get_pool_bytes()));
  return serve_until_stopped(std::move(*server), signals, foreign_descriptors);
}

// The previous program is gone, and the state is closed before it is used, so a failure can only start empty.
int run_upgraded_server(UniqueDescriptor file, const std::filesystem::path& config_path,
                        const sigset_t& signals) {
  std::vector<int> foreign_descriptors;
  Result<std::unique_ptr<Server>> server =
      read_handover(std::move(file))
          .and_then([&](const Handover& handover) -> Result<std::unique_ptr<Server>> {
            const Envelope& envelope = handover.envelope;
            if (envelope.process_id != getpid())
              return make_error("the state is that of process {}", envelope.process_id);
            foreign_descriptors = envelope.foreign_descriptors;
            close_other_descriptors(envelope.list_descriptors(), foreign_descriptors);
            set_unix_clock_offset(envelope.unix_clock_offset);
            return start_server([&] { return Server::resume(handover, config_path); });
          });
  if (server) return serve_until_stopped(std::move(*server), signals, foreign_descriptors);
  const bool is_stopping = is_stop_signal_pending();
  log_event(LogLevel::kError, "upgrade_failed", "error={:?} action={:?}", server.error(),
            is_stopping ? "the server stops" : "the server starts empty");
  flush_log();
  return is_stopping ? 0 : report_failure(execute_without_handover(foreign_descriptors), kExitFailure);
}

}  // namespace

// Each further arena of malloc reserves 64 MiB, and by default each thread's stack takes `ulimit -s`.
void conserve_address_space() {
  if (read_memory_limits().address_space_bytes == UINT64_MAX) return;
  limit_state_threads(kLimitedStateThreadCount);
  mallopt(M_ARENA_MAX, 1);  // NOLINT(concurrency-mt-unsafe)
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kLimitedStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

int run_server(const std::filesystem::path& config_path) {
  if (!open_closed_standard_descriptors())
    return report_failure("stdin, stdout or stderr is closed, and /dev/null cannot be opened", kExitFailure);
  const sigset_t signals = block_signals({SIGHUP, SIGINT, SIGTERM, SIGURG, UpgradeQueue::kSignal});
  // The write fails instead.
  for (const int signal_number : {SIGPIPE, SIGXFSZ}) static_cast<void>(std::signal(signal_number, SIG_IGN));
  raise_descriptor_limit();
  conserve_address_space();
  std::optional<UniqueDescriptor> file = take_handover_file();
  return file ? run_upgraded_server(std::move(*file), config_path, signals)
              : run_new_server(config_path, signals);
}

}  // namespace memtide
