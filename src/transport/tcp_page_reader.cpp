#include "transport/tcp_page_reader.h"

#include <algorithm>
#include <deque>

#include "transport/page_frames.h"

namespace memtide {
namespace {

constexpr Duration kIdleTimeout = std::chrono::seconds(30);
constexpr size_t kReceiveBufferBytes = 128 * kKiB;

}  // namespace

struct TcpPageReader::Link {
  enum class State : uint8_t { kConnecting, kOpen, kClosed };

  struct PendingRead {
    PageRead* read;
    uint32_t batch_index;
    TimePoint deadline;  // Set by the flush.
  };

  std::shared_ptr<Lender> lender;
  std::shared_ptr<TcpSocket> socket;
  State state = State::kConnecting;
  bool is_waiting_to_send = false;
  std::string unsent_requests;
  std::deque<PendingRead> pending;  // In request order.
  size_t unflushed_count = 0;       // At the end of `pending`.
  uint32_t received_bytes = 0;      // Of the first pending read.
  TimePoint last_flush_time;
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
    link->pending.push_back({&read, batch_index, TimePoint::max()});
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
  const TimePoint deadline = now + settings_.read_timeout.load(std::memory_order_relaxed);
  for (const LinkPointer& link : unflushed_links_) {
    auto pending = link->pending.rbegin();
    for (; link->unflushed_count > 0; --link->unflushed_count) (pending++)->deadline = deadline;
    link->last_flush_time = now;
    send_requests(link);
  }
  unflushed_links_.clear();
  schedule_check(deadline);
  complete_batches();
}

void TcpPageReader::send_requests(const LinkPointer& link) {
  // Unflushed reads have no deadline yet. They leave with the flush that is already scheduled.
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
  if (!byte_count || !parse_replies(*link, {receive_buffer_.data(), *byte_count})) {
    fail_link(link, byte_count ? "reply without a request" : "connection reset");
    return false;
  }
  return *byte_count > 0;
}

bool TcpPageReader::parse_replies(Link& link, std::span<const char> bytes) {
  while (!bytes.empty()) {
    if (link.pending.size() == link.unflushed_count) return false;
    PageRead& read = *link.pending.front().read;
    const size_t byte_count = std::min<size_t>(read.length - link.received_bytes, bytes.size());
    std::copy_n(bytes.data(), byte_count, read.destination + link.received_bytes);
    link.received_bytes += static_cast<uint32_t>(byte_count);
    if (byte_count == bytes.size()) break;
    read.has_succeeded = bytes[byte_count] == kPageStatusOk;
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

// The timer is moved only to an earlier time, which under steady traffic is once per read timeout.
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
    const auto is_overdue = [&] { return !link->pending.empty() && link->pending.front().deadline <= now; };
    // The replies may have arrived while this thread was not running.
    while (is_overdue() && receive_replies(link)) {
    }
    if (is_overdue()) {
      fail_reads(*link, "read timeout");
      // A handshake continues: on a slow network it can take longer than a read may wait.
      if (link->state == Link::State::kOpen) close_link(link);
    }
    if (link->state == Link::State::kClosed) continue;
    const TimePoint due_time =
        link->pending.empty() ? link->last_flush_time + kIdleTimeout : link->pending.front().deadline;
    if (due_time <= now) {
      close_link(link);
    } else {
      next_check_time = std::min(next_check_time, due_time);
    }
  }
  schedule_check(next_check_time);
  complete_batches();
}

}  // namespace memtide
