// One running server: the control loop with everything it owns, and the admin interface in front of it.
// Destroying it returns the leases and stops all threads. Thread-safe, except that only one thread may call
// save_files.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>

#include "admin/admin_server.h"
#include "admin/backend.h"
#include "config/config.h"
#include "migration/handover/handover_file.h"
#include "server/upgrade/upgrade_queue.h"

namespace memtide {

// Fails if a blocked SIGINT or SIGTERM becomes pending before the files are read. The first call throws if
// the thread that reads them cannot start.
Result<Config> load_config_until_stopped(const std::filesystem::path& path);

class ControlLoop;
class MoveService;
class PlacementManager;
class StateStore;

class Server final : public AdminBackend {
 public:
  // Returns once all ports are served, except that the tenants' ports may wait for the seeds.
  static Result<std::unique_ptr<Server>> start(const Config& config,
                                               const std::filesystem::path& config_path);
  // Likewise, but continues where the previous program has stopped.
  static Result<std::unique_ptr<Server>> resume(const Handover& handover,
                                                const std::filesystem::path& config_path);
  ~Server() override;
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  // Starts to save the known servers and the usage history if that is due. Call it about once a second, and
  // last with `is_stopping`.
  void save_files(bool is_stopping);
  // See PlacementManager::run_due_work.
  void update_placement();
  // Gives the borrowers `timeout` to move their items. Unlike start_drain, this is not saved.
  void prepare_shutdown(Duration timeout);
  // Whether there is no reason to wait for the borrowers any longer.
  bool poll_shutdown();
  // For a reload command that has failed, perhaps without reaching this server. Records a rejected reload
  // unless the file is in force. Changes no setting.
  void record_failed_reload();
  // Call it on the main thread after UpgradeQueue::kSignal. Returns only if there is no command, or it is
  // refused. The next program keeps `foreign_descriptors` open.
  void run_requested_upgrade(const std::vector<int>& foreign_descriptors);
  // Refuses upgrades and moves from now on. Call it once run_requested_upgrade will not be called again.
  void start_stopping();

  std::shared_ptr<const Config> get_config() override;
  bool is_stopping() override { return is_stopping_; }
  bool is_waiting() override;
  ServerSnapshot get_snapshot() override;
  LedgerSnapshot get_ledger() override;
  std::vector<MemberSnapshot> get_members() override;
  std::vector<CurveSample> get_curve(const std::string& tenant) override;
  std::vector<Trade> get_recent_trades() override;
  uint32_t recall_pages() override;
  void start_drain(std::optional<Duration> notice) override;
  void stop_drain() override;
  Result<> reserve_pages(const std::string& tenant, uint32_t page_count, Duration duration) override;
  Result<> forget_server(const std::string& name) override;
  Result<MoveReport> move_tenant(const MoveCommand& command) override;
  Result<std::vector<std::string>> stop_forwarding(const std::string& tenant) override;
  Result<> save_state() override;
  Result<ReloadReport> reload_config(ReloadMode mode, bool is_forced) override;
  std::string upgrade_program(const UpgradeCommand& command) override {
    return upgrades_.submit_command(command);
  }

 private:
  Server(std::filesystem::path config_path, std::unique_ptr<StateStore> store,
         std::unique_ptr<ControlLoop> control, std::unique_ptr<PlacementManager> placement);
  Result<> start_admin(ListeningSockets sockets);
  Result<ReloadReport> load_and_apply_config(ReloadMode mode, bool is_forced);
  Result<Config> load_config_file() const;
  // The configuration that `file` would put in force.
  Result<Config> derive_config(const Config& file) const;
  Result<ReloadReport> apply_config(const std::shared_ptr<const Config>& next, ReloadMode mode,
                                    bool is_forced);
  void start_state_save();
  // With `must_be_settled`, only if they are the same as in the previous call.
  void save_changed_members(bool must_be_settled);

  const std::filesystem::path config_path_;
  const std::unique_ptr<StateStore> store_;
  std::mutex state_mutex_;  // Orders the writes of the state file.
  // Of MembershipStatus::digest. Used by save_changed_members.
  uint32_t previous_digest_ = 0;
  uint32_t saved_digest_ = 0;
  std::atomic<uint64_t> completed_move_count_{0};
  std::atomic<uint64_t> failed_move_count_{0};
  std::atomic<bool> last_reload_failed_{false};
  std::atomic<bool> is_stopping_{false};
  UpgradeQueue upgrades_;
  std::unique_ptr<ControlLoop> control_;
  std::unique_ptr<PlacementManager> placement_;
  std::unique_ptr<MoveService> moves_;
  std::unique_ptr<AdminServer> admin_;  // Calls into `control_`, so it is destroyed first.
};

}  // namespace memtide
