#include "transport/flow_control/transfer_scheduler.h"

#include <algorithm>
#include <atomic>
#include <utility>

namespace memtide {
namespace {

// Lets transfers make up for a late timer under max_bandwidth.
constexpr Duration kBandwidthBurst = std::chrono::milliseconds(10);

// One start_ call. It ends with the last of its transfers.
struct Operation {
  void finish_transfer(bool has_succeeded) {
    if (!has_succeeded) has_failed = true;
    if (--unfinished_count > 0) return;
    buffer.reset();
    std::exchange(on_complete, nullptr)(!has_failed);
  }

  TransferBuffer buffer;
  PageTransfer::Callback on_complete;
  std::atomic<size_t> unfinished_count{0};
  std::atomic<bool> has_failed{false};
};

// The fixed overhead of the memory budget covers 8 MiB. Further threads get a tenth of the part that grows
// with the pool, and small tenants have small segments.
size_t get_buffer_bytes(uint32_t page_bytes, size_t thread_count, uint64_t pool_bytes) {
  const uint64_t extra_mebibytes = std::min<uint64_t>(2 * (thread_count - 1), pool_bytes / 512 / kMiB);
  return std::max((8 + extra_mebibytes) * kMiB, uint64_t{2} * page_bytes);
}

std::vector<Transfer> group_by_lender(std::span<const PageExtent> extents, bool is_write, char* bytes) {
  std::vector<Transfer> transfers;
  for (const auto& [page, offset, length] : extents) {
    auto transfer = std::ranges::find(transfers, page.lender, &Transfer::lender);
    if (transfer == transfers.end()) transfer = transfers.insert(transfer, {page.lender, is_write});
    transfer->pieces.push_back({page.page, page.generation, offset, length, bytes});
    bytes += length;
  }
  return transfers;
}

}  // namespace

TransferScheduler::TransferScheduler(const PageIoSettings& settings, uint32_t page_bytes, size_t thread_count,
                                     uint64_t pool_bytes)
    : settings_(settings),
      buffers_(std::make_shared<TransferBufferPool>(get_buffer_bytes(page_bytes, thread_count, pool_bytes))) {
}

TransferBuffer TransferScheduler::try_reserve_buffer(uint32_t byte_count) {
  return buffers_->try_reserve_buffer(byte_count);
}

// A link that is not congested gets a second transfer, so that it does not idle while the next is prepared.
// No lender gets more than half of the buffers, which it would hold from its stop to its stall timeout.
bool TransferScheduler::has_capacity(const Lender& lender, TimePoint now) {
  if (lender.get_state(now) != LenderState::kAvailable) return false;
  const TransferBacklog& backlog = lender.get_transfer_backlog();
  const uint64_t max_bytes = std::min<uint64_t>(backlog.max_bytes, buffers_->get_byte_count() / 2);
  const uint32_t transfer_count = backlog.transfer_count;
  return transfer_count == 0 || (transfer_count == 1 && max_bytes > 0) || backlog.byte_count < max_bytes;
}

void TransferScheduler::wait_for_capacity(std::function<void()> on_change) {
  buffers_->add_waiter(std::move(on_change));
}

void TransferScheduler::start_write(PageExtent extent, TransferBuffer buffer, Callback on_complete) {
  start_transfers({&extent, 1}, true, std::move(buffer), std::move(on_complete));
}

void TransferScheduler::start_read(std::vector<PageExtent> extents, TransferBuffer buffer,
                                   Callback on_complete) {
  start_transfers(extents, false, std::move(buffer), std::move(on_complete));
}

void TransferScheduler::start_transfers(std::span<const PageExtent> extents, bool is_write,
                                        TransferBuffer buffer, Callback on_complete) {
  std::vector<Transfer> transfers = group_by_lender(extents, is_write, buffer.get());
  const auto operation = std::make_shared<Operation>();
  operation->buffer = std::move(buffer);
  operation->on_complete = std::move(on_complete);
  operation->unfinished_count = transfers.size();
  for (Transfer& transfer : transfers) {
    uint64_t byte_count = 0;
    for (const TransferPiece& piece : transfer.pieces) byte_count += piece.length;
    TransferBacklog& backlog = transfer.lender->get_transfer_backlog();
    ++backlog.transfer_count;
    backlog.byte_count += byte_count;
    transfer.on_complete = [this, operation, lender = transfer.lender, byte_count](bool has_succeeded) {
      --lender->get_transfer_backlog().transfer_count;
      lender->get_transfer_backlog().byte_count -= byte_count;
      operation->finish_transfer(has_succeeded);
      notify_waiters();
    };
    submit_transfer(std::move(transfer));
  }
}

TransferScheduler::BandwidthCharge TransferScheduler::charge_bandwidth(size_t byte_count, TimePoint now) {
  const uint64_t bytes_per_second = settings_.max_bandwidth.load(std::memory_order_relaxed);
  const std::scoped_lock lock(bandwidth_mutex_);
  if (bytes_per_second != bandwidth_charge_.bytes_per_second) bandwidth_charge_ = {bytes_per_second};
  if (bytes_per_second == 0) return bandwidth_charge_;
  bandwidth_charge_.end_time = std::max(bandwidth_charge_.end_time, now - kBandwidthBurst) +
                               (Duration(std::chrono::seconds(byte_count)) / bytes_per_second);
  return bandwidth_charge_;
}

}  // namespace memtide
