#include "transport/peer/cluster_keys.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <stdexcept>

namespace memtide {

Mac compute_mac(std::string_view key, MacInput input) {
  std::string message;
  for (const std::string_view part : input) message += part;
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
           reinterpret_cast<const unsigned char*>(message.data()), message.size(), digest.data(),
           nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL cannot compute HMAC-SHA-256");
  }
  Mac mac;
  std::copy_n(digest.begin(), mac.size(), mac.begin());
  return mac;
}

void ClusterKeys::replace_keys(std::vector<std::string> keys) {
  if (keys.empty()) keys.emplace_back();
  std::unique_lock lock(mutex_);
  if (keys_ == keys) return;
  keys_ = std::move(keys);
  const std::vector<std::weak_ptr<const Observer>> observers = observers_;
  lock.unlock();
  for (const auto& weak_observer : observers) {
    if (const auto observer = weak_observer.lock()) (*observer)();
  }
}

void ClusterKeys::add_observer(const std::shared_ptr<const Observer>& observer) const {
  const std::scoped_lock lock(mutex_);
  std::erase_if(observers_, [](const auto& other) { return other.expired(); });
  observers_.push_back(observer);
}

bool ClusterKeys::contains_key(const std::string& key) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::find(keys_, key) != keys_.end();
}

MacSet ClusterKeys::compute_macs(MacInput input) const {
  const std::vector<std::string> keys = get_keys();
  const Mac first = compute_mac(keys.front(), input);
  return {first, keys.size() == 1 ? first : compute_mac(keys.back(), input)};
}

bool ClusterKeys::verify_macs(const MacSet& macs, MacInput input) const {
  return std::ranges::any_of(get_keys(), [&](const std::string& key) {
    const Mac expected = compute_mac(key, input);
    return std::ranges::any_of(
        macs, [&](const Mac& mac) { return CRYPTO_memcmp(mac.data(), expected.data(), mac.size()) == 0; });
  });
}

std::vector<std::string> ClusterKeys::get_keys() const {
  const std::scoped_lock lock(mutex_);
  return keys_;
}

}  // namespace memtide
