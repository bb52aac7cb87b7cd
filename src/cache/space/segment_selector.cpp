#include "cache/space/segment_selector.h"

#include <algorithm>
#include <array>
#include <functional>

#include "base/arithmetic.h"
#include "base/prefetch.h"
#include "cache/cleaner/item_reviewer.h"
#include "cache/space/job_planner.h"

namespace memtide {
namespace {

// A search stands for one cleaning for each this many segments. At most that share of a tier is therefore
// evicted before new garbage is seen.
constexpr size_t kMaxSegmentsPerCleaning = 256;
// Likewise, while the CleaningBudget tolerates garbage in any case.
constexpr size_t kMaxSegmentsPerBusyCleaning = 64;
// Small segments lower that count to one for each this many bytes. Otherwise the searches would take several
// times the CPU of the cleanings.
constexpr size_t kCleanedBytesPerVisit = 128;
// Between two searches, a plan ranks only this many segments of a tier, whatever its size.
constexpr size_t kMaxRankedCount = 2 * Findings::kMaxRemoteCount;
constexpr size_t kPrefetchDistance = 8;  // In segments.
// A cleaning that frees less of its segment has freed almost nothing.
constexpr double kMinYieldShare = 1.0 / 16;
// While a writer waits, this many such cleanings in a row count as one stall.
constexpr double kCleaningsPerStall = 4;
// With this Stall::copy_debt, only the items of the current epoch survive an eviction.
constexpr double kMaxCopyDebt = 16;

// How far a stalled cleaner departs from the order of deadlines, in epochs. Each stall doubles it.
int64_t get_stall_margin(EvictionTime time, double stall) {
  if (stall < 1) return 0;
  return (1 + (time.get_horizon() / ItemReviewer::kEarlyEvictionDivisor))
         << std::min(static_cast<int>(stall) - 1, kAccessEpochBits + 1);
}

}  // namespace

double SegmentSelector::get_garbage_share(const Segment& segment) const {
  const uint32_t used_bytes = segment.get_used_bytes();
  const double live_bytes = subtract_saturating(used_bytes, segment.dead_bytes.load());
  const bool is_full = geometry_.segment_bytes - used_bytes < geometry_.max_record_bytes + kSealTagBytes;
  return 1 - (live_bytes / (is_full ? used_bytes : geometry_.segment_bytes));
}

void SegmentSelector::find_candidates(SpaceSnapshot& snapshot, std::span<const SegmentId> skipped_ids) {
  time_ = snapshot.time;
  Findings& findings = snapshot.findings;
  static constexpr std::array kLocalGroups{Group::kClient, Group::kSurvivor, Group::kOverflow, Group::kClean};
  const std::vector local_shares =
      update_garbage(local_garbage_, {kLocalGroups, kMinLocalGarbageShare, 1}, snapshot.budget,
                     [&](const Segment& segment, double share) {
                       // The survivors of a clean segment would be uploaded again.
                       return (SegmentOrder::get_group(segment) != Group::kClean || snapshot.fits_floor ||
                               share >= kIdleGarbageShare) &&
                              std::ranges::count(skipped_ids, segment.id) == 0 && frees_local_slot(segment);
                     });
  findings.local_garbage_share = local_shares.empty() ? 0 : local_shares.front();
  static constexpr std::array kRemoteGroups{Group::kRemote};
  std::vector remote_shares =
      update_garbage(remote_garbage_, {kRemoteGroups, kMinRemoteGarbageShare, Findings::kMaxRemoteCount},
                     snapshot.budget, [&](const Segment& segment, double share) {
                       return share == 1 ? is_cleanable(segment) : frees_leased_slot(snapshot, segment);
                     });
  // A RemoteCompactor would fail on these again, and copy the sources before them without an end.
  for (size_t index = remote_shares.size(); index-- > 1;) {
    if (!remote_garbage_.segments[index]->maintenance.needs_local_slots) continue;
    remote_garbage_.segments.erase(remote_garbage_.segments.begin() + static_cast<ptrdiff_t>(index));
    remote_shares.erase(remote_shares.begin() + static_cast<ptrdiff_t>(index));
  }
  findings.remote_garbage_shares.assign(remote_shares.begin(), remote_shares.end());
  findings.needs_local_slots =
      !remote_shares.empty() && get_remote_garbage().front()->maintenance.needs_local_slots;
  Segment* victim = find_remote_victim(snapshot);
  findings.is_remote_victim_first =
      victim != nullptr && SegmentOrder::choose_earlier(victim, find_local_victim({})) == victim;
}

bool SegmentSelector::discard_outdated_candidates() {
  const auto is_outdated = [](const GarbageList& list) { return !list.is_current && !list.has_eviction; };
  if (is_outdated(local_garbage_) || is_outdated(remote_garbage_)) {
    discard_candidates();
    return true;
  }
  local_garbage_.has_eviction = remote_garbage_.has_eviction = true;
  return false;
}

std::vector<double> SegmentSelector::update_garbage(GarbageList& list, const GarbageQuery& query,
                                                    const CleaningBudget& budget,
                                                    GarbagePredicate is_eligible) const {
  size_t segment_count = 0;
  for (const Group group : query.groups) segment_count += order_.get_count(group);
  const size_t max_cleaning_count =
      segment_count /
      std::clamp<size_t>(geometry_.segment_bytes / kCleanedBytesPerVisit, 1,
                         std::max(budget.get_local_yield(), budget.get_remote_yield()) > kMinYieldShare
                             ? kMaxSegmentsPerBusyCleaning
                             : kMaxSegmentsPerCleaning);
  // Only the segments that are returned are checked, since `is_eligible` takes locks.
  const auto select_segments = [&](std::span<Segment* const> segments) {
    std::vector<std::pair<double, Segment*>> ranks;
    for (size_t index = kPrefetchDistance; Segment * segment : segments) {
      if (index < segments.size())
        prefetch_range<PrefetchIntent::kRead>(reinterpret_cast<const char*>(segments[index++]), 0,
                                              sizeof(Segment));
      if (!segment->is_sealed() || std::ranges::count(query.groups, SegmentOrder::get_group(*segment)) == 0)
        continue;
      if (const double share = get_garbage_share(*segment); share >= query.min_share)
        ranks.emplace_back(share, segment);
    }
    const auto get_key = [](const auto& rank) { return std::pair(rank.first, -int64_t{rank.second->id}); };
    const size_t max_count = Findings::kMaxRemoteCount + max_cleaning_count;
    std::vector<double> shares;
    list.segments.clear();
    for (std::span rest(ranks); !rest.empty() && shares.size() < query.max_count;) {
      const std::span best = rest.first(std::min(rest.size(), max_count));
      std::ranges::nth_element(rest, rest.begin() + std::ssize(best), std::greater(), get_key);
      std::ranges::sort(best, std::greater(), get_key);
      rest = rest.subspan(best.size());
      for (const auto& [share, segment] : best) {
        if (shares.size() < query.max_count) {
          if (!is_eligible(*segment, share)) continue;
          shares.push_back(share);
        }
        list.segments.push_back(segment);
      }
    }
    if (list.segments.size() > kMaxRankedCount) {
      list.runners_up.insert(list.runners_up.end(), list.segments.rbegin(),
                             list.segments.rend() - kMaxRankedCount);
      list.segments.resize(kMaxRankedCount);
    }
    return shares;
  };
  if (list.cleaning_count < max_cleaning_count) {
    for (; list.segments.size() < kMaxRankedCount && !list.runners_up.empty(); list.runners_up.pop_back()) {
      if (std::ranges::count(list.segments, list.runners_up.back()) == 0)
        list.segments.push_back(list.runners_up.back());
    }
    if (list.segments.empty()) return {};
    if (std::vector shares = select_segments(list.segments); !shares.empty()) return shares;
  }
  list = {.cleaning_count = 0, .is_current = true};
  std::vector<Segment*> segments;
  segments.reserve(segment_count);
  for (const Group group : query.groups)
    std::ranges::copy(order_.get_segments(group), std::back_inserter(segments));
  return select_segments(segments);
}

// The cleaner packs items that are being read together. A writer does not wait for a long run of such
// segments, if a client segment is older than all the items that the run has kept.
Segment* SegmentSelector::find_local_victim(const Stall& stall) const {
  const auto is_eligible = [&](const Segment& segment) { return frees_local_slot(segment); };
  Segment* client = order_.find_earliest(Group::kClient, is_eligible);
  Segment* victim = client;
  for (const Group group : {Group::kSurvivor, Group::kOverflow, Group::kClean})
    victim = SegmentOrder::choose_earlier(victim, order_.find_earliest(group, is_eligible));
  // Pinned chains can move from one open segment to the next without an end.
  if (client != nullptr && client->deadline == victim->deadline && !victim->is_sealed()) return client;
  const bool skips_run = client != nullptr && client->is_sealed() &&
                         client->deadline < std::min({victim->deadline + get_stall_margin(time_, stall.count),
                                                      stall.earliest_deadline, time_.epoch});
  return skips_run ? client : victim;
}

Segment* SegmentSelector::find_remote_victim(const SpaceSnapshot& snapshot) const {
  // The search would visit all segments in vain.
  if ((snapshot.findings.has_flushed_segments && snapshot.findings.is_inspecting) ||
      snapshot.remote.usable_slot_count + snapshot.remote.releasing_slot_count == 0) {
    return nullptr;
  }
  return order_.find_earliest(
      Group::kRemote, [&](const Segment& segment) { return frees_leased_slot(snapshot, segment); },
      remote_garbage_.victim_cursor);
}

// A segment that fills slowly has recent items too, so it goes to the back until it has not grown for a lap.
// An overflow segment that stays open for that long is merged into another.
Segment* SegmentSelector::find_demotion_victim(const SpaceSnapshot& snapshot, bool is_required) {
  // That frees no slot if it opens another, so write-behind would repeat it without an end.
  const bool takes_open_segment = is_required || snapshot.log.client_segment_count != client_segment_count_;
  const auto is_eligible = [&](const Segment& segment) {
    return (segment.is_sealed() ? segment.kind != SegmentKind::kOverflow : takes_open_segment) &&
           frees_local_slot(segment);
  };
  while (Segment* segment = order_.find_oldest(is_eligible)) {
    const uint32_t used_bytes = segment->get_used_bytes();
    if ((segment->kind == SegmentKind::kClient && segment->is_sealed()) ||
        std::exchange(segment->maintenance.requeued_bytes, used_bytes) == used_bytes) {
      if (!segment->is_sealed()) client_segment_count_ = snapshot.log.client_segment_count;
      return segment;
    }
    order_.requeue_segment(*segment);
  }
  return nullptr;
}

Segment* SegmentSelector::find_staged_segment() const {
  return order_.find_earliest(
      Group::kOverflow, [&](const Segment& segment) { return segment.is_sealed() && is_cleanable(segment); });
}

// The items of a silent lender stay readable for as long as the reserve lasts.
Segment* SegmentSelector::find_clean_segment(const SpaceSnapshot& snapshot) const {
  Segment* segment = order_.find_earliest(Group::kClean, [&](const Segment& candidate) {
    return is_cleanable(candidate) && has_available_lender(candidate, snapshot.now);
  });
  if (segment != nullptr || snapshot.local_surplus + snapshot.log.reclaiming_slot_count >= 0) return segment;
  return order_.find_earliest(Group::kClean,
                              [&](const Segment& candidate) { return is_cleanable(candidate); });
}

// From the second stall on, each doubles how early an item can be evicted. After a read of all items, their
// deadlines are far from those of their segments, and the margin must not jump past the earliest ones.
CleaningPlan SegmentSelector::plan_eviction(const SpaceSnapshot& snapshot, const Segment& segment) const {
  const EvictionEpoch deadline = segment.deadline;
  if (segment.state == SegmentState::kRemote) {
    const double yield = snapshot.budget.get_remote_yield();
    return {CleaningGoal::kEvict, deadline, yield > kMinYieldShare ? 1 - yield : 1};
  }
  const Stall& stall = local_stall_;
  const EvictionEpoch last_epoch = snapshot.time.epoch - 1;  // The items of this epoch go last.
  EvictionEpoch max_deadline = deadline + get_stall_margin(snapshot.time, stall.eviction_count - 1);
  if (snapshot.wait.longest_wait < kMaxCopyWait)
    max_deadline = std::max(deadline, std::min(max_deadline, last_epoch));
  const EvictionEpoch earliest_deadline = std::clamp(stall.earliest_deadline, deadline, max_deadline);
  const int64_t excess = std::max<int64_t>(get_stall_margin({}, stall.eviction_count - 1) - 1, 0);
  const auto debt_margin =
      static_cast<int64_t>(static_cast<double>(last_epoch - deadline) * stall.copy_debt / kMaxCopyDebt);
  return {CleaningGoal::kEvict,
          std::max({deadline, deadline + debt_margin, std::min(max_deadline, earliest_deadline + excess)})};
}

// Segments whose items have all been read free nothing, and can follow each other for a whole pass. That pass
// counts as one stall, unless a writer is waiting for it.
bool SegmentSelector::record_result(const SpaceSnapshot& snapshot, CleaningGoal goal, bool is_remote,
                                    const JobResult& result) {
  ++local_garbage_.cleaning_count;
  ++remote_garbage_.cleaning_count;
  const double yield = 1 - (static_cast<double>(result.retained_bytes) / geometry_.segment_bytes);
  if (is_remote) {  // What an eviction or a compaction has left is compacted next.
    for (const JobResult::Source& source : result.sources) {
      Segment* segment = log_.find_live_segment(source.handle);
      if (segment != nullptr && std::ranges::count(remote_garbage_.segments, segment) == 0)
        remote_garbage_.segments.push_back(segment);
    }
  } else if (goal != CleaningGoal::kCompact && goal != CleaningGoal::kKeepRead) {
    Stall& stall = goal == CleaningGoal::kEvict ? local_stall_ : demotion_stall_;
    const double min_yield = snapshot.budget.get_local_yield();
    stall.copy_debt =
        min_yield > kMinYieldShare ? std::clamp(stall.copy_debt + min_yield - yield, 0.0, kMaxCopyDebt) : 0;
    stall.earliest_deadline = std::min(stall.earliest_deadline, result.survivor_deadline);
    const double pass_count =
        std::max<double>(goal == CleaningGoal::kEvict ? snapshot.capacity_count : snapshot.local_count, 1);
    stall.count += 1 / (snapshot.is_writer_waiting ? kCleaningsPerStall : pass_count);
    stall.eviction_count +=
        1 / (snapshot.wait.longest_wait >= kMaxCopyWait ? kCleaningsPerStall : pass_count);
    if (yield > kMinYieldShare) stall = {.copy_debt = stall.copy_debt};
  }
  return yield > kMinYieldShare;
}

bool SegmentSelector::is_cleanable(const Segment& segment) const {
  return !segment.maintenance.is_claimed && !segment.is_being_written && log_.is_live(segment);
}

// A segment in a page that is being released is moved instead.
bool SegmentSelector::frees_local_slot(const Segment& segment) const {
  return is_cleanable(segment) && !log_.is_draining(segment);
}

// The survivors of a segment in a page that is being released need a free slot in another page.
bool SegmentSelector::frees_leased_slot(const SpaceSnapshot& snapshot, const Segment& segment) const {
  const RemoteStatus& remote = snapshot.remote;
  const bool needs_output_slot =
      remote.releasing_slot_count > 0 && snapshot.output_reserve_count > 0 && remote.free_slot_count == 0;
  const auto& backlogged = snapshot.backlogged_lenders;
  return is_cleanable(segment) && has_available_lender(segment, snapshot.now) &&
         (backlogged.empty() ||
          std::ranges::count(backlogged, log_.get_remote_location(segment).lender->get_incarnation()) == 0) &&
         !(needs_output_slot && remote_tier_.is_draining(segment));
}

bool SegmentSelector::has_available_lender(const Segment& segment, TimePoint now) const {
  // A clean segment can have lost its remote copy since the last step.
  return segment.remote_copy_count > 0 &&
         log_.get_remote_location(segment).lender->get_state(now) == LenderState::kAvailable;
}

}  // namespace memtide
