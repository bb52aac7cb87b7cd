#include "transport/page/tcp_page_reader.h"

#include <algorithm>
#include <deque>

#include "transport/page/page_frames.h"

namespace memtide {
namespace {

constexpr Duration kIdleTimeout = std::chrono::seconds(30);
constexpr size_t kReceiveBufferBytes = 128 * kKiB;
// A stalled read is checked this often in one read timeout. The first interval is the shortest stall.
constexpr int kChecksPerTimeout = 10;
constexpr int kRoundTripsPerStall = 3;
// A stall may also be congestion, which probes would worsen. So a link sends one for this many flushes, and
// saves up to kMaxProbeBurst.
constexpr uint32_t kFlushesPerProbe = 8;
constexpr uint32_t kMaxProbeBurst = 4;
constexpr uint32_t kMaxProbesPerStall = 2;
// Losses come in series, so the first check is earlier for a while after a stall. That costs timer wake-ups.
constexpr int kEagerCheckDivisor = 5;
constexpr Duration kEagerCheckDuration = std::chrono::seconds(1);
// Each round trip moves the estimate of the median by 1 / kMedianStepDivisor.
constexpr int kMedianStepDivisor = 32;

}  // namespace

struct TcpPageReader::Link {
  enum class State : uint8_t { kConnecting, kOpen, kClosed };

  struct PendingRead {
    PageRead* read;
    uint32_t batch_index;
    uint32_t preceding_probe_count;  // Whose replies have not arrived.
    TimePoint send_time;             // Set by the flush.
  };

  bool has_sent_reads() const { return pending.size() > unflushed_count; }

  std::shared_ptr<Lender> lender;
  std::shared_ptr<TcpSocket> socket;
  State state = State::kConnecting;
  bool is_waiting_to_send = false;
  std::string unsent_requests;
  std::deque<PendingRead> pending;                            // In request order.
  size_t unflushed_count = 0;                                 // At the end of `pending`.
  uint32_t received_bytes = 0;                                // Of the first pending read.
  uint32_t trailing_probe_count = 0;                          // Sent after all of `pending`.
  uint32_t probe_credit = kMaxProbeBurst * kFlushesPerProbe;  // In flushes.
  TimePoint last_flush_time;
  std::optional<TimePoint> stall_check_time;  // Of the latest check, while a stall lasts.
};

TcpPageReader::TcpPageReader(asio::io_context& context, const PeerConnector& connector,
                             LenderMonitor& monitor, const PageIoSettings& settings)
    : context_(context),
      connector_(connector),
      monitor_(monitor),
      settings_(settings),
      latency_injector_(context, settings),
      check_timer_(context) {}

void TcpPageReader::read(std::span<PageRead> reads, std::function<void()> on_complete) {
  if (reads.empty()) {
    asio::post(context_, std::move(on_complete));
    return;
  }
  const uint32_t batch_index = allocate_batch(std::move(on_complete));
  batches_[batch_index].unfinished_count = reads.size();
  for (PageRead& read : reads) {
    read.has_succeeded = false;
    const LinkPointer& link = get_link(*read.lender);
    const PageOperation request{.epoch = read.epoch,
                                .write_sequence = 0,
                                .page = read.page,
                                .offset = read.offset,
                                .length = read.length};
    link->unsent_requests += get_frame_bytes(request);
    link->pending.push_back(
        {&read, batch_index, std::exchange(link->trailing_probe_count, 0), TimePoint::max()});
    if (link->unflushed_count++ == 0) unflushed_links_.push_back(link);
  }
  if (!std::exchange(is_flush_scheduled_, true)) asio::post(context_, [this] { flush_links(); });
}

uint32_t TcpPageReader::allocate_batch(std::function<void()> on_complete) {
  if (free_batches_.empty()) {
    free_batches_.push_back(static_cast<uint32_t>(batches_.size()));
    batches_.emplace_back();
  }
  const uint32_t batch_index = free_batches_.back();
  free_batches_.pop_back();
  batches_[batch_index].on_complete = std::move(on_complete);
  return batch_index;
}

void TcpPageReader::finish_read(uint32_t batch_index) {
  if (--batches_[batch_index].unfinished_count == 0) finished_batches_.push_back(batch_index);
}

// The last step of each handler, because a callback may call read.
void TcpPageReader::complete_batches() {
  for (const uint32_t batch_index : finished_batches_) {
    free_batches_.push_back(batch_index);
    latency_injector_.complete_operation(std::exchange(batches_[batch_index].on_complete, nullptr));
  }
  finished_batches_.clear();
}

const TcpPageReader::LinkPointer& TcpPageReader::get_link(Lender& lender) {
  LinkPointer& link = links_[&lender];
  if (!link) {
    link = std::make_shared<Link>();
    link->lender = lender.shared_from_this();
    link->socket = std::make_shared<TcpSocket>(context_);
    link->last_flush_time = Clock::now();
    receive_buffer_.resize(kReceiveBufferBytes);
    asio::post(context_, [this, link] { spawn_task(context_.get_executor(), connect_link(link)); });
  }
  return link;
}

asio::awaitable<void> TcpPageReader::connect_link(LinkPointer link) {
  const std::optional<PeerSession> session = co_await connector_.connect_peer(
      link->socket, link->lender->get_address(), Channel::kItemReads, link->lender->get_incarnation());
  if (link->state == Link::State::kClosed) co_return;
  if (session) {
    link->state = Link::State::kOpen;
    wait_for_replies(link);
    send_requests(link);
  } else {
    fail_link(link, "cannot connect");
  }
  complete_batches();
}

void TcpPageReader::flush_links() {
  is_flush_scheduled_ = false;
  const TimePoint now = Clock::now();
  for (const LinkPointer& link : unflushed_links_) {
    auto pending = link->pending.rbegin();
    for (; link->unflushed_count > 0; --link->unflushed_count) (pending++)->send_time = now;
    link->last_flush_time = now;
    link->probe_credit = std::min(link->probe_credit + 1, kMaxProbeBurst * kFlushesPerProbe);
    send_requests(link);
  }
  unflushed_links_.clear();
  schedule_check(get_stall_time(now));
  complete_batches();
}

void TcpPageReader::send_requests(const LinkPointer& link) {
  // Unflushed reads have no send time yet. They leave with the flush that is already scheduled.
  if (link->state != Link::State::kOpen || link->is_waiting_to_send || link->unflushed_count > 0 ||
      link->unsent_requests.empty()) {
    return;
  }
  const std::optional<size_t> sent_bytes = send_available(*link->socket, link->unsent_requests);
  if (!sent_bytes) {
    fail_link(link, "connection reset");
    return;
  }
  link->unsent_requests.erase(0, *sent_bytes);
  if (link->unsent_requests.empty()) return;
  link->is_waiting_to_send = true;
  link->socket->async_wait(TcpSocket::wait_write, [this, link](const ErrorCode&) {
    link->is_waiting_to_send = false;
    send_requests(link);
    complete_batches();
  });
}

void TcpPageReader::wait_for_replies(const LinkPointer& link) {
  link->socket->async_wait(TcpSocket::wait_read, [this, link](const ErrorCode&) {
    receive_replies(link);
    if (link->state == Link::State::kOpen) wait_for_replies(link);
    complete_batches();
  });
}

bool TcpPageReader::receive_replies(const LinkPointer& link) {
  if (link->state != Link::State::kOpen) return false;
  const std::optional<size_t> byte_count = receive_available(*link->socket, receive_buffer_);
  const size_t pending_count = link->pending.size();
  const TimePoint send_time = link->has_sent_reads() ? link->pending.front().send_time : TimePoint::max();
  if (!byte_count || !parse_replies(*link, {receive_buffer_.data(), *byte_count})) {
    fail_link(link, byte_count ? "reply without a request" : "connection reset");
    return false;
  }
  if (link->pending.size() < pending_count) {
    const Duration step = median_round_trip_ / kMedianStepDivisor;
    median_round_trip_ += Clock::now() - send_time > median_round_trip_ ? step : -step;
    if (!link->has_sent_reads()) link->stall_check_time.reset();
  }
  return *byte_count > 0;
}

bool TcpPageReader::parse_replies(Link& link, std::span<const char> bytes) {
  while (!bytes.empty()) {
    uint32_t& probe_count =
        link.pending.empty() ? link.trailing_probe_count : link.pending.front().preceding_probe_count;
    if (probe_count > 0) {
      --probe_count;
      bytes = bytes.subspan(1);
      continue;
    }
    if (!link.has_sent_reads()) return false;
    PageRead& read = *link.pending.front().read;
    const size_t byte_count = std::min<size_t>(read.length - link.received_bytes, bytes.size());
    std::copy_n(bytes.data(), byte_count, read.destination + link.received_bytes);
    link.received_bytes += static_cast<uint32_t>(byte_count);
    if (byte_count == bytes.size()) break;
    read.has_succeeded = bytes[byte_count] == kPageStatusOk;
    read.was_fenced = bytes[byte_count] == kPageStatusFenced;
    bytes = bytes.subspan(byte_count + 1);
    link.received_bytes = 0;
    finish_read(link.pending.front().batch_index);
    link.pending.pop_front();
  }
  return true;
}

void TcpPageReader::fail_reads(Link& link, std::string_view cause) {
  monitor_.report_failure(link.lender, cause);
  for (const Link::PendingRead& pending : link.pending) finish_read(pending.batch_index);
  link.pending.clear();
  link.unsent_requests.clear();
  link.unflushed_count = 0;
  link.stall_check_time.reset();
}

void TcpPageReader::close_link(const LinkPointer& link) {
  link->state = Link::State::kClosed;
  abort_socket(*link->socket);
  links_.erase(link->lender.get());
}

void TcpPageReader::fail_link(const LinkPointer& link, std::string_view cause) {
  fail_reads(*link, cause);
  close_link(link);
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

void TcpPageReader::check_links() {
  check_time_ = TimePoint::max();
  const TimePoint now = Clock::now();
  std::vector<LinkPointer> links;
  links.reserve(links_.size());
  for (const auto& [lender, link] : links_) links.push_back(link);

  TimePoint next_check_time = TimePoint::max();
  for (const LinkPointer& link : links) {
    if (now >= get_check_time(*link)) check_link(link, now);
    if (link->state != Link::State::kClosed)
      next_check_time = std::min(next_check_time, get_check_time(*link));
  }
  schedule_check(next_check_time);
  complete_batches();
}

TimePoint TcpPageReader::get_stall_time(TimePoint send_time) const {
  const Duration timeout = settings_.read_timeout.load(std::memory_order_relaxed);
  const Duration interval = timeout / kChecksPerTimeout;
  const Duration min_stall = send_time < eager_check_end_time_ ? interval / kEagerCheckDivisor : interval;
  return send_time + std::clamp(kRoundTripsPerStall * median_round_trip_, min_stall, timeout - interval);
}

TimePoint TcpPageReader::get_check_time(const Link& link) const {
  if (link.pending.empty()) return link.last_flush_time + kIdleTimeout;
  if (!link.has_sent_reads()) return TimePoint::max();  // The flush schedules a check.
  const TimePoint send_time = link.pending.front().send_time;
  if (!link.stall_check_time) return get_stall_time(send_time);
  const Duration timeout = settings_.read_timeout.load(std::memory_order_relaxed);
  const TimePoint next_time = *link.stall_check_time + (timeout / kChecksPerTimeout);
  // If the first check came after the timeout, this server was not running, and the lender gets one interval.
  return *link.stall_check_time < send_time + timeout ? std::min(next_time, send_time + timeout) : next_time;
}

void TcpPageReader::check_link(const LinkPointer& link, TimePoint now) {
  if (link->pending.empty()) {
    close_link(link);
    return;
  }
  const auto is_stalled = [&] {
    return link->has_sent_reads() && now >= get_stall_time(link->pending.front().send_time);
  };
  // The replies may have arrived while this thread was not running.
  while (is_stalled() && receive_replies(link)) {
  }
  if (!is_stalled()) {
    link->stall_check_time.reset();
    return;
  }
  const Duration timeout = settings_.read_timeout.load(std::memory_order_relaxed);
  const bool is_open = link->state == Link::State::kOpen;
  const std::optional<TimePoint> previous_time = std::exchange(link->stall_check_time, now);
  if (is_open && now - link->pending.front().send_time >= timeout / kChecksPerTimeout)
    eager_check_end_time_ = now + kEagerCheckDuration;
  // At most one interval, so that a pause of this server does not count against the lender.
  if (previous_time && is_open)
    monitor_.report_stall(*link->lender, std::min(now - *previous_time, timeout / kChecksPerTimeout));
  if (previous_time && now >= link->pending.front().send_time + timeout) {
    fail_reads(*link, "read timeout");
    // A handshake continues: on a slow network it can take longer than a read may wait.
    if (is_open) close_link(link);
  } else if (is_open && link->probe_credit >= kFlushesPerProbe &&
             link->trailing_probe_count < kMaxProbesPerStall) {
    link->probe_credit -= kFlushesPerProbe;
    link->unsent_requests += get_frame_bytes(PageOperation{});
    ++link->trailing_probe_count;
    send_requests(link);
  }
}

}  // namespace memtide
