// Tenant reports that make the production policy trade in the fault simulator: each tenant switches at
// random between idling and surging. They are plausible, not accurate; safety must not depend on them.
// Not thread-safe.
#pragma once

#include <map>

#include "market/curve/tenant_report.h"
#include "tools/sim/faults/fleet.h"

namespace memtide::sim {

class SyntheticWorkload {
 public:
  // Reports for all running servers of `fleet`, periodically, from now on.
  explicit SyntheticWorkload(Fleet& fleet) : fleet_(fleet) { schedule_reports(); }

 private:
  struct TenantLoad {
    TenantReport report;
    double fill_pages_per_second = 0;
  };

  void schedule_reports();
  void draw_phase(TenantLoad& load, uint32_t size_pages, uint32_t page_bytes);
  static void advance_load(TenantLoad& load, const ModelCache& cache, uint32_t page_bytes);

  Fleet& fleet_;
  std::map<std::pair<Incarnation, TenantId>, TenantLoad> loads_;
};

}  // namespace memtide::sim
