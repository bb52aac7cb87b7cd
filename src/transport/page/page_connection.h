// A borrower's pipelined connection to one lender's page server. It frames requests, matches replies to them,
// and measures their round trips. Subclasses decide what to send, and when to give up.
//
// Runs on one loop. Owned by shared_ptr.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "transport/page/batch_codec.h"
#include "transport/page/lender_monitor.h"
#include "transport/page/page_frames.h"

namespace memtide {

class PageConnection : public std::enable_shared_from_this<PageConnection> {
 public:
  virtual ~PageConnection() = default;
  PageConnection(const PageConnection&) = delete;
  PageConnection& operator=(const PageConnection&) = delete;

  // Starts to connect. Requests wait for that.
  void open(Channel channel);
  // Sends the requests that have been added. On an open connection, the last may be a write of `payload`,
  // which stays valid until that request has finished.
  void flush_requests(std::string_view payload = {});

 protected:
  struct Request {
    PageOperation operation;
    char* destination = nullptr;  // Of a read. Null discards the bytes.
    uint64_t tag = 0;             // The subclass's.
    TimePoint send_time;
  };

  PageConnection(asio::io_context& context, LenderMonitor& monitor, std::shared_ptr<Lender> lender);

  void add_request(const PageOperation& operation, char* destination, uint64_t tag);
  // Receives without waiting. Returns true if bytes have arrived and the connection is still open.
  bool receive_replies();
  // The unanswered requests no longer use their payloads and destinations, and still finish in order.
  void detach_requests();
  // Fails all requests. An empty `cause` means that the lender is not at fault.
  void close(std::string_view cause);

  bool is_open() const { return state_ == State::kOpen; }
  bool is_closed() const { return state_ == State::kClosed; }
  // Whether it has connected and lost no segment, so that another connection would not open sooner.
  bool is_awaiting_handshake() const {
    return state_ == State::kConnecting && next_socket_ && is_connected(*next_socket_) &&
           !is_retransmitting(*next_socket_);
  }
  Lender& get_lender() const { return *lender_; }
  LinkController& get_controller() const { return *controller_; }
  // In request order.
  std::deque<Request>& get_unanswered_requests() { return requests_; }

  // These may not add requests or close the connection.
  virtual void finish_request(const Request& request, bool has_succeeded) = 0;
  // Bytes have arrived. `round_trip` is the shortest among the replies that begin in them.
  virtual void record_arrival(TimePoint time, const std::optional<RoundTrip>& round_trip) = 0;
  virtual void handle_close() = 0;
  // The last step of each of this class's handlers.
  virtual void finish_event() = 0;

 private:
  enum class State : uint8_t { kConnecting, kOpen, kClosed };

  // What a successful handshake yields.
  struct Session {
    Session(const PeerSession& peer, std::string initial_primary_key)
        : cluster_key(peer.get_cluster_key()),
          primary_key(std::move(initial_primary_key)),
          encoder(peer.export_sending_key()),
          reader(peer.export_receiving_key()) {}

    std::string cluster_key;
    std::string primary_key;  // When the handshake was started.
    BatchHeaderEncoder encoder;
    BatchReader<PageReply> reader;
  };

  // Bytes that the socket has not accepted yet.
  struct Output {
    std::string headers;
    std::string_view payload;
  };

  asio::awaitable<void> connect_socket(std::shared_ptr<PageConnection> self);
  void start_connect();
  // Reconnects under a new primary key, so that the lender can remove the old one. The switch waits until no
  // request is unanswered. Item reads also use the old socket during the handshake, which can outlast their
  // deadline.
  void check_keys();
  void handle_reset();
  // Requires `next_socket_`, on which it repeats the unanswered requests. These must be reads.
  void abandon_socket();
  void switch_socket();
  void send_output();
  void wait_for_replies();
  // Where the missing payload of the current reply belongs. Empty if there is none, or nobody needs it.
  std::span<char> get_payload_destination() const;
  // Returns true if more may have arrived.
  bool receive_once(size_t& total_bytes, TimePoint& arrival_time, std::optional<RoundTrip>& shortest);
  Result<> parse_replies(std::span<const char> bytes, TimePoint arrival_time,
                         std::optional<RoundTrip>& shortest);
  Result<> begin_reply(const PageReply& reply, TimePoint arrival_time, std::optional<RoundTrip>& shortest);
  void discard_requests();

  LenderMonitor& monitor_;
  const std::shared_ptr<Lender> lender_;
  const std::shared_ptr<LinkController> controller_;
  std::shared_ptr<TcpSocket> socket_;
  Channel channel_ = Channel::kItemReads;
  State state_ = State::kConnecting;
  std::shared_ptr<const ClusterKeys::Observer> key_observer_;
  bool has_key_change_ = false;
  uint32_t socket_count_ = 0;               // Calls of switch_socket. Each starts its own wait for replies.
  std::unique_ptr<Session> session_;        // Once open.
  std::shared_ptr<TcpSocket> next_socket_;  // From start_connect to switch_socket.
  std::unique_ptr<Session> next_session_;   // Once its handshake has succeeded.
  std::string unsent_entries_;
  std::deque<Output> output_;  // Not empty while the socket is full.
  std::deque<Request> requests_;
  size_t unflushed_count_ = 0;  // At the end of `requests_`.
  // Of the first request.
  std::optional<PageStatus> reply_status_;  // While the payload of a reply is arriving.
  size_t announced_bytes_ = 0;              // By its replies so far.
};

}  // namespace memtide
