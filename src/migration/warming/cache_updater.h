// Carries out a Warmer's steps on the tenant's cache. Only workers may access a cache, so each step is a
// short task on one of them. The callbacks run on that worker. Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "cache/cache_access.h"
#include "migration/warming/warming_host.h"

namespace memtide {

// Must be owned by a shared_ptr.
class CacheUpdater : public std::enable_shared_from_this<CacheUpdater> {
 public:
  struct Environment {
    Cache& cache;  // Tasks use it until stop.
    uint32_t worker_index = 0;
    std::function<void(std::function<void()>)> post_task;  // To that worker. Thread-safe.
    std::function<TimePoint()> get_time = Clock::now;
    std::function<UnixSeconds()> get_unix_time = [&tenant = cache] { return tenant.get_unix_time(); };
  };

  explicit CacheUpdater(Environment environment) : environment_(std::move(environment)) {}

  // See WarmingHost.
  void add_items(std::vector<CopiedItem> items, std::function<void()> on_added);
  void clear_cache(std::function<void()> on_cleared);
  void discard_pieces();
  void select_absent_keys(std::vector<std::string> keys,
                          std::function<void(std::vector<std::string>)> on_selected);
  // `size_bytes` is the tenant's.
  bool is_cache_full(uint64_t size_bytes, uint32_t page_bytes) const;
  uint64_t count_dropped_items() const { return memtide::count_dropped_items(environment_.cache); }

  UnixSeconds get_unix_time() const { return environment_.get_unix_time(); }

  // After this, no task uses the cache or calls its callback.
  void stop();

 private:
  // `step` runs under the mutex.
  std::function<void()> make_task(std::function<void()> step);
  CacheAccess access_cache(AccessState& state) const;
  void continue_adding();
  // Returns true if the cache has no space for the next item yet.
  bool add_next_items();
  // These two return true likewise.
  bool add_item(CacheAccess& access, const CopiedItem& item);
  bool append_piece(CacheAccess& access, const CopiedItem& item, const Operation& operation);

  const Environment environment_;
  const uint64_t initial_eviction_count_ = environment_.cache.get_counters()[Counter::kEvictedItems];
  std::mutex mutex_;
  bool is_stopped_ = false;
  AccessState add_state_;
  PartialValue pieces_;
  std::optional<uint64_t> pieces_fetch_number_;
  std::vector<CopiedItem> items_;
  size_t next_index_ = 0;
  std::function<void()> on_added_;
};

}  // namespace memtide
