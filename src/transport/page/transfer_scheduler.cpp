#include "transport/page/transfer_scheduler.h"

#include <algorithm>

#include "transport/flow_control/tcp_info.h"

namespace memtide {
namespace {

// Well below the borrower's transfer timeout.
constexpr Duration kWaitReplyInterval = std::chrono::milliseconds(250);
// A turn expires after one read timeout without a response, and this many after the response.
constexpr int kReadTimeoutsPerTurn = 4;
// After this wait a borrower gets its turn whatever the window, since starved transfers cost hits.
constexpr Duration kMaxTurnWait = std::chrono::seconds(1);
constexpr Duration kCongestionReportInterval = std::chrono::milliseconds(100);

}  // namespace

TransferScheduler::Client::Client(TcpSocket& socket, Incarnation borrower)
    : borrower_(borrower), wake_timer_(socket.get_executor()) {
  enable_arrival_times(socket.native_handle());
}

asio::awaitable<bool> TransferScheduler::Client::send_replies(TcpSocket& socket) {
  while (true) {
    if (reply_ == TurnReply::kWait) co_await wait_for_timer(wake_timer_, kWaitReplyInterval);
    const TurnReply reply = reply_;
    if (reply != TurnReply::kWait) grant_time_ = Clock::now();
    const auto [error, byte_count] = co_await asio::async_write(socket, asio::buffer(&reply, 1), kAwait);
    if (error || reply != TurnReply::kWait) co_return !error;
  }
}

void TransferScheduler::Client::record_arrival(TcpSocket& socket) {
  if (!grant_time_) return;
  excess_round_trip_ =
      get_arrival_time(socket.native_handle()) - *grant_time_ - get_min_round_trip(socket.native_handle());
  grant_time_.reset();
}

bool TransferScheduler::apply_frame(const ClientPointer& client, const TurnFrame& frame) {
  const TurnCommand command{frame.command.value()};
  if (command == TurnCommand::kBegin) {
    begin_turn(*client, std::chrono::microseconds(frame.response_delay_us.value()));
  } else {
    std::erase(holders_, client);
  }
  if (command == TurnCommand::kRequest) {
    client->reply_ = TurnReply::kWait;
    client->request_time_ = Clock::now();
    waiters_.push_back(client);
  }
  grant_turns();
  return command == TurnCommand::kRequest;
}

// The time for which either thread waited for a CPU is no part of the queueing delay.
void TransferScheduler::begin_turn(Client& client, Duration response_delay) {
  const TimePoint now = Clock::now();
  const Duration read_timeout = settings_.read_timeout;
  client.expiry_ = now + (kReadTimeoutsPerTurn * read_timeout);
  const LinkLoad load = window_.record_sample(
      {client.borrower_, client.excess_round_trip_ - response_delay, !waiters_.empty()}, read_timeout);
  if (load != LinkLoad::kNormal && now >= next_report_time_) {
    next_report_time_ = now + kCongestionReportInterval;
    on_congestion_(load);
  }
}

void TransferScheduler::end_turn(const ClientPointer& client) {
  std::erase(holders_, client);
  if (client->reply_ == TurnReply::kWait) std::erase(waiters_, client);
  grant_turns();
}

void TransferScheduler::grant_turns() {
  const TimePoint now = Clock::now();
  std::erase_if(holders_, [&](const ClientPointer& holder) { return now >= holder->expiry_; });
  const auto get_wait_deadline = [this] { return waiters_.front()->request_time_ + kMaxTurnWait; };
  while (!waiters_.empty() && (holders_.size() < window_.get_turn_limit() || now >= get_wait_deadline())) {
    Client& client = *holders_.emplace_back(std::move(waiters_.front()));
    waiters_.pop_front();
    client.reply_ =
        waiters_.empty() && window_.is_open() ? TurnReply::kManyTransfers : TurnReply::kOneTransfer;
    client.expiry_ = now + settings_.read_timeout.load();
    client.wake_timer_.cancel();
  }
  if (waiters_.empty()) return;
  expiry_timer_.expires_at(
      std::min(std::ranges::min(holders_, {}, &Client::expiry_)->expiry_, get_wait_deadline()));
  expiry_timer_.async_wait([this](const ErrorCode& error) {
    if (!error) grant_turns();
  });
}

}  // namespace memtide
