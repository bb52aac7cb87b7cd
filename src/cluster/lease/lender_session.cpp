#include "cluster/lease/lender_session.h"

#include <numeric>
#include <ranges>
#include <tuple>

#include "cluster/core/wire.h"
#include "cluster/lease/lease_timing.h"

namespace memtide {
namespace {

// Leaves an owner most of its shortest notice to find other pages.
constexpr Duration kOverdueDelay = std::chrono::milliseconds(100);

// The longest that `duration` on the borrower's clock can take on the lender's.
Duration add_clock_margin(Duration duration) { return duration + (duration / 5); }

std::vector<PageIndex> join_batches(const std::vector<PageBatch>& batches) {
  std::vector<PageIndex> pages;
  for (const PageBatch& batch : batches) {
    pages.insert(pages.end(), batch.pages.begin(), batch.pages.end());
  }
  return pages;
}

std::vector<LeasedPage> list_newest_pages(const LenderSession::PageSet& pages, size_t page_count) {
  std::vector<LeasedPage> newest;
  for (auto entry = pages.rbegin(); entry != pages.rend() && newest.size() < page_count; ++entry) {
    newest.push_back({.page = entry->second, .generation = entry->first});
  }
  return newest;
}

// Those of `pages` that `extents` lists, each once.
std::vector<LeasedPage> find_listed_pages(const wire::Extents& extents, const LenderSession::PageSet& pages) {
  absl::btree_set<PageIndex> found;
  std::vector<LeasedPage> listed = decode_extents(extents);
  std::erase_if(listed, [&](const LeasedPage& page) {
    return !pages.contains({page.generation, page.page}) || !found.insert(page.page).second;
  });
  return listed;
}

// The pages that the borrower has reported as empty, then those that it has reported as its coldest, and then
// the newest, which are the most likely to be empty too.
std::vector<LeasedPage> select_recalled_pages(const LenderSession::Lease& lease, uint32_t page_count,
                                              TimePoint now) {
  std::vector<LeasedPage> pages;
  absl::btree_set<PageIndex> selected;
  const auto select_pages = [&](const auto& candidates) {
    for (const LeasedPage& page : candidates) {
      if (pages.size() == page_count) return;
      if (lease.pages.contains({page.generation, page.page}) && selected.insert(page.page).second)
        pages.push_back(page);
    }
  };
  std::vector<LeasedPage> empty_pages = decode_extents(lease.empty_pages);
  std::ranges::reverse(empty_pages);  // The borrower fills them in index order.
  select_pages(empty_pages);
  if (now < lease.cold_page_expiry) select_pages(decode_extents(lease.cold_pages));
  for (auto entry = lease.pages.rbegin(); entry != lease.pages.rend() && pages.size() < page_count; ++entry) {
    if (!selected.contains(entry->second)) {
      pages.push_back({.page = entry->second, .generation = entry->first});
    }
  }
  return pages;
}

}  // namespace

uint32_t LenderSession::Lease::get_pending_recall_page_count() const {
  return std::accumulate(notices.begin(), notices.end(), 0U,
                         [](uint32_t sum, const Notice& notice) { return sum + notice.page_count; });
}

TimePoint LenderSession::Lease::get_notice_expiry() const {
  return notices.empty() ? TimePoint::max() : std::ranges::min(notices, {}, &Notice::expiry).expiry;
}

LenderSession::LenderSession(TrackerContext& context, LocalPool& pool, SessionChanges& session_changes,
                             const wire::Control& message)
    : context_(context),
      pool_(pool),
      session_changes_(session_changes),
      borrower_(message.borrower()),
      id_(message.session()),
      borrower_address_(message.sender_address()),
      borrower_name_(message.sender_name()) {}

bool LenderSession::is_new_heartbeat(const wire::Heartbeat& heartbeat) const {
  return heartbeat.sequence() > heartbeat_sequence_ && heartbeat.applied_sequence() <= last_sequence_ &&
         heartbeat.applied_sequence() >= last_sequence_ - changes_.size();
}

void LenderSession::renew_term(const wire::Heartbeat& heartbeat) {
  // The borrower's term starts when it sends. The interval on its clock since its previous heartbeat bounds
  // that time, so a heartbeat that was delayed in the network does not prolong a dead borrower's lease.
  const uint64_t interval = static_cast<uint64_t>(heartbeat.send_time()) - heartbeat_send_time_;
  Duration term = context_.lease_term;
  Duration validity = get_lease_validity(context_.lease_term);
  if (const std::chrono::milliseconds borrower_term(heartbeat.term_ms());
      heartbeat.term_ms() > 0 && borrower_term < term) {
    term = borrower_term;
    validity = get_lease_validity(term);
  }
  const bool is_bounded = heartbeat_sequence_ > 0 && std::cmp_less(interval, validity.count());
  term_start_ =
      is_bounded ? std::min(context_.now, term_start_ + add_clock_margin(Duration(interval))) : context_.now;
  lease_expiry_ =
      term_start_ + (heartbeat.applied_sequence() > 0 ? validity : get_unconfirmed_validity(term));
  session_expiry_ = term_start_ + add_clock_margin(validity);
  heartbeat_sequence_ = heartbeat.sequence();
  heartbeat_send_time_ = heartbeat.send_time();
}

std::vector<PageBatch> LenderSession::apply_heartbeat(const wire::Heartbeat& heartbeat) {
  renew_term(heartbeat);
  is_silent_ = false;
  is_overdue_ = false;
  schedule_renewal();
  acknowledge_changes(heartbeat.applied_sequence());
  if (heartbeat.needs_retransmission()) {
    sent_sequence_ = heartbeat.applied_sequence();
  }
  for (const wire::Bid& bid : heartbeat.bids()) {
    if (const auto lease = leases_.find(bid.tenant()); lease != leases_.end()) {
      lease->second.bid = bid.bid();
    }
  }
  record_page_hints(heartbeat);
  authorizations_.assign(heartbeat.authorizations().begin(), heartbeat.authorizations().end());
  std::vector<PageBatch> batches;
  for (const wire::Extents& extents : heartbeat.returns()) {
    accept_returns(extents.tenant(), decode_extents(extents), batches);
  }
  if (heartbeat.has_inventory()) {
    reconcile_inventory(heartbeat, batches);
  }
  needs_inventory_ = !heartbeat.has_inventory() && heartbeat.digest() != get_acknowledged_digest();
  std::erase_if(leases_, [&](const auto& entry) {
    const bool is_empty = entry.second.pages.empty() && entry.second.replica_pages.empty();
    if (is_empty) {
      pool_.get_ledger().remove_owner(entry.second.owner);
    }
    return is_empty;
  });
  return batches;
}

void LenderSession::record_page_hints(const wire::Heartbeat& heartbeat) {
  for (auto& [tenant, lease] : leases_) {
    lease.empty_pages.Clear();
  }
  for (const wire::Extents& extents : heartbeat.empty_pages()) {
    // A borrower that is still getting pages is about to fill the listed ones.
    const auto lease = leases_.find(extents.tenant());
    if (lease != leases_.end() && !lease->second.pages.empty() &&
        lease->second.pages.rbegin()->first <= acknowledged_generation_) {
      lease->second.empty_pages = extents;
    }
  }
  for (const wire::Extents& extents : heartbeat.cold_pages()) {
    if (const auto lease = leases_.find(extents.tenant()); lease != leases_.end()) {
      lease->second.cold_pages = extents;
      lease->second.cold_page_expiry = context_.now + context_.lease_term;
    }
  }
}

void LenderSession::acknowledge_changes(uint64_t sequence) {
  while (last_sequence_ - changes_.size() < sequence) {
    pool_.get_ledger().set_quarantined(changes_.front().quarantined_pages, false);
    acknowledged_generation_ = std::max(acknowledged_generation_, changes_.front().granted_generation);
    changes_.pop_front();
  }
  sent_sequence_ = std::max(sent_sequence_, sequence);
}

uint64_t LenderSession::get_acknowledged_digest() const {
  return std::accumulate(changes_.begin(), changes_.end(), digest_,
                         [](uint64_t digest, const auto& change) { return digest - change.digest_delta; });
}

void LenderSession::accept_returns(TenantId tenant, std::vector<LeasedPage> pages,
                                   std::vector<PageBatch>& batches) {
  const auto entry = leases_.find(tenant);
  if (entry == leases_.end()) {
    return;
  }
  Lease& lease = entry->second;
  // A page that was recalled meanwhile, or whose grant the borrower cannot have seen, is not returned.
  std::vector<LeasedPage> replica_pages;
  std::erase_if(pages, [&](const LeasedPage& page) {
    if (page.generation > acknowledged_generation_) return true;
    if (lease.replica_pages.erase({page.generation, page.page}) > 0) replica_pages.push_back(page);
    return lease.pages.erase({page.generation, page.page}) == 0;
  });
  batches.push_back(
      {.pages = fence_pages(tenant, lease, lease.replica_pages, replica_pages), .held_replicas = true});
  if (pages.empty()) {
    return;
  }
  for (Notice& notice : lease.notices) {
    extend_notice(notice);
    if (notice.destination == PageDestination{}) notice.deadline = notice.expiry;
  }
  std::ranges::stable_sort(lease.notices, {}, &Notice::deadline);
  std::ranges::move(remove_pages(tenant, lease, pages), std::back_inserter(batches));
}

void LenderSession::reconcile_inventory(const wire::Heartbeat& heartbeat, std::vector<PageBatch>& batches) {
  ++context_.counters.reconciliations;
  absl::btree_set<std::tuple<TenantId, LeaseGeneration, PageIndex>> confirmed;
  for (const wire::Extents& extents : heartbeat.inventory()) {
    const auto lease = leases_.find(extents.tenant());
    std::vector<LeasedPage> unknown;
    for (const LeasedPage& page : decode_extents(extents)) {
      if (lease != leases_.end() && (lease->second.pages.contains({page.generation, page.page}) ||
                                     lease->second.replica_pages.contains({page.generation, page.page}))) {
        confirmed.emplace(extents.tenant(), page.generation, page.page);
      } else {
        unknown.push_back(page);
      }
    }
    if (!unknown.empty()) {
      *append_change().change.mutable_recall() = encode_extents(extents.tenant(), std::move(unknown));
    }
  }
  for (const auto& [tenant, lease] : leases_) {
    std::vector<LeasedPage> missing;
    for (const PageSet* pages : {&lease.pages, &lease.replica_pages}) {
      for (const auto& [generation, page] : *pages) {
        if (!confirmed.contains({tenant, generation, page})) {
          missing.push_back({.page = page, .generation = generation});
        }
      }
    }
    accept_returns(tenant, std::move(missing), batches);
  }
}

std::vector<PageIndex> LenderSession::fence_pages(TenantId tenant, const Lease& lease, PageSet& source,
                                                  std::span<const LeasedPage> pages) {
  if (pages.empty()) {
    return {};
  }
  std::vector<PageIndex> indexes;
  indexes.reserve(pages.size());
  for (const LeasedPage& page : pages) {
    source.erase({page.generation, page.page});
    digest_ -= hash_leased_page(tenant, page);
    indexes.push_back(page.page);
  }
  pool_.get_ledger().transfer_pages(indexes, lease.owner, pool_.get_escrow()).value();
  context_.emit_effect(effect::FencePages{.pages = indexes});
  return indexes;
}

std::vector<PageBatch> LenderSession::remove_pages(TenantId tenant, Lease& lease,
                                                   const std::vector<LeasedPage>& pages) {
  std::vector<PageIndex> indexes = fence_pages(tenant, lease, lease.pages, pages);
  std::vector<PageBatch> batches;
  while (!indexes.empty() && !lease.notices.empty()) {
    Notice& notice = lease.notices.front();
    const uint32_t page_count = std::min<size_t>(notice.page_count, indexes.size());
    batches.push_back(
        {.pages = {indexes.end() - page_count, indexes.end()}, .destination = notice.destination});
    indexes.resize(indexes.size() - page_count);
    notice.page_count -= page_count;
    if (notice.page_count == 0) {
      lease.notices.erase(lease.notices.begin());
    }
  }
  batches.push_back({.pages = std::move(indexes)});
  return batches;
}

bool LenderSession::can_grant(TenantId tenant, uint32_t page_count) const {
  const auto lease = leases_.find(tenant);
  return (lease == leases_.end() || lease->second.notices.empty()) &&
         get_page_count() + get_replica_page_count() + page_count <= kMaxSessionPages;
}

void LenderSession::renew_bid(Lease& lease, const wire::Request& request) const {
  lease.bid = request.bid();
  lease.empty_pages.Clear();
  lease.cold_pages.Clear();
  lease.last_grant_time = context_.now;
}

LenderSession::Lease& LenderSession::open_lease(const wire::Request& request) {
  Lease& lease = leases_[request.tenant()];
  if (lease.owner == kNoOwner) {
    lease.owner = pool_.get_ledger().add_remote_owner();
    lease.tenant_name = request.tenant_name();
  }
  return lease;
}

void LenderSession::grant_pages(const wire::Request& request, std::vector<PageIndex> pages) {
  Lease& lease = open_lease(request);
  const bool is_for_replicas = request.is_for_replicas();
  if (!is_for_replicas) {
    renew_bid(lease, request);
    context_.counters.granted_pages += pages.size();
  }
  const LeaseGeneration generation =
      pool_.get_ledger().transfer_pages(pages, pool_.get_escrow(), lease.owner).value();
  PendingChange& pending = append_change();
  std::vector<LeasedPage> leased;
  for (const PageIndex page : pages) {
    (is_for_replicas ? lease.replica_pages : lease.pages).emplace(generation, page);
    leased.push_back({.page = page, .generation = generation});
    pending.digest_delta += hash_leased_page(request.tenant(), leased.back());
  }
  digest_ += pending.digest_delta;
  pending.granted_generation = generation;
  wire::Grant& grant =
      is_for_replicas ? *pending.change.mutable_replica_grant() : *pending.change.mutable_grant();
  grant.set_request_id(request.id());
  *grant.mutable_pages() = encode_extents(request.tenant(), std::move(leased));
  context_.emit_effect(
      effect::ExposePages{.borrower = borrower_, .generation = generation, .pages = std::move(pages)});
}

std::vector<LeasedPage> LenderSession::find_promotable_pages(const wire::Request& request) const {
  const auto lease = leases_.find(request.tenant());
  if (lease == leases_.end()) return {};
  return find_listed_pages(request.promoted_pages(), lease->second.replica_pages);
}

void LenderSession::promote_pages(const wire::Request& request, std::vector<LeasedPage> pages) {
  if (pages.empty()) return;
  Lease& lease = leases_.at(request.tenant());
  renew_bid(lease, request);
  for (const LeasedPage& page : pages) {
    lease.replica_pages.erase({page.generation, page.page});
    lease.pages.emplace(page.generation, page.page);
  }
  context_.counters.granted_pages += pages.size();
  context_.counters.promoted_pages += pages.size();
  wire::Grant& promotion = *append_change().change.mutable_promotion();
  promotion.set_request_id(request.id());
  *promotion.mutable_pages() = encode_extents(request.tenant(), std::move(pages));
}

std::vector<LeasedPage> LenderSession::find_claimed_pages(const wire::TransferClaim& claim) const {
  const auto lease = leases_.find(claim.pages().tenant());
  if (lease == leases_.end()) return {};
  std::vector<LeasedPage> pages = find_listed_pages(claim.pages(), lease->second.pages);
  std::ranges::copy(find_listed_pages(claim.pages(), lease->second.replica_pages), std::back_inserter(pages));
  return pages;
}

bool LenderSession::is_authorized(const wire::TransferClaim& claim, Incarnation destination) const {
  return std::ranges::any_of(authorizations_, [&](const wire::TransferAuthorization& authorization) {
    return authorization.tenant() == claim.pages().tenant() && authorization.destination() == destination &&
           authorization.token() == claim.token();
  });
}

// The token proves that the borrower has stopped using the pages, so they need no quarantine.
LenderSession::Lease LenderSession::detach_pages(TenantId tenant, std::vector<LeasedPage> pages) {
  Lease& lease = leases_.at(tenant);
  Lease detached{.last_grant_time = lease.last_grant_time, .bid = lease.bid};
  PendingChange& pending = append_change();
  std::vector<PageIndex> indexes;
  for (const LeasedPage& page : pages) {
    const std::pair key(page.generation, page.page);
    const bool is_replica = lease.replica_pages.contains(key);
    (is_replica ? lease.replica_pages : lease.pages).erase(key);
    (is_replica ? detached.replica_pages : detached.pages).insert(key);
    pending.digest_delta -= hash_leased_page(tenant, page);
    indexes.push_back(page.page);
  }
  digest_ += pending.digest_delta;
  *pending.change.mutable_recall() = encode_extents(tenant, std::move(pages));
  pool_.get_ledger().transfer_pages(indexes, lease.owner, pool_.get_escrow()).value();
  // The borrower is about to return its other pages, so those serve the earliest notices.
  uint32_t remaining_pages = lease.pages.size();
  for (Notice& notice : lease.notices) {
    Notice moved = notice;
    notice.page_count = std::min(notice.page_count, remaining_pages);
    remaining_pages -= notice.page_count;
    moved.page_count -= notice.page_count;
    if (moved.page_count > 0) detached.notices.push_back(moved);
  }
  std::erase_if(lease.notices, [](const Notice& notice) { return notice.page_count == 0; });
  return detached;
}

void LenderSession::attach_pages(const wire::TransferClaim& claim, const Lease& detached) {
  PendingChange& pending = append_change();
  wire::TransferLease& transfer = *pending.change.mutable_transfer();
  transfer.set_token(claim.token());
  const TenantId tenant = claim.request().tenant();
  transfer.mutable_pages()->set_tenant(tenant);
  std::vector<PageIndex> indexes;
  for (const PageSet* pages : {&detached.pages, &detached.replica_pages})
    std::ranges::copy(std::views::values(*pages), std::back_inserter(indexes));
  if (indexes.empty()) return;
  Lease& lease = open_lease(claim.request());
  lease.bid = detached.bid;
  lease.last_grant_time = detached.last_grant_time;
  const LeaseGeneration generation =
      pool_.get_ledger().transfer_pages(indexes, pool_.get_escrow(), lease.owner).value();
  const auto add_pages = [&](const PageSet& source, PageSet& target) {
    std::vector<LeasedPage> leased;
    for (const PageIndex page : std::views::values(source)) {
      target.emplace(generation, page);
      leased.push_back({.page = page, .generation = generation});
      pending.digest_delta += hash_leased_page(tenant, leased.back());
    }
    return encode_extents(tenant, std::move(leased));
  };
  *transfer.mutable_pages() = add_pages(detached.pages, lease.pages);
  *transfer.mutable_replica_pages() = add_pages(detached.replica_pages, lease.replica_pages);
  digest_ += pending.digest_delta;
  pending.granted_generation = generation;
  context_.counters.moved_pages += indexes.size();
  context_.emit_effect(
      effect::TransferPages{.borrower = borrower_, .generation = generation, .pages = std::move(indexes)});
  for (Notice notice : detached.notices) {
    // The former borrower has returned no page since the commit.
    extend_notice(notice);
    add_notice(tenant, notice);
  }
}

void LenderSession::finish_request(uint64_t request_id, std::string quote) {
  wire::Outcome& outcome = *append_change().change.mutable_outcome();
  outcome.set_request_id(request_id);
  outcome.set_quote(std::move(quote));
}

std::vector<PageIndex> LenderSession::recall_pages(TenantId tenant, uint32_t page_count) {
  const auto entry = leases_.find(tenant);
  if (entry == leases_.end()) {
    return {};
  }
  std::vector<PageIndex> indexes = join_batches(quarantine_pages(tenant, entry->second, page_count));
  context_.counters.recalled_pages += indexes.size();
  return indexes;
}

std::vector<PageBatch> LenderSession::revoke_replica_pages(uint32_t page_count) {
  std::vector<PageBatch> batches;
  for (auto& [tenant, lease] : leases_) {
    std::vector<LeasedPage> pages = list_newest_pages(lease.replica_pages, page_count);
    page_count -= pages.size();
    batches.push_back({.pages = fence_pages(tenant, lease, lease.replica_pages, pages),
                       .held_replicas = true,
                       .holder_expiry = lease_expiry_});
    announce_recall(tenant, std::move(pages));
  }
  return batches;
}

std::vector<PageBatch> LenderSession::expire_leases() {
  std::vector<PageBatch> batches = revoke_replica_pages(kUnlimitedPages);
  for (auto& [tenant, lease] : leases_) {
    std::ranges::move(quarantine_pages(tenant, lease, kUnlimitedPages), std::back_inserter(batches));
  }
  return batches;
}

std::vector<PageBatch> LenderSession::quarantine_pages(TenantId tenant, Lease& lease, uint32_t page_count) {
  std::vector<LeasedPage> pages = select_recalled_pages(lease, page_count, context_.now);
  std::vector<PageBatch> batches = remove_pages(tenant, lease, pages);
  announce_recall(tenant, std::move(pages));
  return batches;
}

void LenderSession::announce_recall(TenantId tenant, std::vector<LeasedPage> pages) {
  if (pages.empty()) return;
  PendingChange& pending = append_change();
  for (const LeasedPage& page : pages) {
    pending.digest_delta -= hash_leased_page(tenant, page);
    pending.quarantined_pages.push_back(page.page);
  }
  pool_.get_ledger().set_quarantined(pending.quarantined_pages, true);
  *pending.change.mutable_recall() = encode_extents(tenant, std::move(pages));
}

uint32_t LenderSession::add_notice(TenantId tenant, Notice notice) {
  const auto entry = leases_.find(tenant);
  if (entry == leases_.end()) {
    return 0;
  }
  Lease& lease = entry->second;
  // A shorter notice replaces a drain's, a reload's or a conditional one.
  for (Notice& later : lease.notices) {
    if (later.deadline > notice.deadline &&
        (later.destination == PageDestination{} || later.is_conditional)) {
      later.page_count -= std::min(later.page_count,
                                   subtract_saturating(notice.page_count, lease.get_unrecalled_page_count()));
    }
  }
  std::erase_if(lease.notices, [](const Notice& other) { return other.page_count == 0; });
  notice.page_count = std::min(notice.page_count, lease.get_unrecalled_page_count());
  if (notice.page_count == 0) {
    return 0;
  }
  const auto position = std::ranges::upper_bound(lease.notices, notice.deadline, {}, &Notice::deadline);
  notice.sequence = last_sequence_ + 1;
  notice.start_time = context_.now;
  lease.notices.insert(position, notice);
  announce_notices(tenant, lease);
  return notice.page_count;
}

void LenderSession::cancel_notices(PageDestination destination) {
  const auto is_canceled = [&](const Notice& notice) { return notice.destination == destination; };
  for (auto& [tenant, lease] : leases_) {
    if (std::erase_if(lease.notices, is_canceled) > 0) {
      announce_notices(tenant, lease);
    }
  }
}

uint32_t LenderSession::cancel_overdue_notices(TenantId receiver) {
  if (!is_overdue_) {
    return 0;
  }
  const auto is_canceled = [&](const Notice& notice) {
    return notice.is_for_owner() && notice.destination.tenant == receiver;
  };
  uint32_t page_count = 0;
  for (auto& [tenant, lease] : leases_) {
    const uint32_t pending_recall_pages = lease.get_pending_recall_page_count();
    if (std::erase_if(lease.notices, is_canceled) > 0) {
      page_count += pending_recall_pages - lease.get_pending_recall_page_count();
      is_silent_ = true;
      announce_notices(tenant, lease);
    }
  }
  return page_count;
}

void LenderSession::extend_notice(Notice& notice) const {
  notice.expiry = std::max(notice.expiry, context_.now + notice.progress_timeout);
}

bool LenderSession::is_acknowledged(const Notice& notice) const {
  return notice.sequence <= last_sequence_ - changes_.size();
}

TimePoint LenderSession::get_overdue_time() const {
  TimePoint time = TimePoint::max();
  for (const auto& [tenant, lease] : leases_) {
    for (const Notice& notice : lease.notices) {
      if (notice.is_for_owner()) {
        time = std::min(time, is_acknowledged(notice) ? notice.expiry - kOverdueDelay
                                                      : notice.start_time + kOverdueDelay);
      }
    }
  }
  return time;
}

void LenderSession::announce_notices(TenantId tenant, const Lease& lease) {
  wire::Notice& message = *append_change().change.mutable_notice();
  message.set_tenant(tenant);
  message.set_needs_acknowledgement(std::ranges::any_of(lease.notices, &Notice::is_for_owner));
  uint32_t keep_pages = lease.pages.size();
  wire::Notice::Step* step = nullptr;
  for (const Notice& notice : lease.notices) {
    // Notices beyond the limit share the last step, and so its earlier deadline.
    if (static_cast<size_t>(message.steps_size()) < kMaxNoticeSteps || step == nullptr) {
      step = message.add_steps();
      step->set_remaining_ms(to_wire_milliseconds(notice.deadline - context_.now));
    }
    keep_pages -= notice.page_count;
    step->set_keep_pages(keep_pages);
  }
}

std::vector<PageBatch> LenderSession::enforce_notices() {
  std::vector<PageBatch> batches;
  // Only the borrower knows which pages are empty.
  const auto is_unanswered = [&](const Notice& notice) {
    return notice.is_optional && notice.expiry <= context_.now && !is_acknowledged(notice);
  };
  const auto is_declined = [&](const Notice& notice) {
    return notice.is_conditional && notice.expiry <= context_.now;
  };
  if (!is_overdue_ && context_.now >= get_overdue_time()) {
    is_overdue_ = true;
    context_.is_plan_due = true;
  }
  for (auto& [tenant, lease] : leases_) {
    const bool has_unanswered_notice = std::erase_if(lease.notices, is_unanswered) > 0;
    is_silent_ |= has_unanswered_notice;
    if (std::erase_if(lease.notices, is_declined) > 0 || has_unanswered_notice) {
      context_.is_plan_due = true;
      announce_notices(tenant, lease);
    }
    while (lease.get_notice_expiry() <= context_.now) {
      // Removed pages count towards the first notice, which may last longer than this one.
      const auto expired = std::ranges::min_element(lease.notices, {}, &Notice::expiry);
      std::rotate(lease.notices.begin(), expired, std::next(expired));
      const Notice notice = lease.notices.front();
      batches.push_back(
          {.pages = recall_pages(tenant, notice.page_count), .destination = notice.destination});
    }
  }
  return batches;
}

std::vector<PageBatch> LenderSession::end_session() {
  acknowledge_changes(last_sequence_);
  std::vector<PageBatch> batches;
  for (auto& [tenant, lease] : leases_) {
    std::ranges::move(
        remove_pages(tenant, lease, select_recalled_pages(lease, kUnlimitedPages, context_.now)),
        std::back_inserter(batches));
    batches.push_back({.pages = fence_pages(tenant, lease, lease.replica_pages,
                                            list_newest_pages(lease.replica_pages, kUnlimitedPages)),
                       .held_replicas = true});
    pool_.get_ledger().remove_owner(lease.owner);
  }
  leases_.clear();
  return batches;
}

void LenderSession::schedule_renewal() {
  session_changes_.changed_leases.insert(borrower_);
  if (!std::exchange(is_renewal_due_, true)) {
    session_changes_.due_renewals.push_back(borrower_);
  }
}

LenderSession::PendingChange& LenderSession::append_change() {
  ++last_sequence_;
  schedule_renewal();
  return changes_.emplace_back();
}

wire::Control LenderSession::make_message() const {
  wire::Control message;
  message.set_lender(context_.node.incarnation);
  message.set_borrower(borrower_);
  message.set_session(id_);
  return message;
}

void LenderSession::flush_renewal(uint32_t borrower_count) {
  if (!std::exchange(is_renewal_due_, false)) {
    return;
  }
  wire::Control message = make_message();
  wire::Renewal& renewal = *message.mutable_renewal();
  renewal.set_heartbeat_send_time(heartbeat_send_time_);
  renewal.set_term_ms(to_wire_milliseconds(context_.lease_term));
  renewal.set_validity_ms(to_wire_milliseconds(get_lease_validity(context_.lease_term)));
  renewal.set_slot_offset_us(context_.now.time_since_epoch() % kHeartbeatSlot / std::chrono::microseconds(1));
  renewal.set_borrower_count(borrower_count);
  renewal.set_last_sequence(last_sequence_);
  for (size_t index = changes_.size() - (last_sequence_ - sent_sequence_); index < changes_.size(); ++index) {
    *renewal.add_changes() = changes_[index].change;
  }
  sent_sequence_ = last_sequence_;
  renewal.set_needs_inventory(std::exchange(needs_inventory_, false));
  const bool can_borrow = connection_count_ != 0U && borrower_ != context_.node.incarnation;
  *renewal.mutable_supply() = encode_supply(can_borrow ? context_.supply : Supply{});
  context_.send_control(borrower_address_, message);
}

void LenderSession::send_upgrade_notice() const {
  wire::Control message = make_message();
  message.mutable_upgrade_notice();
  context_.send_control(borrower_address_, message);
}

void LenderSession::send_close() {
  wire::Control message = make_message();
  message.mutable_lender_close();
  context_.send_control(borrower_address_, message);
}

uint32_t LenderSession::get_page_count() const {
  return std::accumulate(leases_.begin(), leases_.end(), 0U,
                         [](uint32_t sum, const auto& entry) { return sum + entry.second.pages.size(); });
}

uint32_t LenderSession::get_replica_page_count() const {
  return std::accumulate(leases_.begin(), leases_.end(), 0U, [](uint32_t sum, const auto& entry) {
    return sum + entry.second.replica_pages.size();
  });
}

uint32_t LenderSession::get_quarantined_page_count() const {
  return std::accumulate(changes_.begin(), changes_.end(), 0U, [](uint32_t sum, const PendingChange& change) {
    return sum + change.quarantined_pages.size();
  });
}

bool LenderSession::has_notices() const {
  return std::ranges::any_of(leases_, [](const auto& entry) { return !entry.second.notices.empty(); });
}

TimePoint LenderSession::get_next_deadline() const {
  TimePoint deadline = get_page_count() + get_replica_page_count() > 0 ? lease_expiry_ : session_expiry_;
  for (const auto& [tenant, lease] : leases_) {
    deadline = std::min(deadline, lease.get_notice_expiry());
  }
  return is_overdue_ ? deadline : std::min(deadline, get_overdue_time());
}

}  // namespace memtide
