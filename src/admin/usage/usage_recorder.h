// A UsageHistory with its file. One thread records and reads it, and another saves it, so that a slow disk
// delays no request. Thread-safe.
#pragma once

#include <mutex>

#include "admin/state_file.h"
#include "admin/usage/usage_history.h"

namespace memtide {

class UsageRecorder {
 public:
  // Continues `encoded_history`, which is a result of encode_history. Without one, it loads the file.
  UsageRecorder(std::filesystem::path path, std::string node, std::string_view encoded_history = {});

  void record_intervals(const std::vector<TenantInterval>& intervals, UnixSeconds now);
  std::string format_usage(const Config& config, UnixSeconds since) const;
  std::string encode_history() const;
  // For a move. The second replaces the history of `tenant`, and fails if `text` is malformed.
  std::string encode_tenant(const std::string& tenant) const;
  Result<> adopt_tenant(const std::string& tenant, std::string_view text);

  // Saves soon after gets, less often as the file grows, and hourly without gets. Logs the first of a run of
  // failures. Calls of these two must not overlap.
  void save_if_due(TimePoint now);
  void save_history();

 private:
  const StateFile file_;
  mutable std::mutex mutex_;
  UsageHistory history_;
  bool has_unsaved_gets_ = false;
  TimePoint save_time_ = Clock::now();
  bool has_failed_ = false;
};

}  // namespace memtide
