// Gives a lender's borrowers turns for their page transfers, in the order of their requests. Transfers then
// wait at the borrowers, and not in the network's queues ahead of item reads. See
// journal/congested-lender.md.
//
// Not thread-safe. Destroy it only after its loop has stopped permanently.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "transport/flow_control/transfer_window.h"
#include "transport/page/page_frames.h"
#include "transport/page/page_io_settings.h"
#include "transport/peer/networking.h"

namespace memtide {

class TransferScheduler {
 public:
  // The state of one transfer connection.
  class Client {
   public:
    Client(TcpSocket& socket, Incarnation borrower);

    // Answers a request for a turn, and returns when that is granted. Returns false if `socket` has failed.
    asio::awaitable<bool> send_replies(TcpSocket& socket);
    // Called before each receive. The first bytes after a grant measure the round trip.
    void record_arrival(TcpSocket& socket);

   private:
    friend TransferScheduler;

    const Incarnation borrower_;
    asio::steady_timer wake_timer_;  // Canceled by a grant.
    TurnReply reply_ = TurnReply::kWait;
    std::optional<TimePoint> grant_time_;  // Until the borrower responds.
    Duration excess_round_trip_{};         // Of the latest grant, beyond the connection's minimum.
    TimePoint request_time_;
    TimePoint expiry_;  // After this, the turn no longer delays others.
  };
  using ClientPointer = std::shared_ptr<Client>;

  // `on_congestion` is called repeatedly while item reads alone fill the link.
  TransferScheduler(asio::io_context& context, const PageIoSettings& settings,
                    std::function<void(LinkLoad)> on_congestion)
      : settings_(settings), on_congestion_(std::move(on_congestion)), expiry_timer_(context) {}

  // Returns true if `frame` is a request, which Client::send_replies must answer.
  bool apply_frame(const ClientPointer& client, const TurnFrame& frame);
  // Also withdraws a request.
  void end_turn(const ClientPointer& client);

 private:
  void begin_turn(Client& client, Duration response_delay);
  void grant_turns();

  const PageIoSettings& settings_;
  const std::function<void(LinkLoad)> on_congestion_;
  TransferWindow window_;
  std::deque<ClientPointer> waiters_;
  std::vector<ClientPointer> holders_;
  asio::steady_timer expiry_timer_;
  TimePoint next_report_time_;
};

}  // namespace memtide
