#include "tools/sim/end_to_end/reader_model.h"

#include <deque>
#include <utility>

namespace memtide::sim {
namespace {

constexpr int kChecksPerTimeout = 25;

// One call of start_reads.
struct ReadBatch {
  void finish_read() {
    if (--unfinished_count == 0) machine.schedule_after({}, std::move(on_complete));
  }

  Machine& machine;
  std::function<void()> on_complete;
  size_t unfinished_count = 0;
};

}  // namespace

// The unanswered reads of one link, oldest first.
class ReaderModel::Queue {
 public:
  Queue(ReaderModel& reader, PageLink& link, const PageIoSettings& settings)
      : reader_(reader), link_(link), machine_(link.get_machine()), timeout_(settings.get_read_timeout()) {}

  void add_read(PageRead& read, std::shared_ptr<ReadBatch> batch) {
    const TimePoint now = machine_.get_time();
    const bool is_refused = !read.is_required && (is_overdue_ || !link_.get_controller().admits_reads(now));
    PendingRead pending{&read, std::move(batch)};
    if ((is_refused || is_overdue_) && can_switch(read)) return switch_read(pending);
    if (is_refused) return pending.batch->finish_read();
    send_request({read.page, read.generation, read.offset, read.length}, std::move(pending));
  }

  void probe_latency() {
    if (reads_.empty() && machine_.get_time() - progress_time_ >= kLatencyProbeInterval) send_request({}, {});
  }

 private:
  struct PendingRead {
    PageRead* read = nullptr;  // Null once it has failed or left.
    std::shared_ptr<ReadBatch> batch;
  };

  void send_request(PageLink::Request request, PendingRead pending) {
    if (reads_.empty()) restart_silence();
    reads_.push_back(std::move(pending));
    link_.send_request(std::move(request), [this](const PageLink::Reply& reply) { finish_read(reply); });
    if (!std::exchange(is_check_scheduled_, true)) schedule_check();
  }

  bool can_switch(const PageRead& read) const {
    return read.alternative.lender != nullptr && can_fail_over(read) &&
           !reader_.get_queue(*read.alternative.lender).is_overdue_;
  }

  void switch_read(PendingRead& pending) {
    PageRead& read = *std::exchange(pending.read, nullptr);
    read.switch_to_alternative();
    reader_.get_queue(*read.lender).add_read(read, pending.batch);
  }

  void restart_silence() {
    progress_time_ = machine_.get_time();
    silence_ = {};
    is_overdue_ = false;
  }

  void finish_read(const PageLink::Reply& reply) {
    const RoundTrip& round_trip = reply.round_trip;
    // A round trip across an outage says nothing about the link's queue.
    if (round_trip.send_time > timeout_time_) link_.get_controller().record_read(round_trip);
    link_.get_controller().record_progress(round_trip.arrival_time - progress_time_, round_trip.arrival_time);
    link_.get_lender().set_silent(false);
    restart_silence();
    const PendingRead pending = std::move(reads_.front());
    reads_.pop_front();
    if (pending.read == nullptr) return;
    pending.read->has_succeeded = reply.has_succeeded;
    pending.read->was_fenced = !reply.has_succeeded;
    reply.read_bytes.copy(pending.read->destination, pending.read->length);
    pending.batch->finish_read();
  }

  void schedule_check() {
    machine_.schedule_after(timeout_ / kChecksPerTimeout, [this] {
      is_check_scheduled_ = !reads_.empty();
      if (!is_check_scheduled_) return;
      // Silence counts only while this process runs.
      add_silence(std::min(timeout_ / kChecksPerTimeout, machine_.get_time() - progress_time_));
      schedule_check();
    });
  }

  void add_silence(Duration duration) {
    const TimePoint now = machine_.get_time();
    LinkController& controller = link_.get_controller();
    Lender& lender = link_.get_lender();
    silence_ += duration;
    is_overdue_ = silence_ >= controller.get_read_deadline();
    if (silence_ >= timeout_) {
      timeout_time_ = now;
      link_.report_failure();
      if (silence_ >= kMaxOutageWait && lender.is_suspect()) lender.set_silent(true);
    } else {
      // The transport first sends two probes, at one check each.
      if (silence_ >= controller.get_probe_timeout() + (2 * duration))
        controller.record_outage(duration, now);
      if (is_overdue_) controller.record_lag(now);
    }
    const bool is_late = silence_ >= controller.get_hedge_delay();
    if (is_late) controller.record_silence(silence_);
    // By index, since a read that the other link sheds returns to this queue.
    // NOLINTNEXTLINE(modernize-loop-convert)
    for (size_t index = 0, count = reads_.size(); index < count; ++index) {
      PendingRead& pending = reads_[index];
      if (pending.read == nullptr) continue;
      PageRead& read = *pending.read;
      if (can_switch(read) && (is_overdue_ || (is_late && reader_.hedge_budget_.try_hedge(read, silence_)))) {
        switch_read(pending);
        continue;
      }
      read.wait_time += duration;
      const bool has_wait_ended =
          silence_ >= timeout_ && (lender.is_silent() || read.wait_time >= read.max_wait);
      const bool has_failed = read.is_required ? has_wait_ended : is_overdue_;
      read.was_delayed |= has_failed || silence_ >= timeout_;
      if (!has_failed) continue;
      pending.read = nullptr;
      pending.batch->finish_read();
    }
  }

  ReaderModel& reader_;
  PageLink& link_;
  Machine& machine_;
  const Duration timeout_;
  std::deque<PendingRead> reads_;
  TimePoint progress_time_;  // The latest reply, or the first request after an idle time.
  TimePoint timeout_time_;
  Duration silence_{};  // Since progress_time_.
  bool is_overdue_ = false;
  bool is_check_scheduled_ = false;
};

ReaderModel::ReaderModel(Machine& machine, PageLinkFinder find_link, const PageIoSettings& settings)
    : machine_(machine), find_link_(std::move(find_link)), settings_(settings) {}

ReaderModel::~ReaderModel() = default;

void ReaderModel::start_reads(std::span<PageRead> reads, std::function<void()> on_complete) {
  const auto batch =
      std::make_shared<ReadBatch>(ReadBatch{machine_, std::move(on_complete), reads.size() + 1});
  for (PageRead& read : reads) {
    read.has_succeeded = read.was_fenced = read.was_delayed = false;
    read.wait_time = {};
    if (Lender* alternative = read.alternative.lender) {
      hedge_budget_.record_read();
      Queue& queue = get_queue(*alternative);  // Its link keeps the lender alive.
      if (!alternative->is_suspect() && alternative->is_slower_than(*read.lender)) queue.probe_latency();
    }
    get_queue(*read.lender).add_read(read, batch);
  }
  batch->finish_read();
}

ReaderModel::Queue& ReaderModel::get_queue(Lender& lender) {
  std::unique_ptr<Queue>& queue = queues_[&lender];
  if (!queue) queue = std::make_unique<Queue>(*this, find_link_(lender), settings_);
  return *queue;
}

}  // namespace memtide::sim
