#include "tools/sim/cache/fake_network.h"

#include <algorithm>

namespace memtide {

void FakeNetwork::set_faults(const Faults& faults) {
  const std::scoped_lock lock(mutex_);
  faults_ = faults;
}

void FakeNetwork::set_link(const Link& link) {
  const std::scoped_lock lock(mutex_);
  link_ = link;
}

void FakeNetwork::set_time(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  now_ = std::max(now_, now);
}

bool FakeNetwork::draw_boolean(double rate) { return rate > 0 && std::bernoulli_distribution(rate)(random_); }

bool FakeNetwork::enqueue_operation(const RemotePage& page, size_t byte_count,
                                    std::function<void()> transfer) {
  const std::scoped_lock lock(mutex_);
  if (draw_boolean(faults_.refusal_rate)) return false;
  transferred_bytes_ += byte_count;
  const std::chrono::duration<double> send_time(static_cast<double>(byte_count) / link_.bytes_per_second);
  link_idle_time_ = std::max(link_idle_time_, now_) + std::chrono::round<Duration>(send_time);
  transfers_.push_back({page.lender->get_incarnation(), link_idle_time_ + link_.delay, std::move(transfer)});
  return true;
}

bool FakeNetwork::try_write(const RemotePage& page, uint32_t offset, std::span<const char> image,
                            std::function<void(bool)> on_complete) {
  return enqueue_operation(page, image.size(),
                           [this, page, offset, bytes = std::string(image.data(), image.size()),
                            on_complete = std::move(on_complete)]() mutable {
                             std::unique_lock lock(mutex_);
                             const bool has_failed = draw_boolean(faults_.failure_rate);
                             if (has_failed) bytes.resize(bytes.size() / 2);
                             std::string& contents = pages_[{page.lender->get_incarnation(), page.page}];
                             contents.resize(std::max(contents.size(), offset + bytes.size()));
                             contents.replace(offset, bytes.size(), bytes);
                             lock.unlock();
                             on_complete(!has_failed);
                           });
}

bool FakeNetwork::try_read(const RemotePage& page, uint32_t offset, uint32_t length,
                           std::function<void(std::shared_ptr<const char[]>)> on_complete) {
  return enqueue_operation(page, length, [this, page, offset, length, on_complete = std::move(on_complete)] {
    auto image = std::make_shared_for_overwrite<char[]>(length);
    if (!read(page.lender->get_incarnation(), page.page, offset, {image.get(), length})) image.reset();
    on_complete(std::move(image));
  });
}

bool FakeNetwork::deliver_transfer() {
  std::unique_lock lock(mutex_);
  const auto next = std::ranges::find_if(transfers_, [&](const Transfer& entry) {
    return entry.lender != faults_.silent_lender && entry.completion_time <= now_;
  });
  if (next == transfers_.end() || faults_.is_silent) return false;
  const std::function<void()> transfer = std::move(next->complete);
  transfers_.erase(next);
  lock.unlock();
  transfer();
  return true;
}

bool FakeNetwork::has_transfer() const {
  const std::scoped_lock lock(mutex_);
  return !transfers_.empty();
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

void FakeReader::start_reads(std::span<PageRead> reads, std::function<void()> /*on_complete*/) {
  reads_ = reads;
  lenders_.clear();
  for (const PageRead& read : reads) lenders_.push_back(read.lender->get_incarnation());
}

void FakeReader::deliver_reads() {
  for (size_t index = 0; index < reads_.size(); ++index) {
    PageRead& read = reads_[index];
    read_bytes_ += read.length;
    read.has_succeeded =
        network_.read(lenders_[index], read.page, read.offset, {read.destination, read.length});
  }
  reads_ = {};
}

}  // namespace memtide
