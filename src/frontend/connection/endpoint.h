// The implementation of TenantEndpoint. It gives each stream of the tenant's Listener to the
// worker that the LoadBalancer selects, and starts the rounds of the CloseMonitor.
#pragma once

#include <boost/asio/thread_pool.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "frontend/connection/tenant_endpoint.h"
#include "frontend/connection/worker.h"
#include "frontend/stream/listener.h"

namespace memtide {

// What the endpoints of a Frontend share.
struct EndpointResources : ListenerResources {
  explicit EndpointResources(uint32_t worker_count)
      : ListenerResources(worker_count), balancer(worker_count, Clock::now()) {}

  // Runs on the acceptor thread.
  void schedule_tick();

  LoadBalancer balancer;
  std::vector<std::unique_ptr<Worker>> workers;
  boost::asio::steady_timer tick_timer{acceptor_context};
  PauseDetector pauses{[this] { boost::asio::post(acceptor_context, [this] { schedule_tick(); }); }};
  boost::asio::thread_pool task_thread{1};  // See TenantContext::post_task.
  uint32_t page_bytes = 0;
};

class Endpoint final : public TenantEndpoint {
 public:
  Endpoint(EndpointResources& resources, const TenantConfig& config, std::shared_ptr<Cache> cache);
  ~Endpoint() override;
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;

  void update_config(const TenantConfig& config) override;
  void release_addresses(const ListeningSockets& next) override;
  void set_sockets(const ListeningSockets& sockets) override;
  void set_held(bool is_held) override;
  void allow_saved_writes() override { tenant_.allows_saved_writes = true; }
  HoldStatus poll_hold() override;
  void close_idle_tls_connections() override;
  void freeze_connections() override;
  SavedEndpoint save_connections() const override;
  void restore_connections(const SavedEndpoint& saved) override;
  std::string get_ticket_keys() const override;
  void set_ticket_keys(const std::string& keys) override;
  void add_forwarded_connection(int descriptor, ForwardedClient client, std::string greeting) override;
  void wait_for_forwarded_connections() override;
  bool admits_forwarded_client(int descriptor, const ForwardedClient& client) const override;
  void close_forwarded_connections(const OriginPredicate& is_excluded) override;
  void find_pending_inputs(const std::vector<ForwardedInput>& inputs,
                           std::function<void(std::vector<uint64_t>)> on_found) override;
  void set_warming_port(std::shared_ptr<WarmingPort> port) override;
  WorkerExecutor get_executor() const override;
  ConnectionCounters get_counters() const override { return tenant_.get_connection_counters(); }
  LatencyByTier get_latency() const override { return tenant_.get_latency(); }

 private:
  // These run on the acceptor thread.
  void start_round();
  void dispatch_round(const std::shared_ptr<const CloseMonitor::Round>& round);
  void add_stream(uint32_t worker_index, std::unique_ptr<Stream> stream);

  EndpointResources& resources_;
  TenantContext tenant_;
  CloseMonitor closes_;
  std::vector<std::shared_ptr<ConnectionGroup>> groups_;  // One per worker, and used on its thread.
  ConnectionMover mover_{resources_.balancer, groups_};
  Listener listener_;
  ConnectionMover::Pause hold_pause_;
  std::optional<TimePoint> hold_start_time_;
};

}  // namespace memtide
