// Identifies the requests of a workload, so that only results of equal workloads are merged or reused.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>

#include "tools/workload/workload.h"

namespace memtide::bench {

template <typename T>
using FileMap = std::map<std::filesystem::path, std::shared_ptr<const T>>;
using TraceMap = FileMap<Trace>;

// `traces` has each trace of the workload's tenants once.
uint64_t compute_fingerprint(const Workload& workload, const TraceMap& traces);

}  // namespace memtide::bench
