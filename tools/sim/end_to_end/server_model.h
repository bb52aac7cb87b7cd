// One simulated server: the production tracker, market, control plane, caches and fence, on a simulated
// machine. Its control thread takes no CPU time. Not thread-safe.
#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "server/control/control_plane.h"
#include "tools/sim/end_to_end/connection_model.h"
#include "tools/sim/end_to_end/reader_model.h"
#include "tools/sim/end_to_end/transfer_model.h"
#include "tools/sim/faults/random.h"

namespace memtide::sim {

class ServerModel final : private ControlPlane::Host {
 public:
  struct Environment {
    Machine& machine;
    CpuModel cpu;
    // By peer address.
    std::function<ServerModel&(const std::string& address)> find_server;
  };

  // The tenants exist when this returns. Throws Violation if the tracker refuses `config`.
  ServerModel(Environment environment, Config config, uint64_t seed);
  ~ServerModel();

  Machine& get_machine() { return machine_; }
  StatusSnapshot get_status() const { return tracker_.get_status(get_time()); }
  const Cache& get_cache(const std::string& tenant_name);
  // The result lives as long as the server.
  ConnectionModel& open_connection(const std::string& tenant_name, ConnectionModel::ReplyHandler on_replies);
  // Runs `task` on the control thread.
  void post_tracker_task(std::function<void(Tracker& tracker, TimePoint now)> task);

 private:
  struct Tenant;
  struct Worker {
    ThreadModel thread;
    RequestBatch batch;
  };

  Tenant& get_tenant(const std::string& name);
  PageLink& get_link(Lender& lender);
  void finish_step();
  void send_to_peer(const std::string& address, std::string bytes, bool is_gossip);
  void request_maintenance(Tenant& tenant);
  Duration run_maintenance_step(Tenant& tenant);

  TimePoint get_time() const override { return machine_.get_time(); }
  void post_task(std::function<void()> task) override;
  void send_message(const std::string& address, std::string bytes) override {
    send_to_peer(address, std::move(bytes), /*is_gossip=*/false);
  }
  void send_datagram(const std::string& address, std::string bytes) override {
    send_to_peer(address, std::move(bytes), /*is_gossip=*/true);
  }
  void populate_pages(PageIndex /*first_page*/, uint32_t /*page_count*/) override {}
  void discard_pages(PageIndex first_page, uint32_t page_count) override {
    arena_.discard_pages(first_page, page_count);
  }
  PageFence& get_fence() override { return fence_; }
  PageTransfer& get_page_transfer() override { return transfer_; }
  ManagedCache& start_tenant(const effect::StartTenant& start, CacheCallbacks callbacks) override;
  void stop_tenant(TenantId tenant, std::function<void()> on_stopped) override;

  // In the order of their dependencies.
  const Environment environment_;
  const Config config_;
  Random random_;
  const Incarnation incarnation_;
  const TimePoint start_time_;
  Machine& machine_;
  PageArena arena_;
  PageFence fence_;
  Tracker tracker_;
  ControlPlane control_plane_;
  PageIoSettings page_io_settings_;
  std::map<const Lender*, std::unique_ptr<PageLink>> links_;
  TransferModel transfer_;
  ReaderModel reader_;
  ThreadModel maintenance_threads_;
  std::deque<Worker> workers_;
  std::map<std::string, std::unique_ptr<Tenant>> tenants_;
  std::list<ConnectionModel> connections_;

  TimePoint wake_time_ = TimePoint::max();
};

}  // namespace memtide::sim
