// The thread that drives the tracker. It feeds the tracker peer messages, tenant events, reports and ticks,
// and carries out the effects after each. Between deadlines it sleeps. It owns everything that the effects
// act on.
//
// Thread-safe, but no method may be called on the control thread or on a worker.
#pragma once

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <future>
#include <memory>

#include "cluster/tracker/tracker.h"
#include "config/config.h"
#include "migration/handover/handover_file.h"
#include "server/arena_populator.h"
#include "server/control/control_plane.h"
#include "server/saved_state.h"
#include "server/tenant_set.h"
#include "server/upgrade/suspension.h"
#include "transport/peer/event_loop.h"
#include "transport/peer_transport.h"

namespace memtide {

TrackerOptions make_tracker_options(const Config& config, Incarnation incarnation, uint32_t max_page_count);

class ControlLoop final : private ControlPlane::Host {
 public:
  // What a task may use on the control thread.
  struct Context {
    Tracker& tracker;
    const TenantSet& tenants;
    PeerTransport& transport;
    ControlPlane& control_plane;
    TimePoint now;
    Frontend& frontend;
    MaintenancePool& maintenance;
  };

  // Returns once every tenant is served.
  static Result<std::unique_ptr<ControlLoop>> start(const std::shared_ptr<const Config>& config,
                                                    const SavedState& state,
                                                    std::unique_ptr<WarmingService> warming);
  // Likewise, but continues where the previous program has stopped.
  static Result<std::unique_ptr<ControlLoop>> resume(const std::shared_ptr<const Config>& config,
                                                     const Handover& handover,
                                                     std::unique_ptr<WarmingService> warming);
  // Returns all leases, waits up to 1 s for those messages to be sent, and stops every thread.
  ~ControlLoop();
  ControlLoop(const ControlLoop&) = delete;
  ControlLoop& operator=(const ControlLoop&) = delete;

  // Applies all of `next`, which has passed check_reloadable, or changes nothing. Calls must not overlap.
  // A tenant with the address of one of `spare_sockets` takes that socket.
  Result<> reload_config(const std::shared_ptr<const Config>& next, ReloadMode mode,
                         const ListeningSockets& spare_sockets = {});
  // Must not overlap with a reload.
  const ListeningSockets& get_sockets(const std::string& tenant) const { return sockets_.at(tenant); }

  // Must not overlap with a reload. See Suspension::start.
  Result<std::unique_ptr<Suspension>> suspend_server();
  // Requires a Suspension. Fills this object's fields of `envelope`, and returns Handover::parts.
  Result<std::vector<std::string>> save_state(Envelope& envelope);
  const PageArena& get_arena() const { return arena_; }
  boost::asio::io_context& get_io_context() { return loop_.get_context(); }
  int get_arena_descriptor() const { return arena_.get_descriptor(); }

  WarmingService& get_warming() const { return *warming_; }

  // See fit_to_memory and get_free_pool_bytes.
  Result<Config> fit_config(Config config) const;
  uint64_t get_free_pool_bytes(const Config& config) const;

  // Returns task(context). The effects that it causes have been carried out by then.
  template <typename Task>
  auto run_task(Task task) {
    std::packaged_task<std::invoke_result_t<Task, const Context&>()> packaged([&] {
      return task(
          Context{tracker_, *tenants_, *transport_, control_plane_, Clock::now(), *frontend_, maintenance_});
    });
    run_and_wait([&] {
      packaged();
      finish_step();
    });
    return packaged.get_future().get();
  }

 private:
  // `envelope` is null at a first start.
  ControlLoop(std::shared_ptr<const Config> config, const Envelope* envelope);
  // Runs `step` on the control thread, and stops that if it fails.
  Result<> run_start_step(const std::function<Result<>()>& step);
  void run_and_wait(const std::function<void()>& step);
  // The size up to which the pool can grow.
  uint64_t get_reserved_pool_bytes() const {
    return uint64_t{arena_.get_max_page_count()} * arena_.get_page_bytes();
  }
  // At most the budget, so that an overdraft cannot make the reload of an unchanged file fail.
  uint64_t get_used_metadata_bytes() const {
    return std::min(metadata_budget_->used_bytes.load(), metadata_budget_->max_bytes.load());
  }

  // These two precede start_serving, and can run on any thread. `inherited_count` is that of Frontend.
  Result<> open_frontend(size_t inherited_count);
  Result<> restore_tenants(const Handover& handover);

  // These run on the control thread.
  Result<> open_transport(const SavedTransport* saved);
  Result<> start_empty_tenants(const SavedState& state);
  void start_restored_tenants();
  void start_serving();
  void run_posted_task(const std::function<void()>& task);
  Result<> check_config(const Config& config);
  // Requires that `config` has passed check_config.
  void apply_config(std::shared_ptr<const Config> config, const TenantSockets& sockets);
  void finish_peer_message(const Result<>& outcome);
  // Carries out the effects, and sets the timer.
  void finish_step();

  TimePoint get_time() const override { return Clock::now(); }
  void post_task(std::function<void()> task) override;
  void send_message(const std::string& address, std::string bytes) override {
    transport_->send_message(address, std::move(bytes));
  }
  void send_datagram(const std::string& address, std::string bytes) override {
    transport_->send_datagram(address, std::move(bytes));
  }
  void populate_pages(PageIndex first_page, uint32_t page_count) override {
    populator_.add_pages(first_page, page_count);
    post_task([this] { populator_.start_population(); });
  }
  void discard_pages(PageIndex first_page, uint32_t page_count) override {
    populator_.discard_pages(first_page, page_count);
  }
  PageFence& get_fence() override { return transport_->get_fence(); }
  PageTransfer& get_page_transfer() override { return transport_->get_page_transfer(); }
  ManagedCache& start_tenant(const effect::StartTenant& start, CacheCallbacks callbacks) override {
    return tenants_->start_tenant(start, std::move(callbacks)).get_managed_cache();
  }
  void stop_tenant(TenantId tenant, std::function<void()> on_stopped) override {
    tenants_->stop_tenant(tenant, std::move(on_stopped));
  }

  // In the order of their dependencies.
  std::shared_ptr<const Config> config_;
  const Incarnation incarnation_;
  const TimePoint start_time_;
  std::unique_ptr<WarmingService> warming_;
  PageArena arena_;
  const std::shared_ptr<MetadataBudget> metadata_budget_ = std::make_shared<MetadataBudget>();
  std::atomic<size_t> posted_task_count_{0};  // Of post_task, until they have run.
  EventLoop loop_{"control"};
  Tracker tracker_;
  ControlPlane control_plane_;
  std::unique_ptr<PeerTransport> transport_;
  std::unique_ptr<Frontend> frontend_;
  MaintenancePool maintenance_;
  TenantSockets sockets_;  // Not used on the control thread after the start.
  std::unique_ptr<TenantSet> tenants_;

  boost::asio::steady_timer timer_;
  ArenaPopulator populator_;
  TimePoint wake_time_ = TimePoint::max();
  std::optional<SavedState> deferred_state_;  // See try_restore_deferred_members.
  // Until then the tracker is not the control thread's: peers' messages are dropped, and tasks are deferred.
  bool is_serving_ = false;
  std::vector<std::function<void()>> deferred_tasks_;
};

}  // namespace memtide
