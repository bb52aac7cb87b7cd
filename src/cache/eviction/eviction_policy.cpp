#include "cache/eviction/eviction_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace memtide::eviction {

void EvictionPolicy::record_events(std::span<const AccessEvent> events, UnixSeconds now) {
  {
    const std::scoped_lock lock(pending_mutex_);
    now_ = std::max(now_, now);
    // Bounds the memory while the thread that holds table_mutex_ is descheduled.
    if (pending_events_.size() < kMaxSlotCount) {
      pending_events_.insert(pending_events_.end(), events.begin(), events.end());
    }
  }
  if (const std::unique_lock lock(table_mutex_, std::try_to_lock); lock) apply_pending_events();
}

bool EvictionPolicy::should_renew(ItemClass item_class, uint32_t item_bytes, uint64_t hash) const {
  const int max_renewal_count = get_rule(item_class, item_bytes, hash);
  // The index cannot count renewals. Instead, each key is refused in one of every max_renewal_count + 1
  // periods, which makes its count uniform from 0 to max_renewal_count.
  const uint64_t period = (epoch_.load(std::memory_order_relaxed) / kRenewalEpochs) + get_fingerprint(hash);
  return max_renewal_count > 0 && period % (max_renewal_count + 1) != 0;
}

void EvictionPolicy::advance_epoch(const EpochSummary& summary) {
  epoch_ = summary.epoch;
  const std::scoped_lock lock(table_mutex_);
  apply_pending_events();
  const bool has_regret = table_.get_regret_detector().finish_epoch();
  if (has_regret) fallback_end_epoch_ = summary.epoch + kFallbackEpochs;
  table_.advance_epoch(summary.capacity_bytes,
                       has_regret ? kFallbackEvidenceShare : 1 - (1 / kEvidenceEpochs));

  const int lru_lifetime = std::min(table_.get_lru_lifetime(), kMaxHorizon);
  const bool is_fallback = summary.epoch < fallback_end_epoch_ || requires_lru_;
  const bool has_single_reads =
      table_.get_single_read_detector().finish_epoch(summary.local_horizon_share) && !is_fallback;
  const bool uses_lru = is_fallback || has_single_reads || lru_lifetime == kMaxHorizon;
  publish_rules(uses_lru ? LifetimePlan{} : plan_lifetimes(table_.get_histograms(), lru_lifetime),
                lru_lifetime, summary.horizon);
  // Without renewals the horizon is at least LRU's lifetime, and a minimum would only add its own error.
  const bool has_renewed_items = summary.epoch < renewal_end_epoch_;
  min_write_lifetime_ = keeps_unread_writes_ && !requires_lru_ && has_renewed_items ? lru_lifetime : 0;
  if (!has_single_reads) return;
  // Such an item is then due when its segment is, which has the deadline of its write.
  for (GroupIndex group = kReadLater; group < kGroupCount; group += kItemClassCount) {
    for (std::atomic<Rule>& rule : rules_[group]) rule.store(-kMaxHorizon, std::memory_order_relaxed);
  }
}

void EvictionPolicy::clear() {
  const std::scoped_lock lock(table_mutex_);
  apply_pending_events();
  table_.remove_all_keys();
}

void EvictionPolicy::apply_pending_events() {
  {
    const std::scoped_lock lock(pending_mutex_);
    applied_events_.swap(pending_events_);
    table_.set_time(now_);
  }
  for (const AccessEvent& event : applied_events_) table_.record_event(event);
  applied_events_.clear();
}

// True if the items of `group` have been read, and none has yet been followed until `lru_lifetime`.
bool EvictionPolicy::is_young_read_group(GroupIndex group, int lru_lifetime) const {
  if (group % kItemClassCount < kReadAtOnce) return false;
  const auto found = table_.get_histograms().find(group);
  return found == table_.get_histograms().end() ||
         found->second[get_age_bin(lru_lifetime - 1)].exposure_count == 0;
}

// The cache, not the plan, determines the horizon: the real lifetime at offset 0. Scaling all lifetimes with
// it spreads the plan's error over the groups in proportion. A young read group is exempt: the plan keeps all
// of its items, and no sample justifies evicting them before unread ones.
void EvictionPolicy::publish_rules(const LifetimePlan& plan, int lru_lifetime, int64_t horizon) {
  const auto get_lifetime = [&](const GroupLifetimes& group, int lane) {
    const double position = (lane + 0.5) / kLaneCount;
    const double lifetime = group.lifetimes[lane];
    return lifetime > lru_lifetime ? lifetime * (1 + (kLifetimeSpread * (1 - position))) : lifetime;
  };
  double longest_lifetime = lru_lifetime;
  for (const GroupLifetimes& group : plan)
    longest_lifetime = std::max(longest_lifetime, get_lifetime(group, 0));
  // Items get older by one epoch in each, so the horizon can grow no faster.
  // A read of most items makes them all young, which shortens the horizon as it does LRU's lifetime.
  const int lru_change = lru_lifetime - std::exchange(lru_lifetime_, lru_lifetime);
  const int horizon_change = -lru_change > lru_lifetime / 2 ? lru_change : 1;
  reference_lifetime_ = std::clamp<double>(reference_lifetime_ + horizon_change, lru_lifetime,
                                           std::min<double>(longest_lifetime, kMaxHorizon));
  const double scale =
      static_cast<double>(std::clamp<int64_t>(horizon, 0, kMaxHorizon)) / reference_lifetime_;
  const auto make_rule = [&](double lifetime) {
    static_assert(2 * (1 + kLifetimeSpread) * kMaxLifetime / kRenewalEpochs < INT8_MAX);
    return static_cast<Rule>(std::lround(lifetime > kMaxHorizon
                                             ? 2 * (lifetime - kMaxHorizon) / kRenewalEpochs
                                             : std::min(0.0, lifetime - reference_lifetime_) * scale));
  };

  const Rule lru_rule = make_rule(lru_lifetime);
  auto planned = plan.begin();
  for (GroupIndex group = 0; group < kGroupCount; ++group) {
    const bool is_planned = planned != plan.end() && planned->group == group;
    const Rule default_rule = is_young_read_group(group, lru_lifetime) ? 0 : lru_rule;
    const bool is_kept = keeps_unread_writes_ && is_unread_write(group % kItemClassCount);
    for (int lane = 0; lane < kLaneCount; ++lane) {
      const bool is_default = !is_planned || planned->lifetimes[lane] == lru_lifetime;
      const Rule rule = is_default ? default_rule : make_rule(get_lifetime(*planned, lane));
      if (rule > 0 && !is_kept) renewal_end_epoch_ = epoch_ + kMaxHorizon;
      rules_[group][lane].store(is_kept ? std::max<Rule>(rule, 0) : rule, std::memory_order_relaxed);
    }
    if (is_planned) ++planned;
  }
}

}  // namespace memtide::eviction
