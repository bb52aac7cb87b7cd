// Reads the keys of a workload file that describe one source: its items, and its traffic in each phase.
// Not thread-safe.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "config/table_reader.h"
#include "tools/workload/fingerprint.h"
#include "tools/workload/workload.h"

namespace memtide::bench {

// Returns `keys` and the keys of a source.
std::vector<std::string_view> add_source_keys(std::vector<std::string_view> keys);
bool has_source_key(const TableReader& reader);

class SourceReader {
 public:
  // The references outlive the reader. `directory` is that of the workload file.
  SourceReader(TomlFile& file, const std::vector<std::string_view>& phase_names,
               std::filesystem::path directory, const WorkloadOptions& options)
      : file_(file), phase_names_(phase_names), directory_(std::move(directory)), options_(options) {}

  // Appends a source to `tenant`, unless the file has an error. A phase override makes the tenant surging.
  void add_source(TableReader& reader, Tenant& tenant);
  const TraceMap& get_traces() const { return traces_; }

 private:
  Source read_items(TableReader& reader);
  void read_corpus(TableReader& reader, const Tenant& tenant, Source& source);

  TomlFile& file_;
  const std::vector<std::string_view>& phase_names_;
  std::filesystem::path directory_;
  const WorkloadOptions& options_;
  TraceMap traces_;
  FileMap<Corpus> corpora_;
};

}  // namespace memtide::bench
