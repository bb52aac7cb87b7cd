// The durable record of which sources a server's tenants warm from, and for which of them that has ended. A
// source misses the writes after its end, so it is never used again. The start is recorded too: a server that
// starts without the setting then knows to record the end. A server that has never had `warm_from` has no
// file.
//
// Thread-safe.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/background_writer.h"
#include "config/config.h"
#include "migration/handover/saved_warming.h"

namespace memtide {

class WarmingFile {
 public:
  // Reads the file, unless there are `saved_records` from get_saved_records.
  WarmingFile(std::filesystem::path path, std::string node,
              const std::optional<std::vector<WarmingRecord>>& saved_records = {});

  // Records the sources of `config`, and the end of all others. Returns once that is durable, or after 5 s.
  // Fails if the file is unreadable, and `config` has `warm_from`.
  Result<> record_sources(const Config& config);
  // For the `config` of the previous program. A source without a record has ended. The file is written in the
  // background.
  Result<> resume_sources(const Config& config);
  // Returns once all ends are durable, or after 5 s.
  Result<> save_ends();
  // The durable ones. Nothing if the file is unreadable.
  std::optional<std::vector<WarmingRecord>> get_saved_records() const;

  // Requires `tenant.warm_from`. The end may not be durable yet.
  bool has_ended(const TenantConfig& tenant) const;
  // The rest require that record_sources or resume_sources has succeeded with `tenant`.
  bool is_end_saved(const TenantConfig& tenant) const;
  uint64_t get_id(const TenantConfig& tenant) const;
  // `on_saved` runs on another thread, and possibly after the destructor.
  void record_end(const TenantConfig& tenant, std::function<void(Result<>)> on_saved);

 private:
  struct Records;

  Result<> start_writer();
  Result<> save_and_wait();
  void start_save(std::function<void(Result<>)> on_saved);

  const std::shared_ptr<Records> records_;  // Shared with the writes.
  Result<> load_outcome_;
  std::optional<BackgroundWriter> writer_;  // From the first write on.
};

}  // namespace memtide
