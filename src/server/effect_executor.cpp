#include "server/effect_executor.h"

#include "base/arithmetic.h"
#include "base/log.h"
#include "server/transfer_rate.h"

namespace memtide {

PagesByLender group_by_lender(std::span<const RemotePage> pages) {
  PagesByLender pages_by_lender;
  for (const RemotePage& page : pages)
    pages_by_lender[page.lender->get_incarnation()].push_back({page.page, page.generation});
  return pages_by_lender;
}

void EffectExecutor::execute_effect(Effect& effect) {
  std::visit([this](auto& alternative) { this->apply_effect(alternative); }, effect);
}

Lender* EffectExecutor::find_lender(Incarnation lender) const {
  const auto found = lenders_.find(lender);
  return found == lenders_.end() ? nullptr : found->second.get();
}

Cache& EffectExecutor::get_changing_cache(TenantId tenant) {
  RunningTenant& running = *tenants_.get_tenants().at(tenant);
  running.expedite_report();
  return running.get_cache();
}

void EffectExecutor::apply_effect(effect::SendControl& effect) {
  transport_.send_message(effect.address, std::move(effect.bytes));
}

void EffectExecutor::apply_effect(effect::SendGossip& effect) {
  transport_.send_datagram(effect.address, std::move(effect.bytes));
}

void EffectExecutor::apply_effect(const effect::PopulatePages& effect) {
  populator_.populate_pages(effect.first_page, effect.page_count);
}

void EffectExecutor::apply_effect(const effect::DiscardPages& effect) {
  populator_.discard_pages(effect.first_page, effect.page_count);
}

void EffectExecutor::apply_effect(const effect::StartTenant& effect) {
  TenantObserver* const observer = &observer_;
  const TenantId tenant = effect.tenant;
  const auto return_remote_pages = [=](const std::vector<RemotePage>& pages) {
    for (auto& [lender, leased] : group_by_lender(pages))
      observer->on_remote_pages_released(tenant, lender, std::move(leased));
  };
  tenants_.start_tenant(effect, {.report_memory_pressure = [=] { observer->on_memory_pressure(tenant); },
                                 .return_local_pages =
                                     [=](std::vector<PageIndex> pages) {
                                       observer->on_local_pages_released(tenant, std::move(pages));
                                     },
                                 .return_remote_pages = return_remote_pages});
  log_event(LogLevel::kInfo, "tenant_started", "tenant={:?} size_pages={}", effect.settings.name,
            effect.settings.size_pages);
}

void EffectExecutor::apply_effect(const effect::StopTenant& effect) {
  log_event(LogLevel::kInfo, "tenant_stopping", "tenant={:?}",
            tenants_.get_tenants().at(effect.tenant)->get_name());
  tenants_.stop_tenant(effect.tenant, [observer = &observer_, tenant = effect.tenant] {
    observer->on_tenant_stopped(tenant);
  });
}

void EffectExecutor::apply_effect(const effect::AddLocalPages& effect) {
  get_changing_cache(effect.tenant).add_local_pages(effect.pages);
}

void EffectExecutor::apply_effect(const effect::ReleaseLocalPages& effect) {
  get_changing_cache(effect.tenant).release_local_pages(effect.page_count);
}

void EffectExecutor::apply_effect(const effect::ExpediteLocalPages& effect) {
  tenants_.get_tenants().at(effect.tenant)->get_cache().expedite_local_release(effect.page_count);
}

void EffectExecutor::apply_effect(const effect::SetAwaitsLentPages& effect) {
  tenants_.get_tenants().at(effect.tenant)->get_cache().set_awaits_lent_pages(effect.is_enabled);
}

void EffectExecutor::apply_effect(const effect::AddRemotePages& effect) {
  const std::shared_ptr<Lender>& lender = lenders_.at(effect.lender);
  Cache& cache = get_changing_cache(effect.tenant);
  // Since this tenant's request, others may have taken the metadata budget.
  const uint64_t max_page_count =
      uint64_t{effect.replacement_count} +
      subtract_saturating(cache.get_metadata_page_limit(), cache.get_usage(Clock::now()).remote_pages);
  const size_t page_count = std::min<uint64_t>(effect.pages.size(), max_page_count);
  std::vector<RemotePage> pages;
  pages.reserve(page_count);
  for (const LeasedPage& page : std::span(effect.pages).first(page_count))
    pages.push_back({lender, page.page, page.generation});
  cache.add_remote_pages(pages);
  if (const auto excess = std::span(effect.pages).subspan(page_count); !excess.empty())
    observer_.on_remote_pages_released(effect.tenant, effect.lender, {excess.begin(), excess.end()});
}

void EffectExecutor::apply_effect(const effect::ReleaseRemotePages& effect) {
  get_changing_cache(effect.tenant).release_remote_pages(effect.lender, effect.page_count);
}

void EffectExecutor::apply_effect(const effect::CancelRemoteRelease& effect) {
  get_changing_cache(effect.tenant).cancel_remote_release(effect.lender, effect.page_count);
}

void EffectExecutor::apply_effect(const effect::DropRemotePages& effect) {
  get_changing_cache(effect.tenant).drop_remote_pages(effect.lender, effect.pages, effect.cause);
}

void EffectExecutor::apply_effect(const effect::SetLeaseDeadline& effect) {
  std::shared_ptr<Lender>& lender = lenders_[effect.lender];
  if (!lender) lender = std::make_shared<Lender>(effect.lender, effect.address);
  lender->set_lease_deadline(effect.deadline);
}

void EffectExecutor::apply_effect(const effect::RemoveLender& effect) {
  if (const auto removed = lenders_.extract(effect.lender))
    removed.mapped()->set_lease_deadline(TimePoint::min());
}

void EffectExecutor::apply_effect(const effect::MeasureTransferRate& effect) {
  measure_transfer_rate(
      transport_.get_page_transfer(), {lenders_.at(effect.lender), effect.page.page, effect.page.generation},
      effect.byte_count, [observer = &observer_, lender = effect.lender](double bytes_per_second) {
        observer->on_transfer_rate(lender, bytes_per_second);
      });
}

void EffectExecutor::apply_effect(const effect::ExposePages& effect) {
  for (const PageIndex page : effect.pages)
    transport_.get_fence().grant_page({effect.borrower, page, effect.generation});
}

void EffectExecutor::apply_effect(const effect::FencePages& effect) {
  for (const PageIndex page : effect.pages) transport_.get_fence().revoke_page(page);
}

void EffectExecutor::apply_effect(const effect::Log& effect) {
  log_event(effect.is_warning ? LogLevel::kWarning : LogLevel::kInfo,
            effect.is_warning ? "tracker_warning" : "tracker", "message={:?}", effect.text);
}

}  // namespace memtide
