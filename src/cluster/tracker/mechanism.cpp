#include "cluster/tracker/mechanism.h"

#include "base/hash.h"

namespace memtide {
namespace {

// By tenant, the pages whose notice outlasts the timeout of an unanswered request and one more attempt.
std::map<TenantId, uint32_t> count_long_notice_pages(const Borrowing& borrowing, TimePoint now) {
  constexpr Duration kMinRemainingNotice = std::chrono::seconds(5);
  std::map<TenantId, uint32_t> page_counts;
  for (const auto& [lender, session] : borrowing.get_sessions()) {
    for (const auto& [tenant, holding] : session.get_holdings()) {
      if (!holding.notice_steps.empty() && holding.get_next_deadline() > now + kMinRemainingNotice)
        page_counts[tenant] += holding.get_due_page_count();
    }
  }
  return page_counts;
}

// A server is its own lender only for the pages that a tenant held there before it moved.
bool can_borrow_from(const NodeIdentity* lender, const NodeIdentity& self) {
  return lender != nullptr && lender->incarnation != self.incarnation && can_trade(*lender, self);
}

void append_lent_leases(Incarnation borrower, const LenderSession& session, std::vector<LentLease>& leases) {
  for (const auto& [tenant, lease] : session.get_leases()) {
    if (!lease.pages.empty()) {
      leases.push_back({.id = {.borrower = borrower, .tenant = tenant},
                        .page_count = lease.get_unrecalled_page_count(),
                        .pending_recall_pages = lease.get_pending_recall_page_count(),
                        .last_grant_time = lease.last_grant_time,
                        .bid = lease.bid,
                        .is_silent = session.is_silent()});
    }
  }
}

}  // namespace

Mechanism::Mechanism(const TrackerOptions& options, std::unique_ptr<MarketPolicy> market_policy,
                     TimePoint now)
    : context{.node = options.node,
              .lease_term = options.lease_term,
              .worker_count = options.worker_count,
              .max_borrower_connections = options.max_borrower_connections,
              .now = now,
              .random = std::mt19937_64(options.random_seed)},
      policy(std::move(market_policy)),
      pool(context, options.max_page_count),
      lending(context, pool, [this](const PageRequest& request) { return answer_request(request); }),
      borrowing(
          context, pool,
          {.get_bid =
               [this](TenantId tenant, Incarnation lender) {
                 std::string bid = policy->get_bid(tenant, lender, *this);
                 return bid.size() <= kMaxBidBytes ? bid : std::string();
               },
           .report_outcome =
               [this](const RequestOutcome& outcome) { policy->on_request_outcome(outcome, context.now); }}),
      gossip(context) {}

void Mechanism::publish_lease_changes() {
  std::vector<LentLease> leases;
  for (const Incarnation borrower : lending.take_changed_borrowers()) {
    leases.clear();
    if (const auto session = lending.get_sessions().find(borrower); session != lending.get_sessions().end()) {
      append_lent_leases(borrower, session->second, leases);
    }
    policy->on_leases_changed(borrower, leases);
  }
}

RequestAnswer Mechanism::answer_request(const PageRequest& request) {
  // A delayed request of a dead server would leave its pages unused for a whole term. A borrower that
  // renews a lease is alive, whatever gossip says.
  const Incarnation borrower = request.lease.borrower;
  const LenderSession& session = lending.get_sessions().at(borrower);
  if (session.get_page_count() + session.get_replica_page_count() == 0 &&
      gossip.get_members().has_departed(session.get_borrower_address(), borrower)) {
    return {};
  }
  is_supply_stale = true;
  publish_lease_changes();
  return policy->answer_request(request, *this);
}

// A holder starts to vacate its pages after as little as half of its notice. Until then, the server with its
// replacements may be in a tolerated outage.
Duration Mechanism::choose_reload_notice(uint32_t page_count) const {
  // A tenant below its floor would meanwhile recall further pages, in addition to those under notice.
  if (pool.get_required_page_count() > pool.get_surplus_page_count()) {
    return context.get_reload_notice();
  }
  uint64_t idle_pages = 0;
  for (const Offer& offer : gossip.get_offer_cache().get_offers()) {
    idle_pages += offer.supply.idle_pages;
  }
  if (2 * idle_pages < page_count) {
    return context.get_reload_notice();
  }
  // It counts from the reload, so that a notice in a later step does not delay the reload further.
  return std::max<Duration>(context.get_reload_notice(),
                            context.reload_time + context.get_max_reload_notice() - context.now);
}

void Mechanism::reclaim_required_pages() {
  if (const uint32_t lent_pages =
          pool.get_mode() == TradingMode::kFleet ? 0 : lending.get_lent_page_count()) {
    lending.recall_any_pages(kUnlimitedPages, choose_reload_notice(lent_pages), {.text = "reload"});
  }
  uint32_t shortfall = pool.get_shortfall();
  if (shortfall == 0) return;
  const bool can_wait =
      is_shrinking_for_move && pool.get_required_page_count() == pool.get_surplus_page_count();
  const Duration max_notice = can_wait ? kDrainStallTimeout : context.get_max_reload_notice();
  shortfall = subtract_saturating(shortfall, lending.get_pending_recall_page_count(context.now + max_notice));
  if (shortfall == 0) {
    return;
  }
  publish_lease_changes();
  const RequestAnswer idle = policy->find_idle_pages(shortfall, *this);
  for (const auto& [donor, page_count] : idle.donations) {
    shortfall -= pool.release_pages(donor, std::min(shortfall, page_count), {});
  }
  const Duration notice = can_wait ? max_notice : choose_reload_notice(shortfall);
  for (const RequestAnswer::Preemption& preemption : idle.preemptions) {
    shortfall -= lending.recall_pages(preemption.lease, std::min(shortfall, preemption.page_count), {},
                                      notice, {.text = "reload"});
  }
  const auto take_excess_pages = [&](TenantId id, const LocalTenant& tenant, uint32_t max_page_count) {
    const bool can_borrow = pool.get_mode() == TradingMode::kFleet && tenant.settings.max_remote_pages > 0 &&
                            get_member_count() > 1;
    const uint32_t excess_pages =
        subtract_saturating(pool.get_retained_page_count(tenant), tenant.settings.size_pages);
    shortfall -= pool.add_notice(id, std::min({shortfall, excess_pages, max_page_count}), {},
                                 can_borrow ? notice : Duration::zero());
  };
  for (const auto& [id, tenant] : pool.get_tenants()) {
    take_excess_pages(id, tenant, tenant.shrunk_pages);
  }
  shortfall -= lending.recall_any_pages(shortfall, notice, {.text = "reload"});
  for (const auto& [id, tenant] : pool.get_tenants()) {
    take_excess_pages(id, tenant, kUnlimitedPages);
  }
}

std::vector<TenantState> Mechanism::get_tenants() const {
  std::vector<TenantState> states;
  for (const auto& [id, tenant] : pool.get_tenants()) {
    states.push_back({.id = id,
                      .settings = tenant.settings,
                      .local_pages = pool.get_retained_page_count(tenant),
                      .pending_recall_pages = tenant.pending_recall_pages,
                      .pending_recall_local_pages = tenant.pending_recall_pages,
                      .reserved_pages = context.now < tenant.reservation_end ? tenant.reserved_pages : 0});
    states.back().settings.floor_pages = std::max(tenant.settings.floor_pages, kMinTenantPages);
  }
  const auto add_pages = [&](TenantId tenant, uint32_t TenantState::* field, uint32_t page_count) {
    const auto state = std::ranges::lower_bound(states, tenant, {}, &TenantState::id);
    if (state != states.end() && state->id == tenant) {
      (*state).*field += page_count;
    }
  };
  for (const auto& [id, tenant] : pool.get_tenants()) {
    for (const LocalTenant::Release& release : tenant.releases) {
      add_pages(release.destination.tenant, &TenantState::incoming_pages, release.page_count);
      add_pages(release.destination.tenant, &TenantState::arriving_pages, release.page_count);
    }
    for (const LocalTenant::Notice& notice : tenant.notices) {
      add_pages(notice.destination.tenant, &TenantState::incoming_pages, notice.page_count);
    }
  }
  for (const Incarnation borrower : lending.get_noticed_borrowers()) {
    const LenderSession& session = lending.get_sessions().at(borrower);
    for (const auto& [tenant, lease] : session.get_leases()) {
      for (const LenderSession::Notice& notice : lease.notices) {
        add_pages(notice.destination.tenant, &TenantState::incoming_pages, notice.page_count);
        const auto owner = std::ranges::find(states, notice.destination.tenant, &TenantState::id);
        if (owner == states.end() || !notice.is_for_owner()) continue;
        if (session.is_overdue()) {
          owner->overdue_pages += notice.page_count;
        } else {
          owner->recall_delay = std::max(owner->recall_delay, context.now - notice.start_time);
        }
      }
    }
  }
  std::map<TenantId, uint32_t> long_notice_pages = count_long_notice_pages(borrowing, context.now);
  for (const auto& [lender, session] : borrowing.get_sessions()) {
    for (const auto& [tenant, holding] : session.get_holdings()) {
      add_pages(tenant, &TenantState::remote_pages,
                holding.get_retained_page_count() - holding.get_pending_recall_page_count());
      add_pages(tenant, &TenantState::pending_recall_pages, holding.get_pending_recall_page_count());
      add_pages(tenant, &TenantState::unreplaced_pages, holding.unreplaced_pages);
      add_pages(tenant, &TenantState::leaving_pages,
                holding.get_pending_recall_page_count() - holding.get_due_page_count());
    }
    for (const auto& [tenant, request] : session.get_requests()) {
      const auto state = std::ranges::find(states, tenant, &TenantState::id);
      if (state == states.end()) {
        continue;
      }
      state->has_overdue_request |= request.is_overdue;
      // A reservation or a drain can wait, and asking a second lender would double a large purchase.
      uint32_t page_count = subtract_saturating(request.page_count, request.granted_pages);
      if (request.is_overdue && state->reserved_pages <= state->local_pages + state->remote_pages) {
        page_count = std::min(page_count, long_notice_pages[tenant]);
        long_notice_pages[tenant] -= page_count;
      }
      state->requested_pages += page_count;
      state->overdue_requested_pages += request.is_overdue ? page_count : 0;
    }
  }
  return states;
}

std::vector<LentLease> Mechanism::get_lent_leases() const {
  std::vector<LentLease> leases;
  for (const auto& [borrower, session] : lending.get_sessions())
    append_lent_leases(borrower, session, leases);
  return leases;
}

std::vector<BorrowedLease> Mechanism::get_borrowed_leases() const {
  std::vector<BorrowedLease> leases;
  for (const auto& [lender, session] : borrowing.get_sessions()) {
    for (const auto& [tenant, holding] : session.get_holdings()) {
      leases.push_back(
          {.tenant = tenant,
           .lender = lender,
           .page_count = holding.get_retained_page_count() - holding.get_pending_recall_page_count(),
           .pending_recall_pages = holding.get_pending_recall_page_count(),
           .last_grant_time = holding.last_grant_time,
           .lender_supply = borrowing.is_avoided(lender) ? Supply{} : session.get_lender_supply(),
           .supply_time = session.get_supply_time(),
           .empty_pages = static_cast<uint32_t>(holding.empty_pages.size()),
           .is_reachable = session.is_reachable()});
    }
  }
  return leases;
}

std::vector<ReplicaLease> Mechanism::get_replica_leases() const {
  std::vector<ReplicaLease> leases;
  for (const auto& [lender, session] : borrowing.get_sessions()) {
    std::map<TenantId, ReplicaLease> by_tenant;
    for (const auto& [tenant, replicas] : session.get_replicas())
      by_tenant[tenant].page_count = replicas.pages.size();
    for (const auto& [tenant, request] : session.get_replica_requests())
      by_tenant[tenant].requested_pages = request.page_count;
    for (const auto& [tenant, lease] : by_tenant) {
      leases.push_back(
          {.tenant = tenant,
           .lender = lender,
           .page_count = lease.page_count,
           .requested_pages = lease.requested_pages,
           .has_open_request = session.get_requests().contains(tenant),
           .lender_supply = borrowing.is_avoided(lender) ? Supply{} : session.get_lender_supply()});
    }
  }
  return leases;
}

PagesByLender Mechanism::list_replica_pages(TenantId tenant, Incarnation first_lender,
                                            uint32_t max_page_count) const {
  if (!replica_lister || pool.find_tenant(tenant) == nullptr) return {};
  PagesByLender pages = replica_lister(tenant, first_lender, max_page_count);
  std::erase_if(pages, [&](const auto& entry) { return borrowing.is_silent(entry.first); });
  return pages;
}

// An open session is better evidence of a live lender than gossip is.
const NodeIdentity* Mechanism::find_node(Incarnation server) const {
  if (const auto session = borrowing.get_sessions().find(server); session != borrowing.get_sessions().end()) {
    return &session->second.get_lender();
  }
  const MemberTable::Record* member = gossip.get_members().find_member(server);
  return member == nullptr ? nullptr : &member->node;
}

RackId Mechanism::get_rack(Incarnation server) const {
  const NodeIdentity* node = find_node(server);
  return node == nullptr || node->rack.empty() ? server : hash_bytes(node->rack, 0);
}

std::vector<Offer> Mechanism::get_offers() const {
  std::vector<Offer> offers = gossip.get_offer_cache().get_offers();
  std::erase_if(offers, [&](const Offer& offer) { return borrowing.is_avoided(offer.lender); });
  return offers;
}

uint32_t Mechanism::limit_local_gain(TenantId receiver, uint32_t page_count) const {
  const LocalTenant* tenant = pool.find_tenant(receiver);
  if (tenant == nullptr || pool.get_mode() != TradingMode::kFleet || !tenant->settings.is_pinned()) {
    return page_count;
  }
  const std::vector<TenantState> states = get_tenants();
  const TenantState& state = *std::ranges::find(states, receiver, &TenantState::id);
  return std::min(page_count,
                  subtract_saturating(state.settings.size_pages, state.local_pages + state.incoming_pages));
}

uint32_t Mechanism::transfer_pages(TenantId donor, TenantId receiver, uint32_t page_count,
                                   const TradeReason& reason) {
  return transfer_pages_with_notice(donor, receiver, page_count, Duration::zero(), reason);
}

uint32_t Mechanism::release_pending_recall_pages(TenantId donor, uint32_t page_count, TenantId receiver) {
  return pool.release_pending_recall_pages(donor, page_count, receiver);
}

uint32_t Mechanism::transfer_pages_with_notice(TenantId donor, TenantId receiver, uint32_t page_count,
                                               Duration notice, const TradeReason& reason) {
  if (pool.get_mode() == TradingMode::kOff || donor == receiver || pool.find_tenant(receiver) == nullptr) {
    return 0;
  }
  page_count = pool.add_notice(donor, limit_local_gain(receiver, page_count), {.tenant = receiver}, notice);
  context.counters.transferred_pages += page_count;
  context.record_trade({.kind = TradeKind::kTransfer,
                        .page_count = page_count,
                        .from_node = context.node.name,
                        .from_tenant = pool.get_tenant_name(donor),
                        .to_node = context.node.name,
                        .to_tenant = pool.get_tenant_name(receiver),
                        .reason = reason});
  return page_count;
}

uint32_t Mechanism::request_pages(TenantId tenant, Incarnation lender, uint32_t page_count, std::string bid,
                                  const TradeReason& reason) {
  const NodeIdentity* node = find_node(lender);
  return can_borrow_from(node, context.node)
             ? borrowing.request_pages(tenant, *node, page_count, std::move(bid), reason)
             : 0;
}

uint32_t Mechanism::request_replica_pages(TenantId tenant, Incarnation lender, uint32_t page_count) {
  const NodeIdentity* node = find_node(lender);
  return can_borrow_from(node, context.node) ? borrowing.request_replica_pages(tenant, *node, page_count) : 0;
}

uint32_t Mechanism::recall_pages(LeaseId lease, uint32_t page_count, TenantId receiver, Duration notice,
                                 const TradeReason& reason) {
  // Without a notice the pages count towards earlier notices, and so may be incoming already.
  if (notice > Duration::zero()) {
    page_count = limit_local_gain(receiver, page_count);
  }
  page_count = lending.recall_pages(lease, page_count, {.tenant = receiver}, notice, reason);
  publish_lease_changes();
  return page_count;
}

uint32_t Mechanism::cancel_overdue_recalls(TenantId receiver) {
  const uint32_t page_count = lending.cancel_overdue_recalls(receiver);
  publish_lease_changes();
  return page_count;
}

uint32_t Mechanism::return_pages(TenantId tenant, Incarnation lender, uint32_t page_count,
                                 const TradeReason& reason) {
  return borrowing.release_pages(tenant, lender, page_count, reason);
}

}  // namespace memtide
