#include "tools/history/stats_poller.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <thread>

#include "base/arithmetic.h"
#include "tools/history/reply_stream.h"

namespace memtide::history {
namespace {

using Stats = std::map<std::string, uint64_t>;

constexpr auto kTimeout = std::chrono::seconds(2);
constexpr auto kCounterNames = std::to_array<const char*>(
    {"get_hits", "touch_hits", "memtide_remote_hits", "memtide_remote_read_failures",
     "memtide_checksum_failures", "evictions", "memtide_abandoned_writes"});

std::optional<Stats> fetch_stats(ReplyStream& stream) {
  stream.set_timeout(kTimeout);
  if (!stream.send_bytes("stats\r\n")) return std::nullopt;
  Stats stats;
  while (const std::optional<bench::TextReply> reply = stream.read_text_reply()) {
    if (!reply->line.starts_with("STAT ")) return stats;
    const std::vector<std::string> fields = absl::StrSplit(std::string(reply->line), ' ');
    uint64_t value = 0;
    if (fields.size() == 3 && absl::SimpleAtoi(fields[2], &value)) stats[fields[1]] = value;
  }
  return std::nullopt;
}

}  // namespace

void poll_stats(const std::stop_token& stop_token, const HostPort& endpoint, Duration interval,
                Report& report) {
  std::optional<ReplyStream> stream;
  std::optional<Stats> previous;  // From the same connection, and so from the same process.
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(interval)) {
    if (!previous) {
      Result<Socket> socket = Socket::connect_tcp(endpoint, kTimeout);
      if (!socket) continue;
      stream.emplace(std::move(*socket));
    }
    std::optional<Stats> current = fetch_stats(*stream);
    if (current && previous) {
      Report::Counts increases;
      for (const std::string name : kCounterNames) {
        increases["server_" + name] = subtract_saturating((*current)[name], (*previous)[name]);
      }
      report.add_counts(increases);
    }
    previous = std::move(current);
  }
}

}  // namespace memtide::history
