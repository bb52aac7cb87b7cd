#include "frontend/forwarding/relay.h"

#include <linux/sockios.h>
#include <linux/tcp.h>  // The C library's tcp_info lacks tcpi_bytes_acked.
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <string_view>

#include "frontend/stream/client_socket.h"

namespace memtide {
namespace {

// A home that still replies this long after the client has left works for nobody.
constexpr Duration kMaxDiscardTime = std::chrono::seconds(1);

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

std::optional<tcp_info> get_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t info_bytes = sizeof(info);
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_bytes) != 0) return std::nullopt;
  return info;
}

// Of the first unread packet. Zero without a timestamp.
Duration get_first_packet_age(int descriptor) {
  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = control.size()};
  if (recvmsg(descriptor, &message, MSG_PEEK | MSG_DONTWAIT) <= 0 || CMSG_FIRSTHDR(&message) == nullptr)
    return {};
  timespec time{};
  std::memcpy(&time, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof(time));
  return std::chrono::system_clock::now().time_since_epoch() - to_duration(time);
}

// `request` is SIOCINQ or SIOCOUTQ.
size_t count_queued_bytes(int descriptor, unsigned request) {
  int byte_count = 0;
  ioctl(descriptor, request, &byte_count);
  return byte_count;
}

// Closing the socket then sends a reset, and discards its unsent bytes.
void enable_reset(int descriptor) {
  const linger reset{.l_onoff = 1};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &reset, sizeof(reset));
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

Relay::Relay(SavedRelay saved)
    : saved_(std::move(saved)), client_(saved_.client.descriptor), upstream_(saved_.upstream_descriptor) {}

bool Relay::has_requests() const {
  return !saved_.client.is_closing &&
         (selected_.byte_count > 0 || !saved_.client.input.empty() || is_within_request());
}

// A session within a request refers to its input. Other input follows as ordinary requests, in their order.
ForwardedClient Relay::start_connect() {
  is_connecting_ = true;
  ForwardedClient client{
      .address = saved_.client.address, .session = saved_.client.session, .hops = saved_.client.hops};
  client.hops.push_back(saved_.hop);
  if (is_within_request()) client.input = std::exchange(saved_.client.input, {});
  return client;
}

void Relay::finish_connect(UniqueDescriptor upstream) {
  is_connecting_ = false;
  upstream_ = std::move(upstream);
  if (upstream_) saved_.client.session = {};
}

Relay::Requests Relay::select_requests(bool has_client_closed, std::span<char> scratch) {
  if (selected_.has_end || (has_urgent_data_ && selected_.byte_count > 0)) return {};
  Requests arrived{.has_end = has_client_closed};
  if (has_urgent_data_) {  // SIOCINQ counts only up to the urgent byte, which a read skips.
    const std::optional<std::string_view> bytes = peek_bytes(client_.get(), scratch);
    arrived = {.byte_count = bytes.value_or("").size(), .has_end = !bytes};
  } else {
    arrived.byte_count = std::max(count_queued_bytes(client_.get(), SIOCINQ), selected_.byte_count);
  }
  const size_t previous_bytes = std::exchange(selected_, arrived).byte_count;
  return {arrived.byte_count - previous_bytes, arrived.has_end};
}

void Relay::release_requests(Requests requests) {
  is_input_released_ = true;
  is_withheld_ = false;
  released_.byte_count += requests.byte_count;
  released_.has_end |= requests.has_end;
}

bool Relay::has_released_bytes() const {
  return released_.byte_count > 0 || (is_input_released_ && !saved_.client.input.empty());
}

bool Relay::withhold_requests() { return has_released_bytes() && !std::exchange(is_withheld_, true); }

bool Relay::has_unsent_requests() const {
  if (has_sent_end_ || is_withheld_ || has_unreleased_input()) return false;
  return released_.byte_count > 0 || released_.has_end || !saved_.client.input.empty();
}

size_t Relay::send_requests(std::span<char> scratch) {
  if (!has_blocked_requests()) return 0;
  bool has_failed = !send_saved_bytes(upstream_.get(), saved_.client.input);
  if (!saved_.client.input.empty()) return 0;
  size_t total_bytes = 0;
  while (!has_failed && released_.byte_count > 0) {
    const auto bytes =
        peek_bytes(client_.get(), scratch.first(std::min(scratch.size(), released_.byte_count)));
    // The new home recognizes an abandoned write by the close that arrives with it.
    const int flags = released_.has_end && bytes && bytes->size() == released_.byte_count ? MSG_MORE : 0;
    const auto sent_bytes =
        bytes && !bytes->empty() ? send_bytes(upstream_.get(), *bytes, flags) : std::nullopt;
    has_failed = !sent_bytes;
    if (has_failed) break;
    discard_bytes(client_.get(), scratch, *sent_bytes);
    selected_.byte_count -= *sent_bytes;
    released_.byte_count -= *sent_bytes;
    total_bytes += *sent_bytes;
    if (*sent_bytes < bytes->size()) return total_bytes;
  }
  has_sent_end_ = has_failed || released_.has_end;
  if (has_sent_end_) shutdown(upstream_.get(), SHUT_WR);
  return total_bytes;
}

bool Relay::send_replies(std::span<char> scratch) {
  if (!send_saved_bytes(client_.get(), saved_.client.output)) client_failure_time_ = Clock::now();
  has_blocked_replies_ = !saved_.client.output.empty();
  if (has_blocked_replies_ || !is_connected()) return false;
  errno = 0;
  const std::optional<std::string_view> bytes = peek_bytes(upstream_.get(), scratch);
  // After a plain close, the client's next `noreply` request would seem to succeed.
  if (!bytes && errno == ECONNRESET) enable_reset(client_.get());
  saved_.client.is_closing |= !bytes;
  if (!bytes || bytes->empty()) return false;
  const std::optional<size_t> sent_bytes =
      client_failure_time_ ? std::nullopt : send_bytes(client_.get(), *bytes);
  if (!sent_bytes) {
    client_failure_time_ = client_failure_time_.value_or(Clock::now());
    saved_.client.is_closing |= has_sent_end_ && Clock::now() >= *client_failure_time_ + kMaxDiscardTime;
  }
  discard_bytes(upstream_.get(), scratch, sent_bytes.value_or(bytes->size()));
  has_blocked_replies_ = sent_bytes && *sent_bytes < bytes->size();
  return !has_blocked_replies_;
}

Relay::Transmission Relay::get_transmission() const {
  tcp_info info{};
  size_t queued_bytes = count_queued_bytes(upstream_.get(), SIOCOUTQ);
  // An acknowledgment between the calls would count twice.
  for (size_t previous_bytes = SIZE_MAX; queued_bytes != previous_bytes;) {
    info = get_tcp_info(upstream_.get()).value_or(tcp_info{});
    previous_bytes =
        std::exchange(queued_bytes, queued_bytes == 0 ? 0 : count_queued_bytes(upstream_.get(), SIOCOUTQ));
  }
  const uint64_t acknowledged_bytes = std::max<uint64_t>(info.tcpi_bytes_acked, 1) - 1;  // Without the SYN.
  const size_t unsent_bytes =
      has_unsent_requests() ? saved_.client.input.size() + released_.byte_count + (released_.has_end ? 1 : 0)
                            : 0;
  return {.acknowledged_bytes = acknowledged_bytes,
          .released_bytes = acknowledged_bytes + queued_bytes + unsent_bytes,
          .round_trip_time = std::chrono::microseconds(info.tcpi_min_rtt),
          .has_closed_window = info.tcpi_unacked == 0 && info.tcpi_snd_wnd < info.tcpi_snd_mss};
}

std::optional<Relay::ClientTiming> Relay::get_client_timing() const {
  const std::optional<tcp_info> info = get_tcp_info(client_.get());
  if (!info) return std::nullopt;
  ClientTiming timing{std::chrono::milliseconds(info->tcpi_last_data_recv),
                      std::chrono::microseconds(info->tcpi_min_rtt), info->tcpi_data_segs_in == 1};
  if (selected_.byte_count >= ClientSocket::kMinBlockingBytes)
    timing.time_since_receive = std::max(timing.time_since_receive, get_first_packet_age(client_.get()));
  return timing;
}

void Relay::acknowledge_requests() const {
  const int is_enabled = 1;
  setsockopt(client_.get(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
}

// The reset discards what the kernel would otherwise deliver after later requests.
void Relay::abort(std::string_view last_reply) {
  if (upstream_) enable_reset(upstream_.get());
  upstream_ = UniqueDescriptor();
  saved_.client.is_closing = true;
  saved_.client.output += last_reply;
}

bool Relay::needs_connect() const {
  return !is_connected() && !is_connecting_ && !saved_.client.is_closing && !has_ended();
}

bool Relay::has_ended() const {
  if (is_connecting_ || !saved_.client.output.empty()) return false;
  return saved_.client.is_closing || (selected_.has_end && !is_connected() && !has_requests());
}

// No home executes the connection's requests meanwhile, so the replies are those that the sockets hold.
bool Relay::drain_upstream(std::span<char> scratch) {
  if (!is_connected()) return !is_connecting_;
  if (!has_sent_end_) {
    if (!unsent_marker_) unsent_marker_ = make_end_marker(saved_.hop);
    send_saved_bytes(upstream_.get(), *unsent_marker_);
    has_sent_end_ = unsent_marker_->empty();
    if (has_sent_end_) shutdown(upstream_.get(), SHUT_WR);
  }
  while (const auto bytes = peek_bytes(upstream_.get(), scratch)) {
    if (bytes->empty()) return false;
    saved_.client.output += *bytes;
    discard_bytes(upstream_.get(), scratch, bytes->size());
  }
  return true;
}

void Relay::splice_upstream(std::optional<ForwardedClient> returned) {
  if (!is_connected()) return;
  SavedConnection& client = saved_.client;
  const std::string marker = make_end_marker(saved_.hop);
  if (!returned) {  // Its replies are a prefix of the right ones.
    client.is_closing = true;
  } else if (!remove_suffix(client.output, marker) ||
             (unsent_marker_ && !remove_suffix(returned->input, marker))) {
    client.is_closing = true;
    client.output.clear();  // It may end with a part of the marker.
  } else {
    client.session = returned->session;
    client.input.insert(0, returned->input);
  }
  upstream_ = UniqueDescriptor();
  unsent_marker_.reset();
  has_sent_end_ = false;
  is_input_released_ |= returned && !returned->input.empty();
}

SavedConnection Relay::release_client() {
  client_.release();
  saved_.client.activity_time = Clock::now();
  return std::move(saved_.client);
}

std::optional<SavedRelay> Relay::save_state() const {
  if (is_connecting_ && is_within_request()) return std::nullopt;
  SavedRelay saved = saved_;
  saved.upstream_descriptor = upstream_.get();
  return saved;
}

}  // namespace memtide
