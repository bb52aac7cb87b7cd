#include "migration/move/socket_channel.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

namespace memtide {
namespace {

constexpr size_t kTypeOffset = sizeof(uint32_t);
constexpr size_t kHeaderBytes = kTypeOffset + 1;

}  // namespace

AesGcm::Nonce SocketChannel::Direction::take_nonce(MoveFrameType type) {
  AesGcm::Nonce nonce{};
  boost::endian::store_little_u64(nonce.data(), frame_count++);
  nonce.back() = static_cast<unsigned char>(type);
  return nonce;
}

std::span<char> SocketChannel::Direction::reserve_bytes(size_t byte_count) {
  if (buffer.size() < byte_count) buffer.resize(byte_count);
  return std::span(buffer).first(byte_count);
}

SocketChannel::SocketChannel(UniqueDescriptor socket, const Session& session, int stop_descriptor)
    : socket_(std::move(socket)),
      stop_descriptor_(stop_descriptor),
      peer_incarnation_(session.peer_incarnation),
      sending_{make_aes_gcm(session.sending_key)},
      receiving_{make_aes_gcm(session.receiving_key)} {}

Result<> SocketChannel::send_frame(MoveFrame frame, TimePoint deadline) {
  if (frame.payload.size() > kMaxPayloadBytes)
    return make_error("a frame of {} bytes exceeds the limit of {}", frame.payload.size(), kMaxPayloadBytes);
  const std::span<char> bytes =
      sending_.reserve_bytes(kHeaderBytes + frame.payload.size() + AesGcm::kTagBytes);
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(bytes.data()), frame.payload.size());
  bytes[kTypeOffset] = static_cast<char>(frame.type);
  sending_.cipher->encrypt_message(0, sending_.take_nonce(frame.type), frame.payload, &bytes[kHeaderBytes]);
  if (!transfer_bytes(POLLOUT, bytes, deadline)) return tl::unexpected(error_);
  return {};
}

Result<MoveFrame> SocketChannel::receive_frame(TimePoint deadline) {
  pacer_.record_idle_period();
  std::array<char, kHeaderBytes> header{};
  if (!transfer_bytes(POLLIN, header, deadline)) return tl::unexpected(error_);
  const uint32_t payload_bytes =
      boost::endian::load_little_u32(reinterpret_cast<unsigned char*>(header.data()));
  const auto type = static_cast<MoveFrameType>(header[kTypeOffset]);
  if (payload_bytes > kMaxPayloadBytes) {
    set_error(
        fmt::format("a frame announces {} bytes: expected at most {}", payload_bytes, kMaxPayloadBytes));
    return tl::unexpected(error_);
  }
  const std::span<char> bytes = receiving_.reserve_bytes(payload_bytes + AesGcm::kTagBytes);
  if (!transfer_bytes(POLLIN, bytes, deadline)) return tl::unexpected(error_);
  if (!receiving_.cipher->decrypt_message(
          0, receiving_.take_nonce(type), bytes.first(payload_bytes), [] { return size_t{0}; },
          bytes.data())) {
    set_error(fmt::format("frame {} fails authentication", receiving_.frame_count));
    return tl::unexpected(error_);
  }
  return MoveFrame{type, {bytes.data(), payload_bytes}};
}

// A process that has been paused beyond the deadline still takes what has arrived meanwhile.
bool SocketChannel::transfer_bytes(short event, std::span<char> bytes, TimePoint deadline) {
  while (error_.empty() && !bytes.empty()) {
    std::array<pollfd, 2> descriptors{{{socket_.get(), event, 0}, {stop_descriptor_, POLLIN, 0}}};
    if (event == POLLOUT) update_pacing_rate();
    const TimePoint wake_time = event == POLLOUT ? std::min(deadline, next_pacing_time_) : deadline;
    const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(wake_time - Clock::now());
    const int ready_count = poll(descriptors.data(), descriptors.size(),
                                 static_cast<int>(std::clamp<int64_t>(timeout.count(), 0, INT32_MAX)));
    if (descriptors[1].revents != 0) return set_error("this server is stopping");
    if (ready_count == 0 && wake_time < deadline) continue;
    if (ready_count == 0) return set_error("timed out");
    const ssize_t byte_count =
        event == POLLIN ? recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT)
                        : send(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (byte_count == 0) return set_error("the peer has closed it");
    if (byte_count < 0 && errno != EAGAIN && errno != EINTR) return set_error(describe_errno());
    bytes = bytes.subspan(std::max<ssize_t>(byte_count, 0));
  }
  return error_.empty();
}

void SocketChannel::update_pacing_rate() {
  const TimePoint now = Clock::now();
  if (now < next_pacing_time_) return;
  next_pacing_time_ = now + CopyPacer::kSampleInterval;
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return;
  pacer_.record_sample({now, info.tcpi_bytes_acked, std::chrono::microseconds(info.tcpi_rtt)});
  const uint64_t rate = pacer_.get_bytes_per_second();
  setsockopt(socket_.get(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof(rate));
}

bool SocketChannel::set_error(std::string error) {
  error_ = std::move(error);
  socket_ = UniqueDescriptor();
  return false;
}

}  // namespace memtide
