#include "tools/sim/cache/fake_network.h"

#include <algorithm>
#include <utility>

namespace memtide {

void FakeNetwork::set_faults(const Faults& faults) {
  {
    const std::scoped_lock lock(mutex_);
    faults_ = faults;
    std::erase_if(stalled_lenders_, [&](const std::shared_ptr<Lender>& lender) {
      lender->get_transfer_backlog().is_stalled = is_silent(*lender);
      return !is_silent(*lender);
    });
  }
  notify_waiters();
}

void FakeNetwork::set_link(const Link& link) {
  const std::scoped_lock lock(mutex_);
  shared_link_.link = link;
}

void FakeNetwork::set_lender_link(Incarnation lender, const Link& link) {
  const std::scoped_lock lock(mutex_);
  lender_links_[lender].link = link;
}

void FakeNetwork::set_time(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  now_ = std::max(now_, now);
}

bool FakeNetwork::draw_boolean(double rate) { return rate > 0 && std::bernoulli_distribution(rate)(random_); }

FakeNetwork::LinkState& FakeNetwork::get_link(const Lender& lender) {
  const auto found = lender_links_.find(lender.get_incarnation());
  return found == lender_links_.end() ? shared_link_ : found->second;
}

bool FakeNetwork::is_silent(const Lender& lender) const {
  return faults_.is_silent || lender.get_incarnation() == faults_.silent_lender;
}

std::shared_ptr<Lender> FakeNetwork::find_silent_lender(const Transfer& transfer) const {
  for (const PageExtent& extent : transfer.extents) {
    if (is_silent(*extent.page.lender)) return extent.page.lender;
  }
  return nullptr;
}

TransferBuffer FakeNetwork::try_reserve_buffer(uint32_t byte_count) {
  const std::scoped_lock lock(mutex_);
  if (draw_boolean(faults_.refusal_rate) || buffers_->reserved_bytes + byte_count > buffers_->max_bytes)
    return nullptr;
  buffers_->reserved_bytes += byte_count;
  return {new char[byte_count], [buffers = buffers_, byte_count](const char* bytes) {
            buffers->reserved_bytes -= byte_count;
            delete[] bytes;
          }};
}

bool FakeNetwork::has_capacity(const Lender& lender, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const size_t transfer_count = std::ranges::count_if(transfers_, [&](const Transfer& transfer) {
    return transfer.extents.front().page.lender.get() == &lender;
  });
  return lender.get_state(now) == LenderState::kAvailable &&
         transfer_count < (get_link(lender).idle_time <= now_ ? kMaxTransferCount : 2);
}

void FakeNetwork::wait_for_capacity(std::function<void()> on_change) {
  const std::scoped_lock lock(mutex_);
  waiters_.push_back(std::move(on_change));
}

void FakeNetwork::notify_waiters() {
  std::unique_lock lock(mutex_);
  const std::vector<std::function<void()>> waiters = std::exchange(waiters_, {});
  lock.unlock();
  for (const std::function<void()>& on_change : waiters) on_change();
}

void FakeNetwork::start_write(PageExtent extent, TransferBuffer buffer, Callback on_complete) {
  enqueue_transfer({{std::move(extent)}, true, std::move(buffer), std::move(on_complete)});
}

void FakeNetwork::start_read(std::vector<PageExtent> extents, TransferBuffer buffer, Callback on_complete) {
  enqueue_transfer({std::move(extents), false, std::move(buffer), std::move(on_complete)});
}

void FakeNetwork::enqueue_transfer(Transfer transfer) {
  const std::scoped_lock lock(mutex_);
  transfer.start_time = now_;
  for (const PageExtent& extent : transfer.extents) {
    transferred_bytes_ += extent.length;
    auto& [link, idle_time] = get_link(*extent.page.lender);
    const std::chrono::duration<double> send_time(extent.length / link.bytes_per_second);
    idle_time = std::max(idle_time, now_) + std::chrono::round<Duration>(send_time);
    transfer.completion_time = std::max(transfer.completion_time, idle_time + link.delay);
  }
  transfers_.push_back(std::move(transfer));
}

bool FakeNetwork::execute_transfer(const Transfer& transfer) {
  char* bytes = transfer.buffer.get();
  if (!transfer.is_write) {
    return std::ranges::all_of(transfer.extents, [&](const PageExtent& extent) {
      return read(extent.page.lender->get_incarnation(), extent.page.page, extent.offset,
                  {std::exchange(bytes, bytes + extent.length), extent.length});
    });
  }
  const auto& [page, offset, length] = transfer.extents.front();
  const bool has_failed = draw_boolean(faults_.failure_rate);
  const size_t byte_count = has_failed ? length / 2 : length;
  std::string& contents = pages_[{page.lender->get_incarnation(), page.page}];
  contents.resize(std::max(contents.size(), offset + byte_count));
  contents.replace(offset, byte_count, bytes, byte_count);
  return !has_failed;
}

bool FakeNetwork::deliver_transfer() {
  std::unique_lock lock(mutex_);
  const auto next = std::ranges::find_if(transfers_, [&](const Transfer& transfer) {
    const std::shared_ptr<Lender> lender = find_silent_lender(transfer);
    if (!lender) return transfer.completion_time <= now_;
    return lender->get_transfer_backlog().is_stalled ||
           now_ - transfer.start_time >= get_link(*lender).link.stall_timeout;
  });
  if (next == transfers_.end()) return false;
  Transfer transfer = std::move(*next);
  transfers_.erase(next);
  const std::shared_ptr<Lender> lender = find_silent_lender(transfer);
  if (lender && !lender->get_transfer_backlog().is_stalled.exchange(true)) stalled_lenders_.push_back(lender);
  const bool has_succeeded = !lender && execute_transfer(transfer);
  lock.unlock();
  transfer.buffer.reset();
  transfer.on_complete(has_succeeded);
  notify_waiters();
  return true;
}

bool FakeNetwork::has_transfer() const {
  const std::scoped_lock lock(mutex_);
  return !transfers_.empty();
}

std::map<std::pair<Incarnation, PageIndex>, std::string> FakeNetwork::copy_pages() const {
  const std::scoped_lock lock(mutex_);
  return pages_;
}

bool FakeNetwork::read(Incarnation lender, PageIndex page, uint32_t offset, std::span<char> destination) {
  const std::scoped_lock lock(mutex_);
  auto found = pages_.find({lender, page});
  if (found == pages_.end() || draw_boolean(faults_.failure_rate)) return false;
  if (draw_boolean(faults_.wrong_page_rate)) {
    found = std::next(pages_.begin(), static_cast<ptrdiff_t>(random_() % pages_.size()));
  }
  if (offset + destination.size() > found->second.size()) return false;
  found->second.copy(destination.data(), destination.size(), offset);
  if (draw_boolean(faults_.corruption_rate)) destination[random_() % destination.size()] ^= 1;
  return true;
}

void FakeReader::start_reads(std::span<PageRead> reads, std::function<void()> on_complete) {
  for (PageRead& read : reads) reads_.emplace_back(&read, read.lender->get_incarnation());
  if (on_complete) callbacks_.push_back(std::move(on_complete));
}

void FakeReader::deliver_reads() {
  for (const auto& [read, lender] : std::exchange(reads_, {})) {
    read_bytes_ += read->length;
    read->has_succeeded = network_.read(lender, read->page, read->offset, {read->destination, read->length});
  }
  for (const std::function<void()>& callback : std::exchange(callbacks_, {})) callback();
}

}  // namespace memtide
