// Starts the remote reads of all of a worker's connections together, a few times in each round trip. A packet
// costs both servers several times the CPU of the item that it carries, and with many lenders the reads of
// one connection rarely share one. A read after a quiet interval starts at once, and so does every read on a
// fast network. See journal/overloaded-connections.md.
//
// Not thread-safe. Destroy it only after its loop has stopped permanently.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>
#include <memory>
#include <vector>

#include "memory/page_io.h"

namespace memtide {

class CoalescingPageReader final : public PageReader {
 public:
  CoalescingPageReader(boost::asio::io_context& context, std::unique_ptr<PageReader> reader,
                       std::function<TimePoint()> get_time = Clock::now)
      : reader_(std::move(reader)), get_time_(std::move(get_time)), timer_(context) {}

  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override;
  Duration get_read_timeout() const override { return reader_->get_read_timeout(); }

 private:
  struct Batch {
    std::span<PageRead> reads;
    std::function<void()> on_complete;
  };

  void start_batch(Batch batch, TimePoint now);

  std::unique_ptr<PageReader> reader_;
  const std::function<TimePoint()> get_time_;
  boost::asio::steady_timer timer_;
  std::vector<Batch> held_batches_;
  Duration round_time_{};  // A moving average, from the start of a batch to its completion.
  TimePoint next_start_time_;
};

}  // namespace memtide
