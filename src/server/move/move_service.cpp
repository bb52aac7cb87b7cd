#include "server/move/move_service.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <boost/asio/use_future.hpp>

#include "base/log.h"
#include "base/random.h"
#include "base/units.h"
#include "migration/move/socket_channel.h"
#include "server/move/arriving_cache.h"
#include "server/move/departing_cache.h"

namespace memtide {
namespace {

using Context = ControlLoop::Context;

constexpr Duration kMinReplyTimeout = std::chrono::seconds(10);
// A fleet that tolerates long outages of lenders also tolerates them of a destination.
constexpr Duration kMinPauseTimeout = std::chrono::seconds(1);
constexpr int kPauseTimeoutsPerLeaseTerm = 4;
constexpr int kMaxConnectAttempts = 3;
constexpr size_t kMaxThreadCount = 256;

UniqueDescriptor create_event() {
  UniqueDescriptor event(eventfd(0, EFD_CLOEXEC));
  if (!event) throw std::system_error(errno, std::generic_category(), "eventfd");
  return event;
}

// The handshake would fail, and only log the cause.
Result<> check_page_size(const std::vector<MemberSnapshot>& members, const Move& move) {
  const uint32_t page_bytes = members.front().node.page_bytes;
  for (const MemberSnapshot& member : members) {
    if (member.node.name != move.destination_name || member.node.peer_address != move.destination_address ||
        member.node.page_bytes == page_bytes)
      continue;
    return make_error("tenant {:?} stays on server {:?}: its page_size is {}, and that of server {:?} is {}",
                      move.tenant, move.source_name, format_size(page_bytes), move.destination_name,
                      format_size(member.node.page_bytes));
  }
  return {};
}

}  // namespace

MoveService::MoveService(ControlLoop& control, PlacementHost& host, UsageRecorder& usage, Duration lease_term)
    : control_(control),
      usage_(usage),
      timeouts_{.reply = std::max(kMinReplyTimeout, lease_term),
                .pause = std::max(kMinPauseTimeout, lease_term / kPauseTimeoutsPerLeaseTerm)},
      stop_event_(create_event()),
      source_(*this, host),
      destination_(*this, host) {
  control_.run_task([this](const Context& context) {
    context.transport.set_channel_handler(
        Channel::kMove, [this](TcpSocket socket, const PeerSession& session) {
          start_thread([this, channel = std::shared_ptr(make_channel(socket, session))] {
            serve_connection(*channel);
          });
        });
  });
}

MoveService::~MoveService() {
  control_.run_task(
      [](const Context& context) { context.transport.set_channel_handler(Channel::kMove, nullptr); });
  cancel();
  threads_.clear();
}

Result<MoveSummary> MoveService::move_tenant(Move move) {
  move.id = generate_secret();
  return check_page_size(
             control_.run_task([](const Context& context) { return context.tracker.get_members(); }), move)
      .and_then([&] { return source_.move_tenant(std::move(move)); });
}

void MoveService::resolve_arrival(Move move) {
  start_thread([this, move = std::move(move)] { destination_.resolve_arrival(move); });
}

void MoveService::cancel() { eventfd_write(stop_event_.get(), 1); }

bool MoveService::sleep_for(Duration duration) {
  pollfd event{stop_event_.get(), POLLIN, 0};
  return poll(&event, 1, static_cast<int>(duration / std::chrono::milliseconds(1))) <= 0;
}

Result<std::unique_ptr<MoveChannel>> MoveService::connect_peer(const std::string& address) {
  const PeerConnector* connector =
      control_.run_task([](const Context& context) { return &context.transport.get_connector(); });
  auto failure = ConnectFailure::kOther;
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): this thread waits for its end.
  const auto connect = [&]() -> asio::awaitable<std::unique_ptr<MoveChannel>> {
    const auto socket = std::make_shared<TcpSocket>(control_.get_io_context());
    const std::optional<PeerSession> session =
        co_await connector->connect_peer(socket, address, Channel::kMove, 0, {}, &failure);
    co_return session && socket->is_open() ? make_channel(*socket, *session) : nullptr;
  };
  for (int count = 0; count < kMaxConnectAttempts && failure != ConnectFailure::kRefused && sleep_for({});
       ++count) {
    if (auto channel = asio::co_spawn(control_.get_io_context(), connect(), asio::use_future).get())
      return channel;
  }
  return make_error("cannot connect to the peer port {}: {}", address,
                    failure == ConnectFailure::kRefused
                        ? "connection refused"
                        : "it does not answer, or refuses the handshake (see both servers' logs)");
}

std::unique_ptr<MoveChannel> MoveService::make_channel(TcpSocket& socket, const PeerSession& session) const {
  return std::make_unique<SocketChannel>(
      UniqueDescriptor(socket.release()),
      SocketChannel::Session{session.peer_incarnation, session.tls->export_sending_key(),
                             session.tls->export_receiving_key()},
      stop_event_.get());
}

Result<std::unique_ptr<DepartingTenant>> MoveService::start_departure(const Move& move,
                                                                      Incarnation destination) {
  return start_cache_departure(control_, *this, move.tenant, destination, usage_.encode_tenant(move.tenant));
}

Result<std::unique_ptr<ArrivingTenant>> MoveService::expect_arrival(const Move& move,
                                                                    std::string_view description) {
  return expect_cache_arrival(control_, *this, usage_, move.tenant, description);
}

void MoveService::serve_connection(MoveChannel& channel) {
  const Result<MoveFrame> frame = channel.receive_frame(Clock::now() + timeouts_.reply);
  if (frame && frame->type == MoveFrameType::kOffer) destination_.receive_tenant(channel, frame->payload);
  if (frame && frame->type == MoveFrameType::kQuery) source_.answer_query(channel, frame->payload);
}

void MoveService::start_thread(std::function<void()> task) {
  const std::scoped_lock lock(mutex_);
  threads_.remove_if([](const std::future<void>& thread) {
    return thread.wait_for(Duration()) == std::future_status::ready;
  });
  try {
    if (threads_.size() == kMaxThreadCount)
      throw std::system_error(std::make_error_code(std::errc::resource_unavailable_try_again));
    threads_.push_back(std::async(std::launch::async, [task = std::move(task)]() mutable noexcept {
      pthread_setname_np(pthread_self(), "move");
      std::exchange(task, nullptr)();  // The future would keep the connection open.
    }));
  } catch (const std::system_error& error) {
    log_event(LogLevel::kWarning, "thread_not_started", "purpose={:?} error={:?}", "a move", error.what());
  }
}

}  // namespace memtide
