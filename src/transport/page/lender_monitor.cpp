#include "transport/page/lender_monitor.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <vector>

#include "base/log.h"
#include "transport/page/batch_codec.h"
#include "transport/page/page_frames.h"

namespace memtide {
namespace {

constexpr Duration kMinProbeInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxProbeInterval = std::chrono::milliseconds(500);
// While no SYN is answered, probes start every kSynInterval as long as mutations wait, and then this often.
constexpr Duration kLateSynInterval = std::chrono::milliseconds(40);
// The probes that may wait for an answer to their SYN. The oldest stays, for a network with long round trips.
constexpr size_t kMaxProbeCount = 8;
// Of one suspicion: see Probes::can_start_handshake. Each occupies the accept queue of a paused lender.
constexpr size_t kMaxRedundantProbeCount = 4;

// In multiples of the read timeout.
constexpr int kUnreachableTimeouts = 10;  // How long a lender is suspect before it is unreachable.

bool has_connected(const std::shared_ptr<TcpSocket>& socket) { return is_connected(*socket); }

// Waits for up to `timeout`, and returns true if the reply has arrived.
asio::awaitable<bool> receive_probe_reply(TcpSocket& socket, BatchHeaderDecoder& decoder, Duration timeout) {
  const auto timer = std::make_shared<asio::steady_timer>(socket.get_executor());
  socket.async_wait(TcpSocket::wait_read, [timer](const ErrorCode&) { timer->cancel(); });
  co_await wait_for_timer(*timer, timeout);
  // Also after the timeout, since the reply may have arrived while this thread was not running.
  std::array<char, get_batch_header_bytes(sizeof(PageReply))> bytes{};
  std::span<const char> input(bytes.data(), receive_available(socket, bytes).value_or(0));
  const Result<std::string_view> entries = decoder.take_header(input);
  co_return entries && !entries->empty();
}

}  // namespace

// Those of one suspicion.
struct LenderMonitor::Probes {
  explicit Probes(asio::io_context& context) : timer(context) {}

  // Handshakes take the control threads of both servers, whose overload looks like a failure. So a lender
  // gets one at a time, unless that one has probably lost a segment: TCP repeats one, or it is late while
  // mutations wait.
  bool can_start_handshake(Duration usual_duration) const {
    if (!handshake_socket || !is_connected(*handshake_socket)) return true;
    return redundant_count < kMaxRedundantProbeCount &&
           (is_retransmitting(*handshake_socket) ||
            (duration < kMaxOutageWait && Clock::now() - handshake_start_time > 2 * usual_duration));
  }

  bool try_start_handshake(const std::shared_ptr<TcpSocket>& socket, Duration usual_duration) {
    if (!can_start_handshake(usual_duration)) return false;
    if (handshake_socket && is_connected(*handshake_socket)) ++redundant_count;
    handshake_socket = socket;
    handshake_start_time = Clock::now();
    return true;
  }

  const TimePoint start_time = Clock::now();
  asio::steady_timer timer;                         // Canceled by a success.
  std::vector<std::shared_ptr<TcpSocket>> sockets;  // Of the unfinished ones, oldest first.
  Duration duration{};                              // Without the time in which this thread did not run.
  Duration blocked_duration{};                      // See LenderEvent::kBlocked. Each event resets it.
  std::shared_ptr<TcpSocket> handshake_socket;      // Of the latest probe that has started its handshake.
  TimePoint handshake_start_time;
  size_t redundant_count = 0;
  bool has_succeeded = false;
};

void LenderMonitor::report_silence(Lender& lender) {
  const std::scoped_lock lock(mutex_);
  if (lender.is_suspect()) lender.set_silent(true);
}

void LenderMonitor::report_failure(const std::shared_ptr<Lender>& lender, std::string_view cause) {
  {
    const std::scoped_lock lock(mutex_);
    if (!lender->is_usable(Clock::now())) return;
    lender->set_suspect(true);
  }
  ++counters_.suspicion_count;
  log_event(LogLevel::kWarning, "lender_suspect", "lender={:?} cause={:?}", lender->get_address(), cause);
  spawn_task(context_.get_executor(), probe_until_reachable(lender));
}

std::shared_ptr<LinkController> LenderMonitor::get_controller(const std::shared_ptr<Lender>& lender) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(controllers_, [](const auto& entry) { return entry.first.expired(); });
  std::shared_ptr<LinkController>& controller = controllers_[lender];
  if (!controller) {
    controller = std::make_shared<LinkController>(
        *lender, settings_, [this, incarnation = lender->get_incarnation()](LenderEvent event) {
          asio::post(context_, [this, incarnation, event] { on_event_(incarnation, event); });
        });
  }
  return controller;
}

std::vector<std::shared_ptr<Lender>> LenderMonitor::list_usable_lenders(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::vector<std::shared_ptr<Lender>> lenders;
  for (const auto& [weak_lender, controller] : controllers_) {
    if (auto lender = weak_lender.lock(); lender && lender->is_usable(now))
      lenders.push_back(std::move(lender));
  }
  return lenders;
}

asio::awaitable<void> LenderMonitor::probe_until_reachable(std::shared_ptr<Lender> lender) {
  const auto probes = std::make_shared<Probes>(context_);
  const Duration read_timeout = settings_.get_read_timeout();
  // A timer of its own, because a probe of a silent lender lasts until the connection timeout.
  asio::steady_timer report_timer(context_, kUnreachableTimeouts * read_timeout);
  report_timer.async_wait([this, lender](const ErrorCode& error) {
    if (!error && lender->is_suspect() && !lender->is_removed())
      on_event_(lender->get_incarnation(), LenderEvent::kUnreachable);
  });

  for (Duration interval = kMinProbeInterval;;) {
    const TimePoint wait_time = Clock::now();
    co_await wait_for_timer(probes->timer, interval);
    const Duration elapsed = std::min(Clock::now() - wait_time, 2 * interval);
    probes->duration += elapsed;
    probes->blocked_duration += elapsed;
    if (probes->has_succeeded || lender->is_removed()) break;
    if (probes->duration >= settings_.long_outage_time.load()) lender->set_long_outage();
    if (probes->blocked_duration >= settings_.long_outage_time.load()) {
      probes->blocked_duration = {};
      on_event_(lender->get_incarnation(), LenderEvent::kBlocked);
    }
    interval = std::min(2 * interval, start_probe(lender, probes));
  }
  for (const std::shared_ptr<TcpSocket>& socket : probes->sockets) abort_socket(*socket);
  if (lender->is_removed()) co_return lender->get_outage_wait().end_period();
  {
    const std::scoped_lock lock(mutex_);
    lender->set_suspect(false);
  }
  log_event(LogLevel::kInfo, "lender_recovered", "lender={:?}", lender->get_address());
  on_event_(lender->get_incarnation(), LenderEvent::kReachable);
  get_controller(lender)->record_suspicion(probes->duration, Clock::now());
}

Duration LenderMonitor::start_probe(const std::shared_ptr<Lender>& lender,
                                    const std::shared_ptr<Probes>& probes) {
  std::vector<std::shared_ptr<TcpSocket>>& sockets = probes->sockets;
  // The connection may be in the accept queue of a lender that is out of descriptors.
  if (std::ranges::any_of(sockets, has_connected)) probes->blocked_duration = {};
  const bool is_urgent = Clock::now() - probes->start_time < kMaxOutageWait;
  if (!probes->can_start_handshake(connector_.get_handshake_duration()))
    return is_urgent ? kSynInterval : kLateSynInterval;
  // A lender that refuses or resets connections is probed less and less often.
  const bool has_unanswered_syn = !sockets.empty();
  if (sockets.size() == kMaxProbeCount) {
    const auto unanswered = std::find_if_not(sockets.begin() + 1, sockets.end(), has_connected);
    if (unanswered == sockets.end()) return kLateSynInterval;
    abort_socket(**unanswered);
    sockets.erase(unanswered);
  }
  sockets.push_back(std::make_shared<TcpSocket>(context_));
  spawn_task(context_.get_executor(), run_probe(lender, probes, sockets.back()));
  if (is_urgent) return kSynInterval;
  return has_unanswered_syn ? kLateSynInterval : kMaxProbeInterval;
}

asio::awaitable<void> LenderMonitor::run_probe(std::shared_ptr<Lender> lender, std::shared_ptr<Probes> probes,
                                               std::shared_ptr<TcpSocket> socket) {
  const bool is_reachable = co_await probe_lender(lender, probes, socket);
  std::erase(probes->sockets, socket);
  abort_socket(*socket);
  if (!is_reachable) co_return;
  probes->has_succeeded = true;
  probes->timer.cancel();
}

asio::awaitable<bool> LenderMonitor::probe_lender(std::shared_ptr<Lender> lender,
                                                  std::shared_ptr<Probes> probes,
                                                  std::shared_ptr<TcpSocket> socket) {
  ConnectFailure failure = ConnectFailure::kOther;
  const std::optional<PeerSession> session = co_await connector_.connect_peer(
      socket, lender->get_address(), Channel::kItemReads, lender->get_incarnation(), Duration::zero(),
      &failure, [&] { return probes->try_start_handshake(socket, connector_.get_handshake_duration()); });
  bool has_exited = failure == ConnectFailure::kOtherIncarnation;
  if (failure == ConnectFailure::kRefused && !lender->has_crashed()) {
    has_exited = co_await exit_detector_.confirm_exit(lender->get_incarnation(), lender->get_address(),
                                                      settings_.get_read_timeout());
  }
  // Only this thread ends a suspicion.
  if (has_exited && lender->is_suspect()) lender->set_crashed();
  if (session || failure == ConnectFailure::kNoLocalDescriptor) probes->blocked_duration = {};
  if (!session) co_return false;

  // Empty reads, which need no lease. A lender that is slower than the read timeout stays suspect, and gets
  // the next read on the same connection, since another handshake would slow it further.
  BatchHeaderEncoder encoder(session->export_sending_key());
  BatchHeaderDecoder decoder(session->export_receiving_key());
  for (bool has_answered = true; has_answered;) {
    std::string request;
    encoder.append_header(get_frame_bytes(PageOperation{}), request);
    if (send_available(*socket, request) != request.size()) co_return false;
    const bool is_prompt = co_await receive_probe_reply(*socket, decoder, settings_.get_read_timeout());
    if (is_prompt) co_return true;
    if (!socket->is_open()) co_return false;  // Another probe has succeeded.
    // It accepts connections, so it is slow rather than down.
    lender->set_silent(false);
    get_controller(lender)->record_outage(LinkController::kMaxOutageTimeouts * settings_.get_read_timeout(),
                                          Clock::now());
    has_answered = co_await receive_probe_reply(*socket, decoder, kConnectTimeout);
  }
  co_return false;
}

}  // namespace memtide
