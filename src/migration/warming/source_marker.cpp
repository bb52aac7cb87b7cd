#include "migration/warming/source_marker.h"

#include <fmt/format.h>

#include <utility>

#include "base/hash.h"
#include "migration/warming/source_protocol.h"

namespace memtide {
namespace {

// Later releases must compute the same keys. A name can have spaces, and be too long for a key.
void send_command(SourceLink& link, const WarmingSettings& settings, Marker marker, std::string_view command,
                  std::string flags) {
  link.write_formatted_bytes([=, flags = std::move(flags)](std::string_view local_address) {
    const std::string identity =
        marker == Marker::kShardName
            ? fmt::format("{}\n{}", settings.tenant, settings.shard)
            : fmt::format("{}\n{}\n{}", settings.tenant, local_address, settings.configured_addresses);
    return fmt::format("{} {}{:016x} {}\r\n", command, kMarkerPrefix, hash_bytes(identity, 0), flags);
  });
}

struct EndReplies {
  std::function<void(bool)> on_done;
  SourceReplyParser parser{0};
  size_t count = 0;
  bool is_marked = true;
};

// Each marker has two replies.
void read_end_replies(SourceLink& link, const std::shared_ptr<EndReplies>& replies) {
  link.read_bytes([&link, replies](const Result<std::string_view>& bytes) {
    if (!bytes) return replies->on_done(false);
    replies->parser.append_bytes(*bytes);
    while (const std::optional<SourceReply> reply = replies->parser.take_reply()) {
      if (reply->type == SourceReply::Type::kError) return replies->on_done(false);
      replies->is_marked &=
          reply->type == SourceReply::Type::kConfirmation || reply->type == SourceReply::Type::kExists;
      if (++replies->count == 2 * kMarkers.size()) return replies->on_done(replies->is_marked);
    }
    read_end_replies(link, replies);
  });
}

}  // namespace

void send_marker_fetch(SourceLink& link, const WarmingSettings& settings, Marker marker) {
  send_command(link, settings, marker, "mg", "v f t");
}

// Unlike `add`, an `ma` that creates its item counts as no write. No item has that CAS token.
void send_marker_store(SourceLink& link, const WarmingSettings& settings, Marker marker) {
  send_command(link, settings, marker, "ma", fmt::format("N0 J{} C{}", settings.id, UINT64_MAX));
}

void send_end_markers(SourceLink& link, const WarmingSettings& settings, std::function<void(bool)> on_done) {
  for (const Marker marker : kMarkers) {
    send_marker_store(link, settings, marker);
    send_command(link, settings, marker, "md", "I");
  }
  read_end_replies(link, std::make_shared<EndReplies>(EndReplies{.on_done = std::move(on_done)}));
}

}  // namespace memtide
