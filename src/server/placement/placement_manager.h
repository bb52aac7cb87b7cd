// Decides which tenants a running server has. It derives the configuration in force from the configuration
// file, the placement records and the moves in progress, and keeps the forwarders in line with the records.
//
// Thread-safe. One mutex orders its changes with reloads and upgrades.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>

#include "server/placement/forwarding_service.h"
#include "server/placement/tenant_offer.h"

namespace memtide {

// What a server starts with.
struct InitialPlacement {
  std::filesystem::path path;  // Of the placement file.
  Config file;
  PlacementRecords records;
  bool needs_save = false;
  std::shared_ptr<ShardDirectory> directory = std::make_shared<ShardDirectory>();
};

// Reads the placement file, and asks the seeds for the moves that it lacks.
Result<InitialPlacement> load_initial_placement(const Config& file, const std::filesystem::path& config_path);

class PlacementManager final : public PlacementHost {
 public:
  // `control` runs with `config`, and outlives the manager. `forwarders` are those of the previous program.
  PlacementManager(ControlLoop& control, std::shared_ptr<const Config> config, InitialPlacement initial,
                   const std::vector<SavedForwarder>& forwarders);

  std::shared_ptr<const Config> get_config() const;
  PlacementSnapshot get_snapshot() const;
  // Spreads and adopts locations, and retries what has failed. Call it about once a second. Returns the
  // undecided arrivals whose source the fleet has forgotten.
  std::vector<MoveId> run_due_work();

  // Reserves the tenant for a move, and describes that. finish_departure must follow a success.
  Result<Move> start_departure(const std::string& tenant, const NodeIdentity& destination,
                               const std::optional<HostPort>& listen);
  // The result has only `shard` and `listen`.
  MoveReport finish_departure(const std::string& tenant);
  // Those that the server has started with.
  std::vector<Move> list_undecided_arrivals();
  // Of `tenant`, or of all if that is empty. Returns the addresses that no longer forward.
  Result<std::vector<std::string>> stop_forwarding(const std::string& tenant);

  // The next six require this lock.
  [[nodiscard]] std::unique_lock<std::mutex> lock_config() { return std::unique_lock(mutex_); }
  // Returns the configuration that `file` would put in force. Fails if it changes a tenant that is moving.
  Result<Config> derive_config(const Config& file) const;
  // Call it once the server runs with `config`, the result of derive_config(file).
  void adopt_config(Config file, std::shared_ptr<const Config> config);
  // Empty unless `file` has tenants that are elsewhere.
  std::string describe_ignored_tables(const Config& file) const;
  // Fails during a move.
  Result<> check_idle() const;
  // Envelope::placements.
  std::string format_records() const;
  ForwardingService& get_forwarding() { return forwarding_; }

  Result<> record_departure(const Move& move) override;
  Result<> erase_departure(const Move& move) override;
  bool has_departure(MoveId id) override;
  Result<> hold_clients(const Move& move) override;
  void resume_clients(const Move& move) override;
  void forward_clients(const Move& move) override;
  void remove_tenant(const Move& move) override;
  Result<std::string> admit_tenant(const Move& move, uint32_t page_count) override;
  Result<> record_arrival(const Move& move) override;
  Result<> discard_arrival(const Move& move) override;
  void open_endpoint(const Move& move) override;
  Result<> confirm_arrival(const Move& move) override;

 private:
  struct Departure {
    std::string destination;
    ShardPlacement placement;  // After the commit.
    bool is_recorded = false;
    bool has_left = false;
    std::string new_listen;
    std::unique_ptr<TenantEndpoint> endpoint;  // From forward_clients until remove_tenant.
  };

  // All of these require the mutex.
  Result<> apply_config(bool must_fit, const ListeningSockets& spare_sockets = {});
  Result<> save_records();
  // Passes the state to the forwarders, the directory and get_snapshot.
  void publish_state();
  void update_forwarders();
  void settle_arrival(const Arrival& arrival);
  void adopt_locations();
  void exchange_with_random_member(TimePoint now);
  void exchange_directory(std::vector<std::string> addresses);
  void release_partial_values(TimePoint now);
  bool is_moving(const std::string& tenant) const;

  ControlLoop& control_;
  const std::filesystem::path path_;
  const std::shared_ptr<ShardDirectory> directory_;
  ForwardingService forwarding_;

  std::mutex mutex_;
  Config file_;
  PlacementRecords records_;
  bool needs_save_;
  bool needs_apply_ = false;
  std::string saved_text_;  // Of the file, unless a write has failed since.
  // These four are by tenant name.
  std::map<std::string, Departure> departures_;
  std::map<std::string, Arrival> admissions_;  // Until discard_arrival or confirm_arrival has succeeded.
  std::map<std::string, TenantConfig> moving_tenants_;  // Those that have pages here, and no endpoint.
  std::map<std::string, TimePoint> partial_value_deadlines_;
  uint64_t adopted_digest_ = 0;  // Of the directory.
  TimePoint spare_deadline_;
  TimePoint next_exchange_time_;
  Duration retry_interval_ = std::chrono::seconds(1);  // Until the first exchange has succeeded.
  TimePoint change_time_;                              // Of that digest.

  mutable std::mutex snapshot_mutex_;
  std::shared_ptr<const Config> config_;  // Changes under both mutexes.
  PlacementSnapshot snapshot_;
};

}  // namespace memtide
