// One tenant's view of the shared page transfers. A cache that is refused a buffer gets no callback when
// another tenant frees one, so its owner is notified and schedules a retry. Also counts the tenant's bytes.
// Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <utility>

#include "memory/page_io.h"

namespace memtide {

class ObservedPageTransfer final : public PageTransfer {
 public:
  ObservedPageTransfer(PageTransfer& transfer, std::function<void()> on_refusal)
      : transfer_(transfer), on_refusal_(std::move(on_refusal)) {}

  bool try_write(const RemotePage& page, uint32_t offset, std::span<const char> image,
                 std::function<void(bool)> on_complete) override {
    return observe_outcome(transfer_.try_write(page, offset, image, std::move(on_complete)), written_bytes_,
                           image.size());
  }

  bool try_read(const RemotePage& page, uint32_t offset, uint32_t length,
                std::function<void(PageImage)> on_complete) override {
    return observe_outcome(transfer_.try_read(page, offset, length, std::move(on_complete)), read_bytes_,
                           length);
  }

  // Of the transfers that have started.
  uint64_t get_written_bytes() const { return written_bytes_; }
  uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  bool observe_outcome(bool has_started, std::atomic<uint64_t>& total_bytes, size_t byte_count) const {
    if (has_started) {
      total_bytes += byte_count;
    } else {
      on_refusal_();
    }
    return has_started;
  }

  PageTransfer& transfer_;
  const std::function<void()> on_refusal_;
  std::atomic<uint64_t> written_bytes_{0};
  std::atomic<uint64_t> read_bytes_{0};
};

}  // namespace memtide
