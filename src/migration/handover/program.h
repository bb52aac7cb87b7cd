// The program at the path by which this process was started, and the execve that replaces the running one.
// Used on the main thread, whose signal mask, pending signals and parent-death signal an execve keeps.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/system/unique_descriptor.h"

namespace memtide {

// Absolute. Symbolic links are not resolved, so a deployment can replace one.
std::filesystem::path get_program_path();
// Returns a text that changes when the file is replaced or modified.
Result<std::string> read_file_identity(const std::filesystem::path& path);

// Runs the program at get_program_path with this one's arguments. It gets `file` from take_handover_file, and
// `owned` and `foreign` stay open. Returns the cause if the kernel refuses, and nothing has changed then.
std::string execute_with_handover(int file, std::span<const int> owned, std::span<const int> foreign);
// Likewise, for a start without state. Only the standard streams and `descriptors` stay open.
std::string execute_without_handover(std::span<const int> descriptors);

// Returns the file of execute_with_handover, at most once. Call it before any other thread exists.
std::optional<UniqueDescriptor> take_handover_file();

// The descriptors besides the standard streams that an execve would keep.
std::vector<int> list_inheritable_descriptors();
// Closes all descriptors but the standard streams, `owned` and `foreign`. An execve no longer keeps `owned`.
void close_other_descriptors(std::vector<int> owned, std::span<const int> foreign);
// Collects the exited children of previous programs.
void reap_children();

}  // namespace memtide
