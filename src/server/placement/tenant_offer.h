// What the source of a move tells the destination of the tenant, and how the destination fits it in.
#pragma once

#include <string>

#include "server/placement/placement_records.h"

namespace memtide {

// The contents of Move::settings.
struct TenantOffer {
  void visit_state(auto& visit) {
    visit(location, secret, zone, settings, has_fixed_address, authorization, default_idle_age);
  }

  // Shows that the sender has `operator_key`. A server with one receives tenants only from such servers.
  std::string compute_authorization(const std::string& operator_key) const;

  ShardLocation location;  // After the commit.
  std::string secret;
  std::string zone;
  TenantTexts settings;
  bool has_fixed_address = false;  // The operator has chosen the `listen` in `settings`.
  std::string authorization;
  std::optional<Duration> default_idle_age;  // That of the source's [trading]. Release 0.4.0 sends none.
};

// Returns the tenant as the destination will run it, with a `listen` that is free now. `file` is its
// configuration file, and `config` is in force. A table of `file` for the shard replaces the offer's
// settings. `ports` are those of ShardDirectory::find_reserved_ports.
Result<TenantConfig> place_tenant(const Move& move, const TenantOffer& offer, const Config& file,
                                  const Config& config, const PlacementRecords& records,
                                  const PortAssignments& ports = {});

// Fails if `ports` has the port of `tenant` for another shard.
Result<> check_reserved_port(const TenantConfig& tenant, const Config& config, const PortAssignments& ports);

// The host on which a tenant from another machine listens, unless it listens on all.
const std::string& get_tenant_host(const NodeConfig& node);

}  // namespace memtide
