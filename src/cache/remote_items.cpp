#include "cache/remote_items.h"

namespace memtide {

void RemoteItems::discard_reads() {
  // Frees the storage too, since an idle connection keeps its RemoteItems.
  reads_ = std::vector<PageRead>();
  positions_ = std::vector<uint64_t>();
  buffer_.reset();
  total_bytes_ = 0;
  search_start_ = 0;
}

void RemoteItems::start_round() {
  discard_reads();
  ++round_count_;
}

void RemoteItems::add_read(uint64_t position, const PageRead& read) {
  positions_.reserve(kInitialReadCapacity);
  reads_.reserve(kInitialReadCapacity);
  positions_.push_back(position);
  reads_.push_back(read);
  total_bytes_ += read.length;
}

std::span<PageRead> RemoteItems::allocate_destinations() {
  buffer_ = std::make_unique_for_overwrite<char[]>(2 * total_bytes_);
  char* destination = buffer_.get();
  for (PageRead& read : reads_) {
    read.destination = destination;
    destination += read.length;
  }
  return reads_;
}

const PageRead* RemoteItems::find_read(uint64_t position) {
  for (size_t step = 0; step < positions_.size(); ++step) {
    if (positions_[search_start_] == position) return &reads_[search_start_];
    search_start_ = search_start_ + 1 < positions_.size() ? search_start_ + 1 : 0;
  }
  return nullptr;
}

}  // namespace memtide
