// Runs one tenant's Warmer on the warming thread, with real sockets, the cache and the warming file. One
// thread at a time may use it, which is neither a worker nor the warming thread.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <memory>
#include <optional>

#include "migration/warming/cache_updater.h"
#include "migration/warming/warmer.h"
#include "migration/warming/warming_service.h"

namespace memtide {

class TenantWarming final : private WarmingHost {
 public:
  // `service` has prepared `config`, and outlives this object. Nothing happens before start_warming.
  TenantWarming(WarmingService& service, TenantConfig config, uint32_t page_bytes,
                CacheUpdater::Environment environment);
  // Lets all requests pass. Requires that the end is durable, or that the tenant executes no further request.
  ~TenantWarming();
  TenantWarming(const TenantWarming&) = delete;
  TenantWarming& operator=(const TenantWarming&) = delete;

  // It may outlive this object.
  std::shared_ptr<WarmingPort> get_port() const;
  // Call once all workers use the port. `saved` is the previous program's save_state.
  void start_warming(const std::optional<SavedWarmer>& saved);
  // For the same source.
  void update_config(const TenantConfig& config);
  WarmingStatus get_status();
  // See Warmer::save_state.
  SavedWarmer save_state();

 private:
  class Mailbox;

  // These run on the warming thread.
  void schedule_tick();
  std::unique_ptr<SourceLink> open_link() override;
  void add_items(std::vector<CopiedItem> items, std::function<void()> on_added) override;
  void clear_cache(std::function<void()> on_cleared) override;
  void discard_pieces() override { updater_->discard_pieces(); }
  void select_absent_keys(std::vector<std::string> keys,
                          std::function<void(std::vector<std::string>)> on_selected) override;
  bool is_cache_full() override { return updater_->is_cache_full(config_.size_bytes, page_bytes_); }
  uint64_t count_dropped_items() const override { return updater_->count_dropped_items(); }
  void save_end(std::function<void(Result<>)> on_saved) override;
  void publish_need(WarmingPort::Need need) override;
  void publish_completeness(std::optional<uint64_t> dropped_count) override;
  UnixSeconds get_unix_time() const override { return updater_->get_unix_time(); }
  // Returns a callback for any thread, which runs `callback` on the warming thread unless this object is
  // gone.
  template <typename... Arguments>
  std::function<void(Arguments...)> bind_to_thread(std::function<void(Arguments...)> callback) const;

  WarmingService& service_;
  const uint32_t page_bytes_;
  const std::shared_ptr<CacheUpdater> updater_;
  const std::shared_ptr<Mailbox> mailbox_;
  // Used on the warming thread.
  TenantConfig config_;
  std::optional<Warmer> warmer_;
  std::vector<std::shared_ptr<WarmingTicket>> early_tickets_;  // Before start_warming.
  boost::asio::steady_timer tick_timer_;
};

}  // namespace memtide
