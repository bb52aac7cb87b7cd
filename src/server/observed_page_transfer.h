// One tenant's view of the shared page transfers. A cache that is refused a buffer gets no callback when
// another tenant frees one, so its owner is notified and schedules a retry. Thread-safe.
#pragma once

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
    return observe_outcome(transfer_.try_write(page, offset, image, std::move(on_complete)));
  }

  bool try_read(const RemotePage& page, uint32_t offset, uint32_t length,
                std::function<void(PageImage)> on_complete) override {
    return observe_outcome(transfer_.try_read(page, offset, length, std::move(on_complete)));
  }

 private:
  bool observe_outcome(bool has_started) const {
    if (!has_started) on_refusal_();
    return has_started;
  }

  PageTransfer& transfer_;
  const std::function<void()> on_refusal_;
};

}  // namespace memtide
