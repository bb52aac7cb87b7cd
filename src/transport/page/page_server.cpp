#include "transport/page/page_server.h"

#include "base/log.h"
#include "transport/page/page_receiver.h"

namespace memtide {
namespace {

constexpr size_t kReplyBufferBytes = PageRequestProcessor::kMaxHeaderBytes + (256 * kKiB);
// Bounds the time for which a receive holds the lock of its page.
constexpr size_t kMaxDirectBytes = 256 * kKiB;

std::optional<ReceivedBytes> receive_requests(TcpSocket& socket, PageRequestProcessor& processor) {
  // Consecutive chunks have similar sizes.
  const bool expects_long_payload = processor.get_latest_payload_bytes() >= kMinDirectPayloadBytes;
  std::optional<ReceivedBytes> received;
  const auto receive_payload = [&](std::span<char> destination) {
    received = receive_page_bytes(socket, destination, expects_long_payload);
    return received ? received->direct_bytes : 0;
  };
  if (processor.get_missing_bytes() > 0 && processor.try_receive_payload(kMaxDirectBytes, receive_payload))
    return received;
  return receive_page_bytes(socket, {}, processor.get_missing_bytes() == 0 && expects_long_payload);
}

}  // namespace

PageServer::PageServer(PageFence& fence, const ClusterKeys& keys, uint32_t read_thread_count,
                       EventLoopGroup& transfer_loops)
    : fence_(fence),
      keys_(keys),
      transfer_loops_(transfer_loops),
      read_loops_(read_thread_count, "page-reads", EventLoop::Priority::kNormal) {}

void PageServer::add_connection(TcpSocket socket, const PeerSession& session) {
  ErrorCode error;
  const asio::ip::tcp protocol = socket.local_endpoint(error).protocol();
  if (error) return;
  asio::io_context& context = session.channel == Channel::kPageTransfers
                                  ? transfer_loops_.get_context(transfer_connection_count_++)
                                  : read_loops_.get_context(read_connection_count_++);
  spawn_task(
      context.get_executor(),
      serve_until_key_removal(std::make_shared<TcpSocket>(context, protocol, socket.release()), session));
}

asio::awaitable<void> PageServer::serve_until_key_removal(std::shared_ptr<TcpSocket> socket,
                                                          PeerSession session) {
  const auto observer = std::make_shared<const ClusterKeys::Observer>([this, key = session.get_cluster_key(),
                                                                       executor = socket->get_executor(),
                                                                       weak_socket = std::weak_ptr(socket)] {
    if (keys_.contains_key(key)) return;
    asio::post(executor, [weak_socket] {
      if (const auto revoked = weak_socket.lock()) abort_socket(*revoked);
    });
  });
  keys_.add_observer(observer);
  if (keys_.contains_key(session.get_cluster_key())) co_await serve_connection(socket, session);
}

asio::awaitable<void> PageServer::serve_connection(std::shared_ptr<TcpSocket> shared_socket,
                                                   PeerSession session) {
  TcpSocket& socket = *shared_socket;
  enable_arrival_times(socket);
  // Shared by the thread's connections, so an idle one holds no buffer. Not valid across a suspension.
  static thread_local std::vector<char> buffer(kReplyBufferBytes);
  PageRequestProcessor processor(fence_, session.peer_incarnation, session.export_receiving_key(),
                                 session.export_sending_key());
  for (int receive_count = kMaxReceivesPerTurn;;) {
    if (receive_count == kMaxReceivesPerTurn) {
      const auto [wait_error] = co_await socket.async_wait(TcpSocket::wait_read, kAwait);
      if (wait_error) co_return;
      receive_count = 0;
    }
    const std::optional<ReceivedBytes> received = receive_requests(socket, processor);
    if (!received) co_return;
    receive_count = received->has_more ? receive_count + 1 : kMaxReceivesPerTurn;

    std::span<const char> input = received->buffered;
    std::vector<char> saved_input;
    while (received->get_total_bytes() > 0) {
      std::optional<size_t> sent_bytes = 0;
      const Result<std::span<const char>> replies = processor.process_requests(
          input, buffer, Clock::now() - received->arrival_time, [&](auto bytes, auto later_bytes) {
            return (sent_bytes = send_available(socket, bytes, later_bytes)).value_or(0);
          });
      if (!replies) {
        log_event(LogLevel::kWarning, "page_connection_failed", "peer={:?} error={:?}",
                  format_remote_endpoint(socket), replies.error());
        co_return;
      }
      if (replies->empty()) break;
      add_counters(processor.take_counters());
      if (sent_bytes == 0) sent_bytes = send_available(socket, *replies);
      if (!sent_bytes) co_return;
      if (const std::span<const char> unsent = replies->subspan(*sent_bytes); !unsent.empty()) {
        const std::vector<char> saved_replies(unsent.begin(), unsent.end());
        input = saved_input = std::vector<char>(input.begin(), input.end());
        const auto [error, byte_count] =
            co_await asio::async_write(socket, asio::buffer(saved_replies), kAwait);
        if (error) co_return;
      }
    }
  }
}

void PageServer::add_counters(const PageServerCounters& counters) {
  const std::scoped_lock lock(counters_mutex_);
  counters_.read_count += counters.read_count;
  counters_.read_bytes += counters.read_bytes;
  counters_.write_count += counters.write_count;
  counters_.written_bytes += counters.written_bytes;
  counters_.fenced_count += counters.fenced_count;
}

PageServerCounters PageServer::get_counters() const {
  const std::scoped_lock lock(counters_mutex_);
  return counters_;
}

}  // namespace memtide
