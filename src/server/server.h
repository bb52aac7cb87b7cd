// One running server: the control loop with everything it owns, and the admin interface in front of it.
// Destroying it returns the leases and stops all threads. Thread-safe.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>

#include "admin/admin_server.h"
#include "admin/backend.h"
#include "config/config.h"

namespace memtide {

class ControlLoop;

class Server final : public AdminBackend {
 public:
  // Returns once all ports are served.
  static Result<std::unique_ptr<Server>> start(Config config);
  ~Server() override;
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  // Applies the file, or returns why the present configuration stays in force.
  Result<> reload_config(const std::filesystem::path& path);

  std::shared_ptr<const Config> get_config() override;
  ServerSnapshot get_snapshot() override;
  LedgerSnapshot get_ledger() override;
  std::vector<MemberSnapshot> get_members() override;
  std::vector<CurveSample> get_curve(const std::string& tenant) override;
  std::vector<Trade> get_recent_trades() override;
  uint32_t recall_pages() override;
  void start_drain(Duration notice) override;
  void stop_drain() override;
  Result<> reserve_pages(const std::string& tenant, uint32_t page_count, Duration duration) override;

 private:
  Server(std::shared_ptr<const Config> config, std::unique_ptr<ControlLoop> control);
  Result<> apply_config(Config config);

  std::mutex config_mutex_;
  std::shared_ptr<const Config> config_;
  std::atomic<bool> last_reload_failed_{false};
  std::unique_ptr<ControlLoop> control_;
  std::unique_ptr<AdminServer> admin_;  // Calls into `control_`, so it is destroyed first.
};

}  // namespace memtide
