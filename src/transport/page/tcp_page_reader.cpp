#include "transport/page/tcp_page_reader.h"

#include <algorithm>

#include "transport/page/page_connection.h"

namespace memtide {
namespace {

constexpr int kChecksPerTimeout = 25;
// Bounds a read whose bytes trickle in.
constexpr int kMaxTimeoutsPerRead = 20;
// The most that one check adds to an outage, since a longer gap means that this thread was not running.
constexpr Duration kMaxOutageStep = std::chrono::milliseconds(25);
constexpr Duration kHeldReadInterval = std::chrono::milliseconds(2);
// The longest time between checks while reads can be hedged.
constexpr Duration kHedgeCheckInterval = std::chrono::milliseconds(2);
// Silence may also be congestion, which probes would worsen. So a link sends one for this many flushes, and
// saves up to kMaxProbeBurst.
constexpr uint32_t kFlushesPerProbe = 8;
constexpr uint32_t kMaxProbeBurst = 4;
constexpr uint32_t kMaxProbesPerSilence = 2;
// All workers share a lender's histogram, so one in this many reads is timed.
constexpr uint32_t kReadsPerLatencySample = 31;
// The tag of a request that nobody waits for. Any other holds the indexes of a batch and of its read.
constexpr uint64_t kNoRead = UINT64_MAX;

uint64_t make_tag(uint32_t batch_index, size_t read_index) {
  return (uint64_t{batch_index} << 32) | read_index;
}
uint32_t get_batch_index(uint64_t tag) { return tag >> 32; }

// `outage` can have begun before the read, whose `max_wait` then lacks that part already.
bool can_wait(const PageRead& read, Duration outage) {
  return std::min(read.wait_time, outage) < read.max_wait;
}

}  // namespace

class TcpPageReader::Link final : public PageConnection {
 public:
  Link(TcpPageReader& reader, std::shared_ptr<Lender> lender)
      : PageConnection(reader.context_, reader.monitor_, std::move(lender)), reader_(reader) {}

  // Returns false if `read` fails at once.
  bool try_add_read(const PageRead& read, uint64_t tag, TimePoint now) {
    const bool is_refused = !read.is_required && (is_overdue_ || !get_controller().admits_reads(now));
    if ((is_refused || is_overdue_) && reader_.try_fail_over(tag)) return true;
    if (is_refused) {
      BorrowerCounters& counters = reader_.monitor_.get_counters();
      ++(is_overdue_ ? counters.overdue_read_count : counters.shed_read_count);
      return false;
    }
    if (get_unanswered_requests().empty()) restart_silence(now);
    add_request({.generation = read.generation,
                 .write_sequence = 0,
                 .page = read.page,
                 .offset = read.offset,
                 .length = read.length},
                read.destination, tag);
    return true;
  }

  // Sends an empty read, unless a request is unanswered already.
  void send_probe(TimePoint now) {
    if (!get_unanswered_requests().empty()) return;
    restart_silence(now);
    add_request({}, nullptr, kNoRead);
    flush_requests();
  }

  bool is_overdue() const { return is_overdue_; }
  TimePoint get_progress_time() const { return progress_time_; }
  bool is_in_outage_wait() const { return has_timed_out_ && !get_lender().is_silent(); }

  // Returns true for the first call after a flush.
  bool mark_unflushed() { return !std::exchange(is_unflushed_, true); }

  void flush_reads() {
    is_unflushed_ = false;
    probe_credit_ = std::min(probe_credit_ + 1, kMaxProbeBurst * kFlushesPerProbe);
    const TimePoint now = Clock::now();
    if (!get_unanswered_requests().empty() && get_unanswered_requests().front().send_time > now)
      restart_silence(now);
    flush_requests();
  }

  // Returns true if a read that could be hedged remains.
  bool hedge_reads(TimePoint now) {
    const auto has_alternative = [&](const Request& request) {
      return request.tag != kNoRead && get_read(request.tag).alternative.lender != nullptr;
    };
    if (is_overdue_ || std::ranges::none_of(get_unanswered_requests(), has_alternative)) return false;
    const Duration silence = now - progress_time_;
    if (silence < get_controller().get_hedge_delay() || receive_replies()) return true;
    get_controller().record_silence(silence);
    for (Request& request : get_unanswered_requests()) {
      if (!has_alternative(request) || !reader_.can_switch(get_read(request.tag)) ||
          !reader_.hedge_budget_.try_hedge(get_read(request.tag), silence)) {
        continue;
      }
      ++reader_.monitor_.get_counters().hedged_read_count;
      reader_.switch_read(detach_read(request));
    }
    return true;
  }

  // Returns the time of the next check.
  TimePoint check_progress(TimePoint now) {
    const Duration interval = reader_.get_check_interval();
    if (!get_unanswered_requests().empty()) {
      // A late check means that this thread, or the whole machine, was not running.
      const Duration gap = now - std::exchange(check_time_, now);
      const Duration elapsed = std::min(gap, interval + (interval / 4));
      add_outage(std::min({gap, std::max(elapsed, kMaxOutageStep), now - progress_time_}));
      silence_ += std::min(elapsed, now - progress_time_);
      age_ += elapsed;
      if (silence_ >= interval) receive_replies();
    }
    if (get_unanswered_requests().empty()) {
      if (now >= progress_time_ + kIdleTimeout) close({});
      return is_closed() ? TimePoint::max() : progress_time_ + kIdleTimeout;
    }
    const Duration timeout = reader_.settings_.get_read_timeout();
    if (age_ >= kMaxTimeoutsPerRead * timeout) {
      close("read timeout");
    } else if (has_seen_suspicion_ && !get_lender().is_suspect() && !is_awaiting_handshake()) {
      close({});
    } else if (silence_ >= interval) {
      if (silence_ >= timeout && !has_timed_out_) handle_timeout(now);
      has_seen_suspicion_ = has_timed_out_ || get_lender().is_suspect();
      if (has_seen_suspicion_) limit_required_reads();
      if (is_open() && !has_timed_out_) return now + std::min(interval, handle_silence(now));
    }
    return now + interval;
  }

 private:
  PageRead& get_read(uint64_t tag) const { return reader_.get_read(tag); }

  // Returns its tag. The reply is discarded when it arrives, since the destination may then be gone.
  static uint64_t detach_read(Request& request) {
    request.destination = nullptr;
    return std::exchange(request.tag, kNoRead);
  }

  void add_outage(Duration duration) {
    outage_ += duration;
    for (const Request& request : get_unanswered_requests()) {
      if (request.tag != kNoRead) get_read(request.tag).wait_time += duration;
    }
  }

  // The connection stays, since it is the only one on which a slow lender can answer in time.
  void handle_timeout(TimePoint now) {
    has_timed_out_ = is_overdue_ = true;
    timeout_time_ = now;
    reader_.monitor_.report_failure(get_lender().shared_from_this(), "read timeout");
    for (const Request& request : get_unanswered_requests()) {
      if (request.tag != kNoRead && !is_slow_) get_read(request.tag).was_delayed = true;
    }
    abandon_reads();
  }

  void limit_required_reads() {
    Lender& lender = get_lender();
    if (has_timed_out_ && outage_ >= kMaxOutageWait && !lender.is_silent())
      reader_.monitor_.report_silence(lender);
    const bool is_over = lender.is_silent() || lender.has_crashed();
    if (!is_over && !has_timed_out_) return;
    for (Request& request : get_unanswered_requests()) {
      if (request.tag == kNoRead || (!is_over && can_wait(get_read(request.tag), outage_))) continue;
      reader_.fail_delayed_read(detach_read(request));
    }
  }

  void restart_silence(TimePoint now) {
    progress_time_ = now;
    silence_ = outage_ = {};
    probe_count_ = 0;
    is_overdue_ = has_timed_out_ = has_seen_suspicion_ = false;
  }

  // Returns the time until the next step.
  Duration handle_silence(TimePoint now) {
    LinkController& controller = get_controller();
    if (const Duration excess = silence_ - controller.get_probe_timeout(); excess >= Duration::zero()) {
      if (probe_count_ == kMaxProbesPerSilence || probe_credit_ < kFlushesPerProbe) {
        controller.record_outage(std::min(excess, reader_.get_check_interval()), now);
      } else {
        ++probe_count_;
        probe_credit_ -= kFlushesPerProbe;
        add_request({}, nullptr, kNoRead);
        flush_requests();
      }
    }
    const Duration remaining = controller.get_read_deadline() - silence_;
    if (remaining > Duration::zero()) return remaining;
    controller.record_lag(now);
    if (!std::exchange(is_overdue_, true)) abandon_reads();
    return Duration::max();
  }

  void abandon_reads() {
    for (Request& request : get_unanswered_requests()) {
      if (request.tag != kNoRead && reader_.try_fail_over(request.tag)) detach_read(request);
      if (request.tag == kNoRead || get_read(request.tag).is_required) continue;
      ++reader_.monitor_.get_counters().overdue_read_count;
      reader_.fail_delayed_read(detach_read(request));
    }
  }

  void finish_request(const Request& request, bool has_succeeded) override {
    age_ = {};
    if (finished_count_++ % kReadsPerLatencySample == 0) {
      // A request that was never sent has no send time.
      if (const TimePoint now = Clock::now(); request.send_time <= now)
        get_lender().get_read_latency().record_latency(now - request.send_time, kReadsPerLatencySample);
    }
    if (request.tag == kNoRead || (is_closed() && reader_.try_fail_over(request.tag))) return;
    PageRead& read = get_read(request.tag);
    if (is_closed() && read.is_required) return held_tags_.push_back(request.tag);
    read.has_succeeded = has_succeeded;
    read.was_fenced = !has_succeeded && !is_closed();
    reader_.finish_read(get_batch_index(request.tag));
  }

  void record_arrival(TimePoint time, const std::optional<RoundTrip>& round_trip) override {
    // A round trip across an outage says nothing about the link's queue.
    if (round_trip && round_trip->send_time > timeout_time_ && !has_timed_out_)
      get_controller().record_read(*round_trip);
    is_slow_ = has_timed_out_ && get_lender().is_suspect();
    if (get_lender().is_silent()) get_lender().set_silent(false);
    get_controller().record_progress(time - progress_time_, time);
    // What remains may be waiting for this thread to reopen the receive window.
    restart_silence(Clock::now());
  }

  void handle_close() override {
    if (!held_tags_.empty()) {
      const TimePoint now = Clock::now();
      reader_.held_reads_.push_back({get_lender().shared_from_this(), std::move(held_tags_), outage_, now});
      reader_.schedule_check(now);
    }
    reader_.links_.erase(&get_lender());
  }
  void finish_event() override { reader_.complete_batches(); }

  TcpPageReader& reader_;
  bool is_unflushed_ = false;
  TimePoint progress_time_ = Clock::now();  // The latest receive, or the first request after an idle time.
  TimePoint check_time_;
  Duration silence_{};  // Since progress_time_, as far as checks have observed it.
  Duration age_{};      // Likewise, since the latest complete reply.
  Duration outage_{};   // As silence_, but also on a busy thread.
  TimePoint timeout_time_;
  bool is_overdue_ = false;
  bool has_timed_out_ = false;       // In this silence.
  bool has_seen_suspicion_ = false;  // Likewise.
  bool is_slow_ = false;             // The previous silence ended with a late reply.
  std::vector<uint64_t> held_tags_;  // While the connection closes.
  uint32_t finished_count_ = 0;
  uint32_t probe_count_ = 0;
  uint32_t probe_credit_ = kMaxProbeBurst * kFlushesPerProbe;  // In flushes.
};

TcpPageReader::TcpPageReader(asio::io_context& context, LenderMonitor& monitor,
                             const PageIoSettings& settings)
    : context_(context),
      monitor_(monitor),
      settings_(settings),
      latency_injector_(context, settings),
      check_timer_(context) {}

void TcpPageReader::start_reads(std::span<PageRead> reads, std::function<void()> on_complete) {
  if (reads.empty()) {
    asio::post(context_, std::move(on_complete));
    return;
  }
  const uint32_t batch_index = allocate_batch(reads, std::move(on_complete));
  const TimePoint now = Clock::now();
  for (size_t index = 0; index < reads.size(); ++index) {
    reads[index].has_succeeded = reads[index].was_fenced = reads[index].was_delayed = false;
    reads[index].wait_time = {};
    if (reads[index].alternative.lender != nullptr) prepare_alternative(reads[index], now);
    send_read(make_tag(batch_index, index), now);
  }
  schedule_flush();
}

void TcpPageReader::send_read(uint64_t tag, TimePoint now) {
  const PageRead& read = get_read(tag);
  const LinkPointer& link = get_link(*read.lender);
  if (!link->try_add_read(read, tag, now)) {
    finish_read(get_batch_index(tag));
  } else if (link->mark_unflushed()) {
    unflushed_links_.push_back(link);
  }
}

void TcpPageReader::prepare_alternative(const PageRead& read, TimePoint now) {
  Lender& lender = *read.alternative.lender;
  if (std::shared_ptr<Lender>& held = alternative_lenders_[&lender]; !held) held = lender.shared_from_this();
  hedge_budget_.record_read();
  has_unflushed_alternative_ = true;
  if (lender.is_suspect() || !lender.is_slower_than(*read.lender)) return;
  // A copy of the pointer, since a link may erase itself.
  if (const LinkPointer link = get_link(lender); now - link->get_progress_time() >= kLatencyProbeInterval)
    link->send_probe(now);
}

bool TcpPageReader::can_switch(const PageRead& read) const {
  if (!alternative_lenders_.contains(read.alternative.lender) || !can_fail_over(read)) return false;
  const auto link = links_.find(read.alternative.lender);
  return link == links_.end() || !link->second->is_overdue();
}

void TcpPageReader::switch_read(uint64_t tag) {
  PageRead& read = get_read(tag);
  alternative_lenders_.try_emplace(read.lender, read.lender->shared_from_this());
  read.switch_to_alternative();
  switched_tags_.push_back(tag);
}

bool TcpPageReader::try_fail_over(uint64_t tag) {
  if (!can_switch(get_read(tag))) return false;
  ++monitor_.get_counters().failover_read_count;
  switch_read(tag);
  return true;
}

void TcpPageReader::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) asio::post(context_, [this] { flush_links(); });
}

PageRead& TcpPageReader::get_read(uint64_t tag) const {
  return batches_[get_batch_index(tag)].reads[tag & UINT32_MAX];
}

void TcpPageReader::fail_delayed_read(uint64_t tag) {
  get_read(tag).was_delayed = true;
  finish_read(get_batch_index(tag));
}

bool TcpPageReader::check_held_reads(HeldReads& held, TimePoint now) {
  Lender& lender = *held.lender;
  const Duration elapsed =
      std::clamp(now - std::exchange(held.check_time, now), Duration::zero(), kMaxOutageStep);
  held.outage += elapsed;
  if (held.outage >= kMaxOutageWait) monitor_.report_silence(lender);
  const bool is_over = !lender.is_suspect() || lender.is_silent() || !lender.holds_pages(now);
  std::erase_if(held.tags, [&](uint64_t tag) {
    PageRead& read = get_read(tag);
    read.wait_time += elapsed;
    if (!is_over && can_wait(read, held.outage)) return false;
    fail_delayed_read(tag);
    return true;
  });
  return held.tags.empty();
}

uint32_t TcpPageReader::allocate_batch(std::span<PageRead> reads, std::function<void()> on_complete) {
  if (free_batches_.empty()) {
    free_batches_.push_back(static_cast<uint32_t>(batches_.size()));
    batches_.emplace_back();
  }
  const uint32_t batch_index = free_batches_.back();
  free_batches_.pop_back();
  batches_[batch_index] = {reads, reads.size(), std::move(on_complete)};
  return batch_index;
}

void TcpPageReader::finish_read(uint32_t batch_index) {
  if (--batches_[batch_index].unfinished_count == 0) finished_batches_.push_back(batch_index);
}

// The last step of each handler, because a callback may call read. Batches that this finishes at once wait
// for their flush.
void TcpPageReader::complete_batches() {
  while (!switched_tags_.empty()) {
    for (const uint64_t tag : std::exchange(switched_tags_, {})) send_read(tag, Clock::now());
    schedule_flush();
  }
  const size_t batch_count = finished_batches_.size();
  for (size_t index = 0; index < batch_count; ++index) {
    const uint32_t batch_index = finished_batches_[index];
    free_batches_.push_back(batch_index);
    latency_injector_.complete_operation(std::exchange(batches_[batch_index].on_complete, nullptr));
  }
  finished_batches_.erase(finished_batches_.begin(),
                          finished_batches_.begin() + static_cast<ptrdiff_t>(batch_count));
}

const TcpPageReader::LinkPointer& TcpPageReader::get_link(Lender& lender) {
  LinkPointer& link = links_[&lender];
  if (!link) {
    link = std::make_shared<Link>(*this, lender.shared_from_this());
    link->open(Channel::kItemReads);
  }
  return link;
}

void TcpPageReader::flush_links() {
  is_flush_scheduled_ = false;
  for (const LinkPointer& link : unflushed_links_) link->flush_reads();
  unflushed_links_.clear();
  const bool can_hedge = std::exchange(has_unflushed_alternative_, false);
  schedule_check(Clock::now() +
                 std::min(get_check_interval(), can_hedge ? kHedgeCheckInterval : Duration::max()));
  complete_batches();
}

Duration TcpPageReader::get_check_interval() const {
  return settings_.get_read_timeout() / kChecksPerTimeout;
}

// The timer is moved only to an earlier time, which under steady traffic is once per check interval.
void TcpPageReader::schedule_check(TimePoint time) {
  if (time >= check_time_) return;
  check_time_ = time;
  check_timer_.expires_at(time);
  check_timer_.async_wait([this](const ErrorCode& error) {
    if (!error) check_links();
  });
}

void TcpPageReader::probe_usable_lenders(TimePoint now) {
  next_probe_time_ = now + settings_.get_read_timeout();
  // A copy of each pointer, since a link may erase itself.
  for (const auto& lender : monitor_.list_usable_lenders(now))
    LinkPointer(get_link(*lender))->send_probe(now);
}

void TcpPageReader::check_links() {
  check_time_ = TimePoint::max();
  const TimePoint now = Clock::now();
  TimePoint next_check_time = TimePoint::max();
  if (switched_tags_.empty())
    absl::erase_if(alternative_lenders_, [](const auto& entry) { return entry.second->is_removed(); });
  if (now >= next_probe_time_ && (!held_reads_.empty() || std::ranges::any_of(links_, [](const auto& entry) {
        return entry.second->is_in_outage_wait();
      }))) {
    probe_usable_lenders(now);
  }
  for (auto next = links_.begin(); next != links_.end();) {
    const LinkPointer link = (next++)->second;  // It may erase itself.
    if (!alternative_lenders_.empty() && link->hedge_reads(now))
      next_check_time = std::min(next_check_time, now + kHedgeCheckInterval);
    next_check_time = std::min(next_check_time, link->check_progress(now));
  }
  for (auto held = held_reads_.begin(); held != held_reads_.end();) {
    held = check_held_reads(*held, now) ? held_reads_.erase(held) : held + 1;
  }
  schedule_check(held_reads_.empty() ? next_check_time : std::min(next_check_time, now + kHeldReadInterval));
  complete_batches();
}

}  // namespace memtide
