// What the warming tenants of a server share: the warming file, and one thread. Neither exists before the
// first `warm_from`.
#pragma once

#include <filesystem>
#include <future>
#include <optional>
#include <vector>

#include "migration/warming/warming_file.h"
#include "migration/warming/warming_host.h"
#include "transport/peer/event_loop.h"

namespace memtide {

class WarmingService {
 public:
  // Reads the file, unless the previous program has passed its `records`.
  WarmingService(const Config& config, const std::filesystem::path& config_path,
                 const std::optional<std::vector<WarmingRecord>>& records = {})
      : node_(config.node),
        file_(get_state_path(config, config_path, "warming"), config.node.name, records) {}
  // Waits for the attempts of mark_end.
  ~WarmingService();
  WarmingService(const WarmingService&) = delete;
  WarmingService& operator=(const WarmingService&) = delete;

  // Must succeed before `config` takes effect. It can wait for the disk. Calls must not overlap.
  Result<> prepare_config(const Config& config);
  // Replaces that after an upgrade. It does not wait for the disk, and fails only if a thread cannot start.
  Result<> resume_config(const Config& config);

  // Requires a prepared configuration with `tenant`.
  WarmingSettings make_settings(const TenantConfig& tenant) const;
  // Tries for up to 1 s to mark the end at the source of `tenant`. Call it on the warming thread.
  void mark_end(const TenantConfig& tenant);

  WarmingFile& get_file() { return file_; }
  const WarmingFile& get_file() const { return file_; }
  // Requires a prepared configuration with `warm_from`.
  boost::asio::io_context& get_context() { return loop_.value().get_context(); }

 private:
  Result<> start_thread(const Config& config);

  const NodeConfig node_;
  WarmingFile file_;
  std::vector<std::future<void>> mark_attempts_;
  std::optional<EventLoop> loop_;
};

}  // namespace memtide
