// Decides which tenants a running server has. It derives the configuration in force from the configuration
// file, the placement records and the moves in progress, and keeps the forwarders in line with the records.
//
// Thread-safe. One mutex orders its changes with reloads and upgrades. Only a reload waits for the disk under
// it, for 5 s at most.
#pragma once

#include <memory>
#include <mutex>
#include <thread>

#include "server/placement/directory_service.h"
#include "server/placement/forwarding_service.h"
#include "server/placement/initial_placement.h"
#include "server/placement/tenant_offer.h"

namespace memtide {

class PlacementManager final : public PlacementHost {
 public:
  // `control` runs with `config`, and outlives the manager. `forwarders` are those of the previous program.
  PlacementManager(ControlLoop& control, std::shared_ptr<const Config> config, InitialPlacement initial,
                   const std::vector<SavedForwarder>& forwarders);
  ~PlacementManager();
  PlacementManager(const PlacementManager&) = delete;
  PlacementManager& operator=(const PlacementManager&) = delete;

  std::shared_ptr<const Config> get_config() const;
  PlacementSnapshot get_snapshot() const;
  // See AdminBackend.
  bool is_waiting() const;
  // Spreads and adopts locations, and retries what has failed. Call it about once a second.
  void run_due_work();

  // Reserves the tenant for a move, and describes that. finish_departure must follow a success.
  Result<Move> start_departure(const std::string& tenant, const NodeIdentity& destination,
                               const std::optional<HostPort>& listen);
  // The result has only `shard` and `listen`.
  MoveReport finish_departure(const std::string& tenant);
  // Those that the server has started with.
  std::vector<Move> list_undecided_arrivals();
  // Of `tenant`, or of all if that is empty. Returns the addresses that no longer forward.
  Result<std::vector<std::string>> stop_forwarding(const std::string& tenant);
  // Marks the shards that have moved to the server `node` as removed. Returns their count.
  size_t forget_server(const std::string& node);

  // The next eight require this lock.
  [[nodiscard]] std::unique_lock<std::mutex> lock_config() { return std::unique_lock(mutex_); }
  // Returns the configuration that `loaded_file` would put in force. Fails if it changes a tenant that is
  // moving.
  Result<Config> derive_config(const Config& loaded_file) const;
  // Call it once the server runs with `config`, the result of derive_config(file).
  void adopt_config(Config file, std::shared_ptr<const Config> config);
  // Ends the wait for a majority, if any, with what the directory has by now.
  void finish_catch_up();
  // Empty unless `file` has tenants that are elsewhere.
  std::string describe_ignored_tables(const Config& file) const;
  // Fails during a move, and until the server has caught up.
  Result<> check_idle() const;
  // Envelope::placements.
  std::string format_records() const;
  // Envelope::directory.
  std::string encode_directory() const { return encode_state(directory_->list_entries()); }
  ForwardingService& get_forwarding() { return forwarding_; }

  bool has_caught_up() override { return has_caught_up_; }
  Result<> record_departure(const Move& move) override;
  Result<> erase_departure(const Move& move) override;
  bool has_departure(MoveId id) override;
  Result<> hold_clients(const Move& move) override;
  void resume_clients(const Move& move) override;
  void forward_clients(const Move& move) override;
  void remove_tenant(const Move& move) override;
  Result<std::string> admit_tenant(const Move& move, uint32_t page_count) override;
  Result<> record_arrival(const Move& move) override;
  std::optional<std::string> find_source_address(const Move& move) override;
  Result<> discard_arrival(const Move& move) override;
  void open_endpoint(const Move& move) override;
  Result<> confirm_arrival(const Move& move) override;

 private:
  struct Departure {
    std::string destination;
    ShardLocation pending_location;
    ShardPlacement placement;  // After the commit.
    std::string new_listen;
    std::unique_ptr<TenantEndpoint> endpoint;  // From forward_clients until remove_tenant.
  };

  // Returns once this server has saved its records, and a majority the directory. Must not have the mutex.
  Result<> wait_until_replicated();

  // All of these require the mutex.
  Result<> apply_config(bool must_fit, const ListeningSockets& spare_sockets = {});
  // Follows the directory, enters this server's changes there, and starts to save them. Unless
  // `announces` is true, the caller spreads them.
  void sync_records(bool announces = true);
  // Passes the state to the forwarders, the directory and get_snapshot.
  void publish_state();
  void update_forwarders();
  Result<> check_new_tables(const Config& file, const PlacementRecords& records) const;
  void log_ignored_tables() const;
  void settle_arrival(const Arrival& arrival);
  void release_partial_values(TimePoint now);
  std::set<std::string> list_moving_tenants() const;

  ControlLoop& control_;
  const std::shared_ptr<ReplacedFile> directory_file_;
  ReplacedFile records_file_;
  const std::shared_ptr<ShardDirectory> directory_;
  DirectoryService exchanges_;
  ForwardingService forwarding_;

  std::mutex mutex_;
  Config file_;
  PlacementRecords records_;
  PlacementRecords saved_records_;  // Of the latest save that has been started.
  const bool is_new_name_;
  std::atomic<bool> has_caught_up_;  // Changes under the mutex.
  bool needs_apply_ = false;
  // These four are by tenant name.
  std::map<std::string, Departure> departures_;
  std::map<std::string, Arrival> admissions_;  // Until discard_arrival or confirm_arrival has succeeded.
  std::map<std::string, TenantConfig> moving_tenants_;  // Those that have pages here, and no endpoint.
  std::map<std::string, TimePoint> partial_value_deadlines_;
  uint64_t adopted_digest_ = 0;  // Of the directory.

  mutable std::mutex snapshot_mutex_;
  std::shared_ptr<const Config> config_;  // Changes under both mutexes.
  PlacementSnapshot snapshot_;

  std::stop_source catch_up_stop_;
  std::jthread catch_up_thread_;  // Waits for a majority, and then calls finish_catch_up.
};

}  // namespace memtide
