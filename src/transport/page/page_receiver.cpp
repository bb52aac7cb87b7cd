#include "transport/page/page_receiver.h"

#include <vector>

#include "transport/peer/peer_connection.h"

namespace memtide {
namespace {

constexpr size_t kShortBufferBytes = 4 * kKiB;

}  // namespace

std::optional<ReceivedBytes> receive_page_bytes(TcpSocket& socket, std::span<char> buffer,
                                                bool expects_long_payload) {
  static thread_local std::vector<char> storage(kMaxReceiveBytes);
  const std::span<char> second_buffer(storage.data(),
                                      expects_long_payload ? kShortBufferBytes : storage.size());
  ReceivedBytes received;
  const std::optional<size_t> byte_count =
      receive_available(socket, buffer, &received.arrival_time, second_buffer);
  if (!byte_count) return std::nullopt;
  received.direct_bytes = std::min(*byte_count, buffer.size());
  received.buffered = second_buffer.first(*byte_count - received.direct_bytes);
  received.has_more = received.buffered.size() == second_buffer.size();
  return received;
}

}  // namespace memtide
