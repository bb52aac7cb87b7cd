// Counts the bytes that one tenant's connections on one worker request from lenders.
#pragma once

#include <cstdint>
#include <utility>

#include "base/statistics/single_writer_counter.h"
#include "memory/page_io.h"

namespace memtide {

class CountingPageReader final : public PageReader {
 public:
  CountingPageReader(PageReader& reader, SingleWriterCounter<uint64_t>& byte_count)
      : reader_(reader), byte_count_(byte_count) {}

  void start_reads(std::span<PageRead> reads, std::function<void()> on_complete) override {
    for (const PageRead& read : reads) byte_count_.add(read.length);
    reader_.start_reads(reads, std::move(on_complete));
  }
  Duration get_read_timeout() const override { return reader_.get_read_timeout(); }

 private:
  PageReader& reader_;
  SingleWriterCounter<uint64_t>& byte_count_;
};

}  // namespace memtide
