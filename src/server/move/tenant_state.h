// What a DepartingTenant of this server tells the destination's ArrivingTenant.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "cache/manifest/slot_copier.h"
#include "cache/manifest/tenant_manifest.h"
#include "cluster/tracker/tracker.h"

namespace memtide {

struct TenantDescription {
  void visit_state(auto& visit) {
    visit(format_version, header, zone, remote_page_count, usage_history, lenders);
  }

  uint32_t format_version = 0;  // kStateFormatVersion at the source.
  TenantManifest::Header header;
  std::string zone;
  uint32_t remote_page_count = 0;
  std::string usage_history;          // From UsageRecorder::encode_tenant. Empty from release 0.4.0.
  std::vector<NodeIdentity> lenders;  // Likewise empty.
};

struct TenantSnapshotState {
  void visit_state(auto& visit) {
    visit(page_positions, reserved_pages, reservation_remaining, lenders, ticket_keys);
  }

  SlotCopier::PagePositions page_positions;
  uint32_t reserved_pages = 0;
  Duration reservation_remaining{};
  std::vector<NodeIdentity> lenders;  // These two are empty from release 0.4.0.
  std::string ticket_keys;
};

// Throws if the tracker has no such tenant.
inline TenantSnapshot get_tenant_status(const Tracker& tracker, const std::string& name) {
  const std::vector<TenantSnapshot> tenants = tracker.get_status(Clock::now()).tenants;
  return tenants.at(std::ranges::find_if(
                        tenants, [&](const TenantSnapshot& tenant) { return tenant.settings.name == name; }) -
                    tenants.begin());
}

}  // namespace memtide
