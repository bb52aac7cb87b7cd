// A small tenant with every kind of item, and the trackers of a lender and a borrower.
#pragma once

#include "market/auction/market_policy.h"
#include "market/curve/tenant_report.h"
#include "tests/codec/sample_values.h"
#include "tools/sim/cache/cache_harness.h"
#include "tools/sim/faults/fleet.h"

namespace memtide {

inline constexpr HarnessOptions kSampleTenant{
    .local_pages = 16, .remote_pages = 12, .compresses_values = true};
inline constexpr uint32_t kSampleItemCount = 1200;

// The saved states of format_version_test.cpp hold these items, so they must not change.
struct SampleItem {
  explicit SampleItem(uint32_t index)
      : key(fmt::format("item:{}", index)),
        value(index % 100 == 0 ? make_random_bytes(index, 3000)
                               : make_row(1, index, index % 100 == 50 ? 600 : 12)),
        client_flags(index % 3),
        expiry(index % 2 == 0 ? 0 : 1'900'000'000 + index) {}

  std::string key;
  std::string value;  // Random bytes stay plain. The long values are chains, also when they are compressed.
  uint32_t client_flags;
  UnixSeconds expiry;
};

inline void store_sample_items(CacheHarness& harness) {
  TestClient client(harness);
  for (uint32_t index = 0; index < kSampleItemCount; ++index) {
    const SampleItem item(index);
    client.execute_operation({.opcode = Opcode::kSet,
                              .client_flags = item.client_flags,
                              .key = item.key,
                              .value = item.value,
                              .expiry = item.expiry});
    harness.finish_requested_maintenance();
    if (index == 0) harness.lease_replica_pages(2, 2);
    if (index % 100 == 0) harness.advance_time(std::chrono::seconds(1));
  }
  harness.finish_maintenance();
}

struct SampleTracker {
  void visit_state(auto& visit) { visit(node, time, state); }
  // Null if the state is refused.
  std::unique_ptr<Tracker> restore_tracker() const {
    auto tracker = std::make_unique<Tracker>(TrackerOptions{.node = node, .max_page_count = 1000},
                                             make_market_policy(1), time);
    return tracker->restore_state(state) ? std::move(tracker) : nullptr;
  }

  NodeIdentity node;
  TimePoint time;
  std::string state;
};

// Two servers have 40 pages each. Server 0 has reserved 50, and so borrows from server 1.
inline SampleTracker make_sample_tracker(size_t server) {
  sim::Fleet fleet(
      {.seed = 1, .make_policy = [](size_t, uint64_t seed) { return make_market_policy(seed); }});
  for (const uint32_t floor_pages : {40U, 8U}) {
    fleet.start_server(fleet.add_server(
        {.settings = {.seeds = {sim::get_server_address(0)}, .tenants = {{"shop", 40, floor_pages}}}}));
  }
  for (int count = 0; count < 50; ++count) {
    for (size_t index = 0; index < 2; ++index) {
      fleet.get_process(index)->run_step([&](Tracker& tracker, TimePoint now) {
        const TenantSnapshot tenant = tracker.get_status(now).tenants.front();
        tracker.on_tenant_report(tenant.id,
                                 {.curve = std::make_shared<MissCurve>(MissCurve{.tenant_bytes = 40 * kMiB}),
                                  .usage = {.local_pages = tenant.local_pages,
                                            .remote_pages = tenant.remote_pages,
                                            .free_local_pages = tenant.local_pages,
                                            .max_remote_pages = 100},
                                  .page_limit = 1000},
                                 now);
        if (index == 0 && count == 0)
          std::ignore = tracker.reserve_pages("shop", 50, std::chrono::hours(1), now);
      });
    }
    fleet.get_events().run_for(std::chrono::milliseconds(100));
  }
  const sim::ServerProcess& process = *fleet.get_process(server);
  return {process.get_node(), process.get_local_time(), process.get_tracker().save_state()};
}

}  // namespace memtide
