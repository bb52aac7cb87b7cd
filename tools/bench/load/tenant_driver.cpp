#include "tools/bench/load/tenant_driver.h"

#include <algorithm>

namespace memtide::bench {
namespace {

// For each connection. It bounds the buffers, and the time between a miss and its fill.
constexpr size_t kMaxPendingRequests = 512;
constexpr size_t kPrefillChunkBytes = 64 * kKiB;

}  // namespace

class TenantDriver::SessionConnection final : public Connection {
 public:
  SessionConnection(boost::asio::io_context& io_context, const Endpoints& endpoints, TenantDriver& driver)
      : Connection(io_context, endpoints),
        driver_(driver),
        session_(driver.state_),
        fill_timer_(io_context) {}

  CacheAsideSession& get_session() { return session_; }

 private:
  std::string& get_output() override { return session_.get_output(); }
  bool has_pending_requests() const override { return session_.get_pending_count() != 0; }
  Result<size_t> consume_replies(std::string_view input, TimePoint now) override {
    return session_.consume_replies(input, now);
  }
  void handle_progress() override {
    schedule_fills();
    driver_.resume_sending();
  }
  void handle_failure(const std::string& cause) override {
    if (driver_.first_error_.empty()) driver_.first_error_ = driver_.state_.tenant.name + ": " + cause;
    driver_.prefill_keys_.clear();
    session_.fail_pending_requests(Clock::now());
    driver_.resume_sending();
  }

  void schedule_fills() {
    const std::optional<TimePoint> fill_time = session_.get_next_fill_time();
    if (!fill_time || std::exchange(is_fill_timer_armed_, true)) return;
    fill_timer_.expires_at(*fill_time);
    fill_timer_.async_wait([this](const boost::system::error_code&) {
      is_fill_timer_armed_ = false;
      session_.submit_due_fills(Clock::now());
      flush_output();
      schedule_fills();
    });
  }

  TenantDriver& driver_;
  CacheAsideSession session_;
  boost::asio::steady_timer fill_timer_;
  bool is_fill_timer_armed_ = false;
};

TenantDriver::TenantDriver(boost::asio::io_context& io_context, const Workload& workload,
                           const Endpoints& endpoints, TenantState state, Duration timeout)
    : state_(std::move(state)),
      stream_(workload.phases, state_.tenant),
      timeout_(timeout),
      timer_(io_context) {
  for (uint32_t index = 0; index < state_.tenant.connection_count; ++index) {
    connections_.push_back(std::make_unique<SessionConnection>(io_context, endpoints, *this));
  }
}

TenantDriver::~TenantDriver() = default;

void TenantDriver::start_prefill() {
  prefill_keys_ = stream_.list_prefill_keys();
  std::ranges::reverse(prefill_keys_);
  for (const auto& connection : connections_) connection->start_connecting();
  resume_sending();
}

void TenantDriver::start_phases(TimePoint start) {
  start_ = start;
  has_batch_ = stream_.generate_batch(batch_);
  resume_sending();
}

void TenantDriver::check_connections(TimePoint now) {
  for (const auto& connection : connections_) {
    if (has_batch_ && connection->get_state() == Connection::State::kClosed) connection->start_connecting();
    connection->check_timeout(now - timeout_);
  }
}

bool TenantDriver::is_finished() const {
  const auto is_connecting = [](const auto& connection) {
    return connection->get_state() == Connection::State::kConnecting;
  };
  return !has_batch_ && prefill_keys_.empty() && get_pending_count() == 0 &&
         std::ranges::none_of(connections_, is_connecting);
}

void TenantDriver::resume_sending() {
  if (is_timer_armed_) return;
  if (start_) {
    send_due_batches();
  } else if (get_pending_count() == 0) {
    send_prefill();
  }
  for (const auto& connection : connections_) connection->flush_output();
}

void TenantDriver::send_prefill() {
  std::vector<Request> requests;
  for (size_t bytes = 0; bytes < kPrefillChunkBytes && !prefill_keys_.empty(); prefill_keys_.pop_back()) {
    requests.push_back({prefill_keys_.back(), Operation::kSet});
    bytes += get_item_bytes(state_.tenant, prefill_keys_.back());
  }
  dispatch_requests(requests, {}, /*is_expired=*/false);
}

void TenantDriver::send_due_batches() {
  const TimePoint now = Clock::now();
  for (; has_batch_; has_batch_ = stream_.generate_batch(batch_)) {
    const TimePoint due = *start_ + to_duration(batch_.seconds);
    if (due > now) {
      is_timer_armed_ = true;
      timer_.expires_at(due);
      timer_.async_wait([this](const boost::system::error_code&) {
        is_timer_armed_ = false;
        resume_sending();
      });
      return;
    }
    const bool is_expired = now - due > timeout_;
    if (!is_expired && get_pending_count() >= kMaxPendingRequests * connections_.size()) return;
    max_send_delay_ = std::max(max_send_delay_, now - due);
    const auto interval_index = static_cast<uint32_t>(get_interval_index(batch_.seconds));
    dispatch_requests(batch_.requests, {due, batch_.phase_index, interval_index}, is_expired);
  }
}

void TenantDriver::dispatch_requests(const std::vector<Request>& requests, const Schedule& schedule,
                                     bool is_expired) {
  const auto connection_count = static_cast<uint32_t>(connections_.size());
  for (uint32_t index = 0; index < connection_count; ++index) {
    connection_requests_.clear();
    std::ranges::copy_if(requests, std::back_inserter(connection_requests_),
                         [&](const Request& request) { return request.key % connection_count == index; });
    CacheAsideSession& session = connections_[index]->get_session();
    if (is_expired || connections_[index]->get_state() == Connection::State::kClosed) {
      session.reject_requests(connection_requests_, schedule, Clock::now());
    } else {
      session.submit_requests(connection_requests_, schedule);
    }
  }
}

size_t TenantDriver::get_pending_count() const {
  size_t count = 0;
  for (const auto& connection : connections_) count += connection->get_session().get_pending_count();
  return count;
}

}  // namespace memtide::bench
