// PageReader over TCP. Each worker has one connection to each lender that it reads from. All reads that
// start in one iteration of the worker's loop leave in one send for each lender.
//
// While a connection is silent, the reader takes three steps. First it sends a few empty reads, which make
// TCP repair a lost segment at once. At the LinkController's deadline it fails the reads that are not
// required, and further ones until bytes arrive. At `read_timeout` the lender becomes suspect. Silence counts
// only while this thread runs, so a pause of the borrower fails nothing.
//
// Required reads wait on, since the lender may be slow or paused. They fail when their wait is over, and when
// a probe finds the lender healthy: their caller then repeats them on a connection without TCP's backoff.
//
// During an outage's wait, the reader sends empty reads to all other lenders. Those that have failed too thus
// become suspect meanwhile, and do not each add a `read_timeout` to the requests behind the wait.
//
// A read that has an alternative page goes there instead of failing or waiting, and within the HedgeBudget
// already once the silence exceeds the lender's p99.
//
// Not thread-safe. Destroy it only after its loop has stopped permanently.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "memory/page_io.h"
#include "transport/flow_control/read_hedging.h"
#include "transport/page/latency_injector.h"
#include "transport/page/lender_monitor.h"

namespace memtide {

class TcpPageReader final : public PageReader {
 public:
  TcpPageReader(asio::io_context& context, LenderMonitor& monitor, const PageIoSettings& settings);

  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override;
  Duration get_read_timeout() const override { return settings_.get_read_timeout(); }

 private:
  class Link;
  using LinkPointer = std::shared_ptr<Link>;

  // One call of read.
  struct Batch {
    std::span<PageRead> reads;
    size_t unfinished_count = 0;
    std::function<void()> on_complete;
  };

  // The required reads of a closed connection. They fail only once a repetition can succeed, or cannot wait.
  struct HeldReads {
    std::shared_ptr<Lender> lender;
    std::vector<uint64_t> tags;
    Duration
        outage{};  // The time for which the lender has answered nothing, as far as checks have observed it.
    TimePoint check_time;
  };

  PageRead& get_read(uint64_t tag) const;
  void send_read(uint64_t tag, TimePoint now);
  void prepare_alternative(const PageRead& read, TimePoint now);
  bool can_switch(const PageRead& read) const;
  // complete_batches sends it. The caller has detached the read from its request.
  void switch_read(uint64_t tag);
  bool try_fail_over(uint64_t tag);
  void schedule_flush();
  void fail_delayed_read(uint64_t tag);
  // Returns true if no read is left.
  bool check_held_reads(HeldReads& held, TimePoint now);
  uint32_t allocate_batch(std::span<PageRead> reads, std::function<void()> on_complete);
  void finish_read(uint32_t batch_index);
  void complete_batches();

  const LinkPointer& get_link(Lender& lender);
  void flush_links();
  Duration get_check_interval() const;
  void schedule_check(TimePoint time);
  void check_links();
  void probe_usable_lenders(TimePoint now);

  asio::io_context& context_;
  LenderMonitor& monitor_;
  const PageIoSettings& settings_;
  LatencyInjector latency_injector_;

  absl::flat_hash_map<const Lender*, LinkPointer> links_;  // A link keeps its lender alive.
  // Keeps the lenders of alternatives alive, until they are removed.
  absl::flat_hash_map<const Lender*, std::shared_ptr<Lender>> alternative_lenders_;
  HedgeBudget hedge_budget_;
  bool has_unflushed_alternative_ = false;
  std::vector<uint64_t> switched_tags_;
  std::vector<HeldReads> held_reads_;
  std::vector<LinkPointer> unflushed_links_;
  bool is_flush_scheduled_ = false;
  std::vector<Batch> batches_;
  std::vector<uint32_t> free_batches_;
  std::vector<uint32_t> finished_batches_;
  asio::steady_timer check_timer_;
  TimePoint check_time_ = TimePoint::max();
  TimePoint next_probe_time_;
};

}  // namespace memtide
