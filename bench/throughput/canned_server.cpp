#include "bench/throughput/canned_server.h"

#include <fmt/format.h>
#include <liburing.h>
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
#include "bench/throughput/round_session.h"

namespace memtide::bench {
namespace {

constexpr size_t kKeyIdDigits = 8;

void append_canned_value(std::string& output, std::string_view key, uint32_t value_bytes) {
  KeyId key_id = 0;
  std::from_chars(key.end() - std::min(key.size(), kKeyIdDigits), key.end(), key_id, 16);
  get_dataset_format().append_value(output, key_id, 0, value_bytes);
  output += "\r\n";
}

// Logs the thread's CPU microseconds per request, once for each 50,000 requests.
void record_request(const char* backend) {
  thread_local uint64_t count = 0;
  thread_local double previous_microseconds = 0;
  if (++count % 50'000 != 0) return;
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const double microseconds = (time.tv_sec * 1e6) + (time.tv_nsec / 1e3);
  fmt::print(stderr, "COST {} {:.2f}\n", backend, (microseconds - previous_microseconds) / 50'000);
  previous_microseconds = microseconds;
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
      record_request("epoll");
      input.erase(0, answer_requests(input, value_bytes, output));
      if (!output.empty()) send(descriptor, output.data(), output.size(), MSG_NOSIGNAL);
    }
  }
}

// Waits with epoll, then receives from every ready socket, then sends every reply. Each of the last two steps
// is either one io_uring submission or a system call for each socket.
void serve_in_rounds(int epoll_descriptor, uint32_t value_bytes, bool batches_receives, bool batches_sends) {
  io_uring ring{};
  if (io_uring_queue_init(256, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) != 0) abort();
  io_uring_register_ring_fd(&ring);
  std::array<epoll_event, 256> events{};
  std::array<ssize_t, 256> results{};
  std::vector<std::array<char, 4096>> buffers(256);
  std::vector<std::string> inputs(1000);
  std::array<std::string, 256> outputs;
  const auto complete_requests = [&] {
    const int count = io_uring_submit_and_wait(&ring, io_uring_sq_ready(&ring));
    unsigned head = 0;
    io_uring_cqe* completion = nullptr;
    io_uring_for_each_cqe(&ring, head, completion) results[completion->user_data] = completion->res;
    io_uring_cq_advance(&ring, count);
  };
  while (true) {
    const int event_count = epoll_wait(epoll_descriptor, events.data(), events.size(), -1);
    for (int index = 0; index < event_count; ++index) {
      if (batches_receives) {
        io_uring_sqe* request = io_uring_get_sqe(&ring);
        io_uring_prep_recv(request, events[index].data.fd, buffers[index].data(), 4096, MSG_DONTWAIT);
        request->user_data = index;
      } else {
        results[index] = recv(events[index].data.fd, buffers[index].data(), 4096, 0);
      }
    }
    if (batches_receives) complete_requests();
    for (int index = 0; index < event_count; ++index) {
      const int descriptor = events[index].data.fd;
      outputs[index].clear();
      if (results[index] <= 0) {
        inputs[descriptor].clear();
        close(descriptor);
        continue;
      }
      record_request("other");
      std::string& input = inputs[descriptor].append(buffers[index].data(), results[index]);
      input.erase(0, answer_requests(input, value_bytes, outputs[index]));
    }
    for (int index = 0; index < event_count; ++index) {
      const std::string& output = outputs[index];
      if (output.empty()) continue;
      if (batches_sends) {
        io_uring_sqe* request = io_uring_get_sqe(&ring);
        io_uring_prep_send(request, events[index].data.fd, output.data(), output.size(), MSG_NOSIGNAL);
        request->user_data = index;
      } else {
        send(events[index].data.fd, output.data(), output.size(), MSG_NOSIGNAL);
      }
    }
    if (batches_sends) complete_requests();
  }
}

// Multishot receives into provided buffers, registered files, DEFER_TASKRUN, and one submission a round.
// New sockets arrive through `pipe_descriptor`.
void serve_with_io_uring(int pipe_descriptor, uint32_t value_bytes) {
  constexpr unsigned kBufferCount = 256;
  constexpr unsigned kBufferBytes = 4096;
  constexpr uint64_t kPipeTag = 1ULL << 32;
  constexpr uint64_t kSendTag = 2ULL << 32;
  io_uring ring{};
  if (io_uring_queue_init(1024, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) != 0) abort();
  if (io_uring_register_files_sparse(&ring, 1000) != 0) abort();
  io_uring_register_ring_fd(&ring);
  auto* buffer_ring = static_cast<io_uring_buf_ring*>(aligned_alloc(4096, 4096));
  io_uring_buf_ring_init(buffer_ring);
  io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uint64_t>(buffer_ring),
                                .ring_entries = kBufferCount};
  if (io_uring_register_buf_ring(&ring, &registration, 0) != 0) abort();
  std::vector<char> buffers(kBufferCount * kBufferBytes);
  // The header's flexible array has another offset in C++.
  uint16_t tail = 0;
  const auto provide_buffer = [&](unsigned id) {
    io_uring_buf& entry = reinterpret_cast<io_uring_buf*>(buffer_ring)[tail++ % kBufferCount];
    entry.addr = reinterpret_cast<uint64_t>(&buffers[id * kBufferBytes]);
    entry.len = kBufferBytes;
    entry.bid = id;
    io_uring_buf_ring_advance(buffer_ring, 1);
  };
  for (unsigned id = 0; id < kBufferCount; ++id) provide_buffer(id);
  int new_descriptor = 0;
  const auto read_pipe = [&] {
    io_uring_sqe* request = io_uring_get_sqe(&ring);
    io_uring_prep_read(request, pipe_descriptor, &new_descriptor, sizeof(int), 0);
    request->user_data = kPipeTag;
  };
  const auto start_receiving = [&](int descriptor) {
    io_uring_sqe* request = io_uring_get_sqe(&ring);
    io_uring_prep_recv_multishot(request, descriptor, nullptr, 0, 0);
    request->flags |= IOSQE_BUFFER_SELECT | IOSQE_FIXED_FILE;
    request->buf_group = 0;
    request->user_data = descriptor;
  };
  read_pipe();
  std::vector<std::string> inputs(1000);
  std::vector<std::string> outputs(1024);  // A send of this size completes during its submission.
  while (true) {
    io_uring_submit_and_wait(&ring, 1);
    unsigned head = 0;
    unsigned count = 0;
    io_uring_cqe* completion = nullptr;
    io_uring_for_each_cqe(&ring, head, completion) {
      std::string& output = outputs[count++];
      int descriptor = static_cast<int>(completion->user_data);
      if (completion->user_data == kSendTag) continue;
      if (completion->user_data == kPipeTag) {
        io_uring_register_files_update(&ring, new_descriptor, &new_descriptor, 1);
        start_receiving(new_descriptor);
        read_pipe();
        continue;
      }
      if (completion->res <= 0) {
        int none = -1;
        io_uring_register_files_update(&ring, descriptor, &none, 1);
        inputs[descriptor].clear();
        close(descriptor);
        continue;
      }
      const unsigned id = completion->flags >> IORING_CQE_BUFFER_SHIFT;
      std::string& input = inputs[descriptor].append(&buffers[id * kBufferBytes], completion->res);
      provide_buffer(id);
      record_request("other");
      output.clear();
      input.erase(0, answer_requests(input, value_bytes, output));
      if ((completion->flags & IORING_CQE_F_MORE) == 0) start_receiving(descriptor);
      if (output.empty()) continue;
      io_uring_sqe* request = io_uring_get_sqe(&ring);
      io_uring_prep_send(request, descriptor, output.data(), output.size(), MSG_NOSIGNAL);
      request->flags |= IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
      request->user_data = kSendTag;
    }
    io_uring_cq_advance(&ring, count);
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

Result<> run_canned_server(uint16_t port, unsigned thread_count, uint32_t value_bytes) {
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  const int enabled = 1;
  const sockaddr_in address{
      .sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  // Accepted sockets inherit TCP_NODELAY.
  if (setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) != 0 ||
      bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener, SOMAXCONN) != 0) {
    return make_error("cannot listen on port {}: {}", port, describe_errno());
  }
  std::vector<int> epoll_descriptors(thread_count);
  // Every second thread uses this backend, so that both are measured in the same run.
  const std::string_view backend = getenv("CANNED_BACKEND") != nullptr ? getenv("CANNED_BACKEND") : "epoll";
  const auto uses_pipe = [&](size_t index) { return backend == "multishot" && index % 2 == 1; };
  for (size_t index = 0; index < thread_count; ++index) {
    if (std::array<int, 2> ends{}; uses_pipe(index) && pipe(ends.data()) == 0) {
      epoll_descriptors[index] = ends[1];
      std::thread(serve_with_io_uring, ends[0], value_bytes).detach();
      continue;
    }
    const int descriptor = epoll_descriptors[index] = epoll_create1(0);
    if (descriptor < 0) return make_error("cannot create an epoll instance: {}", describe_errno());
    if (backend == "epoll" || index % 2 == 0) {
      std::thread(serve_connections, descriptor, value_bytes).detach();
    } else {
      std::thread(serve_in_rounds, descriptor, value_bytes, backend == "batched", backend != "rounds")
          .detach();
    }
  }
  for (size_t count = 0;; ++count) {
    const size_t index = count % thread_count;
    epoll_event event{.events = EPOLLIN, .data = {.fd = accept(listener, nullptr, nullptr)}};
    if (event.data.fd < 0 ||
        (uses_pipe(index) ? write(epoll_descriptors[index], &event.data.fd, sizeof(int))
                          : epoll_ctl(epoll_descriptors[index], EPOLL_CTL_ADD, event.data.fd, &event)) < 0) {
      return make_error("cannot accept a connection: {}", describe_errno());
    }
  }
}

}  // namespace memtide::bench
