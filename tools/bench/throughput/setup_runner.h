// Starts and prefills the servers of one Setup, and measures its cases on each system in turn.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "tools/bench/throughput/measurement.h"

namespace memtide::bench {

struct ThroughputOptions {
  std::vector<std::string> systems = {kMemtideServer, kMemcachedServer, kCannedServer};
  Duration duration = std::chrono::seconds(1);  // Of one measurement.
  unsigned repeat_count = 3;
  unsigned client_threads = 0;                // If 0, twice the server's threads, up to half of the cores.
  bool has_polling_clients = false;           // See ClientOptions::is_polling.
  std::filesystem::path executable;           // Of memtide. Default: the one beside this program.
  std::filesystem::path baseline_executable;  // Of the system kBaselineServer.
  std::filesystem::path log_directory;
};

// Prints progress to stderr.
Result<std::vector<CaseResult>> run_setup(const Setup& setup, const ThroughputOptions& options);

}  // namespace memtide::bench
