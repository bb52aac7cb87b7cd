#include "transport/lender_monitor.h"

#include "base/log.h"
#include "transport/page_frames.h"

namespace memtide {
namespace {

constexpr Duration kMinProbeInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxProbeInterval = std::chrono::milliseconds(500);

}  // namespace

void LenderMonitor::report_failure(const std::shared_ptr<Lender>& lender, std::string_view cause) {
  {
    const std::scoped_lock lock(mutex_);
    if (!lender->is_usable(Clock::now())) return;
    lender->set_suspect(true);
  }
  ++suspicion_count_;
  log_event(LogLevel::kWarning, "lender_suspect", "lender={:?} cause={:?}", lender->get_address(), cause);
  spawn_task(context_.get_executor(), probe_until_reachable(lender));
}

asio::awaitable<void> LenderMonitor::probe_until_reachable(std::weak_ptr<Lender> suspect) {
  asio::steady_timer timer(context_);
  for (Duration interval = kMinProbeInterval;; interval = std::min(2 * interval, kMaxProbeInterval)) {
    co_await wait_for_timer(timer, interval);
    const std::shared_ptr<Lender> lender = suspect.lock();
    if (!lender) co_return;
    const bool is_reachable = co_await probe_lender(lender->get_address(), lender->get_incarnation());
    if (is_reachable) {
      lender->set_suspect(false);
      log_event(LogLevel::kInfo, "lender_recovered", "lender={:?}", lender->get_address());
      co_return;
    }
  }
}

asio::awaitable<bool> LenderMonitor::probe_lender(std::string address, Incarnation incarnation) {
  const auto socket = std::make_shared<TcpSocket>(context_);
  const std::optional<PeerSession> session =
      co_await connector_.connect_peer(socket, address, Channel::kItemReads, incarnation);
  if (!session) co_return false;

  // An empty read, which needs no lease. A lender that is slower than the read timeout stays suspect.
  const PageOperation request{};
  if (send_available(*socket, get_frame_bytes(request)) != sizeof(request)) co_return false;
  asio::steady_timer timeout(context_, settings_.read_timeout.load());
  timeout.async_wait([socket](const ErrorCode&) { abort_socket(*socket); });
  char status = 0;
  const auto [error, byte_count] = co_await socket->async_read_some(asio::buffer(&status, 1), kAwait);
  co_return !error;
}

}  // namespace memtide
