#include "transport/flow_control/link_controller.h"

#include <cmath>

namespace memtide {
namespace {

// A read timeout above this declares a slow network, and scales the limits below.
constexpr Duration kMinTimeScale = std::chrono::milliseconds(50);
// The time scale is divided by these. The comments give the results for its minimum.
constexpr int kDelayTargetDivisor = 100;  // 0.5 ms, to which half of the base round trip is added.
constexpr int kUsualSilenceDivisor = 25;  // 2 ms
constexpr int kMinDeadlineDivisor = 6;    // 8.3 ms

constexpr Duration kLatencyResolution = std::chrono::microseconds(100);
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(1);

// Fewer samples say nothing about a silence that one read in thousands meets.
constexpr uint64_t kMinProgressCount = 1000;
// How long a lender counts as congested after the latest sign of it.
constexpr Duration kCongestionDuration = std::chrono::milliseconds(500);
// Spans the longest gap between chunks.
constexpr Duration kLagDuration = std::chrono::milliseconds(250);
// A lender is slow if its outages, which decay over 200 read timeouts, add up to 10: 5% of the time.
constexpr int kOutageDecayTimeouts = 200;
constexpr int kSlowOutageTimeouts = 10;

}  // namespace

void LinkController::record_read(const RoundTrip& round_trip) {
  const std::scoped_lock lock(mutex_);
  const DelaySample sample = measure_delay(round_trip);
  pacer_.record_sample(sample, 0);
  apply_sample(sample);
  latency_.record_latency(std::max(round_trip.arrival_time - round_trip.send_time, kLatencyResolution));
  publish_latency();
}

void LinkController::record_silence(Duration silence) {
  const std::scoped_lock lock(mutex_);
  latency_.record_silence(silence);
  publish_latency();
}

// Each get of a replicated item reads the value, so small changes are not written.
void LinkController::publish_latency() {
  const Duration published = lender_.get_expected_latency();
  if (std::chrono::abs(latency_.get_mean() - published) > std::max(published / 4, kLatencyResolution / 2))
    lender_.set_expected_latency(latency_.get_mean());
}

Duration LinkController::get_hedge_delay() const {
  const std::scoped_lock lock(mutex_);
  return std::max(latency_.get_p99(), kMinHedgeDelay);
}

void LinkController::record_chunk(const RoundTrip& round_trip, size_t unanswered_bytes) {
  const std::scoped_lock lock(mutex_);
  const DelaySample sample = measure_delay(round_trip);
  last_chunk_time_ = sample.send_time;
  pacer_.record_sample(sample, unanswered_bytes);
  apply_sample(sample);
}

Duration LinkController::get_time_scale() const {
  return std::max(settings_.get_read_timeout(), kMinTimeScale);
}

DelaySample LinkController::measure_delay(const RoundTrip& round_trip) {
  // A round trip of zero says only that one of the hosts, and not the network, has caused the delay.
  if (round_trip.get_network_time() > Duration::zero())
    base_round_trip_.record_sample(round_trip.get_network_time(), round_trip.arrival_time);
  const Duration base = base_round_trip_.get_value();
  const Duration delay_target = (get_time_scale() / kDelayTargetDivisor) + (base / 2);
  jitter_.record_sample(round_trip.send_time, round_trip.get_network_time(), delay_target);
  return {.send_time = round_trip.send_time,
          .arrival_time = round_trip.arrival_time,
          .base_round_trip = base,
          .queueing_delay = round_trip.get_network_time() - base - jitter_.get_value(),
          .jitter = jitter_.get_value(),
          .delay_target = delay_target};
}

void LinkController::apply_sample(const DelaySample& sample) {
  const TimePoint now = sample.arrival_time;
  const bool has_transfers = now - last_chunk_time_ < kCongestionDuration && now >= pacer_.get_resume_time();
  const ReadGate::SheddingDecision decision = gate_.record_sample(sample, has_transfers);
  // The gate's gain outlasts an overload by seconds, which a tenant's local slots do not.
  const bool is_urgent = lender_.has_urgent_transfers(now);
  const bool stops_transfers = decision.has_standing_queue || (decision.needs_link && !is_urgent);
  if (is_urgent) pacer_.resume_transfers(sample);
  if (is_urgent && !pacer_.is_congested()) lender_.set_full_until(now);
  if (stops_transfers && has_transfers && pacer_.has_large_window()) {
    pacer_.drain_queue(sample);  // It can be this window's own queue.
  } else if (stops_transfers) {
    pacer_.stop_transfers(now, has_transfers ? &sample : nullptr);
    lender_.set_full_until(pacer_.get_resume_time());
  } else if (const auto& change = decision.path_change) {
    base_round_trip_.set_value(base_round_trip_.get_value() + change->added_delay, now);
    // Other borrowers on this path may need longer to find the change, and transfers would hide it from them.
    pacer_.stop_transfers(now + change->detection_time);
  }
  if (const TimePoint opening_time = gate_.get_opening_time(); opening_time > opening_time_.load()) {
    opening_time_ = opening_time;
    add_outage(opening_time - now, opening_time);
  }
  if (pacer_.is_link_limited()) record_lag(now);
  if (pacer_.is_congested() && now >= next_congestion_event_time_) {
    next_congestion_event_time_ = now + kCongestionDuration;
    on_event_(LenderEvent::kCongested);
  }
}

void LinkController::record_progress(Duration silence, TimePoint now) {
  // A longer one is a fault, which says nothing about the reads after it.
  if (silence > settings_.get_read_timeout()) return;
  const std::scoped_lock lock(mutex_);
  longest_silence_.record_value(silence, now);
  ++progress_count_;
}

void LinkController::record_lag(TimePoint now) { lender_.set_link_limited_until(now + kLagDuration); }

void LinkController::record_throttling(TimePoint now) { lender_.set_throttled_until(now + kLagDuration); }

void LinkController::record_outage(Duration duration, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  add_outage(duration, now);
}

void LinkController::record_suspicion(Duration duration, TimePoint now) {
  const Duration timeout = settings_.get_read_timeout();
  const Duration excess = duration - (kSlowOutageTimeouts * timeout);
  const std::scoped_lock lock(mutex_);
  if (excess > Duration::zero()) {
    const std::optional<TimePoint> previous_time = std::exchange(long_suspicion_end_time_, now);
    if (previous_time && excess * kOutageDecayTimeouts > (now - *previous_time) * kSlowOutageTimeouts) {
      recent_outage_ = {};
      return on_event_(LenderEvent::kSlow);
    }
  }
  add_outage(std::min(duration, kMaxOutageTimeouts * timeout), now);
}

// Outages that several workers report at once count once.
void LinkController::add_outage(Duration duration, TimePoint end_time) {
  if (end_time <= outage_end_time_) return;
  const Duration timeout = settings_.get_read_timeout();
  const Duration elapsed = end_time - std::exchange(outage_end_time_, end_time);
  const double decay_factor = std::exp(-to_seconds(elapsed) / to_seconds(kOutageDecayTimeouts * timeout));
  recent_outage_ =
      std::chrono::duration_cast<Duration>(decay_factor * recent_outage_) + std::min(duration, elapsed);
  if (recent_outage_ <= kSlowOutageTimeouts * timeout) return;
  recent_outage_ = {};
  on_event_(LenderEvent::kSlow);
}

Duration LinkController::get_read_deadline() const {
  const Duration timeout = settings_.get_read_timeout();
  const std::scoped_lock lock(mutex_);
  if (progress_count_ < kMinProgressCount) return timeout;
  const Duration silence = longest_silence_.get_value().value_or(timeout);
  return std::min(std::max(2 * silence, get_time_scale() / kMinDeadlineDivisor), timeout);
}

Duration LinkController::get_probe_timeout() const {
  const std::scoped_lock lock(mutex_);
  return (get_time_scale() / kUsualSilenceDivisor) + (2 * base_round_trip_.get_value());
}

size_t LinkController::get_max_backlog_bytes() const {
  const std::scoped_lock lock(mutex_);
  if (pacer_.is_congested()) return 0;
  // The injected latency keeps a transfer in the backlog, but not in the window.
  const Duration base = std::max(base_round_trip_.get_value(), Duration(std::chrono::microseconds(1)));
  return 2 * pacer_.get_window_bytes() * (1 + (settings_.injected_latency.load() / base));
}

Duration LinkController::get_stall_timeout() const {
  const std::scoped_lock lock(mutex_);
  return get_time_scale() + (2 * (base_round_trip_.get_value() + jitter_.get_value()));
}

LinkController::TransferAllowance LinkController::get_transfer_allowance(size_t unanswered_bytes) const {
  const std::scoped_lock lock(mutex_);
  return {.chunk_bytes = pacer_.get_chunk_bytes(unanswered_bytes), .gap = pacer_.get_chunk_gap()};
}

}  // namespace memtide
