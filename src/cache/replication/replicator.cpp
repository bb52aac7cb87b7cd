#include "cache/replication/replicator.h"

#include <algorithm>
#include <cmath>

#include "base/arithmetic.h"

namespace memtide {
namespace {

// Maintenance runs at least once a second, and that step must begin a census.
constexpr Duration kCensusInterval = std::chrono::milliseconds(900);
constexpr uint32_t kSegmentsPerStep = 512;
// A larger tenant's census waits until the time and the slots that have changed amount to its segments.
constexpr uint64_t kSegmentsPerInterval = 4096;
constexpr uint64_t kSegmentsPerChange = 16;
// A segment that is freed within this many seconds is not worth its transfers. The mean rate of such frees
// is over as many censuses, and so is the time for which unneeded pages are kept.
constexpr uint32_t kMinLifetimeCensusCount = 4;
// Load comes in bursts, so replication yields for this long after the last sign of it.
constexpr Duration kYieldDuration = std::chrono::milliseconds(250);
// A link that lags behind the first copies is near its limit also between the lags, for seconds.
constexpr Duration kLinkYieldDuration = std::chrono::seconds(4);
// A tenant asks for no more pages than it fills in about a second, so that few are granted in vain.
constexpr uint64_t kMaxUnusedBytes = 256 * kMiB;

uint32_t count_segment_ids(const Log& log) { return log.get_end_id() - kFirstSegmentId; }

bool has_first_copy_transfers(const RemoteStatus& remote, const Replicator::Load& load) {
  return load.has_staged_segments || remote.upload_count + remote.move_count + remote.read_count > 0;
}

}  // namespace

MaintenanceStatus Replicator::run_step(TimePoint now, const RemoteStatus& remote, const Load& load) {
  if (remote.page_count + remote.replica_page_count + counted_.page_count + counted_.replica_page_count == 0)
    return MaintenanceStatus::kIdle;
  if (!has_spare_capacity(now, remote, load)) {
    const bool lags_behind_first_copies = remote.is_link_limited && has_first_copy_transfers(remote, load);
    resume_time_ =
        std::max(resume_time_.load(), now + (lags_behind_first_copies ? kLinkYieldDuration : kYieldDuration));
  }
  const bool can_copy = now >= resume_time_.load();
  // Under max_bandwidth, a second write would delay the next upload.
  tier_.set_replicates_uploads(can_copy && has_lasting_uploads_ && !remote.is_throttled);
  if (continue_census(now, remote, load.is_evicting)) return MaintenanceStatus::kWorking;
  if (std::exchange(added_page_count_, remote.added_replica_page_count) != remote.added_replica_page_count)
    next_candidate_ = 0;
  // A failure usually means that pages have been revoked, and the notice is on its way.
  const bool has_failed = remote.replica_failure_count != failure_count_;
  return can_copy && !has_failed && start_copies(now, load) ? MaintenanceStatus::kWorking
                                                            : MaintenanceStatus::kIdle;
}

ReplicaReport Replicator::get_report(TimePoint now) const {
  const std::map<Incarnation, ReplicaCounts> counts = tier_.count_replica_pages();
  const std::scoped_lock lock(mutex_);
  ReplicaReport report{.lender_survival_share = census_.survival_shares.lender,
                       .rack_survival_share = census_.survival_shares.rack,
                       .written_bytes = tier_.get_replicated_bytes()};
  uint32_t unused_count = 0;
  for (const auto& [lender, count] : counts) {
    report.page_count += count.page_count;
    unused_count += count.unused_count;
    if (lender == kLostFirstLender) report.orphan_count = count.mirrored_count;
  }
  if (now < resume_time_.load()) return report;
  const Balance balance = compute_balance(census_, counts, now);
  double missing_count = 0;
  for (const auto& [lender, count] : balance.missing_counts) missing_count += count;
  for (const auto& [lender, count] : balance.surplus_counts) unused_count -= count;
  const auto max_count = static_cast<double>(
      subtract_saturating<uint64_t>(kMaxUnusedBytes / geometry_.page_bytes, unused_count));
  for (const auto& [lender, count] : balance.missing_counts) {
    if (count > 0 && max_count > 0)
      report.missing_counts[lender] = std::ceil(count * std::min(1.0, max_count / missing_count));
  }
  return report;
}

Replicator::Balance Replicator::compute_balance(const Census& census,
                                                const std::map<Incarnation, ReplicaCounts>& counts,
                                                TimePoint now) {
  LenderTable lenders = census.lenders;
  Balance balance;
  for (const auto& [lender, target_count] : census.target_counts) {
    if (lenders.at(lender)->get_state(now) != LenderState::kAvailable) continue;
    const auto found = counts.find(lender);
    balance.missing_counts[lender] =
        subtract_saturating(target_count, found != counts.end() ? found->second.mirrored_count : 0);
  }
  std::map<Incarnation, uint32_t> unavailable_counts;
  for (const auto& [lender, count] : counts) {
    if (count.unused_count == 0) continue;
    lenders[lender] = count.lender;
    const bool is_available = count.lender->get_state(now) == LenderState::kAvailable;
    (is_available ? balance.surplus_counts : unavailable_counts)[lender] = count.unused_count;
  }
  match_unused_pages(balance.missing_counts, balance.surplus_counts, lenders);
  balance.surplus_counts.merge(unavailable_counts);
  return balance;
}

bool Replicator::has_spare_capacity(TimePoint now, const RemoteStatus& remote, const Load& load) const {
  if (load.is_short_of_space || remote.is_link_limited ||
      (remote.is_throttled && has_first_copy_transfers(remote, load)))
    return false;
  return options_.replication_budget->has_spare_cpu(now);
}

bool Replicator::is_census_due(const RemoteStatus& remote) const {
  const auto count_change = [&](auto member) -> uint64_t {
    return std::max(remote.*member, counted_.*member) - std::min(remote.*member, counted_.*member);
  };
  const uint64_t page_count =
      count_change(&RemoteStatus::replica_page_count) + count_change(&RemoteStatus::added_replica_page_count);
  const uint64_t change_count =
      count_change(&RemoteStatus::transfer_count) + count_change(&RemoteStatus::freed_count) +
      count_change(&RemoteStatus::usable_slot_count) + count_change(&RemoteStatus::free_slot_count) +
      (page_count * geometry_.slots_per_page) +
      ((tier_.get_replicated_bytes() - counted_bytes_) / geometry_.segment_bytes);
  return (interval_count_ * kSegmentsPerInterval) + (change_count * kSegmentsPerChange) >=
         count_segment_ids(log_);
}

void Replicator::add_target_page(const SegmentCopies& segment) {
  if (!segment.is_orphan && target_pages_.emplace(segment.first_lender, segment.first_page).second)
    ++target_counts_[segment.first_lender];
}

bool Replicator::continue_census(TimePoint now, const RemoteStatus& remote, bool is_evicting) {
  if (next_id_ == 0) {
    if (now < interval_time_ + kCensusInterval) return false;
    interval_time_ = now;
    ++interval_count_;
    if (!is_census_due(remote)) {
      failure_count_ = remote.replica_failure_count;
      next_candidate_ = 0;
      return false;
    }
    next_id_ = kFirstSegmentId;
    segments_.reserve(count_segment_ids(log_));
  }
  const size_t first_index = segments_.size();
  const SegmentId end_id = std::min(next_id_ + kSegmentsPerStep, log_.get_end_id());
  tier_.describe_copies(std::exchange(next_id_, end_id), end_id, now, segments_, lenders_);
  for (const SegmentCopies& segment : std::span(segments_).subspan(first_index)) {
    if (segment.has_replica) add_target_page(segment);
  }
  if (end_id < log_.get_end_id()) return true;
  next_id_ = 0;
  finish_census(now, remote, is_evicting);
  return false;
}

void Replicator::finish_census(TimePoint now, const RemoteStatus& remote, bool is_evicting) {
  Census census{.lenders = std::exchange(lenders_, {})};
  census.survival_shares = compute_survival_shares(segments_, census.lenders);
  const uint32_t interval_count = std::exchange(interval_count_, 0);
  free_rate_ =
      std::lerp(free_rate_, static_cast<double>(remote.freed_count - counted_.freed_count) / interval_count,
                1.0 / kMinLifetimeCensusCount);
  const auto expiring_count = static_cast<size_t>(free_rate_ * kMinLifetimeCensusCount);
  has_lasting_uploads_ = expiring_count <= segments_.size();

  // Their copies make the next census due.
  const size_t max_count = kSegmentsPerInterval + (count_segment_ids(log_) / kSegmentsPerChange);
  candidates_ = {};
  next_candidate_ = 0;
  for (const SegmentCopies& segment :
       select_candidates(std::exchange(segments_, {}), expiring_count, is_evicting, max_count)) {
    add_target_page(segment);
    candidates_.push_back(segment.handle);
  }
  target_pages_ = {};
  census.target_counts = std::exchange(target_counts_, {});
  // The mirrors of the next uploads are leased in advance, which saves reading those back.
  const double next_slot_count =
      has_lasting_uploads_
          ? static_cast<double>(std::min<uint64_t>(
                (remote.uploaded_count - counted_.uploaded_count) / interval_count, remote.free_slot_count))
          : 0;
  for (auto& [lender, count] : census.target_counts)
    count += static_cast<uint32_t>(std::ceil(
        next_slot_count / static_cast<double>(geometry_.slots_per_page * census.target_counts.size())));
  counted_ = remote;
  counted_bytes_ = tier_.get_replicated_bytes();
  failure_count_ = remote.replica_failure_count;

  return_surplus_pages(census, now);
  const std::scoped_lock lock(mutex_);
  census_ = std::move(census);
}

void Replicator::return_surplus_pages(const Census& census, TimePoint now) {
  Balance balance = compute_balance(census, tier_.count_replica_pages(), now);
  std::erase_if(balance.surplus_counts, [](const auto& entry) { return entry.second == 0; });
  surplus_census_count_ = balance.surplus_counts.empty() ? 0 : surplus_census_count_ + 1;
  if (surplus_census_count_ <= kMinLifetimeCensusCount) return;
  surplus_census_count_ = 0;
  for (const auto& [lender, count] : balance.surplus_counts) tier_.return_unused_replica_pages(lender, count);
}

bool Replicator::start_copies(TimePoint now, const Load& load) {
  const size_t end = std::min(next_candidate_ + kSegmentsPerStep, candidates_.size());
  for (; next_candidate_ < end; ++next_candidate_) {
    if (!tier_.try_protect_segment(candidates_[next_candidate_], load.has_spare_slots, now)) return false;
  }
  return next_candidate_ < candidates_.size();
}

}  // namespace memtide
