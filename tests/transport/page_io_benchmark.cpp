// Measures the page transport alone, between peers in one process on loopback. It needs libbenchmark-dev:
//
//   cmake --build build --target page_io_benchmark && build/tests/page_io_benchmark
//
// CPU time is that of the whole process, so it covers the borrower and the lenders.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <latch>
#include <list>
#include <random>
#include <semaphore>

#include "base/log.h"
#include "base/random.h"
#include "crypto/aes_gcm.h"
#include "tests/transport/test_peer.h"

namespace memtide {
namespace {

constexpr Incarnation kBorrower = 1;
constexpr uint32_t kPageBytes = kMiB;

// One borrower with all pages of its lenders written.
struct Fleet {
  explicit Fleet(int64_t lender_count, uint32_t thread_count = 1)
      : borrower({.incarnation = kBorrower, .page_bytes = kPageBytes, .thread_count = thread_count}) {
    set_log_level("error");
    const std::string image(kPageBytes, 'x');
    for (Incarnation incarnation = kBorrower + 1; std::ssize(lenders) < lender_count; ++incarnation) {
      TestPeer& peer =
          lenders.emplace_back(TestPeerOptions{.incarnation = incarnation, .page_bytes = kPageBytes});
      const auto lender = std::make_shared<Lender>(incarnation, peer.get_address());
      lender->set_lease_deadline(TimePoint::max());
      for (PageIndex page = 0; page < TestPeer::kPageCount; ++page) {
        peer.get_transport().get_fence().grant_page({kBorrower, page, 1});
        pages.push_back({lender, page, 1});
        if (!borrower.write_page(pages.back(), image)) throw std::runtime_error("cannot write a page");
      }
    }
  }

  std::list<TestPeer> lenders;
  TestPeer borrower;
  std::vector<RemotePage> pages;
};

// Models one client connection: it reads a batch of random items, and the next when that completes.
class ReadLoop {
 public:
  ReadLoop(Fleet& fleet, size_t batch_size, uint32_t item_bytes, uint32_t seed)
      : fleet_(fleet),
        item_bytes_(item_bytes),
        reads_(batch_size),
        items_(batch_size * item_bytes),
        random_(seed) {}

  void read_batches(int batch_count, std::latch& finished) {
    if (batch_count == 0) {
      finished.count_down();
      return;
    }
    for (size_t index = 0; index < reads_.size(); ++index) {
      const RemotePage& page = fleet_.pages[random_() % fleet_.pages.size()];
      const auto offset = static_cast<uint32_t>(random_() % (kPageBytes - item_bytes_));
      reads_[index] = {page.lender.get(),           page.page, page.generation, offset, item_bytes_,
                       &items_[index * item_bytes_]};
    }
    start_time_ = Clock::now();
    fleet_.borrower.get_reader().start_reads(reads_, [this, batch_count, &finished] {
      latencies.push_back(Clock::now() - start_time_);
      if (!std::ranges::all_of(reads_, &PageRead::has_succeeded)) throw std::runtime_error("a read failed");
      read_batches(batch_count - 1, finished);
    });
  }

  std::vector<Duration> latencies;

 private:
  Fleet& fleet_;
  uint32_t item_bytes_;
  std::vector<PageRead> reads_;
  std::vector<char> items_;
  std::minstd_rand random_;
  TimePoint start_time_;
};

void measure_item_reads(benchmark::State& state) {
  constexpr int kBatchesPerIteration = 200;
  Fleet fleet(state.range(0));
  fleet.borrower.get_transport().get_page_io_settings().injected_latency =
      std::chrono::microseconds(state.range(3));
  std::list<ReadLoop> loops;
  while (std::ssize(loops) < state.range(1))
    loops.emplace_back(fleet, state.range(2), state.range(4), loops.size() + 1);
  while (state.KeepRunningBatch(kBatchesPerIteration * state.range(1) * state.range(2))) {
    std::latch finished(std::ssize(loops));
    boost::asio::post(fleet.borrower.get_worker_loop(), [&] {
      for (ReadLoop& loop : loops) loop.read_batches(kBatchesPerIteration, finished);
    });
    finished.wait();
  }
  std::vector<Duration>& latencies = loops.front().latencies;
  std::ranges::sort(latencies);
  state.counters["p50_us"] = to_seconds(latencies[latencies.size() / 2]) * 1e6;
  state.counters["p99_us"] = to_seconds(latencies[latencies.size() * 99 / 100]) * 1e6;
}

// Starts transfers as a cache does: whenever a lender has capacity and a buffer is free.
class TransferDriver {
 public:
  explicit TransferDriver(Fleet& fleet) : fleet_(fleet), transfer_(fleet.borrower.get_page_transfer()) {}

  TransferBuffer reserve_buffer() {
    TransferBuffer buffer;
    wait_for_capacity([&] { return (buffer = transfer_.try_reserve_buffer(kPageBytes)) != nullptr; });
    return buffer;
  }

  // Returns a page of any of the lenders from `first_lender` to `last_lender`.
  PageExtent find_page(size_t first_lender, size_t last_lender) {
    const RemotePage* page = nullptr;
    wait_for_capacity([&] {
      for (size_t count = first_lender; count <= last_lender; ++count) {
        const size_t lender = first_lender + (random_() % (last_lender - first_lender + 1));
        page = &fleet_.pages[(lender * TestPeer::kPageCount) + (random_() % TestPeer::kPageCount)];
        if (transfer_.has_capacity(*page->lender, Clock::now())) return true;
      }
      return false;
    });
    return {*page, 0, kPageBytes};
  }

 private:
  void wait_for_capacity(const std::function<bool()>& has_capacity) {
    while (!has_capacity()) {
      const auto change = std::make_shared<std::binary_semaphore>(0);
      transfer_.wait_for_capacity([change] { change->release(); });
      if (has_capacity()) return;
      std::ignore = change->try_acquire_for(std::chrono::milliseconds(1));
    }
  }

  Fleet& fleet_;
  PageTransfer& transfer_;
  std::minstd_rand random_{generate_secret()};
};

void check_success(bool has_succeeded) {
  if (!has_succeeded) throw std::runtime_error("a transfer failed");
}

// Runs `start_transfer` on `thread_count` threads, each time for one page.
void run_transfers(benchmark::State& state, Fleet& fleet, int64_t thread_count,
                   const std::function<void(TransferDriver&, PageTransfer::Callback)>& start_transfer) {
  constexpr int kPagesPerThread = 1000;
  while (state.KeepRunningBatch(kPagesPerThread * thread_count)) {
    const auto finished = std::make_shared<std::latch>(kPagesPerThread * thread_count);
    std::vector<std::jthread> threads;
    while (std::ssize(threads) < thread_count) {
      threads.emplace_back([&] {
        TransferDriver driver(fleet);
        for (int count = 0; count < kPagesPerThread; ++count) {
          start_transfer(driver, [finished](bool has_succeeded) {
            check_success(has_succeeded);
            finished->count_down();
          });
        }
      });
    }
    finished->wait();
  }
  state.SetBytesProcessed(state.iterations() * kPageBytes);
}

// With `record_bytes`, each buffer is first filled with encrypted records of that size.
void measure_uploads(benchmark::State& state) {
  Fleet fleet(state.range(0), state.range(1));
  const auto record_bytes = static_cast<size_t>(state.range(2));
  const std::unique_ptr<AesGcm> cipher = make_aes_gcm({});
  const std::string plaintext(256 * size_t{kPageBytes}, 'x');
  std::atomic<size_t> page_count = 0;
  run_transfers(
      state, fleet, state.range(1), [&](TransferDriver& driver, PageTransfer::Callback on_complete) {
        TransferBuffer buffer = driver.reserve_buffer();
        const char* const source = &plaintext[page_count++ * kPageBytes % plaintext.size()];
        for (size_t offset = 0; record_bytes > 0 && offset + record_bytes <= kPageBytes;
             offset += record_bytes)
          cipher->encrypt_message(0, {}, {source + offset, record_bytes - AesGcm::kTagBytes},
                                  buffer.get() + offset);
        fleet.borrower.get_page_transfer().start_write(driver.find_page(0, fleet.lenders.size() - 1),
                                                       std::move(buffer), std::move(on_complete));
      });
}

// Moves pages from the first lender to the others.
void measure_drain(benchmark::State& state) {
  Fleet fleet(state.range(0), state.range(1));
  PageTransfer& transfer = fleet.borrower.get_page_transfer();
  run_transfers(state, fleet, 1, [&](TransferDriver& driver, const PageTransfer::Callback& on_complete) {
    const TransferBuffer buffer = driver.reserve_buffer();
    const PageExtent target = driver.find_page(1, fleet.lenders.size() - 1);
    transfer.start_read({driver.find_page(0, 0)}, buffer, [=, &transfer](bool has_succeeded) {
      check_success(has_succeeded);
      transfer.start_write(target, buffer, on_complete);
    });
  });
}

BENCHMARK(measure_item_reads)
    ->ArgNames({"lenders", "connections", "batch", "injected_us", "bytes"})
    ->ArgsProduct({{1}, {1}, {1}, {0}, {300, 2000, 16'000, 200'000}})
    ->ArgsProduct({{1}, {1}, {1}, {50, 500}, {300}})
    ->ArgsProduct({{8}, {1, 8, 64}, {16}, {0}, {300}})
    ->MeasureProcessCPUTime()
    ->UseRealTime();
BENCHMARK(measure_uploads)
    ->ArgNames({"lenders", "threads", "record_bytes"})
    ->ArgsProduct({{1}, {1}, {0, 340, 2040, 16'040, 262'144}})
    ->ArgsProduct({{4}, {1, 4}, {0, 16'040}})
    ->MeasureProcessCPUTime()
    ->UseRealTime();
BENCHMARK(measure_drain)
    ->ArgNames({"lenders", "threads"})
    ->ArgsProduct({{4}, {1, 4}})
    ->MeasureProcessCPUTime()
    ->UseRealTime();

}  // namespace
}  // namespace memtide
