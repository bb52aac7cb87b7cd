#include "transport/page/tcp_page_transfer.h"

#include "transport/flow_control/transfer_queue.h"
#include "transport/page/latency_injector.h"
#include "transport/page/page_connection.h"

namespace memtide {

class TcpPageTransfer::Link final : public PageConnection, private TransferQueue::Connection {
 public:
  Link(TcpPageTransfer& owner, size_t loop_index, std::shared_ptr<Lender> lender)
      : PageConnection(owner.loops_.get_context(loop_index), owner.monitor_, std::move(lender)),
        owner_(owner),
        loop_index_(loop_index),
        queue_(owner, get_lender(), get_controller(), *this),
        latency_injector_(owner.loops_.get_context(loop_index), owner.get_settings()),
        timer_(owner.loops_.get_context(loop_index)) {}

  void add_transfer(Transfer transfer) {
    queue_.add_transfer(std::move(transfer));
    finish_event();
  }

 private:
  void finish_event() override {
    const TimePoint now = Clock::now();
    const TimePoint step_time = queue_.run_step(now);
    if (step_time != TimePoint::max()) idle_end_time_ = now + kIdleTimeout;
    // A stalled handshake leaves the queue idle.
    if (is_open() && now >= idle_end_time_) close({});
    if (is_closed()) {
      timer_.cancel();
    } else {
      schedule_step(std::min(step_time, now + kIdleTimeout));
    }
  }

  // The timer is moved only to an earlier time, which under steady traffic is rare.
  void schedule_step(TimePoint time) {
    if (time >= timer_time_) return;
    timer_.expires_at(timer_time_ = time);
    timer_.async_wait([this, self = shared_from_this()](const ErrorCode& error) {
      if (error) return;
      timer_time_ = TimePoint::max();
      finish_event();
    });
  }

  void finish_request(const Request& request, bool has_succeeded) override {
    queue_.finish_request(request.operation.length, has_succeeded);
  }

  void record_arrival(TimePoint /*time*/, const std::optional<RoundTrip>& round_trip) override {
    queue_.record_arrival(round_trip);
  }

  void handle_close() override {
    queue_.fail_transfers();
    owner_.links_[loop_index_].erase(&get_lender());
  }

  bool is_connected() const override { return is_open(); }

  void send_chunk(bool is_write, std::span<const TransferPiece> pieces) override {
    for (const TransferPiece& piece : pieces) {
      // A connection carries its writes in sequence, so the fence refuses only those of an abandoned one.
      add_request({.generation = piece.generation,
                   .write_sequence = is_write ? ++owner_.last_write_sequence_ : 0,
                   .page = piece.page,
                   .offset = piece.offset,
                   .length = piece.length},
                  is_write ? nullptr : piece.bytes, 0);
    }
    flush_requests({pieces.back().bytes, is_write ? pieces.back().length : 0});
  }

  void poll_replies() override { receive_replies(); }
  void detach_buffers() override { detach_requests(); }
  void handle_timeout() override { close("transfer timeout"); }

  void complete_transfer(Callback on_complete, bool has_succeeded) override {
    latency_injector_.complete_operation(std::bind_front(std::move(on_complete), has_succeeded));
  }

  TcpPageTransfer& owner_;
  const size_t loop_index_;
  TransferQueue queue_;
  LatencyInjector latency_injector_;
  asio::steady_timer timer_;
  TimePoint timer_time_ = TimePoint::max();
  TimePoint idle_end_time_ = TimePoint::max();
};

TcpPageTransfer::TcpPageTransfer(EventLoopGroup& loops, LenderMonitor& monitor,
                                 const PageIoSettings& settings, uint32_t page_bytes, uint64_t pool_bytes)
    : TransferScheduler(settings, page_bytes, loops.get_count(), pool_bytes),
      loops_(loops),
      monitor_(monitor),
      links_(loops.get_count()) {}

void TcpPageTransfer::submit_transfer(Transfer transfer) {
  // Lenders take the loops in turn, and keep them.
  std::atomic<uint32_t>& ordinal = transfer.lender->get_transfer_backlog().ordinal;
  if (uint32_t unassigned = 0; ordinal == unassigned)
    ordinal.compare_exchange_strong(unassigned, ++lender_count_);
  const size_t loop_index = ordinal % loops_.get_count();
  asio::post(loops_.get_context(loop_index), [this, loop_index, transfer = std::move(transfer)]() mutable {
    std::shared_ptr<Link>& link = links_[loop_index][transfer.lender.get()];
    if (!link) {
      link = std::make_shared<Link>(*this, loop_index, transfer.lender);
      link->open(Channel::kPageTransfers);
    }
    // A copy, since the link may erase itself.
    std::shared_ptr(link)->add_transfer(std::move(transfer));
  });
}

}  // namespace memtide
