#include "transport/messaging/control_channel.h"

#include <algorithm>

#include "base/log.h"
#include "transport/messaging/control_frames.h"

namespace memtide {
namespace {

// After a silent partition a connection is replaced this soon, instead of waiting out TCP's backoff.
constexpr Duration kAcknowledgementTimeout = std::chrono::milliseconds(1500);
// Bounds the thread's buffer in TlsStream.
constexpr size_t kMaxEncryptBytes = 64 * kKiB;

}  // namespace

struct ControlChannel::Link {
  explicit Link(asio::io_context& context) : wake_timer(context) {}

  std::shared_ptr<TcpSocket> socket;
  asio::steady_timer wake_timer;  // Expires when the link is idle; canceled when there is something to do.
  std::vector<std::string> queue;
  size_t unsent_bytes = 0;
  std::string primary_key;  // When `socket` was connected.
  TimePoint idle_time;      // kIdleTimeout after the latest message.
  bool was_reset = false;   // Of `socket`.
};

void ControlChannel::send_message(const std::string& address, std::string message) {
  std::shared_ptr<Link>& link = links_[address];
  if (!link) {
    link = std::make_shared<Link>(context_);
    // Posted, since a link that fails at once erases itself.
    asio::post(context_,
               [this, address, link] { spawn_task(context_.get_executor(), run_link(address, link)); });
  }
  if (link->unsent_bytes + message.size() > kMaxControlPayloadBytes) {
    log_event(LogLevel::kWarning, "control_message_dropped", "peer={:?} bytes={} queued_bytes={}", address,
              message.size(), link->unsent_bytes);
    return;
  }
  link->unsent_bytes += message.size();
  link->queue.push_back(std::move(message));
  link->idle_time = Clock::now() + kIdleTimeout;
  link->wake_timer.cancel();
}

bool ControlChannel::has_unsent_messages() const {
  return std::ranges::any_of(links_, [](const auto& entry) { return entry.second->unsent_bytes > 0; });
}

asio::awaitable<void> ControlChannel::run_link(std::string address, std::shared_ptr<Link> link) {
  do {
    if (std::exchange(link->was_reset, false) && link->queue.empty())
      co_await wait_for_timer(link->wake_timer, kSynInterval);
    const bool has_messages = !link->queue.empty();
    link->socket = std::make_shared<TcpSocket>(context_);
    link->primary_key = keys_.get_primary_key();
    const std::optional<PeerSession> session =
        co_await connector_.connect_peer(link->socket, address, Channel::kControl, 0);
    if (!session && has_messages) break;
    if (!session) continue;  // Messages that were queued meanwhile get an attempt of their own.
    set_acknowledgement_timeout(*link->socket, kAcknowledgementTimeout);
    // The receiver never sends, so a readable socket means that the connection has ended.
    link->socket->async_wait(TcpSocket::wait_read, [link, socket = link->socket](const ErrorCode&) {
      if (socket->is_open()) link->was_reset = has_reset_error(*socket);
      abort_socket(*socket);
      link->wake_timer.cancel();
    });
    co_await send_queued_messages(link, *session);
    if (link->socket->is_open()) link->socket->close();
    // The peer's ExitDetector needs an open connection, so one that was reset is replaced without a message.
  } while (!link->queue.empty() || (link->was_reset && Clock::now() < link->idle_time));
  links_.erase(address);
}

// Returns when the connection has ended, is idle, or was authenticated with a key that has been removed.
// Also after a change of the primary key, so that no message is under the old one when the peer removes it.
asio::awaitable<void> ControlChannel::send_queued_messages(std::shared_ptr<Link> link, PeerSession session) {
  while (link->socket->is_open() && link->primary_key == keys_.get_primary_key() &&
         keys_.contains_key(session.tls->get_cluster_key())) {
    if (link->queue.empty()) {
      const bool is_idle = co_await wait_for_timer(link->wake_timer, kIdleTimeout);
      if (is_idle && link->queue.empty()) abort_socket(*link->socket);  // A FIN is a sign of an exit.
      continue;
    }
    std::string frames;
    for (const std::string& message : std::exchange(link->queue, {})) append_control_frame(message, frames);
    std::string records;
    for (size_t offset = 0; offset < frames.size(); offset += kMaxEncryptBytes) {
      const auto encrypted = session.tls->encrypt(std::string_view(frames).substr(offset, kMaxEncryptBytes));
      if (!encrypted) {
        link->unsent_bytes = 0;
        co_return;
      }
      records += *encrypted;
    }
    const size_t message_bytes = link->unsent_bytes;
    const auto [error, sent_bytes] = co_await asio::async_write(*link->socket, asio::buffer(records), kAwait);
    link->unsent_bytes -= message_bytes;
    if (error) co_return;
  }
}

asio::awaitable<void> ControlChannel::receive_messages(TcpSocket socket, PeerSession session) {
  std::string received;
  while (true) {
    const auto [error] = co_await socket.async_wait(TcpSocket::wait_read, kAwait);
    const std::optional<std::string_view> plaintext =
        error ? std::nullopt : receive_plaintext(socket, *session.tls);
    if (!plaintext && has_received_fin(socket)) exit_detector_.record_control_close(session.peer_incarnation);
    if (!plaintext || !keys_.contains_key(session.tls->get_cluster_key())) co_return;
    received += *plaintext;

    std::string_view input = received;
    while (true) {
      const Result<std::optional<std::string_view>> frame = take_control_frame(input);
      if (!frame) {
        log_event(LogLevel::kWarning, "control_connection_failed", "peer={:?} error={:?}",
                  format_remote_endpoint(socket), frame.error());
        co_return;
      }
      const std::optional<std::string_view>& message = *frame;
      if (!message) break;
      exit_detector_.record_control_message(session.peer_incarnation);
      on_message_(session.peer_incarnation, *message);
    }
    received.erase(0, received.size() - input.size());
    if (received.empty()) received.shrink_to_fit();
  }
}

}  // namespace memtide
