#include "transport/peer/nonce_handshake.h"

#include <gtest/gtest.h>

#include <boost/asio/use_future.hpp>

namespace memtide {
namespace {

// Both sides of a handshake, with the test as the network between them.
class Handshake {
 public:
  // Gets the index and the bytes of each of the three frames.
  using Filter = std::function<void(size_t, std::string&)>;

  Handshake(std::vector<std::string> client_keys, std::vector<std::string> server_keys,
            const Filter& filter = nullptr) {
    const ClusterKeys keys_of_client(std::move(client_keys));
    const ClusterKeys keys_of_server(std::move(server_keys));
    asio::io_context context;
    asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
    std::array sockets{TcpSocket(context), TcpSocket(context)};
    std::vector<TcpSocket> network;
    for (TcpSocket& socket : sockets) {
      socket.connect(acceptor.local_endpoint());
      network.push_back(acceptor.accept());
    }
    const auto store_result = [](std::optional<NonceHandshake>& result, TcpSocket& socket) {
      return [&](const std::exception_ptr&, std::optional<NonceHandshake> handshake) {
        result = std::move(handshake);
        socket.close();
      };
    };
    asio::co_spawn(context, start_nonce_handshake(sockets[0], keys_of_client, {.client = {.incarnation = 1}}),
                   store_result(client, sockets[0]));
    asio::co_spawn(context, answer_nonce_handshake(sockets[1], keys_of_server, {.incarnation = 2}),
                   store_result(server, sockets[1]));
    spawn_task(context.get_executor(), relay_frames(std::move(network), filter));
    context.run();
  }

  std::optional<NonceHandshake> client;
  std::optional<NonceHandshake> server;
  std::vector<std::string> frames;

 private:
  asio::awaitable<void> relay_frames(std::vector<TcpSocket> network, Filter filter) {
    for (size_t index = 0; index < 3; ++index) {
      std::string frame(kKiB, '\0');
      const auto [error, byte_count] =
          co_await network[index % 2].async_read_some(asio::buffer(frame), kAwait);
      if (error) break;
      frame.resize(byte_count);
      frames.push_back(frame);
      if (filter) filter(index, frame);
      co_await asio::async_write(network[1 - (index % 2)], asio::buffer(frame), kAwait);
    }
  }
};

TEST(NonceHandshakeTest, NeedsOneCommonKey) {
  const Handshake handshake({"old", "new"}, {"other", "new"});
  ASSERT_TRUE(handshake.client && handshake.server);
  EXPECT_EQ(handshake.client->welcome.incarnation, 2);
  EXPECT_EQ(handshake.server->hello.client.incarnation, 1);
  EXPECT_EQ(handshake.client->session->get_cluster_key(), "new");
  EXPECT_EQ(handshake.client->session->export_sending_key(),
            handshake.server->session->export_receiving_key());
  EXPECT_NE(handshake.client->session->export_sending_key(), handshake.server->session->export_sending_key());

  const Handshake refused({"old"}, {});
  EXPECT_FALSE(refused.client || refused.server);
  EXPECT_EQ(refused.frames.size(), 1);
}

TEST(NonceHandshakeTest, PrefersThePrimaryKeyOfTheClient) {
  const Handshake handshake({"new", "old"}, {"old", "new"});
  ASSERT_TRUE(handshake.client);
  EXPECT_EQ(handshake.client->session->get_cluster_key(), "new");
}

TEST(NonceHandshakeTest, AnyChangedByteFailsIt) {
  const std::vector<std::string> frames = Handshake({"key"}, {"key"}).frames;
  ASSERT_EQ(frames.size(), 3);
  for (size_t index = 0; index < frames.size(); ++index) {
    // The first frame ends with two MACs, of which either suffices.
    for (size_t offset = 0; offset < frames[index].size() - (index == 0 ? sizeof(MacSet) : 0); ++offset) {
      const Handshake changed({"key"}, {"key"}, [&](size_t frame_index, std::string& frame) {
        if (frame_index == index) frame[offset] ^= 1;
      });
      EXPECT_FALSE(changed.server) << index << ' ' << offset;
      EXPECT_EQ(changed.client.has_value(), index == 2) << index << ' ' << offset;
    }
  }
}

TEST(NonceHandshakeTest, NeitherSideCanBeReplayed) {
  const std::vector<std::string> frames = Handshake({"key"}, {"key"}).frames;
  const Handshake replayed({"key"}, {"key"}, [&](size_t index, std::string& frame) {
    if (index == 1) frame = frames.at(index);
  });
  EXPECT_FALSE(replayed.client);

  asio::io_context context;
  asio::ip::tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  TcpSocket replaying(context);
  replaying.connect(acceptor.local_endpoint());
  asio::write(replaying, asio::buffer(frames[0] + frames[2]));
  TcpSocket accepted = acceptor.accept();
  const ClusterKeys keys({"key"});
  auto result =
      asio::co_spawn(context, answer_nonce_handshake(accepted, keys, {.incarnation = 2}), asio::use_future);
  context.run();
  EXPECT_FALSE(result.get());
}

TEST(NonceHandshakeTest, AMessageIsValidOnceAndInOneDirection) {
  const std::string transcript = "frames";
  const auto decrypt_messages = [&](const std::vector<std::string>& messages, bool is_server = true) {
    NonceSession receiver("key", transcript, is_server);
    std::optional<std::string> plaintext;
    for (const std::string& message : messages) plaintext = receiver.decrypt_message(message);
    return plaintext;
  };
  NonceSession sender("key", transcript, /*is_server=*/false);
  const std::string first = sender.encrypt_message("first");
  const std::string second = sender.encrypt_message("second");
  EXPECT_FALSE(first.starts_with("first"));
  EXPECT_EQ(decrypt_messages({first, second}), "second");
  EXPECT_FALSE(decrypt_messages({first, first}));
  EXPECT_FALSE(decrypt_messages({second}));
  EXPECT_FALSE(decrypt_messages({first}, /*is_server=*/false));
  EXPECT_FALSE(decrypt_messages({first.substr(1)}));
  EXPECT_FALSE(decrypt_messages({""}));
  EXPECT_FALSE(NonceSession("key", "other frames", /*is_server=*/true).decrypt_message(first));
}

}  // namespace
}  // namespace memtide
