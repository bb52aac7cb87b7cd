#include "transport/page/page_connection.h"

#include <algorithm>

namespace memtide {
namespace {

// Moves as much of `bytes` as belongs to a field of `field_bytes`, of which `offset` have arrived before.
size_t take_field(std::span<const char>& bytes, char* field, size_t field_bytes, size_t offset) {
  const size_t byte_count = std::min(field_bytes - offset, bytes.size());
  if (field != nullptr) std::copy_n(bytes.data(), byte_count, field + offset);
  bytes = bytes.subspan(byte_count);
  return byte_count;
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
  // Posted, since a connection that fails at once calls back.
  asio::post(socket_->get_executor(), [self = shared_from_this()] {
    spawn_task(self->socket_->get_executor(), self->connect_socket(self));
  });
}

void PageConnection::check_keys() {
  if (!has_key_change_ || !is_open()) return;
  const ClusterKeys& keys = monitor_.get_connector().get_keys();
  const bool is_key_valid = keys.contains_key(tls_->get_cluster_key());
  if (is_key_valid && keys.get_primary_key() == primary_key_) {
    has_key_change_ = false;
  } else if (requests_.empty()) {
    has_key_change_ = false;
    state_ = State::kConnecting;
    abort_socket(*socket_);
    start_connect();
  } else if (!is_key_valid) {
    close({});
  }
}

asio::awaitable<void> PageConnection::connect_socket(std::shared_ptr<PageConnection> /*self*/) {
  primary_key_ = monitor_.get_connector().get_keys().get_primary_key();
  const std::optional<PeerSession> session = co_await monitor_.get_connector().connect_peer(
      socket_, lender_->get_address(), channel_, lender_->get_incarnation(), kMaxOutageWait);
  if (is_closed()) co_return;
  if (session) {
    state_ = State::kOpen;
    tls_ = session->tls;
    enable_arrival_times(*socket_);
    wait_for_replies();
    unflushed_count_ = requests_.size();
    flush_requests();
    check_keys();
  } else {
    close("cannot connect");
  }
  finish_event();
}

void PageConnection::add_request(const PageOperation& operation, char* destination, uint64_t tag) {
  unsent_frames_ += get_frame_bytes(operation);
  requests_.push_back({operation, destination, tag, TimePoint::max()});
  ++unflushed_count_;
}

void PageConnection::flush_requests(std::string_view payload) {
  std::string_view records;
  if (is_open()) {
    const Result<std::string_view> encrypted = tls_->encrypt(unsent_frames_, payload);
    if (!encrypted) return close(encrypted.error());
    records = *encrypted;
    unsent_frames_.clear();
  }
  const TimePoint now = Clock::now();
  for (auto request = requests_.rbegin(); unflushed_count_ > 0; --unflushed_count_)
    (request++)->send_time = now;
  if (unsent_records_.empty()) {
    send_records(records);
  } else {
    unsent_records_ += records;
  }
}

void PageConnection::send_records(std::string_view records) {
  if (!is_open() || records.empty()) return;
  const std::optional<size_t> sent_bytes = send_available(*socket_, records);
  if (!sent_bytes) {
    close("connection reset");
    return;
  }
  unsent_records_ = records.substr(*sent_bytes);
  if (unsent_records_.empty()) return;
  socket_->async_wait(TcpSocket::wait_write, [self = shared_from_this()](const ErrorCode&) {
    self->send_records(std::exchange(self->unsent_records_, {}));
    self->finish_event();
  });
}

void PageConnection::wait_for_replies() {
  socket_->async_wait(TcpSocket::wait_read, [self = shared_from_this()](const ErrorCode&) {
    self->receive_replies();
    self->check_keys();
    if (self->is_open()) self->wait_for_replies();
    self->finish_event();
  });
}

bool PageConnection::receive_replies() {
  if (!is_open()) return false;
  TimePoint arrival_time;
  const std::optional<std::string_view> bytes = receive_plaintext(*socket_, *tls_, &arrival_time);
  if (bytes && bytes->empty()) return false;
  std::optional<RoundTrip> round_trip;
  if (!bytes || !parse_replies(*bytes, arrival_time, round_trip)) {
    close(bytes ? "reply without a request" : "connection reset");
    return false;
  }
  // If much has waited long for this thread, the delay is that of a closed receive window and not of the
  // link.
  if (round_trip && bytes->size() > kMaxReceiveBytes / 2 &&
      Clock::now() - arrival_time > round_trip->get_network_time() / 4)
    round_trip->hold_time += round_trip->get_network_time();
  record_arrival(arrival_time, round_trip);
  return true;
}

// The arrival time is that of the last byte, so it overstates the round trips of the earlier replies.
bool PageConnection::parse_replies(std::span<const char> bytes, TimePoint arrival_time,
                                   std::optional<RoundTrip>& shortest) {
  while (!bytes.empty()) {
    if (requests_.size() == unflushed_count_) return false;
    const Request& request = requests_.front();
    if (received_bytes_ < sizeof(HoldTime)) {
      received_bytes_ +=
          take_field(bytes, reinterpret_cast<char*>(&hold_time_), sizeof(HoldTime), received_bytes_);
      if (received_bytes_ < sizeof(HoldTime)) break;
      const RoundTrip round_trip{request.send_time, arrival_time,
                                 std::chrono::microseconds(hold_time_.value())};
      if (!shortest || round_trip.get_network_time() < shortest->get_network_time()) shortest = round_trip;
    }
    const size_t length = request.operation.is_write() ? 0 : request.operation.length.value();
    received_bytes_ += take_field(bytes, request.destination, length, received_bytes_ - sizeof(HoldTime));
    if (bytes.empty()) break;
    finish_request(request, bytes.front() == kPageStatusOk);
    bytes = bytes.subspan(1);
    requests_.pop_front();
    received_bytes_ = 0;
  }
  return true;
}

void PageConnection::close(std::string_view cause) {
  if (std::exchange(state_, State::kClosed) == State::kClosed) return;
  if (!cause.empty()) monitor_.report_failure(lender_, cause);
  abort_socket(*socket_);
  discard_requests();
  handle_close();
}

void PageConnection::discard_requests() {
  for (const Request& request : requests_) finish_request(request, false);
  requests_.clear();
  unsent_frames_.clear();
  unflushed_count_ = 0;
}

}  // namespace memtide
