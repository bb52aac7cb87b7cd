#include "migration/warming/bulk_copier.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "migration/warming/source_marker.h"

namespace memtide {
namespace {

// Clients' requests to the source queue behind one batch at most.
constexpr size_t kMaxBatchKeyCount = 128;
constexpr uint64_t kMaxBatchBytes = 128 * kKiB;
// A key's line in the dump. Its request and the reply's header take as much again.
constexpr int64_t kBytesPerKey = 100;
// memcached's dump omits items that are locked or move between its LRU lists, so passes repeat until one is
// complete and finds nothing to do. While items expire or are deleted, none is.
constexpr uint32_t kMaxPassCount = 4;
// It bounds the memory. After a pass with this many misses, each miss of the next counts as repeated.
constexpr size_t kMaxMissedHashCount = 14'000;
// After a pass without progress or with a short dump. memcached refuses a dump while its crawler is busy.
constexpr uint32_t kRetryTickCount = std::chrono::seconds(1) / kWarmingTickInterval;

}  // namespace

void BulkCopier::on_tick() {
  if (state_ == WarmingState::kCopied && must_copy_again()) restart_copy();
  if (state_ != WarmingState::kCopying) return;
  const auto tick_bytes =
      static_cast<int64_t>(settings_.bytes_per_second / (std::chrono::seconds(1) / kWarmingTickInterval));
  credit_bytes_ = std::min(credit_bytes_ + tick_bytes, tick_bytes);
  if (retry_tick_count_ > 0) --retry_tick_count_;
  if (retry_tick_count_ > 0) return;
  if (pass_ == nullptr) {
    pass_ = std::make_shared<Pass>(Pass{.link = host_.open_link()});
    pass_->link->write_bytes(kSourceDumpRequest);
    status_.listed_keys = 0;
  }
  if (!pass_->is_waiting) continue_pass();
}

void BulkCopier::cancel_pass() { pass_.reset(); }

void BulkCopier::restart_copy() {
  cancel_pass();
  set_state(WarmingState::kCopying);
  pass_count_ = 0;
  previous_missed_hashes_ = {};
  initial_dropped_count_ = host_.count_dropped_items();
  copied_before_pass_ = status_.copied_items;
}

void BulkCopier::set_state(WarmingState state) {
  state_ = state;
  host_.publish_completeness(state == WarmingState::kCopied ? std::optional(initial_dropped_count_)
                                                            : std::nullopt);
}

// A key that is gone is not listed again. A source whose lender is silent misses the same key in each pass.
void BulkCopier::record_miss(std::string_view key) {
  if (pass_ == nullptr) return;
  const uint64_t hash = hash_bytes(key, 0);
  if (pass_->missed_hashes.size() < kMaxMissedHashCount) pass_->missed_hashes.insert(hash);
  if (previous_missed_hashes_.size() == kMaxMissedHashCount || previous_missed_hashes_.contains(hash))
    ++pass_->repeated_miss_count;
}

void BulkCopier::continue_pass() {
  Pass& pass = *pass_;
  pass.is_waiting = false;
  if (pass.has_listed_all) return finish_pass();
  if (credit_bytes_ <= 0) return;
  std::vector<std::string> keys;
  absl::flat_hash_map<std::string, uint64_t> item_sizes;
  for (uint64_t batch_bytes = 0;
       keys.size() < kMaxBatchKeyCount && batch_bytes < kMaxBatchBytes && !pass.has_listed_all;) {
    std::optional<SourceReply> reply = pass.parser.take_reply();
    if (!reply) break;
    pass.has_listed_all = reply->type == SourceReply::Type::kEnd;
    if (pass.has_listed_all || reply->type == SourceReply::Type::kConfirmation) continue;
    if (reply->type != SourceReply::Type::kListedKey)
      return fail_pass(reply->is_error() ? reply->text : "the dump is malformed");
    ++status_.listed_keys;
    credit_bytes_ -= kBytesPerKey;
    if (reply->text.starts_with(kMarkerPrefix)) continue;
    batch_bytes += item_sizes[reply->text] = reply->number;
    keys.push_back(std::move(reply->text));
  }
  if (keys.empty()) return pass.has_listed_all ? finish_pass() : read_dump();
  pass.is_waiting = true;
  host_.select_absent_keys(std::move(keys),
                           [this, lifetime = std::weak_ptr(pass_),
                            sizes = std::move(item_sizes)](const std::vector<std::string>& absent_keys) {
                             if (lifetime.expired()) return;
                             for (const std::string& key : absent_keys)
                               credit_bytes_ -= kBytesPerKey + static_cast<int64_t>(sizes.at(key));
                             fetch_keys(absent_keys);
                           });
}

void BulkCopier::read_dump() {
  pass_->is_waiting = true;
  pass_->link->read_bytes([this](const Result<std::string_view>& bytes) {
    if (!bytes) return fail_pass(bytes.error());
    pass_->parser.append_bytes(*bytes);
    continue_pass();
  });
}

void BulkCopier::fetch_keys(const std::vector<std::string>& keys) {
  if (keys.empty()) return continue_pass();
  // An item that a client has written since the cutover has no other copy.
  if (host_.is_cache_full()) {
    set_state(WarmingState::kFull);
    return cancel_pass();
  }
  auto ticket = std::make_shared<WarmingTicket>();
  for (const std::string& key : keys) ticket->keys[key].needs_copy = true;
  ticket->on_done = [this, lifetime = std::weak_ptr(pass_)] {
    if (!lifetime.expired()) continue_pass();
  };
  fetch_items_(std::move(ticket));
}

void BulkCopier::finish_pass() {
  previous_missed_hashes_ = std::move(pass_->missed_hashes);
  const uint64_t repeated_miss_count = pass_->repeated_miss_count;
  cancel_pass();
  if (must_copy_again()) return restart_copy();
  const bool has_copied = std::exchange(copied_before_pass_, status_.copied_items) != status_.copied_items;
  const bool is_short = status_.listed_keys < status_.source_items;  // That also counts expired items.
  if (repeated_miss_count > 0) {
    status_.last_error = fmt::format("the source has missed {} keys that it lists", repeated_miss_count);
  } else if (++pass_count_ == kMaxPassCount ||
             (!has_copied && !is_short && previous_missed_hashes_.empty())) {
    previous_missed_hashes_ = {};
    return set_state(WarmingState::kCopied);
  }
  if (!has_copied || is_short) retry_tick_count_ = kRetryTickCount;
}

void BulkCopier::fail_pass(std::string error) {
  status_.last_error = "cannot list the keys: " + std::move(error);
  retry_tick_count_ = kRetryTickCount;
  cancel_pass();
}

}  // namespace memtide
