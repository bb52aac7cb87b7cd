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
#include "tests/transport/test_peer.h"

namespace memtide {
namespace {

constexpr Incarnation kBorrower = 1;
constexpr uint32_t kPageBytes = kMiB;

// One borrower with all pages of its lenders written.
struct Fleet {
  explicit Fleet(int64_t lender_count) {
    set_log_level("error");
    const std::string image(kPageBytes, 'x');
    for (Incarnation incarnation = kBorrower + 1; std::ssize(lenders) < lender_count; ++incarnation) {
      TestPeer& peer =
          lenders.emplace_back(TestPeerOptions{.incarnation = incarnation, .page_bytes = kPageBytes});
      const auto lender = std::make_shared<Lender>(incarnation, peer.get_address());
      for (PageIndex page = 0; page < TestPeer::kPageCount; ++page) {
        peer.get_transport().get_fence().grant_page({kBorrower, page, 1});
        pages.push_back({lender, page, 1});
        if (!borrower.write_page(pages.back(), image)) throw std::runtime_error("cannot write a page");
      }
    }
  }

  std::list<TestPeer> lenders;
  TestPeer borrower{{.incarnation = kBorrower, .page_bytes = kPageBytes}};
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

void measure_page_writes(benchmark::State& state) {
  std::counting_semaphore<> completions(0);
  Fleet fleet(state.range(0));
  const std::string image(kPageBytes, 'y');
  size_t page_index = 0;
  while (state.KeepRunning()) {
    page_index = (page_index + TestPeer::kPageCount + 1) % fleet.pages.size();
    while (!fleet.borrower.get_transport().get_page_transfer().try_write(
        fleet.pages[page_index], 0, image, [&](bool) { completions.release(); })) {
      completions.acquire();
    }
  }
  state.SetBytesProcessed(state.iterations() * kPageBytes);
}

BENCHMARK(measure_item_reads)
    ->ArgNames({"lenders", "connections", "batch", "injected_us", "bytes"})
    ->ArgsProduct({{1}, {1}, {1}, {0}, {300, 2000, 16'000, 200'000}})
    ->ArgsProduct({{1}, {1}, {1}, {50, 500}, {300}})
    ->ArgsProduct({{8}, {1, 8, 64}, {16}, {0}, {300}})
    ->MeasureProcessCPUTime()
    ->UseRealTime();
BENCHMARK(measure_page_writes)->ArgName("lenders")->Arg(1)->Arg(8)->MeasureProcessCPUTime()->UseRealTime();

}  // namespace
}  // namespace memtide
