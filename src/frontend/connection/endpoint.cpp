#include "frontend/connection/endpoint.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <future>
#include <utility>

namespace memtide {
namespace {

namespace asio = boost::asio;

template <typename Function>
auto run_and_wait(asio::io_context& context, Function function) {
  return asio::post(context, asio::use_future(std::move(function))).get();
}

void run_and_wait(Worker& worker, std::function<void()> function) {
  std::packaged_task<void()> task(std::move(function));
  std::future<void> completion = task.get_future();
  worker.post_task([task = std::move(task)]() mutable { task(); });
  completion.get();
}

}  // namespace

void EndpointResources::schedule_tick() {
  tick_timer.expires_after(PauseDetector::kTickInterval);
  tick_timer.async_wait([this](const boost::system::error_code& error) {
    if (!error && pauses.record_tick(Clock::now())) schedule_tick();
  });
}

Endpoint::Endpoint(EndpointResources& resources, const TenantConfig& config, std::shared_ptr<Cache> cache)
    : resources_(resources),
      tenant_(std::move(cache), static_cast<uint32_t>(resources.workers.size()), resources.page_bytes),
      closes_(resources.pauses,
              [this] { asio::post(resources_.acceptor_context, [this] { start_round(); }); }),
      listener_(resources, tenant_, closes_, config,
                {.select_worker = [this] { return resources_.balancer.select_worker(Clock::now()); },
                 .add_stream = std::bind_front(&Endpoint::add_stream, this)}) {
  tenant_.buffers.set_max_bytes(config.max_buffered_bytes);
  tenant_.post_task = [this](std::function<void()> task) {
    asio::post(resources_.task_thread, std::move(task));
  };
  for (const auto& worker : resources.workers) {
    groups_.push_back(
        std::make_shared<ConnectionGroup>(*worker, tenant_, closes_, mover_, listener_.get_policy()));
  }
}

Endpoint::~Endpoint() {
  const ConnectionMover::Pause pause = mover_.pause_moves();
  // Tasks run in order, so the last round has reached each worker before its connections are closed. But a
  // task that the acceptor posts to itself is queued only when its handler returns, hence the two calls.
  run_and_wait(resources_.acceptor_context, [this] { closes_.stop_rounds(); });
  run_and_wait(resources_.acceptor_context, [this] { listener_.stop(); });
  for (size_t index = 0; index < groups_.size(); ++index) {
    Worker& worker = *resources_.workers[index];
    std::promise<void> closed;
    run_and_wait(worker, [&] { groups_[index]->close_connections([&closed] { closed.set_value(); }); });
    closed.get_future().wait();
    run_and_wait(worker, [&] { groups_[index].reset(); });
  }
  asio::post(resources_.task_thread, asio::use_future([] {})).get();
}

void Endpoint::update_config(const TenantConfig& config) {
  const ConnectionMover::Pause pause = mover_.pause_moves();
  run_and_wait(resources_.acceptor_context, [&] {
    tenant_.buffers.set_max_bytes(config.max_buffered_bytes);
    listener_.update_config(config);
    for (size_t index = 0; index < groups_.size(); ++index) {
      run_and_wait(*resources_.workers[index],
                   [&] { groups_[index]->update_policy(listener_.get_policy()); });
    }
  });
}

void Endpoint::release_addresses(const ListeningSockets& next) {
  const ConnectionMover::Pause pause = mover_.pause_moves();
  run_and_wait(resources_.acceptor_context, [&] { listener_.release_sockets(next); });
  for (size_t index = 0; index < groups_.size(); ++index)
    run_and_wait(*resources_.workers[index], [&] { groups_[index]->close_unserved_connections(next); });
}

void Endpoint::set_sockets(const ListeningSockets& sockets) {
  run_and_wait(resources_.acceptor_context, [&] { listener_.set_sockets(sockets); });
}

void Endpoint::set_held(bool is_held) {
  hold_pause_ = is_held ? mover_.pause_moves() : nullptr;
  if (is_held) {
    hold_start_time_ = hold_start_time_.value_or(Clock::now());
  } else if (const std::optional<TimePoint> start_time = std::exchange(hold_start_time_, std::nullopt)) {
    closes_.record_hold(*start_time, Clock::now());
  }
  tenant_.allows_saved_writes &= is_held;
  listener_.set_held(is_held);
  for (const auto& group : groups_) group->set_held(is_held);
}

HoldStatus Endpoint::poll_hold() {
  HoldStatus status;
  for (const auto& group : groups_) status += group->poll_hold();
  // A round that has registered a retry may not have reached its abandoned write yet.
  if (status.busy_count == 0 && !tenant_.pending_writes.empty() && closes_.has_active_round())
    status.busy_count = 1;
  return status;
}

void Endpoint::close_idle_tls_connections() {
  for (const auto& group : groups_) group->close_idle_tls_connections();
}

void Endpoint::freeze_connections() {
  for (const auto& group : groups_) group->freeze_connections();
}

SavedEndpoint Endpoint::save_connections() const {
  SavedEndpoint saved{.accepted_count = tenant_.accepted_connections.get_value(),
                      .recent_deletes = tenant_.recent_deletes.save_entries(),
                      .flush_time = tenant_.recent_deletes.get_flush_time(),
                      .start_time = tenant_.start_time,
                      .ticket_keys = get_ticket_keys()};
  saved.connections.reserve(tenant_.count_open_connections());
  for (const auto& group : groups_) group->save_connections(saved.connections);
  return saved;
}

// The hold continues that of the previous endpoint, which has saved the connections no earlier than their
// arrival times. At its end, a round orders the writes in their input.
void Endpoint::restore_connections(const SavedEndpoint& saved) {
  if (!saved.connections.empty())
    hold_start_time_ =
        std::ranges::max_element(saved.connections, {}, &SavedConnection::arrival_time)->arrival_time;
  set_held(true);
  allow_saved_writes();  // Nothing may execute yet.
  set_ticket_keys(saved.ticket_keys);
  tenant_.start_time = saved.start_time.value_or(tenant_.start_time);
  tenant_.accepted_connections.add(saved.accepted_count);
  tenant_.recent_deletes.restore_entries(saved.recent_deletes);
  tenant_.recent_deletes.record_flush(saved.flush_time);
  for (size_t index = 0; index < saved.connections.size(); ++index) {
    const auto worker_index = static_cast<uint32_t>(index % groups_.size());
    if (auto stream = listener_.adopt_connection(saved.connections[index], worker_index))
      groups_[worker_index]->restore_connection(std::move(stream), saved.connections[index]);
  }
}

std::string Endpoint::get_ticket_keys() const {
  const auto& context = listener_.get_policy()->get_tls_context();
  return context ? context->get_ticket_keys() : "";
}

void Endpoint::set_ticket_keys(const std::string& keys) {
  if (const auto& context = listener_.get_policy()->get_tls_context()) context->set_ticket_keys(keys);
}

void Endpoint::add_forwarded_connection(int descriptor, ForwardedClient client, std::string greeting) {
  asio::post(resources_.acceptor_context, [this, descriptor, client = std::move(client),
                                           greeting = std::move(greeting)] {
    const auto add_plain_stream = [&](uint32_t worker_index, std::unique_ptr<Stream> stream) {
      const TimePoint now = Clock::now();
      SavedConnection saved{.session = client.session,
                            .input = client.input,
                            .arrival_time = now,
                            .activity_time = now,
                            .hops = client.hops};
      resources_.workers[worker_index]->post_task(
          [group = groups_[worker_index].get(), stream = std::move(stream),
           saved = std::move(saved)]() mutable { group->restore_connection(std::move(stream), saved); });
    };
    listener_.accept_forwarded_connection(descriptor, client, greeting, add_plain_stream);
  });
}

void Endpoint::wait_for_forwarded_connections() {
  run_and_wait(resources_.acceptor_context, [] {});
  for (const auto& worker : resources_.workers) run_and_wait(*worker, [] {});
}

bool Endpoint::admits_forwarded_client(int descriptor, const ForwardedClient& client) const {
  return listener_.get_policy()->allows_client(client.address, find_client_origin(descriptor, client.hops));
}

void Endpoint::close_forwarded_connections(const OriginPredicate& is_excluded) {
  const ConnectionMover::Pause pause = mover_.pause_moves();
  run_and_wait(resources_.acceptor_context, [&] { listener_.exclude_origins(is_excluded); });
  for (size_t index = 0; index < groups_.size(); ++index)
    run_and_wait(*resources_.workers[index],
                 [&] { groups_[index]->close_forwarded_connections(is_excluded); });
}

// It passes through the acceptor thread, as the admitted connections have.
void Endpoint::find_pending_inputs(const std::vector<ForwardedInput>& inputs,
                                   std::function<void(std::vector<uint64_t>)> on_found) {
  struct Search {
    ForwardedInputs inputs;
    std::mutex mutex;
    std::vector<uint64_t> pending_hops;
  };
  const std::shared_ptr<Search> search(new Search, [on_found = std::move(on_found)](Search* finished) {
    on_found(std::move(finished->pending_hops));
    delete finished;
  });
  for (const ForwardedInput& input : inputs) search->inputs[input.hop] = input;
  asio::post(resources_.acceptor_context, [this, search] {
    search->pending_hops = listener_.find_pending_inputs(search->inputs);
    const ConnectionMover::Pause pause = mover_.pause_moves();
    for (size_t index = 0; index < groups_.size(); ++index) {
      if (tenant_.worker_counters[index].connections.size() == 0) continue;
      resources_.workers[index]->post_task([group = groups_[index].get(), search, pause] {
        const std::vector<uint64_t> hops = group->find_pending_inputs(search->inputs);
        const std::scoped_lock lock(search->mutex);
        search->pending_hops.insert(search->pending_hops.end(), hops.begin(), hops.end());
      });
    }
  });
}

void Endpoint::set_warming_port(std::shared_ptr<WarmingPort> port) {
  for (size_t index = 0; index < groups_.size(); ++index)
    run_and_wait(*resources_.workers[index], [&] { tenant_.warming_ports[index] = port; });
}

// The LoadBalancer uses the last worker least.
WorkerExecutor Endpoint::get_executor() const {
  Worker& worker = *resources_.workers.back();
  return {worker.get_index(), [&worker](std::function<void()> task) { worker.post_task(std::move(task)); }};
}

void Endpoint::start_round() {
  listener_.collect_unix_input();
  listener_.drain_backlog([this, round = closes_.start_round(tenant_.pending_writes.take_sequence(),
                                                             Clock::now())] { dispatch_round(round); });
}

void Endpoint::dispatch_round(const std::shared_ptr<const CloseMonitor::Round>& round) {
  // A connection that has joined the round stays on its worker by itself.
  const ConnectionMover::Pause pause = mover_.pause_moves();
  std::vector<std::vector<int>> closed_descriptors(groups_.size());
  for (const CloseMonitor::Socket& socket : closes_.list_closed_sockets())
    closed_descriptors[socket.worker_index].push_back(socket.descriptor);
  for (size_t index = 0; index < groups_.size(); ++index) {
    const bool has_participant = round->follows_pause ? tenant_.worker_counters[index].connections.size() > 0
                                                      : !closed_descriptors[index].empty();
    if (!has_participant) continue;
    resources_.workers[index]->post_task(
        [group = groups_[index].get(), round, pause, descriptors = std::move(closed_descriptors[index])] {
          group->join_round(round, descriptors);
        });
  }
}

void Endpoint::add_stream(uint32_t worker_index, std::unique_ptr<Stream> stream) {
  resources_.workers[worker_index]->post_task(
      [group = groups_[worker_index].get(), stream = std::move(stream)]() mutable {
        group->add_connection(std::move(stream));
      });
}

}  // namespace memtide
