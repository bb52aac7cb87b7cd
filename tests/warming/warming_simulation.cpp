#include "tests/warming/warming_simulation.h"

#include <utility>

namespace memtide {

struct WarmingSimulation::Connection {
  std::unique_ptr<SessionClient> session;
  std::string local_address;
  std::string requests;
  std::string replies;
  std::function<void(Result<std::string_view>)> on_read;
  bool is_reset = false;
  bool is_closed = false;  // Its requests can still reach the source.
};

class WarmingSimulation::Link final : public SourceLink {
 public:
  explicit Link(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}
  ~Link() override {
    connection_->is_closed = true;
    connection_->on_read = nullptr;
  }
  Link(const Link&) = delete;
  Link& operator=(const Link&) = delete;

  void write_bytes(std::string_view bytes) override {
    if (!connection_->is_reset) connection_->requests += bytes;
  }
  void write_formatted_bytes(Formatter format_bytes) override {
    write_bytes(format_bytes(connection_->local_address));
  }
  void read_bytes(std::function<void(Result<std::string_view>)> on_read) override {
    EXPECT_FALSE(connection_->on_read);
    connection_->on_read = std::move(on_read);
  }

 private:
  const std::shared_ptr<Connection> connection_;
};

class WarmingSimulation::Port final : public WarmingPort {
 public:
  explicit Port(WarmingSimulation& simulation) : simulation_(simulation) {}

  Need get_need() const override { return simulation_.need_; }
  bool has_all_items(uint64_t dropped_count) const override {
    return simulation_.complete_dropped_count_ == dropped_count;
  }
  void submit_ticket(std::shared_ptr<WarmingTicket> ticket) override {
    simulation_.callbacks_.emplace_back(
        [&simulation = simulation_, ticket] { simulation.warmer_->submit_ticket(ticket); });
  }

 private:
  WarmingSimulation& simulation_;
};

WarmingSimulation::WarmingSimulation(uint32_t tenant_pages) : tenant({.local_pages = tenant_pages}) {}

WarmingSimulation::~WarmingSimulation() { stop_warmer(); }

void WarmingSimulation::stop_warmer() {
  if (updater_ != nullptr) updater_->stop();
  warmer_.reset();
  callbacks_.clear();
  on_saved_ = nullptr;
  complete_dropped_count_.reset();
}

void WarmingSimulation::start_warmer(Warmer::Start start, const SavedWarmer& saved) {
  stop_warmer();
  updater_ = std::make_shared<CacheUpdater>(CacheUpdater::Environment{
      .cache = tenant.get_cache(),
      .post_task = [this](std::function<void()> task) { worker_tasks_.push_back(std::move(task)); },
      .get_time = [this] { return tenant.get_time(); },
      .get_unix_time = [this] { return tenant.get_unix_time(); }});
  first_client_.get_tenant().warming_ports[0] = std::make_shared<Port>(*this);
  warmer_.emplace(static_cast<WarmingHost&>(*this), settings, is_end_durable ? Warmer::Start::kEnded : start,
                  saved);
}

std::shared_ptr<WarmingSimulation::Connection> WarmingSimulation::select_connection(size_t choice) {
  std::erase_if(connections_,
                [](const auto& connection) { return connection->is_closed && connection->requests.empty(); });
  return connections_.empty() ? nullptr : connections_[choice % connections_.size()];
}

bool WarmingSimulation::execute_at_source(size_t choice, size_t max_bytes) {
  const std::shared_ptr<Connection> connection = select_connection(choice);
  if (is_source_paused || connection == nullptr || connection->requests.empty()) return false;
  const bool is_refused = refuses_dumps && connection->requests.starts_with(kSourceDumpRequest);
  std::string requests = connection->requests.substr(0, max_bytes);
  if (rewrite_requests) requests = rewrite_requests(std::move(requests));
  connection->replies += is_refused ? "BUSY currently processing crawler request\r\n"
                                    : connection->session->send_request(requests);
  connection->replies += std::exchange(injected_reply, {});
  connection->requests.erase(0, max_bytes);
  ++source_exchange_count;
  return true;
}

bool WarmingSimulation::deliver_replies(size_t choice, size_t max_bytes) {
  const std::shared_ptr<Connection> connection = select_connection(choice);
  if (connection == nullptr || !connection->on_read || (connection->replies.empty() && !connection->is_reset))
    return false;
  const std::string bytes = connection->replies.substr(0, max_bytes);
  connection->replies.erase(0, max_bytes);
  const auto on_read = std::exchange(connection->on_read, nullptr);
  connection->is_reset ? on_read(make_error("the connection is reset")) : on_read(bytes);
  return true;
}

bool WarmingSimulation::run_worker_task() {
  tenant.finish_requested_maintenance();
  if (worker_tasks_.empty()) return false;
  const std::function<void()> task = std::move(worker_tasks_.front());
  worker_tasks_.pop_front();
  task();
  return true;
}

bool WarmingSimulation::run_callback() {
  if (callbacks_.empty()) return false;
  const std::function<void()> callback = std::move(callbacks_.front());
  callbacks_.pop_front();
  callback();
  return true;
}

bool WarmingSimulation::finish_save() {
  if (!on_saved_ || is_disk_stalled) return false;
  is_end_durable |= !is_disk_full;
  std::exchange(on_saved_, nullptr)(is_disk_full ? make_error("the disk is full") : Result<>());
  return true;
}

void WarmingSimulation::run_tick() {
  constexpr auto kInterval = std::chrono::duration_cast<std::chrono::milliseconds>(kWarmingTickInterval);
  tenant.advance_time(kInterval);
  source.advance_time(kInterval);
  warmer_->on_tick();
}

void WarmingSimulation::reset_links() {
  for (const std::shared_ptr<Connection>& connection : connections_) connection->is_reset = true;
}

void WarmingSimulation::run_steps() {
  for (bool has_progressed = true; has_progressed;) {
    has_progressed = run_callback() || run_worker_task() || finish_save();
    for (size_t index = 0; index < connections_.size(); ++index)
      has_progressed |= execute_at_source(index) || deliver_replies(index);
  }
}

void WarmingSimulation::run_ticks(int tick_count) {
  for (int tick = 0; tick < tick_count; ++tick) {
    run_steps();
    run_tick();
  }
  run_steps();
}

std::string WarmingSimulation::exchange(SessionClient& client, std::string_view request) {
  client.append_input(request);
  std::string replies;
  do {
    run_steps();
    replies += client.run_turn();
  } while (!client.needs_input() && !client.is_closed() &&
           (!client.is_awaiting_fill() || !callbacks_.empty()));
  return replies;
}

std::unique_ptr<SourceLink> WarmingSimulation::open_link() {
  const auto connection = connections_.emplace_back(
      std::make_shared<Connection>(Connection{.session = std::make_unique<SessionClient>(&source_client_),
                                              .local_address = local_address,
                                              .is_reset = refuses_connections}));
  connection->session->update_config(source_config);
  return std::make_unique<Link>(connection);
}

void WarmingSimulation::add_items(std::vector<CopiedItem> items, std::function<void()> on_added) {
  updater_->add_items(std::move(items), [this, on_added] { callbacks_.push_back(on_added); });
}

void WarmingSimulation::clear_cache(std::function<void()> on_cleared) {
  updater_->clear_cache([this, on_cleared] { callbacks_.push_back(on_cleared); });
}

void WarmingSimulation::select_absent_keys(std::vector<std::string> keys,
                                           std::function<void(std::vector<std::string>)> on_selected) {
  updater_->select_absent_keys(
      std::move(keys), [this, on_selected](const std::vector<std::string>& absent_keys) {
        callbacks_.emplace_back([on_selected, absent_keys] { on_selected(absent_keys); });
      });
}

}  // namespace memtide
