#include "tools/bench/load/load_generator.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <random>

#include "base/hash.h"
#include "base/system/parallel.h"
#include "tools/bench/load/tenant_driver.h"

namespace memtide::bench {
namespace {

constexpr auto kCheckInterval = std::chrono::milliseconds(50);
// Prefill is closed-loop and all tenants run it at once, so replies can be much slower than later.
constexpr auto kPrefillExtraTimeout = std::chrono::seconds(20);

}  // namespace

class LoadGenerator::Worker {
 public:
  explicit Worker(const Workload& workload) : workload_(workload), get_latencies_(workload.phases.size()) {}

  void add_tenant(const Tenant& tenant, const Endpoints& endpoints, const ItemFormat& format,
                  Duration timeout) {
    TenantState state{tenant,
                      format,
                      make_tenant_result(workload_, tenant),
                      get_latencies_,
                      std::optional<DatabaseModel>(workload_.database),
                      timeout};
    drivers_.push_back(
        std::make_unique<TenantDriver>(io_context_, workload_, endpoints, std::move(state), timeout));
    request_count_ += 1 + count_requests(workload_.phases, tenant);
  }

  void run_prefill() {
    for (const auto& driver : drivers_) driver->start_prefill();
    run_until_finished(kPrefillExtraTimeout);
  }

  void run_phases(TimePoint start) {
    for (const auto& driver : drivers_) driver->start_phases(start);
    run_until_finished({});
  }

  std::string get_first_error() const {
    for (const auto& driver : drivers_) {
      if (!driver->get_first_error().empty()) return driver->get_first_error();
    }
    return {};
  }

  SystemResult take_result() {
    SystemResult result{.get_latencies = get_latencies_, .first_error = get_first_error()};
    for (const auto& driver : drivers_) {
      result.tenants.push_back(std::move(driver->get_state().result));
      result.max_send_delay_seconds =
          std::max(result.max_send_delay_seconds, to_seconds(driver->get_max_send_delay()));
    }
    return result;
  }

  double get_request_count() const { return request_count_; }
  uint64_t get_database_reads() const { return database_reads_; }

 private:
  void run_until_finished(Duration extra_timeout) {
    const auto work_guard = boost::asio::make_work_guard(io_context_);
    io_context_.restart();
    while (!std::ranges::all_of(drivers_, &TenantDriver::is_finished)) {
      io_context_.run_for(kCheckInterval);
      uint64_t database_reads = 0;
      const TimePoint now = Clock::now();
      for (const auto& driver : drivers_) {
        driver->check_connections(now - extra_timeout);
        for (const Counters& phase : driver->get_state().result.phases)
          database_reads += phase.get_database_reads();
      }
      database_reads_ = database_reads;
    }
  }

  const Workload& workload_;
  boost::asio::io_context io_context_{1};
  std::vector<PhaseLatencies> get_latencies_;
  std::vector<std::unique_ptr<TenantDriver>> drivers_;
  double request_count_ = 0;
  std::atomic<uint64_t> database_reads_ = 0;
};

std::vector<size_t> LoadOptions::list_tenant_indexes(const Workload& workload) const {
  std::vector<size_t> indexes;
  for (size_t index = share_index; index < workload.tenants.size(); index += share_count)
    indexes.push_back(index);
  return indexes;
}

LoadGenerator::LoadGenerator() = default;

LoadGenerator::~LoadGenerator() = default;

Result<std::unique_ptr<LoadGenerator>> LoadGenerator::start(const Workload& workload,
                                                            const std::vector<HostPort>& addresses,
                                                            const LoadOptions& options) {
  std::unique_ptr<LoadGenerator> generator(new LoadGenerator());
  auto& workers = generator->workers_;
  std::vector<size_t> indexes = options.list_tenant_indexes(workload);
  while (workers.size() < std::min<size_t>(options.thread_count, indexes.size())) {
    workers.push_back(std::make_unique<Worker>(workload));
  }
  // The busiest tenant goes first, each to the least loaded worker.
  std::ranges::sort(indexes, std::greater{},
                    [&](size_t index) { return count_requests(workload.phases, workload.tenants[index]); });
  const uint32_t run_id = std::random_device()();
  std::map<HostPort, uint32_t> tenant_counts;
  for (const size_t index : indexes) {
    const Tenant& tenant = workload.tenants[index];
    const Result<Endpoints> endpoints = resolve_address(addresses[index]);
    if (!endpoints) return tl::unexpected(endpoints.error());
    // Tenants use the same keys, which exposes a leak between them, unless they share an endpoint.
    const ItemFormat format(run_id + tenant_counts[addresses[index]]++, tenant.key_bytes,
                            hash_integer(tenant.seed, run_id));
    (*std::ranges::min_element(workers, {}, &Worker::get_request_count))
        ->add_tenant(tenant, *endpoints, format, options.timeout);
  }
  run_in_parallel(workers.size(), workers.size(), [&](size_t index) { workers[index]->run_prefill(); });
  for (const auto& worker : workers) {
    if (const std::string error = worker->get_first_error(); !error.empty()) {
      return make_error("cannot prefill tenant {}", error);
    }
  }
  return generator;
}

SystemResult LoadGenerator::run_phases(TimePoint start) {
  run_in_parallel(workers_.size(), workers_.size(),
                  [&](size_t index) { workers_[index]->run_phases(start); });
  SystemResult result;
  // Workers have disjoint tenants, so merging cannot fail.
  for (const auto& worker : workers_) std::ignore = merge_results(result, worker->take_result());
  return result;
}

uint64_t LoadGenerator::get_database_reads() const {
  uint64_t total = 0;
  for (const auto& worker : workers_) total += worker->get_database_reads();
  return total;
}

}  // namespace memtide::bench
