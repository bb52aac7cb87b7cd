#include "tests/move/move_simulation.h"

#include "migration/move/move_destination.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

constexpr MoveEnvironment::Timeouts kTimeouts{.reply = seconds(2), .pause = milliseconds(500)};

}  // namespace

// One run of a server. Once it has been killed, its threads run on, but their calls have no effect.
class MoveSimulation::Process final : public MoveEnvironment,
                                      public PlacementHost,
                                      public std::enable_shared_from_this<Process> {
 public:
  enum class Clients : uint8_t { kRefused, kServed, kHeld };

  Process(MoveSimulation& owner, size_t server_index) : simulation(owner), index(server_index) {}
  virtual ~Process() = default;
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  // Returns false if the process is dead.
  bool run_step() {
    if (is_dead) return false;
    simulation.run_step();
    return sleep_for(simulation.draw_duration(milliseconds(2)));
  }
  // A pause outlasts the deadline.
  bool wait_until(TimePoint deadline, const std::function<bool()>& condition) {
    simulation.scheduler_.wait_until(deadline, [&] { return is_dead || condition(); });
    while (!is_dead && simulation.scheduler_.get_time() < pause_end_time)
      simulation.scheduler_.wait_until(pause_end_time, [&] { return is_dead; });
    return !is_dead && condition();
  }
  void apply_step(const std::function<void()>& action) {
    if (run_step()) action();
    run_step();
  }
  void start_task(std::function<void()> task) {
    simulation.scheduler_.start_task([process = shared_from_this(), task = std::move(task)] { task(); });
  }
  // A write that fails can have taken effect.
  Result<> write_disk(const std::function<void(Disk&)>& write) {
    Result<> result = make_error("disk error");
    apply_step([&] {
      Server& server = simulation.servers_.at(index);
      if (server.disk_error_count == 0 || simulation.random_() % 2 == 0) write(server.disk);
      if (server.disk_error_count == 0) result = {};
      server.disk_error_count -= result ? 0 : 1;
    });
    return result;
  }

  Timeouts get_timeouts() const override { return kTimeouts; }
  // No two servers have the same clocks.
  ClockReading read_clock() const override {
    return {simulation.scheduler_.get_time().time_since_epoch(),
            seconds(1000 * index) + simulation.scheduler_.get_time().time_since_epoch()};
  }
  bool sleep_for(Duration duration) override {
    wait_until(get_time() + duration, [] { return false; });
    return !is_dead;
  }
  Result<std::unique_ptr<MoveChannel>> connect_peer(const std::string& address) override;
  Result<std::unique_ptr<DepartingTenant>> start_departure(const Move& move, Incarnation peer) override;
  Result<std::unique_ptr<ArrivingTenant>> expect_arrival(const Move& move,
                                                         std::string_view description) override;

  bool has_caught_up() override { return true; }
  Result<> record_departure(const Move& move) override {
    return write_disk([&](Disk& disk) { disk.departure = move.id; });
  }
  Result<> erase_departure(const Move& move) override {
    return write_disk([&](Disk& disk) {
      if (disk.departure == move.id) disk.departure.reset();
    });
  }
  bool has_departure(MoveId id) override {
    return run_step() && simulation.servers_.at(index).disk.departure == id;
  }
  Result<> hold_clients(const Move& /*move*/) override {
    if (simulation.random_() % 8 == 0) return make_error("a client has delayed writes");
    apply_step([&] { clients = Clients::kHeld; });
    return {};
  }
  void resume_clients(const Move& /*move*/) override {
    apply_step([&] {
      simulation.require(!is_cache_paused, "clients resume on a paused cache");
      clients = Clients::kServed;
    });
  }
  void forward_clients(const Move& /*move*/) override {
    apply_step([&] { clients = Clients::kRefused; });
  }
  void remove_tenant(const Move& /*move*/) override {
    apply_step([&] { page_count = 0, is_cache_paused = false; });
  }

  Result<std::string> admit_tenant(const Move& move, uint32_t needed_count) override {
    if (!run_step() || (current_move != move.id && (current_move || page_count > 0)))
      return make_error("busy");
    if (!std::exchange(current_move, move.id)) items = {};
    page_count = needed_count;
    return "endpoints";
  }
  Result<> record_arrival(const Move& move) override {
    return write_disk([&](Disk& disk) { disk.arrival = move; });
  }
  std::optional<std::string> find_source_address(const Move& move) override { return move.source_address; }
  Result<> discard_arrival(const Move& /*move*/) override {
    return write_disk([&](Disk& disk) {
             simulation.counts_.discarded_count += disk.arrival ? 1 : 0;
             disk.arrival.reset();
           })
        .map([&] { page_count = 0, current_move.reset(); });
  }
  void open_endpoint(const Move& /*move*/) override {
    apply_step([&] {
      ++simulation.counts_.warm_arrival_count;
      clients = Clients::kServed;
    });
  }
  Result<> confirm_arrival(const Move& /*move*/) override {
    return write_disk([](Disk& disk) { disk = {.is_home = true}; }).map([&] {
      current_move.reset();
      if (is_dead || clients == Clients::kServed) return;
      ++simulation.counts_.empty_arrival_count;
      start_empty_tenant();
    });
  }

  void start_empty_tenant() {
    items = {};
    page_count = 1;
    clients = Clients::kServed;
  }

  MoveSimulation& simulation;
  const size_t index;
  MoveSource source{*this, *this};
  MoveDestination destination{*this, *this};
  bool is_dead = false;
  TimePoint pause_end_time;
  Clients clients = Clients::kRefused;
  Items items{};
  uint32_t page_count = 0;
  bool is_cache_paused = false;
  std::optional<MoveId> current_move;
};

class MoveSimulation::Channel final : public MoveChannel {
 public:
  Channel(Process& process, std::shared_ptr<Pipe> input, std::shared_ptr<Pipe> output)
      : process_(process), input_(std::move(input)), output_(std::move(output)) {}
  ~Channel() override { output_->is_closed = true; }
  Channel(const Channel&) = delete;
  Channel& operator=(const Channel&) = delete;

  Incarnation get_peer_incarnation() const override { return 1; }

  Result<> send_frame(MoveFrame frame, TimePoint /*deadline*/) override {
    if (!process_.run_step() || output_->is_closed) return make_error("closed");
    if (frame.type == MoveFrameType::kReserve && raise_count_ < process_.simulation.required_raise_count_)
      process_.sleep_for(2 * kTimeouts.pause);
    output_->frames.emplace_back(frame.type, frame.payload);
    MoveVerdict verdict;
    if (was_queried_ && decode_state(frame.payload, verdict) &&
        verdict.outcome == MoveVerdict::Outcome::kCommitted)
      ++process_.simulation.counts_.queried_commit_count;
    return {};
  }

  Result<MoveFrame> receive_frame(TimePoint deadline) override {
    const auto is_readable = [&] {
      return process_.simulation.is_connected(input_->sender, input_->receiver) &&
             (input_->is_closed || !input_->frames.empty());
    };
    if (output_->is_closed || !process_.wait_until(deadline, is_readable) || !process_.run_step() ||
        input_->frames.empty()) {
      output_->is_closed = true;
      return make_error("closed or timed out");
    }
    frame_ = std::move(input_->frames.front());
    input_->frames.pop_front();
    was_queried_ |= frame_.first == MoveFrameType::kQuery;
    return MoveFrame{frame_.first, frame_.second};
  }

  bool raise_min_rate() override {
    if (raise_count_ == kMaxRaiseCount) return false;
    ++raise_count_;
    return true;
  }

 private:
  Process& process_;
  const std::shared_ptr<Pipe> input_;
  const std::shared_ptr<Pipe> output_;
  std::pair<MoveFrameType, std::string> frame_;
  bool was_queried_ = false;
  int raise_count_ = 0;
};

// Each key has a page from its first write on, so the tenant can grow during a move.
class MoveSimulation::Departure final : public DepartingTenant {
 public:
  Departure(Process& process, MoveId id) : process_(process), id_(id) {}
  ~Departure() override {
    if (!is_committed_) process_.is_cache_paused = false;
  }
  Departure(const Departure&) = delete;
  Departure& operator=(const Departure&) = delete;

  std::string describe_tenant() override { return ""; }
  // The tenant's clock is that of server 0.
  ClockReading read_clock() override {
    return {process_.read_clock().steady_time, process_.read_clock().steady_time};
  }
  Round start_round() override {
    process_.run_step();
    for (size_t key = 0; key < sent_.size(); ++key) {
      if (process_.items.at(key) != 0) page_count_ = std::max<uint32_t>(page_count_, key + 1);
    }
    return {page_count_, page_count_};
  }
  std::string encode_changes(size_t key) override {
    const uint64_t version = process_.items.at(key);
    return std::exchange(sent_.at(key), version) == version ? "" : encode_state(key, version);
  }
  Result<Snapshot> take_snapshot() override {
    process_.is_cache_paused = true;
    Snapshot snapshot{.page_count = start_round().page_count, .manifest_parts = {"part"}};
    for (size_t key = 0; key < page_count_; ++key) snapshot.changes.push_back(encode_changes(key));
    return snapshot;
  }
  std::string commit_departure() override {
    is_committed_ = true;
    process_.apply_step([&] { process_.simulation.lease_ticket_ = std::to_string(id_); });
    return std::to_string(id_);
  }

 private:
  Process& process_;
  const MoveId id_;
  Items sent_{};
  uint32_t page_count_ = 1;
  bool is_committed_ = false;
};

class MoveSimulation::Arrival final : public ArrivingTenant {
 public:
  explicit Arrival(Process& process) : process_(process) {}

  Result<> wait_for_pages(uint32_t /*page_count*/) override { return {}; }
  Result<> apply_changes(std::string_view changes) override {
    size_t key = 0;
    uint64_t version = 0;
    return decode_state(changes, key, version).map([&] {
      process_.simulation.require(key < process_.page_count, "a change precedes its page");
      process_.items.at(key) = version;
    });
  }
  // Whatever the delays, the tenant's clock never gains, and loses no more than the fastest request took.
  Result<> restore_snapshot(std::span<const std::string> manifest_parts, std::string_view /*state*/,
                            ClockReading clock_lead) override {
    process_.simulation.require(manifest_parts.size() == 1, "the manifest is incomplete");
    const Duration error = clock_lead.unix_time + seconds(1000 * process_.index);
    process_.simulation.require(error <= Duration::zero() && error > -milliseconds(10),
                                "the tenant's clock steps");
    process_.run_step();
    return {};
  }
  void finish_arrival(std::string_view lease_ticket) override {
    process_.apply_step([&] {
      process_.simulation.require(
          std::exchange(process_.simulation.lease_ticket_, std::nullopt) == lease_ticket,
          "leases are claimed twice, or without a commit");
    });
  }

 private:
  Process& process_;
};

Result<std::unique_ptr<MoveChannel>> MoveSimulation::Process::connect_peer(const std::string& address) {
  const size_t peer_index = std::stoul(address);
  const std::shared_ptr<Process>& peer = simulation.servers_.at(peer_index).process;
  const auto is_reachable = [&] {
    return simulation.is_connected(index, peer_index) && get_time() >= peer->pause_end_time;
  };
  if (!run_step() || !wait_until(get_time() + seconds(1), is_reachable) || peer->is_dead)
    return make_error("unreachable");
  const auto output = std::make_shared<Pipe>(Pipe{.sender = index, .receiver = peer_index});
  const auto input = std::make_shared<Pipe>(Pipe{.sender = peer_index, .receiver = index});
  simulation.pipes_.insert(simulation.pipes_.end(), {output, input});
  peer->start_task([&server = *peer, output, input] {
    Channel channel(server, output, input);
    const Result<MoveFrame> frame = channel.receive_frame(server.get_time() + kTimeouts.reply);
    if (frame && frame->type == MoveFrameType::kOffer)
      server.destination.receive_tenant(channel, frame->payload);
    if (frame && frame->type == MoveFrameType::kQuery) server.source.answer_query(channel, frame->payload);
  });
  return std::make_unique<Channel>(*this, input, output);
}

Result<std::unique_ptr<DepartingTenant>> MoveSimulation::Process::start_departure(const Move& move,
                                                                                  Incarnation /*peer*/) {
  return std::make_unique<Departure>(*this, move.id);
}

Result<std::unique_ptr<ArrivingTenant>> MoveSimulation::Process::expect_arrival(
    const Move& /*move*/, std::string_view /*description*/) {
  return std::make_unique<Arrival>(*this);
}

MoveSimulation::MoveSimulation(uint64_t seed, std::map<uint32_t, PlannedFault> faults)
    : random_(seed), faults_(std::move(faults)) {
  servers_.front().disk.is_home = true;
  for (size_t index = 0; index < kServerCount; ++index) start_server(index);
}

MoveSimulation::~MoveSimulation() {
  do {
    for (const Server& server : servers_) server.process->is_dead = true;
  } while (!scheduler_.wait_until(scheduler_.get_time() + seconds(1),
                                  [&] { return !scheduler_.has_other_tasks(); }));
}

void MoveSimulation::start_server(size_t index) {
  Server& server = servers_.at(index);
  server.process = std::make_shared<Process>(*this, index);
  Process& process = *server.process;
  if (server.disk.is_home && !server.disk.departure) process.start_empty_tenant();
  if (!server.disk.arrival) return;
  process.current_move = server.disk.arrival->id;
  process.start_task([&process, move = *server.disk.arrival] { process.destination.resolve_arrival(move); });
}

Result<MoveSummary> MoveSimulation::move_tenant(size_t source, size_t destination) {
  const std::shared_ptr<Process> process = servers_.at(source).process;
  if (process->is_dead || process->clients != Process::Clients::kServed || process->current_move)
    return make_error("the tenant cannot move now");
  process->current_move = random_();
  Result<MoveSummary> result =
      process->source.move_tenant({.id = *process->current_move,
                                   .source_address = std::to_string(source),
                                   .destination_address = std::to_string(destination)});
  process->current_move.reset();
  const Disk& disk = servers_.at(destination).disk;
  require(!result || (disk.is_home && !disk.departure),
          "a move succeeds before the destination has recorded it");
  return result;
}

void MoveSimulation::sleep_for(Duration duration) {
  scheduler_.wait_until(scheduler_.get_time() + duration, [] { return false; });
}

void MoveSimulation::heal_fleet() {
  faults_.clear();
  sleep_for(heal_time_ - scheduler_.get_time() + milliseconds(1));
  require(scheduler_.wait_until(scheduler_.get_time() + seconds(60),
                                [&] { return !scheduler_.has_other_tasks(); }),
          "a move never ends");
  const std::optional<size_t> home = find_serving_server();
  require(home.has_value(), "no server serves");
  for (size_t index = 0; index < kServerCount; ++index) {
    Server& server = servers_.at(index);
    server.disk_error_count = 0;
    require(!server.disk.arrival && !server.process->current_move, "an arrival stays undecided");
    require((server.process->page_count > 0) == (index == home), "pages are lost");
    require((server.disk.is_home && !server.disk.departure) == (index == home),
            "a restart would change the home");
    require(index != home || counts_.kill_count > 0 || server.process->items == latest_items_,
            "items are lost");
  }
}

std::optional<size_t> MoveSimulation::find_serving_server() const {
  for (const Server& server : servers_) {
    if (!server.process->is_dead && server.process->clients == Process::Clients::kServed)
      return server.process->index;
  }
  return std::nullopt;
}

void MoveSimulation::run_step() {
  if (const auto fault = faults_.find(step_count_++); fault != faults_.end()) inject_fault(fault->second);
  // A server would serve if its process does, or if it would after a kill now.
  require(std::ranges::count_if(servers_,
                                [](const Server& server) {
                                  return (!server.process->is_dead &&
                                          server.process->clients == Process::Clients::kServed) ||
                                         (server.disk.is_home && !server.disk.departure);
                                }) <= 1,
          "two servers serve");
  run_client();
}

void MoveSimulation::run_client() {
  const std::optional<size_t> home = find_serving_server();
  if (!home) return;
  Items& items = servers_.at(*home).process->items;
  for (size_t key = 0; key < items.size(); ++key)
    require(items.at(key) == 0 || items.at(key) == latest_items_.at(key), "an old value is served");
  const size_t key = random_() % std::min<size_t>(items.size(), 1 + (last_version_ / 8));
  items.at(key) = latest_items_.at(key) = random_() % 8 == 0 ? 0 : ++last_version_;
}

void MoveSimulation::inject_fault(PlannedFault fault) {
  Server& server = servers_.at(fault.server);
  // Shorter than every timeout, or longer than some or all.
  const Duration duration =
      draw_duration(std::array<Duration, 3>{milliseconds(100), seconds(3), seconds(10)}.at(random_() % 3));
  const TimePoint end_time = scheduler_.get_time() + duration;
  heal_time_ = std::max(heal_time_, end_time);
  scheduler_.add_timer(duration, [] {});  // Conditions change at that time.
  if (fault.kind == MoveFault::kPause)
    server.process->pause_end_time = std::max(server.process->pause_end_time, end_time);
  if (fault.kind == MoveFault::kPartition)
    server.partition_end_time = std::max(server.partition_end_time, end_time);
  if (fault.kind == MoveFault::kDiskError) server.disk_error_count = 1 + (random_() % 3);
  if (fault.kind == MoveFault::kKill && !std::exchange(server.process->is_dead, true)) {
    ++counts_.kill_count;
    scheduler_.add_timer(duration, [this, fault] { start_server(fault.server); });
  }
  if (fault.kind != MoveFault::kReset) return;
  for (const std::weak_ptr<Pipe>& entry : pipes_) {
    const std::shared_ptr<Pipe> pipe = entry.lock();
    if (!pipe || (pipe->sender != fault.server && pipe->receiver != fault.server)) continue;
    pipe->frames.clear();
    pipe->is_closed = true;
  }
}

bool MoveSimulation::is_connected(size_t first, size_t second) const {
  return scheduler_.get_time() >=
         std::max(servers_.at(first).partition_end_time, servers_.at(second).partition_end_time);
}

void MoveSimulation::require(bool condition, std::string_view violation) {
  if (!condition && violation_.empty()) violation_ = fmt::format("step {}: {}", step_count_, violation);
}

}  // namespace memtide
