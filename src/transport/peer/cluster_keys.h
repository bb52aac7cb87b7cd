// The cluster's shared secrets, and the authentication of datagrams with them.
#pragma once

#include <array>
#include <functional>
#include <initializer_list>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

namespace memtide {

inline constexpr size_t kMaxClusterKeys = 2;
inline constexpr std::string_view kKeyMismatchMessage =
    "the two servers have different cluster keys, or only one has a key: compare their cluster_key_file";

// HMAC-SHA-256, truncated to 128 bits.
using Mac = std::array<char, 16>;
// One MAC for each of the sender's keys, so that peers agree if they have any key in common.
using MacSet = std::array<Mac, kMaxClusterKeys>;
// The concatenation of the parts is authenticated. The first part names the purpose.
using MacInput = std::initializer_list<std::string_view>;

Mac compute_mac(std::string_view key, MacInput input);

// Thread-safe. A server without a key uses the empty key, which only other keyless servers accept.
class ClusterKeys {
 public:
  using Observer = std::function<void()>;

  explicit ClusterKeys(std::vector<std::string> keys) { replace_keys(std::move(keys)); }

  // `keys` has at most kMaxClusterKeys elements.
  void replace_keys(std::vector<std::string> keys);
  bool contains_key(const std::string& key) const;
  // At least one.
  std::vector<std::string> get_keys() const;
  // The key that new connections offer first.
  std::string get_primary_key() const { return get_keys().front(); }
  // While `observer` exists, replace_keys calls it after each change.
  void add_observer(const std::shared_ptr<const Observer>& observer) const;

  MacSet compute_macs(MacInput input) const;
  // Whether one of the keys has produced one of `macs`.
  bool verify_macs(const MacSet& macs, MacInput input) const;

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> keys_;
  mutable std::vector<std::weak_ptr<const Observer>> observers_;
};

}  // namespace memtide
