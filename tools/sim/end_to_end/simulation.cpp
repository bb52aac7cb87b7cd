#include "tools/sim/end_to_end/simulation.h"

#include <map>

#include "tools/bench/systems/deployment.h"
#include "tools/sim/faults/violation.h"

namespace memtide::sim {
namespace {

using namespace std::chrono_literals;

// So that no test of a time against its default value passes by accident.
constexpr Duration kUptime = 1000s;
// For the servers to join, and for the market to settle before and after the phases.
constexpr Duration kSettleTime = 3s;
constexpr Duration kMaxStall = 60s;

bench::Link get_link(const bench::Workload& workload) {
  bench::Link link = workload.link.value_or(kDefaultLink);
  link.round_trip += workload.injected_latency;
  return link;
}

class Simulation {
 public:
  Simulation(const bench::Workload& workload, const SimulationOptions& options)
      : workload_(workload),
        options_(options),
        pauses_(bench::make_pause_schedules(workload, TimePoint(kUptime))),
        network_(events_, get_link(workload), pauses_) {
    events_.run_for(kUptime);
    start_servers();
    for (const bench::Tenant& tenant : workload.tenants)
      clients_.emplace_back(events_, workload, tenant, servers_[tenant.server_index], options.timeout);
  }

  SimulationResult run_workload() {
    events_.run_for(kSettleTime);
    run_clients(&ClientModel::start_prefill, [] {});
    events_.run_for(kSettleTime);

    const TimePoint start_time = events_.get_time();
    const TimePoint fault_end_time = schedule_faults();
    run_clients(&ClientModel::start_phases,
                [&] { options_.observe_servers(events_.get_time() - start_time, servers_); });
    events_.run_for(std::max(start_time + to_duration(workload_.get_duration_seconds()) - events_.get_time(),
                             Duration::zero()));
    SimulationResult result{.duration = events_.get_time() - start_time};
    for (ClientModel& client : clients_) client.record_end_of_phases();
    for (const ServerModel& server : servers_) result.servers.push_back(server.get_status());

    events_.run_for(std::max(fault_end_time - events_.get_time(), Duration::zero()) + kSettleTime);
    run_clients(&ClientModel::start_audit, [] {});
    for (ClientModel& client : clients_) result.tenants.push_back(client.take_outcome());
    return result;
  }

 private:
  void start_servers() {
    Random random(options_.seed);
    const auto find_server = [this](const std::string& address) -> ServerModel& {
      return *servers_by_address_.at(address);
    };
    const std::vector<Config> configs = bench::make_server_configs(workload_, options_.mode);
    for (Config config : configs) {
      const HostPort address = config.node.peer_advertise = {config.node.name, 7400};
      config.node.admin_advertise = {config.node.name, kDefaultAdminPort};
      config.node.seeds = {{configs.front().node.name, address.port}};
      Machine& machine =
          machines_.emplace_back(events_, network_, machines_.size(), pauses_[machines_.size()]);
      servers_by_address_[to_string(address)] =
          &servers_.emplace_back(ServerModel::Environment{machine, options_.cpu, find_server},
                                 std::move(config), random.draw_bits());
    }
  }

  // Returns the end of the last one.
  TimePoint schedule_faults() {
    TimePoint end_time = events_.get_time();
    for (const Fault& fault : options_.faults) {
      events_.schedule_after(fault.start, [this, fault] { inject_fault(fault); });
      end_time = std::max(end_time, events_.get_time() + fault.start + fault.duration);
    }
    return end_time;
  }

  void inject_fault(const Fault& fault) {
    ServerModel& server = servers_.at(fault.server);
    switch (fault.kind) {
      case Fault::Kind::kStop:
        return server.get_machine().stop_process(fault.duration);
      case Fault::Kind::kDrain:
        return server.post_tracker_task(
            [fault](Tracker& tracker, TimePoint now) { tracker.start_drain(fault.duration, now); });
    }
  }

  void run_clients(void (ClientModel::*start_stage)(), const std::function<void()>& after_interval) {
    for (ClientModel& client : clients_) (client.*start_stage)();
    while (!std::ranges::all_of(clients_, &ClientModel::is_finished)) {
      events_.run_for(to_duration(bench::kIntervalSeconds));
      after_interval();
      for (size_t index = 0; index < clients_.size(); ++index) {
        require_condition(clients_[index].get_current_stall() < kMaxStall,
                          "tenant {}: a connection has had no reply for {} s", workload_.tenants[index].name,
                          to_seconds(kMaxStall));
      }
    }
  }

  const bench::Workload& workload_;
  const SimulationOptions& options_;
  EventQueue events_;
  const bench::PauseSchedules pauses_;
  NetworkModel network_;
  std::deque<Machine> machines_;
  std::deque<ServerModel> servers_;
  std::map<std::string, ServerModel*> servers_by_address_;
  std::deque<ClientModel> clients_;
};

}  // namespace

const TenantOutcome& SimulationResult::get_tenant(std::string_view name) const {
  return *std::ranges::find(tenants, name, &TenantOutcome::name);
}

SimulationResult run_simulation(const bench::Workload& workload, const SimulationOptions& options) {
  return Simulation(workload, options).run_workload();
}

}  // namespace memtide::sim
