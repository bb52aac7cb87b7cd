#include "cache/space/job_planner.h"

#include <algorithm>
#include <cmath>

namespace memtide {
namespace {

// Evictions that take all of the CPU must not leave the link idle.
constexpr uint32_t kEvictionsPerDemotion = 4;
// Above this cpu_pressure, a clean copy is dropped with the items that have been read since its upload.
constexpr double kMaxKeepReadPressure = 1.0 / 8;
// A remote segment whose survivors the budget has cut stays worth compacting if the pressure rises a little.
constexpr double kRemoteYieldTolerance = 0.9;
// A writer waits this long for the slots of an oversized index. The sweep after a flush frees none until it
// ends.
constexpr Duration kMaxIndexShrinkWait = kTurnoverDuration;

class Planner {
 public:
  Planner(const SpaceSnapshot& snapshot, JobKinds refused_kinds)
      : snapshot_(snapshot),
        remote_(snapshot.remote),
        findings_(snapshot.findings),
        refused_kinds_(refused_kinds) {
    if (!snapshot.wait.suspends_demotion) return;
    refused_kinds_.set(static_cast<size_t>(JobKind::kDemote));
    if (count_unmoved_slots() <= 0) refused_kinds_.set(static_cast<size_t>(JobKind::kCompactRemote));
  }

  bool needs_space() const {
    return std::min(get_local_balance(), get_total_balance()) < snapshot_.optional_count ||
           lacks_free_slots();
  }

  JobPlan plan_job() const {
    for (const auto rule : {&Planner::plan_free_slot, &Planner::plan_transfer, &Planner::plan_bypass,
                            &Planner::plan_expiry, &Planner::plan_reclamation, &Planner::plan_release,
                            &Planner::plan_write_behind, &Planner::plan_idle_work}) {
      if (const JobPlan plan = (this->*rule)(); plan.kind != JobKind::kNone) return plan;
    }
    return {};
  }

 private:
  // Writers get their slots from garbage and clean copies, so with no transfer.
  JobPlan plan_free_slot() const {
    if (!lacks_free_slots()) return {};
    // A job without a slot waits for a clean copy to be dropped, and no compaction starts until it has ended.
    const bool job_lacks_slot = snapshot_.jobs.blocked_count > 0 &&
                                snapshot_.log.reclaiming_slot_count == 0 &&
                                snapshot_.log.free_slot_count < Log::kSpareSlotCount;
    if (stays_local() && !job_lacks_slot) return plan_if(true, JobKind::kCompactLocal);
    const bool has_time = !snapshot_.is_writer_waiting && snapshot_.release_count == 0;
    if (has_time && findings_.local_garbage_share >= kIdleGarbageShare && can_start(JobKind::kCompactLocal))
      return {JobKind::kCompactLocal};
    if (snapshot_.clean_count <= snapshot_.jobs.drop_count) return {};
    const bool keeps_read_items = has_time && snapshot_.budget.cpu_pressure < kMaxKeepReadPressure &&
                                  snapshot_.log.client_slot_count > 0 && can_start(JobKind::kKeepReadItems);
    return plan_if(true, keeps_read_items ? JobKind::kKeepReadItems : JobKind::kDropCleanCopy);
  }

  // One move at a time goes before the uploads, so that neither starves the other.
  JobPlan plan_transfer() const {
    if (remote_.free_slot_count <= snapshot_.output_reserve_count) return {};
    const bool can_upload = snapshot_.staged_count > 0 && can_start(JobKind::kUpload);
    if (count_unmoved_slots() > 0 && remote_.move_count < (can_upload ? 1 : snapshot_.max_staged_count) &&
        !needs_link_for_uploads() && can_start(JobKind::kMove)) {
      return {JobKind::kMove};
    }
    return plan_if(can_upload, JobKind::kUpload);
  }

  // Beside moves, uploads get half of the link, so writes that it could carry would use up the local slots.
  // Writes that outrun all of it end up waiting or evicting, and the moves then continue.
  bool needs_link_for_uploads() const {
    return count_spare_slots() < std::min(snapshot_.optional_count / 2, snapshot_.max_staged_count) &&
           count_pipelined_segments() > 0 && snapshot_.release_count == 0 && !snapshot_.is_writer_waiting &&
           !snapshot_.is_evicting;
  }

  // For a writer or an owner that may not wait, the tenant evicts what a cache of its local size would.
  JobPlan plan_bypass() const {
    if (!snapshot_.wait.bypasses_network || get_local_balance() >= 0 || uses_idle_link()) return {};
    if (const JobPlan plan = plan_move_targets(); plan.kind != JobKind::kNone) return plan;
    const bool overflows = snapshot_.live_count > snapshot_.local_count;
    const double min_share = overflows ? snapshot_.budget.cpu_pressure * CleaningBudget::kMaxLocalYield
                                       : snapshot_.budget.get_local_yield();
    if (has_local_garbage(min_share)) return plan_if(true, JobKind::kCompactLocal);
    return plan_eviction(JobKind::kEvictLocal);
  }

  // Writers can keep the local balance negative without an end, so a release that lacks leased slots does not
  // wait for plan_reclamation. One compaction runs at a time, and evictions continue during its transfers.
  JobPlan plan_move_targets() const {
    if (count_unmoved_slots() <= 0 || remote_.free_slot_count > snapshot_.output_reserve_count ||
        snapshot_.jobs.remote_gain > 0 || snapshot_.jobs.fetch_count > 0 ||
        snapshot_.wait.slot_wait >= kMaxCopyWait) {
      return {};
    }
    const JobPlan compaction = choose_remote_compaction(kIdleGarbageShare);
    const bool can_fetch = compaction.kind == JobKind::kFetchGarbage && has_spare_slots() &&
                           !refused_kinds_[static_cast<size_t>(JobKind::kFetchGarbage)];
    return can_fetch || can_start(compaction.kind) ? compaction : JobPlan();
  }

  JobPlan plan_expiry() const {
    return plan_if(findings_.has_expired_items && !snapshot_.is_writer_waiting, JobKind::kExpire);
  }

  // Both tiers together are short of slots. Garbage goes first, and then the earliest deadline.
  JobPlan plan_reclamation() const {
    const double balance = get_total_balance();
    if (balance >= snapshot_.optional_count) return {};
    const CleaningBudget& budget = snapshot_.budget;
    const double min_share =
        balance < 0 ? budget.get_remote_yield() * kRemoteYieldTolerance
                    : std::max(budget.get_remote_yield(), budget.remote_pressure * kIdleGarbageShare);
    const JobPlan compaction =
        choose_remote_compaction(std::max(kMinRemoteGarbageShare * (1 + budget.write_pressure), min_share));
    if (compaction.kind != JobKind::kNone && can_start(compaction.kind)) return compaction;
    if (balance >= 0) return {};
    if (has_local_garbage(budget.get_local_yield())) return plan_if(true, JobKind::kCompactLocal);
    if (should_compress()) return {JobKind::kCompress};
    if (compaction.kind != JobKind::kNone) {
      if (can_demote_for_reserve() && can_start(JobKind::kDemote)) return {};
      // A fetch needs local space, which only an eviction makes unless a leased slot is on its way.
      const bool needs_eviction = compaction.kind == JobKind::kFetchGarbage && get_local_balance() < 0 &&
                                  (!snapshot_.can_demote || snapshot_.jobs.remote_gain <= 0);
      if (!needs_eviction) return {};
      // Directories beyond their limit can fill all local slots, and go only with their segments.
      const bool evicts_remote = remote_.directory_surplus < 0 && findings_.is_remote_victim_first;
      return plan_eviction(evicts_remote ? JobKind::kEvictRemote : JobKind::kEvictLocal);
    }
    // A release evicts only as it runs out of slots, since it can be canceled or get replacements.
    if (get_local_balance() >= 1 + snapshot_.log.head_limit ||
        static_cast<double>(snapshot_.get_remote_surplus()) + snapshot_.jobs.remote_gain >
            snapshot_.remote_reserve_count + snapshot_.max_staged_count) {
      return {};
    }
    return plan_eviction(findings_.is_remote_victim_first ? JobKind::kEvictRemote : JobKind::kEvictLocal);
  }

  JobPlan plan_release() const {
    const int64_t target_count = int64_t{remote_.free_slot_count} - snapshot_.output_reserve_count;
    return plan_if(count_unmoved_slots() > std::max<int64_t>(target_count, 0) + snapshot_.jobs.fetch_count &&
                       get_local_balance() >= 1 && snapshot_.jobs.fetch_count < snapshot_.max_staged_count,
                   JobKind::kFetchReleased);
  }

  // Restores the local reserve and the clean copies, by compaction or demotion.
  JobPlan plan_write_behind() const {
    const double balance = get_local_balance();
    if (balance >= snapshot_.optional_count) return {};
    // Write-behind takes only the leased slots that neither a release nor the reserve needs.
    const int64_t leased_count = snapshot_.get_remote_surplus() - snapshot_.jobs.demotion_count;
    const bool has_leased_slots = leased_count > snapshot_.remote_reserve_count + count_unmoved_slots();
    const bool demotes = has_leased_slots || can_demote_for_reserve();
    // Demotion loses no item, so compaction is only worth what the CPU can spare.
    const bool is_urgent =
        has_idle_link() && (snapshot_.is_writer_waiting || 4 * balance < snapshot_.optional_count);
    const double pressure = is_urgent ? 1 : snapshot_.budget.cpu_pressure;
    if (stays_local() || has_local_garbage(has_leased_slots ? pressure * CleaningBudget::kMaxLocalYield
                                                            : snapshot_.budget.get_local_yield()))
      return plan_if(true, JobKind::kCompactLocal);
    if (should_compress()) return {JobKind::kCompress};
    JobPlan plan =
        plan_if(demotes && count_pipelined_segments() < snapshot_.max_staged_count, JobKind::kDemote);
    plan.is_required = balance < 0;
    return plan;
  }

  JobPlan plan_idle_work() const {
    if (snapshot_.is_writer_waiting) return {};
    if (has_local_garbage(kIdleGarbageShare) && snapshot_.log.free_slot_count >= Log::kSpareSlotCount)
      return plan_if(true, JobKind::kCompactLocal);
    const JobPlan compaction = choose_remote_compaction(
        std::max(kIdleGarbageShare, snapshot_.budget.remote_pressure * CleaningBudget::kMaxRemoteYield));
    if (compaction.kind != JobKind::kNone && can_start(compaction.kind)) return compaction;
    return plan_if(findings_.compression.has_work, JobKind::kCompress);
  }

  // No live item goes while slots are about to be freed in another way.
  JobPlan plan_eviction(JobKind kind) const {
    if (findings_.has_expired_items && snapshot_.wait.slot_wait < kMaxWriterWait)
      return plan_if(true, JobKind::kExpire);
    const bool is_urgent = snapshot_.is_writer_waiting || snapshot_.wait.bypasses_network;
    if (findings_.is_inspecting && (findings_.has_flushed_segments || !is_urgent)) return {};
    if (can_await_compression()) {
      if (findings_.compression.has_work && can_start(JobKind::kCompress))
        return {.kind = JobKind::kCompress, .is_required = true};
      if (findings_.is_training && snapshot_.release_count > 0 && !is_urgent) return {};
    }
    // The slots of a shrinking index and of a silent lender postpone only the eviction, since they are
    // uncertain.
    const uint32_t awaited_count =
        (snapshot_.wait.slot_wait < kMaxIndexShrinkWait ? snapshot_.pending_block_count : 0) +
        (snapshot_.wait.bypasses_network ? 0 : remote_.unavailable_slot_count);
    if (awaited_count > 0 && awaited_count >= -get_total_balance()) return {};
    return plan_if(true, snapshot_.wait.awaits_lent_pages ? JobKind::kAwaitLentPages : kind);
  }

  // Of the segments with `min_share` of garbage, if they have enough to free a slot. A tenant that evicts in
  // any case lets more collect, since several outputs are sorted by deadline.
  JobPlan choose_remote_compaction(double min_share) const {
    const auto& shares = findings_.remote_garbage_shares;
    if (shares.empty() || shares.front() < min_share) return {};
    if (shares.front() == 1) return {JobKind::kCompactRemote, 1, 0};
    const uint32_t max_output_count = std::min(snapshot_.max_output_count, remote_.free_slot_count);
    if (max_output_count == 0 || findings_.needs_local_slots) {
      // Compactions in progress will free leased slots.
      const bool waits = max_output_count == 0 && snapshot_.jobs.remote_gain > 0;
      return {waits ? JobKind::kCount : JobKind::kFetchGarbage};
    }
    JobPlan plan{JobKind::kCompactRemote};
    double garbage_count = 0;
    double live_count = 0;
    for (const double share : shares) {
      if (share < min_share) break;
      garbage_count += share;
      if (live_count >= max_output_count) continue;
      live_count += 1 - share;
      ++plan.source_count;
    }
    const bool has_more = shares.size() == Findings::kMaxRemoteCount && shares.back() >= min_share;
    if (garbage_count < (snapshot_.is_evicting && !has_more ? max_output_count : 1)) return {};
    // A partly filled output is copied again soon, so it is written only if no slot is freed without it.
    const double full_count = std::floor(live_count);
    plan.output_count = std::min(
        static_cast<uint32_t>(full_count) + (full_count == 0 || plan.source_count < full_count + 3 ? 1 : 0),
        max_output_count);
    return plan;
  }

  JobPlan plan_if(bool condition, JobKind kind) const {
    return {condition && can_start(kind) ? kind : JobKind::kNone};
  }

  // A job that copies has a spare slot of its own. Without one, the first still starts if no slot is on its
  // way.
  bool can_start(JobKind kind) const {
    if (kind == JobKind::kCount || refused_kinds_[static_cast<size_t>(kind)]) return false;
    if (kind < JobKind::kKeepReadItems) return true;
    const LogStatus& log = snapshot_.log;
    if (kind == JobKind::kFetchGarbage && (snapshot_.jobs.fetch_count >= snapshot_.max_staged_count ||
                                           get_local_balance() < -1 || snapshot_.wait.bypasses_network)) {
      return false;
    }
    if (has_spare_slots()) return true;
    const int64_t coming_count = log.reclaiming_slot_count + snapshot_.jobs.copying_count +
                                 (snapshot_.can_await_uploads() ? snapshot_.count_uploads() : 0);
    return kind < JobKind::kFetchGarbage && coming_count == 0;
  }

  bool has_spare_slots() const {
    return snapshot_.log.free_slot_count >= Log::kSpareSlotCount + snapshot_.jobs.copying_count;
  }

  // The local slots beyond the reserve that are free, or will be without a further job that copies.
  double get_local_balance() const {
    return count_spare_slots() +
           (snapshot_.can_await_uploads() ? static_cast<double>(snapshot_.count_uploads()) : 0);
  }
  // Likewise for both tiers.
  double get_total_balance() const {
    const int64_t leased_count = snapshot_.get_remote_surplus() + snapshot_.staged_count +
                                 snapshot_.upload_count - snapshot_.remote_reserve_count -
                                 count_unmoved_slots();
    return count_spare_slots() + snapshot_.jobs.remote_gain + static_cast<double>(leased_count);
  }
  double count_spare_slots() const {
    return static_cast<double>(snapshot_.local_surplus + snapshot_.log.reclaiming_slot_count +
                               snapshot_.clean_count) +
           snapshot_.jobs.local_gain;
  }
  bool lacks_free_slots() const {
    return snapshot_.local_surplus + snapshot_.log.reclaiming_slot_count + snapshot_.jobs.drop_count <
           int64_t{snapshot_.optional_free_count} + snapshot_.jobs.fetch_count;
  }

  int64_t count_unmoved_slots() const { return int64_t{remote_.releasing_slot_count} - remote_.move_count; }
  uint32_t count_pipelined_segments() const {
    return snapshot_.staged_count + snapshot_.upload_count + snapshot_.jobs.demotion_count;
  }
  // The local reserve may take all leased slots but those of remote compaction.
  bool can_demote_for_reserve() const {
    return get_local_balance() < 0 &&
           snapshot_.get_remote_surplus() - snapshot_.jobs.demotion_count > snapshot_.output_reserve_count;
  }
  bool has_idle_link() const { return count_pipelined_segments() < snapshot_.max_staged_count / 4; }
  // Most of a borrower's reserve is for its segments in flight, so evictions need not restore that part
  // first.
  bool uses_idle_link() const {
    const bool has_slots = !snapshot_.is_writer_waiting && snapshot_.release_count == 0 &&
                           snapshot_.log.client_slot_count + snapshot_.log.reclaiming_slot_count >
                               snapshot_.writer_reserve_count / 4;
    return (has_slots || snapshot_.eviction_run_count >= kEvictionsPerDemotion) && snapshot_.can_demote &&
           has_idle_link() && snapshot_.wait.slot_wait < kMaxCopyWait &&
           !refused_kinds_[static_cast<size_t>(JobKind::kDemote)] &&
           snapshot_.get_remote_surplus() > snapshot_.output_reserve_count;
  }
  // Instead of an eviction or a demotion, while the writers have slots. An overflowing tenant can have plain
  // values without an end, so a release of leased pages would miss its notice.
  bool should_compress() const {
    return findings_.compression.has_work && can_start(JobKind::kCompress) &&
           !snapshot_.wait.bypasses_network &&
           !(count_unmoved_slots() > 0 && snapshot_.budget.is_overflowing()) &&
           snapshot_.log.client_slot_count + snapshot_.clean_count > snapshot_.get_min_writer_count();
  }
  // Plain values may fit once they are compressed, unless new keys force evictions anyway. A writer waits for
  // that only if a release has taken its slots.
  bool can_await_compression() const {
    const bool has_time =
        snapshot_.release_count > 0 ? snapshot_.wait.slot_wait < kMaxCopyWait : !snapshot_.is_writer_waiting;
    return has_time && !snapshot_.wait.has_waiting_owner && !snapshot_.budget.is_overflowing();
  }
  // Writers then wait for compaction as in a tenant without lenders, so that no lender's crash loses an item.
  bool stays_local() const { return snapshot_.fits_floor && has_local_garbage(0); }
  bool has_local_garbage(double min_share) const {
    return findings_.local_garbage_share >= std::max(kMinLocalGarbageShare, min_share);
  }

  const SpaceSnapshot& snapshot_;
  const RemoteStatus& remote_;
  const Findings& findings_;
  JobKinds refused_kinds_;
};

}  // namespace

bool needs_space(const SpaceSnapshot& snapshot) { return Planner(snapshot, {}).needs_space(); }

JobPlan plan_next_job(const SpaceSnapshot& snapshot, JobKinds refused_kinds) {
  return Planner(snapshot, refused_kinds).plan_job();
}

}  // namespace memtide
