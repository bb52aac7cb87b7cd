#include "server/upgrade/handover_check.h"

#include <list>

#include "base/log.h"
#include "base/random.h"
#include "base/system/file.h"
#include "market/auction/market_policy.h"
#include "migration/handover/validator_process.h"
#include "server/control_loop.h"
#include "server/run_server.h"
#include "server/upgrade/handover_config.h"

namespace memtide {
namespace {

// Carries out no effect but the start of a tenant.
class InertHost final : public ControlPlane::Host, private PageTransfer {
 public:
  InertHost(const Config& config, const PageArena& arena) : config_(config), arena_(arena), fence_(arena) {}

  TimePoint get_time() const override { return Clock::now(); }
  void post_task(std::function<void()> /*task*/) override {}
  void send_message(const std::string& /*address*/, std::string /*bytes*/) override {}
  void send_datagram(const std::string& /*address*/, std::string /*bytes*/) override {}
  void populate_pages(PageIndex /*first_page*/, uint32_t /*page_count*/) override {}
  void discard_pages(PageIndex /*first_page*/, uint32_t /*page_count*/) override {}
  PageFence& get_fence() override { return fence_; }
  PageTransfer& get_page_transfer() override { return *this; }
  void stop_tenant(TenantId /*tenant*/, std::function<void()> /*on_stopped*/) override {}

  ManagedCache& start_tenant(const effect::StartTenant& start, CacheCallbacks callbacks) override {
    callbacks.request_maintenance = [] {};
    return caches_.emplace_back(start,
                                CacheOptions{.worker_count = config_.node.worker_threads,
                                             .maintenance_thread_count = get_background_thread_count(config_),
                                             .secret = generate_secret(),
                                             .callbacks = std::move(callbacks)},
                                arena_, get_page_transfer(), Clock::now());
  }

 private:
  TransferBuffer try_reserve_buffer(uint32_t /*byte_count*/) override { return nullptr; }
  bool has_capacity(const Lender& /*lender*/, TimePoint /*now*/) override { return false; }
  void wait_for_capacity(std::function<void()> /*on_change*/) override {}
  void start_write(PageExtent /*extent*/, TransferBuffer /*buffer*/, Callback /*on_complete*/) override {}
  void start_read(std::vector<PageExtent> /*extents*/, TransferBuffer /*buffer*/,
                  Callback /*on_complete*/) override {}

  const Config& config_;
  const PageArena& arena_;
  PageFence fence_;
  std::list<ManagedCache> caches_;
};

// Destructors would only delay the upgrade.
[[noreturn]] void exit_with_result(const Result<>& result) {
  if (result) {
    ValidatorProcess::report_acceptance();
  } else {
    fmt::print(stderr, "{}\n", result.error());
  }
  _exit(result ? 0 : 1);
}

[[noreturn]] void check_state(const Handover& handover, const Config& config) {
  const Envelope& envelope = handover.envelope;
  set_unix_clock_offset(envelope.unix_clock_offset);
  const PageArena arena(config.node.page_bytes, envelope.max_page_count,
                        {.descriptor = ValidatorProcess::kArenaDescriptor, .is_private = true});
  Tracker tracker(make_tracker_options(config, envelope.incarnation, envelope.max_page_count),
                  make_market_policy(generate_secret()), Clock::now());
  InertHost host(config, arena);
  ControlPlane control_plane(tracker, host, Clock::now());
  exit_with_result(host.get_fence()
                       .restore_state(envelope.transport.fence)
                       .and_then([&] { return control_plane.restore_state(handover.parts); })
                       .and_then([&] { return tracker.check_settings(make_tracker_settings(config)); }));
}

}  // namespace

void run_handover_check(const std::filesystem::path& config_path) {
  conserve_address_space();
  set_log_level("error");
  // If both processes do not fit the memory limit, the kernel must end this one, and not the larger.
  std::ignore = write_file("/proc/self/oom_score_adj", "1000");
  if (!ValidatorProcess::wait_for_state())
    exit_with_result(make_error("only `memtide upgrade` uses this command"));
  try {
    const Result<Handover> handover = read_handover(UniqueDescriptor(ValidatorProcess::kHandoverDescriptor));
    if (!handover) exit_with_result(tl::unexpected(handover.error()));
    const Result<RestoredConfig> restored = restore_config(handover->envelope, config_path);
    if (!restored) exit_with_result(tl::unexpected(restored.error()));
    check_state(*handover, restored->config);
  } catch (const std::exception& error) {
    exit_with_result(make_error("{}", error.what()));
  }
}

}  // namespace memtide
