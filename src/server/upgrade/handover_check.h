// The entry point of `memtide check-handover`, which a server runs as its ValidatorProcess.
#pragma once

#include <filesystem>

namespace memtide {

// Restores the server's state as the upgraded program will, but on a private mapping of the arena, and with
// no socket and no background work. Exits with 0 if that succeeds.
[[noreturn]] void run_handover_check(const std::filesystem::path& config_path);

}  // namespace memtide
