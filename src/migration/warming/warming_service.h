// What the warming tenants of a server share: the warming file, and one thread. Neither exists before the
// first `warm_from`.
#pragma once

#include <filesystem>
#include <optional>

#include "migration/warming/warming_file.h"
#include "transport/peer/event_loop.h"

namespace memtide {

class WarmingService {
 public:
  // Reads the file.
  WarmingService(const Config& config, const std::filesystem::path& config_path)
      : file_(get_state_path(config, config_path, "warming"), config.node.name) {}

  // Must succeed before `config` takes effect. It can wait for the disk. Calls must not overlap.
  Result<> prepare_config(const Config& config);

  WarmingFile& get_file() { return file_; }
  const WarmingFile& get_file() const { return file_; }
  // Requires a prepared configuration with `warm_from`.
  boost::asio::io_context& get_context() { return loop_.value().get_context(); }

 private:
  WarmingFile file_;
  std::optional<EventLoop> loop_;
};

}  // namespace memtide
