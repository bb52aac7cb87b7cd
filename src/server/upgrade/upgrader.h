// The old program's side of an upgrade:
//
//   1. Start the new program as a ValidatorProcess.
//   2. Suspend the server, and write its state to a handover file.
//   3. Let the validator restore that state.
//   4. Replace the program with execve.
//
// The execve is the only commit point. No earlier step changes the state, so any failure resumes the server.
// Runs on the main thread.
#pragma once

#include <filesystem>
#include <string>

#include "admin/admin_server.h"
#include "admin/usage/usage_recorder.h"
#include "server/control_loop.h"
#include "server/placement/forwarding_service.h"

namespace memtide {

struct UpgradeSource {
  const Config& config;  // No reload may run during the upgrade.
  const std::filesystem::path& config_path;
  ControlLoop& control;
  AdminServer& admin;
  ForwardingService& forwarding;
  const UsageRecorder& usage;
};

// Returns only if the upgrade is refused, with the cause. `envelope` has the caller's own fields: the
// command, the outcome of the last reload, and the foreign descriptors.
std::string upgrade_server(const UpgradeSource& source, Envelope envelope);

}  // namespace memtide
