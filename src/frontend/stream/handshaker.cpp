#include "frontend/stream/handshaker.h"

#include <openssl/ssl.h>
#include <poll.h>

#include <array>
#include <boost/asio/post.hpp>
#include <utility>
#include <vector>

#include "base/log.h"
#include "base/system/cpu_time.h"

namespace memtide {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(250);
// One runs while the next is passed to the thread.
constexpr size_t kStepsPerThread = 2;

// Other input costs nothing to refuse, and its cause is worth a log line.
bool has_abandoned_hello(const ClientSocket& socket) {
  pollfd request{.fd = socket.get_descriptor(), .events = POLLRDHUP};
  std::array<char, 1> buffer{};
  return poll(&request, 1, 0) > 0 && socket.peek_bytes(buffer).starts_with(char{SSL3_RT_HANDSHAKE});
}

Result<bool> run_step(TlsClientStream& stream, const TlsServerContext& context) {
  try {
    return stream.continue_handshake(context);
  } catch (const std::bad_alloc&) {
    return make_error("out of memory");
  }
}

}  // namespace

Handshaker::Handshake::Handshake(boost::asio::io_context& context,
                                 std::unique_ptr<TlsClientStream> client_stream, Callback callback)
    : stream(std::move(client_stream)), watcher(context), on_finished(std::move(callback)) {}

void Handshaker::set_policy(const AccessPolicy& policy) {
  if (policy.get_tls_context()) tls_context_ = policy.get_tls_context();
  tenant_name_ = policy.get_config().name;
  max_started_count_ = policy.get_config().max_buffered_bytes / 4 / TlsClientStream::kHandshakeBytes;
}

void Handshaker::add_stream(std::unique_ptr<TlsClientStream> stream, Callback on_finished) {
  Handshake& handshake = *new_handshakes_.emplace_back(
      std::make_shared<Handshake>(context_, std::move(stream), std::move(on_finished)));
  handshake.position = std::prev(new_handshakes_.end());
  boost::system::error_code error;
  if (handshake.watcher.assign(handshake.stream->get_socket().get_descriptor(), error))
    return fail_handshake(handshake, error.message());
  wait_for_input(handshake);
  arm_timer();
}

void Handshaker::process_arrived_input(std::function<void()> on_processed) {
  for (const auto& handshake : started_handshakes_) {
    if (handshake->state == Handshake::State::kAwaitsInput) {
      if (!handshake->stream->get_socket().has_input()) continue;
      queue_step(*handshake);
    }
    // A running step may have read the socket before the input arrived.
    set_awaited_steps(*handshake, handshake->state == Handshake::State::kRunning ? 2 : 1);
  }
  on_processed_ = std::move(on_processed);
  report_progress();
}

std::vector<uint64_t> Handshaker::find_pending_inputs(const ForwardedInputs& inputs) const {
  std::vector<uint64_t> hops;
  for (const std::shared_ptr<Handshake>& handshake : started_handshakes_) {
    const ClientSocket& socket = handshake->stream->get_socket();
    const auto input = inputs.find(socket.get_origin().hop);
    if (input == inputs.end()) continue;
    if (!input->second.has_arrived(socket.get_descriptor()) ||
        (input->second.needs_execution &&
         (handshake->state != Handshake::State::kAwaitsInput || socket.has_input())))
      hops.push_back(input->first);
  }
  return hops;
}

void Handshaker::stop() {
  std::unique_lock lock(mutex_);
  task_finished_.wait(lock, [this] { return task_count_ == 0; });
  while (!started_handshakes_.empty()) remove_handshake(*started_handshakes_.front());
  new_handshakes_.clear();
  on_processed_ = nullptr;
  timer_token_.reset();
}

void Handshaker::wait_for_input(Handshake& handshake) {
  handshake.state = Handshake::State::kAwaitsInput;
  handshake.watcher.async_wait(
      boost::asio::posix::descriptor_base::wait_read,
      [this, lifetime = std::weak_ptr(*handshake.position)](const boost::system::error_code&) {
        const auto ready = lifetime.lock();
        if (!ready || ready->state != Handshake::State::kAwaitsInput) return;
        queue_step(*ready);
        start_steps();
      });
}

void Handshaker::queue_step(Handshake& handshake) {
  handshake.state = Handshake::State::kQueued;
  if (handshake.is_started) {
    started_queue_.emplace_back(*handshake.position);
  } else {
    new_queue_.emplace_front(*handshake.position);
  }
}

void Handshaker::start_steps() {
  while (running_count_ < kStepsPerThread * pool_.get_thread_count()) {
    if (started_queue_.empty() && started_handshakes_.size() >= max_started_count_) return;
    auto& queue = started_queue_.empty() ? new_queue_ : started_queue_;
    if (queue.empty()) return;
    const auto handshake = queue.front().lock();
    queue.pop_front();
    if (!handshake) continue;
    if (!handshake->is_started && has_abandoned_hello(handshake->stream->get_socket())) {
      remove_handshake(*handshake);
    } else {
      start_step(*handshake);
    }
  }
}

void Handshaker::start_step(Handshake& handshake) {
  handshake.state = Handshake::State::kRunning;
  set_started(handshake, true);
  ++running_count_;
  {
    const std::scoped_lock lock(mutex_);
    ++task_count_;
  }
  pool_.post_task([this, &stream = *handshake.stream, tls_context = tls_context_,
                   lifetime = std::weak_ptr(*handshake.position)] {
    const Duration start_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID);
    Result<bool> is_finished = run_step(stream, *tls_context);
    const Duration cpu_time = get_cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_time;
    boost::asio::post(context_, [this, lifetime, cpu_time, is_finished = std::move(is_finished)] {
      Handshake* const stepped = lifetime.lock().get();
      if (stepped == nullptr) return;
      tenant_.handshake_cpu_nanoseconds.add(cpu_time.count());
      finish_step(*stepped, is_finished);
      report_progress();
    });
    const std::scoped_lock lock(mutex_);
    --task_count_;
    task_finished_.notify_one();
  });
}

void Handshaker::finish_step(Handshake& handshake, const Result<bool>& is_finished) {
  --running_count_;
  if (!is_finished) return fail_handshake(handshake, is_finished.error());
  if (*is_finished) {
    tenant_.tls_handshakes.add(1);
    if (handshake.stream->is_resumed()) tenant_.tls_resumptions.add(1);
    std::unique_ptr<Stream> stream = std::move(handshake.stream);
    const Callback on_finished = std::move(handshake.on_finished);
    remove_handshake(handshake);
    return on_finished(std::move(stream));
  }
  handshake.step_time = Clock::now();
  set_started(handshake, handshake.stream->has_started_handshake());
  const bool is_awaited =
      handshake.awaited_step_count > 1 && handshake.is_started && handshake.stream->get_socket().has_input();
  set_awaited_steps(handshake, is_awaited ? 1 : 0);
  if (is_awaited) return queue_step(handshake);
  wait_for_input(handshake);
}

void Handshaker::set_started(Handshake& handshake, bool is_started) {
  if (std::exchange(handshake.is_started, is_started) == is_started) return;
  if (is_started) {
    started_handshakes_.splice(started_handshakes_.end(), new_handshakes_, handshake.position);
    tenant_.tls_state_bytes += TlsClientStream::kHandshakeBytes;
  } else {
    new_handshakes_.splice(new_handshakes_.end(), started_handshakes_, handshake.position);
    tenant_.tls_state_bytes -= TlsClientStream::kHandshakeBytes;
  }
}

void Handshaker::set_awaited_steps(Handshake& handshake, uint8_t step_count) {
  if (std::exchange(handshake.awaited_step_count, step_count) > 0) --awaited_count_;
  if (step_count > 0) ++awaited_count_;
}

void Handshaker::remove_handshake(Handshake& handshake) {
  set_awaited_steps(handshake, 0);
  set_started(handshake, false);
  new_handshakes_.erase(handshake.position);
}

// A health check connects and closes without a byte, which is no failure.
void Handshaker::fail_handshake(Handshake& handshake, std::string_view cause) {
  if (handshake.stream->has_handshake_input()) {
    tenant_.tls_handshake_failures.add(1);
    log_event(LogLevel::kWarning, "tls_handshake_failed", "tenant={:?} client={} error={:?}", tenant_name_,
              format_ip_address(handshake.stream->get_socket().get_address()), cause);
  }
  remove_handshake(handshake);
}

void Handshaker::report_progress() {
  start_steps();
  if (awaited_count_ == 0 && on_processed_) std::exchange(on_processed_, nullptr)();
}

void Handshaker::arm_timer() {
  if (timer_token_ || (new_handshakes_.empty() && started_handshakes_.empty())) return;
  timer_token_ = std::make_shared<bool>();
  timer_.expires_after(kCheckInterval);
  timer_.async_wait([this, lifetime = std::weak_ptr(timer_token_)](const boost::system::error_code&) {
    if (lifetime.expired()) return;
    timer_token_.reset();
    close_expired_handshakes();
    report_progress();
    arm_timer();
  });
}

// A started handshake with input is left to its step, since a pause of the server may be what has delayed it.
void Handshaker::close_expired_handshakes() {
  const TimePoint now = Clock::now();
  const bool is_memory_short = !new_queue_.empty() && started_handshakes_.size() >= max_started_count_;
  std::vector<Handshake*> expired;
  for (const auto& handshake : started_handshakes_) {
    if (handshake->state == Handshake::State::kAwaitsInput &&
        (now >= handshake->deadline || (is_memory_short && now >= handshake->step_time + kStallTimeout)) &&
        !handshake->stream->get_socket().has_input())
      expired.push_back(handshake.get());
  }
  for (const auto& handshake : new_handshakes_) {
    if (now >= handshake->deadline) expired.push_back(handshake.get());
  }
  for (Handshake* handshake : expired) fail_handshake(*handshake, "the handshake has timed out");
  std::erase_if(new_queue_, [](const auto& handshake) { return handshake.expired(); });
}

}  // namespace memtide
