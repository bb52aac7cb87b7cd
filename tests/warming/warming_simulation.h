// A warming tenant and its source in virtual time. Both are real caches behind real sessions, and the test
// decides when each byte, task and write to the disk takes effect.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "migration/warming/cache_updater.h"
#include "migration/warming/warmer.h"
#include "tests/frontend/session_client.h"

namespace memtide {

class WarmingSimulation final : private WarmingHost {
 public:
  static constexpr int kTimeoutTickCount = 20;

  explicit WarmingSimulation(uint32_t tenant_pages = 256);
  ~WarmingSimulation();
  WarmingSimulation(const WarmingSimulation&) = delete;
  WarmingSimulation& operator=(const WarmingSimulation&) = delete;

  // Replaces the warmer, as a new process does: what is in flight is lost. It has ended if that is durable.
  void start_warmer(Warmer::Start start = Warmer::Start::kNew, const SavedWarmer& saved = {});
  // Likewise, with the state that an upgrade carries.
  void upgrade_warmer() {
    const SavedWarmer saved = warmer_->save_state();
    start_warmer(saved.has_invalid_items ? Warmer::Start::kNew : Warmer::Start::kResumed, saved);
  }
  void update_settings() { warmer_->update_settings(settings); }
  std::unique_ptr<SessionClient> connect_client() { return std::make_unique<SessionClient>(&first_client_); }
  WarmingStatus get_status() const { return warmer_->get_status(); }

  // Single steps. Each returns false if it had nothing to do. `choice` selects a link.
  bool execute_at_source(size_t choice = 0, size_t max_bytes = SIZE_MAX);
  bool deliver_replies(size_t choice = 0, size_t max_bytes = SIZE_MAX);
  bool run_worker_task();
  bool run_callback();
  bool finish_save();
  void run_tick();
  void reset_links();

  // All steps but ticks, until none is left.
  void run_steps();
  void run_ticks(int tick_count);
  // Returns the replies that need no tick.
  std::string exchange(SessionClient& client, std::string_view request);
  std::string exchange(std::string_view request) { return exchange(first_client_, request); }
  std::string ask_source(std::string_view request) { return source_client_.send_request(request); }

  CacheHarness tenant;
  CacheHarness source{{.local_pages = 512}};
  TenantConfig source_config;  // For new links.
  WarmingSettings settings{.timeout = kTimeoutTickCount * kWarmingTickInterval,
                           .bytes_per_second = kMiB,
                           .max_value_bytes = 20'000};
  // Changes the bytes that the source receives next. It may be empty.
  std::function<std::string(std::string)> rewrite_requests;
  std::string local_address = "10.0.0.1";  // Of new links.
  std::string injected_reply;              // Follows the source's next replies, once.
  bool is_source_paused = false;
  bool refuses_connections = false;
  bool refuses_dumps = false;
  bool is_disk_stalled = false;
  bool is_disk_full = false;
  bool is_end_durable = false;
  size_t source_exchange_count = 0;

 private:
  struct Connection;
  class Link;
  class Port;

  std::shared_ptr<Connection> select_connection(size_t choice);
  void stop_warmer();

  std::unique_ptr<SourceLink> open_link() override;
  void add_items(std::vector<CopiedItem> items, std::function<void()> on_added) override;
  void clear_cache(std::function<void()> on_cleared) override;
  void discard_pieces() override { updater_->discard_pieces(); }
  void select_absent_keys(std::vector<std::string> keys,
                          std::function<void(std::vector<std::string>)> on_selected) override;
  bool is_cache_full() override { return updater_->is_cache_full(0, kTieredCache.page_bytes); }
  uint64_t count_dropped_items() const override { return updater_->count_dropped_items(); }
  void save_end(std::function<void(Result<>)> on_saved) override { on_saved_ = std::move(on_saved); }
  void publish_need(WarmingPort::Need need) override { need_ = need; }
  void publish_completeness(std::optional<uint64_t> dropped_count) override {
    complete_dropped_count_ = dropped_count;
  }
  UnixSeconds get_unix_time() const override { return tenant.get_unix_time(); }

  SessionClient first_client_{tenant};
  SessionClient source_client_{source};
  std::vector<std::shared_ptr<Connection>> connections_;
  std::deque<std::function<void()>> worker_tasks_;
  std::deque<std::function<void()>> callbacks_;  // For the warmer's thread.
  std::function<void(Result<>)> on_saved_;
  WarmingPort::Need need_ = WarmingPort::Need::kAll;
  std::optional<uint64_t> complete_dropped_count_;
  std::shared_ptr<CacheUpdater> updater_;
  std::optional<Warmer> warmer_;
};

}  // namespace memtide
