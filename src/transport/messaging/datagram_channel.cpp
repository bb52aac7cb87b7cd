#include "transport/messaging/datagram_channel.h"

#include <algorithm>

#include "base/log.h"

namespace memtide {
namespace {

constexpr size_t kMaxRecentDatagrams = 128;

}  // namespace

DatagramChannel::DatagramChannel(asio::ip::udp::socket socket, AddressResolver& resolver,
                                 const ClusterKeys& keys, Handler on_datagram)
    : socket_(std::move(socket)), resolver_(resolver), codec_(keys), on_datagram_(std::move(on_datagram)) {
  spawn_task(socket_.get_executor(), receive_datagrams());
}

void DatagramChannel::send_datagram(const std::string& address, std::string payload) {
  if (payload.size() > kMaxDatagramPayloadBytes) {
    log_event(LogLevel::kWarning, "datagram_dropped", "peer={:?} bytes={} limit_bytes={}", address,
              payload.size(), kMaxDatagramPayloadBytes);
    return;
  }
  if (const auto destinations = resolver_.try_resolve(address); destinations && *destinations) {
    for (const Endpoint& destination : **destinations) send_payload(destination, payload);
  } else {
    spawn_task(socket_.get_executor(), resolve_and_send(address, std::move(payload)));
  }
}

asio::awaitable<void> DatagramChannel::resolve_and_send(std::string address, std::string payload) {
  const Result<AddressResolver::Endpoints> destinations = co_await resolver_.resolve_address(address);
  if (destinations) {
    for (const Endpoint& destination : *destinations) send_payload(destination, payload);
  } else {
    log_event(LogLevel::kWarning, "peer_unresolved", "error={:?}", destinations.error());
  }
}

void DatagramChannel::send_payload(const Endpoint& destination, std::string payload) {
  const auto token = tokens_.find(destination);
  // Without the token the payload would be refused, so an empty datagram asks for it.
  send_bytes(destination, token == tokens_.end() ? codec_.encode_payload(0, {})
                                                 : codec_.encode_payload(token->second, payload));
  if (recent_datagrams_.size() == kMaxRecentDatagrams) recent_datagrams_.pop_front();
  recent_datagrams_.push_back({codec_.get_counter(), destination, std::move(payload)});
}

void DatagramChannel::send_bytes(const Endpoint& destination, std::string_view bytes) {
  // Delivery is best effort, so a failure counts as a lost datagram.
  sendto(socket_.native_handle(), bytes.data(), bytes.size(), MSG_DONTWAIT, destination.data(),
         static_cast<socklen_t>(destination.size()));
}

asio::awaitable<void> DatagramChannel::receive_datagrams() {
  std::string buffer(kDatagramOverheadBytes + kMaxDatagramPayloadBytes, '\0');
  Endpoint source;
  socket_.non_blocking(true);
  while (true) {
    auto [error, byte_count] = co_await socket_.async_receive_from(asio::buffer(buffer), source, kAwait);
    // With one datagram for each turn of the loop, slow handlers such as handshakes would make probes time
    // out.
    for (size_t count = 1; !error; ++count) {
      handle_datagram(source, std::string_view(buffer).substr(0, byte_count));
      if (count == kMaxRecentDatagrams) break;
      byte_count = socket_.receive_from(asio::buffer(buffer), source, 0, error);
    }
  }
}

void DatagramChannel::handle_datagram(const Endpoint& source, std::string_view datagram) {
  const DecodedDatagram decoded = codec_.decode_datagram(datagram);
  if (!decoded.reply.empty()) send_bytes(source, decoded.reply);
  if (!decoded.error.empty()) {
    log_event(LogLevel::kWarning, "peer_refused", "peer={:?} error={:?}", format_endpoint(source),
              decoded.error);
  }
  if (!decoded.is_accepted) return;
  if (decoded.header.kind == DatagramKind::kToken) resend_payload(decoded.header);
  if (decoded.header.kind == DatagramKind::kPayload) {
    store_token(source, decoded.header.sender_token);
    on_datagram_(decoded.payload);
  }
}

void DatagramChannel::resend_payload(const DatagramHeader& token_header) {
  const auto recent =
      std::ranges::find(recent_datagrams_, token_header.answered_counter.value(), &RecentDatagram::counter);
  if (recent == recent_datagrams_.end()) return;
  store_token(recent->destination, token_header.sender_token);
  send_bytes(recent->destination, codec_.encode_payload(token_header.sender_token, recent->payload));
  recent_datagrams_.erase(recent);
}

void DatagramChannel::store_token(const Endpoint& peer, uint64_t token) {
  if (tokens_.size() >= kMaxDatagramSenders) tokens_.clear();
  tokens_[peer] = token;
}

}  // namespace memtide
