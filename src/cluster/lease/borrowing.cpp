#include "cluster/lease/borrowing.h"

namespace memtide {
namespace {

// If more than one lender in this many is slow, this server or the network is the likelier cause.
constexpr size_t kLendersPerSlowLender = 4;
// Spans a few of the transport's reports.
constexpr Duration kCongestionPenalty = std::chrono::seconds(2);
// A surge revokes the replicas of many servers at once, and their offers are stale for seconds.
constexpr Duration kMinReplicaBackoff = std::chrono::seconds(1);
constexpr Duration kMaxReplicaBackoff = std::chrono::seconds(32);

bool has_other_idle_pages(Incarnation lender, std::span<const Offer> offers) {
  return std::ranges::any_of(
      offers, [&](const Offer& offer) { return offer.lender != lender && offer.supply.idle_pages > 0; });
}

}  // namespace

Borrowing::Borrowing(TrackerContext& context, const LocalPool& pool, BorrowerCallbacks callbacks)
    : context_(context), pool_(pool), callbacks_(std::move(callbacks)) {
  callbacks_.get_page_allowance = [this](TenantId tenant) {
    return subtract_saturating(get_page_limit(tenant), count_pages(tenant).limited);
  };
  callbacks_.count_pending_recall_pages = [this](TenantId tenant) {
    const PageCounts counts = count_pages(tenant);
    return counts.noticed + counts.unreplaced;
  };
  callbacks_.has_open_request = [this](TenantId tenant) {
    return std::ranges::any_of(
        sessions_, [&](const auto& entry) { return entry.second.get_requests().contains(tenant); });
  };
  callbacks_.get_replica_allowance = [this](TenantId tenant) {
    const PageCounts counts = count_pages(tenant);
    return subtract_saturating(get_replica_limit(tenant, counts), counts.replicas);
  };
  callbacks_.report_replica_outcome = [this](bool is_granted) { record_replica_outcome(is_granted); };
  callbacks_.report_gain = [this](TenantId tenant, uint32_t page_count, Incarnation first_lender) {
    if (const auto entry = sessions_.find(first_lender); entry != sessions_.end()) {
      page_count -= entry->second.replace_releasing_pages(tenant, page_count);
      page_count -= entry->second.replace_pending_recall_pages(tenant, page_count);
    }
    replace_pending_recall_pages(tenant, page_count);
  };
  callbacks_.report_loss = [this](TenantId tenant, uint32_t page_count) {
    for (auto& [lender, session] : sessions_) {
      page_count -= session.revoke_replacements(tenant, page_count);
    }
  };
}

BorrowerSession* Borrowing::find_session(const wire::Control& message) {
  const auto entry = sessions_.find(message.lender());
  const bool is_current = message.borrower() == context_.node.incarnation && entry != sessions_.end() &&
                          entry->second.get_id() == message.session();
  return is_current ? &entry->second : nullptr;
}

void Borrowing::on_renewal(const wire::Control& message) {
  if (BorrowerSession* session = find_session(message)) {
    session->set_lender_version(message.version().current());
    session->apply_renewal(message.renewal());
    // This follows all changes of the renewal, since a lender replaces a notice by canceling it first.
    if (session->has_cancelable_release()) {
      notice_excess_pages();
    }
  } else if (message.borrower() == context_.node.incarnation) {
    // Another incarnation's session is left to expire: only that process knows that its pages are unused.
    context_.refuse_session(message);
  }
}

void Borrowing::on_close(const wire::Control& message) {
  if (find_session(message) != nullptr) {
    end_session(message.lender(), "the lender ended the session");
  }
}

void Borrowing::on_pages_released(TenantId tenant, Incarnation lender, std::span<const LeasedPage> pages) {
  if (const auto entry = sessions_.find(lender); entry != sessions_.end()) {
    entry->second.on_pages_released(tenant, pages);
  }
}

void Borrowing::set_lender_reachable(Incarnation lender, bool is_reachable) {
  if (const auto entry = sessions_.find(lender); entry != sessions_.end()) {
    entry->second.set_reachable(is_reachable);
    notice_excess_pages();  // Replaced pages count again, and a reload may have lowered the limit meanwhile.
  }
}

void Borrowing::on_lender_blocked(Incarnation lender) {
  const auto entry = sessions_.find(lender);
  if (entry == sessions_.end() || !entry->second.has_prompt_renewals()) {
    return;
  }
  context_.log_warning(fmt::format("ending the lease at '{}', which answers heartbeats but no new connection",
                                   entry->second.get_lender().name));
  end_session(lender, "the lender accepts no connections");
}

void Borrowing::set_transfer_rate(Incarnation lender, double bytes_per_second) {
  if (const auto entry = sessions_.find(lender); entry != sessions_.end()) {
    entry->second.set_transfer_rate(bytes_per_second);
  }
}

void Borrowing::on_lender_slow(Incarnation lender, std::span<const Offer> offers) {
  const auto entry = sessions_.find(lender);
  if (entry == sessions_.end()) {
    return;
  }
  std::erase_if(penalty_end_times_, [&](const auto& penalty) { return context_.now >= penalty.second; });
  const bool is_new = !penalty_end_times_.contains(lender);
  if (is_new && penalty_end_times_.size() > (sessions_.size() - 1) / kLendersPerSlowLender) {
    return;
  }
  if (!has_other_idle_pages(lender, offers)) {
    return;
  }
  if (is_new) {
    if (context_.draw_index(std::max(1U, entry->second.get_borrower_count())) >= kLeavingBorrowerCount) {
      return;
    }
    context_.log_warning(fmt::format("avoiding the slow lender '{}'", entry->second.get_lender().name));
  }
  penalty_end_times_[lender] = context_.now + kSlowLenderPenalty;
  entry->second.leave_slow_lender();
}

void Borrowing::on_lender_congested(Incarnation lender, std::span<const Offer> offers) {
  std::erase_if(congestion_end_times_, [&](const auto& entry) { return context_.now >= entry.second; });
  if (sessions_.contains(lender) && has_other_idle_pages(lender, offers)) {
    congestion_end_times_[lender] = context_.now + kCongestionPenalty;
  }
}

bool Borrowing::is_silent(Incarnation lender) const {
  const auto session = sessions_.find(lender);
  return session != sessions_.end() &&
         (!session->second.is_reachable() || session->second.has_overdue_request());
}

bool Borrowing::is_avoided(Incarnation lender) const {
  const auto is_penalized = [&](const std::map<Incarnation, TimePoint>& end_times) {
    const auto entry = end_times.find(lender);
    return entry != end_times.end() && context_.now < entry->second;
  };
  return is_silent(lender) || is_penalized(penalty_end_times_) || is_penalized(congestion_end_times_);
}

bool Borrowing::has_penalized_lender() const {
  const auto is_current = [&](const auto& entry) { return context_.now < entry.second; };
  return std::ranges::any_of(penalty_end_times_, is_current) ||
         std::ranges::any_of(congestion_end_times_, is_current);
}

void Borrowing::end_penalties() {
  penalty_end_times_.clear();
  congestion_end_times_.clear();
  for (auto& [lender, session] : sessions_) session.end_penalty();
}

void Borrowing::end_session(Incarnation lender, const std::string& cause) {
  sessions_.extract(lender).mapped().end_session(cause);
}

void Borrowing::enforce_deadlines() {
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    auto& [lender, session] = *next++;
    if (!session.is_expired(context_.now)) {
      session.enforce_deadlines();
      continue;
    }
    if (!session.get_holdings().empty()) {
      context_.log_warning(fmt::format("the lease at '{}' has expired", session.get_lender().name));
    }
    end_session(lender, "lease expired");
  }
}

TimePoint Borrowing::get_next_deadline() const {
  TimePoint deadline = TimePoint::max();
  for (const auto& [lender, session] : sessions_) {
    deadline = std::min(deadline, session.get_next_deadline());
  }
  return deadline;
}

void Borrowing::flush_heartbeats() {
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    auto& [lender, session] = *next++;
    if (session.is_unused()) {
      end_session(lender, "unused");
    } else {
      session.flush_heartbeat();
    }
  }
}

uint32_t Borrowing::limit_request(TenantId tenant, Incarnation lender, size_t page_count,
                                  const std::string& bid) const {
  const auto session = sessions_.find(lender);
  const bool has_open_request = session != sessions_.end() && session->second.get_requests().contains(tenant);
  if (bid.size() > kMaxBidBytes || has_open_request || is_silent(lender)) return 0;
  const PageCounts counts = count_pages(tenant);
  return std::min<size_t>({page_count, kMaxRequestPages,
                           subtract_saturating(get_page_limit(tenant), counts.limited + counts.requested)});
}

BorrowerSession& Borrowing::open_session(const NodeIdentity& lender) {
  return sessions_.try_emplace(lender.incarnation, context_, pool_, callbacks_, lender, ++last_session_)
      .first->second;
}

uint32_t Borrowing::request_pages(TenantId tenant, const NodeIdentity& lender, uint32_t page_count,
                                  std::string bid, const TradeReason& reason) {
  page_count =
      is_avoided(lender.incarnation) ? 0 : limit_request(tenant, lender.incarnation, page_count, bid);
  if (page_count > 0) open_session(lender).request_pages(tenant, page_count, std::move(bid), reason);
  return page_count;
}

uint32_t Borrowing::promote_replica_pages(TenantId tenant, Incarnation lender,
                                          std::span<const LeasedPage> pages, Incarnation first_lender,
                                          std::string bid, const TradeReason& reason) {
  const auto session = sessions_.find(lender);
  const uint32_t page_count =
      session == sessions_.end() ? 0 : limit_request(tenant, lender, pages.size(), bid);
  if (page_count > 0)
    session->second.request_promotion(tenant, pages.first(page_count), first_lender, std::move(bid), reason);
  return page_count;
}

uint32_t Borrowing::request_replica_pages(TenantId tenant, const NodeIdentity& lender, uint32_t page_count) {
  const PageCounts counts = count_pages(tenant);
  page_count = std::min(
      {page_count, kMaxRequestPages,
       subtract_saturating(get_replica_limit(tenant, counts), counts.replicas + counts.requested_replicas)});
  if (page_count == 0 || context_.now < replica_request_time_ || is_avoided(lender.incarnation)) return 0;
  BorrowerSession& session = open_session(lender);
  if (session.get_replica_requests().contains(tenant)) return 0;
  session.request_replica_pages(tenant, page_count);
  return page_count;
}

void Borrowing::record_replica_outcome(bool is_granted) {
  if (is_granted) {
    replica_backoff_ /= 2;
    return;
  }
  // The failures of one backoff have one cause, and count once.
  if (context_.now < replica_request_time_) return;
  replica_backoff_ = std::clamp(2 * replica_backoff_, kMinReplicaBackoff, kMaxReplicaBackoff);
  replica_request_time_ =
      context_.now + (replica_backoff_ / 2) + Duration(context_.draw_index(replica_backoff_.count()));
}

void Borrowing::end_replica_lease(TenantId tenant, Incarnation lender) {
  if (const auto entry = sessions_.find(lender); entry != sessions_.end())
    entry->second.end_replica_lease(tenant);
}

void Borrowing::limit_replica_pages() {
  for (const auto& [tenant, record] : pool_.get_tenants()) {
    if (record.settings.uses_replicas && get_page_limit(tenant) == kUnlimitedPages) continue;
    const PageCounts counts = count_pages(tenant);
    if (const uint32_t limit = get_replica_limit(tenant, counts); counts.replicas > limit) {
      context_.emit_effect(effect::LimitReplicaPages{.tenant = tenant, .max_page_count = limit});
    }
  }
}

// Requested pages count too, so that replicas have yielded when those arrive.
uint32_t Borrowing::get_replica_limit(TenantId tenant, const PageCounts& counts) const {
  const LocalTenant* record = pool_.find_tenant(tenant);
  if (record == nullptr || !record->settings.uses_replicas) return 0;
  return subtract_saturating(get_page_limit(tenant), counts.limited + counts.requested - counts.promoted);
}

uint32_t Borrowing::release_pages(TenantId tenant, Incarnation lender, uint32_t page_count,
                                  const TradeReason& reason) {
  const auto entry = sessions_.find(lender);
  return entry == sessions_.end() ? 0 : entry->second.release_optional_pages(tenant, page_count, reason);
}

void Borrowing::replace_pending_recall_pages(TenantId tenant, uint32_t page_count) {
  for (auto& [lender, session] : sessions_) {
    page_count -= session.replace_releasing_pages(tenant, page_count);
  }
  // Recalls come next, since they have a deadline.
  for (const bool is_leaving : {false, true}) {
    for (auto& [lender, session] : sessions_) {
      if (session.is_leaving() == is_leaving) {
        page_count -= session.replace_pending_recall_pages(tenant, page_count);
      }
    }
  }
}

void Borrowing::set_empty_pages(TenantId tenant, PagesByLender pages) {
  for (auto& [lender, session] : sessions_) {
    session.set_empty_pages(tenant, std::move(pages[lender]));
  }
}

void Borrowing::send_cold_pages(TenantId tenant, PagesByLender pages) {
  for (auto& [lender, session] : sessions_) {
    session.send_cold_pages(tenant, pages[lender]);
  }
}

void Borrowing::remove_tenant(TenantId tenant) {
  for (auto& [lender, session] : sessions_) {
    session.remove_tenant(tenant);
  }
  context_.unreplaced_pages.erase(tenant);
}

void Borrowing::notice_excess_pages() {
  for (const auto& [tenant, record] : pool_.get_tenants()) {
    uint32_t allowed_pages = subtract_saturating(get_page_limit(tenant), count_pages(tenant).retained);
    for (auto& [lender, session] : sessions_) {
      allowed_pages -= session.cancel_release(tenant, allowed_pages);
    }
    uint32_t excess_pages = subtract_saturating(count_pages(tenant).retained, get_page_limit(tenant));
    for (auto& [lender, session] : sessions_) {
      excess_pages -= session.limit_pages(tenant, excess_pages, context_.now + context_.get_reload_notice());
    }
  }
}

void Borrowing::shut_down() {
  while (!sessions_.empty()) {
    end_session(sessions_.begin()->first, "shutdown");
  }
}

uint32_t Borrowing::get_page_limit(TenantId tenant) const {
  const LocalTenant* record = pool_.find_tenant(tenant);
  const bool can_borrow = record != nullptr && pool_.get_mode() == TradingMode::kFleet &&
                          !context_.transferring_tenants.contains(tenant);
  return can_borrow ? record->settings.max_remote_pages : 0;
}

Borrowing::PageCounts Borrowing::count_pages(TenantId tenant) const {
  PageCounts counts;
  for (const auto& [lender, session] : sessions_) {
    if (const auto holding = session.get_holdings().find(tenant); holding != session.get_holdings().end()) {
      counts.limited += holding->second.get_limited_page_count();
      counts.noticed += holding->second.get_pending_recall_page_count();
      counts.unreplaced += holding->second.unreplaced_pages;
      counts.retained += holding->second.get_retained_page_count();
    }
    if (const auto request = session.get_requests().find(tenant);
        request != session.get_requests().end() && !request->second.is_overdue) {
      const uint32_t page_count =
          subtract_saturating(request->second.page_count, request->second.granted_pages);
      counts.requested += page_count;
      counts.promoted += request->second.first_lender ? page_count : 0;
    }
    if (const auto replicas = session.get_replicas().find(tenant); replicas != session.get_replicas().end()) {
      counts.replicas += replicas->second.pages.size();
    }
    if (const auto request = session.get_replica_requests().find(tenant);
        request != session.get_replica_requests().end()) {
      counts.requested_replicas +=
          subtract_saturating(request->second.page_count, request->second.granted_pages);
    }
  }
  return counts;
}

}  // namespace memtide
