#include "migration/warming/warming_file.h"

#include <algorithm>
#include <future>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "admin/state_file.h"
#include "base/random.h"
#include "base/system/file.h"

namespace memtide {
namespace {

using nlohmann::json;
using Key = std::pair<std::string, std::string>;  // The tenant and the source.
using RecordMap = std::map<Key, WarmingRecord>;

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

// Not 0, and exact for a tool that reads JSON numbers as doubles.
uint64_t generate_id() { return (generate_secret() >> 12) + 1; }

bool contains_end(const RecordMap& records, const TenantConfig& tenant) {
  const auto entry = records.find(make_key(tenant));
  return entry != records.end() && entry->second.has_ended;
}

// An end shortens the text, so a full disk can still take it. A torn write leaves malformed JSON, which is
// refused.
Result<> save_text(const std::filesystem::path& path, std::string text) {
  Result<> replaced = replace_file(path, text);
  std::error_code error;
  const uintmax_t file_bytes = replaced ? 0 : std::filesystem::file_size(path, error);
  if (replaced || error || file_bytes < text.size()) return replaced;
  text.resize(file_bytes, ' ');
  return overwrite_file(path, text);
}

}  // namespace

struct WarmingFile::Records {
  // Runs on the writer's thread.
  Result<> save_records() {
    std::unique_lock lock(mutex);
    const RecordMap written = current;
    lock.unlock();
    json sources = json::array();
    for (const auto& [key, record] : written) {
      sources.push_back({{"tenant", record.tenant}, {"source", record.source}, {"ended", record.has_ended}});
      if (record.id != 0) sources.back()["id"] = record.id;
    }
    Result<> outcome = save_text(file.path, file.format_document({{"sources", sources}}));
    lock.lock();
    if (outcome) saved = written;
    return outcome;
  }

  StateFile file;
  std::mutex mutex;
  RecordMap current;
  RecordMap saved;
};

// Unlike StateFile::load_document, this leaves a rejected file in place, so that the next start fails too.
WarmingFile::WarmingFile(std::filesystem::path path, std::string node,
                         const std::optional<std::vector<WarmingRecord>>& saved_records)
    : records_(std::make_shared<Records>()) {
  const StateFile& file = records_->file = {std::move(path), std::move(node), kVersion};
  const auto add_record = [&](const WarmingRecord& record) {
    records_->current[{record.tenant, record.source}] = record;
  };
  if (saved_records) {
    std::ranges::for_each(*saved_records, add_record);
    records_->saved = records_->current;
    return;
  }
  std::error_code ignored;
  if (std::filesystem::status(file.path, ignored).type() == std::filesystem::file_type::not_found) return;
  // None counts as saved, since the previous process may have been stopped before its fsync.
  load_outcome_ = read_file(file.path, kMaxFileBytes).and_then([&](const std::string& text) {
    return file.parse_document(text, [&](const json& document) {
      for (const json& source : document.at("sources"))
        add_record(
            {source.at("tenant"), source.at("source"), source.value("id", uint64_t{0}), source.at("ended")});
    });
  });
}

Result<> WarmingFile::record_sources(const Config& config) {
  const std::set<Key> keys = list_keys(config);
  if (!load_outcome_) {
    if (keys.empty()) return {};
    return make_error(
        "warm_from needs {}, which records the sources that are outdated, but {}; repair the file, or remove "
        "warm_from",
        records_->file.path.string(), load_outcome_.error());
  }
  std::unique_lock lock(records_->mutex);
  const RecordMap previous = records_->current;
  for (auto& [key, record] : records_->current) record.has_ended |= !keys.contains(key);
  for (const Key& key : keys)
    records_->current.try_emplace(key, WarmingRecord{key.first, key.second, generate_id()});
  if (keys.empty() && !writer_ && records_->current == previous) return {};
  // The end of a source that stays in `config` is for its Warmer to save.
  const bool is_saved = std::ranges::all_of(records_->current, [&](const auto& entry) {
    const auto saved = records_->saved.find(entry.first);
    return saved != records_->saved.end() && (saved->second.has_ended || keys.contains(entry.first));
  });
  lock.unlock();
  const Result<> saved = start_writer().and_then([&] { return is_saved ? Result<>() : save_and_wait(); });
  if (saved) return {};
  lock.lock();
  // These have not begun. An end stays, since it is always safe.
  std::erase_if(records_->current, [&](const auto& entry) { return !previous.contains(entry.first); });
  return make_error("cannot record warm_from in {} (see state_directory): {}", records_->file.path.string(),
                    saved.error());
}

Result<> WarmingFile::resume_sources(const Config& config) {
  const std::set<Key> keys = list_keys(config);
  if (keys.empty()) return {};
  load_outcome_ = {};
  {
    const std::scoped_lock lock(records_->mutex);
    for (const Key& key : keys)
      records_->current.try_emplace(key, WarmingRecord{key.first, key.second, generate_id(), true});
  }
  // This restores a file that has been removed or damaged.
  return start_writer().map([&] { start_save([](const Result<>&) {}); });
}

Result<> WarmingFile::save_ends() {
  std::unique_lock lock(records_->mutex);
  const bool has_unsaved_end =
      writer_ && std::ranges::any_of(records_->current, [&](const auto& entry) {
        const auto saved = records_->saved.find(entry.first);
        return entry.second.has_ended && (saved == records_->saved.end() || !saved->second.has_ended);
      });
  lock.unlock();
  if (!has_unsaved_end) return {};
  return save_and_wait().map_error([&](const std::string& error) {
    return fmt::format("cannot record the end of warm_from in {}: {}", records_->file.path.string(), error);
  });
}

// No write has bypassed a source whose end is not durable, so the next program may go on using it.
std::optional<std::vector<WarmingRecord>> WarmingFile::get_saved_records() const {
  if (!load_outcome_) return std::nullopt;
  const std::scoped_lock lock(records_->mutex);
  std::vector<WarmingRecord> records;
  for (const auto& [key, record] : records_->current) {
    const auto saved = records_->saved.find(key);
    records.push_back(saved != records_->saved.end() ? saved->second : record);
  }
  return records;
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
    records_->current.at(make_key(tenant)).has_ended = true;
  }
  start_save(std::move(on_saved));
}

bool WarmingFile::has_ended(const TenantConfig& tenant) const {
  const std::scoped_lock lock(records_->mutex);
  return contains_end(records_->current, tenant);
}

bool WarmingFile::is_end_saved(const TenantConfig& tenant) const {
  const std::scoped_lock lock(records_->mutex);
  return contains_end(records_->saved, tenant);
}

uint64_t WarmingFile::get_id(const TenantConfig& tenant) const {
  const std::scoped_lock lock(records_->mutex);
  return records_->current.at(make_key(tenant)).id;
}

void WarmingFile::start_save(std::function<void(Result<>)> on_saved) {
  writer_.value().submit_write(
      [records = records_, on_saved = std::move(on_saved)] { on_saved(records->save_records()); });
}

}  // namespace memtide
