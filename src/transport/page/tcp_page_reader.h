// PageReader over TCP. Each worker has one connection to each lender that it reads from. All reads that
// start in one iteration of the worker's loop leave in one send for each lender.
//
// A read that takes much longer than the worker's median round trip is stalled. The reader then sends a few
// empty reads, which make TCP repair a lost segment at once instead of after 200 ms, and reports
// the time for which it saw the stall continue.
//
// Not thread-safe. Destroy it only after its loop has stopped permanently.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "memory/page_io.h"
#include "transport/page/latency_injector.h"
#include "transport/page/lender_monitor.h"

namespace memtide {

class TcpPageReader final : public PageReader {
 public:
  TcpPageReader(asio::io_context& context, const PeerConnector& connector, LenderMonitor& monitor,
                const PageIoSettings& settings);

  void read(std::span<PageRead> reads, std::function<void()> on_complete) override;

 private:
  struct Link;
  using LinkPointer = std::shared_ptr<Link>;

  // One call of read.
  struct Batch {
    size_t unfinished_count = 0;
    std::function<void()> on_complete;
  };

  uint32_t allocate_batch(std::function<void()> on_complete);
  void finish_read(uint32_t batch_index);
  void complete_batches();

  const LinkPointer& get_link(Lender& lender);
  asio::awaitable<void> connect_link(LinkPointer link);
  void flush_links();
  void send_requests(const LinkPointer& link);
  void wait_for_replies(const LinkPointer& link);
  // Returns true if more may have arrived.
  bool receive_replies(const LinkPointer& link);
  bool parse_replies(Link& link, std::span<const char> bytes);
  void fail_reads(Link& link, std::string_view cause);
  void close_link(const LinkPointer& link);
  void fail_link(const LinkPointer& link, std::string_view cause);

  void schedule_check(TimePoint time);
  void check_links();
  // When a read that is sent at `send_time` counts as stalled.
  TimePoint get_stall_time(TimePoint send_time) const;
  TimePoint get_check_time(const Link& link) const;
  void check_link(const LinkPointer& link, TimePoint now);

  asio::io_context& context_;
  const PeerConnector& connector_;
  LenderMonitor& monitor_;
  const PageIoSettings& settings_;
  LatencyInjector latency_injector_;

  absl::flat_hash_map<const Lender*, LinkPointer> links_;  // A link keeps its lender alive.
  std::vector<LinkPointer> unflushed_links_;
  bool is_flush_scheduled_ = false;
  std::vector<Batch> batches_;
  std::vector<uint32_t> free_batches_;
  std::vector<uint32_t> finished_batches_;
  std::vector<char> receive_buffer_;
  Duration median_round_trip_ = std::chrono::microseconds(500);  // A running estimate, over all lenders.
  TimePoint eager_check_end_time_;
  asio::steady_timer check_timer_;
  TimePoint check_time_ = TimePoint::max();
};

}  // namespace memtide
