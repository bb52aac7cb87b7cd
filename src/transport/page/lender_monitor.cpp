#include "transport/page/lender_monitor.h"

#include <boost/asio/post.hpp>

#include "base/log.h"
#include "transport/page/page_frames.h"

namespace memtide {
namespace {

constexpr Duration kMinProbeInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxProbeInterval = std::chrono::milliseconds(500);

// In multiples of the read timeout.
constexpr int kUnreachableTimeouts = 10;  // How long a lender is suspect before it is unreachable.
constexpr int kMaxOutageTimeouts = 4;     // The most that a suspicion or a late probe counts as an outage.

}  // namespace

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

asio::awaitable<void> LenderMonitor::probe_until_reachable(std::shared_ptr<Lender> lender) {
  const TimePoint start_time = Clock::now();
  const Duration read_timeout = settings_.get_read_timeout();
  // A timer of its own, because a probe of a silent lender lasts until the connection timeout.
  asio::steady_timer report_timer(context_, kUnreachableTimeouts * read_timeout);
  report_timer.async_wait([this, lender](const ErrorCode& error) {
    if (!error && lender->is_suspect() && !lender->is_removed())
      on_event_(lender->get_incarnation(), LenderEvent::kUnreachable);
  });

  asio::steady_timer outage_timer(context_, OutageWait::kMaxDuration);
  outage_timer.async_wait([lender](const ErrorCode& error) {
    if (!error || lender->is_removed()) lender->get_outage_wait().end_period();
  });

  asio::steady_timer timer(context_);
  for (Duration interval = kMinProbeInterval;; interval = std::min(2 * interval, kMaxProbeInterval)) {
    co_await wait_for_timer(timer, interval);
    if (lender->is_removed()) co_return;
    const bool is_reachable = co_await probe_lender(lender);
    if (is_reachable) break;
  }
  if (lender->is_removed()) co_return;
  {
    const std::scoped_lock lock(mutex_);
    lender->set_suspect(false);
  }
  log_event(LogLevel::kInfo, "lender_recovered", "lender={:?}", lender->get_address());
  on_event_(lender->get_incarnation(), LenderEvent::kReachable);
  const TimePoint now = Clock::now();
  get_controller(lender)->record_outage(std::min(now - start_time, kMaxOutageTimeouts * read_timeout), now);
}

asio::awaitable<bool> LenderMonitor::probe_lender(std::shared_ptr<Lender> lender) {
  const auto socket = std::make_shared<TcpSocket>(context_);
  const std::optional<PeerSession> session = co_await connector_.connect_peer(
      socket, lender->get_address(), Channel::kItemReads, lender->get_incarnation());
  if (!session) {  // It has crashed, or has been silent for longer than the wait lasts.
    lender->get_outage_wait().end_period();
    co_return false;
  }

  // An empty read, which needs no lease. A lender that is slower than the read timeout stays suspect.
  const PageOperation request{};
  const std::string_view record = session->tls->encrypt(get_frame_bytes(request));
  if (send_available(*socket, record) != record.size()) co_return false;
  const auto timer = std::make_shared<asio::steady_timer>(context_);
  socket->async_wait(TcpSocket::wait_read, [timer](const ErrorCode&) { timer->cancel(); });
  co_await wait_for_timer(*timer, settings_.get_read_timeout());
  // Also after the timeout, since the reply may have arrived while this thread was not running.
  char byte = 0;
  if (receive_available(*socket, {&byte, 1}) == 1) co_return true;
  // It accepts connections, so it is slow rather than down.
  get_controller(lender)->record_outage(kMaxOutageTimeouts * settings_.get_read_timeout(), Clock::now());
  co_return false;
}

}  // namespace memtide
