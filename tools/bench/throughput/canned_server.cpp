#include "tools/bench/throughput/canned_server.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/types.h"
#include "tools/bench/throughput/round_session.h"

namespace memtide::bench {
namespace {

void append_canned_value(std::string& output, std::string_view key, uint32_t value_bytes) {
  KeyId key_id = 0;
  std::from_chars(key.end() - std::min(key.size(), kKeyIdDigits), key.end(), key_id, 16);
  get_dataset_format().append_value(output, key_id, 0, value_bytes);
  output += "\r\n";
}

// Sockets block on writes, which is safe because a benchmark client always reads. Asio would add a failed
// read to each round.
void serve_connections(int epoll_descriptor, uint32_t value_bytes) {
  std::array<epoll_event, 256> events{};
  std::vector<char> buffer(256 * kKiB);
  std::unordered_map<int, std::string> unparsed_inputs;
  std::string output;
  while (true) {
    const int event_count = epoll_wait(epoll_descriptor, events.data(), events.size(), -1);
    for (int index = 0; index < event_count; ++index) {
      const int descriptor = events[index].data.fd;
      const ssize_t byte_count = recv(descriptor, buffer.data(), buffer.size(), 0);
      if (byte_count <= 0) {
        unparsed_inputs.erase(descriptor);
        close(descriptor);
        continue;
      }
      std::string& input = unparsed_inputs[descriptor].append(buffer.data(), byte_count);
      output.clear();
      input.erase(0, answer_requests(input, value_bytes, output));
      if (!output.empty()) send(descriptor, output.data(), output.size(), MSG_NOSIGNAL);
    }
  }
}

}  // namespace

size_t answer_requests(std::string_view input, uint32_t value_bytes, std::string& output) {
  const fmt::format_int size_digits(value_bytes);
  const std::string_view size_text(size_digits.data(), size_digits.size());
  size_t offset = 0;
  for (size_t newline = 0; (newline = input.find('\n', offset)) != std::string_view::npos;) {
    const std::string_view line = input.substr(offset, newline - offset);
    size_t next_offset = newline + 1;
    if (line.starts_with("get ")) {
      for (size_t start = 4; start + kDatasetKeyBytes <= line.size(); start += kDatasetKeyBytes + 1) {
        const std::string_view key = line.substr(start, kDatasetKeyBytes);
        output.append("VALUE ").append(key).append(" 0 ").append(size_text).append("\r\n");
        append_canned_value(output, key, value_bytes);
      }
      output += "END\r\n";
    } else if (line.starts_with("mg ")) {
      output.append("VA ").append(size_text).append("\r\n");
      append_canned_value(output, line.substr(3, kDatasetKeyBytes), value_bytes);
    } else if (line.starts_with("set ") || line.starts_with("ms ")) {
      next_offset += value_bytes + 2;
      if (next_offset > input.size()) break;
      output += line.front() == 's' ? "STORED\r\n" : "HD\r\n";
    } else {
      output += line.starts_with("stats") ? "END\r\n" : "ERROR\r\n";
    }
    offset = next_offset;
  }
  return offset;
}

Result<> run_canned_server(const HostPort& address, unsigned thread_count, uint32_t value_bytes) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  sockaddr_in socket_address{.sin_family = AF_INET, .sin_port = htons(address.port)};
  if (inet_pton(AF_INET, address.host.c_str(), &socket_address.sin_addr) != 1) {
    return make_error("the host {} is not an IPv4 address", address.host);
  }
  // Accepted sockets inherit TCP_NODELAY.
  if (setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) != 0 ||
      bind(listener, reinterpret_cast<const sockaddr*>(&socket_address), sizeof(socket_address)) != 0 ||
      listen(listener, SOMAXCONN) != 0) {
    return make_error("cannot listen on {}: {}", to_string(address), describe_errno());
  }
  std::vector<int> epoll_descriptors(thread_count);
  for (int& descriptor : epoll_descriptors) {
    descriptor = epoll_create1(0);
    if (descriptor < 0) return make_error("cannot create an epoll instance: {}", describe_errno());
    std::thread(serve_connections, descriptor, value_bytes).detach();
  }
  for (size_t count = 0;; ++count) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = accept(listener, nullptr, nullptr)}};
    if (event.data.fd < 0 ||
        epoll_ctl(epoll_descriptors[count % thread_count], EPOLL_CTL_ADD, event.data.fd, &event) != 0) {
      return make_error("cannot accept a connection: {}", describe_errno());
    }
  }
}

}  // namespace memtide::bench
