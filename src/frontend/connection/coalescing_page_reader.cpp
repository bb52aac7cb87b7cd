#include "frontend/connection/coalescing_page_reader.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// A read then waits an eighth of a round trip on average.
constexpr int kStartsPerRoundTrip = 4;
// A timer for less would cost more than it saves.
constexpr Duration kMinInterval = std::chrono::microseconds(250);
constexpr Duration kMaxInterval = std::chrono::milliseconds(2);
// The latest batch has this part of the weight in the moving average.
constexpr int kRoundTimeDivisor = 16;

}  // namespace

void CoalescingPageReader::start_reads(std::span<PageRead> reads, std::function<void()> on_complete) {
  const TimePoint now = get_time_();
  if (held_batches_.empty() && now >= next_start_time_)
    return start_batch({reads, std::move(on_complete)}, now);
  held_batches_.push_back({reads, std::move(on_complete)});
  if (held_batches_.size() > 1) return;
  timer_.expires_after(next_start_time_ - now);
  timer_.async_wait([this](const boost::system::error_code&) {
    const TimePoint start_time = get_time_();
    for (Batch& batch : std::exchange(held_batches_, {})) start_batch(std::move(batch), start_time);
  });
}

void CoalescingPageReader::start_batch(Batch batch, TimePoint now) {
  const Duration interval = std::min(round_time_ / kStartsPerRoundTrip, kMaxInterval);
  next_start_time_ = interval < kMinInterval ? now : now + interval;
  reader_->start_reads(batch.reads, [this, now, on_complete = std::move(batch.on_complete)] {
    // The bound limits the effect of an outage.
    const Duration sample = std::min(get_time_() - now, 2 * kStartsPerRoundTrip * kMaxInterval);
    round_time_ += (sample - round_time_) / kRoundTimeDivisor;
    on_complete();
  });
}

}  // namespace memtide
