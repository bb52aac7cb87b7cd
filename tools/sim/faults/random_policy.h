// A market policy that acts at random, with counts and identities that are often invalid. The promises
// must hold under it, because the mechanism alone is responsible for them. Not thread-safe.
#pragma once

#include <memory>

#include "cluster/core/policy.h"

namespace memtide::sim {

std::unique_ptr<MarketPolicy> make_random_policy(uint64_t seed);

// A policy that never trades. Other simulated policies override parts of it.
class InactivePolicy : public MarketPolicy {
 public:
  void on_tenant_report(TenantId, const TenantReport&, TimePoint) override {}
  void on_request_outcome(const RequestOutcome&, TimePoint) override {}
  void on_leases_changed(Incarnation, std::span<const LentLease>) override {}
  TimePoint plan_trades(Market&) override { return TimePoint::max(); }
  RequestAnswer answer_request(const PageRequest&, const MarketView&) override { return {}; }
  RequestAnswer find_idle_pages(uint32_t, const MarketView&) override { return {}; }
  std::string get_bid(TenantId, Incarnation, const MarketView&) override { return {}; }
  Supply get_supply(const MarketView&) override { return {.idle_pages = 1, .lendable_pages = 1}; }
  TenantPrices get_prices(TenantId) const override { return {}; }
  std::string save_state() const override { return {}; }
  Result<> restore_state(std::string_view) override { return {}; }
};

}  // namespace memtide::sim
