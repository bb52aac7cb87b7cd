// Applies one LoadShape to one server, over many connections and threads. Not thread-safe.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "base/system/address.h"
#include "tools/bench/report/latency_histogram.h"
#include "tools/bench/throughput/round_session.h"

namespace memtide::bench {

struct RoundResult {
  RoundCounters counters;
  LatencyHistogram latencies;  // Of rounds, from the time for which they were scheduled.
  double seconds = 0;
};

struct ClientOptions {
  unsigned thread_count = 1;
  // The threads never sleep. On loopback a server pays for waking a client, which it does not over a network.
  bool is_polling = false;
  SSL_CTX* tls_context = nullptr;  // Null for no TLS. It outlives the client.
};

class RoundClient {
 public:
  // Opens the connections and completes one sequence of steps on each.
  static Result<std::unique_ptr<RoundClient>> open_connections(const HostPort& address,
                                                               const Dataset& dataset, const LoadShape& shape,
                                                               ClientOptions options);
  ~RoundClient();

  // Sends rounds for `duration`, or until a prefill ends. Only counters.wrong_values includes earlier rounds.
  Result<RoundResult> run_load(Duration duration);

 private:
  class Worker;

  RoundClient(const Dataset& dataset, LoadShape shape);

  Dataset dataset_;
  LoadShape shape_;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace memtide::bench
