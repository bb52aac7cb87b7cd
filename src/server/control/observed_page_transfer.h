// One tenant's view of the shared page transfers. After a refusal of a buffer or of a lender's capacity, it
// calls `on_capacity` when a retry may succeed. Also counts the tenant's bytes. Thread-safe.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <utility>

#include "memory/page_io.h"

namespace memtide {

class ObservedPageTransfer final : public PageTransfer {
 public:
  // `on_capacity` is called on any thread, and not after this object's destruction.
  ObservedPageTransfer(PageTransfer& transfer, std::function<void()> on_capacity) : transfer_(transfer) {
    waiter_->on_capacity = std::move(on_capacity);
  }
  ~ObservedPageTransfer() override {
    const std::scoped_lock lock(waiter_->mutex);
    waiter_->on_capacity = [] {};
  }
  ObservedPageTransfer(const ObservedPageTransfer&) = delete;
  ObservedPageTransfer& operator=(const ObservedPageTransfer&) = delete;

  TransferBuffer try_reserve_buffer(uint32_t byte_count) override {
    if (TransferBuffer buffer = transfer_.try_reserve_buffer(byte_count)) return buffer;
    register_waiter();
    return transfer_.try_reserve_buffer(byte_count);
  }

  bool has_capacity(const Lender& lender, TimePoint now) override {
    if (transfer_.has_capacity(lender, now)) return true;
    register_waiter();
    return transfer_.has_capacity(lender, now);
  }

  void wait_for_capacity(std::function<void()> on_change) override {
    transfer_.wait_for_capacity(std::move(on_change));
  }

  void start_write(PageExtent extent, TransferBuffer buffer, Callback on_complete) override {
    written_bytes_ += extent.length;
    transfer_.start_write(std::move(extent), std::move(buffer), std::move(on_complete));
  }

  void start_read(std::vector<PageExtent> extents, TransferBuffer buffer, Callback on_complete) override {
    for (const PageExtent& extent : extents) read_bytes_ += extent.length;
    transfer_.start_read(std::move(extents), std::move(buffer), std::move(on_complete));
  }

  // Of the transfers that have started.
  uint64_t get_written_bytes() const { return written_bytes_; }
  uint64_t get_read_bytes() const { return read_bytes_; }

 private:
  struct Waiter {
    std::atomic<bool> is_registered{false};
    std::mutex mutex;
    std::function<void()> on_capacity;
  };

  void register_waiter() {
    if (waiter_->is_registered.exchange(true)) return;
    transfer_.wait_for_capacity([waiter = waiter_] {
      waiter->is_registered = false;
      const std::scoped_lock lock(waiter->mutex);
      waiter->on_capacity();
    });
  }

  PageTransfer& transfer_;
  const std::shared_ptr<Waiter> waiter_ = std::make_shared<Waiter>();
  std::atomic<uint64_t> written_bytes_{0};
  std::atomic<uint64_t> read_bytes_{0};
};

}  // namespace memtide
