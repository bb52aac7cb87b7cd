#include "cluster/lease/borrower_session.h"

#include "cluster/core/wire.h"
#include "cluster/lease/lease_timing.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRequestTimeout = 3s;
constexpr Duration kUnansweredRequestTimeout = 1s;  // While the lender has not answered at all.
// A request without an answer is overdue after this long. Heartbeats then follow at doubling intervals.
constexpr Duration kOverdueDelay = 50ms;
// What a lender's link is assumed to carry for all of its borrowers together.
constexpr double kEvacuationBytesPerSecond = 64.0 * kMiB;
// During a notice, the link's rate is measured on a sample of the bytes to vacate, at shrinking intervals.
constexpr uint64_t kDueBytesPerMeasuredByte = 16;
constexpr uint64_t kMaxMeasuredBytes = kMiB;
constexpr int kMeasurementsPerNotice = 4;  // Of the remaining time.
constexpr Duration kMinMeasurementInterval = 1s;
constexpr Duration kConfirmationDelay = 250ms;  // From a sample that shows a lower rate to the next one.
// A link with a longer round trip may be too full for a handshake to end within its timeout.
constexpr Duration kMaxPromptRoundTrip = 500ms;
constexpr Duration kMinPromptRenewalPeriod = 10s;  // Several handshake timeouts.
constexpr Duration kMinSlottedInterval = 5 * kHeartbeatSlot;

// Returns the start of the lender's slot that is nearest to `time`. `renewal` has arrived at `now`.
TimePoint round_to_slot(TimePoint time, const wire::Renewal& renewal, TimePoint now) {
  const TimePoint slot_start = now - std::chrono::microseconds(renewal.slot_offset_us()) % kHeartbeatSlot;
  return slot_start + (time - slot_start + kHeartbeatSlot / 2) / kHeartbeatSlot * kHeartbeatSlot;
}

}  // namespace

BorrowerSession::BorrowerSession(TrackerContext& context, const LocalPool& pool,
                                 const BorrowerCallbacks& callbacks, NodeIdentity lender, uint64_t id)
    : context_(context),
      pool_(pool),
      callbacks_(callbacks),
      lender_(std::move(lender)),
      id_(id),
      start_time_(context.now),
      term_(context.lease_term),
      deadline_(context.now + context.lease_term),
      heartbeat_time_(context.now) {}

void BorrowerSession::apply_renewal(const wire::Renewal& renewal) {
  const TimePoint send_time{Duration(renewal.heartbeat_send_time())};
  if (send_time < start_time_ || send_time > context_.now) {
    return;
  }
  for (auto& [tenant, request] : requests_) {
    if (send_time == request.transmission_time) {
      request.unconfirmed.reset();
    }
  }
  const uint64_t preceding_sequence = renewal.last_sequence() - renewal.changes_size();
  if (preceding_sequence > applied_sequence_) {
    // An earlier change is missing, so this renewal does not count.
    heartbeat_.set_needs_retransmission(true);
    heartbeat_time_ = context_.now;
    return;
  }
  if (renewal.last_sequence() < applied_sequence_) {
    return;
  }
  extend_deadline(renewal);
  if (is_expired(context_.now)) {
    return;
  }
  lender_supply_ = decode_supply(renewal.supply());
  supply_time_ = context_.now;
  borrower_count_ = renewal.borrower_count();
  while (applied_sequence_ < renewal.last_sequence()) {
    apply_change(renewal.changes(static_cast<int>(applied_sequence_++ - preceding_sequence)));
  }
  retransmit_requests(send_time);
  if (!is_confirmed_ && (!holdings_.empty() || !replicas_.empty() || !transit_pages_.empty())) {
    is_confirmed_ = true;
    heartbeat_time_ = context_.now;
  }
  if (renewal.needs_inventory()) {
    heartbeat_.set_has_inventory(true);
    heartbeat_time_ = context_.now;
  }
}

// The lender answers every heartbeat, so an answer to a later one means that the request was lost.
void BorrowerSession::retransmit_requests(TimePoint answered_send_time) {
  for (auto& [tenant, request] : requests_) {
    if (answered_send_time >= request.send_time && std::exchange(request.is_overdue, false)) {
      context_.is_plan_due = true;
    }
    if (request.unconfirmed && request.granted_pages == 0 && answered_send_time > request.transmission_time) {
      *heartbeat_.add_requests() = *request.unconfirmed;
      request.transmission_time = heartbeat_time_ = context_.now;
    }
  }
}

void BorrowerSession::extend_deadline(const wire::Renewal& renewal) {
  const TimePoint send_time{Duration(renewal.heartbeat_send_time())};
  if (send_time <= renewed_send_time_) {
    return;
  }
  term_ = std::min<Duration>(context_.lease_term, std::chrono::milliseconds(renewal.term_ms()));
  renewed_send_time_ = send_time;
  if (context_.now - send_time > kMaxPromptRoundTrip) {
    late_renewal_time_ = context_.now;
  }
  deadline_ = send_time + std::clamp<Duration>(std::chrono::milliseconds(renewal.validity_ms()), term_,
                                               get_lease_validity(term_));
  if (send_time == last_send_time_ && heartbeat_time_ > context_.now) {
    const Duration interval = get_heartbeat_interval(term_);
    heartbeat_time_ = send_time + context_.add_jitter(interval);
    if (interval >= kMinSlottedInterval) {
      heartbeat_time_ = round_to_slot(heartbeat_time_, renewal, context_.now);
    }
  }
  // The caches stop using the pages at the deadline, even if the next tick is late.
  context_.emit_effect(effect::SetLeaseDeadline{.lender = lender_.incarnation,
                                                .address = lender_.peer_address,
                                                .deadline = deadline_,
                                                .rack = lender_.rack});
}

void BorrowerSession::apply_change(const wire::Change& change) {
  switch (change.kind_case()) {
    case wire::Change::kGrant:
      apply_grant(change.grant());
      break;
    case wire::Change::kReplicaGrant:
      apply_replica_grant(change.replica_grant());
      break;
    case wire::Change::kPromotion:
      apply_promotion(change.promotion());
      break;
    case wire::Change::kTransfer:
      apply_transfer(change.transfer());
      break;
    case wire::Change::kRecall:
      apply_recall(change.recall());
      break;
    case wire::Change::kNotice:
      apply_notice(change.notice());
      break;
    case wire::Change::kOutcome:
      apply_outcome(change.outcome());
      break;
    case wire::Change::KIND_NOT_SET:
      break;
  }
}

std::vector<LeasedPage> BorrowerSession::accept_pages(std::map<TenantId, Holding>& holdings,
                                                      const wire::Extents& pages, uint32_t allowance) {
  const TenantId tenant = pages.tenant();
  std::vector<LeasedPage> accepted;
  std::vector<LeasedPage> refused;
  for (const LeasedPage& page : decode_extents(pages)) {
    if (accepted.size() < allowance && holdings[tenant].pages.emplace(page.page, page.generation).second) {
      digest_ += hash_leased_page(tenant, page);
      accepted.push_back(page);
    } else {
      refused.push_back(page);
    }
  }
  return_pages(tenant, std::move(refused));
  return accepted;
}

const BorrowerSession::OpenRequest* BorrowerSession::record_grant(const wire::Grant& grant,
                                                                  uint32_t page_count) {
  Holding& holding = holdings_.at(grant.pages().tenant());
  holding.notice_steps.clear();
  holding.final_keep_pages = kUnlimitedPages;
  holding.empty_pages.clear();
  holding.is_leaving = is_leaving();
  holding.last_grant_time = context_.now;
  context_.counters.borrowed_pages += page_count;
  const auto request = requests_.find(grant.pages().tenant());
  if (request == requests_.end() || request->second.id != grant.request_id()) return nullptr;
  request->second.granted_pages += page_count;
  return &request->second;
}

void BorrowerSession::apply_grant(const wire::Grant& grant) {
  const TenantId tenant = grant.pages().tenant();
  std::vector<LeasedPage> accepted =
      accept_pages(holdings_, grant.pages(), callbacks_.get_page_allowance(tenant));
  if (accepted.empty()) {
    return;
  }
  const uint32_t page_count = accepted.size();
  record_grant(grant, page_count);
  context_.emit_effect(effect::AddRemotePages{
      .tenant = tenant,
      .lender = lender_.incarnation,
      .pages = std::move(accepted),
      .replacement_count = std::min(page_count, callbacks_.count_pending_recall_pages(tenant))});
  callbacks_.report_gain(tenant, page_count, 0);
}

void BorrowerSession::apply_replica_grant(const wire::Grant& grant) {
  const TenantId tenant = grant.pages().tenant();
  std::vector<LeasedPage> accepted =
      accept_pages(replicas_, grant.pages(), callbacks_.get_replica_allowance(tenant));
  if (accepted.empty()) return;
  if (const auto request = replica_requests_.find(tenant); request != replica_requests_.end()) {
    request->second.granted_pages += accepted.size();
  }
  context_.emit_effect(
      effect::AddReplicaPages{.tenant = tenant, .lender = lender_.incarnation, .pages = std::move(accepted)});
}

// A page that has been returned meanwhile is not among the replicas, and the lender takes it back either way.
void BorrowerSession::apply_promotion(const wire::Grant& promotion) {
  const TenantId tenant = promotion.pages().tenant();
  const std::vector<LeasedPage> pages = decode_extents(promotion.pages());
  const size_t allowed_count = std::min<size_t>(pages.size(), callbacks_.get_page_allowance(tenant));
  return_pages(tenant, drop_replica_pages(tenant, std::span(pages).subspan(allowed_count), Cause::kRecalled));
  std::vector<LeasedPage> promoted = remove_pages(replicas_, tenant, pages);
  promoted = accept_pages(holdings_, encode_extents(tenant, std::move(promoted)), kUnlimitedPages);
  if (promoted.empty()) return;
  const uint32_t page_count = promoted.size();
  const OpenRequest* request = record_grant(promotion, page_count);
  context_.emit_effect(effect::PromoteReplicaPages{
      .tenant = tenant, .lender = lender_.incarnation, .pages = std::move(promoted)});
  // The replicas of lost pages are full, so they can replace no others.
  if (request != nullptr && request->first_lender.value_or(0) != 0)
    callbacks_.report_gain(tenant, page_count, request->first_lender.value_or(0));
}

void BorrowerSession::apply_transfer(const wire::TransferLease& transfer) {
  const auto claim = claims_.find(transfer.pages().tenant());
  const bool is_awaited = claim != claims_.end() && !claim->second.is_answered &&
                          claim->second.message.token() == transfer.token();
  for (const wire::Extents* pages : {&transfer.pages(), &transfer.replica_pages()})
    accept_pages(transit_pages_, *pages, is_awaited ? kUnlimitedPages : 0);
  if (!is_awaited) return;
  claim->second.is_answered = true;
  claim->second.replica_pages = transfer.replica_pages();
}

void BorrowerSession::apply_recall(const wire::Extents& recall) {
  const TenantId tenant = recall.tenant();
  const std::vector<LeasedPage> pages = decode_extents(recall);
  heartbeat_time_ = context_.now;  // The acknowledgement ends the quarantine.
  remove_pages(transit_pages_, tenant, pages);
  if (!drop_replica_pages(tenant, pages, Cause::kRecalled).empty()) {
    callbacks_.report_replica_outcome(false);
  }
  if (!drop_pages(tenant, pages, Cause::kRecalled, "recalled").empty()) request_cold_pages(tenant);
}

void BorrowerSession::apply_outcome(const wire::Outcome& outcome) {
  const auto get_request_id = [](const auto& entry) { return entry.second.id; };
  if (const auto request = std::ranges::find(requests_, outcome.request_id(), get_request_id);
      request != requests_.end()) {
    finish_request(request->first, &outcome);
  }
  if (const auto request = std::ranges::find(replica_requests_, outcome.request_id(), get_request_id);
      request != replica_requests_.end()) {
    callbacks_.report_replica_outcome(request->second.granted_pages > 0);
    replica_requests_.erase(request);
  }
}

void BorrowerSession::apply_notice(const wire::Notice& notice) {
  if (notice.needs_acknowledgement()) {
    heartbeat_time_ = context_.now;
  }
  if (const auto transit = transit_pages_.find(notice.tenant()); transit != transit_pages_.end())
    transit->second.apply_notice(notice, context_.now);
  const auto holding = holdings_.find(notice.tenant());
  if (holding == holdings_.end()) {
    return;
  }
  holding->second.apply_notice(notice, context_.now);
  if (notice.needs_acknowledgement()) request_cold_pages(notice.tenant());
  plan_evacuation();
}

void BorrowerSession::plan_evacuation() {
  schedule_evacuations();
  measurement_time_ =
      std::min(measurement_time_, std::max(context_.now, last_measurement_time_ + kMinMeasurementInterval));
  context_.is_plan_due = true;
}

void BorrowerSession::request_cold_pages(TenantId tenant) {
  const auto holding = holdings_.find(tenant);
  if (holding != holdings_.end() && holding->second.final_keep_pages > 0 &&
      !std::exchange(holding->second.awaits_cold_pages, true)) {
    context_.emit_effect(effect::ListColdPages{.tenant = tenant});
  }
}

void BorrowerSession::send_cold_pages(TenantId tenant, std::span<const LeasedPage> pages) {
  const auto holding = holdings_.find(tenant);
  if (holding != holdings_.end() && std::exchange(holding->second.awaits_cold_pages, false) &&
      !pages.empty()) {
    *heartbeat_.add_cold_pages() = encode_ordered_extents(tenant, pages);
    heartbeat_time_ = context_.now;
  }
}

void BorrowerSession::set_transfer_rate(double bytes_per_second) {
  // One stall slows all samples that overlap it, so a lower rate needs a second sample that started later.
  const bool is_independent = last_measurement_time_ >= last_sample_time_;
  measured_bytes_per_second_ =
      std::max(bytes_per_second, is_independent ? last_sample_bytes_per_second_ : measured_bytes_per_second_);
  last_sample_bytes_per_second_ = bytes_per_second;
  last_sample_time_ = context_.now;
  if (bytes_per_second < measured_bytes_per_second_ / 2) {
    measurement_time_ = std::min(measurement_time_, context_.now + kConfirmationDelay);
  }
  schedule_evacuations();
}

bool BorrowerSession::has_prompt_renewals() const {
  return context_.now >= late_renewal_time_ + kMinPromptRenewalPeriod;
}

void BorrowerSession::schedule_evacuations() {
  // An item may be read back and written again.
  double bytes_per_second =
      std::min(kEvacuationBytesPerSecond / std::max(1U, borrower_count_), measured_bytes_per_second_ / 2);
  if (context_.max_bandwidth > 0) {
    bytes_per_second = std::min(bytes_per_second, static_cast<double>(context_.max_bandwidth) / 2);
  }
  for (auto& [tenant, holding] : holdings_) {
    // The tenants share the link.
    const double share = std::max(1.0, 1.0 * holding.get_due_page_count()) / std::max(1U, count_due_pages());
    const double pages_per_byte = share / context_.node.page_bytes;
    holding.schedule_evacuation(bytes_per_second * pages_per_byte,
                                measured_bytes_per_second_ * pages_per_byte);
  }
}

uint32_t BorrowerSession::count_due_pages() const {
  uint32_t page_count = 0;
  for (const auto& [tenant, holding] : holdings_) {
    page_count += holding.get_due_page_count();
  }
  return page_count;
}

void BorrowerSession::measure_transfer_rate() {
  measurement_time_ = TimePoint::max();
  for (const auto& [tenant, holding] : holdings_) {
    if (holding.notice_steps.empty() || holding.get_due_page_count() == 0) {
      continue;
    }
    const Duration remaining = holding.notice_steps.back().end_time - context_.now;
    if (remaining < 2 * kMinMeasurementInterval) {
      continue;
    }
    const uint64_t byte_count = std::min(
        kMaxMeasuredBytes, uint64_t{count_due_pages()} * context_.node.page_bytes / kDueBytesPerMeasuredByte);
    const auto& [page, generation] = *holding.pages.begin();
    context_.emit_effect(effect::MeasureTransferRate{.lender = lender_.incarnation,
                                                     .page = {page, generation},
                                                     .byte_count = static_cast<uint32_t>(byte_count)});
    last_measurement_time_ = context_.now;
    measurement_time_ = context_.now + std::max(kMinMeasurementInterval, remaining / kMeasurementsPerNotice);
    return;
  }
}

wire::Request BorrowerSession::make_request(TenantId tenant) const {
  wire::Request request;
  request.set_tenant(tenant);
  request.set_tenant_name(pool_.get_tenant_name(tenant));
  request.set_zone(context_.node.zone);
  request.set_page_bytes(context_.node.page_bytes);
  request.set_worker_count(context_.worker_count);
  return request;
}

wire::Request& BorrowerSession::add_request(TenantId tenant, uint32_t page_count) {
  wire::Request& request = *heartbeat_.add_requests() = make_request(tenant);
  request.set_id(++last_request_id_);
  request.set_page_count(page_count);
  heartbeat_time_ = context_.now;
  return request;
}

void BorrowerSession::request_pages(TenantId tenant, uint32_t page_count, std::string bid,
                                    const TradeReason& reason) {
  wire::Request& request = add_request(tenant, page_count);
  request.set_bid(std::move(bid));
  requests_[tenant] = {.id = last_request_id_,
                       .page_count = page_count,
                       .send_time = context_.now,
                       .reason = reason,
                       .unconfirmed = request,
                       .transmission_time = context_.now};
  ++context_.counters.requests_sent;
}

void BorrowerSession::request_promotion(TenantId tenant, std::span<const LeasedPage> pages,
                                        Incarnation first_lender, std::string bid,
                                        const TradeReason& reason) {
  request_pages(tenant, pages.size(), std::move(bid), reason);
  wire::Request& request = *heartbeat_.mutable_requests()->rbegin();
  *request.mutable_promoted_pages() = encode_ordered_extents(tenant, pages);
  requests_.at(tenant).unconfirmed = request;
  requests_.at(tenant).first_lender = first_lender;
}

void BorrowerSession::request_replica_pages(TenantId tenant, uint32_t page_count) {
  add_request(tenant, page_count).set_is_for_replicas(true);
  replica_requests_[tenant] = {
      .id = last_request_id_, .page_count = page_count, .deadline = context_.now + kRequestTimeout};
}

void BorrowerSession::end_replica_lease(TenantId tenant) {
  if (const auto replicas = replicas_.find(tenant); replicas != replicas_.end()) {
    return_pages(tenant, drop_replica_pages(tenant, replicas->second.list_pages(), Cause::kDeleted));
  }
}

void BorrowerSession::finish_request(TenantId tenant, const wire::Outcome* outcome) {
  const OpenRequest request = std::move(requests_.extract(tenant).mapped());
  record_trade(TradeKind::kBorrow, tenant, request.granted_pages, request.reason);
  callbacks_.report_outcome({.tenant = tenant,
                             .lender = lender_.incarnation,
                             .requested_pages = request.page_count,
                             .granted_pages = request.granted_pages,
                             .has_timed_out = outcome == nullptr,
                             .lender_supply = outcome == nullptr ? Supply{} : lender_supply_,
                             .quote = outcome == nullptr ? "" : outcome->quote(),
                             .is_promotion = request.first_lender.has_value()});
  context_.is_plan_due = true;
}

uint32_t BorrowerSession::release_pages(TenantId tenant, uint32_t page_count, const TradeReason& reason) {
  const auto holding = holdings_.find(tenant);
  page_count =
      holding == holdings_.end() ? 0 : std::min(page_count, holding->second.get_retained_page_count());
  if (page_count > 0) {
    holding->second.releasing_pages += page_count;
    context_.emit_effect(effect::ReleaseRemotePages{
        .tenant = tenant, .lender = lender_.incarnation, .page_count = page_count});
    record_trade(TradeKind::kReturn, tenant, page_count, reason);
  }
  return page_count;
}

uint32_t BorrowerSession::release_optional_pages(TenantId tenant, uint32_t page_count,
                                                 const TradeReason& reason) {
  const auto holding = holdings_.find(tenant);
  if (is_reachable() || holding == holdings_.end()) {
    return release_pages(tenant, page_count, reason);
  }
  page_count = std::min(page_count, holding->second.get_retained_page_count());
  holding->second.replaced_pages += page_count;
  return page_count;
}

// Pages that the cache has vacated but not yet reported are still returned.
uint32_t BorrowerSession::cancel_release(TenantId tenant, uint32_t max_page_count) {
  const auto entry = holdings_.find(tenant);
  const uint32_t page_count =
      entry == holdings_.end() ? 0 : std::min(max_page_count, entry->second.get_cancelable_page_count());
  if (page_count > 0) {
    entry->second.releasing_pages -= page_count;
    entry->second.unreplaced_pages -= page_count;
    context_.emit_effect(effect::CancelRemoteRelease{
        .tenant = tenant, .lender = lender_.incarnation, .page_count = page_count});
    context_.is_plan_due = true;
  }
  return page_count;
}

bool BorrowerSession::has_cancelable_release() const {
  return std::ranges::any_of(holdings_,
                             [](const auto& entry) { return entry.second.get_cancelable_page_count() > 0; });
}

void BorrowerSession::on_pages_released(TenantId tenant, std::span<const LeasedPage> pages) {
  return_pages(tenant, remove_pages(holdings_, tenant, pages));
  return_pages(tenant, remove_pages(replicas_, tenant, pages));
}

std::vector<LeasedPage> BorrowerSession::remove_pages(std::map<TenantId, Holding>& holdings, TenantId tenant,
                                                      std::span<const LeasedPage> pages) {
  const auto entry = holdings.find(tenant);
  if (entry == holdings.end()) {
    return {};
  }
  std::vector<LeasedPage> removed = entry->second.remove_pages(pages);
  for (const LeasedPage& page : removed) {
    digest_ -= hash_leased_page(tenant, page);
  }
  if (entry->second.pages.empty()) {
    holdings.erase(entry);
  }
  return removed;
}

void BorrowerSession::emit_drop(TenantId tenant, std::span<const LeasedPage> pages, Cause cause) {
  effect::DropRemotePages drop{.tenant = tenant, .lender = lender_.incarnation, .cause = cause};
  std::ranges::transform(pages, std::back_inserter(drop.pages), &LeasedPage::page);
  context_.emit_effect(std::move(drop));
}

std::vector<LeasedPage> BorrowerSession::drop_replica_pages(TenantId tenant,
                                                            std::span<const LeasedPage> pages, Cause cause) {
  std::vector<LeasedPage> dropped = remove_pages(replicas_, tenant, pages);
  if (!dropped.empty()) emit_drop(tenant, dropped, cause);
  return dropped;
}

std::vector<LeasedPage> BorrowerSession::drop_pages(TenantId tenant, std::span<const LeasedPage> pages,
                                                    Cause cause, const std::string& reason) {
  const auto holding = holdings_.find(tenant);
  const uint32_t releasing_pages = holding == holdings_.end() ? 0 : holding->second.releasing_pages;
  std::vector<LeasedPage> dropped = remove_pages(holdings_, tenant, pages);
  if (cause != Cause::kDeleted && dropped.size() > releasing_pages) {
    callbacks_.report_loss(tenant, dropped.size() - releasing_pages);
  }
  if (!dropped.empty()) {
    emit_drop(tenant, dropped, cause);
    context_.counters.lost_pages += dropped.size();
    record_trade(TradeKind::kLoss, tenant, dropped.size(), {.text = reason});
    context_.is_plan_due = true;
  }
  return dropped;
}

void BorrowerSession::return_pages(TenantId tenant, std::vector<LeasedPage> pages) {
  if (!pages.empty()) {
    context_.counters.returned_pages += pages.size();
    *heartbeat_.add_returns() = encode_extents(tenant, std::move(pages));
    heartbeat_time_ = context_.now;
  }
}

void BorrowerSession::set_empty_pages(TenantId tenant, std::vector<LeasedPage> pages) {
  if (const auto holding = holdings_.find(tenant); holding != holdings_.end()) {
    holding->second.empty_pages = std::move(pages);
  }
}

void BorrowerSession::remove_tenant(TenantId tenant) {
  if (const auto holding = holdings_.find(tenant); holding != holdings_.end()) {
    return_pages(tenant, drop_pages(tenant, holding->second.list_pages(), Cause::kDeleted, "tenant removed"));
  }
  end_replica_lease(tenant);
  requests_.erase(tenant);
  replica_requests_.erase(tenant);
}

wire::TransferTicket::Lease BorrowerSession::detach_pages(TenantId tenant) {
  const auto detach_holding = [&](std::map<TenantId, Holding>& holdings) {
    const auto entry = holdings.extract(tenant);
    if (entry.empty()) return encode_extents(tenant, {});
    transit_pages_[tenant].pages.insert(entry.mapped().pages.begin(), entry.mapped().pages.end());
    return encode_extents(tenant, entry.mapped().list_pages());
  };
  wire::TransferTicket::Lease lease;
  lease.mutable_lender()->set_incarnation(lender_.incarnation);
  lease.mutable_lender()->set_name(lender_.name);
  lease.mutable_lender()->set_peer_address(lender_.peer_address);
  lease.mutable_lender()->set_rack(lender_.rack);
  *lease.mutable_pages() = detach_holding(holdings_);
  *lease.mutable_replica_pages() = detach_holding(replicas_);
  requests_.erase(tenant);
  replica_requests_.erase(tenant);
  return lease;
}

void BorrowerSession::claim_pages(TenantId tenant, const wire::TransferTicket& ticket,
                                  const wire::TransferTicket::Lease& lease) {
  wire::TransferClaim& message = (claims_[tenant] = {.lease = lease}).message;
  message.set_source(ticket.source());
  message.set_token(ticket.authorization().token());
  *message.mutable_pages() = lease.pages();
  message.mutable_pages()->MergeFrom(lease.replica_pages());
  *message.mutable_request() = make_request(tenant);
  heartbeat_time_ = context_.now;
}

bool BorrowerSession::poll_renewal(TimePoint time) {
  polled_time_ = std::max(polled_time_, time);
  if (last_send_time_ < time) expedite_heartbeat();
  return renewed_send_time_ >= time;
}

bool BorrowerSession::has_open_claim(TenantId tenant) const {
  const auto claim = claims_.find(tenant);
  return claim != claims_.end() && !claim->second.is_answered;
}

std::vector<TransferredPage> BorrowerSession::attach_pages(TenantId tenant,
                                                           std::vector<LeasedPage>& promoted) {
  const auto claim = claims_.extract(tenant);
  if (claim.empty() || !transit_pages_.contains(tenant)) return {};
  Holding holding = std::move(transit_pages_.extract(tenant).mapped());
  const auto generations = holding.pages;
  for (const LeasedPage& page : holding.remove_pages(decode_extents(claim.mapped().replica_pages)))
    replicas_[tenant].pages.emplace(page.page, page.generation);
  std::vector<TransferredPage> pages;
  const wire::TransferTicket::Lease& lease = claim.mapped().lease;
  for (const bool is_replica : {false, true}) {
    for (const auto& [page, old_generation] :
         decode_extents(is_replica ? lease.replica_pages() : lease.pages())) {
      const auto held = generations.find(page);
      if (held == generations.end()) continue;
      pages.push_back({page, old_generation, held->second, is_replica});
      if (is_replica && holding.pages.contains(page)) promoted.push_back({page, held->second});
    }
  }
  if (!holding.pages.empty()) {
    holding.is_leaving = is_leaving();
    holding.last_grant_time = context_.now;
    holdings_[tenant] = std::move(holding);
    plan_evacuation();
  }
  return pages;
}

void BorrowerSession::return_transit_pages(TenantId tenant) {
  claims_.erase(tenant);
  if (const auto transit = transit_pages_.find(tenant); transit != transit_pages_.end())
    return_pages(tenant, remove_pages(transit_pages_, tenant, transit->second.list_pages()));
}

TimePoint BorrowerSession::get_request_deadline(const OpenRequest& request) const {
  const bool is_answered = renewed_send_time_ >= request.send_time;
  return request.send_time + (is_answered ? kRequestTimeout : kUnansweredRequestTimeout);
}

TimePoint BorrowerSession::get_overdue_time(const OpenRequest& request) const {
  const bool is_answered = renewed_send_time_ >= request.send_time;
  return is_answered || request.is_overdue ? TimePoint::max() : request.send_time + kOverdueDelay;
}

bool BorrowerSession::has_overdue_request() const {
  return std::ranges::any_of(requests_, [](const auto& entry) { return entry.second.is_overdue; });
}

void BorrowerSession::set_reachable(bool is_reachable) {
  is_reachable_ = is_reachable;
  update_holdings();
}

void BorrowerSession::leave_slow_lender() {
  penalty_end_time_ = context_.now + kSlowLenderPenalty;
  update_holdings();
}

void BorrowerSession::end_penalty() {
  penalty_end_time_ = TimePoint::max();
  update_holdings();
}

void BorrowerSession::update_holdings() {
  for (auto& [tenant, holding] : holdings_) {
    holding.is_leaving = is_leaving();
    holding.replaced_pages = is_reachable() ? 0 : holding.replaced_pages;
  }
  context_.is_plan_due = true;
}

void BorrowerSession::enforce_deadlines() {
  if (context_.now >= penalty_end_time_) end_penalty();
  for (auto next = requests_.begin(); next != requests_.end();) {
    auto& [tenant, request] = *next++;
    if (context_.now >= get_overdue_time(request)) {
      request.is_overdue = true;
      context_.is_plan_due = true;
    }
    if (context_.now >= get_request_deadline(request)) {
      finish_request(tenant, nullptr);
    }
  }
  if (std::erase_if(replica_requests_,
                    [&](const auto& entry) { return context_.now >= entry.second.deadline; }) > 0) {
    callbacks_.report_replica_outcome(false);
  }
  for (auto& [tenant, holding] : holdings_) {
    // Replacements may be on their way. An owner that cannot wait for them takes the coldest pages.
    if (context_.now >= holding.get_next_deadline() && callbacks_.has_open_request(tenant))
      holding.postpone_evacuation(context_.now);
    const uint32_t page_count = release_pages(tenant, holding.expire_notice_steps(context_.now),
                                              {.text = "notice ended, and no replacement found"});
    holding.unreplaced_pages += page_count;
    record_unreplaced_pages(tenant, page_count);
    if (page_count > 0) request_cold_pages(tenant);
  }
  if (context_.now >= measurement_time_) {
    measure_transfer_rate();
  }
}

uint32_t BorrowerSession::limit_pages(TenantId tenant, uint32_t excess_pages, TimePoint release_time) {
  const auto entry = holdings_.find(tenant);
  if (entry == holdings_.end()) {
    return 0;
  }
  Holding& holding = entry->second;
  const uint32_t retained_pages = holding.get_retained_page_count();
  excess_pages = std::min(excess_pages, retained_pages);
  holding.limit_step = excess_pages == 0
                           ? Holding::NoticeStep{}
                           : Holding::NoticeStep{retained_pages - excess_pages,
                                                 std::min(release_time, holding.limit_step.release_time)};
  return excess_pages;
}

uint32_t BorrowerSession::replace_pending_recall_pages(TenantId tenant, uint32_t page_count) {
  const auto entry = holdings_.find(tenant);
  if (entry == holdings_.end() || page_count == 0) {
    return 0;
  }
  Holding& holding = entry->second;
  return release_optional_pages(
      tenant, std::min(page_count, holding.get_pending_recall_page_count()),
      {.text = is_leaving() ? "slow lender, and replaced" : "recalled with notice, and replaced"});
}

uint32_t BorrowerSession::replace_releasing_pages(TenantId tenant, uint32_t page_count) {
  const auto entry = holdings_.find(tenant);
  if (entry == holdings_.end()) {
    return 0;
  }
  page_count = std::min(page_count, entry->second.unreplaced_pages);
  entry->second.unreplaced_pages -= page_count;
  return page_count;
}

uint32_t BorrowerSession::revoke_replacements(TenantId tenant, uint32_t page_count) {
  const auto entry = holdings_.find(tenant);
  if (entry == holdings_.end()) {
    return 0;
  }
  Holding& holding = entry->second;
  page_count = std::min(page_count, holding.releasing_pages - holding.unreplaced_pages);
  holding.unreplaced_pages += page_count;
  // The next renewal cancels the release of the others.
  record_unreplaced_pages(tenant, subtract_saturating(page_count, holding.get_cancelable_page_count()));
  return page_count;
}

void BorrowerSession::record_unreplaced_pages(TenantId tenant, uint32_t page_count) {
  if (page_count == 0) return;
  context_.counters.unreplaced_pages += page_count;
  context_.unreplaced_pages[tenant] += page_count;
  context_.open_loss_record(tenant, lender_.incarnation).unreplaced_pages += page_count;
}

TimePoint BorrowerSession::get_next_deadline() const {
  TimePoint deadline = std::min({deadline_, penalty_end_time_, measurement_time_, heartbeat_time_});
  for (const auto& [tenant, request] : requests_) {
    deadline = std::min({deadline, get_request_deadline(request), get_overdue_time(request)});
  }
  for (const auto& [tenant, request] : replica_requests_) deadline = std::min(deadline, request.deadline);
  for (const auto& [tenant, holding] : holdings_) {
    deadline = std::min(deadline, holding.get_next_deadline());
  }
  return deadline;
}

bool BorrowerSession::is_unused() const {
  return holdings_.empty() && requests_.empty() && replicas_.empty() && replica_requests_.empty() &&
         transit_pages_.empty() && claims_.empty() && renewed_send_time_ >= polled_time_ &&
         context_.now >= heartbeat_time_;
}

wire::Control BorrowerSession::make_message() const {
  wire::Control message;
  message.set_lender(lender_.incarnation);
  message.set_borrower(context_.node.incarnation);
  message.set_session(id_);
  return message;
}

void BorrowerSession::flush_heartbeat() {
  if (context_.now < heartbeat_time_) {
    return;
  }
  wire::Control message = make_message();
  wire::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.Swap(&heartbeat_);
  heartbeat.set_sequence(++heartbeat_sequence_);
  heartbeat.set_send_time(context_.now.time_since_epoch().count());
  heartbeat.set_applied_sequence(applied_sequence_);
  heartbeat.set_digest(digest_);
  heartbeat.set_term_ms(to_wire_milliseconds(context_.lease_term));
  for (const auto& [tenant, holding] : holdings_) {
    // The policy does not count these pages as the tenant's, so its bid would offer them as empty.
    if (!is_leaving()) {
      wire::Bid& bid = *heartbeat.add_bids();
      bid.set_tenant(tenant);
      bid.set_bid(callbacks_.get_bid(tenant, lender_.incarnation));
    }
    if (!holding.empty_pages.empty()) {
      *heartbeat.add_empty_pages() = encode_extents(tenant, holding.empty_pages);
    }
    if (heartbeat.has_inventory()) {
      *heartbeat.add_inventory() = encode_extents(tenant, holding.list_pages());
    }
  }
  for (const auto* holdings : {&replicas_, &transit_pages_}) {
    for (const auto& [tenant, holding] : *holdings) {
      if (heartbeat.has_inventory())
        *heartbeat.add_inventory() = encode_extents(tenant, holding.list_pages());
    }
  }
  for (const auto& [tenant, authorization] : context_.transfer_authorizations)
    *heartbeat.add_authorizations() = authorization;
  for (const auto& [tenant, claim] : claims_) {
    if (!claim.is_answered) *heartbeat.add_claims() = claim.message;
  }
  context_.send_control(lender_.peer_address, message);
  last_send_time_ = context_.now;
  heartbeat_time_ = context_.now + get_heartbeat_retry_interval(term_);
  for (const auto& [tenant, request] : requests_) {
    if (request.unconfirmed && request.granted_pages == 0) {
      heartbeat_time_ = std::min(
          heartbeat_time_, context_.now + std::max(kOverdueDelay, context_.now - request.transmission_time));
    }
  }
}

void BorrowerSession::end_session(const std::string& cause) {
  while (!holdings_.empty()) {
    drop_pages(holdings_.begin()->first, holdings_.begin()->second.list_pages(), Cause::kLenderLost, cause);
  }
  while (!replicas_.empty()) {
    drop_replica_pages(replicas_.begin()->first, replicas_.begin()->second.list_pages(), Cause::kLenderLost);
  }
  while (!requests_.empty()) {
    finish_request(requests_.begin()->first, nullptr);
  }
  if (renewed_send_time_ != TimePoint::min()) {
    context_.emit_effect(effect::RemoveLender{.lender = lender_.incarnation});
  }
  wire::Control message = make_message();
  message.mutable_borrower_close();
  context_.send_control(lender_.peer_address, message);
}

void BorrowerSession::record_trade(TradeKind kind, TenantId tenant, uint32_t page_count,
                                   const TradeReason& reason) {
  Trade trade{.kind = kind,
              .page_count = page_count,
              .from_node = context_.node.name,
              .from_tenant = pool_.get_tenant_name(tenant),
              .to_node = lender_.name,
              .reason = reason};
  if (kind == TradeKind::kBorrow) {
    std::swap(trade.from_node, trade.to_node);
    std::swap(trade.from_tenant, trade.to_tenant);
  }
  context_.record_trade(std::move(trade));
}

}  // namespace memtide
