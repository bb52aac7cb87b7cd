// Feeds arbitrary bytes to both client sessions, in each protocol, and to the canned server.
#include "tests/bench/sample_workloads.h"
#include "tools/bench/load/cache_aside_session.h"
#include "tools/bench/throughput/canned_server.h"
#include "tools/bench/throughput/round_session.h"

namespace memtide::bench {
namespace {

void fuzz_cache_aside_session(std::string_view input) {
  static const Workload kWorkload = make_single_tenant_workload("rate = 1\nkeys = 9\nvalue_size = '8B'");
  std::vector<PhaseLatencies> latencies(kWorkload.phases.size());
  TenantState state{kWorkload.tenants[0], ItemFormat(0, kMinKeyBytes, 0),
                    make_tenant_result(kWorkload, kWorkload.tenants[0]), latencies};
  CacheAsideSession session(state);
  const std::vector<Request> requests = {{0}, {1}, {1, Operation::kSet}, {0, Operation::kDelete}, {1}};
  session.submit_requests(requests, {.phase_index = 0});
  if (session.consume_replies(input, {}).value_or(0) > input.size()) __builtin_trap();
  session.fail_pending_requests({});
  if (state.result.phases[0].get_database_reads() > state.result.phases[0].gets) __builtin_trap();
}

void fuzz_round_session(std::string_view input, const LoadShape& shape) {
  const Dataset dataset{1, kMinValueBytes};
  RandomEngine engine(1);
  RoundCounters counters;
  RoundSession session(dataset, shape, 0, engine, counters);
  session.start_round();
  if (session.consume_replies(input).value_or(0) > input.size() || counters.operations > shape.depth)
    __builtin_trap();
}

}  // namespace
}  // namespace memtide::bench

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace memtide::bench;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  fuzz_cache_aside_session(input);
  fuzz_round_session(input, {.depth = 3, .is_multi_get = true});
  for (const Protocol protocol : {Protocol::kText, Protocol::kMeta, Protocol::kBinary}) {
    for (const Verb verb : {Verb::kGet, Verb::kGets, Verb::kSet, Verb::kIncrement}) {
      fuzz_round_session(input, {protocol, {{verb}}, 3});
    }
  }
  std::string output;
  if (answer_requests(input, kMinValueBytes, output) > input.size()) __builtin_trap();
  return 0;
}
