#include "tools/sim/faults/random_policy.h"

#include "tools/sim/faults/random.h"

namespace memtide::sim {
namespace {

using namespace std::chrono_literals;

class RandomPolicy : public InactivePolicy {
 public:
  explicit RandomPolicy(uint64_t seed) : random_(seed) {}

  TimePoint plan_trades(Market& market) override {
    // Outcomes also cause calls. Acting on all of them would trade without pause.
    if (market.get_time() >= next_plan_ || random_.draw_boolean(0.2)) {
      for (uint32_t count = random_.draw_integer(1, 3); count > 0; --count) {
        take_action(market);
        take_replica_action(market);
      }
      next_plan_ = market.get_time() + random_.draw_duration({}, 500ms);
    }
    return next_plan_;
  }

  RequestAnswer answer_request(const PageRequest&, const MarketView& view) override {
    RequestAnswer answer;
    const std::vector<LentLease> leases = view.get_lent_leases();
    while (!leases.empty() && random_.draw_boolean(0.4)) {
      answer.preemptions.push_back({random_.draw_element(leases).id, draw_page_count(), draw_notice()});
      answer.preemptions.back().is_conditional = answer.preemptions.back().page_count % 3 == 0;
    }
    while (random_.draw_boolean(0.6)) {
      answer.donations.push_back({draw_tenant(view), draw_page_count()});
    }
    return answer;
  }

 private:
  void take_action(Market& market) {
    const TenantId tenant = draw_tenant(market);
    const uint32_t page_count = draw_page_count();
    const uint32_t action = random_.draw_integer(0, 6);
    if (action == 0) {
      market.transfer_pages(draw_tenant(market), tenant, page_count, {});
    } else if (const auto lent = market.get_lent_leases(); action == 1 && !lent.empty()) {
      const LeaseId lease = random_.draw_element(lent).id;
      market.recall_pages(lease, page_count, tenant, draw_notice(), {});
    } else if (const auto borrowed = market.get_borrowed_leases(); action == 2 && !borrowed.empty()) {
      const BorrowedLease& lease = random_.draw_element(borrowed);
      market.return_pages(lease.tenant, lease.lender, page_count, {});
    } else if (const auto offers = market.get_offers(); !offers.empty()) {
      market.request_pages(tenant, random_.draw_element(offers).lender, page_count, {}, {});
    }
  }

  // The replica floor is often below the pages that a tenant uses, which only a policy can know.
  void take_replica_action(Market& market) {
    const TenantId tenant = draw_tenant(market);
    const uint32_t action = random_.draw_integer(0, 9);
    const std::vector<BorrowedLease> leases = market.get_borrowed_leases();
    if (action < 3) {
      market.set_replica_floor(tenant, random_.draw_boolean(0.8) ? 0 : 4 * draw_page_count());
    } else if (action < 6 && !leases.empty()) {
      const BorrowedLease& lease = random_.draw_element(leases);
      const Incarnation first_lender = random_.draw_boolean(0.7) ? lease.lender : 0;
      for (auto& [lender, pages] : market.list_replica_pages(lease.tenant, first_lender, draw_page_count())) {
        pages.push_back({random_.draw_integer(0, 64), pages.back().generation});
        market.promote_replica_pages(lease.tenant, lender, pages, first_lender, {}, {});
      }
    } else if (const auto replicas = market.get_replica_leases(); action == 6 && !replicas.empty()) {
      market.end_replica_lease(tenant, random_.draw_element(replicas).lender);
    } else if (const auto offers = market.get_offers(); !offers.empty()) {
      market.request_replica_pages(leases.empty() ? tenant : random_.draw_element(leases).tenant,
                                   random_.draw_element(offers).lender, draw_page_count());
    }
  }

  TenantId draw_tenant(const MarketView& view) {
    const std::vector<TenantState> tenants = view.get_tenants();
    return random_.draw_boolean(0.05) ? random_.draw_integer(0, 9) : random_.draw_element(tenants).id;
  }

  uint32_t draw_page_count() {
    return random_.draw_boolean(0.1) ? kUnlimitedPages : random_.draw_integer(0, 8);
  }

  Duration draw_notice() { return random_.draw_boolean(0.5) ? 0s : random_.draw_duration({}, 2s); }

  Random random_;
  TimePoint next_plan_;
};

}  // namespace

std::unique_ptr<MarketPolicy> make_random_policy(uint64_t seed) {
  return std::make_unique<RandomPolicy>(seed);
}

}  // namespace memtide::sim
