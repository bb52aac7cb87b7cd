#include "tools/bench/load/tenant_driver.h"

#include <algorithm>

namespace memtide::bench {

class TenantDriver::SessionConnection final : public Connection {
 public:
  SessionConnection(boost::asio::io_context& io_context, const Endpoints& endpoints, TenantDriver& driver,
                    CacheAsideSession& session)
      : Connection(io_context, endpoints), driver_(driver), session_(session), fill_timer_(io_context) {}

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
    if (driver_.first_error_.empty()) driver_.first_error_ = driver_.get_state().tenant.name + ": " + cause;
    driver_.client_.cancel_closed_loop();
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
  CacheAsideSession& session_;
  boost::asio::steady_timer fill_timer_;
  bool is_fill_timer_armed_ = false;
};

TenantDriver::TenantDriver(boost::asio::io_context& io_context, const Workload& workload,
                           const Endpoints& endpoints, TenantState state, Duration timeout)
    : client_(
          workload, std::move(state), timeout,
          [this](size_t index) { return connections_[index]->get_state() == Connection::State::kClosed; }),
      timeout_(timeout),
      timer_(io_context) {
  for (CacheAsideSession& session : client_.get_sessions()) {
    connections_.push_back(std::make_unique<SessionConnection>(io_context, endpoints, *this, session));
  }
}

TenantDriver::~TenantDriver() = default;

void TenantDriver::start_prefill() {
  client_.start_prefill();
  for (const auto& connection : connections_) connection->start_connecting();
  resume_sending();
}

void TenantDriver::start_phases(TimePoint start) {
  client_.start_phases(start);
  resume_sending();
}

void TenantDriver::check_connections(TimePoint now) {
  for (const auto& connection : connections_) {
    if (client_.has_scheduled_requests() && connection->get_state() == Connection::State::kClosed)
      connection->start_connecting();
    connection->check_timeout(now - timeout_);
  }
}

bool TenantDriver::is_finished() const {
  const auto is_connecting = [](const auto& connection) {
    return connection->get_state() == Connection::State::kConnecting;
  };
  return client_.is_finished() && std::ranges::none_of(connections_, is_connecting);
}

void TenantDriver::resume_sending() {
  if (is_timer_armed_) return;
  if (const std::optional<TimePoint> due = client_.submit_due_requests(Clock::now())) {
    is_timer_armed_ = true;
    timer_.expires_at(*due);
    timer_.async_wait([this](const boost::system::error_code&) {
      is_timer_armed_ = false;
      resume_sending();
    });
  }
  for (const auto& connection : connections_) connection->flush_output();
}

}  // namespace memtide::bench
