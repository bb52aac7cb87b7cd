// Clients, the source, the worker and the disk take single steps in a random order.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "tests/warming/warming_simulation.h"

namespace memtide {
namespace {

constexpr int kKeyCount = 6;
constexpr int kClientCount = 4;
constexpr int kStepCount = 3000;
constexpr uint64_t kSeedCount = 150;

// A request takes effect in the turn that returns its reply, so the model is exact.
class RandomSchedule {
 public:
  RandomSchedule(uint64_t seed, bool has_faults) : random_(seed), has_faults_(has_faults) {
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string key = fmt::format("k{}", index);
      values_[key] = "old";
      simulation_.ask_source(fmt::format("ms {} 3\r\nold\r\n", key));
    }
    restart_tenant(Warmer::Start::kNew);
  }

  void run_steps() {
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      run_step();
      if (has_faults_ && choose(100) == 0) inject_fault();
    }
    simulation_.is_source_paused = simulation_.refuses_connections = simulation_.is_disk_stalled = false;
    for (Client& client : clients_) {
      for (int attempt = 0; attempt < 3 && !client.command.empty(); ++attempt) {
        simulation_.run_ticks(WarmingSimulation::kTimeoutTickCount + 1);
        check_reply(client, client.session->run_turn());
      }
      EXPECT_EQ(client.command, "") << "it has no reply";
    }
    EXPECT_TRUE(has_faults_ || !simulation_.is_end_durable);
  }
  bool has_ended() const { return simulation_.is_end_durable; }
  uint64_t get_old_hit_count() const { return old_hit_count_; }

 private:
  struct Client {
    std::unique_ptr<SessionClient> session;
    std::string command;  // Empty if it is idle.
    std::string key;
    std::string value;
  };

  size_t choose(size_t count) { return random_() % count; }

  void run_step() {
    switch (choose(8)) {
      case 0:
        return void(simulation_.execute_at_source(random_(), choose(2) == 0 ? SIZE_MAX : 1 + choose(30)));
      case 1:
        return void(simulation_.deliver_replies(random_(), choose(2) == 0 ? SIZE_MAX : 1 + choose(30)));
      case 2:
        return void(simulation_.run_worker_task());
      case 3:
        return void(simulation_.run_callback() || simulation_.finish_save());
      case 4:
        if (choose(has_faults_ ? 4 : 12) == 0) simulation_.run_tick();
        return;
      default:
        return run_client(clients_[choose(kClientCount)]);
    }
  }

  void inject_fault() {
    const size_t fault = choose(8);
    if (fault == 0) simulation_.reset_links();
    if (fault == 1) restart_tenant(Warmer::Start::kNew);
    if (fault == 2) restart_tenant(Warmer::Start::kResumed);
    if (fault == 3 || fault == 4) {  // An eviction.
      TestClient(simulation_.tenant).execute_operation({.opcode = Opcode::kDelete, .key = choose_key()});
    }
    simulation_.is_source_paused = fault == 5;
    simulation_.refuses_connections = fault == 6;
    simulation_.is_disk_stalled = choose(2) == 0;
  }

  void restart_tenant(Warmer::Start start) {
    for (Client& client : clients_) client = {simulation_.connect_client()};
    if (start == Warmer::Start::kNew) TestClient(simulation_.tenant).flush_items();
    start == Warmer::Start::kNew ? simulation_.start_warmer() : simulation_.upgrade_warmer();
  }

  std::string choose_key() { return fmt::format("k{}", choose(kKeyCount)); }

  void run_client(Client& client) {
    if (client.command.empty()) {
      constexpr std::array kCommands = {"mg", "mg", "mg", "mg", "mg", "mg", "set", "add", "append", "delete"};
      client.command = choose(200) == 0 ? "flush_all" : kCommands[choose(kCommands.size())];
      client.key = choose_key();
      client.value = fmt::format("{},", ++value_count_);
      std::string arguments = fmt::format(" {} 0 0 {}\r\n{}", client.key, client.value.size(), client.value);
      if (client.command == "mg") arguments = fmt::format(" {} v", client.key);
      if (client.command == "delete") arguments = " " + client.key;
      client.session->append_input(client.command + (client.command == "flush_all" ? "" : arguments) +
                                   "\r\n");
    }
    check_reply(client, client.session->run_turn());
  }

  void check_reply(Client& client, const std::string& reply) {
    if (reply.empty()) return;
    const std::string command = std::exchange(client.command, "");
    if (command == "flush_all") values_.clear();
    const bool exists = values_.contains(client.key);
    const bool is_found =
        command == "add" ? reply == "NOT_STORED\r\n" : reply != "EN\r\n" && !reply.starts_with("NOT_");
    if (command != "set" && command != "flush_all" && (is_found || !is_loss_allowed())) {
      ASSERT_EQ(is_found, exists) << command << " " << client.key;
    }
    if (command == "mg" && is_found) {
      ASSERT_EQ(reply, format_hit(client.key));
      old_hit_count_ += values_[client.key] == "old" ? 1 : 0;
    }
    if (command == "set" || (command == "add" && !is_found)) values_[client.key] = client.value;
    if (command == "append" && is_found) values_[client.key] += client.value;
    if (command == "delete" || (command == "append" && !is_found)) values_.erase(client.key);
    if (!simulation_.is_end_durable) check_way_back();
  }

  // A flush in progress has emptied the source already.
  bool is_loss_allowed() const {
    return has_faults_ || std::ranges::count(clients_, "flush_all", &Client::command) > 0;
  }

  void check_way_back() {
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string key = fmt::format("k{}", index);
      const std::string reply = simulation_.ask_source(fmt::format("mg {} v\r\n", key));
      if (reply == "EN\r\n") continue;
      ASSERT_EQ(reply, values_.contains(key) ? format_hit(key) : "") << key;
    }
  }

  std::string format_hit(const std::string& key) {
    return fmt::format("VA {}\r\n{}\r\n", values_.at(key).size(), values_.at(key));
  }

  std::mt19937_64 random_;
  const bool has_faults_;
  WarmingSimulation simulation_{32};
  std::array<Client, kClientCount> clients_;
  std::map<std::string, std::string> values_;
  uint64_t value_count_ = 0;
  uint64_t old_hit_count_ = 0;
};

TEST(WarmingScheduleTest, WithoutFaultsClientsSeeOneCacheThatLosesNothing) {
  uint64_t old_hit_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomSchedule schedule(seed, /*has_faults=*/false);
    schedule.run_steps();
    old_hit_count += schedule.get_old_hit_count();
  }
  EXPECT_GT(old_hit_count, kSeedCount);
}

TEST(WarmingScheduleTest, WithFaultsNeitherSideHasAnOldValueAndEveryRequestIsAnswered) {
  uint64_t ended_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomSchedule schedule(seed, /*has_faults=*/true);
    schedule.run_steps();
    ended_count += schedule.has_ended() ? 1 : 0;
  }
  EXPECT_GT(ended_count, 0);
  EXPECT_LT(ended_count, kSeedCount);
}

}  // namespace
}  // namespace memtide
