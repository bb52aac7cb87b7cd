#include "server/upgrade/upgrader.h"

#include <thread>

#include "base/background_writer.h"
#include "base/log.h"
#include "base/system/signals.h"
#include "config/host_defaults.h"
#include "migration/handover/handover_file.h"
#include "migration/handover/program.h"
#include "migration/handover/validator_process.h"

namespace memtide {
namespace {

constexpr Duration kValidatorStartTimeout = std::chrono::seconds(20);
// The validation is part of the pause, which must end long before the leases do.
constexpr int kValidationTimeoutsPerLeaseTerm = 4;
constexpr Duration kMinValidationTimeout = std::chrono::seconds(1);
constexpr Duration kFileWriteTimeout = std::chrono::seconds(5);
constexpr int kMaxSuspensionAttempts = 20;
constexpr Duration kSuspensionRetryDelay = std::chrono::milliseconds(400);

// execve waits for a thread that is in a write to a disk, and no client is served meanwhile.
Result<std::shared_ptr<void>> pause_file_writes() {
  if (std::shared_ptr<void> pause = BackgroundWriter::pause_writers(kFileWriteTimeout)) return pause;
  return make_error("a write to state_directory has not finished after {} s", to_seconds(kFileWriteTimeout));
}

class Upgrader {
 public:
  Upgrader(const UpgradeSource& source, Envelope envelope)
      : source_(source), envelope_(std::move(envelope)) {}

  // Never succeeds.
  Result<> run_upgrade() {
    // The first wait for the disk delays neither peers nor the admin interface.
    if (const auto pause = pause_file_writes(); !pause) return tl::unexpected(pause.error());
    return start_validator()
        .and_then([&] { return suspend_server(); })
        .and_then([&] { return write_state(); })
        .and_then([&] {
          return validator_->validate_state(std::max(
              kMinValidationTimeout, source_.config.trading.lease_term / kValidationTimeoutsPerLeaseTerm));
        })
        .and_then([&] { return commit_upgrade(); });
  }

 private:
  Result<> start_validator() {
    const int arena_descriptor = source_.control.get_arena_descriptor();
    if (arena_descriptor < 0)
      return make_error("the pool is not in a memfd, which the system refused at the start (see ulimit -f)");
    return read_file_identity(program_)
        .and_then([&](std::string identity) {
          program_identity_ = std::move(identity);
          return create_handover_file();
        })
        .and_then([&](UniqueDescriptor file) {
          file_ = std::move(file);
          return ValidatorProcess::start({program_, source_.config_path, file_.get(), arena_descriptor},
                                         kValidatorStartTimeout);
        })
        .map([&](std::unique_ptr<ValidatorProcess> validator) { validator_ = std::move(validator); });
  }

  Result<> suspend_server() {
    for (int attempt = 1;; ++attempt) {
      flush_log();
      // The notices have time to arrive while the admin interface pauses.
      source_.control.run_task(
          [](const ControlLoop::Context& context) { context.tracker.announce_upgrade(); });
      admin_pause_ = source_.admin.pause_requests();
      Result<std::shared_ptr<void>> file_pause = pause_file_writes();
      if (!file_pause) return tl::unexpected(file_pause.error());
      file_pause_ = std::move(*file_pause);
      envelope_.usage_history = source_.usage.encode_history();
      Result<> suspended = source_.control.suspend_server().map(
          [&](std::unique_ptr<Suspension> suspension) { suspension_ = std::move(suspension); });
      if (suspended || is_stop_signal_pending()) return suspended;
      if (attempt == kMaxSuspensionAttempts)
        return make_error("after {} attempts to pause, {}; try again later", attempt, suspended.error());
      file_pause_.reset();
      admin_pause_.reset();
      std::this_thread::sleep_for(kSuspensionRetryDelay);
    }
  }

  Result<> write_state() {
    envelope_.process_id = getpid();
    envelope_.release = MEMTIDE_VERSION;
    envelope_.pause_time = suspension_->get_start_time();
    envelope_.unix_clock_offset = get_unix_clock_offset();
    envelope_.config_files = source_.config.files.texts;
    envelope_.host_name = get_host_defaults().host_name;
    envelope_.worker_count = source_.config.node.worker_threads;
    envelope_.admin_listeners = save_listeners(source_.admin.get_sockets());
    forwarder_pauses_ = source_.forwarding.pause_forwarders();
    envelope_.forwarders = source_.forwarding.save_forwarders();
    return source_.control.save_state(envelope_).and_then([&](std::vector<std::string> parts) {
      parts_ = std::move(parts);
      return write_handover(file_.get(), envelope_, parts_);
    });
  }

  Result<> commit_upgrade() {
    if (is_stop_signal_pending()) return make_error("the server is stopping");
    if (read_file_identity(program_) != program_identity_)
      return make_error("{} has changed during the upgrade; try again", program_.string());
    return tl::unexpected(
        execute_with_handover(file_.get(), envelope_.list_descriptors(), envelope_.foreign_descriptors));
  }

  const UpgradeSource source_;
  Envelope envelope_;
  const std::filesystem::path program_ = get_program_path();
  std::string program_identity_;
  std::vector<std::string> parts_;  // Freeing them would lengthen the pause.
  UniqueDescriptor file_;
  std::unique_ptr<ValidatorProcess> validator_;
  // Last, so that the server resumes before the rest is destroyed.
  std::shared_ptr<void> admin_pause_;
  std::shared_ptr<void> file_pause_;
  std::unique_ptr<Suspension> suspension_;
  std::vector<std::unique_ptr<ThreadPause>> forwarder_pauses_;
};

}  // namespace

std::string upgrade_server(const UpgradeSource& source, Envelope envelope) {
  try {
    return Upgrader(source, std::move(envelope)).run_upgrade().error();
  } catch (const std::exception& error) {  // The system refused memory, a thread or a descriptor.
    return error.what();
  }
}

}  // namespace memtide
