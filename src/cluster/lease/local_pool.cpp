#include "cluster/lease/local_pool.h"

#include <set>

namespace memtide {
namespace {

// Emits one effect for each run of consecutive indexes.
template <typename RangeEffect>
void emit_page_ranges(TrackerContext& context, std::vector<PageIndex> pages) {
  std::ranges::sort(pages);
  for (auto first = pages.begin(); first != pages.end();) {
    auto end =
        std::adjacent_find(first, pages.end(), [](auto left, auto right) { return left + 1 != right; });
    end = end == pages.end() ? end : end + 1;
    context.emit_effect(RangeEffect{.first_page = *first, .page_count = static_cast<uint32_t>(end - first)});
    first = end;
  }
}

std::vector<PageIndex> take_pages(std::span<const PageIndex>& pages, uint32_t page_count) {
  const auto taken = pages.first(std::min<size_t>(page_count, pages.size()));
  pages = pages.subspan(taken.size());
  return {taken.begin(), taken.end()};
}

}  // namespace

LocalPool::LocalPool(TrackerContext& context, uint32_t max_page_count)
    : context_(context), ledger_(max_page_count), escrow_(ledger_.add_local_owner()) {}

Result<> LocalPool::validate_settings(const TrackerSettings& settings) {
  std::set<std::string_view> names;
  uint64_t total_pages = 0;
  uint64_t initial_pages = 0;
  for (const TenantSettings& tenant : settings.tenants) {
    if (!names.insert(tenant.name).second) {
      return make_error("two tenants are named '{}'", tenant.name);
    }
    if (tenant.size_pages < std::max(tenant.floor_pages, kMinTenantPages)) {
      return make_error("tenant '{}' has a size of {} pages, below its floor of {} or the minimum of {}",
                        tenant.name, tenant.size_pages, tenant.floor_pages, kMinTenantPages);
    }
    total_pages += tenant.size_pages;
    initial_pages += find_tenant(tenant.name) == nullptr ? get_min_tenant_pages(tenant.size_pages) : 0;
  }
  const uint64_t peak_pages = std::max(total_pages, ledger_.get_total_page_count() + initial_pages);
  const uint32_t max_pages = ledger_.get_total_page_count() + ledger_.get_growth_limit();
  if (peak_pages > max_pages) {
    return make_error("the tenants need {} pages, and the pool is limited to {} until the server restarts",
                      peak_pages, max_pages);
  }
  return {};
}

void LocalPool::apply_settings(const TrackerSettings& settings) {
  for (const TenantId tenant : find_removed_tenants(settings)) {
    context_.emit_effect(effect::StopTenant{.tenant = tenant});
    stopping_tenants_.insert(tenants_.extract(tenant));
  }
  mode_ = settings.mode;
  target_page_count_ = 0;
  std::vector<const TenantSettings*> added;
  uint32_t initial_pages = 0;
  for (const TenantSettings& tenant : settings.tenants) {
    target_page_count_ += tenant.size_pages;
    if (find_tenant(tenant.name) == nullptr) {
      added.push_back(&tenant);
      initial_pages += get_min_tenant_pages(tenant.size_pages);
    }
  }
  // The pool grows by the net amount only, so that a reload never needs the old and the new memory at
  // once. The exception is the minimum with which each new tenant starts.
  auto growth =
      subtract_saturating<uint32_t>(target_page_count_, ledger_.get_total_page_count() + initial_pages);
  for (const TenantSettings* tenant : added) {
    const uint32_t min_pages = get_min_tenant_pages(tenant->size_pages);
    const uint32_t extra_pages = std::min(growth, tenant->size_pages - min_pages);
    growth -= extra_pages;
    start_tenant(*tenant, min_pages + extra_pages);
  }
  for (auto& [id, tenant] : tenants_) {
    const uint32_t old_size = tenant.settings.size_pages;
    tenant.settings = *std::ranges::find(settings.tenants, tenant.settings.name, &TenantSettings::name);
    apply_floor(tenant);
    const uint32_t size = tenant.settings.size_pages;
    if (const uint32_t page_count = std::min(growth, subtract_saturating(size, old_size)); page_count > 0) {
      growth -= page_count;
      context_.emit_effect(effect::AddLocalPages{.tenant = id, .pages = grow_pool(page_count, tenant.owner)});
    }
    tenant.shrunk_pages = subtract_saturating(old_size, size);
  }
  distribute_pages(grow_pool(growth, escrow_));
}

std::vector<TenantId> LocalPool::find_removed_tenants(const TrackerSettings& settings) const {
  std::vector<TenantId> removed;
  for (const auto& [id, tenant] : tenants_) {
    if (std::ranges::count(settings.tenants, tenant.settings.name, &TenantSettings::name) == 0) {
      removed.push_back(id);
    }
  }
  return removed;
}

void LocalPool::start_tenant(const TenantSettings& settings, uint32_t page_count) {
  LocalTenant& tenant = tenants_[++last_tenant_];
  tenant.settings = settings;
  tenant.published_settings = settings;
  tenant.published_settings.floor_pages = std::min(settings.floor_pages, page_count);
  tenant.owner = ledger_.add_local_owner();
  context_.emit_effect(effect::StartTenant{
      .tenant = last_tenant_, .settings = settings, .pages = grow_pool(page_count, tenant.owner)});
}

void LocalPool::apply_floor(const LocalTenant& tenant) {
  const TenantSettings& settings = tenant.settings;
  const uint32_t floor_pages = mode_ == TradingMode::kOff ? settings.size_pages : settings.floor_pages;
  ledger_.set_floor(tenant.owner, std::max(floor_pages, kMinTenantPages));
}

std::vector<PageIndex> LocalPool::grow_pool(uint32_t page_count, OwnerId owner) {
  std::vector<PageIndex> pages = ledger_.grow_pool(page_count, owner);
  emit_page_ranges<effect::PopulatePages>(context_, pages);
  return pages;
}

uint32_t LocalPool::release_pages(TenantId donor, uint32_t page_count, PageDestination destination) {
  const auto entry = tenants_.find(donor);
  if (entry == tenants_.end()) {
    return 0;
  }
  LocalTenant& tenant = entry->second;
  page_count = std::min(page_count, get_spare_page_count(tenant));
  if (page_count > 0) {
    // A tenant's pages are vacated before those of a reload.
    const auto position =
        destination.tenant == kNoTenant
            ? tenant.releases.end()
            : std::ranges::find(tenant.releases, PageDestination{}, &LocalTenant::Release::destination);
    tenant.releases.insert(position, {.page_count = page_count, .destination = destination});
    tenant.releasing_pages += page_count;
    publish_target(donor, tenant);
  }
  return page_count;
}

void LocalPool::publish_target(TenantId id, LocalTenant& tenant) {
  tenant.withheld_pages = count_withheld_pages(tenant);
  context_.emit_effect(effect::SetTargetPageCount{
      .tenant = id,
      .page_count = ledger_.get_page_count(tenant.owner) + tenant.withheld_pages - tenant.releasing_pages});
}

uint32_t LocalPool::count_withheld_pages(const LocalTenant& tenant) const {
  const uint32_t empty_pages =
      subtract_saturating(ledger_.get_page_count(tenant.owner), get_replica_floor(tenant));
  return std::min(tenant.replica_pages, subtract_saturating(tenant.releasing_pages, empty_pages));
}

void LocalPool::publish_replica_state(TenantId id, LocalTenant& tenant) {
  if (count_withheld_pages(tenant) != tenant.withheld_pages) publish_target(id, tenant);
  const bool is_enabled = tenant.has_expected_pages || tenant.replica_pages > 0;
  if (std::exchange(tenant.awaits_lent_pages, is_enabled) != is_enabled) {
    context_.emit_effect(effect::SetAwaitsLentPages{.tenant = id, .is_enabled = is_enabled});
  }
}

void LocalPool::set_replica_floor(TenantId tenant, uint32_t page_count) {
  if (const auto entry = tenants_.find(tenant); entry != tenants_.end()) {
    entry->second.replica_floor = page_count;
    publish_replica_state(tenant, entry->second);
  }
}

void LocalPool::set_replica_page_count(TenantId tenant, uint32_t page_count) {
  tenants_.at(tenant).replica_pages = page_count;
  publish_replica_state(tenant, tenants_.at(tenant));
}

void LocalPool::restore_replica_pages(std::span<const PageIndex>& pages, uint32_t page_count,
                                      TenantId tenant) {
  const uint32_t replica_pages = tenants_.at(tenant).replica_pages;
  page_count = std::min<size_t>({page_count, replica_pages, pages.size()});
  assign_pages(pages, page_count, tenant);
  set_replica_page_count(tenant, replica_pages - page_count);
}

uint32_t LocalPool::add_notice(TenantId donor, uint32_t page_count, PageDestination destination,
                               Duration notice) {
  const auto entry = tenants_.find(donor);
  if (entry == tenants_.end() || notice <= Duration::zero()) {
    return release_pages(donor, page_count, destination);
  }
  LocalTenant& tenant = entry->second;
  page_count = std::min(page_count, get_spare_page_count(tenant));
  if (page_count > 0) {
    const TimePoint release_time = context_.now + notice;
    tenant.notices.insert(
        std::ranges::upper_bound(tenant.notices, release_time, {}, &LocalTenant::Notice::release_time),
        {.page_count = page_count, .destination = destination, .release_time = release_time});
    tenant.pending_recall_pages += page_count;
    context_.is_plan_due = true;
  }
  return page_count;
}

uint32_t LocalPool::release_pending_recall_pages(TenantId donor, uint32_t page_count, TenantId receiver) {
  const auto entry = tenants_.find(donor);
  if (entry == tenants_.end()) {
    return 0;
  }
  LocalTenant& tenant = entry->second;
  page_count = std::min(page_count, tenant.pending_recall_pages);
  for (uint32_t remaining_pages = page_count; remaining_pages > 0;) {
    LocalTenant::Notice& notice = tenant.notices.front();
    const uint32_t count = std::min(remaining_pages, notice.page_count);
    remaining_pages -= count;
    notice.page_count -= count;
    tenant.pending_recall_pages -= count;
    release_pages(
        donor, count,
        notice.destination == PageDestination{} ? PageDestination{.tenant = receiver} : notice.destination);
    if (notice.page_count == 0) {
      tenant.notices.pop_front();
    }
  }
  return page_count;
}

void LocalPool::expedite_releases(TenantId receiver, uint32_t page_count) {
  for (const auto& [id, tenant] : tenants_) {
    uint32_t preceding_pages = 0;
    uint32_t expedited_pages = 0;
    for (const LocalTenant::Release& release : tenant.releases) {
      if (release.destination.tenant == receiver && page_count > 0) {
        const uint32_t count = std::min(page_count, release.page_count);
        page_count -= count;
        expedited_pages = preceding_pages + count;
      }
      preceding_pages += release.page_count;
    }
    if (expedited_pages > 0) {
      context_.emit_effect(effect::ExpediteLocalPages{.tenant = id, .page_count = expedited_pages});
    }
  }
}

void LocalPool::set_awaits_lent_pages(TenantId tenant, bool is_enabled) {
  if (const auto entry = tenants_.find(tenant); entry != tenants_.end()) {
    entry->second.has_expected_pages = is_enabled;
    publish_replica_state(tenant, entry->second);
  }
}

void LocalPool::cancel_reload_notices() {
  for (auto& [id, tenant] : tenants_) {
    std::erase_if(tenant.notices, [&](const LocalTenant::Notice& notice) {
      const bool is_canceled = notice.destination == PageDestination{};
      tenant.pending_recall_pages -= is_canceled ? notice.page_count : 0;
      return is_canceled;
    });
    const size_t canceled_count = std::erase_if(tenant.releases, [&](const LocalTenant::Release& release) {
      const bool is_canceled = release.destination == PageDestination{};
      tenant.releasing_pages -= is_canceled ? release.page_count : 0;
      return is_canceled;
    });
    if (canceled_count > 0) publish_target(id, tenant);
  }
}

void LocalPool::enforce_notices() {
  for (const auto& [id, tenant] : tenants_) {
    while (!tenant.notices.empty() && context_.now >= tenant.notices.front().release_time) {
      release_pending_recall_pages(id, tenant.notices.front().page_count, kNoTenant);
    }
  }
}

TimePoint LocalPool::get_next_deadline() const {
  TimePoint deadline = TimePoint::max();
  for (const auto& [id, tenant] : tenants_) {
    deadline = tenant.notices.empty() ? deadline : std::min(deadline, tenant.notices.front().release_time);
  }
  return deadline;
}

std::vector<PageBatch> LocalPool::accept_released_pages(TenantId donor, std::span<const PageIndex> pages) {
  const auto entry = tenants_.find(donor);
  if (entry == tenants_.end()) {
    return {};
  }
  LocalTenant& tenant = entry->second;
  std::vector<PageBatch> batches;
  while (!pages.empty()) {
    if (tenant.releases.empty()) {  // The release was canceled after the cache had vacated these.
      tenant.releases.push_back({.page_count = static_cast<uint32_t>(pages.size())});
      tenant.releasing_pages += pages.size();
    }
    LocalTenant::Release& release = tenant.releases.front();
    const std::vector<PageIndex> vacated = take_pages(pages, release.page_count);
    std::span<const PageIndex> retained = vacated;
    PageBatch batch{.pages = take_pages(retained, ledger_.get_spare_page_count(tenant.owner)),
                    .destination = release.destination};
    tenant.releasing_pages -= vacated.size();
    release.page_count -= vacated.size();
    if (release.page_count == 0) {
      tenant.releases.pop_front();
    }
    if (const auto generation = ledger_.transfer_pages(batch.pages, tenant.owner, escrow_); !generation) {
      context_.log_warning(
          fmt::format("tenant '{}' vacated pages: {}", tenant.settings.name, generation.error()));
      continue;
    }
    if (!retained.empty()) {
      context_.emit_effect(
          effect::AddLocalPages{.tenant = donor, .pages = {retained.begin(), retained.end()}});
    }
    batches.push_back(std::move(batch));
  }
  publish_replica_state(donor, tenant);
  return batches;
}

void LocalPool::on_tenant_stopped(TenantId tenant) {
  const auto entry = stopping_tenants_.extract(tenant);
  if (entry.empty()) {
    return;
  }
  const OwnerId owner = entry.mapped().owner;
  const std::vector<PageIndex> pages = ledger_.find_pages(owner);
  ledger_.set_floor(owner, 0);
  ledger_.transfer_pages(pages, owner, escrow_).value();
  ledger_.remove_owner(owner);
  distribute_pages(pages);
}

void LocalPool::distribute_pages(std::span<const PageIndex> pages, TenantId receiver) {
  // An owner may be about to evict, whereas a reload takes other pages in their place.
  if (const LocalTenant* owner = find_tenant(receiver)) {
    assign_pages(pages, subtract_saturating(owner->settings.size_pages, get_retained_page_count(*owner)),
                 receiver);
  }
  for (const auto& [id, tenant] : tenants_) {
    const uint32_t floor_pages = ledger_.get_floor(tenant.owner);
    assign_pages(pages, subtract_saturating(floor_pages, ledger_.get_page_count(tenant.owner)), id);
  }
  discard_pages(pages, get_surplus_page_count());
  if (tenants_.contains(receiver)) {
    assign_pages(pages, kUnlimitedPages, receiver);
  }
  const auto get_deficit = [&](const auto& entry) {
    return subtract_saturating(entry.second.settings.size_pages, get_retained_page_count(entry.second));
  };
  while (!pages.empty()) {
    const auto most_deficient = std::ranges::max_element(tenants_, {}, get_deficit);
    assign_pages(pages, std::max(get_deficit(*most_deficient), 1U), most_deficient->first);
  }
}

void LocalPool::assign_pages(std::span<const PageIndex>& pages, uint32_t page_count, TenantId receiver) {
  std::vector<PageIndex> given = take_pages(pages, page_count);
  if (!given.empty()) {
    ledger_.transfer_pages(given, escrow_, tenants_.at(receiver).owner).value();
    context_.emit_effect(effect::AddLocalPages{.tenant = receiver, .pages = std::move(given)});
  }
}

void LocalPool::discard_pages(std::span<const PageIndex>& pages, uint32_t page_count) {
  std::vector<PageIndex> discarded = take_pages(pages, page_count);
  if (!discarded.empty() && ledger_.shrink_pool(discarded, escrow_)) {
    emit_page_ranges<effect::DiscardPages>(context_, std::move(discarded));
  }
}

uint32_t LocalPool::get_surplus_page_count() const {
  return subtract_saturating(ledger_.get_total_page_count(), target_page_count_);
}

uint32_t LocalPool::get_required_page_count() const {
  uint32_t page_count = get_surplus_page_count();
  for (const auto& [id, tenant] : tenants_) {
    page_count += subtract_saturating(ledger_.get_floor(tenant.owner), get_retained_page_count(tenant));
  }
  return page_count;
}

uint32_t LocalPool::get_shortfall() const {
  uint32_t expected_pages = ledger_.get_page_count(escrow_);
  for (const auto& [id, tenant] : tenants_) {
    expected_pages += tenant.releasing_pages + tenant.pending_recall_pages;
  }
  for (const auto& [id, tenant] : stopping_tenants_) {
    expected_pages += ledger_.get_page_count(tenant.owner);
  }
  return subtract_saturating(get_required_page_count(), expected_pages);
}

void LocalPool::publish_settings() {
  for (auto& [id, tenant] : tenants_) {
    TenantSettings& published = tenant.published_settings;
    published.weight = tenant.settings.weight;
    published.idle_age = tenant.settings.idle_age;
    published.uses_replicas = tenant.settings.uses_replicas;
    published.max_remote_pages = tenant.settings.max_remote_pages;
    if (tenant.settings.size_pages > published.size_pages || get_surplus_page_count() == 0) {
      published.size_pages = tenant.settings.size_pages;
    }
    if (ledger_.get_page_count(tenant.owner) >= tenant.settings.floor_pages) {
      published.floor_pages = tenant.settings.floor_pages;
    }
  }
}

const LocalTenant* LocalPool::find_tenant(TenantId tenant) const {
  const auto entry = tenants_.find(tenant);
  return entry == tenants_.end() ? nullptr : &entry->second;
}

LocalTenant* LocalPool::find_tenant(std::string_view name) {
  const auto entry =
      std::ranges::find_if(tenants_, [&](const auto& tenant) { return tenant.second.settings.name == name; });
  return entry == tenants_.end() ? nullptr : &entry->second;
}

std::string LocalPool::get_tenant_name(TenantId tenant) const {
  const LocalTenant* found = find_tenant(tenant);
  return found == nullptr ? std::string() : found->settings.name;
}

uint32_t LocalPool::get_retained_page_count(const LocalTenant& tenant) const {
  return subtract_saturating(ledger_.get_page_count(tenant.owner) + tenant.replica_pages,
                             tenant.releasing_pages + tenant.pending_recall_pages);
}

uint32_t LocalPool::get_replica_floor(const LocalTenant& tenant) const {
  return std::max(tenant.replica_floor, ledger_.get_floor(tenant.owner));
}

uint32_t LocalPool::get_spare_page_count(const LocalTenant& tenant) const {
  return subtract_saturating(get_retained_page_count(tenant), ledger_.get_floor(tenant.owner));
}

}  // namespace memtide
