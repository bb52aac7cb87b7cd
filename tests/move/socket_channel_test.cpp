#include "migration/move/socket_channel.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <thread>

namespace memtide {
namespace {

using ::testing::HasSubstr;

constexpr AesGcm::Key kForwardKey{1};
constexpr AesGcm::Key kBackwardKey{2};

TimePoint get_deadline() { return Clock::now() + std::chrono::minutes(5); }

// A channel, and the other end of its socket.
struct Connection {
  explicit Connection(bool is_source) {
    std::array<int, 2> sockets{};
    socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data());
    peer = UniqueDescriptor(sockets[1]);
    channel.emplace(UniqueDescriptor(sockets[0]),
                    SocketChannel::Session{1, is_source ? kForwardKey : kBackwardKey,
                                           is_source ? kBackwardKey : kForwardKey},
                    stop_event.get());
  }

  std::string encode_frame(std::string_view payload) {
    EXPECT_TRUE(channel->send_frame({MoveFrameType::kChanges, payload}, get_deadline()));
    std::string bytes(kKiB, 0);
    bytes.resize(read(peer.get(), bytes.data(), bytes.size()));
    return bytes;
  }
  // `bytes` are all that the peer sends.
  void deliver_bytes(std::string_view bytes) const {
    ASSERT_EQ(write(peer.get(), bytes.data(), bytes.size()), bytes.size());
    shutdown(peer.get(), SHUT_WR);
  }

  UniqueDescriptor stop_event{eventfd(0, 0)};
  UniqueDescriptor peer;
  std::optional<SocketChannel> channel;
};

TEST(SocketChannelTest, FramesOfAnySizeArriveInOrder) {
  Connection source(true);
  SocketChannel destination(std::move(source.peer), {1, kBackwardKey, kForwardKey}, source.stop_event.get());
  const std::array payloads{std::string(3 * kMiB, 'x'), std::string(), std::string("short")};
  const std::jthread sender([&] {
    for (const std::string& payload : payloads)
      EXPECT_TRUE(source.channel->send_frame({MoveFrameType::kRestore, payload}, get_deadline()));
  });
  for (const std::string& payload : payloads) {
    const MoveFrame frame = destination.receive_frame(get_deadline()).value();
    EXPECT_EQ(frame.type, MoveFrameType::kRestore);
    EXPECT_TRUE(frame.payload == payload);
  }
}

TEST(SocketChannelTest, AFrameIsEncryptedAndNoAlteredOrTruncatedOneIsAccepted) {
  const std::string bytes = Connection(true).encode_frame("a secret key");
  EXPECT_THAT(bytes, testing::Not(HasSubstr("secret")));
  for (size_t index = 0; index <= bytes.size(); ++index) {
    std::string altered = bytes + '\0';
    altered[index] ^= index == 3 ? '\x80' : '\x01';
    for (const std::string& input : {altered, bytes.substr(0, index)}) {
      Connection destination(false);
      destination.deliver_bytes(input);
      EXPECT_EQ(destination.channel->receive_frame(get_deadline()).has_value(), index == bytes.size())
          << index;
    }
  }
}

TEST(SocketChannelTest, AReplayedOrReflectedFrameEndsTheConnection) {
  Connection source(true);
  const std::string first = source.encode_frame("commit");
  Connection destination(false);
  destination.deliver_bytes(first + first + source.encode_frame("next"));
  EXPECT_TRUE(destination.channel->receive_frame(get_deadline()));
  EXPECT_THAT(destination.channel->receive_frame(get_deadline()).error(), HasSubstr("fails authentication"));
  EXPECT_FALSE(destination.channel->receive_frame(get_deadline()));
  EXPECT_FALSE(destination.channel->send_frame({MoveFrameType::kAcceptance}, get_deadline()));
  source.deliver_bytes(first);
  EXPECT_THAT(source.channel->receive_frame(get_deadline()).error(), HasSubstr("fails authentication"));
}

TEST(SocketChannelTest, TheKernelPacesATcpConnection) {
  const UniqueDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof(address);
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  ASSERT_EQ(bind(listener.get(), generic_address, size), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(getsockname(listener.get(), generic_address, &size), 0);
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  const UniqueDescriptor stop_event(eventfd(0, 0));
  SocketChannel channel(UniqueDescriptor(descriptor), {}, stop_event.get());
  ASSERT_EQ(connect(descriptor, generic_address, size), 0);
  ASSERT_TRUE(channel.send_frame({MoveFrameType::kChanges, "short"}, get_deadline()));
  uint64_t bytes_per_second = 0;
  size = sizeof(bytes_per_second);
  ASSERT_EQ(getsockopt(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, &bytes_per_second, &size), 0);
  EXPECT_EQ(bytes_per_second, CopyPacer().get_bytes_per_second());
}

TEST(SocketChannelTest, ADeadlineOrAStopEndsAWait) {
  EXPECT_EQ(Connection(true).channel->receive_frame(Clock::now()).error(), "timed out");
  EXPECT_EQ(Connection(true)
                .channel->send_frame({MoveFrameType::kChanges, std::string(16 * kMiB, 0)}, Clock::now())
                .error(),
            "timed out");
  Connection stopped(true);
  eventfd_write(stopped.stop_event.get(), 1);
  EXPECT_EQ(stopped.channel->receive_frame(get_deadline()).error(), "this server is stopping");
}

}  // namespace
}  // namespace memtide
