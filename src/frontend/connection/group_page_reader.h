// The remote reads of one tenant's connections on one worker. They can outlast their connections, but not the
// tenant's cache. Used only on the worker's thread.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "base/statistics/single_writer_counter.h"
#include "memory/page_io.h"

namespace memtide {

class GroupPageReader final : public PageReader {
 public:
  // `on_change` is called when has_pending_reads changes.
  GroupPageReader(PageReader& reader, SingleWriterCounter<uint64_t>& byte_count,
                  std::function<void()> on_change)
      : reader_(reader), byte_count_(byte_count), on_change_(std::move(on_change)) {}

  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override {
    for (const PageRead& read : reads) byte_count_.add(read.length);
    if (++pending_count_ == 1) on_change_();
    reader_.start_reads(reads, [this, on_complete = std::move(on_complete)]() mutable {
      std::exchange(on_complete, nullptr)();
      if (--pending_count_ == 0) on_change_();
    });
  }
  Duration get_read_timeout() const override { return reader_.get_read_timeout(); }
  bool has_pending_reads() const { return pending_count_ > 0; }

 private:
  PageReader& reader_;
  SingleWriterCounter<uint64_t>& byte_count_;
  const std::function<void()> on_change_;
  size_t pending_count_ = 0;
};

}  // namespace memtide
