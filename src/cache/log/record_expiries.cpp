#include "cache/log/record_expiries.h"

#include <algorithm>

#include "base/types.h"
#include "cache/log/record.h"
#include "cache/log/segment.h"

namespace memtide {
namespace {

// The budget is the larger of these.
constexpr uint64_t kMinBudgetBytes = 256 * kKiB;
constexpr uint64_t kTenantBytesPerBudgetByte = 256;

}  // namespace

RecordExpiries::Budget RecordExpiries::make_budget(uint64_t tenant_bytes) {
  return std::make_shared<std::atomic<int64_t>>(
      std::max(kMinBudgetBytes, tenant_bytes / kTenantBytesPerBudgetByte));
}

std::unique_ptr<const RecordExpiries> RecordExpiries::scan_image(std::span<const char> image,
                                                                 const Budget& budget) {
  std::vector<Entry> entries;
  for (uint32_t offset = 0; offset < image.size();) {
    const Record record(image.data() + offset);
    if (!record.is_chunk() && (entries.empty() || entries.back().expiry != record.get_expiry()))
      entries.push_back({offset, record.get_expiry()});
    offset += record.get_size() + kSealTagBytes;
  }
  if (std::ranges::none_of(entries, &Entry::expiry)) return nullptr;

  auto expiries = std::make_unique<RecordExpiries>();
  const auto [earliest, latest] = std::ranges::minmax(
      entries, {}, [](const Entry& entry) { return entry.expiry == 0 ? kNeverExpires : entry.expiry; });
  expiries->bounds_ = {earliest.expiry, latest.expiry};
  const auto byte_count = static_cast<int64_t>(entries.size() * sizeof(Entry));
  if (entries.size() > 1 && byte_count <= *budget) {
    *budget -= byte_count;
    expiries->budget_ = budget;
    expiries->entries_.assign(entries.begin(), entries.end());
  }
  return expiries;
}

RecordExpiries::~RecordExpiries() {
  if (budget_) *budget_ += static_cast<int64_t>(entries_.size() * sizeof(Entry));
}

RecordExpiries::Bounds RecordExpiries::find_bounds(uint32_t offset) const {
  if (entries_.empty()) return bounds_;
  const UnixSeconds expiry =
      std::prev(std::ranges::upper_bound(entries_, offset, {}, &Entry::offset))->expiry;
  return {expiry, expiry};
}

}  // namespace memtide
