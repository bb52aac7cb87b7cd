#include "market/curve/curve_estimator.h"

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "market/curve/large_item_sample.h"
#include "market/curve/reuse_history.h"
#include "market/curve/shadow_queue.h"
#include "market/curve/unread_write_sample.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

constexpr size_t kEventsPerApplication = 128;
// Reached only if the thread that holds the queue is descheduled. Further events are dropped.
constexpr size_t kMaxBufferedEvents = 16'384;

// These limit the time spent on curves. A new one needs this many events, stores of the first bucket's bytes,
// this share of the last one's window, or the maximum interval, which bounds how far before its start a surge
// can be dated.
constexpr size_t kEventsPerCurve = 64;
constexpr double kWindowSharePerCurve = 1.0 / 16;
constexpr Duration kMaxCurveInterval = std::chrono::seconds(2);

size_t choose_key_limit(uint64_t tenant_bytes) {
  constexpr uint64_t kSlotBytes = 21;
  const uint64_t slot_count =
      std::bit_floor(std::clamp<uint64_t>(tenant_bytes / 200 / kSlotBytes, 1U << 15, 1U << 18));
  return slot_count / 4 * 3;  // Up to this load the hash table reuses erased slots instead of growing.
}

// A hit on a key in the head generation changes nothing. This per-thread filter drops such repeats, so that
// a hot key in the sample causes no shared write.
bool is_repeated_hit(const KeyEvent& event, uint64_t generation_salt) {
  thread_local std::array<uint64_t, 1024> recent_hits{};
  if (event.kind != KeyEvent::Kind::kHit) return false;
  const uint64_t fingerprint = event.hash ^ generation_salt;
  return std::exchange(recent_hits[(event.hash >> 32) % recent_hits.size()], fingerprint) == fingerprint;
}

// An event's size is an estimate: it anticipates compression, and lacks the metadata of a remote item. The
// items within these distances must not pass for cold ones, so the distances follow what the items really
// take.
void correct_item_sizes(double estimated_bytes, const ResidentItems& resident, MissCurve& curve) {
  if (estimated_bytes == 0) return;
  const double factor = std::max(1.0, static_cast<double>(resident.byte_count) / estimated_bytes);
  curve.active_bytes *= factor;
  curve.unread_write_bytes *= factor;
  curve.uniform_unread_write_bytes *= factor;
}

}  // namespace

struct CurveEstimator::State {
  State(uint64_t tenant_bytes, size_t key_limit, size_t events_per_second_budget)
      : queue(tenant_bytes, key_limit, events_per_second_budget),
        large_items(tenant_bytes),
        history(tenant_bytes),
        curve(std::make_shared<MissCurve>(MissCurve{.tenant_bytes = tenant_bytes})) {}

  std::mutex buffer_mutex;  // Guards the next two members. Held only to append or to swap.
  // Without the few events that have not been applied.
  void visit_state(auto& visit) {
    visit(unix_now, queue, large_items, unread_writes, applied_unix_now, history, curve, interval_counts,
          interval_event_count, interval_start, interval_start_get_count);
  }

  std::vector<KeyEvent> buffered_events;
  UnixSeconds unix_now = 0;

  std::mutex queue_mutex;  // Guards the remaining members. Locked before buffer_mutex.
  std::vector<KeyEvent> applied_events;
  ShadowQueue queue;
  LargeItemSample large_items;
  UnreadWriteSample unread_writes;
  UnixSeconds applied_unix_now = 0;
  ReuseHistory history;
  std::shared_ptr<const MissCurve> curve;
  ReuseCounts interval_counts;
  size_t interval_event_count = 0;
  std::optional<TimePoint> interval_start;
  uint64_t interval_start_get_count = 0;
};

CurveEstimator::CurveEstimator(uint64_t tenant_bytes)
    : CurveEstimator(tenant_bytes, choose_key_limit(tenant_bytes), ShadowQueue::kEventsPerSecondBudget) {}

CurveEstimator::CurveEstimator(uint64_t tenant_bytes, size_t key_limit, size_t events_per_second_budget)
    : state_(std::make_unique<State>(tenant_bytes, key_limit, events_per_second_budget)) {
  publish_queue_state();
}

CurveEstimator::~CurveEstimator() = default;

void CurveEstimator::record_events(std::span<const KeyEvent> events, UnixSeconds now) {
  const uint64_t salt = generation_salt_.load(std::memory_order_relaxed);
  const auto threshold = static_cast<float>(get_threshold());
  const float threshold_per_byte = threshold_per_byte_.load(std::memory_order_relaxed);
  std::unique_lock buffer_lock(state_->buffer_mutex, std::defer_lock);
  std::vector<KeyEvent>& buffer = state_->buffered_events;
  for (const KeyEvent& event : events) {
    // The use of a large item does not advance the head generation unless the uniform sample has it.
    const bool is_large = static_cast<float>(event.item_bytes) * threshold_per_byte > threshold;
    if (!is_large && (!is_sampled(event.hash) || is_repeated_hit(event, salt))) continue;
    if (!buffer_lock) buffer_lock.lock();
    if (buffer.size() < kMaxBufferedEvents) buffer.push_back(event);
  }
  if (!buffer_lock) return;
  state_->unix_now = now;
  if (buffer.size() < kEventsPerApplication) return;
  buffer_lock.unlock();
  if (const std::unique_lock queue_lock(state_->queue_mutex, std::try_to_lock); queue_lock) {
    apply_buffered_events();
  }
}

void CurveEstimator::clear() {
  const std::scoped_lock lock(state_->queue_mutex);
  apply_buffered_events();
  state_->queue.clear();
  state_->history.record_flush(state_->queue);
  state_->large_items.clear();
  state_->unread_writes.clear();
  publish_queue_state();
}

void CurveEstimator::set_tenant_bytes(uint64_t tenant_bytes) {
  const std::scoped_lock lock(state_->queue_mutex);
  const uint64_t old_bytes = state_->curve->tenant_bytes;
  if (tenant_bytes <= 2 * old_bytes && old_bytes <= 2 * tenant_bytes) return;
  ShadowQueue queue(tenant_bytes, choose_key_limit(tenant_bytes), ShadowQueue::kEventsPerSecondBudget);
  queue.inherit_unread_writes(state_->queue);
  state_->queue = std::move(queue);
  state_->large_items = LargeItemSample(tenant_bytes);
  state_->unread_writes.reset_generations();
  state_->history = ReuseHistory(tenant_bytes);
  state_->curve = std::make_shared<MissCurve>(MissCurve{.tenant_bytes = tenant_bytes});
  state_->interval_counts = {};
  publish_queue_state();
}

std::shared_ptr<const MissCurve> CurveEstimator::estimate_curve(TimePoint now, uint64_t get_count,
                                                                Duration idle_age,
                                                                const ResidentItems& resident) {
  State& state = *state_;
  const std::scoped_lock lock(state.queue_mutex);
  apply_buffered_events();
  state.queue.record_time(now);
  if (state.interval_start) {
    const Duration elapsed = now - *state.interval_start;
    const double window_seconds = std::min(state.curve->window_seconds, to_seconds(idle_age));
    const bool is_outdated = state.interval_event_count >= kEventsPerCurve || elapsed >= kMaxCurveInterval ||
                             state.interval_counts.stored_bytes >= state.curve->get_bucket_start(1) ||
                             to_seconds(elapsed) >= window_seconds * kWindowSharePerCurve;
    if (elapsed <= Duration::zero() || !is_outdated) return state.curve;
    state.history.add_interval(std::exchange(state.interval_counts, {}),
                               static_cast<double>(get_count - state.interval_start_get_count),
                               to_seconds(elapsed), idle_age, state.queue);
    state.queue.set_pause_generation(state.history.get_pause_generation());
    auto curve = std::make_shared<MissCurve>(state.history.build_curve(idle_age));
    state.queue.measure_idle_times(now, idle_age, *curve);
    if (curve->active_bytes == 0) state.history.record_idle_period(state.queue);
    curve->uniform_unread_write_bytes = curve->unread_write_bytes;
    if (const auto distance =
            state.unread_writes.measure_distance(now, state.applied_unix_now, idle_age, state.queue))
      curve->unread_write_bytes = std::max({curve->unread_write_bytes, *distance, 1.0});  // 0 means none.
    const double missing_bytes =
        state.large_items.correct_curve(now, idle_age, state.queue.get_threshold(), *curve);
    correct_item_sizes(state.queue.estimate_newest_bytes(resident.item_count) + missing_bytes, resident,
                       *curve);
    state.curve = std::move(curve);
    state.interval_event_count = 0;
  }
  state.interval_start = now;
  state.interval_start_get_count = get_count;
  return state.curve;
}

size_t CurveEstimator::get_memory_bytes() const {
  const std::scoped_lock lock(state_->queue_mutex);
  return sizeof(State) + state_->queue.get_memory_bytes() + state_->large_items.get_memory_bytes() +
         state_->unread_writes.get_memory_bytes();
}

void CurveEstimator::apply_buffered_events() {
  State& state = *state_;
  {
    const std::scoped_lock lock(state.buffer_mutex);
    state.applied_events.swap(state.buffered_events);
    state.applied_unix_now = state.unix_now;
  }
  if (state.applied_events.empty()) return;
  for (const KeyEvent& event : state.applied_events) {
    state.queue.apply_event(event, state.applied_unix_now, state.interval_counts);
    state.large_items.apply_event(event, state.queue.get_threshold());
    state.unread_writes.apply_event(event, state.large_items.get_threshold_per_byte(), state.queue);
  }
  state.interval_event_count += state.applied_events.size();
  state.applied_events.clear();
  publish_queue_state();
}

void CurveEstimator::publish_queue_state() {
  const auto store_if_changed = [](auto& target, auto value) {
    if (target.load(std::memory_order_relaxed) != value) target.store(value, std::memory_order_relaxed);
  };
  store_if_changed(threshold_, state_->queue.get_threshold());
  store_if_changed(threshold_per_byte_, state_->large_items.get_threshold_per_byte());
  store_if_changed(generation_salt_,
                   hash_integer(state_->queue.get_head_generation(), std::bit_cast<uintptr_t>(this)));
}

void CurveEstimator::visit_state(StateWriter& visit) const {
  const std::scoped_lock lock(state_->queue_mutex, state_->buffer_mutex);
  visit(*state_);
}

void CurveEstimator::visit_state(StateReader& visit) {
  visit(*state_);
  require_state(state_->curve != nullptr, "the estimator has no curve");
  publish_queue_state();
}

}  // namespace memtide
