// Carries out the tracker's effects on the caches, the arena and the transport. Used on the control thread.
#pragma once

#include <functional>
#include <memory>
#include <unordered_map>

#include "cluster/core/effects.h"
#include "server/arena_populator.h"
#include "server/tenant_set.h"
#include "transport/peer_transport.h"

namespace memtide {

PagesByLender group_by_lender(std::span<const RemotePage> pages);

// The tenants' and transfers' callbacks to the tracker. Each is called on any thread.
class TenantObserver {
 public:
  virtual ~TenantObserver() = default;

  virtual void on_memory_pressure(TenantId tenant) = 0;
  virtual void on_local_pages_released(TenantId tenant, std::vector<PageIndex> pages) = 0;
  virtual void on_remote_pages_released(TenantId tenant, Incarnation lender,
                                        std::vector<LeasedPage> pages) = 0;
  virtual void on_tenant_stopped(TenantId tenant) = 0;
  virtual void on_transfer_rate(Incarnation lender, double bytes_per_second) = 0;
};

class EffectExecutor {
 public:
  EffectExecutor(const PageArena& arena, PeerTransport& transport, TenantSet& tenants,
                 TenantObserver& observer)
      : transport_(transport), tenants_(tenants), observer_(observer), populator_(arena) {}

  void execute_effect(Effect& effect);
  // Null if this server has no session with `lender`.
  Lender* find_lender(Incarnation lender) const;

 private:
  void apply_effect(effect::SendControl& effect);
  void apply_effect(effect::SendGossip& effect);
  void apply_effect(const effect::PopulatePages& effect);
  void apply_effect(const effect::DiscardPages& effect);
  void apply_effect(const effect::StartTenant& effect);
  void apply_effect(const effect::StopTenant& effect);
  void apply_effect(const effect::AddLocalPages& effect);
  void apply_effect(const effect::ReleaseLocalPages& effect);
  void apply_effect(const effect::ExpediteLocalPages& effect);
  void apply_effect(const effect::SetAwaitsLentPages& effect);
  void apply_effect(const effect::AddRemotePages& effect);
  void apply_effect(const effect::ReleaseRemotePages& effect);
  void apply_effect(const effect::CancelRemoteRelease& effect);
  void apply_effect(const effect::DropRemotePages& effect);
  void apply_effect(const effect::SetLeaseDeadline& effect);
  void apply_effect(const effect::RemoveLender& effect);
  void apply_effect(const effect::MeasureTransferRate& effect);
  void apply_effect(const effect::ExposePages& effect);
  void apply_effect(const effect::FencePages& effect);
  static void apply_effect(const effect::Log& effect);

  // The tenant's usage is about to change, so this also expedites its report.
  Cache& get_changing_cache(TenantId tenant);

  PeerTransport& transport_;
  TenantSet& tenants_;
  TenantObserver& observer_;
  ArenaPopulator populator_;
  std::unordered_map<Incarnation, std::shared_ptr<Lender>> lenders_;
};

}  // namespace memtide
