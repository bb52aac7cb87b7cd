#include "server/move/arriving_cache.h"

#include "base/log.h"
#include "base/units.h"
#include "serialization/checked_state.h"
#include "serialization/state_codec.h"
#include "server/move/lender_check.h"
#include "server/move/tenant_state.h"

namespace memtide {
namespace {

using Context = ControlLoop::Context;

constexpr Duration kPagePollInterval = std::chrono::milliseconds(10);

Result<> check_description(const TenantDescription& description, const StatusSnapshot& server) {
  if (description.format_version > kStateFormatVersion)
    return make_error("it runs an earlier release, which cannot read the tenant's state: upgrade it first");
  // It may have been evacuated for a reboot since the operator or another evacuation chose it.
  if (server.is_draining) return make_error("it is drained: run `memtide drain --undo` there first");
  if (description.header.page_bytes != server.node.page_bytes)
    return make_error("its page_size is {}, and the tenant's {}", format_size(server.node.page_bytes),
                      format_size(description.header.page_bytes));
  if (description.remote_page_count > 0 &&
      (description.zone != server.node.zone || server.mode != TradingMode::kFleet))
    return make_error(
        "it cannot keep the tenant's {} of borrowed memory, since {}. Choose another server, or first set "
        "the "
        "tenant's max_remote to 0",
        format_size(uint64_t{description.remote_page_count} * server.node.page_bytes),
        description.zone != server.node.zone ? "it is in another zone" : "its trading mode is not \"fleet\"");
  return TenantManifest::check_geometry(description.header);
}

class ArrivingCache final : public ArrivingTenant {
 public:
  ArrivingCache(ControlLoop& control, MoveEnvironment& environment, UsageRecorder& usage, std::string name,
                std::string usage_history)
      : control_(control),
        environment_(environment),
        usage_(usage),
        name_(std::move(name)),
        usage_history_(std::move(usage_history)) {}

  ~ArrivingCache() override {
    control_.run_task([&](const Context& context) { context.control_plane.end_arrival(name_); });
  }

  // The pool grows at once, unless it is still shrinking after a removal.
  Result<> wait_for_pages(uint32_t page_count) override {
    const TimePoint deadline = Clock::now() + (environment_.get_timeouts().reply / 2);
    do {
      control_.run_task([&](const Context& context) {
        managed_ = &context.tenants.find_tenant(name_)->get_managed_cache();
        pages_ = managed_->get_arrival_pages();
      });
      if (pages_.size() >= page_count) return {};
    } while (Clock::now() < deadline && environment_.sleep_for(kPagePollInterval));
    return make_error("only {} of the tenant's {} pages are free yet: try again", pages_.size(), page_count);
  }

  Result<> apply_changes(std::string_view changes) override {
    return SlotCopier::apply_changes(changes, control_.get_arena(), pages_);
  }

  Result<> restore_snapshot(std::span<const std::string> manifest_parts, std::string_view bytes,
                            ClockReading clock_lead) override {
    TenantSnapshotState state;
    if (Result<> decoded = decode_state(bytes, state); !decoded) return decoded;
    TenantManifest::Relocation relocation{.steady_clock_shift = -clock_lead.steady_time,
                                          .unix_clock_offset = clock_lead.unix_time};
    for (const auto& [page, position] : state.page_positions) {
      if (position < pages_.size()) relocation.page_map[page] = pages_[position];
    }
    reserved_pages_ = state.reserved_pages;
    reservation_end_ = Clock::now() + state.reservation_remaining;
    const std::vector<std::string_view> parts(manifest_parts.begin(), manifest_parts.end());
    return TenantManifest::open_manifest(parts)
        .and_then([&](const TenantManifest& manifest) {
          return control_.run_task([&](const Context& context) {
            context.tenants.find_tenant(name_)->inherit_ticket_keys(state.ticket_keys);
            return managed_->restore_arrival(manifest, relocation);
          });
        })
        .and_then([&](std::future<void> completion) {
          completion_ = std::move(completion);
          // The refusal has to arrive before the source gives up, since it names the cause.
          return wait_for_lenders(control_, environment_, environment_.get_timeouts().pause * 3 / 4,
                                  [&](const Tracker&) { return state.lenders; });
        });
  }

  // The reservation is in force at the tenant's first report, so the market returns none of its pages.
  void finish_arrival(std::string_view lease_ticket) override {
    control_.run_task([&](const Context& context) {
      const TenantId id = get_tenant_status(context.tracker, name_).id;
      const Result<> claimed =
          context.tracker.claim_leases(id, lease_ticket, environment_.get_timeouts().pause, context.now);
      if (!claimed) {
        log_event(LogLevel::kWarning, "leases_not_claimed", "tenant={:?} error={:?}", name_, claimed.error());
        managed_->finish_arrival({});
      }
      const Result<> reserved =
          context.tracker.reserve_pages(name_, reserved_pages_, reservation_end_ - context.now, context.now);
      if (!reserved)
        log_event(LogLevel::kWarning, "reservation_lost", "tenant={:?} error={:?}", name_, reserved.error());
    });
    if (const Result<> adopted = usage_.adopt_tenant(name_, usage_history_);
        !adopted && !usage_history_.empty())
      log_event(LogLevel::kWarning, "usage_history_lost", "tenant={:?} error={:?}", name_, adopted.error());
    completion_.wait();
  }

 private:
  ControlLoop& control_;
  MoveEnvironment& environment_;
  UsageRecorder& usage_;
  const std::string name_;
  const std::string usage_history_;
  ManagedCache* managed_ = nullptr;  // From the first wait_for_pages on.
  std::vector<PageIndex> pages_;     // By their position in the image.
  uint32_t reserved_pages_ = 0;
  TimePoint reservation_end_;
  std::future<void> completion_;
};

}  // namespace

Result<std::unique_ptr<ArrivingTenant>> expect_cache_arrival(ControlLoop& control,
                                                             MoveEnvironment& environment,
                                                             UsageRecorder& usage, const std::string& name,
                                                             std::string_view description) {
  TenantDescription decoded;
  return decode_state(description, decoded)
      .and_then([&] {
        return control.run_task([&](const Context& context) {
          return check_description(decoded, context.tracker.get_status(context.now));
        });
      })
      .and_then([&] {
        return wait_for_lenders(control, environment, environment.get_timeouts().reply / 2,
                                [&](const Tracker&) { return decoded.lenders; });
      })
      .and_then([&] {
        return control.run_task([&](const Context& context) -> Result<> {
          if (context.control_plane.expect_arrival(name, decoded.header)) return {};
          return make_error("an earlier move of a tenant with this name has not ended");
        });
      })
      .map([&]() -> std::unique_ptr<ArrivingTenant> {
        return std::make_unique<ArrivingCache>(control, environment, usage, name, decoded.usage_history);
      });
}

}  // namespace memtide
