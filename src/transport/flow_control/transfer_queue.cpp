#include "transport/flow_control/transfer_queue.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// A longer silence makes the lender suspect.
constexpr Duration kTransferTimeout = std::chrono::seconds(2);
// How often a silence is measured, and a wait between chunks is computed again: item reads may shorten a gap,
// and a reload may raise max_bandwidth.
constexpr Duration kCheckInterval = std::chrono::milliseconds(5);
// Each stall doubles the stall timeout, so that transfers finish on a link that is often silent. Each success
// multiplies it by this.
constexpr double kStallTimeoutDecay = 15.0 / 16;

}  // namespace

void TransferQueue::add_transfer(Transfer transfer) {
  entries_.push_back({.transfer = std::move(transfer), .has_failed = is_stalled_});
}

void TransferQueue::finish_request(uint32_t length, bool has_succeeded) {
  --unanswered_count_;
  unanswered_bytes_ -= length;
  answered_bytes_ += length;
  if (abandoned_count_ > 0) {
    --abandoned_count_;
    return;
  }
  Entry& entry = *std::ranges::find_if(entries_, &Entry::unanswered_count);
  --entry.unanswered_count;
  entry.has_failed |= !has_succeeded;
}

void TransferQueue::record_arrival(const std::optional<RoundTrip>& round_trip) {
  check_time_.reset();
  silence_ = {};
  if (round_trip) {
    controller_.record_chunk(*round_trip, unanswered_bytes_ + std::exchange(answered_bytes_, 0));
    lender_.get_transfer_backlog().max_bytes = controller_.get_max_backlog_bytes();
  }
  set_stalled(false);
}

void TransferQueue::fail_transfers() {
  abandon_entries();
  abandoned_count_ = unanswered_count_ = unanswered_bytes_ = 0;
  record_arrival(std::nullopt);
}

TimePoint TransferQueue::run_step(TimePoint now) {
  // The end of a handshake is an answer too. A change of the cluster key repeats it.
  if (!std::exchange(was_connected_, connection_.is_connected()) && was_connected_)
    record_arrival(std::nullopt);
  check_silence(now);
  const TimePoint send_time = send_chunks(now);
  complete_entries();
  if (!is_waiting_for_lender()) return send_time;
  if (!check_time_) check_time_ = now;
  return std::min(send_time, *check_time_ + kCheckInterval);
}

bool TransferQueue::is_waiting_for_lender() const {
  return unanswered_count_ > 0 || (!connection_.is_connected() && !entries_.empty());
}

Duration TransferQueue::get_stall_timeout() const {
  return std::chrono::duration_cast<Duration>(stall_timeout_factor_ * controller_.get_stall_timeout());
}

void TransferQueue::check_silence(TimePoint now) {
  if (!check_time_ || now < *check_time_ + kCheckInterval) return;
  // A late check means that this thread was not running.
  silence_ += std::min(now - *std::exchange(check_time_, now), 2 * kCheckInterval);
  const Duration timeout = is_stalled_ ? kTransferTimeout : std::min(get_stall_timeout(), kTransferTimeout);
  if (silence_ >= timeout) connection_.poll_replies();
  if (silence_ < timeout || !is_waiting_for_lender()) return;
  // The connector has a timeout of its own.
  if (silence_ >= kTransferTimeout && connection_.is_connected()) return connection_.handle_timeout();
  if (is_stalled_) return;
  set_stalled(true);
  stall_timeout_factor_ *= 2;
  connection_.detach_buffers();
  abandon_entries();
}

void TransferQueue::set_stalled(bool is_stalled) {
  if (std::exchange(is_stalled_, is_stalled) == is_stalled) return;
  lender_.get_transfer_backlog().is_stalled = is_stalled;
  if (!is_stalled) scheduler_.notify_waiters();
}

void TransferQueue::abandon_entries() {
  abandoned_count_ = unanswered_count_;
  for (Entry& entry : entries_) {
    entry.has_failed |= entry.has_unsent_bytes() || entry.unanswered_count > 0;
    entry.unanswered_count = 0;
  }
}

void TransferQueue::complete_entries() {
  while (!entries_.empty() && !entries_.front().has_unsent_bytes() &&
         entries_.front().unanswered_count == 0) {
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    if (!entry.has_failed) stall_timeout_factor_ = std::max(1.0, stall_timeout_factor_ * kStallTimeoutDecay);
    connection_.complete_transfer(std::move(entry.transfer.on_complete), !entry.has_failed);
  }
}

TimePoint TransferQueue::send_chunks(TimePoint now) {
  for (Entry& entry : entries_) {
    while (entry.has_unsent_bytes() && connection_.is_connected()) {
      const LinkController::TransferAllowance allowance =
          controller_.get_transfer_allowance(unanswered_bytes_);
      if (allowance.chunk_bytes == 0) return TimePoint::max();
      if (bandwidth_charge_.bytes_per_second != scheduler_.get_settings().max_bandwidth)
        bandwidth_charge_ = {};
      if (bandwidth_charge_.end_time > now) controller_.record_throttling(now);
      const TimePoint send_time = std::max(chunk_time_ + allowance.gap, bandwidth_charge_.end_time);
      if (send_time > now) return std::min(send_time, now + kCheckInterval);
      send_chunk(entry, allowance.chunk_bytes, now);
    }
  }
  return TimePoint::max();
}

void TransferQueue::send_chunk(Entry& entry, size_t max_bytes, TimePoint now) {
  chunk_.clear();
  size_t byte_count = 0;
  while (entry.has_unsent_bytes() && byte_count < max_bytes) {
    TransferPiece& rest = entry.transfer.pieces[entry.piece_index];
    const auto length = static_cast<uint32_t>(std::min<size_t>(rest.length, max_bytes - byte_count));
    chunk_.emplace_back(rest).length = length;
    rest.offset += length;
    rest.length -= length;
    rest.bytes += length;
    byte_count += length;
    if (rest.length == 0) ++entry.piece_index;
  }
  entry.unanswered_count += chunk_.size();
  unanswered_count_ += chunk_.size();
  unanswered_bytes_ += byte_count;
  chunk_time_ = now;
  bandwidth_charge_ = scheduler_.charge_bandwidth(byte_count, now);
  connection_.send_chunk(entry.transfer.is_write, chunk_);
}

}  // namespace memtide
