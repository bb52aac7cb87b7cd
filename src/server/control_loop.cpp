#include "server/control_loop.h"

#include <algorithm>
#include <boost/asio/use_future.hpp>

#include "base/log.h"
#include "base/random.h"
#include "base/system/descriptor_limit.h"
#include "config/resource_limits.h"
#include "market/auction/market_policy.h"

namespace memtide {
namespace {

// A peer that does not get the last messages reclaims its pages after the lease term instead.
constexpr Duration kShutdownTimeout = std::chrono::seconds(1);
constexpr Duration kShutdownPollInterval = std::chrono::milliseconds(20);

PageArena open_arena(const Config& config, const Envelope* envelope) {
  const uint32_t page_bytes = config.node.page_bytes;
  if (envelope != nullptr)
    return {page_bytes, envelope->max_page_count, {.descriptor = envelope->arena_descriptor}};
  const uint32_t page_count = config.to_pages(get_max_pool_bytes(config, read_memory_limits()));
  return {page_bytes, page_count, ArenaFile::create_shared(uint64_t{page_count} * page_bytes)};
}

}  // namespace

TrackerOptions make_tracker_options(const Config& config, Incarnation incarnation, uint32_t max_page_count) {
  return {.node = make_node_identity(config.node, incarnation),
          .max_page_count = max_page_count,
          .random_seed = generate_secret(),
          .lease_term = config.trading.lease_term,
          .worker_count = config.node.worker_threads,
          // The rest is for clients, this server's own use, and the peers that only ask.
          .max_borrower_connections = raise_descriptor_limit() / 3};
}

ControlLoop::ControlLoop(std::shared_ptr<const Config> config, const Envelope* envelope)
    : config_(std::move(config)),
      incarnation_(envelope != nullptr ? envelope->incarnation : generate_secret()),
      start_time_(Clock::now()),
      arena_(open_arena(*config_, envelope)),
      tracker_(make_tracker_options(*config_, incarnation_, arena_.get_max_page_count()),
               make_market_policy(generate_secret()), start_time_),
      control_plane_(tracker_, *this, start_time_),
      maintenance_(get_background_thread_count(*config_)),
      timer_(loop_.get_context()),
      populator_(arena_) {}

Result<std::unique_ptr<ControlLoop>> ControlLoop::start(const std::shared_ptr<const Config>& config,
                                                        const SavedState& state,
                                                        std::unique_ptr<WarmingService> warming) {
  Result<TenantSockets> sockets = open_tenant_sockets(*config, {}, ReloadMode::kApply);
  if (!sockets) return tl::unexpected(sockets.error());
  // After the sockets, so that a second start by mistake leaves the running server's file alone.
  if (Result<> prepared = warming->prepare_config(*config); !prepared)
    return tl::unexpected(prepared.error());
  std::unique_ptr<ControlLoop> control(new ControlLoop(config, nullptr));
  control->warming_ = std::move(warming);
  control->sockets_ = std::move(*sockets);
  return control
      ->run_start_step([&] {
        return control->open_transport(nullptr)
            .and_then([&] { return control->open_frontend(0); })
            .and_then([&] { return control->start_empty_tenants(state); });
      })
      .map([&] { return std::move(control); });
}

// The tenants' restore takes longest, and runs on this thread. The control thread accepts borrowers
// meanwhile, so their outage does not grow with the state.
Result<std::unique_ptr<ControlLoop>> ControlLoop::resume(const std::shared_ptr<const Config>& config,
                                                         const Handover& handover,
                                                         std::unique_ptr<WarmingService> warming) {
  if (Result<> prepared = warming->resume_config(*config); !prepared) return tl::unexpected(prepared.error());
  const Envelope& envelope = handover.envelope;
  std::unique_ptr<ControlLoop> control(new ControlLoop(config, &envelope));
  control->warming_ = std::move(warming);
  for (const auto& [tenant, endpoint] : envelope.endpoints)
    control->sockets_[tenant] = adopt_listeners(endpoint.listeners);
  control->maintenance_.set_paused(true);
  return control->run_start_step([&] { return control->open_transport(&envelope.transport); })
      .and_then([&] { return control->restore_tenants(handover); })
      .and_then([&] {
        return control->run_start_step([&] {
          control->start_restored_tenants();
          return Result<>();
        });
      })
      .map([&] { return std::move(control); });
}

Result<> ControlLoop::run_start_step(const std::function<Result<>()>& step) {
  Result<> result;
  run_and_wait([&] {
    try {
      result = step();
    } catch (const std::exception& error) {  // The system refused address space, a thread or a descriptor.
      result = make_error("cannot start the server: {}", error.what());
    }
    // No handler may run on components that are only partly open.
    if (!result) loop_.get_context().stop();
  });
  return result;
}

ControlLoop::~ControlLoop() {
  if (is_serving_) {
    run_task([](const Context& context) { context.tracker.shut_down(context.now); });
    const TimePoint deadline = Clock::now() + kShutdownTimeout;
    do {
      std::this_thread::sleep_for(kShutdownPollInterval);
    } while (Clock::now() < deadline &&
             run_task([](const Context& context) { return context.transport.has_unsent_messages(); }));
  }
  loop_.stop();
}

Result<> ControlLoop::reload_config(const std::shared_ptr<const Config>& next, ReloadMode mode,
                                    const ListeningSockets& spare_sockets) {
  TenantSockets open_sockets = sockets_;
  open_sockets[""] = spare_sockets;  // No tenant has that name.
  // Everything that can fail comes before the first change.
  Result<> result = run_task([&](const Context&) {
                      return check_config(*next);
                    }).and_then([&] {
                        return open_tenant_sockets(*next, open_sockets, mode);
                      }).and_then([&](TenantSockets sockets) {
    const int added_count = count_descriptors(sockets) - count_descriptors(sockets_);
    const auto prepare_warming = [&] {
      return mode == ReloadMode::kApply ? warming_->prepare_config(*next) : Result<>();
    };
    return frontend_->check_free_descriptors(added_count).and_then(prepare_warming).map([&] {
      if (mode == ReloadMode::kDryRun) return;
      frontend_->take_descriptors(added_count);
      divert_replaced_sockets(sockets_, sockets);
      run_and_wait([&] { apply_config(next, sockets); });
      sockets_ = std::move(sockets);
    });
  });
  open_sockets.clear();
  make_ports_exclusive(sockets_);
  return result;
}

Result<Config> ControlLoop::fit_config(Config config) const {
  return fit_to_memory(std::move(config), read_memory_limits(), get_reserved_pool_bytes(),
                       get_used_metadata_bytes());
}

uint64_t ControlLoop::get_free_pool_bytes(const Config& config) const {
  return memtide::get_free_pool_bytes(config, read_memory_limits(), get_reserved_pool_bytes(),
                                      get_used_metadata_bytes());
}

Result<std::unique_ptr<Suspension>> ControlLoop::suspend_server() {
  return Suspension::start(
      {*frontend_, *tenants_, maintenance_, *transport_, loop_.get_context(), posted_task_count_});
}

Result<std::vector<std::string>> ControlLoop::save_state(Envelope& envelope) {
  envelope.incarnation = incarnation_;
  envelope.max_page_count = arena_.get_max_page_count();
  envelope.arena_descriptor = arena_.get_descriptor();
  envelope.transport = transport_->save_state();
  envelope.warming_records = warming_->get_file().get_saved_records();
  envelope.endpoints = tenants_->save_endpoints(sockets_);
  return control_plane_.save_state();
}

void ControlLoop::run_and_wait(const std::function<void()>& step) {
  boost::asio::post(loop_.get_context(), boost::asio::use_future(step)).get();
}

void ControlLoop::post_task(std::function<void()> task) {
  ++posted_task_count_;
  boost::asio::post(loop_.get_context(), [this, task = std::move(task)] {
    if (!is_serving_) return deferred_tasks_.push_back(task);
    run_posted_task(task);
  });
}

void ControlLoop::run_posted_task(const std::function<void()>& task) {
  task();
  finish_step();
  --posted_task_count_;
}

void ControlLoop::start_serving() {
  finish_step();
  is_serving_ = true;
  for (const std::function<void()>& task : std::exchange(deferred_tasks_, {})) run_posted_task(task);
}

Result<> ControlLoop::open_transport(const SavedTransport* saved) {
  const NodeConfig& node = config_->node;
  Result<std::unique_ptr<PeerTransport>> transport = PeerTransport::open(
      loop_.get_context(), arena_,
      {.listen = node.peer_listen,
       .incarnation = incarnation_,
       .cluster_keys = node.cluster_keys,
       .thread_count = get_background_thread_count(*config_),
       .pool_bytes = config_->get_pool_bytes(),
       .saved = saved,
       .on_message =
           [this](Incarnation, std::string_view bytes) {
             if (is_serving_) finish_peer_message(tracker_.on_control_message(bytes, Clock::now()));
           },
       .on_datagram =
           [this](std::string_view bytes) {
             if (!is_serving_) return;
             finish_peer_message(tracker_.on_gossip_message(bytes, Clock::now()));
             if (deferred_state_ && try_restore_deferred_members(*deferred_state_, tracker_))
               deferred_state_.reset();
           },
       .on_lender_event =
           [this](Incarnation lender, LenderEvent event) {
             tracker_.on_lender_event(lender, event, Clock::now());
             finish_step();
           }});
  if (!transport) return tl::unexpected(transport.error());
  transport_ = std::move(*transport);
  return {};
}

Result<> ControlLoop::open_frontend(size_t inherited_count) {
  const NodeConfig& node = config_->node;
  frontend_ = std::make_unique<Frontend>(
      node,
      [this](boost::asio::io_context& worker_loop) { return transport_->create_page_reader(worker_loop); },
      inherited_count);
  const int endpoint_count = static_cast<int>(sockets_.size());  // The listening sockets are open already.
  if (Result<> has_descriptors = frontend_->check_free_descriptors(endpoint_count); !has_descriptors)
    return has_descriptors;
  frontend_->take_descriptors(endpoint_count);
  tenants_ = std::make_unique<TenantSet>(TenantResources{arena_, transport_->get_page_transfer(), *frontend_,
                                                         maintenance_, node.worker_threads, start_time_,
                                                         metadata_budget_, *warming_});
  return {};
}

Result<> ControlLoop::start_empty_tenants(const SavedState& state) {
  return check_config(*config_).map([&] {
    apply_config(config_, sockets_);
    if (restore_state(state, tracker_, config_->node.cluster_keys, Clock::now())) deferred_state_ = state;
    start_serving();
  });
}

Result<> ControlLoop::restore_tenants(const Handover& handover) {
  return open_frontend(handover.envelope.count_client_descriptors())
      .and_then([&] { return control_plane_.restore_state(handover.parts); })
      .and_then([&] { return check_config(*config_); })
      .and_then([&] { return tenants_->restore_endpoints(*config_, handover.envelope.endpoints); });
}

// No request runs until every connection and listener is back, since any of them may have an abandoned write.
void ControlLoop::start_restored_tenants() {
  apply_config(config_, sockets_);
  {
    const std::unique_ptr<ThreadPause> pause = frontend_->pause_threads();
    tenants_->visit_endpoints([](TenantEndpoint& endpoint) { endpoint.set_held(false); });
  }
  maintenance_.set_paused(false);
  start_serving();
}

Result<> ControlLoop::check_config(const Config& config) {
  return tenants_->check_sizes(config)
      .and_then([&] { return tracker_.check_settings(make_tracker_settings(config)); })
      .and_then([&] { return tenants_->prepare_change(config); });
}

void ControlLoop::apply_config(std::shared_ptr<const Config> config, const TenantSockets& sockets) {
  if (config->node.seeds != config_->node.seeds) deferred_state_.reset();
  config_ = std::move(config);
  metadata_budget_->max_bytes = config_->max_metadata_bytes;
  transport_->replace_cluster_keys(config_->node.cluster_keys);
  PageIoSettings& settings = transport_->get_page_io_settings();
  settings.read_timeout = config_->trading.read_timeout;
  settings.injected_latency = config_->trading.injected_latency;
  settings.injected_jitter = config_->trading.injected_jitter;
  settings.max_bandwidth = config_->trading.max_bandwidth.value_or(0);
  tenants_->release_sockets(sockets);
  std::ignore = tracker_.apply_settings(make_tracker_settings(*config_), Clock::now());
  finish_step();
  tenants_->configure_endpoints(*config_, sockets);
}

void ControlLoop::finish_peer_message(const Result<>& outcome) {
  if (!outcome) log_event(LogLevel::kWarning, "invalid_peer_message", "error={:?}", outcome.error());
  finish_step();
}

void ControlLoop::finish_step() {
  control_plane_.execute_effects();
  const TimePoint wake_time = control_plane_.get_wake_time();
  if (wake_time >= wake_time_) return;
  wake_time_ = wake_time;
  timer_.expires_at(wake_time);
  timer_.async_wait([this](const boost::system::error_code& error) {
    if (error) return;
    wake_time_ = TimePoint::max();
    control_plane_.run_due_work(Clock::now());
    finish_step();
  });
}

}  // namespace memtide
