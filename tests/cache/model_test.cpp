// Seeded comparison of the cache with a map, while pages come and go and remote operations finish late,
// fail or return wrong bytes. A miss is always allowed; any value but the latest is not.
#include <absl/functional/function_ref.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>
#include <thread>

#include "base/system/parallel.h"
#include "tests/codec/sample_values.h"
#include "tools/sim/cache/cache_harness.h"

namespace memtide {
namespace {

constexpr FakeNetwork::Faults kFaults{
    .failure_rate = 0.02, .corruption_rate = 0.02, .wrong_page_rate = 0.02, .refusal_rate = 0.05};
constexpr uint32_t kLocalPages = 24;

// Checks each reply, in the order of execution, against the latest acknowledged value.
class Model {
 public:
  void check_result(const Operation& operation, const Reply& reply, UnixSeconds now) {
    const std::string key(operation.key);
    SCOPED_TRACE(fmt::format("opcode {} on {}", static_cast<int>(operation.opcode), key));
    const auto found = items_.find(key);
    const bool is_present =
        found != items_.end() && (found->second.expiry == 0 || found->second.expiry > now);
    if (reply.was_unavailable && operation.opcode != Opcode::kDelete) {
      if (is_present && operation.opcode == Opcode::kTouch)
        found->second.expiry = resolve_expiry(*operation.options->new_expiry, now);
      return;
    }
    const bool was_seen =
        reply.status == Status::kCasMismatch || reply.status == Status::kNotANumber ||
        (operation.opcode == Opcode::kAdd ? reply.status == Status::kNotStored
                                          : reply.status == Status::kOk && needs_current_item(operation) &&
                                                operation.opcode != Opcode::kDelete);
    if (was_seen) {
      ASSERT_TRUE(is_present);
    }
    const bool is_retrieval = operation.opcode == Opcode::kTouch && !operation.options->is_touch_only;
    if (reply.status == Status::kOk && operation.opcode != Opcode::kDelete) {
      check_success(operation, reply, items_[key]);
    } else if (operation.opcode == Opcode::kDelete || (!was_seen && operation.opcode != Opcode::kGet &&
                                                       !is_retrieval && reply.status != Status::kTooLarge)) {
      items_.erase(key);  // A mutation that found nothing is as final as a delete.
    }
  }

  uint64_t get_cas(const std::string& key) const { return items_.contains(key) ? items_.at(key).cas : 1; }
  void clear() { items_.clear(); }
  uint64_t get_hit_count() const { return hit_count_; }
  uint64_t get_truncated_hit_count() const { return truncated_hit_count_; }

 private:
  void check_success(const Operation& operation, const Reply& reply, Reply& item) {
    if (get_record_use(operation) == RecordUse::kNone) {
      item.expiry = reply.expiry;
      return;
    }
    std::string expected(operation.value);
    if (operation.opcode == Opcode::kAppend) expected = item.value + expected;
    if (operation.opcode == Opcode::kPrepend) expected += item.value;
    if (operation.opcode == Opcode::kIncrement) expected = std::to_string(std::stoull(item.value) + 1);
    if (operation.opcode == Opcode::kGet || operation.opcode == Opcode::kTouch) {
      ++hit_count_;
      truncated_hit_count_ += reply.is_truncated && needs_current_value(operation) ? 1 : 0;
      expected = item.value;
      ASSERT_EQ(std::tie(reply.cas, reply.client_flags), std::tie(item.cas, item.client_flags));
      ASSERT_TRUE(operation.opcode == Opcode::kTouch || reply.expiry == item.expiry);
    } else {
      ASSERT_NE(reply.cas, item.cas);
    }
    if (operation.options != nullptr && operation.options->expected_cas) {
      ASSERT_EQ(operation.options->expected_cas, item.cas);
    }
    ASSERT_EQ(reply.value, reply.is_truncated ? expected.substr(0, reply.value.size()) : expected);
    item = reply;
    item.value = expected;
  }

  std::map<std::string, Reply> items_;
  uint64_t hit_count_ = 0;
  uint64_t truncated_hit_count_ = 0;
};

// A connection that sends random batches.
class RandomClient {
 public:
  RandomClient(CacheHarness& harness, Model& model, uint32_t worker_index, uint64_t seed)
      : harness_(harness), model_(model), client_(harness, worker_index), random_(seed) {}

  void set_max_padding(size_t bytes) { max_padding_bytes_ = bytes; }
  // From now on, the padding is a row of `schema` and some random bytes.
  void set_schema(uint64_t schema) { schema_ = schema; }

  void discard_state() { client_.discard_state(); }
  bool is_waiting() const { return checked_count_ < operations_.size(); }

  // Runs until the next round trip, on keys that start with `key_prefix`.
  void run_step(std::string_view key_prefix, uint32_t key_count) {
    if (checked_count_ == operations_.size()) make_batch(key_prefix, key_count);
    const UnixSeconds now = harness_.get_unix_time();
    client_.resume_batch();
    for (; checked_count_ < client_.get_replies().size(); ++checked_count_)
      model_.check_result(operations_[checked_count_], client_.get_replies()[checked_count_], now);
  }

 private:
  std::string make_padding(size_t byte_count) {
    if (!schema_ || byte_count == 0) return std::string(byte_count, 'x');
    const uint64_t seed = random_();
    return make_row(*schema_, seed, std::min<size_t>(byte_count / 32, 64)) +
           make_random_bytes(seed, byte_count / 2);
  }

  void make_batch(std::string_view key_prefix, uint32_t key_count) {
    static constexpr std::array kOpcodes{
        Opcode::kGet,     Opcode::kGet,   Opcode::kGet,       Opcode::kGet,     Opcode::kGet,
        Opcode::kSet,     Opcode::kSet,   Opcode::kSet,       Opcode::kReplace, Opcode::kAppend,
        Opcode::kPrepend, Opcode::kTouch, Opcode::kIncrement, Opcode::kAdd,     Opcode::kDelete};
    operations_.clear();
    strings_.clear();
    options_.clear();
    for (size_t count = 1 + (random_() % 8); count > 0; --count) {
      const uint64_t key_index = random_() % (random_() % 4 == 0 ? 8 : key_count);
      const std::string& key = strings_.emplace_back(fmt::format("{}{}", key_prefix, key_index));
      const size_t padding =
          random_() % 4 == 0 ? 0 : random_() % (max_padding_bytes_ / (random_() % 50 == 0 ? 1 : 10));
      Operation operation{
          .opcode = kOpcodes[random_() % kOpcodes.size()],
          .is_result_ignored = random_() % 2 == 0,
          .client_flags = static_cast<uint32_t>(random_() % 3),
          .key = key,
          .value = strings_.emplace_back(std::to_string(random_() % 1'000'000'000) + make_padding(padding)),
          .expiry = random_() % 8 == 0 ? 2 : 0};
      if (operation.opcode == Opcode::kTouch) {
        OperationOptions& options = options_.emplace_back(
            OperationOptions{.new_expiry = random_() % 4, .is_touch_only = random_() % 2 == 0});
        if (options.is_touch_only) options.record_use = RecordUse::kNone;
        operation.options = &options;
      } else if (operation.opcode == Opcode::kSet && random_() % 4 == 0) {
        operation.options = &options_.emplace_back(OperationOptions{.expected_cas = model_.get_cas(key)});
      }
      operations_.push_back(operation);
    }
    client_.start_batch(operations_);
    checked_count_ = 0;
  }

  CacheHarness& harness_;
  Model& model_;
  TestClient client_;
  std::mt19937_64 random_;
  std::vector<Operation> operations_;
  std::deque<std::string> strings_;
  std::deque<OperationOptions> options_;
  size_t checked_count_ = 0;
  size_t max_padding_bytes_ = 6000;
  std::optional<uint64_t> schema_;
};

// Acts as the tracker and the transport.
class RandomTrader {
 public:
  RandomTrader(CacheHarness& harness, uint64_t seed) : harness_(harness), random_(seed) {}

  void trade_once() {
    const Incarnation lender = 1 + (random_() % CacheHarness::kLenderCount);
    const uint32_t page_count = 1 + (random_() % 8);
    if (has_replicas_) trade_replica_pages();
    switch (random_() % 8) {
      case 0:
        harness_.recall_pages(lender, page_count);
        break;
      case 1:
        harness_.get_cache().release_remote_pages(lender, page_count);
        break;
      case 2:
        harness_.get_lender(lender).set_suspect(random_() % 4 == 0);
        if (random_() % 2 == 0)
          harness_.get_lender(lender).set_silent(harness_.get_lender(lender).is_suspect());
        break;
      case 3:
        trade_local_pages();
        break;
      case 4:
        harness_.advance_time(std::chrono::milliseconds(random_() % 400));
        break;
      default:
        if (harness_.get_usage().remote_pages < 64) harness_.lease_pages(lender, page_count);
    }
  }

  void enable_replicas() { has_replicas_ = true; }
  uint32_t get_requested_count() const { return requested_count_; }

  void trade_local_pages() {
    if (requested_count_ == 0) {
      requested_count_ = 1 + (random_() % (kLocalPages - kMinTenantPages));
      harness_.release_local_pages(requested_count_);
    } else if (harness_.get_released_local_count() == requested_count_) {
      harness_.restore_local_pages();
      requested_count_ = 0;
    }
  }

 private:
  void trade_replica_pages() {
    Cache& cache = harness_.get_cache();
    const Incarnation lender = 1 + (random_() % CacheHarness::kLenderCount);
    const uint32_t page_count = 1 + (random_() % 8);
    harness_.advance_time(std::chrono::seconds(1));  // Segments that live for a moment get no replica.
    switch (random_() % 8) {
      case 0:
        return cache.release_replica_pages(page_count);
      case 1:
        return cache.promote_replica_pages(cache.list_replica_pages(random_() % 2 * lender, page_count));
      default:
        if (cache.get_replica_report(harness_.get_time()).page_count < 64)
          harness_.lease_replica_pages(lender, page_count);
    }
  }

  CacheHarness& harness_;
  std::mt19937_64 random_;
  bool has_replicas_ = false;
  uint32_t requested_count_ = 0;
};

// After the faults end, every requested page is released, and a flush leaves no entry, byte or page behind.
void expect_no_leak(CacheHarness& harness, const RandomTrader& trader) {
  harness.get_network().set_faults({});
  harness.run_maintenance_step();  // A failed transfer delays the next ones from the step that finds it.
  harness.advance_time(std::chrono::seconds(10));
  harness.get_cache().release_replica_pages(UINT32_MAX);
  for (const Incarnation lender : {1, 2}) {
    harness.get_lender(lender).set_suspect(false);
    harness.get_cache().release_remote_pages(lender, UINT32_MAX);
  }
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_released_local_count(), trader.get_requested_count());
  EXPECT_EQ(harness.get_usage().remote_pages, 0);
  EXPECT_EQ(harness.count_leased_pages(1) + harness.count_leased_pages(2), 0);
  harness.restore_local_pages();
  TestClient(harness).flush_items();
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_usage().item_count, 0);
  EXPECT_EQ(harness.get_usage().live_bytes, 0);
  uint64_t removal_count = 0;
  for (const Cause cause : kRemovalCauses) removal_count += harness.get_counter(get_removal_counter(cause));
  EXPECT_EQ(removal_count, harness.get_counter(Counter::kStoredItems));
  EXPECT_EQ(harness.get_usage().dictionary_count, 0);
  harness.release_local_pages(kLocalPages - kMinTenantPages);
  harness.finish_maintenance();
  EXPECT_EQ(harness.get_released_local_count(), kLocalPages - kMinTenantPages);
  // What is left is the index, the reserve, and no segment.
  const CacheUsage usage = harness.get_usage();
  EXPECT_GE(usage.free_local_pages + usage.index_pages + 1, kMinTenantPages);
}

// Runs two maintenance threads, and a client on each worker. Returns their hits.
uint64_t run_workers(CacheHarness& harness, uint32_t worker_count, uint64_t seed,
                     absl::FunctionRef<void(uint32_t worker, RandomClient& client, int step)> finish_step,
                     int step_count = 8000) {
  std::atomic<uint64_t> hit_count = 0;
  std::atomic<uint64_t> truncated_hit_count = 0;
  const auto run_maintenance = [&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      if (!harness.run_maintenance_step() && !harness.get_network().deliver_transfer())
        std::this_thread::yield();
    }
  };
  const std::array maintenance_threads{std::jthread(run_maintenance), std::jthread(run_maintenance)};
  run_in_parallel(worker_count, worker_count, [&](uint32_t worker) {
    Model model;
    RandomClient client(harness, model, worker, (seed * worker_count) + worker);
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      // A wait for space lasts as long as another thread is descheduled, so it does not use up steps.
      do {
        client.run_step(fmt::format("worker{}:", worker), 1300);
      } while (client.is_waiting() && harness.get_cache().has_stalled_writer());
      finish_step(worker, client, step);
    }
    hit_count += model.get_hit_count();
    truncated_hit_count += model.get_truncated_hit_count();
  });
  // TestClient does not read a chunk that the maintenance thread uploads after the lookup.
  EXPECT_LE(truncated_hit_count, hit_count / 100);
  return hit_count;
}

class ModelTest : public testing::TestWithParam<uint64_t> {};

// Jobs, transfers and the clients' batches are unfinished.
void upgrade_cache(CacheHarness& harness, std::deque<RandomClient>& clients) {
  const std::vector<std::string> manifest = harness.save_manifest();
  const uint64_t item_count = harness.get_usage().item_count;
  const CacheCounters counters = harness.get_cache().get_counters();
  for (RandomClient& client : clients) client.discard_state();
  const Result<> restored = harness.restore_manifest(manifest);
  ASSERT_TRUE(restored) << restored.error();
  EXPECT_EQ(harness.get_usage().item_count, item_count);
  EXPECT_EQ(harness.get_cache().get_counters().values, counters.values);
}

// Likewise. The last round of the copy follows a random part of an earlier one.
void move_cache(CacheHarness& harness, std::deque<RandomClient>& clients, std::mt19937_64& random) {
  for (RandomClient& client : clients) client.discard_state();
  const uint64_t item_count = harness.get_usage().item_count;
  const Result<> moved = harness.finish_move({.steady_clock_shift = std::chrono::hours(random() % 100),
                                              .lost_lender = random() % 16,
                                              .promotes_replicas = random() % 8 == 0});
  ASSERT_TRUE(moved) << moved.error();
  EXPECT_EQ(harness.get_usage().item_count, item_count);
}

void run_interleaved_connections(uint64_t seed, size_t max_padding_bytes, uint32_t key_count,
                                 bool has_replicas = false, bool has_upgrades = false,
                                 bool has_moves = false) {
  CacheHarness harness({.local_pages = kLocalPages,
                        .remote_pages = 48,
                        .seed = seed,
                        .compresses_values = (has_upgrades || has_moves) && seed % 4 == 0,
                        .can_move = has_moves});
  harness.get_network().set_faults(kFaults);
  Model model;
  std::deque<RandomClient> clients;
  for (uint64_t index = 0; index < 4; ++index) clients.emplace_back(harness, model, 0, (seed * 4) + index);
  for (RandomClient& client : clients) client.set_max_padding(max_padding_bytes);
  RandomTrader trader(harness, seed);
  if (has_replicas) trader.enable_replicas();
  std::mt19937_64 random(seed);
  for (int step = 0; step < 30'000 && !testing::Test::HasFailure(); ++step) {
    clients[random() % clients.size()].run_step("key", key_count);
    for (uint64_t count = random() % 4; count > 0; --count) harness.run_maintenance_step();
    if (random() % 2 == 0) harness.get_network().deliver_transfer();
    if (random() % 50 == 0) trader.trade_once();
    const bool is_flushing = random() % 10'000 == 0;
    if (is_flushing) {
      TestClient(harness).flush_items();
      model.clear();
    }
    if (has_upgrades && (is_flushing || random() % 150 == 0)) upgrade_cache(harness, clients);
    if (has_moves && random() % 4 == 0) harness.copy_slots(random() % 4);
    if (has_moves && (is_flushing || random() % 600 == 0)) move_cache(harness, clients, random);
  }
  EXPECT_GT(model.get_hit_count(), 5000);
  EXPECT_GT(harness.get_counter(Counter::kRemoteHits), 500);
  EXPECT_EQ(model.get_truncated_hit_count(), 0);
  EXPECT_EQ(harness.get_cache().get_replica_report(harness.get_time()).written_bytes > kMiB, has_replicas);
  clients.clear();  // An unfinished batch can refer to a chain.
  expect_no_leak(harness, trader);
}

TEST_P(ModelTest, InterleavedConnectionsSeeOnlyTheLatestValue) {
  run_interleaved_connections(GetParam(), 6000, 4000);
}

TEST_P(ModelTest, InterleavedConnectionsSeeOnlyTheLatestValueWithReplicas) {
  const bool has_chains = GetParam() % 2 == 0;
  run_interleaved_connections(GetParam(), has_chains ? 15'000 : 6000, has_chains ? 2000 : 4000,
                              /*has_replicas=*/true);
}

// With even seeds half of the values are chains, and otherwise a third.
TEST_P(ModelTest, InterleavedConnectionsSeeOnlyTheLatestChain) {
  const bool is_even = GetParam() % 2 == 0;
  run_interleaved_connections(GetParam(), is_even ? 30'000 : 15'000, is_even ? 800 : 2000);
}

TEST_P(ModelTest, InterleavedConnectionsSeeOnlyTheLatestValueAcrossUpgrades) {
  const bool is_even = GetParam() % 2 == 0;
  run_interleaved_connections(GetParam(), is_even ? 6000 : 15'000, is_even ? 4000 : 2000,
                              /*has_replicas=*/GetParam() > 4, /*has_upgrades=*/true);
}

TEST_P(ModelTest, InterleavedConnectionsSeeOnlyTheLatestValueAcrossMoves) {
  const bool is_even = GetParam() % 2 == 0;
  run_interleaved_connections(GetParam(), is_even ? 6000 : 15'000, is_even ? 4000 : 2000,
                              /*has_replicas=*/GetParam() > 4, /*has_upgrades=*/false, /*has_moves=*/true);
}

TEST_P(ModelTest, ConcurrentWorkersSeeOnlyTheLatestValue) {
  constexpr uint32_t kWorkerCount = 3;
  const uint64_t seed = GetParam();
  CacheHarness harness({.local_pages = kLocalPages,
                        .remote_pages = 48,
                        .worker_count = kWorkerCount,
                        .job_thread_count = 3,
                        .seed = seed});
  harness.get_network().set_faults(kFaults);
  RandomTrader trader(harness, seed);
  const uint64_t hit_count =
      run_workers(harness, kWorkerCount, seed, [&](uint32_t worker, RandomClient&, int step) {
        if (worker == 0 && step % 20 == 0) trader.trade_once();
      });
  EXPECT_GT(hit_count, 3000);
  expect_no_leak(harness, trader);
}

TEST_P(ModelTest, ConcurrentWorkersSeeOnlyTheLatestValueWithReplicas) {
  constexpr uint32_t kWorkerCount = 2;
  CacheHarness harness(
      {.local_pages = kLocalPages, .remote_pages = 48, .worker_count = kWorkerCount, .seed = GetParam()});
  harness.get_network().set_faults(kFaults);
  RandomTrader trader(harness, GetParam());
  trader.enable_replicas();
  const auto trade_pages = [&](uint32_t worker, RandomClient&, int step) {
    if (worker == 0 && step % 20 == 0) trader.trade_once();
  };
  EXPECT_GT(run_workers(harness, kWorkerCount, GetParam(), trade_pages, /*step_count=*/3000), 500);
  expect_no_leak(harness, trader);
}

// Compressed values are records and chains in both tiers, and their dictionaries are replaced and freed.
TEST_P(ModelTest, ConcurrentWorkersSeeOnlyTheLatestValueWhileDictionariesRotate) {
  constexpr uint32_t kWorkerCount = 3;
  const uint64_t seed = GetParam();
  CacheHarness harness({.local_pages = kLocalPages,
                        .remote_pages = 48,
                        .worker_count = kWorkerCount,
                        .job_thread_count = 3,
                        .seed = seed,
                        .compresses_values = true});
  harness.get_network().set_faults(kFaults);
  RandomTrader trader(harness, seed);
  std::atomic<uint32_t> max_dictionary_count = 0;
  const uint64_t hit_count = run_workers(
      harness, kWorkerCount, seed,
      [&](uint32_t worker, RandomClient& client, int step) {
        client.set_schema(step / 1000);
        client.set_max_padding(seed % 2 == 0 ? 30'000 : 8000);
        if (step % 100 == 0) harness.finish_maintenance();  // Compression takes only spare time.
        if (worker != 0) return;
        if (step % 20 == 0) trader.trade_once();
        if (step % 1000 == 0) {  // Restarts the training schedule.
          harness.get_cache().set_compression_enabled(false);
          harness.get_cache().set_compression_enabled(true);
        }
        max_dictionary_count = std::max(max_dictionary_count.load(), harness.get_usage().dictionary_count);
      },
      /*step_count=*/12'000);
  EXPECT_GT(hit_count, 3000);
  EXPECT_GE(max_dictionary_count, 2);
  expect_no_leak(harness, trader);
}

// Segments and index blocks move to release pages, while workers read them.
TEST_P(ModelTest, ConcurrentWorkersSeeOnlyTheLatestValueWhileLocalPagesAreReleased) {
  constexpr uint32_t kWorkerCount = 3;
  const uint64_t seed = GetParam();
  const uint32_t scale = seed % 2 == 0 ? 1 : 8;  // Pages of 4 and of 16 slots.
  CacheHarness harness({.page_bytes = scale * 16 * 1024,
                        .local_pages = kLocalPages,
                        .worker_count = kWorkerCount,
                        .job_thread_count = 3,
                        .seed = seed});
  RandomTrader trader(harness, seed);
  const uint64_t hit_count =
      run_workers(harness, kWorkerCount, seed, [&](uint32_t worker, RandomClient& client, int step) {
        client.set_max_padding(size_t{scale} * (step % 4000 < 30 ? 6000 : 1500));
        if (worker != 0) return;
        if (step % 20 == 0) trader.trade_local_pages();
        if (step == 2000) harness.lease_pages(1, 8);
        if (step == 3000) harness.get_cache().release_remote_pages(1, 8);
      });
  EXPECT_GT(hit_count, 3000);
  expect_no_leak(harness, trader);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range<uint64_t>(1, 9));

// Workers race on one key while its segments are cleaned.
TEST(ConcurrencyTest, NoIncrementIsLost) {
  constexpr uint32_t kWorkerCount = 3;
  constexpr uint32_t kIncrementCount = 5000;
  CacheHarness harness({.local_pages = 64, .worker_count = kWorkerCount});
  TestClient(harness).set("counter", "0");
  run_in_parallel(kWorkerCount, kWorkerCount, [&](uint32_t worker) {
    TestClient client(harness, worker);
    for (uint32_t count = 0; count < kIncrementCount; ++count) {
      client.execute_operation({.opcode = Opcode::kIncrement, .key = "counter"});
      client.set(fmt::format("filler{}:{}", worker, count % 500), std::string(200, 'f'));
    }
  });
  EXPECT_EQ(TestClient(harness).get("counter"), std::to_string(kWorkerCount * kIncrementCount));
}

// The writers take every free slot, and must not take the space that the cleaner has opened.
TEST(ConcurrencyTest, SaturatingOverwritesEvictNothingThatFits) {
  constexpr uint32_t kWorkerCount = 3;
  CacheHarness harness({.page_bytes = 64 * kKiB, .local_pages = 16, .worker_count = kWorkerCount});
  run_in_parallel(kWorkerCount, kWorkerCount, [&](uint32_t worker) {
    TestClient client(harness, worker);
    std::mt19937 random(worker);
    const std::string value(400, 'v');
    for (int count = 0; count < 30'000; ++count) {
      client.execute_operation(
          {.opcode = Opcode::kSet, .key = std::to_string(random() % 1000), .value = value});
    }
  });
  EXPECT_EQ(harness.get_counter(Counter::kEvictedItems), 0);
  EXPECT_EQ(harness.get_usage().item_count, 1000);
}

// An append that read its source before a flush must not publish it afterwards.
TEST(ConcurrencyTest, NoAppendCarriesAValueAcrossAFlush) {
  CacheHarness harness({.local_pages = 64, .worker_count = 2});
  const std::jthread appender([&](const std::stop_token& stop) {
    TestClient client(harness, 1);
    while (!stop.stop_requested()) client.execute_operation({.opcode = Opcode::kAppend, .key = "key"});
  });
  TestClient client(harness);
  for (int round = 0; round < 2000; ++round) {
    client.set("key", "old");
    client.flush_items();
    for (int count = 0; count < 10; ++count) ASSERT_EQ(client.get("key"), std::nullopt);
  }
}

}  // namespace
}  // namespace memtide
