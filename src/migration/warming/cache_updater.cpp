#include "migration/warming/cache_updater.h"

#include <algorithm>
#include <utility>

namespace memtide {
namespace {

// A task then takes about as long as a tenant's slice.
constexpr size_t kMaxTaskItemCount = 64;
constexpr size_t kMaxTaskBytes = 256 * kKiB;
// The rest is for open segments, garbage and the clients' writes.
constexpr double kFullShare = 7.0 / 8;

}  // namespace

std::function<void()> CacheUpdater::make_task(std::function<void()> step) {
  return [lifetime = weak_from_this(), step = std::move(step)] {
    const std::shared_ptr<CacheUpdater> updater = lifetime.lock();
    if (updater == nullptr) return;
    const std::scoped_lock lock(updater->mutex_);
    if (!updater->is_stopped_) step();
  };
}

CacheAccess CacheUpdater::access_cache(AccessState& state) const {
  return {environment_.cache, environment_.worker_index, state, environment_.get_time(),
          environment_.get_unix_time()};
}

void CacheUpdater::add_items(std::vector<CopiedItem> items, std::function<void()> on_added) {
  environment_.post_task(
      make_task([this, items = std::move(items), on_added = std::move(on_added)]() mutable {
        items_ = std::move(items);
        next_index_ = 0;
        on_added_ = std::move(on_added);
        continue_adding();
      }));
}

void CacheUpdater::continue_adding() {
  const bool is_blocked = add_next_items();
  if (next_index_ == items_.size()) {
    add_state_.clear();
    items_.clear();
    return std::exchange(on_added_, nullptr)();
  }
  const auto resume = [post_task = environment_.post_task, task = make_task([this] { continue_adding(); })] {
    post_task(task);
  };
  is_blocked ? environment_.cache.add_waiter(resume) : resume();
}

bool CacheUpdater::add_next_items() {
  CacheAccess access = access_cache(add_state_);
  const size_t end_index = std::min(items_.size(), next_index_ + kMaxTaskItemCount);
  for (size_t byte_count = 0; next_index_ < end_index && byte_count < kMaxTaskBytes; ++next_index_) {
    if (add_item(access, items_[next_index_])) return true;
    add_state_.finish_operation();
    if (items_[next_index_].following_bytes == 0) pieces_ = {};
    byte_count += items_[next_index_].value.size();
  }
  return false;
}

// An add that needs a remote read has found an item, and is skipped like one that is refused.
bool CacheUpdater::add_item(CacheAccess& access, const CopiedItem& item) {
  // With the source's token, a `cas` works across the cutover, and after an eviction.
  OperationOptions options{.new_cas = item.cas != 0 ? std::optional(item.cas) : std::nullopt};
  Operation operation{.opcode = Opcode::kAdd,
                      .client_flags = item.client_flags,
                      .key = item.key,
                      .expiry = item.expiry,
                      .options = &options};
  access.prepare_operations({&operation, 1});
  if (item.preceding_bytes == 0 && item.following_bytes == 0) {
    operation.value = item.value;
  } else {
    if (append_piece(access, item, operation)) return true;
    if (pieces_.get_total_bytes() == 0 || pieces_.get_missing_bytes() > 0) return false;
    options.streamed_value = pieces_.get_value();
  }
  return access.execute_operation(operation).status == Status::kWouldBlock;
}

// A value that lacks a piece is skipped.
bool CacheUpdater::append_piece(CacheAccess& access, const CopiedItem& item, const Operation& operation) {
  if (item.preceding_bytes == 0 && item.fetch_number != pieces_fetch_number_) {
    pieces_ = PartialValue(static_cast<uint32_t>(item.value.size()) + item.following_bytes);
    pieces_fetch_number_ = item.fetch_number;
  }
  std::optional<size_t> appended_bytes;
  std::string_view bytes = item.value;
  if (item.fetch_number == pieces_fetch_number_ && pieces_.get_total_bytes() > 0 &&
      pieces_.get_written_bytes() >= item.preceding_bytes) {
    bytes.remove_prefix(pieces_.get_written_bytes() - item.preceding_bytes);
    appended_bytes = bytes.empty() ? 0 : access.append_value(pieces_, operation, bytes);
  }
  if (!appended_bytes) pieces_ = {};
  return appended_bytes && *appended_bytes < bytes.size();
}

void CacheUpdater::discard_pieces() {
  environment_.post_task(make_task([this] { pieces_ = {}; }));
}

void CacheUpdater::clear_cache(std::function<void()> on_cleared) {
  environment_.post_task(make_task([this, on_cleared = std::move(on_cleared)] {
    if (environment_.cache.get_usage(environment_.get_time()).item_count > 0) {
      AccessState state;
      access_cache(state).flush_items(0);
    }
    on_cleared();
  }));
}

void CacheUpdater::select_absent_keys(std::vector<std::string> keys,
                                      std::function<void(std::vector<std::string>)> on_selected) {
  environment_.post_task(
      make_task([this, keys = std::move(keys), on_selected = std::move(on_selected)]() mutable {
        {
          AccessState state;
          CacheAccess access = access_cache(state);
          std::erase_if(keys, [&](const std::string& key) {
            return has_item(access, {.key = key, .hash = environment_.cache.hash_key(key)});
          });
        }
        on_selected(std::move(keys));
      }));
}

bool CacheUpdater::is_cache_full(uint64_t size_bytes, uint32_t page_bytes) const {
  const CacheUsage usage = environment_.cache.get_usage(environment_.get_time());
  const uint64_t capacity_bytes =
      std::max(size_bytes, (uint64_t{usage.local_pages} + usage.remote_pages) * page_bytes);
  return static_cast<double>(usage.live_bytes + usage.index_bytes) >
             kFullShare * static_cast<double>(capacity_bytes) ||
         environment_.cache.get_counters()[Counter::kEvictedItems] > initial_eviction_count_;
}

void CacheUpdater::stop() {
  const std::scoped_lock lock(mutex_);
  is_stopped_ = true;
  add_state_.clear();
  pieces_ = {};
}

}  // namespace memtide
