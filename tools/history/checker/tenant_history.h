// The histories of one tenant's keys, shared by its clients. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <vector>

#include "tools/history/checker/key_checker.h"

namespace memtide::history {

class TenantHistory {
 public:
  TenantHistory(uint32_t tenant_index, uint32_t key_count) : tenant_index_(tenant_index), keys_(key_count) {}

  uint32_t get_tenant_index() const { return tenant_index_; }

  // Gives a cas the token that any client saw last, so that clients compete with the same token.
  uint64_t record_invocation(uint32_t key_index, Operation& operation) {
    Key& key = keys_[key_index];
    const std::scoped_lock guard(key.mutex);
    if (operation.command == Command::kCas) {
      operation.cas_token = key.last_cas_token;
      operation.observed = key.last_cas_value;
    }
    return key.checker.record_invocation(operation);
  }

  Result<> record_completion(uint32_t key_index, uint64_t id, const Operation& operation) {
    Key& key = keys_[key_index];
    const std::scoped_lock guard(key.mutex);
    if (returns_cas_token(operation.command) && operation.reply == Reply::kOk) {
      key.last_cas_token = operation.cas_token;
      key.last_cas_value = operation.observed;
    }
    return key.checker.record_completion(id, operation);
  }

  // Requires that no client runs.
  AnomalyCounts count_anomalies() const {
    AnomalyCounts counts;
    for (const Key& key : keys_) counts = counts + key.checker.get_anomaly_counts();
    return counts;
  }

  // Clients publish the keys of their requests in flight, and choose from the published ones to race.
  std::atomic<uint32_t>& get_contended_key(uint64_t random_number) {
    return contended_keys_[random_number % contended_keys_.size()];
  }

 private:
  struct Key {
    std::mutex mutex;
    KeyChecker checker;
    uint64_t last_cas_token = kUnissuedCasToken;
    Value last_cas_value;
  };

  uint32_t tenant_index_;
  std::vector<Key> keys_;
  std::array<std::atomic<uint32_t>, 32> contended_keys_{};
};

}  // namespace memtide::history
