#include "transport/page/page_connection.h"

#include <algorithm>

#include "transport/page/page_receiver.h"

namespace memtide {
namespace {

constexpr size_t kMaxRequestBytesPerBatch =
    kMaxBatchEntryBytes / sizeof(PageOperation) * sizeof(PageOperation);

uint32_t get_reply_bytes(const PageOperation& operation) {
  return operation.length - operation.get_payload_bytes();
}

}  // namespace

PageConnection::PageConnection(asio::io_context& context, LenderMonitor& monitor,
                               std::shared_ptr<Lender> lender)
    : monitor_(monitor),
      lender_(std::move(lender)),
      controller_(monitor.get_controller(lender_)),
      socket_(std::make_shared<TcpSocket>(context)) {}

void PageConnection::open(Channel channel) {
  channel_ = channel;
  key_observer_ = std::make_shared<const ClusterKeys::Observer>(
      [executor = socket_->get_executor(), weak_self = weak_from_this()] {
        asio::post(executor, [weak_self] {
          const auto self = weak_self.lock();
          if (!self || self->is_closed()) return;
          self->has_key_change_ = true;
          self->check_keys();
          self->finish_event();
        });
      });
  monitor_.get_connector().get_keys().add_observer(key_observer_);
  start_connect();
}

void PageConnection::start_connect() {
  next_socket_ = std::make_shared<TcpSocket>(socket_->get_executor());
  // Posted, since a connection that fails at once calls back.
  asio::post(socket_->get_executor(), [self = shared_from_this()] {
    spawn_task(self->socket_->get_executor(), self->connect_socket(self));
  });
}

void PageConnection::check_keys() {
  if (!has_key_change_ || !is_open()) return;
  if (next_session_ && requests_.empty()) switch_socket();
  const ClusterKeys& keys = monitor_.get_connector().get_keys();
  const bool is_key_valid = keys.contains_key(session_->cluster_key);
  if (!next_socket_ && is_key_valid && keys.get_primary_key() == session_->primary_key) {
    has_key_change_ = false;
  } else if (channel_ == Channel::kItemReads || requests_.empty()) {
    if (!next_socket_) start_connect();
    if (channel_ != Channel::kItemReads || !is_key_valid) abandon_socket();
  } else if (!is_key_valid) {
    close({});
  }
}

// The lender may have removed the old key before the switch.
void PageConnection::handle_reset() {
  if (next_socket_) {
    abandon_socket();
  } else {
    close("connection reset");
  }
}

void PageConnection::abandon_socket() {
  state_ = State::kConnecting;
  abort_socket(*socket_);
  output_.clear();
  reply_status_.reset();
  announced_bytes_ = 0;
  unsent_entries_.clear();
  for (const Request& request : requests_) unsent_entries_ += get_frame_bytes(request.operation);
  if (next_session_) switch_socket();
}

void PageConnection::switch_socket() {
  abort_socket(*socket_);
  socket_ = std::move(next_socket_);
  session_ = std::move(next_session_);
  enable_arrival_times(*socket_);
  state_ = State::kOpen;
  ++socket_count_;
  wait_for_replies();
  unflushed_count_ = requests_.size();
  flush_requests();
}

asio::awaitable<void> PageConnection::connect_socket(std::shared_ptr<PageConnection> /*self*/) {
  const std::string primary_key = monitor_.get_connector().get_keys().get_primary_key();
  const std::optional<PeerSession> session = co_await monitor_.get_connector().connect_peer(
      next_socket_, lender_->get_address(), channel_, lender_->get_incarnation(), kMaxOutageWait);
  if (is_closed()) co_return;
  if (session) {
    next_session_ = std::make_unique<Session>(*session, primary_key);
    if (!is_open()) switch_socket();
    check_keys();
  } else {
    close("cannot connect");
  }
  finish_event();
}

void PageConnection::add_request(const PageOperation& operation, char* destination, uint64_t tag) {
  unsent_entries_ += get_frame_bytes(operation);
  requests_.push_back({operation, destination, tag, TimePoint::max()});
  ++unflushed_count_;
}

void PageConnection::flush_requests(std::string_view payload) {
  const TimePoint now = Clock::now();
  for (auto request = requests_.rbegin(); unflushed_count_ > 0; --unflushed_count_)
    (request++)->send_time = now;
  if (!is_open() || unsent_entries_.empty()) return;
  Output& output = output_.emplace_back(Output{.payload = payload});
  for (size_t offset = 0; offset < unsent_entries_.size(); offset += kMaxRequestBytesPerBatch) {
    session_->encoder.append_header(
        std::string_view(unsent_entries_).substr(offset, kMaxRequestBytesPerBatch), output.headers);
  }
  unsent_entries_.clear();
  if (output_.size() == 1) send_output();
}

void PageConnection::send_output() {
  for (; !output_.empty(); output_.pop_front()) {
    Output& output = output_.front();
    const std::optional<size_t> sent_bytes = send_available(*socket_, output.headers, output.payload);
    if (!sent_bytes) return handle_reset();
    output.payload.remove_prefix(*sent_bytes - std::min(*sent_bytes, output.headers.size()));
    output.headers.erase(0, *sent_bytes);
    if (output.headers.empty() && output.payload.empty()) continue;
    socket_->async_wait(TcpSocket::wait_write, [self = shared_from_this()](const ErrorCode&) {
      self->send_output();
      self->finish_event();
    });
    return;
  }
}

void PageConnection::wait_for_replies() {
  socket_->async_wait(TcpSocket::wait_read,
                      [self = shared_from_this(), socket_count = socket_count_](const ErrorCode&) {
                        self->receive_replies();
                        self->check_keys();
                        if (self->is_open() && self->socket_count_ == socket_count) self->wait_for_replies();
                        self->finish_event();
                      });
}

bool PageConnection::receive_replies() {
  size_t total_bytes = 0;
  TimePoint arrival_time;
  std::optional<RoundTrip> round_trip;
  for (int count = 0; count < kMaxReceivesPerTurn && is_open(); ++count) {
    if (!receive_once(total_bytes, arrival_time, round_trip)) break;
  }
  if (!is_open() || total_bytes == 0) return false;
  // If much has waited long for this thread, the delay is that of a closed receive window and not of the
  // link.
  if (round_trip && total_bytes > kMaxReceiveBytes / 2 &&
      Clock::now() - round_trip->arrival_time > round_trip->get_network_time() / 4)
    round_trip->hold_time += round_trip->get_network_time();
  record_arrival(arrival_time, round_trip);
  return true;
}

bool PageConnection::receive_once(size_t& total_bytes, TimePoint& arrival_time,
                                  std::optional<RoundTrip>& shortest) {
  const bool expects_long_payload = !requests_.empty() && requests_.front().destination != nullptr &&
                                    get_reply_bytes(requests_.front().operation) >= kMinDirectPayloadBytes;
  const std::optional<ReceivedBytes> received =
      receive_page_bytes(*socket_, get_payload_destination(), expects_long_payload);
  if (!received) {
    handle_reset();
    return false;
  }
  if (received->get_total_bytes() == 0) return false;
  total_bytes += received->get_total_bytes();
  arrival_time = received->arrival_time;
  session_->reader.skip_payload(received->direct_bytes);
  if (const Result<> parsed = parse_replies(received->buffered, arrival_time, shortest); !parsed)
    close(parsed.error());
  return received->has_more;
}

std::span<char> PageConnection::get_payload_destination() const {
  const size_t missing_bytes = session_->reader.get_missing_bytes();
  if (missing_bytes == 0 || requests_.front().destination == nullptr) return {};
  return {requests_.front().destination + (announced_bytes_ - missing_bytes), missing_bytes};
}

Result<> PageConnection::parse_replies(std::span<const char> bytes, TimePoint arrival_time,
                                       std::optional<RoundTrip>& shortest) {
  BatchReader<PageReply>& reader = session_->reader;
  while (true) {
    if (!reply_status_) {
      const Result<std::optional<PageReply>> entry = reader.take_entry(bytes);
      if (!entry) return tl::unexpected(entry.error());
      const std::optional<PageReply>& reply = *entry;
      if (!reply) return {};
      if (Result<> begun = begin_reply(*reply, arrival_time, shortest); !begun) return begun;
    }
    const std::span<char> destination = get_payload_destination();
    const std::span<const char> payload = reader.take_payload(bytes);
    std::copy_n(payload.data(), std::min(payload.size(), destination.size()), destination.data());
    if (reader.get_missing_bytes() > 0) return {};
    const std::optional<PageStatus> status = std::exchange(reply_status_, std::nullopt);
    if (status == PageStatus::kPartial) continue;
    finish_request(requests_.front(), status == PageStatus::kOk);
    requests_.pop_front();
    announced_bytes_ = 0;
  }
}

// The arrival time is that of the last byte, so it overstates the round trips of the earlier replies.
Result<> PageConnection::begin_reply(const PageReply& reply, TimePoint arrival_time,
                                     std::optional<RoundTrip>& shortest) {
  if (requests_.size() == unflushed_count_) return make_error("reply without a request");
  const Request& request = requests_.front();
  const RoundTrip round_trip{request.send_time, arrival_time,
                             std::chrono::microseconds(reply.hold_time.value())};
  if (announced_bytes_ == 0 && (!shortest || round_trip.get_network_time() < shortest->get_network_time()))
    shortest = round_trip;
  announced_bytes_ += reply.length;
  const size_t expected_bytes = get_reply_bytes(request.operation);
  if (reply.status == PageStatus::kPartial ? announced_bytes_ >= expected_bytes
                                           : announced_bytes_ != expected_bytes)
    return make_error("replies of {} bytes to a request for {}", announced_bytes_, expected_bytes);
  reply_status_ = reply.status;
  return {};
}

void PageConnection::detach_requests() {
  for (Request& request : requests_) request.destination = nullptr;
  for (Output& output : output_) output.headers += std::exchange(output.payload, {});
}

void PageConnection::close(std::string_view cause) {
  if (std::exchange(state_, State::kClosed) == State::kClosed) return;
  if (!cause.empty()) monitor_.report_failure(lender_, cause);
  abort_socket(*socket_);
  if (next_socket_) abort_socket(*next_socket_);
  discard_requests();
  handle_close();
}

void PageConnection::discard_requests() {
  for (const Request& request : requests_) finish_request(request, false);
  requests_.clear();
  unsent_entries_.clear();
  output_.clear();
  unflushed_count_ = 0;
}

}  // namespace memtide
