// An asynchronous HTTP/1.1 server on one thread, with bounded connections, request sizes and idle times.
#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"
#include "base/result.h"
#include "base/system/address.h"
#include "base/system/listening_socket.h"
#include "http/message.h"

namespace memtide {

// Completes a request. Call it once, on any thread, and destroy it before the server.
using HttpResponder = std::function<void(HttpResponse)>;

// All callbacks run on the server's thread.
struct HttpServerOptions {
  HostPort listen;
  ListeningSockets sockets;  // If any, they listen already, and `listen` is ignored.
  // A HEAD request arrives as GET.
  std::function<void(const HttpRequest&, const IpAddress& caller, HttpResponder)> handle_request;
  // Runs at the start, and then every tick_interval.
  std::function<void()> handle_tick = [] {};
  Duration tick_interval = std::chrono::seconds(1);
  // While the connections hold more bytes of unsent responses, a large response is replaced by the status
  // 503.
  std::function<uint64_t()> get_max_unsent_bytes = [] { return UINT64_MAX; };
};

class HttpServer {
 public:
  static Result<std::unique_ptr<HttpServer>> start(HttpServerOptions options);

  virtual ~HttpServer() = default;
  // Joins the thread, after which no callback runs. The destructor implies it.
  virtual void stop() = 0;
  // While false, new connections wait in the kernel's queue. Thread-safe, and takes effect soon afterwards.
  virtual void set_accepting(bool is_accepting) = 0;
  virtual const ListeningSockets& get_sockets() const = 0;
};

// Sends a short last response on a connection that no HttpServer has. Never blocks, and ignores a failure.
void send_final_response(int descriptor, const HttpResponse& response);

HttpResponse make_text_response(unsigned status, std::string_view text);

}  // namespace memtide
