#include "tools/sim/end_to_end/client_model.h"

#include <utility>

#include "tools/sim/faults/violation.h"

namespace memtide::sim {
namespace {

// Between a client and its server, in each direction.
constexpr Duration kClientDelay = std::chrono::microseconds(50);

}  // namespace

bench::Counters TenantOutcome::sum_phases() const {
  bench::Counters total;
  for (const bench::Counters& phase : phases) total += phase;
  return total;
}

ClientModel::ClientModel(EventQueue& events, const bench::Workload& workload, const bench::Tenant& tenant,
                         ServerModel& server, Duration timeout)
    : events_(events),
      start_time_(events.get_time()),
      tenant_(tenant),
      cache_(server.get_cache(tenant.name)),
      get_latencies_(workload.phases.size()),
      client_(workload,
              {tenant_, bench::ItemFormat(0, tenant.key_bytes, tenant.seed),
               bench::make_tenant_result(workload, tenant), get_latencies_,
               std::optional<bench::DatabaseModel>(workload.database), timeout},
              timeout, [](size_t) { return false; }) {
  for (bench::CacheAsideSession& session : client_.get_sessions()) {
    Connection& connection = connections_.emplace_back(Connection{session});
    connection.server_side =
        &server.open_connection(tenant.name, [this, &connection](const std::string& bytes) {
          events_.schedule_after(kClientDelay,
                                 [this, &connection, bytes] { receive_replies(connection, bytes); });
        });
  }
}

void ClientModel::start_prefill() {
  client_.start_prefill();
  resume_sending();
}

void ClientModel::start_phases() {
  client_.start_phases(events_.get_time());
  resume_sending();
}

void ClientModel::record_end_of_phases() {
  outcome_ = {.name = tenant_.name,
              .phases = client_.get_state().result.phases,
              .longest_stall = longest_stall_,
              .counters = cache_.get_counters(),
              .usage = cache_.get_usage(events_.get_time())};
  for (const bench::PhaseLatencies& latencies : get_latencies_)
    outcome_.get_latencies.push_back(latencies.cache);
  for (const Connection& connection : connections_) {
    outcome_.blocked_time += connection.server_side->get_blocked_time();
    outcome_.remote_time += connection.server_side->get_remote_time();
  }
}

// It counts as one more phase.
void ClientModel::start_audit() {
  constexpr double kMaxAuditSeconds = 600;
  const double max_age_seconds = to_seconds(events_.get_time() - start_time_) + kMaxAuditSeconds;
  bench::TenantState& state = client_.get_state();
  std::vector<bench::KeyId> keys;
  for (bench::KeyId key = 0; key < state.versions.size(); ++key) {
    const uint32_t ttl_seconds = bench::get_source(tenant_, key).ttl_seconds;
    if (state.versions[key].acknowledged != 0 && (ttl_seconds == 0 || ttl_seconds > max_age_seconds))
      keys.push_back(key);
  }
  for (bench::Source& source : tenant_.sources) source.fills_misses = false;
  unavailable_misses_before_audit_ = count_unavailable_misses();
  const bench::Schedule schedule{events_.get_time(), static_cast<uint32_t>(get_latencies_.size())};
  state.result.phases.emplace_back();
  get_latencies_.emplace_back();
  client_.start_closed_loop(std::move(keys), bench::Operation::kGet, schedule);
  resume_sending();
}

TenantOutcome ClientModel::take_outcome() {
  const bench::TenantState& state = client_.get_state();
  outcome_.wrong_values = state.prefill_counters.get_wrong_values();
  for (const bench::Counters& phase : state.result.phases) outcome_.wrong_values += phase.get_wrong_values();
  const bench::Counters& audit = state.result.phases.back();
  outcome_.audited_items = audit.gets;
  outcome_.lost_items =
      subtract_saturating(audit.misses, count_unavailable_misses() - unavailable_misses_before_audit_);
  return std::move(outcome_);
}

uint64_t ClientModel::count_unavailable_misses() const {
  return cache_.get_counters()[get_miss_counter(Cause::kUnavailable)];
}

Duration ClientModel::get_current_stall() const {
  TimePoint start_time = events_.get_time();
  for (const Connection& connection : connections_)
    start_time = std::min(start_time, connection.wait_start_time);
  return events_.get_time() - start_time;
}

void ClientModel::resume_sending() {
  const TimePoint now = events_.get_time();
  if (const auto due = is_timer_armed_ ? std::nullopt : client_.submit_due_requests(now)) {
    is_timer_armed_ = true;
    events_.schedule_after(*due - now, [this] {
      is_timer_armed_ = false;
      resume_sending();
    });
  }
  for (Connection& connection : connections_) {
    std::string& output = connection.session.get_output();
    if (output.empty()) continue;
    connection.wait_start_time = std::min(connection.wait_start_time, now);
    events_.schedule_after(kClientDelay, [&connection, bytes = std::exchange(output, {})] {
      connection.server_side->add_input(bytes);
    });
  }
}

void ClientModel::receive_replies(Connection& connection, const std::string& bytes) {
  const TimePoint now = events_.get_time();
  longest_stall_ = std::max(longest_stall_, now - connection.wait_start_time);
  const Result<size_t> consumed_bytes = connection.session.consume_replies(connection.input += bytes, now);
  if (!consumed_bytes) throw Violation(fmt::format("tenant {}: {}", tenant_.name, consumed_bytes.error()));
  connection.input.erase(0, *consumed_bytes);
  connection.wait_start_time = connection.session.get_pending_count() > 0 ? now : TimePoint::max();
  schedule_fills(connection);
  resume_sending();
}

void ClientModel::schedule_fills(Connection& connection) {
  const std::optional<TimePoint> fill_time = connection.session.get_next_fill_time();
  if (!fill_time || std::exchange(connection.is_fill_timer_armed, true)) return;
  events_.schedule_after(*fill_time - events_.get_time(), [this, &connection] {
    connection.is_fill_timer_armed = false;
    connection.session.submit_due_fills(events_.get_time());
    resume_sending();
    schedule_fills(connection);
  });
}

}  // namespace memtide::sim
