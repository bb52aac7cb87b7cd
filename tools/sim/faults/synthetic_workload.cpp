#include "tools/sim/faults/synthetic_workload.h"

#include <cmath>

#include "base/arithmetic.h"

namespace memtide::sim {
namespace {

constexpr Duration kReportInterval = std::chrono::milliseconds(200);
constexpr double kPhaseChangeProbability = 0.04;
constexpr uint64_t kItemBytes = kKiB;
constexpr uint32_t kPageLimitFactor = 4;

}  // namespace

void SyntheticWorkload::schedule_reports() {
  fleet_.get_events().schedule_after(kReportInterval, [this] {
    for (size_t server = 0; server < fleet_.get_server_count(); ++server) {
      ServerProcess* process = fleet_.get_process(server);
      if (process == nullptr || process->is_paused()) {
        continue;
      }
      process->run_step([&](Tracker& tracker, TimePoint now) {
        const NodeIdentity& node = process->get_node();
        for (const TenantSnapshot& tenant : tracker.get_status(now).tenants) {
          TenantLoad& load = loads_[{node.incarnation, tenant.id}];
          if (!load.report.curve || fleet_.get_random().draw_boolean(kPhaseChangeProbability)) {
            draw_phase(load, tenant.settings.size_pages, node.page_bytes);
          }
          advance_load(load, process->get_tenants().at(tenant.id).cache, node.page_bytes);
          // The market evaluates each curve object once, and an upgrade replaces the object.
          load.report.curve = std::make_shared<const MissCurve>(*load.report.curve);
          tracker.on_tenant_report(tenant.id, load.report, now);
        }
      });
    }
    schedule_reports();
  });
}

void SyntheticWorkload::draw_phase(TenantLoad& load, uint32_t size_pages, uint32_t page_bytes) {
  Random& random = fleet_.get_random();
  const bool is_surging = random.draw_boolean(0.4);
  const double working_set_sizes = is_surging ? 1 + (3 * random.draw_fraction()) : 0.1;
  const double get_rate = 1000 * std::pow(100, random.draw_fraction());
  MissCurve curve{.tenant_bytes = uint64_t{size_pages} * page_bytes,
                  .window_seconds = 5,
                  .rate_per_sample = 0.2,
                  .get_rate = get_rate};
  curve.observed_bytes = working_set_sizes * static_cast<double>(curve.tenant_bytes);
  const size_t bucket_count = find_bucket(working_set_sizes);
  std::fill_n(curve.reuse_rates.begin() + 1, bucket_count, get_rate / static_cast<double>(bucket_count));
  load.report.curve = std::make_shared<const MissCurve>(curve);
  load.report.page_limit = kPageLimitFactor * size_pages;
  load.fill_pages_per_second = is_surging ? random.draw_integer(5, 50) : 0;
}

void SyntheticWorkload::advance_load(TenantLoad& load, const ModelCache& cache, uint32_t page_bytes) {
  cache.get_replicas().add_to_report(load.report);
  CacheUsage& usage = load.report.usage;
  usage.local_pages = cache.get_local_page_count();
  usage.remote_pages = cache.get_remote_page_count();
  usage.min_local_pages = kMinTenantPages;
  usage.max_remote_pages = subtract_saturating(load.report.page_limit, usage.local_pages);
  const uint64_t capacity_bytes = uint64_t{usage.local_pages + usage.remote_pages} * page_bytes;
  const auto stored_bytes =
      static_cast<uint64_t>(load.fill_pages_per_second * to_seconds(kReportInterval) * page_bytes);
  const uint64_t evicted_bytes = subtract_saturating(usage.live_bytes + stored_bytes, capacity_bytes);
  usage.live_bytes += stored_bytes - evicted_bytes;
  usage.item_count = usage.live_bytes / kItemBytes;
  const uint32_t free_pages = (capacity_bytes - usage.live_bytes) / page_bytes;
  usage.free_remote_pages = std::min(free_pages, usage.remote_pages);
  usage.free_local_pages = free_pages - usage.free_remote_pages;
  load.report.counters[Counter::kStoredBytes] += stored_bytes;
  load.report.counters[Counter::kEvictedBytes] += evicted_bytes;
}

}  // namespace memtide::sim
