#include "tools/bench/throughput/round_client.h"

#include <algorithm>
#include <boost/asio/steady_timer.hpp>
#include <list>

#include "base/system/parallel.h"
#include "tools/client/connection.h"

namespace memtide::bench {
namespace {

constexpr auto kReplyTimeout = std::chrono::seconds(20);
constexpr auto kCheckInterval = std::chrono::seconds(1);
// For each thread. More could overflow the server's listen queue.
constexpr size_t kMaxConnectionAttempts = 32;

// The state that the connections of one thread share.
struct ThreadState {
  boost::asio::io_context io_context{1};
  RandomEngine engine{std::random_device()()};
  TimePoint end;  // No sequence of steps starts after this.
  RoundResult result;
  std::string error;
  SSL_CTX* tls_context = nullptr;
};

class RoundConnection final : public Connection {
 public:
  RoundConnection(ThreadState& state, const Endpoints& endpoints, const Dataset& dataset,
                  const LoadShape& shape, uint32_t index)
      : Connection(state.io_context, endpoints, state.tls_context),
        state_(state),
        shape_(shape),
        session_(dataset, shape, index, state.engine, state.result.counters),
        timer_(state.io_context) {}

  void send_round() {
    if (session_.start_round()) flush_output();
  }

  void start_load(TimePoint now) {
    due_ = now;
    schedule_round(now);
  }

 private:
  void schedule_round(TimePoint now) {
    if (shape_.keys_per_second > 0) {
      const double mean_seconds = shape_.depth * shape_.connection_count / shape_.keys_per_second;
      due_ += to_duration(sample_exponential(state_.engine, mean_seconds));
    } else {
      due_ = now;
    }
    const bool has_ended = std::max(now, due_) >= state_.end;
    if (has_ended && !session_.is_mid_sequence()) return;
    if (has_ended || due_ <= now) {
      send_round();
      return;
    }
    timer_.expires_at(due_);
    timer_.async_wait([this](const boost::system::error_code&) { send_round(); });
  }

  std::string& get_output() override { return session_.get_output(); }
  bool has_pending_requests() const override { return session_.is_round_pending(); }
  Result<size_t> consume_replies(std::string_view input, TimePoint /*now*/) override {
    return session_.consume_replies(input);
  }
  void handle_progress() override {
    if (session_.is_round_pending()) return;
    const TimePoint now = Clock::now();
    state_.result.latencies.record_latency(now - due_, 1);
    schedule_round(now);
  }
  void handle_failure(const std::string& cause) override {
    state_.error = cause;
    state_.io_context.stop();
  }

  ThreadState& state_;
  const LoadShape& shape_;
  RoundSession session_;
  boost::asio::steady_timer timer_;
  TimePoint due_;
};

}  // namespace

class RoundClient::Worker {
 public:
  explicit Worker(const ClientOptions& options) : is_polling_(options.is_polling) {
    state_.tls_context = options.tls_context;
  }

  void open_connection(const Endpoints& endpoints, const Dataset& dataset, const LoadShape& shape,
                       uint32_t index) {
    RoundConnection& connection = connections_.emplace_back(state_, endpoints, dataset, shape, index);
    connection.start_connecting();
    connection.send_round();
    if (connections_.size() % kMaxConnectionAttempts == 0) run_until_idle();
  }

  void run_load(TimePoint end) {
    state_.end = end;
    state_.result.counters = {.wrong_values = state_.result.counters.wrong_values};
    state_.result.latencies = {};
    for (RoundConnection& connection : connections_) connection.start_load(Clock::now());
    run_until_idle();
  }

  void run_until_idle() {
    for (state_.io_context.restart(); state_.error.empty() && !state_.io_context.stopped();) {
      run_handlers();
      const TimePoint deadline = Clock::now() - kReplyTimeout;
      for (RoundConnection& connection : connections_) connection.check_timeout(deadline);
    }
  }

  const ThreadState& get_state() const { return state_; }

 private:
  void run_handlers() {
    if (!is_polling_) {
      state_.io_context.run_for(kCheckInterval);
      return;
    }
    for (const TimePoint end = Clock::now() + kCheckInterval;
         !state_.io_context.stopped() && Clock::now() < end;) {
      state_.io_context.poll_one();
    }
  }

  const bool is_polling_;
  ThreadState state_;
  std::list<RoundConnection> connections_;
};

RoundClient::RoundClient(const Dataset& dataset, LoadShape shape)
    : dataset_(dataset), shape_(std::move(shape)) {}

RoundClient::~RoundClient() = default;

Result<std::unique_ptr<RoundClient>> RoundClient::open_connections(const HostPort& address,
                                                                   const Dataset& dataset,
                                                                   const LoadShape& shape,
                                                                   ClientOptions options) {
  const Result<Endpoints> endpoints = resolve_address(address);
  if (!endpoints) return tl::unexpected(endpoints.error());
  std::unique_ptr<RoundClient> client(new RoundClient(dataset, shape));
  const unsigned thread_count = std::min(options.thread_count, shape.connection_count);
  client->workers_.resize(thread_count);
  run_in_parallel(thread_count, thread_count, [&](size_t worker_index) {
    Worker& worker = *(client->workers_[worker_index] = std::make_unique<Worker>(options));
    for (auto index = static_cast<uint32_t>(worker_index); index < shape.connection_count;
         index += thread_count) {
      worker.open_connection(*endpoints, client->dataset_, client->shape_, index);
    }
    worker.run_until_idle();
  });
  for (const auto& worker : client->workers_) {
    if (!worker->get_state().error.empty()) return tl::unexpected(worker->get_state().error);
  }
  return client;
}

Result<RoundResult> RoundClient::run_load(Duration duration) {
  const TimePoint start = Clock::now();
  run_in_parallel(workers_.size(), workers_.size(),
                  [&](size_t index) { workers_[index]->run_load(start + duration); });
  RoundResult total{.seconds = to_seconds(Clock::now() - start)};
  for (const auto& worker : workers_) {
    const ThreadState& state = worker->get_state();
    if (!state.error.empty()) return tl::unexpected(state.error);
    total.latencies += state.result.latencies;
    for (const auto member : {&RoundCounters::operations, &RoundCounters::hits, &RoundCounters::misses,
                              &RoundCounters::failures, &RoundCounters::wrong_values}) {
      total.counters.*member += state.result.counters.*member;
    }
  }
  return total;
}

}  // namespace memtide::bench
