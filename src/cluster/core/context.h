// What the parts of one tracker share: its identity, the current time, randomness and its outputs.
// Not thread-safe.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "base/arithmetic.h"
#include "cluster/core/effects.h"
#include "cluster/core/messages.pb.h"
#include "cluster/core/snapshots.h"

namespace memtide {

// How long a borrower avoids a slow lender, at most.
inline constexpr Duration kSlowLenderPenalty = std::chrono::seconds(30);
// A lender with many borrowers may be slow because of them. Each time that they all find it slow, about this
// many leave, so that the rest can stay once the load has fallen.
inline constexpr uint32_t kLeavingBorrowerCount = 8;

struct TrackerContext {
  void emit_effect(Effect effect) { effects.push_back(std::move(effect)); }
  void log_event(std::string text) { emit_effect(effect::Log{.text = std::move(text)}); }
  void log_warning(std::string text) {
    emit_effect(effect::Log{.is_warning = true, .text = std::move(text)});
  }
  // These add the protocol version and, to a control message, the sender.
  void send_control(const std::string& address, wire::Control& message);
  void send_gossip(const std::string& address, wire::Gossip& message);
  // Answers `received` with the end of its session.
  void refuse_session(const wire::Control& received);
  // Sets the sequence number and the time. Ignores a trade of no pages.
  void record_trade(Trade trade);
  // Finds or adds the record, and makes it the latest. The reference is valid until the next call.
  LossRecord& open_loss_record(TenantId tenant, Incarnation lender);
  // Uniform in [0, bound).
  size_t draw_index(size_t bound) { return random() % bound; }
  // Uniform within a tenth of `interval`.
  Duration add_jitter(Duration interval);
  // How long the holder of a page that a reload needs has to find another. It outlasts a tolerated outage.
  Duration get_reload_notice() const { return lease_term; }
  // Less than two terms, after which a reload must be complete.
  Duration get_max_reload_notice() const { return 9 * lease_term / 5; }

  // Without the effects, and without the members that TrackerOptions sets.
  void visit_state(auto& visit) {
    visit(reload_time, now, random, max_bandwidth, supply, is_plan_due, counters, unreplaced_pages, losses,
          trades, transfer_authorizations, transferring_tenants);
  }

  NodeIdentity node;
  Duration lease_term;
  TimePoint reload_time;      // When settings were last applied.
  uint32_t worker_count = 1;  // These two as in TrackerOptions.
  uint64_t max_borrower_connections = UINT64_MAX;
  TimePoint now;
  std::mt19937_64 random;
  uint64_t max_bandwidth = 0;  // As in TrackerSettings.
  Supply supply;
  bool is_plan_due = false;  // Something has happened that the policy should act on.
  std::vector<Effect> effects;
  TrackerCounters counters;
  std::map<TenantId, uint64_t> unreplaced_pages;  // Each tenant's part of that counter.
  std::vector<LossRecord> losses;                 // The latest last.
  std::deque<Trade> trades;
  std::map<TenantId, wire::TransferAuthorization> transfer_authorizations;  // Every heartbeat has them.
  std::set<TenantId> transferring_tenants;  // Their leases are in transit, so they get no remote page.
};

}  // namespace memtide
