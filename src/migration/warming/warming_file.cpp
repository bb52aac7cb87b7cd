#include "migration/warming/warming_file.h"

#include <algorithm>
#include <future>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "admin/state_file.h"
#include "base/system/file.h"

namespace memtide {
namespace {

using nlohmann::json;
using Key = std::pair<std::string, std::string>;  // The tenant and the source.
using EndFlags = std::map<Key, bool>;

constexpr int kVersion = 1;
constexpr uint64_t kMaxFileBytes = 16 * kMiB;
constexpr Duration kSaveTimeout = std::chrono::seconds(5);

Key make_key(const TenantConfig& tenant) { return {tenant.name, to_string(tenant.warm_from.value())}; }

std::set<Key> list_keys(const Config& config) {
  std::set<Key> keys;
  for (const TenantConfig& tenant : config.tenants) {
    if (tenant.warm_from) keys.insert(make_key(tenant));
  }
  return keys;
}

}  // namespace

struct WarmingFile::Records {
  // Runs on the writer's thread.
  Result<> save_records() {
    std::unique_lock lock(mutex);
    const EndFlags current = end_flags;
    lock.unlock();
    json sources = json::array();
    for (const auto& [key, has_ended] : current)
      sources.push_back({{"tenant", key.first}, {"source", key.second}, {"ended", has_ended}});
    Result<> saved = file.save_document({{"sources", sources}});
    lock.lock();
    if (saved) saved_end_flags = current;
    return saved;
  }

  StateFile file;
  std::mutex mutex;
  EndFlags end_flags;
  EndFlags saved_end_flags;
};

// Unlike StateFile::load_document, this leaves a rejected file in place, so that the next start fails too.
WarmingFile::WarmingFile(std::filesystem::path path, std::string node)
    : records_(std::make_shared<Records>()) {
  const StateFile& file = records_->file = {std::move(path), std::move(node), kVersion};
  std::error_code ignored;
  if (std::filesystem::status(file.path, ignored).type() == std::filesystem::file_type::not_found) return;
  load_outcome_ = read_file(file.path, kMaxFileBytes).and_then([&](const std::string& text) {
    return file.parse_document(text, [&](const json& document) {
      for (const json& source : document.at("sources"))
        records_->end_flags[{source.at("tenant"), source.at("source")}] = source.at("ended");
    });
  });
  // The previous process may have been stopped before its end was durable.
  for (const auto& [key, has_ended] : records_->end_flags) records_->saved_end_flags[key] = false;
}

Result<> WarmingFile::check_readable(const Config& config) const {
  if (load_outcome_ || list_keys(config).empty()) return {};
  return make_error(
      "warm_from needs {}, which records the sources that are outdated, but {}; repair the file, or remove "
      "warm_from",
      records_->file.path.string(), load_outcome_.error());
}

Result<> WarmingFile::record_sources(const Config& config) {
  if (!load_outcome_) return check_readable(config);
  const std::set<Key> keys = list_keys(config);
  std::unique_lock lock(records_->mutex);
  const EndFlags previous = records_->end_flags;
  for (auto& [key, has_ended] : records_->end_flags) has_ended |= !keys.contains(key);
  for (const Key& key : keys) records_->end_flags.emplace(key, false);
  if (keys.empty() && !writer_ && records_->end_flags == previous) return {};
  const bool is_saved = records_->end_flags == records_->saved_end_flags;
  lock.unlock();
  const Result<> saved = start_writer().and_then([&] { return is_saved ? Result<>() : save_and_wait(); });
  if (saved) return {};
  lock.lock();
  // These have not begun. An end stays, since it is always safe.
  std::erase_if(records_->end_flags, [&](const auto& entry) { return !previous.contains(entry.first); });
  return make_error("cannot record warm_from in {} (see state_directory): {}", records_->file.path.string(),
                    saved.error());
}

Result<> WarmingFile::start_writer() {
  try {
    if (!writer_) writer_.emplace("warming-file");
  } catch (const std::system_error& error) {
    return make_error("no thread can start (see ulimit -u): {}", error.what());
  }
  return {};
}

Result<> WarmingFile::save_and_wait() {
  auto promise = std::make_shared<std::promise<Result<>>>();
  std::future<Result<>> future = promise->get_future();
  start_save([promise](Result<> outcome) { promise->set_value(std::move(outcome)); });
  if (future.wait_for(kSaveTimeout) == std::future_status::ready) return future.get();
  return make_error("the write has not finished after {} s", to_seconds(kSaveTimeout));
}

void WarmingFile::record_end(const TenantConfig& tenant, std::function<void(Result<>)> on_saved) {
  {
    const std::scoped_lock lock(records_->mutex);
    records_->end_flags[make_key(tenant)] = true;
  }
  start_save(std::move(on_saved));
}

bool WarmingFile::has_ended(const TenantConfig& tenant) const {
  const std::scoped_lock lock(records_->mutex);
  const auto entry = records_->end_flags.find(make_key(tenant));
  return entry != records_->end_flags.end() && entry->second;
}

void WarmingFile::start_save(std::function<void(Result<>)> on_saved) {
  writer_.value().submit_write(
      [records = records_, on_saved = std::move(on_saved)] { on_saved(records->save_records()); });
}

}  // namespace memtide
