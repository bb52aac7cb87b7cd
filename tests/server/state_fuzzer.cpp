// The readers of the state, usage, placement and directory files. Whatever they accept can be restored and
// saved again.
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "admin/state_file.h"
#include "admin/usage/usage_history.h"
#include "base/log.h"
#include "market/auction/market_policy.h"
#include "server/placement/directory_file.h"
#include "server/placement/directory_sync.h"
#include "server/saved_state.h"

namespace memtide {
namespace {

void check_state(const std::string& text) {
  const TimePoint now(std::chrono::hours(1));
  constexpr UnixSeconds kUnixTime = 1'800'000'000;
  SavedState state;
  const StateFile file{.node = "a", .version = SavedState::kVersion};
  if (!file.parse_document(
          text, [&](const nlohmann::json& document) { state = decode_state(document, now, kUnixTime); }))
    return;
  Tracker tracker({.node = {.incarnation = 1, .name = "a", .peer_address = "a:1", .page_bytes = kMiB},
                   .max_page_count = 8},
                  make_market_policy(1), now);
  if (!tracker.apply_settings({.tenants = {{.name = "t", .size_pages = 8}}}, now)) std::abort();
  restore_state(state, tracker, {}, now);
  tracker.run_tick(now);
  if (decode_state(encode_state(capture_state(tracker, {}, now), now, kUnixTime), now, kUnixTime)
          .is_draining != state.is_draining)
    std::abort();
}

void check_usage(const std::string& text) {
  const StateFile file{.node = "a", .version = UsageHistory::kVersion};
  UsageHistory history;
  if (!file.parse_document(
          text, [&](const nlohmann::json& document) { history = UsageHistory::decode_periods(document); }))
    return;
  format_usage(history, {.tenants = {{.name = "t"}}}, 0);
  if (UsageHistory::decode_periods(history.encode_periods()).count_periods() != history.count_periods())
    std::abort();
}

void check_placements(const std::string& text) {
  const Result<PlacementRecords> records = parse_placements(text, "a");
  if (!records) return;
  std::ignore = records->override_config({.node = {.name = "a"}});
  if (!parse_placements(format_placements(*records, "a"), "a")) std::abort();
}

void check_directory(const std::string& text) {
  const Result<DirectoryEntries> entries = parse_directory(text, "a");
  if (!entries) return;
  if (parse_directory(format_directory(*entries, "a"), "a") != entries) std::abort();
  ShardDirectory directory;
  directory.merge_entries(*entries);
  PlacementRecords records;
  const Config file{.node = {.name = "a"}, .tenants = {{.name = "t", .listen = {"a", 1}}}};
  catch_up_records(records, directory, file, /*is_new_name=*/true);
  publish_records(records, directory, file, file, {});
}

}  // namespace
}  // namespace memtide

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  memtide::set_log_level("error");
  const std::string text(reinterpret_cast<const char*>(data), size);
  const std::string prefix = R"({"version": 1, "node": "a", "draining": true, "peer": "a:1", )";
  memtide::check_state(text);
  memtide::check_state(
      prefix + R"("time": 0, "members": [], "reservations": [{"tenant": "t", "size_bytes": 1, "end_time": )" +
      text + "}]}");
  memtide::check_state(
      prefix +
      R"("reservations": [], "members": [{"node": "b", "peer": "b:1", "admin": "b:2", "incarnation": "2", "state": "dead", "age_seconds": )" +
      text + R"(}], "time": 0})");
  memtide::check_usage(R"({"version": 1, "node": "a", "tenants": {"t": [[0, 1, 2, 3, )" + text +
                       ", 5, 6, 7]]}}");
  memtide::check_directory(text);
  memtide::check_directory(
      prefix +
      R"("locations": [{"tenant": "t", "shard": "a", "move_count": 1, "node": "a", "address_revision": 0, )"
      R"("peer_address": "a:1", "signature": "")" +
      text + R"(}], "ports": []})");
  memtide::check_placements(text);
  memtide::check_placements(
      prefix +
      R"("arrivals": [], "placements": [{"tenant": "t", "shard": "b", "move_count": 1, "node": "a", )"
      R"("address_revision": 0, "peer_address": "a:1", "signature": "", "secret": "", "departure_id": 0, )"
      R"("is_configured": false, "settings": {"files": {}, "table": ")" +
      text + R"("}}]})");
  return 0;
}
