#include "transport/page/tcp_page_transfer.h"

#include "transport/page/latency_injector.h"
#include "transport/page/page_connection.h"

namespace memtide {
namespace {

// Timeouts are counted in ticks, so a pause of this process counts as one and makes no lender suspect.
constexpr Duration kTickInterval = std::chrono::milliseconds(250);
constexpr int kSilentTickLimit = 8;
constexpr int kIdleTickLimit = 40;
// Item reads may shorten a gap meanwhile, and a reload may raise max_bandwidth, so a long wait is computed
// again this often.
constexpr Duration kMaxGapWait = std::chrono::milliseconds(5);
// Lets transfers make up for a late timer under max_bandwidth.
constexpr Duration kBandwidthBurst = std::chrono::milliseconds(10);
// A lender counts as throttled for this long after a wait for max_bandwidth.
constexpr Duration kThrottleDuration = std::chrono::milliseconds(250);

}  // namespace

struct TcpPageTransfer::Transfer {
  RemotePage page;
  uint32_t offset = 0;
  uint32_t length = 0;
  bool is_write = false;
  TransferBuffer buffer;
  std::function<void(TransferBuffer buffer)> on_complete;  // `buffer` is null after a failure.

  uint32_t requested_bytes = 0;
  uint32_t unanswered_chunk_count = 0;
  bool has_more_chunks = true;
  bool has_failed = false;
};

class TcpPageTransfer::Link final : public PageConnection {
 public:
  Link(TcpPageTransfer& owner, asio::io_context& context, std::shared_ptr<Lender> lender)
      : PageConnection(context, owner.monitor_, std::move(lender)),
        owner_(owner),
        latency_injector_(context, owner.settings_),
        pacing_timer_(context),
        tick_timer_(context) {}

  void add_transfer(Transfer transfer) {
    transfers_.push_back(std::move(transfer));
    finish_event();
  }

  void schedule_tick() {
    tick_timer_.expires_after(kTickInterval);
    tick_timer_.async_wait([this, self = shared_from_this()](const ErrorCode&) {
      if (!is_closed()) check_progress();
    });
  }

 private:
  void check_progress() {
    ++tick_count_;
    if (!get_unanswered_requests().empty() && tick_count_ >= kSilentTickLimit && !receive_replies())
      close("transfer timeout");
    if (transfers_.empty() && tick_count_ >= kIdleTickLimit) close({});
    schedule_tick();
    finish_event();
  }

  void finish_event() override {
    while (!transfers_.empty() && (is_closed() || is_finished(transfers_.front()))) {
      Transfer transfer = std::move(transfers_.front());
      transfers_.pop_front();
      if (transfer.has_failed || !is_finished(transfer)) transfer.buffer.reset();
      get_lender().add_transfers(-1);
      latency_injector_.complete_operation(
          [finished = std::move(transfer)]() mutable { finished.on_complete(std::move(finished.buffer)); });
    }
    send_chunks();
    if (is_closed() && !transfers_.empty()) finish_event();
  }

  static bool is_finished(const Transfer& transfer) {
    return !transfer.has_more_chunks && transfer.unanswered_chunk_count == 0;
  }

  void send_chunks() {
    while (is_open()) {
      const auto transfer = std::ranges::find_if(transfers_, &Transfer::has_more_chunks);
      if (transfer == transfers_.end()) return;
      const LinkController::TransferAllowance allowance =
          get_controller().get_transfer_allowance(unanswered_bytes_);
      if (allowance.chunk_bytes == 0) return;
      const TimePoint now = Clock::now();
      if (bandwidth_charge_.bytes_per_second != owner_.settings_.max_bandwidth) bandwidth_charge_ = {};
      if (bandwidth_charge_.end_time > now) {
        get_lender().set_bandwidth_delay_bytes(
            static_cast<uint64_t>(static_cast<double>(bandwidth_charge_.bytes_per_second) *
                                  to_seconds(get_controller().get_base_round_trip())));
        get_lender().set_throttled_until(now + kThrottleDuration);
      }
      if (const TimePoint time = std::max(chunk_time_ + allowance.gap, bandwidth_charge_.end_time);
          time > now) {
        resume_sending(std::min(time, now + kMaxGapWait));
        return;
      }
      send_chunk(*transfer,
                 std::min<uint32_t>(allowance.chunk_bytes, transfer->length - transfer->requested_bytes),
                 now);
    }
  }

  void send_chunk(Transfer& transfer, uint32_t length, TimePoint now) {
    if (get_unanswered_requests().empty()) tick_count_ = 0;
    char* const bytes = transfer.buffer.get() + transfer.requested_bytes;
    // A connection carries its writes in sequence, so the fence refuses only those of an abandoned one.
    add_request({.generation = transfer.page.generation,
                 .write_sequence = transfer.is_write ? ++owner_.last_write_sequence_ : 0,
                 .page = transfer.page.page,
                 .offset = transfer.offset + transfer.requested_bytes,
                 .length = length},
                bytes, 0);
    transfer.requested_bytes += length;
    transfer.has_more_chunks = transfer.requested_bytes < transfer.length;
    ++transfer.unanswered_chunk_count;
    unanswered_bytes_ += length;
    chunk_time_ = now;
    bandwidth_charge_ = owner_.charge_bandwidth(length, now);
    flush_requests({bytes, transfer.is_write ? length : 0});
  }

  void resume_sending(TimePoint time) {
    pacing_timer_.expires_at(time);
    pacing_timer_.async_wait([this, self = shared_from_this()](const ErrorCode& error) {
      if (!error) finish_event();
    });
  }

  void finish_request(const Request& request, bool has_succeeded) override {
    Transfer& transfer = *std::ranges::find_if(transfers_, &Transfer::unanswered_chunk_count);
    --transfer.unanswered_chunk_count;
    unanswered_bytes_ -= request.operation.length;
    answered_bytes_ += request.operation.length;
    if (has_succeeded) return;
    transfer.has_failed = true;
    transfer.has_more_chunks = false;
  }

  void record_arrival(TimePoint /*time*/, const std::optional<RoundTrip>& round_trip) override {
    tick_count_ = 0;
    if (!round_trip) return;
    get_controller().record_chunk(*round_trip, unanswered_bytes_ + std::exchange(answered_bytes_, 0));
  }

  void handle_close() override { owner_.links_.erase(&get_lender()); }

  TcpPageTransfer& owner_;
  LatencyInjector latency_injector_;
  asio::steady_timer pacing_timer_;
  asio::steady_timer tick_timer_;
  std::deque<Transfer> transfers_;  // In the order of their calls.
  size_t unanswered_bytes_ = 0;
  size_t answered_bytes_ = 0;  // Since the latest sample.
  TimePoint chunk_time_;       // Of the latest send.
  BandwidthCharge bandwidth_charge_;
  int tick_count_ = 0;  // Since the latest progress.
};

TcpPageTransfer::TcpPageTransfer(EventLoop& loop, LenderMonitor& monitor, const PageIoSettings& settings,
                                 uint32_t page_bytes)
    : loop_(loop),
      monitor_(monitor),
      settings_(settings),
      buffers_(std::make_shared<TransferBufferPool>(page_bytes)) {}

bool TcpPageTransfer::try_write(const RemotePage& page, uint32_t offset, std::span<const char> image,
                                std::function<void(bool)> on_complete) {
  TransferBuffer buffer = buffers_->try_acquire(page.lender->get_incarnation(),
                                                TransferBufferPool::Direction::kWrite, image.size());
  if (!buffer) return false;
  // GCC 12 compiles std::ranges::copy from a const source to a byte loop.
  std::copy_n(image.data(), image.size(), buffer.get());
  // The buffer is released first, so that the callback can start another transfer.
  auto report = [on_complete = std::move(on_complete)](TransferBuffer sent) {
    const bool has_succeeded = sent != nullptr;
    sent.reset();
    on_complete(has_succeeded);
  };
  submit_transfer(
      {page, offset, static_cast<uint32_t>(image.size()), true, std::move(buffer), std::move(report)});
  return true;
}

bool TcpPageTransfer::try_read(const RemotePage& page, uint32_t offset, uint32_t length,
                               std::function<void(PageImage)> on_complete) {
  TransferBuffer buffer =
      buffers_->try_acquire(page.lender->get_incarnation(), TransferBufferPool::Direction::kRead, length);
  if (!buffer) return false;
  submit_transfer({page, offset, length, false, std::move(buffer), std::move(on_complete)});
  return true;
}

void TcpPageTransfer::submit_transfer(Transfer transfer) {
  transfer.page.lender->add_transfers(1);
  asio::post(loop_.get_context(), [this, transfer = std::move(transfer)]() mutable {
    std::shared_ptr<Link>& link = links_[transfer.page.lender.get()];
    if (!link) {
      link = std::make_shared<Link>(*this, loop_.get_context(), transfer.page.lender);
      link->open(Channel::kPageTransfers);
      link->schedule_tick();
    }
    // A copy, since the link may erase itself.
    std::shared_ptr(link)->add_transfer(std::move(transfer));
  });
}

TcpPageTransfer::BandwidthCharge TcpPageTransfer::charge_bandwidth(size_t byte_count, TimePoint now) {
  const uint64_t bytes_per_second = settings_.max_bandwidth.load(std::memory_order_relaxed);
  if (bytes_per_second != bandwidth_charge_.bytes_per_second) bandwidth_charge_ = {bytes_per_second};
  if (bytes_per_second == 0) return bandwidth_charge_;
  bandwidth_charge_.end_time = std::max(bandwidth_charge_.end_time, now - kBandwidthBurst) +
                               (Duration(std::chrono::seconds(byte_count)) / bytes_per_second);
  return bandwidth_charge_;
}

}  // namespace memtide
