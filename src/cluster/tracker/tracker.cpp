#include "cluster/tracker/tracker.h"

#include "cluster/core/wire.h"

#include "cluster/tracker/mechanism.h"
#include "cluster/tracker/snapshots.h"
#include "serialization/state_codec.h"

namespace memtide {
// Every input runs between begin_step and end_step.
struct Tracker::Parts : Mechanism {
  using Mechanism::Mechanism;

  // Deadlines come first, so that a server which resumes after a pause acts on no expired lease.
  void begin_step(TimePoint now) {
    context.now = std::max(context.now, now);
    if (context.now >= next_deadline) {
      borrowing.enforce_deadlines();
      lending.enforce_deadlines();
      pool.enforce_notices();
    }
  }

  void end_step() {
    if (is_stopping && has_recalled_pages()) {
      borrowing.shut_down();
    }
    transfers.advance_transfers();
    lending.advance_orders();
    lending.settle_replica_pages(lending.can_lend());
    borrowing.limit_replica_pages();
    reclaim_required_pages();
    lending.restore_drain_notices();
    if (!can_lend()) {
      context.supply = {};
    } else if (std::exchange(is_supply_stale, false)) {
      publish_lease_changes();
      context.supply = policy->get_supply(*this);
    }
    context.supply.replica_pages = std::min(context.supply.idle_pages, lending.count_offered_replica_pages());
    lending.flush_renewals();
    borrowing.flush_heartbeats();
    pool.publish_settings();
    next_deadline = std::min({lending.get_next_deadline(), borrowing.get_next_deadline(),
                              pool.get_next_deadline(), transfers.get_next_deadline()});
  }

  bool has_recalled_pages() const {
    return std::ranges::any_of(get_tenants(), [](const TenantState& tenant) {
      return tenant.pending_recall_pages > tenant.pending_recall_local_pages + tenant.leaving_pages;
    });
  }

  // For a change that the policy should act on.
  void end_step_and_plan() {
    context.is_plan_due = true;
    end_step();
  }

  void visit_state(auto& visit) {
    visit(static_cast<Mechanism&>(*this), next_deadline, next_plan, is_stopping, is_shut_down,
          polled_lent_pages, progress_time);
  }

  TimePoint next_deadline = TimePoint::max();
  TimePoint next_plan = TimePoint::max();
  bool is_stopping = false;
  bool is_shut_down = false;
  // While it is stopping: the lent pages at the latest poll, and when a poll last had reason to wait.
  uint32_t polled_lent_pages = 0;
  TimePoint progress_time;
};

Tracker::Tracker(const TrackerOptions& options, std::unique_ptr<MarketPolicy> policy, TimePoint now)
    : parts_(std::make_unique<Parts>(options, std::move(policy), now)) {}

Tracker::~Tracker() = default;

void Tracker::set_replica_lister(ReplicaLister lister) { parts_->replica_lister = std::move(lister); }

Result<> Tracker::check_settings(const TrackerSettings& settings) const {
  return validate_identity(parts_->context.node).and_then([&] {
    return parts_->pool.validate_settings(settings);
  });
}

Result<> Tracker::apply_settings(const TrackerSettings& settings, TimePoint now) {
  Parts& parts = *parts_;
  if (Result<> validity = check_settings(settings); !validity) {
    return validity;
  }
  parts.begin_step(now);
  const bool completes_arrival = std::ranges::any_of(settings.tenants, [&](const TenantSettings& tenant) {
    const LocalTenant* running = parts.pool.find_tenant(tenant.name);
    return running != nullptr && running->settings.is_arriving && !tenant.is_arriving;
  });
  for (const TenantId tenant : parts.pool.find_removed_tenants(settings)) {
    parts.borrowing.remove_tenant(tenant);
    parts.transfers.remove_tenant(tenant);
    if (parts.pool.find_tenant(tenant)->replica_pages > 0)
      parts.lending.settle_replica_pages(/*can_host=*/false);
  }
  const uint32_t old_required_pages = parts.pool.get_required_page_count();
  const TradingMode old_mode = parts.pool.get_mode();
  parts.context.max_bandwidth = settings.max_bandwidth;
  parts.context.reload_time = parts.context.now;
  parts.pool.apply_settings(settings);
  parts.gossip.apply_settings(settings);
  parts.borrowing.notice_excess_pages();
  const uint32_t required_pages = parts.pool.get_required_page_count();
  const bool was_shrinking_for_move = parts.is_shrinking_for_move;
  if (required_pages > old_required_pages)
    parts.is_shrinking_for_move = completes_arrival && (old_required_pages == 0 || was_shrinking_for_move);
  // The step gives new notices for what an earlier reload or a move still needs.
  if (required_pages < old_required_pages || settings.mode != old_mode ||
      (was_shrinking_for_move && !parts.is_shrinking_for_move)) {
    parts.pool.cancel_reload_notices();
    parts.lending.cancel_reload_notices();
  }
  parts.end_step_and_plan();
  return {};
}

std::vector<Effect> Tracker::take_effects() { return std::exchange(parts_->context.effects, {}); }

TimePoint Tracker::get_next_tick() const {
  const Parts& parts = *parts_;
  if (parts.is_shut_down) {
    return TimePoint::max();
  }
  const TimePoint next_plan = parts.context.is_plan_due ? parts.context.now : parts.next_plan;
  return std::min({next_plan, parts.next_deadline, parts.gossip.get_next_round()});
}

void Tracker::run_tick(TimePoint now) {
  Parts& parts = *parts_;
  if (parts.is_shut_down) {
    return;
  }
  parts.begin_step(now);
  if (std::exchange(parts.context.is_plan_due, false) || now >= parts.next_plan) {
    parts.publish_lease_changes();
    parts.next_plan = parts.policy->plan_trades(parts);
    parts.is_supply_stale = true;
  }
  parts.end_step();
  parts.gossip.run_round();
}

Result<> Tracker::on_control_message(std::string_view bytes, TimePoint now) {
  Parts& parts = *parts_;
  const Result<wire::Control> message = parse_control(bytes);
  if (!message) {
    ++parts.context.counters.invalid_messages;
    return tl::unexpected(message.error());
  }
  parts.begin_step(now);
  switch (message->kind_case()) {
    case wire::Control::kHeartbeat:
      parts.lending.on_heartbeat(*message);
      break;
    case wire::Control::kBorrowerClose:
      parts.lending.on_close(*message);
      break;
    case wire::Control::kRenewal:
      parts.gossip.get_offer_cache().refresh_offer(message->lender(),
                                                   decode_supply(message->renewal().supply()));
      parts.borrowing.on_renewal(*message);
      break;
    case wire::Control::kLenderClose:
      parts.gossip.get_offer_cache().refresh_offer(message->lender(), {});
      parts.borrowing.on_close(*message);
      break;
    case wire::Control::kUpgradeNotice:
      parts.context.emit_effect(effect::ExpectLenderUpgrade{message->lender()});
      break;
    case wire::Control::KIND_NOT_SET:
      break;
  }
  parts.end_step();
  return {};
}

Result<> Tracker::on_gossip_message(std::string_view bytes, TimePoint now) {
  Parts& parts = *parts_;
  const Result<wire::Gossip> message = parse_gossip(bytes);
  if (!message) {
    ++parts.context.counters.invalid_messages;
    return tl::unexpected(message.error());
  }
  if (!parts.is_shut_down) {
    // Gossip changes no lease, so it needs no step.
    parts.context.now = std::max(parts.context.now, now);
    parts.gossip.on_message(*message);
  }
  return {};
}

void Tracker::on_lender_event(Incarnation lender, LenderEvent event, TimePoint now) {
  parts_->begin_step(now);
  if (event == LenderEvent::kSlow) {
    parts_->borrowing.on_lender_slow(lender, parts_->get_offers());
  } else if (event == LenderEvent::kBlocked) {
    parts_->borrowing.on_lender_blocked(lender);
  } else if (event == LenderEvent::kCongested) {
    parts_->borrowing.on_lender_congested(lender, parts_->get_offers());
  } else {
    parts_->borrowing.set_lender_reachable(lender, event == LenderEvent::kReachable);
  }
  parts_->end_step();
}

void Tracker::on_transfer_rate(Incarnation lender, double bytes_per_second, TimePoint now) {
  parts_->begin_step(now);
  parts_->borrowing.set_transfer_rate(lender, bytes_per_second);
  parts_->end_step();
}

Duration Tracker::get_idle_age(TenantId tenant) const {
  const LocalTenant* record = parts_->pool.find_tenant(tenant);
  return record != nullptr ? record->settings.idle_age : kDefaultIdleAge;
}

void Tracker::on_tenant_report(TenantId tenant, const TenantReport& report, TimePoint now) {
  Parts& parts = *parts_;
  if (parts.pool.find_tenant(tenant) != nullptr) {
    parts.context.now = std::max(parts.context.now, now);
    parts.policy->on_tenant_report(tenant, report, now);
    parts.context.is_plan_due = true;
  }
}

void Tracker::set_empty_remote_pages(TenantId tenant, PagesByLender pages) {
  parts_->borrowing.set_empty_pages(tenant, std::move(pages));
}

void Tracker::set_cold_remote_pages(TenantId tenant, PagesByLender pages, TimePoint now) {
  parts_->begin_step(now);
  parts_->borrowing.send_cold_pages(tenant, std::move(pages));
  parts_->end_step();
}

void Tracker::record_dropped_items(const effect::DropRemotePages& drop, uint64_t item_count) {
  if (item_count == 0 || drop.cause == Cause::kDeleted) return;
  LossRecord& record = parts_->context.open_loss_record(drop.tenant, drop.lender);
  (drop.cause == Cause::kRecalled ? record.recalled_items : record.lender_lost_items) += item_count;
}

void Tracker::on_local_pages_released(TenantId tenant, std::span<const PageIndex> pages, TimePoint now) {
  parts_->begin_step(now);
  parts_->lending.route_pages(parts_->pool.accept_released_pages(tenant, pages));
  parts_->end_step();
}

void Tracker::on_remote_pages_released(TenantId tenant, Incarnation lender, std::span<const LeasedPage> pages,
                                       TimePoint now) {
  parts_->begin_step(now);
  parts_->borrowing.on_pages_released(tenant, lender, pages);
  parts_->end_step();
}

void Tracker::on_tenant_stopped(TenantId tenant, TimePoint now) {
  parts_->begin_step(now);
  parts_->pool.on_tenant_stopped(tenant);
  parts_->end_step_and_plan();
}

Result<> Tracker::check_lease_transfer(TenantId tenant) const {
  return parts_->transfers.check_transfer(tenant);
}

std::vector<NodeIdentity> Tracker::list_lenders(TenantId tenant) const {
  return parts_->transfers.list_lenders(tenant);
}

const NodeIdentity* Tracker::poll_lenders(std::span<const NodeIdentity> lenders, TimePoint start_time,
                                          TimePoint now) {
  parts_->begin_step(now);
  const NodeIdentity* silent = parts_->transfers.poll_lenders(lenders, start_time);
  parts_->end_step();
  return silent;
}

void Tracker::authorize_lease_transfer(TenantId tenant, Incarnation destination, TimePoint now) {
  parts_->begin_step(now);
  parts_->transfers.authorize_transfer(tenant, destination);
  parts_->end_step();
}

void Tracker::cancel_lease_transfer(TenantId tenant, TimePoint now) {
  parts_->begin_step(now);
  parts_->transfers.cancel_transfer(tenant);
  parts_->end_step();
}

std::string Tracker::commit_lease_transfer(TenantId tenant, TimePoint now) {
  parts_->begin_step(now);
  std::string ticket = parts_->transfers.commit_transfer(tenant);
  parts_->end_step();
  return ticket;
}

Result<> Tracker::claim_leases(TenantId tenant, std::string_view ticket, Duration timeout, TimePoint now) {
  if (parts_->pool.find_tenant(tenant) == nullptr) return make_error("this server has no tenant {}", tenant);
  parts_->begin_step(now);
  Result<> result = parts_->transfers.claim_leases(tenant, ticket, timeout);
  parts_->end_step();
  return result;
}

uint32_t Tracker::recall_lent_pages(uint32_t max_page_count, TimePoint now) {
  parts_->begin_step(now);
  const uint32_t page_count =
      parts_->lending.recall_any_pages(max_page_count, Duration::zero(), {.text = "operator recall"});
  parts_->end_step_and_plan();
  return page_count;
}

void Tracker::start_drain(Duration notice, TimePoint now) {
  parts_->begin_step(now);
  parts_->lending.start_drain(notice);
  parts_->end_step_and_plan();
}

void Tracker::start_open_ended_drain(TimePoint now) {
  parts_->begin_step(now);
  parts_->lending.start_drain(std::nullopt);
  parts_->end_step_and_plan();
}

void Tracker::announce_upgrade() {
  for (const auto& [borrower, session] : parts_->lending.get_sessions()) session.send_upgrade_notice();
}

void Tracker::stop_drain(TimePoint now) {
  parts_->begin_step(now);
  parts_->lending.stop_drain();
  parts_->end_step_and_plan();
}

Result<> Tracker::reserve_pages(std::string_view tenant_name, uint32_t page_count, Duration duration,
                                TimePoint now) {
  LocalTenant* tenant = parts_->pool.find_tenant(tenant_name);
  if (tenant == nullptr) {
    return make_error("this server has no tenant named '{}'", tenant_name);
  }
  if (page_count > 0 && parts_->pool.get_mode() == TradingMode::kOff) {
    return make_error("tenant '{}' cannot reserve memory while the trading mode is \"off\"", tenant_name);
  }
  parts_->begin_step(now);
  tenant->reserved_pages = page_count;
  tenant->reservation_end = page_count > 0 ? now + duration : now;
  parts_->end_step_and_plan();
  return {};
}

Result<> Tracker::forget_server(std::string_view name, TimePoint now) {
  parts_->context.now = std::max(parts_->context.now, now);
  if (!parts_->gossip.get_members().forget_server(name))
    return make_error("the fleet has no other server named '{}'", name);
  return {};
}

void Tracker::restore_members(std::span<const MemberSnapshot> members) {
  for (const MemberSnapshot& member : members) parts_->gossip.restore_member(member, /*is_forgotten=*/false);
}

void Tracker::restore_forgotten_members(std::span<const MemberSnapshot> members) {
  for (const MemberSnapshot& member : members) parts_->gossip.restore_member(member, /*is_forgotten=*/true);
}

void Tracker::restore_seeds(const SeedMembers& seeds) {
  parts_->gossip.get_seeds().restore_member_addresses(seeds);
}

void Tracker::prepare_shutdown(Duration timeout, TimePoint now) {
  parts_->begin_step(now);
  parts_->is_stopping = true;
  parts_->progress_time = now;
  parts_->lending.start_final_drain(timeout);
  parts_->end_step_and_plan();
}

bool Tracker::poll_shutdown(TimePoint now) {
  Parts& parts = *parts_;
  const uint32_t lent_pages = parts.lending.get_lent_page_count();
  if (std::exchange(parts.polled_lent_pages, lent_pages) > lent_pages ||
      std::ranges::any_of(parts.get_offers(),
                          [](const Offer& offer) { return offer.supply.idle_pages > 0; })) {
    parts.progress_time = now;
  }
  return lent_pages == 0 || now - parts.progress_time >= compute_offer_delay(parts.get_member_count());
}

void Tracker::shut_down(TimePoint now) {
  Parts& parts = *parts_;
  if (!std::exchange(parts.is_shut_down, true)) {
    parts.begin_step(now);
    parts.borrowing.shut_down();
    parts.lending.shut_down();
    parts.gossip.leave_fleet();
    parts.end_step();
  }
}

StatusSnapshot Tracker::get_status(TimePoint now) const { return make_status_snapshot(*parts_, now); }

LedgerSnapshot Tracker::get_ledger(TimePoint now) const { return make_ledger_snapshot(*parts_, now); }

std::vector<MemberSnapshot> Tracker::get_members() const {
  std::vector<MemberSnapshot> members;
  for (const MemberTable::Record& record : parts_->gossip.get_members().get_records()) {
    if (!record.is_forgotten) members.push_back(record.make_snapshot());
  }
  return members;
}

std::vector<MemberSnapshot> Tracker::get_forgotten_members() const {
  std::vector<MemberSnapshot> members;
  for (const MemberTable::Record& record : parts_->gossip.get_members().get_records()) {
    if (record.is_forgotten) members.push_back(record.make_snapshot());
  }
  return members;
}

Tracker::SeedMembers Tracker::get_seeds() const { return parts_->gossip.get_seeds().get_member_addresses(); }

std::vector<Trade> Tracker::get_recent_trades() const {
  return {parts_->context.trades.begin(), parts_->context.trades.end()};
}

std::string Tracker::save_state() const { return encode_state(*parts_, parts_->policy->save_state()); }

Result<> Tracker::restore_state(std::string_view bytes) {
  std::string_view policy_bytes;
  return decode_state(bytes, *parts_, policy_bytes).and_then([&] {
    return parts_->policy->restore_state(policy_bytes);
  });
}

bool Tracker::has_stopping_tenant() const { return !parts_->pool.get_stopping_tenants().empty(); }

std::vector<std::pair<PageIndex, uint32_t>> Tracker::list_pool_ranges() const {
  std::vector<std::pair<PageIndex, uint32_t>> ranges;
  for (const Ledger::Extent& extent : parts_->pool.get_ledger().get_extents()) {
    if (ranges.empty() || ranges.back().first + ranges.back().second != extent.first_page)
      ranges.emplace_back(extent.first_page, 0);
    ranges.back().second += extent.page_count;
  }
  return ranges;
}

}  // namespace memtide
