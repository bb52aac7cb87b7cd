#include "cluster/lease/lending.h"

#include <numeric>
#include <tuple>

#include "cluster/core/wire.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

// With kMaxPreemptionNotice, this stays below the borrower's request timeout.
constexpr Duration kOrderTimeout = 1s;
constexpr Duration kEndedSessionRetention = 10min;
// A step's effects run after the whole step, so a drain without notice recalls this much in each.
constexpr uint32_t kDrainStepPages = 1024;
// A borrower has a connection for each worker, one for transfers, and a control connection in each direction.
constexpr uint64_t kExtraConnectionCount = 3;
constexpr uint32_t kDefaultWorkerCount = 8;
constexpr Duration kRefusalWarningInterval = 1min;

uint64_t count_connections(const wire::Request& request) {
  return kExtraConnectionCount + (request.worker_count() == 0 ? kDefaultWorkerCount : request.worker_count());
}

}  // namespace

Lending::Lending(TrackerContext& context, LocalPool& pool, RequestHandler answer_request)
    : context_(context), pool_(pool), answer_request_(std::move(answer_request)) {}

LenderSession* Lending::find_or_open_session(const wire::Control& message) {
  if (message.lender() != context_.node.incarnation || is_shut_down_) {
    return nullptr;
  }
  const Incarnation borrower = message.borrower();
  if (const auto entry = sessions_.find(borrower); entry != sessions_.end()) {
    if (message.session() <= entry->second.get_id()) {
      return message.session() == entry->second.get_id() ? &entry->second : nullptr;
    }
    end_session(borrower);  // A borrower opens a session only after it has dropped the previous one's pages.
  }
  const auto ended = ended_sessions_.find(borrower);
  if ((ended != ended_sessions_.end() && message.session() <= ended->second.id) ||
      message.heartbeat().applied_sequence() != 0 || message.heartbeat().sequence() == 0) {
    return nullptr;
  }
  return &sessions_.try_emplace(borrower, context_, pool_, session_changes_, message).first->second;
}

void Lending::on_heartbeat(const wire::Control& message) {
  LenderSession* session = find_or_open_session(message);
  if (session == nullptr) {
    context_.refuse_session(message);
    return;
  }
  if (!session->is_new_heartbeat(message.heartbeat())) {
    return;
  }
  route_pages(session->apply_heartbeat(message.heartbeat()));
  for (const wire::Request& request : message.heartbeat().requests()) {
    open_order(message.borrower(), request);
  }
  for (const wire::TransferClaim& claim : message.heartbeat().claims()) {
    transfer_lease(message.borrower(), claim);
  }
}

bool Lending::is_compatible(const wire::Request& request) const {
  return request.zone() == context_.node.zone && request.page_bytes() == context_.node.page_bytes;
}

// A repeated claim finds no page, and its empty answer follows the first one.
void Lending::transfer_lease(Incarnation destination, const wire::TransferClaim& claim) {
  LenderSession& session = sessions_.at(destination);
  const auto source = sessions_.find(claim.source());
  std::vector<LeasedPage> pages;
  if (source != sessions_.end() && is_compatible(claim.request()))
    pages = source->second.find_claimed_pages(claim);
  if (pages.empty() ||
      session.get_page_count() + session.get_replica_page_count() + pages.size() > kMaxSessionPages) {
    session.attach_pages(claim, {});
    return;
  }
  // The authorization may be on its way, and the destination repeats its claim.
  if (!source->second.is_authorized(claim, destination)) return;
  // A refusal for lack of descriptors would lose items.
  if (session.get_connection_count() == 0) {
    session.set_connection_count(count_connections(claim.request()));
    admitted_connection_count_ += session.get_connection_count();
  }
  session.attach_pages(claim, source->second.detach_pages(claim.pages().tenant(), std::move(pages)));
  if (session.has_notices()) noticed_borrowers_.insert(destination);
}

void Lending::on_close(const wire::Control& message) {
  const auto entry = sessions_.find(message.borrower());
  if (message.lender() == context_.node.incarnation && entry != sessions_.end() &&
      entry->second.get_id() == message.session()) {
    end_session(message.borrower());
  }
}

void Lending::end_session(Incarnation borrower) {
  auto entry = sessions_.extract(borrower);
  std::erase_if(orders_, [&](const auto& order) {
    if (order.second.borrower == borrower) {
      pool_.distribute_pages(order.second.held_pages);
    }
    return order.second.borrower == borrower;
  });
  route_pages(entry.mapped().end_session());
  session_changes_.changed_leases.insert(borrower);
  noticed_borrowers_.erase(borrower);
  admitted_connection_count_ -= entry.mapped().get_connection_count();
  std::erase_if(ended_sessions_,
                [&](const auto& ended) { return context_.now - ended.second.time > kEndedSessionRetention; });
  ended_sessions_[borrower] = {.id = entry.mapped().get_id(), .time = context_.now};
}

bool Lending::try_admit_borrower(LenderSession& session, const wire::Request& request) {
  if (session.get_connection_count() > 0) {
    return true;
  }
  const uint64_t admitted_count = admitted_connection_count_;
  const uint64_t count = count_connections(request);
  // Holders of replicas leave half of the descriptors to other borrowers.
  if (request.is_for_replicas() && admitted_count + count > context_.max_borrower_connections / 2)
    return false;
  const bool is_admitted = admitted_count == 0 || admitted_count + count <= context_.max_borrower_connections;
  session.set_connection_count(is_admitted ? count : 0);
  admitted_connection_count_ += session.get_connection_count();
  if (!is_admitted && context_.now >= next_refusal_warning_time_) {
    next_refusal_warning_time_ = context_.now + kRefusalWarningInterval;
    context_.log_warning(fmt::format(
        "further borrowers are refused: the present ones may use {} of the {} descriptors for borrowers; "
        "raise ulimit -n",
        admitted_count, context_.max_borrower_connections));
  }
  return is_admitted;
}

void Lending::open_order(Incarnation borrower, const wire::Request& request) {
  ++(request.is_for_replicas() ? context_.counters.replica_requests_received
                               : context_.counters.requests_received);
  LenderSession& session = sessions_.at(borrower);
  const LeaseId lease{.borrower = borrower, .tenant = request.tenant()};
  uint32_t remaining_pages = std::min(request.page_count(), kMaxRequestPages);
  Order order{.borrower = borrower, .request = request, .deadline = context_.now + kOrderTimeout};
  if (is_compatible(request) && can_lend() && session.can_grant(lease.tenant, remaining_pages) &&
      try_admit_borrower(session, request)) {
    if (request.has_promoted_pages()) {
      promote_pages(order, session);
      finish_order(order, session);
      return;
    }
    order.answer =
        request.is_for_replicas()
            ? RequestAnswer{.donations = {replica_hosting_.find_donor()}}
            : answer_request_({.lease = lease, .page_count = remaining_pages, .bid = request.bid()});
  }
  const RequestAnswer answer = order.answer;
  const PageDestination destination{.order = ++last_order_};
  order.awaited_pages = remaining_pages;
  Order& opened = orders_.emplace(destination.order, std::move(order)).first->second;
  for (const RequestAnswer::Donation& donation : answer.donations) {
    remaining_pages -=
        pool_.release_pages(donation.donor, std::min(remaining_pages, donation.page_count), destination);
    // The buyer goes elsewhere for the pages that a silent holder of replicas delays.
    if (const LocalTenant* donor = pool_.find_tenant(donation.donor);
        donor != nullptr && donor->withheld_pages > 0) {
      opened.deadline = context_.now + (2 * ReplicaHosting::kAcknowledgementTimeout);
    }
  }
  for (const RequestAnswer::Preemption& preemption : answer.preemptions) {
    const Duration notice = std::clamp(preemption.notice, Duration::zero(), kMaxPreemptionNotice);
    const uint32_t page_count =
        preemption.lease == lease ? 0 : std::min(remaining_pages, preemption.page_count);
    opened.deadline = std::max(opened.deadline, context_.now + notice + kOrderTimeout);
    remaining_pages -= recall_pages(preemption.lease, page_count, destination, notice, answer.reason,
                                    preemption.is_conditional);
  }
  opened.awaited_pages -= remaining_pages;
}

// The pages are empty ones to the market, so it sells them as it would sell any of those.
void Lending::promote_pages(Order& order, LenderSession& session) {
  if (order.request.is_for_replicas()) return;
  std::vector<LeasedPage> pages = session.find_promotable_pages(order.request);
  const uint32_t page_count = std::min<size_t>(pages.size(), kMaxRequestPages);
  order.answer = answer_request_({.lease = {.borrower = order.borrower, .tenant = order.request.tenant()},
                                  .page_count = page_count,
                                  .bid = order.request.bid()});
  for (const RequestAnswer::Donation& donation : order.answer.donations) {
    order.granted_pages += replica_hosting_.sell_pages(
        donation.donor, std::min(donation.page_count, page_count - order.granted_pages));
  }
  pages.resize(order.granted_pages);
  order.answer.reason.text = "replica promoted";
  session.promote_pages(order.request, std::move(pages));
}

void Lending::settle_replica_pages(bool can_host) {
  if (replica_hosting_.get_page_count() == 0) return;
  replica_hosting_.restore_pages(can_host);
  const ReplicaHosting::Excess excess = replica_hosting_.count_excess_pages(can_host);
  revoke_replica_pages(excess.page_count, /*includes_silent_holders=*/true);
  revoke_replica_pages(excess.substitute_pages, /*includes_silent_holders=*/false);
  replica_hosting_.restore_pages(can_host);
}

void Lending::revoke_replica_pages(uint32_t page_count, bool includes_silent_holders) {
  if (page_count == 0) return;
  std::vector<std::tuple<bool, uint32_t, Incarnation>> holders;
  for (const auto& [borrower, session] : sessions_) {
    const bool is_prompt = session.get_quarantined_page_count() == 0;
    if (is_prompt || includes_silent_holders)
      holders.emplace_back(is_prompt, session.get_replica_page_count(), borrower);
  }
  std::ranges::sort(holders, std::greater());
  for (const auto& [is_prompt, held_pages, borrower] : holders) {
    const uint32_t count = std::min(page_count, held_pages);
    page_count -= count;
    context_.counters.revoked_replica_pages += count;
    route_pages(sessions_.at(borrower).revoke_replica_pages(count));
  }
}

void Lending::route_pages(std::vector<PageBatch> batches) {
  for (PageBatch& batch : batches) {
    if (batch.held_replicas) {
      replica_hosting_.accept_pages(std::move(batch.pages), batch.holder_expiry);
      continue;
    }
    const auto entry = orders_.find(batch.destination.order);
    if (entry == orders_.end()) {
      pool_.distribute_pages(batch.pages, batch.destination.tenant);
      continue;
    }
    Order& order = entry->second;
    order.awaited_pages = subtract_saturating<uint32_t>(order.awaited_pages, batch.pages.size());
    order.held_pages.insert(order.held_pages.end(), batch.pages.begin(), batch.pages.end());
  }
}

void Lending::advance_orders() {
  for (auto entry = orders_.begin(); entry != orders_.end();) {
    Order& order = entry->second;
    LenderSession& session = sessions_.at(order.borrower);
    const bool has_donor = !order.request.is_for_replicas() || order.answer.donations.empty() ||
                           pool_.find_tenant(order.answer.donations.front().donor) != nullptr;
    const bool can_grant =
        has_donor && can_lend() && session.can_grant(order.request.tenant(), order.held_pages.size());
    if (can_grant) {
      grant_held_pages(order, session);
    }
    const bool is_complete = order.awaited_pages == 0 && order.held_pages.empty();
    if (can_grant && !is_complete && context_.now < order.deadline) {
      ++entry;
    } else {
      finish_order(order, session);
      entry = orders_.erase(entry);
    }
  }
}

void Lending::grant_held_pages(Order& order, LenderSession& session) {
  const auto ready = std::ranges::partition(
      order.held_pages, [&](PageIndex page) { return pool_.get_ledger().is_quarantined(page); });
  if (!ready.empty()) {
    order.granted_pages += ready.size();
    if (order.request.is_for_replicas())
      replica_hosting_.record_grant(order.answer.donations.front().donor, ready.size());
    session.grant_pages(order.request, {ready.begin(), ready.end()});
    order.held_pages.erase(ready.begin(), ready.end());
  }
}

void Lending::finish_order(Order& order, LenderSession& session) {
  pool_.distribute_pages(order.held_pages);
  session.finish_request(order.request.id(), std::move(order.answer.quote));
  if (order.request.is_for_replicas()) return;
  context_.counters.requests_refused += order.granted_pages == 0 ? 1 : 0;
  const auto& donations = order.answer.donations;
  context_.record_trade(
      {.kind = TradeKind::kLend,
       .page_count = order.granted_pages,
       .from_node = context_.node.name,
       .from_tenant = donations.size() == 1 ? pool_.get_tenant_name(donations[0].donor) : "",
       .to_node = session.get_borrower_name(),
       .to_tenant = order.request.tenant_name(),
       .reason = std::move(order.answer.reason)});
}

uint32_t Lending::recall_pages(LeaseId lease, uint32_t page_count, PageDestination destination,
                               Duration notice, const TradeReason& reason, bool is_conditional) {
  const auto entry = sessions_.find(lease.borrower);
  if (entry == sessions_.end() || !entry->second.get_leases().contains(lease.tenant)) {
    return 0;
  }
  LenderSession& session = entry->second;
  if (notice > Duration::zero()) {
    const Duration timeout = get_progress_timeout(notice, destination);
    noticed_borrowers_.insert(lease.borrower);
    const LocalTenant* receiver = pool_.find_tenant(destination.tenant);
    const bool is_purchase = destination.order != 0 ||
                             (receiver != nullptr && pool_.get_retained_page_count(*receiver) + page_count >
                                                         receiver->settings.size_pages);
    page_count = session.add_notice(
        lease.tenant, {.page_count = page_count,
                       .deadline = context_.now + (is_conditional ? kDrainStallTimeout : notice),
                       .destination = destination,
                       .expiry = context_.now + std::max(notice, timeout),
                       .progress_timeout = timeout,
                       .is_optional = is_purchase,
                       .is_conditional = is_conditional});
  } else {
    std::vector<PageBatch> batches(1);
    batches[0] = {.pages = session.recall_pages(lease.tenant, page_count), .destination = destination};
    page_count = batches[0].pages.size();
    route_pages(std::move(batches));
  }
  context_.record_trade({.kind = TradeKind::kRecall,
                         .page_count = page_count,
                         .from_node = session.get_borrower_name(),
                         .from_tenant = session.get_leases().at(lease.tenant).tenant_name,
                         .to_node = context_.node.name,
                         .to_tenant = pool_.get_tenant_name(destination.tenant),
                         .reason = reason});
  return page_count;
}

Duration Lending::get_progress_timeout(Duration notice, PageDestination destination) const {
  if (is_stopping_ || (is_draining_ && !is_drain_open_ended_)) return Duration::zero();
  if (is_draining_ && destination == PageDestination{}) return notice;
  // The borrowers share this server's link, so each may need that many times longer for one page.
  return std::min<Duration>(notice * sessions_.size(), context_.lease_term);
}

uint32_t Lending::recall_any_pages(uint32_t page_count, Duration notice, const TradeReason& reason) {
  uint32_t recalled_pages = 0;
  for (const auto& [borrower, session] : sessions_) {
    for (const auto& [tenant, lease] : session.get_leases()) {
      if (recalled_pages == page_count || lease.pages.empty()) {
        continue;
      }
      recalled_pages += recall_pages({.borrower = borrower, .tenant = tenant}, page_count - recalled_pages,
                                     {}, notice, reason);
    }
  }
  return recalled_pages;
}

uint32_t Lending::cancel_overdue_recalls(TenantId receiver) {
  uint32_t page_count = 0;
  for (const Incarnation borrower : noticed_borrowers_) {
    page_count += sessions_.at(borrower).cancel_overdue_notices(receiver);
  }
  return page_count;
}

void Lending::enforce_deadlines() {
  if (context_.now >= drain_deadline_ &&
      recall_any_pages(kDrainStepPages, Duration::zero(), {.text = "drain"}) == 0) {
    drain_deadline_ = TimePoint::max();
  }
  if (context_.now < session_deadline_) {
    return;
  }
  session_deadline_ = TimePoint::max();
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    auto& [borrower, session] = *next++;
    const uint32_t page_count = session.get_page_count();
    const bool has_expired = context_.now >= session.get_lease_expiry();
    if (has_expired) route_pages(session.expire_leases());
    if (has_expired && page_count > 0) {
      context_.counters.expired_pages += page_count;
      context_.log_warning(
          fmt::format("the lease of {} pages to '{}' has expired", page_count, session.get_borrower_name()));
      context_.record_trade({.kind = TradeKind::kRecall,
                             .page_count = page_count,
                             .from_node = session.get_borrower_name(),
                             .to_node = context_.node.name,
                             .reason = {.text = "lease expired"}});
      context_.is_plan_due = true;
    }
    if (context_.now >= session.get_session_expiry()) {
      end_session(borrower);
      continue;
    }
    route_pages(session.enforce_notices());
    session_deadline_ = std::min(session_deadline_, session.get_next_deadline());
  }
}

TimePoint Lending::get_next_deadline() const {
  TimePoint deadline = std::min({drain_deadline_, session_deadline_, replica_hosting_.get_next_deadline()});
  for (const auto& [id, order] : orders_) {
    deadline = std::min(deadline, order.deadline);
  }
  return deadline;
}

void Lending::flush_renewals() {
  for (const Incarnation borrower : session_changes_.due_renewals) {
    if (const auto entry = sessions_.find(borrower); entry != sessions_.end()) {
      entry->second.flush_renewal(sessions_.size());
      session_deadline_ = std::min(session_deadline_, entry->second.get_next_deadline());
      if (!entry->second.has_notices()) noticed_borrowers_.erase(borrower);
    }
  }
  session_changes_.due_renewals.clear();
}

void Lending::start_drain(std::optional<Duration> notice) {
  if (is_draining_) {
    stop_drain();  // The new notice replaces the old one.
  } else {
    drain_initial_page_count_ = get_lent_page_count();
  }
  is_draining_ = true;
  is_drain_open_ended_ = !notice;
  drain_deadline_ = notice ? context_.now + *notice : TimePoint::max();
  recall_any_pages(notice == Duration::zero() ? kDrainStepPages : kUnlimitedPages,
                   notice.value_or(kDrainStallTimeout), {.text = "drain"});
}

void Lending::start_final_drain(Duration notice) {
  for (auto& [borrower, session] : sessions_) {
    session.cancel_notices({});
  }
  is_stopping_ = true;
  stop_deadline_ = context_.now + notice;
  recall_any_pages(kUnlimitedPages, notice, {.text = "shutdown"});
}

void Lending::restore_drain_notices() {
  const TimePoint deadline = is_drain_open_ended_ && !is_stopping_
                                 ? context_.now + kDrainStallTimeout
                                 : std::min(drain_deadline_, stop_deadline_);
  if (deadline == TimePoint::max() || deadline <= context_.now) {
    return;
  }
  // A canceled notice is announced, so its session is among these. A further notice adds none.
  for (const Incarnation borrower : session_changes_.due_renewals) {
    const auto entry = sessions_.find(borrower);
    if (entry == sessions_.end()) continue;
    for (const auto& [tenant, lease] : entry->second.get_leases()) {
      if (const uint32_t page_count = lease.get_unrecalled_page_count(); page_count > 0) {
        recall_pages({.borrower = borrower, .tenant = tenant}, page_count, {}, deadline - context_.now,
                     {.text = is_stopping_ ? "shutdown" : "drain"});
      }
    }
  }
}

void Lending::stop_drain() {
  is_draining_ = is_drain_open_ended_ = false;
  drain_deadline_ = TimePoint::max();
  cancel_reload_notices();
}

void Lending::cancel_reload_notices() {
  if (is_draining_ || is_stopping_) {
    return;
  }
  for (auto& [borrower, session] : sessions_) {
    session.cancel_notices({});
  }
}

void Lending::shut_down() {
  is_shut_down_ = true;
  while (!sessions_.empty()) {
    sessions_.begin()->second.send_close();
    end_session(sessions_.begin()->first);
  }
}

uint32_t Lending::count_offered_replica_pages() const {
  const bool has_descriptors = admitted_connection_count_ < context_.max_borrower_connections / 2;
  return has_descriptors && can_lend() ? replica_hosting_.find_donor().page_count : 0;
}

bool Lending::can_lend() const {
  return pool_.get_mode() == TradingMode::kFleet && !is_draining_ && !is_stopping_ && !is_shut_down_ &&
         pool_.get_required_page_count() == 0;
}

uint32_t Lending::get_pending_recall_page_count(TimePoint deadline) const {
  uint32_t page_count = 0;
  for (const Incarnation borrower : noticed_borrowers_) {
    for (const auto& [tenant, lease] : sessions_.at(borrower).get_leases()) {
      for (const LenderSession::Notice& notice : lease.notices) {
        page_count += notice.deadline <= deadline ? notice.page_count : 0;
      }
    }
  }
  return page_count;
}

uint32_t Lending::get_lent_page_count() const {
  return std::accumulate(sessions_.begin(), sessions_.end(), 0U,
                         [](uint32_t sum, const auto& entry) { return sum + entry.second.get_page_count(); });
}

}  // namespace memtide
