#include "tools/sim/faults/fault_injector.h"

#include <fmt/core.h>

namespace memtide::sim {
namespace {

using namespace std::chrono_literals;

// Faults last from much less than the lease term to well beyond it.
constexpr Duration kMaxFaultDuration = 9s;
// Beyond the 9.6 s after which a lender ends a silent borrower's session.
constexpr Duration kMaxDowntime = 13s;
// Two clocks then differ by up to 17%, close to the lender's margin of 20%.
constexpr double kMaxClockDrift = 0.08;
constexpr uint32_t kTenantNameCount = 4;
constexpr Duration kMaxDrainNotice = 6s;

TenantSettings draw_tenant_settings(Random& random, uint32_t index) {
  TenantSettings tenant{.name = fmt::format("tenant-{}", index),
                        .size_pages = random.draw_integer(kMinTenantPages, 48)};
  tenant.floor_pages =
      random.draw_integer(0, random.draw_boolean(0.2) ? tenant.size_pages : tenant.size_pages / 2);
  tenant.max_remote_pages = random.draw_boolean(0.2) ? random.draw_integer(0, 16) : kUnlimitedPages;
  tenant.uses_replicas = random.draw_boolean(0.9);
  return tenant;
}

}  // namespace

ServerOptions draw_server_options(Random& random) {
  ServerOptions options;
  for (size_t server = 0; server < kSeedCount; ++server) {
    options.settings.seeds.push_back(get_server_address(server));
  }
  for (uint32_t index = random.draw_integer(1, 3); index > 0; --index) {
    options.settings.tenants.push_back(draw_tenant_settings(random, index));
  }
  options.zone = random.draw_boolean(0.05) ? "other" : "";
  options.rack = random.draw_boolean(0.5) ? fmt::format("rack-{}", random.draw_integer(0, 2)) : "";
  options.page_bytes = random.draw_boolean(0.03) ? 2 * kMiB : kMiB;
  return options;
}

FaultInjector::FaultInjector(Fleet& fleet, std::function<void(const std::string&)> trace)
    : fleet_(fleet), random_(fleet.get_random()), trace_(std::move(trace)) {}

void FaultInjector::inject_random_fault() {
  const size_t server = random_.draw_integer(0, fleet_.get_server_count() - 1);
  ServerProcess* process = fleet_.get_process(server);
  const uint32_t choice = random_.draw_integer(0, 111);
  if (choice < 14) {
    degrade_network();
  } else if (choice < 30) {
    partition_network(server, choice < 22);
  } else if (choice < 31) {
    lose_seeds();
  } else if (process == nullptr || process->is_paused()) {
    return;
  } else if (choice < 43) {
    pause_server(server);
  } else if (choice < 49) {
    record_fault("crash", server);
    fleet_.crash_server(server);
    restart_server_later(server);
  } else if (choice < 52) {
    record_fault("shutdown", server);
    fleet_.shut_down_server(server);
    restart_server_later(server);
  } else if (choice < 64) {
    record_fault("clock drift", server);
    process->set_clock_rate(random_.draw_boolean(0.5) ? 1 + kMaxClockDrift : 1 - kMaxClockDrift);
  } else if (choice < 84) {
    reload_server(server);
  } else if (choice < 100) {
    run_operator_command(server);
  } else {
    report_lender_event(server);
  }
}

void FaultInjector::record_fault(const std::string& name, size_t server) {
  ++fault_counts_[name];
  trace_(fmt::format("{} (server {})", name, server));
}

void FaultInjector::degrade_network() {
  const auto draw_probability = [&](double max) {
    return random_.draw_boolean(0.6) ? max * random_.draw_fraction() : 0;
  };
  const NetworkConditions conditions{
      .max_delay = random_.draw_duration(1ms, random_.draw_boolean(0.3) ? 400ms : 20ms),
      .loss_probability = draw_probability(0.5),
      .duplication_probability = draw_probability(0.3),
      .stall_probability = draw_probability(0.1),
      .max_stall = kMaxFaultDuration};
  fleet_.get_network().set_conditions(conditions);
  ++fault_counts_["loss, delay and duplication"];
  trace_(fmt::format("network: delay up to {:.3f} s, loss {:.2f}, duplication {:.2f}, stall {:.2f}",
                     to_seconds(conditions.max_delay), conditions.loss_probability,
                     conditions.duplication_probability, conditions.stall_probability));
}

void FaultInjector::partition_network(size_t server, bool is_one_way) {
  record_fault(is_one_way ? "one-way partition" : "two-way partition", server);
  std::vector<bool> is_inside(fleet_.get_server_count());
  for (size_t index = 0; index < is_inside.size(); ++index) {
    is_inside[index] = index == server || random_.draw_boolean(0.3);
  }
  const bool blocks_outbound = random_.draw_boolean(0.5);
  for (size_t from = 0; from < is_inside.size(); ++from) {
    for (size_t to = 0; to < is_inside.size(); ++to) {
      if (is_inside[from] != is_inside[to] && (!is_one_way || is_inside[from] == blocks_outbound)) {
        fleet_.get_network().block_link(from, to);
      }
    }
  }
  fleet_.get_events().schedule_after(random_.draw_duration({}, 2 * kMaxFaultDuration), [this] {
    trace_("partitions end");
    fleet_.get_network().unblock_links();
  });
}

void FaultInjector::pause_server(size_t server) {
  record_fault("pause", server);
  fleet_.get_process(server)->set_paused(true);
  fleet_.get_events().schedule_after(random_.draw_duration({}, kMaxDowntime), [this, server] {
    if (ServerProcess* process = fleet_.get_process(server)) {
      trace_(fmt::format("server {} resumes", server));
      process->set_paused(false);
    }
  });
}

void FaultInjector::restart_server_later(size_t server) {
  const Duration delay = random_.draw_duration({}, random_.draw_boolean(0.5) ? 100ms : kMaxDowntime);
  fleet_.get_events().schedule_after(delay, [this, server] { start_stopped_server(server); });
}

void FaultInjector::start_stopped_server(size_t server) {
  if (fleet_.get_process(server) == nullptr && (server >= kSeedCount || !are_seeds_lost_)) {
    record_fault("restart", server);
    fleet_.start_server(server);
  }
}

void FaultInjector::lose_seeds() {
  record_fault("loss of every seed", 0);
  are_seeds_lost_ = true;
  for (size_t server = 0; server < kSeedCount; ++server) {
    fleet_.crash_server(server);
  }
}

void FaultInjector::reload_server(size_t server) {
  record_fault("reload", server);
  TrackerSettings settings = fleet_.get_server_options(server).settings;
  std::vector<TenantSettings>& tenants = settings.tenants;
  do {
    const TenantSettings tenant = draw_tenant_settings(random_, random_.draw_integer(1, kTenantNameCount));
    const auto existing = std::ranges::find(tenants, tenant.name, &TenantSettings::name);
    if (existing == tenants.end()) {
      tenants.push_back(tenant);
    } else if (random_.draw_boolean(0.3) && tenants.size() > 1) {
      tenants.erase(existing);
    } else if (random_.draw_boolean(0.3)) {
      existing->floor_pages = random_.draw_integer(existing->floor_pages, existing->size_pages);
    } else {
      *existing = tenant;
    }
  } while (random_.draw_boolean(0.5));
  settings.mode = random_.draw_boolean(0.8)   ? TradingMode::kFleet
                  : random_.draw_boolean(0.5) ? TradingMode::kLocal
                                              : TradingMode::kOff;
  fleet_.reload_server(server, std::move(settings));
}

void FaultInjector::limit_drain(size_t server, Duration notice) {
  if (ServerProcess* process = fleet_.get_process(server)) {
    process->run_step([notice](Tracker& tracker, TimePoint now) {
      if (tracker.get_status(now).is_draining) tracker.start_drain(notice, now);
    });
  }
}

void FaultInjector::run_operator_command(size_t server) {
  fleet_.get_process(server)->run_step([&](Tracker& tracker, TimePoint now) {
    const uint32_t command = random_.draw_integer(0, 2);
    if (tracker.get_status(now).is_draining && command != 0) {
      record_fault("drain undone", server);
      tracker.stop_drain(now);
    } else if (command == 0) {
      record_fault("drain", server);
      const Duration notice = random_.draw_boolean(0.2) ? 0s : random_.draw_duration({}, kMaxDrainNotice);
      if (notice.count() % 3 != 1) return tracker.start_drain(notice, now);
      // It can last longer than the run, so it gets its notice when the faults end.
      tracker.start_open_ended_drain(now);
      healing_actions_.emplace_back([this, server, notice] { limit_drain(server, notice); });
    } else if (command == 1) {
      record_fault("recall", server);
      tracker.recall_lent_pages(kUnlimitedPages, now);
    } else {
      const std::string& tenant =
          random_.draw_element(fleet_.get_server_options(server).settings.tenants).name;
      const uint32_t page_count = random_.draw_integer(0, 200);
      if (tracker.reserve_pages(tenant, page_count, random_.draw_duration({}, kMaxFaultDuration), now)) {
        record_fault("reserve", server);
      }
    }
  });
}

// The transport's reports are independent of the simulated links, so they include false ones.
void FaultInjector::report_lender_event(size_t server) {
  ServerProcess& process = *fleet_.get_process(server);
  const std::vector<LeaseSnapshot> leases =
      process.get_tracker().get_status(process.get_local_time()).borrowed;
  if (leases.empty()) {
    return;
  }
  const Incarnation lender = random_.draw_element(leases).peer_incarnation;
  const auto report_event = [this, lender](size_t borrower, LenderEvent event) {
    if (ServerProcess* running = fleet_.get_process(borrower)) {
      running->run_step(
          [=](Tracker& tracker, TimePoint now) { tracker.on_lender_event(lender, event, now); });
    }
  };
  if (random_.draw_boolean(0.5)) {
    record_fault("slow lender", server);
    for (size_t borrower = 0; borrower < fleet_.get_server_count(); ++borrower) {
      if (borrower == server || random_.draw_boolean(0.5)) {
        report_event(borrower, random_.draw_boolean(0.75) ? LenderEvent::kSlow : LenderEvent::kCongested);
      }
    }
    return;
  }
  record_fault("unreachable lender", server);
  report_event(server, LenderEvent::kUnreachable);
  const auto end_fault = [=] { report_event(server, LenderEvent::kReachable); };
  fleet_.get_events().schedule_after(random_.draw_duration({}, kMaxDowntime), end_fault);
  healing_actions_.emplace_back(end_fault);
}

void FaultInjector::heal_faults() {
  trace_("all faults end");
  fleet_.get_network().set_conditions({.max_delay = 1ms});
  fleet_.get_network().unblock_links();
  for (size_t server = 0; server < fleet_.get_server_count(); ++server) {
    if (ServerProcess* process = fleet_.get_process(server)) {
      process->set_paused(false);
    }
    start_stopped_server(server);
  }
  for (const auto& action : healing_actions_) {
    action();
  }
}

}  // namespace memtide::sim
