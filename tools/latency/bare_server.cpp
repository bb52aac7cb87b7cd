#include "tools/latency/bare_server.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>

namespace memtide::bench {
namespace {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

// Ends with an exception when the client disconnects.
asio::awaitable<void> serve_connection(Tcp::socket socket, std::string reply) {
  socket.set_option(Tcp::no_delay(true));
  for (std::string input;;) {
    const size_t line_bytes =
        co_await asio::async_read_until(socket, asio::dynamic_buffer(input), '\n', asio::use_awaitable);
    input.erase(0, line_bytes);
    co_await asio::async_write(socket, asio::buffer(reply), asio::use_awaitable);
  }
}

asio::awaitable<void> accept_connections(Tcp::acceptor acceptor, std::string reply) {
  while (true) {
    Tcp::socket socket = co_await acceptor.async_accept(asio::use_awaitable);
    asio::co_spawn(acceptor.get_executor(), serve_connection(std::move(socket), reply), asio::detached);
  }
}

}  // namespace

void run_bare_server(const HostPort& address, uint32_t value_bytes) {
  asio::io_context context(1);
  Tcp::acceptor acceptor(context, {asio::ip::make_address(address.host), address.port});
  asio::co_spawn(context,
                 accept_connections(std::move(acceptor), fmt::format("VA {}\r\n{}\r\n", value_bytes,
                                                                     std::string(value_bytes, 'x'))),
                 asio::detached);
  context.run();
}

}  // namespace memtide::bench
