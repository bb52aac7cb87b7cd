#include "server/control/control_plane.h"

#include "base/arithmetic.h"
#include "base/log.h"
#include "serialization/checked_state.h"
#include "serialization/parallel_tasks.h"
#include "serialization/state_codec.h"
#include "server/control/transfer_rate.h"

namespace memtide {
namespace {

// Of Cache::run_maintenance.
constexpr Duration kMaintenanceInterval = std::chrono::seconds(1);
// From a lender's notice until its next program serves.
constexpr Duration kMaxUpgradeTime = std::chrono::seconds(3);
// For each lease. They bound the size of a heartbeat.
constexpr uint32_t kMaxReportedEmptyPages = 1024;
constexpr uint32_t kMaxReportedColdPages = 4096;

// A Lender, without what the transport has observed.
struct SavedLender {
  void visit_state(auto& visit) { visit(incarnation, address, rack, deadline); }

  Incarnation incarnation = 0;
  std::string address;
  std::string rack;
  TimePoint deadline;
};

template <typename T>
T get_value_or_throw(Result<T> result, std::string_view tenant_name) {
  if (!result) throw StateError(fmt::format("tenant {:?}: {}", tenant_name, result.error()));
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

PagesByLender group_by_lender(std::span<const RemotePage> pages) {
  PagesByLender pages_by_lender;
  for (const RemotePage& page : pages)
    pages_by_lender[page.lender->get_incarnation()].push_back({page.page, page.generation});
  return pages_by_lender;
}

}  // namespace

NodeIdentity make_node_identity(const NodeConfig& node, Incarnation incarnation) {
  return {.incarnation = incarnation,
          .name = node.name,
          .peer_address = to_string(node.peer_advertise),
          .admin_address = to_string(node.admin_advertise),
          .zone = node.zone,
          .page_bytes = node.page_bytes,
          .rack = node.rack};
}

TrackerSettings make_tracker_settings(const Config& config) {
  TrackerSettings settings{.mode = config.trading.mode,
                           .max_bandwidth = config.trading.max_bandwidth.value_or(0)};
  for (const HostPort& seed : config.node.seeds) settings.seeds.push_back(to_string(seed));
  for (const TenantConfig& tenant : config.tenants) {
    settings.tenants.push_back({.name = tenant.name,
                                .size_pages = config.to_pages(tenant.size_bytes),
                                .floor_pages = config.to_pages(tenant.floor_bytes),
                                .max_remote_pages = tenant.max_remote_bytes
                                                        ? config.to_pages(*tenant.max_remote_bytes)
                                                        : kUnlimitedPages,
                                .weight = tenant.weight,
                                .idle_age = tenant.idle_age.value_or(config.trading.idle_age),
                                .uses_replicas = tenant.uses_replicas,
                                .is_arriving = tenant.is_moving});
  }
  return settings;
}

ControlPlane::ControlPlane(Tracker& tracker, Host& host, TimePoint start_time)
    : tracker_(tracker), host_(host), next_maintenance_time_(start_time) {
  tracker_.set_replica_lister([this](TenantId tenant, Incarnation first_lender, uint32_t max_page_count) {
    const auto found = tenants_.find(tenant);
    return found == tenants_.end() ? PagesByLender()
                                   : group_by_lender(found->second->get_cache()->list_replica_pages(
                                         first_lender, max_page_count));
  });
}

void ControlPlane::run_due_work(TimePoint now) {
  if (now >= next_maintenance_time_) {
    next_maintenance_time_ =
        now + kMaintenanceInterval - ((now - next_maintenance_time_) % kMaintenanceInterval);
    for (const auto& [id, tenant] : tenants_) tenant->request_maintenance();
  }
  for (const auto& [id, tenant] : tenants_) {
    if (now < tenant->get_next_report_time()) continue;
    tracker_.on_tenant_report(id, tenant->make_report(tracker_.get_idle_age(id), now), now);
    tracker_.set_empty_remote_pages(
        id, group_by_lender(tenant->get_cache()->list_empty_remote_pages(kMaxReportedEmptyPages)));
    if (tenant->take_cold_page_request(now)) {
      tracker_.set_cold_remote_pages(
          id, group_by_lender(tenant->get_cache()->list_cold_remote_pages(kMaxReportedColdPages)), now);
    }
  }
  if (now >= tracker_.get_next_tick()) tracker_.run_tick(now);
}

TimePoint ControlPlane::get_wake_time() const {
  TimePoint wake_time = std::min(next_maintenance_time_, tracker_.get_next_tick());
  for (const auto& [id, tenant] : tenants_) wake_time = std::min(wake_time, tenant->get_next_report_time());
  return wake_time;
}

void ControlPlane::execute_effects() {
  for (Effect& effect : tracker_.take_effects()) execute_effect(effect);
}

void ControlPlane::execute_effect(Effect& effect) {
  std::visit([this](auto& alternative) { this->apply_effect(alternative); }, effect);
}

Lender* ControlPlane::find_lender(Incarnation lender) const {
  const auto found = lenders_.find(lender);
  return found == lenders_.end() ? nullptr : found->second.get();
}

struct ControlPlane::SavedTenant {
  void visit_state(auto& visit) { visit(id, name, part_count); }

  TenantId id = kNoTenant;
  std::string name;
  size_t part_count = 0;  // Of its manifest.
};

Result<std::vector<std::string>> ControlPlane::save_state() const {
  if (tracker_.has_stopping_tenant()) return make_error("a removed tenant is still stopping");
  std::vector<SavedTenant> tenants;
  tenants.reserve(tenants_.size());
  for (const auto& [id, tenant] : tenants_) tenants.push_back({id, tenant->get_name()});
  std::vector<SavedLender> lenders;
  lenders.reserve(lenders_.size());
  for (const auto& [incarnation, lender] : lenders_)
    lenders.push_back({incarnation, lender->get_address(), lender->get_rack(), lender->get_lease_deadline()});
  std::vector<std::string> parts(2);
  const auto save_parts = [&] {
    std::vector<std::vector<std::string>> manifests(tenants.size());
    run_state_tasks(1 + tenants.size(), [&](size_t task) {
      if (task == 0) {
        parts[1] = append_state_trailer(tracker_.save_state());
        return;
      }
      manifests[task - 1] = tenants_.at(tenants[task - 1].id)->save_manifest();
      tenants[task - 1].part_count = manifests[task - 1].size();
    });
    parts[0] = append_state_trailer(encode_state(lenders, tenants));
    for (std::vector<std::string>& manifest : manifests)
      std::ranges::move(manifest, std::back_inserter(parts));
  };
  return catch_state_error(save_parts).map([&] { return std::move(parts); });
}

Result<> ControlPlane::restore_state(std::span<const std::string_view> parts) {
  return catch_state_error([&] {
    require_state(parts.size() >= 2, "the state has only {} parts", parts.size());
    std::vector<SavedLender> lenders;
    std::vector<SavedTenant> tenants;
    read_state(verify_state_trailer(parts[0]), lenders, tenants);
    if (const Result<> restored = tracker_.restore_state(verify_state_trailer(parts[1])); !restored)
      throw StateError(restored.error());
    for (const auto& [incarnation, address, rack, deadline] : lenders) {
      const auto lender = std::make_shared<Lender>(incarnation, address, rack);
      lender->set_lease_deadline(deadline);
      lenders_[incarnation] = lender;
    }
    restore_tenants(tenants, parts.subspan(2));
    for (const auto& [first_page, page_count] : tracker_.list_pool_ranges())
      host_.populate_pages(first_page, page_count);
    // The new transport suspects no lender, so it would never report the end of an outage.
    host_.post_task([this, lenders] {
      for (const SavedLender& lender : lenders)
        tracker_.on_lender_event(lender.incarnation, LenderEvent::kReachable, host_.get_time());
    });
  });
}

void ControlPlane::restore_tenants(std::span<const SavedTenant> tenants,
                                   std::span<const std::string_view> parts) {
  std::vector<TenantManifest> manifests;
  for (const auto& [id, name, part_count] : tenants) {
    require_state(part_count <= parts.size() && !tenants_.contains(id),
                  "tenant {:?} lacks its manifest, or has the id of another", name);
    const TenantManifest::Header header =
        manifests
            .emplace_back(get_value_or_throw(TenantManifest::open_manifest(parts.first(part_count)), name))
            .get_header();
    parts = parts.subspan(part_count);
    apply_effect(effect::StartTenant{.tenant = id,
                                     .settings = {.name = name, .size_pages = header.size_pages},
                                     .restored_secret = header.secret});
  }
  run_state_tasks(tenants.size(), [&](size_t index) {
    get_value_or_throw(tenants_.at(tenants[index].id)->restore_manifest(manifests[index]),
                       tenants[index].name);
  });
}

Cache& ControlPlane::get_changing_cache(TenantId tenant) {
  ManagedCache& managed = *tenants_.at(tenant);
  managed.expedite_report();
  return *managed.get_cache();
}

std::vector<RemotePage> ControlPlane::to_remote_pages(Incarnation lender,
                                                      std::span<const LeasedPage> pages) const {
  const std::shared_ptr<Lender>& record = lenders_.at(lender);
  std::vector<RemotePage> remote_pages;
  remote_pages.reserve(pages.size());
  for (const LeasedPage& page : pages) remote_pages.push_back({record, page.page, page.generation});
  return remote_pages;
}

void ControlPlane::return_remote_pages(TenantId tenant, Incarnation lender, std::vector<LeasedPage> pages) {
  host_.post_task([this, tenant, lender, pages = std::move(pages)] {
    tracker_.on_remote_pages_released(tenant, lender, pages, host_.get_time());
  });
}

void ControlPlane::apply_effect(effect::SendControl& effect) {
  host_.send_message(effect.address, std::move(effect.bytes));
}

void ControlPlane::apply_effect(effect::SendGossip& effect) {
  host_.send_datagram(effect.address, std::move(effect.bytes));
}

void ControlPlane::apply_effect(const effect::PopulatePages& effect) {
  host_.populate_pages(effect.first_page, effect.page_count);
}

void ControlPlane::apply_effect(const effect::DiscardPages& effect) {
  host_.discard_pages(effect.first_page, effect.page_count);
}

void ControlPlane::apply_effect(const effect::StartTenant& effect) {
  const TenantId tenant = effect.tenant;
  CacheCallbacks callbacks;
  callbacks.report_memory_pressure = [this, tenant] {
    host_.post_task([this, tenant] {
      if (const auto found = tenants_.find(tenant); found != tenants_.end()) found->second->expedite_report();
    });
  };
  callbacks.return_local_pages = [this, tenant](std::vector<PageIndex> pages) {
    host_.post_task([this, tenant, released = std::move(pages)] {
      tracker_.on_local_pages_released(tenant, released, host_.get_time());
    });
  };
  callbacks.return_remote_pages = [this, tenant](const std::vector<RemotePage>& pages) {
    for (auto& [lender, leased] : group_by_lender(pages))
      return_remote_pages(tenant, lender, std::move(leased));
  };
  callbacks.find_lender = [this](Incarnation incarnation) {
    Lender* lender = find_lender(incarnation);
    return lender != nullptr ? lender->shared_from_this() : nullptr;
  };
  effect::StartTenant start = effect;
  if (effect.settings.is_arriving) {
    const TenantManifest::Header& header = arrivals_.at(effect.settings.name);
    start.settings.size_pages = header.size_pages;
    start.restored_secret = header.secret;
  }
  tenants_[tenant] = &host_.start_tenant(start, std::move(callbacks));
  log_event(LogLevel::kInfo, "tenant_started", "tenant={:?} size_pages={}", effect.settings.name,
            effect.settings.size_pages);
}

void ControlPlane::apply_effect(const effect::StopTenant& effect) {
  log_event(LogLevel::kInfo, "tenant_stopping", "tenant={:?}", tenants_.at(effect.tenant)->get_name());
  tenants_.erase(effect.tenant);
  host_.stop_tenant(effect.tenant, [this, tenant = effect.tenant] {
    host_.post_task([this, tenant] { tracker_.on_tenant_stopped(tenant, host_.get_time()); });
  });
}

void ControlPlane::apply_effect(const effect::AddLocalPages& effect) {
  tenants_.at(effect.tenant)->add_local_pages(effect.pages);
}

void ControlPlane::apply_effect(const effect::SetTargetPageCount& effect) {
  get_changing_cache(effect.tenant).set_target_page_count(effect.page_count);
}

void ControlPlane::apply_effect(const effect::ExpediteLocalPages& effect) {
  tenants_.at(effect.tenant)->get_cache()->expedite_local_release(effect.page_count);
}

void ControlPlane::apply_effect(const effect::SetAwaitsLentPages& effect) {
  tenants_.at(effect.tenant)->get_cache()->set_awaits_lent_pages(effect.is_enabled);
}

void ControlPlane::apply_effect(const effect::AddRemotePages& effect) {
  Cache& cache = get_changing_cache(effect.tenant);
  // Since this tenant's request, others may have taken the metadata budget.
  const uint64_t max_page_count =
      uint64_t{effect.replacement_count} +
      subtract_saturating(cache.get_metadata_page_limit(), cache.get_usage(host_.get_time()).remote_pages);
  const size_t page_count = std::min<uint64_t>(effect.pages.size(), max_page_count);
  cache.add_remote_pages(to_remote_pages(effect.lender, std::span(effect.pages).first(page_count)));
  if (const auto excess = std::span(effect.pages).subspan(page_count); !excess.empty())
    return_remote_pages(effect.tenant, effect.lender, {excess.begin(), excess.end()});
}

void ControlPlane::apply_effect(const effect::ReleaseRemotePages& effect) {
  get_changing_cache(effect.tenant).release_remote_pages(effect.lender, effect.page_count);
}

void ControlPlane::apply_effect(const effect::CancelRemoteRelease& effect) {
  get_changing_cache(effect.tenant).cancel_remote_release(effect.lender, effect.page_count);
}

void ControlPlane::apply_effect(const effect::AddReplicaPages& effect) {
  get_changing_cache(effect.tenant).add_replica_pages(to_remote_pages(effect.lender, effect.pages));
}

void ControlPlane::apply_effect(const effect::PromoteReplicaPages& effect) {
  get_changing_cache(effect.tenant).promote_replica_pages(to_remote_pages(effect.lender, effect.pages));
}

void ControlPlane::apply_effect(const effect::LimitReplicaPages& effect) {
  Cache& cache = get_changing_cache(effect.tenant);
  cache.release_replica_pages(
      subtract_saturating(cache.get_replica_report(host_.get_time()).page_count, effect.max_page_count));
}

void ControlPlane::apply_effect(const effect::DropRemotePages& effect) {
  Cache& cache = get_changing_cache(effect.tenant);
  tracker_.record_dropped_items(effect, cache.drop_remote_pages(effect.lender, effect.pages, effect.cause));
}

void ControlPlane::apply_effect(const effect::AdoptRemotePages& effect) {
  std::vector<AdoptedPage> adopted;
  for (const auto& [lender, pages] : effect.pages) {
    for (const TransferredPage& page : pages)
      adopted.push_back(
          {{lenders_.at(lender), page.page, page.generation}, page.old_generation, page.is_replica});
  }
  tenants_.at(effect.tenant)->finish_arrival(adopted);
}

void ControlPlane::apply_effect(const effect::SetLeaseDeadline& effect) {
  std::shared_ptr<Lender>& lender = lenders_[effect.lender];
  if (!lender) lender = std::make_shared<Lender>(effect.lender, effect.address, effect.rack);
  lender->set_lease_deadline(effect.deadline);
}

void ControlPlane::apply_effect(const effect::RemoveLender& effect) {
  if (const auto removed = lenders_.extract(effect.lender))
    removed.mapped()->set_lease_deadline(TimePoint::min());
}

void ControlPlane::apply_effect(const effect::ExpectLenderUpgrade& effect) const {
  if (Lender* lender = find_lender(effect.lender))
    lender->set_upgrade_end_time(host_.get_time() + kMaxUpgradeTime);
}

void ControlPlane::apply_effect(const effect::MeasureTransferRate& effect) {
  measure_transfer_rate(
      host_.get_page_transfer(), {lenders_.at(effect.lender), effect.page.page, effect.page.generation},
      effect.byte_count, [this] { return host_.get_time(); },
      [this, lender = effect.lender](double bytes_per_second) {
        host_.post_task([this, lender, bytes_per_second] {
          tracker_.on_transfer_rate(lender, bytes_per_second, host_.get_time());
        });
      });
}

void ControlPlane::apply_effect(const effect::ListColdPages& effect) {
  tenants_.at(effect.tenant)->request_cold_pages();
}

void ControlPlane::apply_effect(const effect::ExposePages& effect) {
  for (const PageIndex page : effect.pages)
    host_.get_fence().grant_page({effect.borrower, page, effect.generation});
}

void ControlPlane::apply_effect(const effect::TransferPages& effect) {
  for (const PageIndex page : effect.pages)
    host_.get_fence().transfer_page({effect.borrower, page, effect.generation});
}

void ControlPlane::apply_effect(const effect::FencePages& effect) {
  for (const PageIndex page : effect.pages) host_.get_fence().revoke_page(page);
}

void ControlPlane::apply_effect(const effect::Log& effect) {
  log_event(effect.is_warning ? LogLevel::kWarning : LogLevel::kInfo,
            effect.is_warning ? "tracker_warning" : "tracker", "message={:?}", effect.text);
}

}  // namespace memtide
