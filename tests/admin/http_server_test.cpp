#include <gtest/gtest.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "base/system/listening_socket.h"
#include "base/types.h"
#include "http/server.h"
#include "tests/support/wait_until.h"

namespace memtide {
namespace {

namespace asio = boost::asio;

TEST(HttpServerTest, RefusesALargeResponseWhileAnotherIsUnread) {
  // A bound socket keeps the port, and lets another listen on it.
  const ListeningSockets port_holder = bind_sockets({"127.0.0.1", 0}).value();
  const ListeningSocket::Address address = port_holder.front()->get_address();
  const auto respond_with_body = [](const HttpRequest&, const IpAddress&, const HttpResponder& respond) {
    respond({.body = std::string(32 * kMiB, 'x')});  // More than the kernel buffers.
  };
  const auto server = HttpServer::start({.listen = {"127.0.0.1", address.port()},
                                         .handle_request = respond_with_body,
                                         .get_max_unsent_bytes = [] { return kMiB; }})
                          .value();
  asio::io_context context;
  const auto request_status = [&](asio::ip::tcp::socket& socket) {
    socket.connect(address);
    asio::write(socket, asio::buffer(std::string_view("GET / HTTP/1.1\r\n\r\n")));
    std::string status_line(12, 0);
    asio::read(socket, asio::buffer(status_line));
    return status_line.substr(9);
  };
  asio::ip::tcp::socket stalled(context);
  asio::ip::tcp::socket refused(context);
  EXPECT_EQ(request_status(stalled), "200");
  EXPECT_EQ(request_status(refused), "503");
  stalled.close();
  EXPECT_TRUE(wait_until([&] {
    asio::ip::tcp::socket socket(context);
    return request_status(socket) == "200";
  }));
}

}  // namespace
}  // namespace memtide
