// The surroundings of a Warmer: the network, the tenant's cache and the disk. All calls and callbacks are on
// one thread, and no callback runs within the call that takes it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "base/result.h"
#include "frontend/session/warming_gate.h"

namespace memtide {

// A large value arrives as consecutive pieces, which wait in the cache's log. It is stored with its last.
struct CopiedItem {
  std::string key;
  std::string value;
  uint64_t cas = 0;  // 0 if the source has no tokens.
  uint32_t client_flags = 0;
  UnixSeconds expiry = 0;
  uint32_t preceding_bytes = 0;  // These two count the bytes of the other pieces.
  uint32_t following_bytes = 0;
  uint64_t fetch_number = 0;  // Equal for the pieces of one value.
};

// One connection to the source. Destroying it closes it, and cancels its callback.
class SourceLink {
 public:
  using Formatter = std::function<std::string(std::string_view local_address)>;

  virtual ~SourceLink() = default;
  // Buffers without a limit, also while it connects. A failure shows in the next read.
  virtual void write_bytes(std::string_view bytes) = 0;
  // Likewise for bytes that depend on the IP address of this end, which is known once it has connected.
  virtual void write_formatted_bytes(Formatter format_bytes) = 0;
  // One at a time. The callback may destroy the link.
  virtual void read_bytes(std::function<void(Result<std::string_view>)> on_read) = 0;
};

class WarmingHost {
 public:
  virtual std::unique_ptr<SourceLink> open_link() = 0;

  // Stores those of `items` whose keys have no item. One call of this and clear_cache at a time.
  virtual void add_items(std::vector<CopiedItem> items, std::function<void()> on_added) = 0;
  virtual void clear_cache(std::function<void()> on_cleared) = 0;
  // Frees the pieces of a value whose rest will not come.
  virtual void discard_pieces() = 0;
  // Keeps those of `keys` that have no item.
  virtual void select_absent_keys(std::vector<std::string> keys,
                                  std::function<void(std::vector<std::string>)> on_selected) = 0;
  // True if further items could displace others.
  virtual bool is_cache_full() = 0;
  // See memtide::count_dropped_items.
  virtual uint64_t count_dropped_items() const = 0;

  // Succeeds once the end of warming is durable.
  virtual void save_end(std::function<void(Result<>)> on_saved) = 0;
  virtual void publish_need(WarmingPort::Need need) = 0;
  // The cache has all items while count_dropped_items is `dropped_count`. Nothing while the copy is
  // incomplete.
  virtual void publish_completeness(std::optional<uint64_t> dropped_count) = 0;
  virtual UnixSeconds get_unix_time() const = 0;

 protected:
  ~WarmingHost() = default;
};

// Warming counts time in ticks, so that a pause of this process counts as one, and is no timeout.
inline constexpr Duration kWarmingTickInterval = std::chrono::milliseconds(10);

struct WarmingSettings {
  std::string tenant;
  std::string shard;
  std::string configured_addresses;  // They tell servers with the same IP address apart.
  std::string source;
  uint64_t id = 0;  // Of the WarmingRecord.
  Duration timeout{};
  uint64_t bytes_per_second = 0;  // Of the copy.
  uint64_t max_value_bytes = 0;
};

}  // namespace memtide
