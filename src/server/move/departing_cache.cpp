#include "server/move/departing_cache.h"

#include "serialization/checked_state.h"
#include "serialization/state_codec.h"
#include "server/move/lender_check.h"
#include "server/move/tenant_state.h"

namespace memtide {
namespace {

using Context = ControlLoop::Context;

// Within the fixed overhead of the memory budget.
constexpr size_t kMaxBufferedChangeBytes = 4 * kMiB;

class DepartingCache final : public DepartingTenant {
 public:
  // On the control thread.
  DepartingCache(ControlLoop& control, MoveEnvironment& environment, const Context& context,
                 ManagedCache& managed, Incarnation destination, const std::string& usage_history)
      : control_(control), environment_(environment), managed_(managed), copier_(*managed.get_cache()) {
    const TenantSnapshot status = get_tenant_status(context.tracker, managed.get_name());
    id_ = status.id;
    description_ = {kStateFormatVersion, TenantManifest::describe_tenant(*managed.get_cache()),
                    context.tracker.get_members().front().node.zone, status.remote_pages, usage_history};
    context.tracker.authorize_lease_transfer(id_, destination, context.now);
  }

  ~DepartingCache() override {
    if (is_committed_) {
      wait_for_new_offer();
      return;
    }
    control_.run_task([&](const Context& context) {
      context.tracker.cancel_lease_transfer(id_, context.now);
      managed_.set_paused(false);
    });
  }

  // A lender passes its pages on only once it has the authorization. One that has died leaves the list.
  Result<> wait_for_authorization() {
    return wait_for_lenders(
        control_, environment_, environment_.get_timeouts().reply / 2,
        [&](const Tracker& tracker) { return description_.lenders = tracker.list_lenders(id_); });
  }

  std::string describe_tenant() override { return encode_state(description_); }

  ClockReading read_clock() override {
    return {Clock::now().time_since_epoch(), managed_.get_cache()->get_precise_unix_time()};
  }

  Round start_round() override {
    const size_t step_count = copier_.start_round();
    return {step_count, copier_.get_image_page_count()};
  }

  std::string encode_changes(size_t step) override { return copier_.encode_changes(step); }

  // The control thread changes the tenant's pages, and a worker frees the chains of a connection that closes.
  // Neither runs meanwhile, and neither writes to the pages afterwards. Nothing here waits for the network.
  Result<Snapshot> take_snapshot() override {
    return control_.run_task([&](const Context& context) {
      Snapshot snapshot;
      managed_.set_paused(true);
      context.maintenance.set_paused(true);  // Waits for the steps in progress.
      context.maintenance.set_paused(false);
      const TenantSnapshot status = get_tenant_status(context.tracker, managed_.get_name());
      const std::unique_ptr<ThreadPause> pause = context.frontend.pause_threads();
      const auto save_snapshot = [&] {
        SlotCopier::LastRound round = copier_.start_last_round(kMaxBufferedChangeBytes);
        snapshot.changes = std::move(round.changes);
        snapshot.remaining_steps = std::move(round.remaining_indexes);
        snapshot.manifest_parts = managed_.save_manifest();
        const TenantEndpoint& endpoint = context.tenants.find_tenant(managed_.get_name())->get_endpoint();
        snapshot.state = encode_state(TenantSnapshotState{
            copier_.get_page_positions(), status.reserved_pages, status.reservation_remaining,
            context.tracker.list_lenders(id_), endpoint.get_ticket_keys()});
        snapshot.page_count = copier_.get_image_page_count();
        snapshot.item_count = managed_.get_cache()->get_usage(context.now).item_count;
      };
      // The tenant may have gained a lender since the start of the move.
      return context.tracker.check_lease_transfer(id_)
          .and_then([&] { return catch_state_error(save_snapshot); })
          .map([&] { return std::move(snapshot); });
    });
  }

  std::string commit_departure() override {
    is_committed_ = true;
    return control_.run_task(
        [&](const Context& context) { return context.tracker.commit_lease_transfer(id_, context.now); });
  }

 private:
  // The tenant's removal recalls its lent pages, and a borrower with a slow link starts to evict at once
  // unless it knows that the destination offers the same memory.
  void wait_for_new_offer() {
    const StatusSnapshot status =
        control_.run_task([](const Context& context) { return context.tracker.get_status(context.now); });
    const auto tenant = std::ranges::find(status.tenants, id_, &TenantSnapshot::id);
    if (status.lent_pages > 0 && tenant != status.tenants.end() &&
        tenant->local_pages < tenant->settings.size_pages)
      environment_.sleep_for(compute_offer_delay(status.member_count));
  }

  ControlLoop& control_;
  MoveEnvironment& environment_;
  ManagedCache& managed_;
  SlotCopier copier_;
  TenantId id_ = kNoTenant;
  TenantDescription description_;
  bool is_committed_ = false;
};

}  // namespace

Result<std::unique_ptr<DepartingTenant>> start_cache_departure(ControlLoop& control,
                                                               MoveEnvironment& environment,
                                                               const std::string& name,
                                                               Incarnation destination,
                                                               const std::string& usage_history) {
  std::unique_ptr<DepartingCache> departing;
  const Result<> started = control.run_task([&](const Context& context) -> Result<> {
    const RunningTenant* tenant = context.tenants.find_tenant(name);
    if (tenant == nullptr || tenant->get_managed_cache().is_paused()) return make_error("it is not running");
    return context.tracker.check_lease_transfer(get_tenant_status(context.tracker, name).id).map([&] {
      departing = std::make_unique<DepartingCache>(control, environment, context, tenant->get_managed_cache(),
                                                   destination, usage_history);
    });
  });
  return started.and_then([&] { return departing->wait_for_authorization(); })
      .map([&]() -> std::unique_ptr<DepartingTenant> { return std::move(departing); });
}

}  // namespace memtide
