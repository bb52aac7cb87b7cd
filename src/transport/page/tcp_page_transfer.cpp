#include "transport/page/tcp_page_transfer.h"

#include <deque>

#include "transport/flow_control/tcp_info.h"
#include "transport/page/latency_injector.h"
#include "transport/page/page_frames.h"
#include "transport/page/transfer_turn.h"

namespace memtide {
namespace {

// Timeouts are counted in ticks, so a pause of this process counts as one and makes no lender suspect.
constexpr Duration kWatchInterval = std::chrono::milliseconds(250);
constexpr int kStallTickLimit = 5;
constexpr int kIdleTickLimit = 40;
// A retry to a congested lender would time out again and only add load, so each timeout doubles the limit,
// until no transfer has stalled for kStallBackoffDuration.
constexpr int kMaxStallBackoffCount = 3;
constexpr Duration kStallBackoffDuration = std::chrono::seconds(30);
// Lets transfers make up for a late timer under max_bandwidth.
constexpr Duration kBandwidthBurst = std::chrono::milliseconds(10);
// Keeps the kernel's queue short, so that sent bytes are a measure of the lender's progress.
constexpr int kMaxUnsentKernelBytes = 512 * kKiB;
// How long a lender counts as congested after it has kept a request for a turn waiting.
constexpr Duration kCongestionDuration = std::chrono::seconds(1);

}  // namespace

struct TcpPageTransfer::Transfer {
  PageOperation request;
  TransferBuffer buffer;  // A write releases it once the kernel has the bytes.
  std::function<void(bool has_succeeded, TransferBuffer buffer)> on_complete;

  bool is_write() const { return request.write_sequence != 0; }
};

struct TcpPageTransfer::Link {
  Link(asio::io_context& context, const PageIoSettings& settings, std::shared_ptr<Lender> peer)
      : lender(std::move(peer)),
        socket(std::make_shared<TcpSocket>(context)),
        wake_timer(context),
        pacing_timer(context),
        latency_injector(context, settings) {}

  // An Asio completion condition that records a partial transfer of a frame as progress. A frame that
  // leaves in one step proves only that the kernel had space for it.
  auto track_progress(size_t frame_bytes) {
    return [this, frame_bytes](const ErrorCode& error, size_t byte_count) -> size_t {
      if (byte_count > 0 && byte_count < frame_bytes) tick_count = 0;
      return error ? 0 : kMaxPageBytes;
    };
  }

  void receive_turn_reply() {
    const TimePoint arrival_time = get_arrival_time(socket->native_handle());
    char reply = 0;
    receive_available(*socket, {&reply, 1});
    if (turn.apply_reply(TurnReply{reply}, arrival_time))
      lender->set_congested_until(arrival_time + kCongestionDuration);
    tick_count = 0;
    wake_timer.cancel();
  }

  const std::shared_ptr<Lender> lender;
  const std::shared_ptr<TcpSocket> socket;
  // Canceled when `unsent` grows, a turn begins or `unanswered` becomes empty.
  asio::steady_timer wake_timer;
  asio::steady_timer pacing_timer;
  LatencyInjector latency_injector;
  std::deque<std::shared_ptr<Transfer>> unsent;
  std::deque<std::shared_ptr<Transfer>> unanswered;
  TransferTurn turn;
  int tick_count = 0;  // Since the last progress.
  bool is_closed = false;
};

TcpPageTransfer::TcpPageTransfer(EventLoop& loop, const PeerConnector& connector, LenderMonitor& monitor,
                                 const PageIoSettings& settings, uint32_t page_bytes)
    : loop_(loop),
      connector_(connector),
      monitor_(monitor),
      settings_(settings),
      buffers_(std::make_shared<TransferBufferPool>(page_bytes)) {}

bool TcpPageTransfer::try_write(const RemotePage& page, uint32_t offset, std::span<const char> image,
                                std::function<void(bool)> on_complete) {
  TransferBuffer buffer = buffers_->try_acquire(page.lender->get_incarnation(), image.size());
  if (!buffer) return false;
  std::memcpy(buffer.get(), image.data(), image.size());
  const PageOperation request{.epoch = page.epoch,
                              .write_sequence = 1,  // Assigned when the write is queued.
                              .page = page.page,
                              .offset = offset,
                              .length = static_cast<uint32_t>(image.size())};
  auto report = [on_complete = std::move(on_complete)](bool has_succeeded, const auto&) {
    on_complete(has_succeeded);
  };
  submit_transfer(page.lender,
                  std::make_shared<Transfer>(Transfer{request, std::move(buffer), std::move(report)}));
  return true;
}

bool TcpPageTransfer::try_read(const RemotePage& page, uint32_t offset, uint32_t length,
                               std::function<void(PageImage)> on_complete) {
  TransferBuffer buffer = buffers_->try_acquire(page.lender->get_incarnation(), length);
  if (!buffer) return false;
  const PageOperation request{
      .epoch = page.epoch, .write_sequence = 0, .page = page.page, .offset = offset, .length = length};
  auto report = [on_complete = std::move(on_complete)](bool has_succeeded, TransferBuffer image) {
    if (!has_succeeded) image.reset();
    on_complete(std::move(image));
  };
  submit_transfer(page.lender,
                  std::make_shared<Transfer>(Transfer{request, std::move(buffer), std::move(report)}));
  return true;
}

void TcpPageTransfer::submit_transfer(std::shared_ptr<Lender> lender, std::shared_ptr<Transfer> transfer) {
  lender->add_transfers(1);
  asio::post(loop_.get_context(), [this, lender = std::move(lender), transfer = std::move(transfer)] {
    const LinkPointer& link = get_link(lender);
    if (link->unanswered.empty() && link->unsent.empty()) link->tick_count = 0;
    // A connection thus carries its writes in sequence, and the fence refuses only abandoned ones.
    if (transfer->is_write()) transfer->request.write_sequence = ++last_write_sequence_;
    link->unsent.push_back(transfer);
    link->wake_timer.cancel();
  });
}

const TcpPageTransfer::LinkPointer& TcpPageTransfer::get_link(const std::shared_ptr<Lender>& lender) {
  LinkPointer& link = links_[lender.get()];
  if (!link) {
    asio::io_context& context = loop_.get_context();
    link = std::make_shared<Link>(context, settings_, lender);
    asio::post(context, [this, link] { spawn_task(link->socket->get_executor(), send_transfers(link)); });
  }
  return link;
}

asio::awaitable<void> TcpPageTransfer::send_transfers(LinkPointer link) {
  TcpSocket& socket = *link->socket;
  const std::optional<PeerSession> session = co_await connector_.connect_peer(
      link->socket, link->lender->get_address(), Channel::kPageTransfers, link->lender->get_incarnation());
  if (!session) co_return close_link(link, "cannot connect");
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMaxUnsentKernelBytes, sizeof(int));
  enable_arrival_times(socket.native_handle());
  spawn_task(socket.get_executor(), receive_replies(link));
  spawn_task(socket.get_executor(), watch_progress(link));

  while (!link->is_closed) {
    if (!update_turn(link)) {
      if (!link->is_closed) co_await wait_for_timer(link->wake_timer, std::chrono::hours(1));
      continue;
    }
    const std::shared_ptr<Transfer> transfer = link->unsent.front();
    if (const Duration delay = reserve_bandwidth(transfer->request.length); delay.count() > 0) {
      co_await wait_for_timer(link->pacing_timer, delay);
      if (link->is_closed) break;
    }
    link->unsent.pop_front();
    if (link->unanswered.empty()) link->tick_count = 0;
    link->unanswered.push_back(transfer);
    const TransferBuffer image = transfer->is_write() ? std::move(transfer->buffer) : nullptr;
    const std::array<asio::const_buffer, 2> frame = {
        asio::buffer(&transfer->request, sizeof(PageOperation)),
        asio::buffer(image.get(), image ? transfer->request.length.value() : 0)};
    const auto [error, byte_count] =
        co_await asio::async_write(socket, frame, link->track_progress(asio::buffer_size(frame)), kAwait);
    if (error) close_link(link, "connection reset");
  }
}

bool TcpPageTransfer::update_turn(const LinkPointer& link) {
  const TimePoint now = Clock::now();
  const bool has_transfer = !link->unsent.empty();
  if (const std::optional<TurnFrame> frame =
          link->turn.take_frame(has_transfer, !link->unanswered.empty(), now)) {
    link->tick_count = 0;
    // The socket's buffer has space, since all earlier transfers are answered.
    if (send_available(*link->socket, get_frame_bytes(*frame)) != sizeof(*frame)) {
      close_link(link, "connection reset");
      return false;
    }
  }
  return has_transfer && link->turn.try_start_transfer(now);
}

asio::awaitable<void> TcpPageTransfer::receive_replies(LinkPointer link) {
  TcpSocket& socket = *link->socket;
  while (true) {
    char first_byte = 0;
    const auto [peek_error, peeked_bytes] =
        co_await socket.async_receive(asio::buffer(&first_byte, 1), TcpSocket::message_peek, kAwait);
    if (peek_error || link->is_closed) break;
    if (link->turn.is_requested()) {
      link->receive_turn_reply();
      continue;
    }
    if (link->unanswered.empty()) break;

    const std::shared_ptr<Transfer> transfer = link->unanswered.front();
    TransferBuffer image = std::move(transfer->buffer);
    char status = 0;
    const std::array<asio::mutable_buffer, 2> reply = {
        asio::buffer(image.get(), image ? transfer->request.length.value() : 0), asio::buffer(&status, 1)};
    const auto [error, byte_count] =
        co_await asio::async_read(socket, reply, link->track_progress(asio::buffer_size(reply)), kAwait);
    if (error || link->is_closed) break;
    link->unanswered.pop_front();
    link->lender->add_transfers(-1);
    if (link->unanswered.empty()) link->wake_timer.cancel();
    link->tick_count = 0;
    transfer->buffer = std::move(image);
    link->latency_injector.complete_operation(
        [transfer, status] { transfer->on_complete(status == kPageStatusOk, std::move(transfer->buffer)); });
  }
  close_link(link, "connection reset");
}

asio::awaitable<void> TcpPageTransfer::watch_progress(LinkPointer link) {
  asio::steady_timer timer(link->socket->get_executor());
  while (!link->is_closed) {
    co_await wait_for_timer(timer, kWatchInterval);
    ++link->tick_count;
    if (!link->unanswered.empty() || link->turn.is_requested()) {
      if (link->tick_count >= kStallTickLimit && record_stall(*link)) close_link(link, "transfer timeout");
    } else if (link->unsent.empty() && link->tick_count >= kIdleTickLimit) {
      close_link(link, {});
    }
  }
}

bool TcpPageTransfer::record_stall(const Link& link) {
  const TimePoint now = Clock::now();
  if (now - std::exchange(last_stall_time_, now) > kStallBackoffDuration) stall_backoff_count_ = 0;
  if (link.tick_count < kStallTickLimit << stall_backoff_count_) return false;
  stall_backoff_count_ = std::min(stall_backoff_count_ + 1, kMaxStallBackoffCount);
  return true;
}

// Fails all transfers. An empty `cause` means that the lender is not at fault.
void TcpPageTransfer::close_link(const LinkPointer& link, std::string_view cause) {
  if (std::exchange(link->is_closed, true)) return;
  if (!cause.empty()) monitor_.report_failure(link->lender, cause);
  abort_socket(*link->socket);
  link->wake_timer.cancel();
  link->pacing_timer.cancel();
  links_.erase(link->lender.get());
  for (auto* queue : {&link->unanswered, &link->unsent}) {
    for (const auto& transfer : std::exchange(*queue, {})) {
      link->lender->add_transfers(-1);
      transfer->buffer.reset();
      transfer->on_complete(false, nullptr);
    }
  }
}

Duration TcpPageTransfer::reserve_bandwidth(size_t byte_count) {
  const uint64_t bytes_per_second = settings_.max_bandwidth.load(std::memory_order_relaxed);
  if (bytes_per_second == 0) return {};
  const TimePoint now = Clock::now();
  const TimePoint start_time = std::max(bandwidth_free_time_, now - kBandwidthBurst);
  bandwidth_free_time_ = start_time + Duration(std::chrono::seconds(byte_count)) / bytes_per_second;
  return start_time - now;
}

}  // namespace memtide
