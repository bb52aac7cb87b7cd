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

uint32_t get_max_page_count(const Config& config) {
  return config.to_pages(get_max_pool_bytes(config, read_memory_limits()));
}

PageArena create_arena(const Config& config) {
  const uint32_t page_count = get_max_page_count(config);
  return {config.node.page_bytes, page_count,
          ArenaFile::create_shared(uint64_t{page_count} * config.node.page_bytes)};
}

TrackerOptions make_tracker_options(const Config& config, Incarnation incarnation) {
  return {.node = make_node_identity(config.node, incarnation),
          .max_page_count = get_max_page_count(config),
          .random_seed = generate_secret(),
          .lease_term = config.trading.lease_term,
          .worker_count = config.node.worker_threads,
          // The rest is for clients, this server's own use, and the peers that only ask.
          .max_borrower_connections = raise_descriptor_limit() / 3};
}

}  // namespace

ControlLoop::ControlLoop(std::shared_ptr<const Config> config)
    : config_(std::move(config)),
      incarnation_(generate_secret()),
      start_time_(Clock::now()),
      arena_(create_arena(*config_)),
      tracker_(make_tracker_options(*config_, incarnation_), make_market_policy(generate_secret()),
               start_time_),
      control_plane_(tracker_, *this, start_time_),
      maintenance_(get_background_thread_count(*config_)),
      timer_(loop_.get_context()),
      populator_(arena_) {}

Result<std::unique_ptr<ControlLoop>> ControlLoop::start(const std::shared_ptr<const Config>& config,
                                                        const SavedState& state) {
  Result<TenantSockets> sockets = open_tenant_sockets(*config, {}, ReloadMode::kApply);
  if (!sockets) return tl::unexpected(sockets.error());
  std::unique_ptr<ControlLoop> control(new ControlLoop(config));
  control->sockets_ = std::move(*sockets);
  Result<> opened;
  control->run_and_wait([&] {
    try {
      opened = control->open_components(state);
    } catch (const std::exception& error) {  // The system refused address space, a thread or a descriptor.
      opened = make_error("cannot start the server: {}", error.what());
    }
    // No handler may run on components that are only partly open.
    if (!opened) control->loop_.get_context().stop();
  });
  if (!opened) return tl::unexpected(opened.error());
  return control;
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

Result<> ControlLoop::reload_config(const std::shared_ptr<const Config>& next, ReloadMode mode) {
  // Everything that can fail comes before the first change.
  Result<> result = run_task([&](const Context&) {
                      return check_config(*next);
                    }).and_then([&] {
                        return open_tenant_sockets(*next, sockets_, mode);
                      }).and_then([&](TenantSockets sockets) {
    const int added_count = count_descriptors(sockets) - count_descriptors(sockets_);
    return frontend_->check_free_descriptors(added_count).map([&] {
      if (mode == ReloadMode::kDryRun) return;
      frontend_->take_descriptors(added_count);
      divert_replaced_sockets(sockets_, sockets);
      run_and_wait([&] { apply_config(next, sockets); });
      sockets_ = std::move(sockets);
    });
  });
  make_ports_exclusive(sockets_);
  return result;
}

void ControlLoop::run_and_wait(const std::function<void()>& step) {
  boost::asio::post(loop_.get_context(), boost::asio::use_future(step)).get();
}

void ControlLoop::post_task(std::function<void()> task) {
  boost::asio::post(loop_.get_context(), [this, task = std::move(task)] {
    task();
    finish_step();
  });
}

Result<> ControlLoop::open_components(const SavedState& state) {
  const NodeConfig& node = config_->node;
  Result<std::unique_ptr<PeerTransport>> transport = PeerTransport::open(
      loop_.get_context(), arena_,
      {.listen = node.peer_listen,
       .incarnation = incarnation_,
       .cluster_keys = node.cluster_keys,
       .thread_count = get_background_thread_count(*config_),
       .pool_bytes = config_->get_pool_bytes(),
       .on_message =
           [this](Incarnation, std::string_view bytes) {
             finish_peer_message(tracker_.on_control_message(bytes, Clock::now()));
           },
       .on_datagram =
           [this](std::string_view bytes) {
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
  frontend_ = std::make_unique<Frontend>(node, [this](boost::asio::io_context& worker_loop) {
    return transport_->create_page_reader(worker_loop);
  });
  const int endpoint_count = static_cast<int>(sockets_.size());  // The listening sockets are open already.
  if (Result<> has_descriptors = frontend_->check_free_descriptors(endpoint_count); !has_descriptors)
    return has_descriptors;
  frontend_->take_descriptors(endpoint_count);
  tenants_ = std::make_unique<TenantSet>(TenantResources{arena_, transport_->get_page_transfer(), *frontend_,
                                                         maintenance_, node.worker_threads, start_time_,
                                                         metadata_budget_});
  return check_config(*config_).map([&] {
    apply_config(config_, sockets_);
    if (restore_state(state, tracker_, node.cluster_keys, Clock::now())) deferred_state_ = state;
    finish_step();
    is_serving_ = true;
  });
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
