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

#include "base/background_writer.h"
#include "config/config.h"

namespace memtide {

class WarmingFile {
 public:
  // Reads the file.
  WarmingFile(std::filesystem::path path, std::string node);

  // Fails if that has failed, and `config` has `warm_from`. So does record_sources.
  Result<> check_readable(const Config& config) const;

  // Records the sources of `config`, and the end of all others. Returns once that is durable, or after 5 s.
  Result<> record_sources(const Config& config);
  // Requires that record_sources has succeeded with `tenant`. `on_saved` runs on another thread, and possibly
  // after the destructor.
  void record_end(const TenantConfig& tenant, std::function<void(Result<>)> on_saved);
  // Requires `tenant.warm_from`. The end may not be durable yet.
  bool has_ended(const TenantConfig& tenant) const;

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
