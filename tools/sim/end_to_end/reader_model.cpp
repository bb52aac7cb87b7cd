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
  Queue(PageLink& link, const PageIoSettings& settings)
      : link_(link), machine_(link.get_machine()), timeout_(settings.get_read_timeout()) {}

  void add_read(PageRead& read, std::shared_ptr<ReadBatch> batch) {
    const TimePoint now = machine_.get_time();
    if (!read.is_required && (is_overdue_ || !link_.get_controller().admits_reads(now)))
      return batch->finish_read();
    if (reads_.empty()) restart_silence();
    reads_.push_back({&read, std::move(batch)});
    link_.send_request({read.page, read.generation, read.offset, read.length},
                       [this](const PageLink::Reply& reply) { finish_read(reply); });
    if (!std::exchange(is_check_scheduled_, true)) schedule_check();
  }

 private:
  struct PendingRead {
    PageRead* read = nullptr;  // Null once it has failed.
    std::shared_ptr<ReadBatch> batch;
  };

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
    for (PendingRead& pending : reads_) {
      if (pending.read == nullptr) continue;
      PageRead& read = *pending.read;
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
    std::unique_ptr<Queue>& queue = queues_[read.lender];
    if (!queue) queue = std::make_unique<Queue>(find_link_(*read.lender), settings_);
    queue->add_read(read, batch);
  }
  batch->finish_read();
}

}  // namespace memtide::sim
