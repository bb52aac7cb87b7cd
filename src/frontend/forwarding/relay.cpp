#include "frontend/forwarding/relay.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <string_view>

namespace memtide {
namespace {

// Returns the number of bytes that the socket has taken, or nothing after an error.
std::optional<size_t> send_bytes(int descriptor, std::string_view bytes, int flags = 0) {
  const ssize_t result = send(descriptor, bytes.data(), bytes.size(), flags | MSG_DONTWAIT | MSG_NOSIGNAL);
  if (result < 0 && errno != EAGAIN) return std::nullopt;
  return std::max<ssize_t>(result, 0);
}

// Returns nothing at the end of the stream.
std::optional<std::string_view> peek_bytes(int descriptor, std::span<char> scratch) {
  const ssize_t result = recv(descriptor, scratch.data(), scratch.size(), MSG_PEEK | MSG_DONTWAIT);
  if (result == 0 || (result < 0 && errno != EAGAIN)) return std::nullopt;
  return std::string_view(scratch.data(), std::max<ssize_t>(result, 0));
}

// With MSG_TRUNC, a TCP socket does not copy the bytes again.
void discard_bytes(int descriptor, std::span<char> scratch, size_t byte_count) {
  if (byte_count > 0) recv(descriptor, scratch.data(), byte_count, MSG_TRUNC | MSG_DONTWAIT);
}

// Zero for a Unix socket.
Duration get_time_since_receive(int descriptor) {
  tcp_info info{};
  socklen_t info_bytes = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_bytes);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

// Removes from `bytes` what the socket takes. Returns false after an error.
bool send_saved_bytes(int descriptor, std::string& bytes) {
  if (bytes.empty()) return true;
  const std::optional<size_t> sent_bytes = send_bytes(descriptor, bytes);
  bytes.erase(0, sent_bytes.value_or(bytes.size()));
  if (bytes.empty()) bytes.shrink_to_fit();
  return sent_bytes.has_value();
}

bool remove_suffix(std::string& text, std::string_view suffix) {
  if (!text.ends_with(suffix)) return false;
  text.resize(text.size() - suffix.size());
  return true;
}

}  // namespace

std::string make_end_marker(uint64_t hop) { return fmt::format("memtide end {:016x}", hop); }

void ReclaimedClient::splice_upstream(std::optional<ForwardedClient> returned) {
  SavedConnection& client = relay.client;
  client.arrival_time = client.activity_time = Clock::now();
  if (relay.upstream_descriptor < 0) return;
  const std::string marker = make_end_marker(relay.hop);
  if (!returned) {  // Its replies are a prefix of the right ones.
    client.is_closing = true;
  } else if (!remove_suffix(client.output, marker) ||
             (has_request_marker && !remove_suffix(returned->input, marker))) {
    client.is_closing = true;
    client.output.clear();  // It may end with a part of the marker.
  } else {
    client.session = returned->session;
    client.input.insert(0, returned->input);
  }
}

Relay::Relay(SavedRelay saved)
    : saved_(std::move(saved)), client_(saved_.client.descriptor), upstream_(saved_.upstream_descriptor) {}

bool Relay::needs_connect() const {
  return !is_connected() && !is_connecting_ && !saved_.client.is_closing &&
         (has_selected_bytes() || saved_.client.session.is_within_request());
}

// A session within a request refers to its input. Other input follows as ordinary requests, in their order.
ForwardedClient Relay::start_connect() {
  is_connecting_ = true;
  ForwardedClient client{
      .address = saved_.client.address, .session = saved_.client.session, .hops = saved_.client.hops};
  client.hops.push_back(saved_.hop);
  // The new home invalidates a delayed write of a closed connection if the key has changed since this time.
  if (!client.session.idle_time && saved_.client.input.empty() && !client.session.is_within_request())
    client.session.idle_time = Clock::now() - get_time_since_receive(client_.get());
  if (saved_.client.session.is_within_request()) client.input = std::exchange(saved_.client.input, {});
  return client;
}

void Relay::finish_connect(UniqueDescriptor upstream) {
  is_connecting_ = false;
  upstream_ = std::move(upstream);
  saved_.client.session = {};
  saved_.client.is_closing = !upstream_;
}

bool Relay::select_requests(bool has_client_closed) {
  if (selects_end_ || has_sent_end_ || (selected_bytes_ > 0 && !has_client_closed)) return false;
  int byte_count = 0;
  ioctl(client_.get(), FIONREAD, &byte_count);
  selected_bytes_ = byte_count;
  selects_end_ = has_client_closed;
  return has_selected_requests();
}

bool Relay::send_requests(std::span<char> scratch) {
  if (!is_connected() || !has_selected_requests()) return false;
  bool has_failed = !send_saved_bytes(upstream_.get(), saved_.client.input);
  if (!saved_.client.input.empty()) return false;
  if (!has_failed && selected_bytes_ > 0) {
    const auto bytes = peek_bytes(client_.get(), scratch.first(std::min(scratch.size(), selected_bytes_)));
    // The new home recognizes an abandoned write by the close that arrives with it.
    const int flags = selects_end_ && bytes && bytes->size() == selected_bytes_ ? MSG_MORE : 0;
    const auto sent_bytes =
        bytes && !bytes->empty() ? send_bytes(upstream_.get(), *bytes, flags) : std::nullopt;
    has_failed = !sent_bytes;
    if (sent_bytes) {
      discard_bytes(client_.get(), scratch, *sent_bytes);
      selected_bytes_ -= *sent_bytes;
      if (selected_bytes_ > 0) return *sent_bytes == bytes->size();
    }
  }
  if (!has_failed && !selects_end_) return true;
  shutdown(upstream_.get(), SHUT_WR);
  has_sent_end_ = true;
  selects_end_ = false;
  selected_bytes_ = 0;
  return false;
}

bool Relay::send_replies(std::span<char> scratch) {
  has_client_failed_ |= !send_saved_bytes(client_.get(), saved_.client.output);
  has_blocked_replies_ = !saved_.client.output.empty();
  if (has_blocked_replies_ || !is_connected()) return false;
  const std::optional<std::string_view> bytes = peek_bytes(upstream_.get(), scratch);
  saved_.client.is_closing |= !bytes;
  if (!bytes || bytes->empty()) return false;
  has_new_replies_ = true;
  const std::optional<size_t> sent_bytes =
      has_client_failed_ ? std::nullopt : send_bytes(client_.get(), *bytes);
  has_client_failed_ = !sent_bytes;
  discard_bytes(upstream_.get(), scratch, sent_bytes.value_or(bytes->size()));
  has_blocked_replies_ = sent_bytes && *sent_bytes < bytes->size();
  return !has_blocked_replies_;
}

// No home executes the connection's requests meanwhile, so the replies are those that the sockets hold.
std::optional<ReclaimedClient> Relay::drain_upstream(std::span<char> scratch) {
  if (is_connecting_) return std::nullopt;
  if (is_connected() && !has_sent_end_) {
    if (!unsent_marker_) unsent_marker_ = make_end_marker(saved_.hop);
    send_saved_bytes(upstream_.get(), *unsent_marker_);
    has_sent_end_ = unsent_marker_->empty();
    if (has_sent_end_) shutdown(upstream_.get(), SHUT_WR);
  }
  while (const auto bytes = is_connected() ? peek_bytes(upstream_.get(), scratch) : std::nullopt) {
    if (bytes->empty()) return std::nullopt;
    saved_.client.output += *bytes;
    discard_bytes(upstream_.get(), scratch, bytes->size());
  }
  saved_.upstream_descriptor = upstream_.get();
  client_.release();
  return ReclaimedClient{std::move(saved_), unsent_marker_.has_value()};
}

bool Relay::has_ended() const {
  if (is_connecting_ || !saved_.client.output.empty()) return false;
  return saved_.client.is_closing || (selects_end_ && !is_connected() && !needs_connect());
}

std::optional<SavedRelay> Relay::save_state() const {
  if (is_connecting_ && saved_.client.session.is_within_request()) return std::nullopt;
  SavedRelay saved = saved_;
  saved.upstream_descriptor = upstream_.get();
  return saved;
}

}  // namespace memtide
