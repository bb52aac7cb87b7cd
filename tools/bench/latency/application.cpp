#include "tools/bench/latency/application.h"

#include <boost/asio/steady_timer.hpp>
#include <cstdio>
#include <deque>
#include <map>
#include <nlohmann/json.hpp>
#include <queue>

#include "base/hash.h"
#include "tools/bench/load/database_model.h"
#include "tools/bench/throughput/round_session.h"
#include "tools/client/connection.h"
#include "tools/client/wire_codec.h"
#include "tools/workload/random.h"

namespace memtide::bench {
namespace {

constexpr Duration kReportInterval = std::chrono::milliseconds(100);

struct CacheRequest {
  Verb verb = Verb::kGet;
  KeyId key = 0;
  TimePoint time;  // When it is due.

  bool operator<(const CacheRequest& other) const { return time > other.time; }
};

class Application {
 public:
  Application(const ApplicationOptions& options, const Endpoints& endpoints) : options_(options) {
    for (uint32_t index = 0; index < options.connection_count; ++index) {
      idle_connections_.push_back(&connections_.emplace_back(*this, endpoints));
      connections_.back().start_connecting();
    }
    schedule_.push({Verb::kGet, draw_key(start_time_), start_time_});
  }

  // Returns the cause of the failure.
  std::string run_until_failure() {
    start_due_requests();
    context_.run();
    return failure_;
  }

 private:
  class PooledConnection final : public Connection {
   public:
    PooledConnection(Application& application, const Endpoints& endpoints)
        : Connection(application.context_, endpoints), application_(application) {}

    void send_request(const CacheRequest& request) {
      request_ = request;
      is_busy_ = true;
      std::string key;
      std::string value;
      get_dataset_format().append_key(key, request.key);
      if (request.verb == Verb::kSet)
        get_dataset_format().append_value(value, request.key, 0, application_.options_.value_bytes);
      append_request(output_, Protocol::kMeta, {.verb = request.verb, .key = key, .value = value});
      flush_output();
    }

   private:
    std::string& get_output() override { return output_; }
    bool has_pending_requests() const override { return is_busy_; }

    Result<size_t> consume_replies(std::string_view input, TimePoint now) override {
      WireReply reply;
      const ParseStatus status = parse_reply(input, Protocol::kMeta, request_.verb, reply);
      if (status == ParseStatus::kIncomplete) return 0;
      if (status == ParseStatus::kMalformed || !application_.finish_request(request_, reply, now))
        return make_error("{}", describe_unexpected_reply(input));
      is_busy_ = false;
      application_.idle_connections_.push_back(this);
      return reply.total_bytes;
    }

    void handle_progress() override { application_.send_waiting_requests(); }

    void handle_failure(const std::string& cause) override {
      application_.failure_ = cause;
      application_.context_.stop();
    }

    Application& application_;
    std::string output_;
    CacheRequest request_;
    bool is_busy_ = false;
  };

  using Histogram = std::map<int64_t, uint64_t>;  // By microseconds.

  KeyId draw_key(TimePoint time) {
    const uint32_t rank = ranks_.sample_rank(random_);
    const Duration phase(hash_integer(rank, 0) % options_.key_lifetime.count());
    const auto generation = static_cast<KeyId>((time - start_time_ + phase) / options_.key_lifetime);
    return (generation * options_.key_count) + rank;
  }

  void start_due_requests() {
    const TimePoint now = Clock::now();
    while (schedule_.top().time <= now) {
      const CacheRequest& request = waiting_requests_.emplace_back(schedule_.top());
      schedule_.pop();
      if (request.verb != Verb::kGet) continue;
      const TimePoint time =
          request.time + Duration(std::llround(sample_exponential(random_, 1e9 / options_.gets_per_second)));
      schedule_.push({Verb::kGet, draw_key(time), time});
    }
    send_waiting_requests();
    if (now >= report_time_) print_report(now);
    timer_.expires_at(schedule_.top().time);
    timer_.async_wait([this](const boost::system::error_code&) { start_due_requests(); });
  }

  void send_waiting_requests() {
    for (; !waiting_requests_.empty() && !idle_connections_.empty(); waiting_requests_.pop_front()) {
      idle_connections_.front()->send_request(waiting_requests_.front());
      idle_connections_.pop_front();
    }
  }

  // Returns false if `reply` is an error or has a wrong value.
  bool finish_request(const CacheRequest& request, const WireReply& reply, TimePoint now) {
    if (request.verb != Verb::kGet || reply.outcome == Outcome::kFailure)
      return reply.outcome == Outcome::kSuccess;
    const bool is_hit = reply.outcome == Outcome::kSuccess;
    const TimePoint end_time = is_hit ? now : database_.start_read(now, TimePoint::max()).value_or(now);
    if (!is_hit) schedule_.push({Verb::kSet, request.key, end_time});
    ++counts_[is_hit ? "hits" : "misses"];
    ++get_latencies_[(now - request.time) / std::chrono::microseconds(1)];
    ++application_latencies_[(end_time - request.time) / std::chrono::microseconds(1)];
    return !is_hit ||
           get_dataset_format().verify_value(reply.value, request.key, options_.value_bytes).status ==
               ValueStatus::kIntact;
  }

  void print_report(TimePoint now) {
    report_time_ = now + kReportInterval;
    const nlohmann::json report = {{"time", to_seconds(now.time_since_epoch())},
                                   {"counts", std::exchange(counts_, {})},
                                   {"get_latencies_us", std::exchange(get_latencies_, {})},
                                   {"application_latencies_us", std::exchange(application_latencies_, {})}};
    fmt::print("{}\n", report.dump());
    if (std::fflush(stdout) != 0) context_.stop();
  }

  const ApplicationOptions options_;
  const TimePoint start_time_ = Clock::now();
  boost::asio::io_context context_{1};
  boost::asio::steady_timer timer_{context_};
  RandomEngine random_{options_.key_count};
  const ZipfSampler ranks_{options_.key_count, options_.zipf_alpha};
  std::priority_queue<CacheRequest> schedule_;  // The next get, and the sets of unfinished database reads.
  std::deque<CacheRequest> waiting_requests_;
  std::deque<PooledConnection> connections_;
  std::deque<PooledConnection*> idle_connections_;
  DatabaseModel database_{options_.database};
  TimePoint report_time_;
  std::map<std::string, uint64_t> counts_;
  Histogram get_latencies_;
  Histogram application_latencies_;
  std::string failure_ = "cannot write the report";
};

}  // namespace

Result<> run_application(const ApplicationOptions& options) {
  return resolve_address(options.address).and_then([&](const Endpoints& endpoints) -> Result<> {
    return make_error("{}: {}", to_string(options.address),
                      Application(options, endpoints).run_until_failure());
  });
}

}  // namespace memtide::bench
