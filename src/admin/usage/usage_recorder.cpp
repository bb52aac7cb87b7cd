#include "admin/usage/usage_recorder.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/log.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinSaveInterval = 10s;
constexpr Duration kSaveIntervalPerPeriod = 10ms;  // Limits the writes to about 6 KB a second.
constexpr Duration kMaxSaveInterval = 1h;

// The file's format, which names the tenant in place of a server.
StateFile make_tenant_format(const std::string& tenant) {
  return {.node = tenant, .version = UsageHistory::kVersion};
}

}  // namespace

UsageRecorder::UsageRecorder(std::filesystem::path path, std::string node, std::string_view encoded_history)
    : file_{std::move(path), std::move(node), UsageHistory::kVersion} {
  const auto read = [this](const nlohmann::json& document) {
    history_ = UsageHistory::decode_periods(document);
  };
  if (!file_.parse_document(encoded_history, read)) file_.load_document(read);
}

void UsageRecorder::record_intervals(const std::vector<TenantInterval>& intervals, UnixSeconds now) {
  const std::scoped_lock lock(mutex_);
  history_.record_intervals(intervals, now);
  has_unsaved_gets_ |=
      std::ranges::any_of(intervals, [](const TenantInterval& interval) { return interval.gets > 0; });
}

std::string UsageRecorder::format_usage(const Config& config, UnixSeconds since) const {
  const std::scoped_lock lock(mutex_);
  return memtide::format_usage(history_, config, since);
}

std::string UsageRecorder::encode_history() const {
  const std::scoped_lock lock(mutex_);
  return file_.format_document(history_.encode_periods());
}

std::string UsageRecorder::encode_tenant(const std::string& tenant) const {
  const std::scoped_lock lock(mutex_);
  return make_tenant_format(tenant).format_document(history_.select_tenant(tenant).encode_periods());
}

Result<> UsageRecorder::adopt_tenant(const std::string& tenant, std::string_view text) {
  return make_tenant_format(tenant).parse_document(text, [&](const nlohmann::json& document) {
    UsageHistory adopted = UsageHistory::decode_periods(document).select_tenant(tenant);
    const std::scoped_lock lock(mutex_);
    history_.replace_tenants(std::move(adopted));
    has_unsaved_gets_ = true;
  });
}

void UsageRecorder::save_if_due(TimePoint now) {
  std::unique_lock lock(mutex_);
  const Duration interval = has_unsaved_gets_
                                ? std::clamp<Duration>(kSaveIntervalPerPeriod * history_.count_periods(),
                                                       kMinSaveInterval, kMaxSaveInterval)
                                : kMaxSaveInterval;
  lock.unlock();
  if (now >= save_time_ + interval) save_history();
}

void UsageRecorder::save_history() {
  std::unique_lock lock(mutex_);
  const UsageHistory history = history_;
  has_unsaved_gets_ = false;
  lock.unlock();
  save_time_ = Clock::now();
  const Result<> saved = file_.save_document(history.encode_periods());
  if (!std::exchange(has_failed_, !saved) && !saved)
    log_event(LogLevel::kWarning, "usage_not_saved", "error={:?} action={:?}", saved.error(),
              "set state_directory");
}

}  // namespace memtide
