// The markers are items at the source that tell a server without a record that its shard has begun to warm
// from it. Their value is the WarmingRecord's id, and they are stale once warming has ended. Other shards and
// tenants can share the source, so its statistics count none of these requests as a write. See
// journal/bug-w113-warming-without-its-record.md. Not thread-safe.
#pragma once

#include <array>
#include <functional>

#include "migration/warming/warming_host.h"

namespace memtide {

inline constexpr std::string_view kMarkerPrefix = "memtide:warm_from:";

// A replacement keeps the shard's name or the server's address, so there is a marker for each.
enum class Marker : uint8_t { kShardName, kAddress };
inline constexpr std::array kMarkers = {Marker::kShardName, Marker::kAddress};

void send_marker_fetch(SourceLink& link, const WarmingSettings& settings, Marker marker);
// It leaves an existing marker as it is, and the reply is then `EX`.
void send_marker_store(SourceLink& link, const WarmingSettings& settings, Marker marker);
// Creates the markers, and makes them stale. `link` has no other use. `on_done` may destroy it.
void send_end_markers(SourceLink& link, const WarmingSettings& settings,
                      std::function<void(bool is_marked)> on_done);

}  // namespace memtide
