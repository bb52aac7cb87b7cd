// A tenant's sockets and client connections, as one program hands them to the next. Each visit_state is part
// of the format: see serialization/state_codec.h.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/system/address.h"
#include "migration/handover/saved_warming.h"

namespace memtide {

// The reply to a refused request, which follows its discarded body.
struct SavedRefusal {
  void visit_state(auto& visit) { visit(text, is_quiet, binary_opcode, binary_status, binary_opaque); }

  std::string text;
  bool is_quiet = false;
  uint8_t binary_opcode = 0;
  uint16_t binary_status = 0;
  uint32_t binary_opaque = 0;
};

// A text retrieval line whose first keys have been answered. See DecoderState::KeyList.
struct SavedKeyList {
  void visit_state(auto& visit) {
    visit(remaining_bytes, trailing_bytes, returns_cas, is_long, new_expiry, error);
  }

  uint32_t remaining_bytes = 0;
  uint32_t trailing_bytes = 0;
  bool returns_cas = false;
  bool is_long = false;
  std::optional<int64_t> new_expiry;
  std::string error;
};

// See DecoderState.
struct SavedDecoder {
  void visit_state(auto& visit) {
    visit(is_binary, is_closed, max_value_bytes, streamed_bytes, value_offset, discard_bytes, refusal,
          key_list);
  }

  std::optional<bool> is_binary;  // Unknown before the connection's first byte.
  bool is_closed = false;
  uint32_t max_value_bytes = 0;
  uint32_t streamed_bytes = 0;
  uint32_t value_offset = 0;
  uint64_t discard_bytes = 0;
  std::optional<SavedRefusal> refusal;
  SavedKeyList key_list;
};

// A value whose first bytes are in the log. See PartialValue.
struct SavedUpload {
  void visit_state(auto& visit) { visit(chain_id, total_bytes, lifetime_offset); }

  uint32_t chain_id = 0;
  uint32_t total_bytes = 0;
  int lifetime_offset = 0;
};

// A reply whose rest is in the log. See ValueDownload.
struct SavedDownload {
  void visit_state(auto& visit) { visit(chain_id, value_bytes, offset, suffix, frame, is_compressed); }

  std::optional<uint32_t> chain_id;
  uint64_t value_bytes = 0;
  uint64_t offset = 0;
  std::string suffix;
  std::string frame;
  bool is_compressed = false;
};

// See ListingCursor.
struct SavedDump {
  void visit_state(auto& visit) { visit(next_shard, hashes); }

  uint32_t next_shard = 0;
  std::vector<uint64_t> hashes;
};

// A write that is registered in PendingWrites.
struct SavedWrite {
  void visit_state(auto& visit) {
    visit(hash, request_offset, is_replacement, is_supersedable, has_conflict, is_superseded);
  }

  uint64_t hash = 0;
  uint32_t request_offset = 0;  // The unexecuted requests that precede it.
  bool is_replacement = false;
  bool is_supersedable = false;
  bool has_conflict = false;
  bool is_superseded = false;
};

// The writes of one connection that have the same PendingWrites::Registration.
struct SavedWriteBatch {
  void visit_state(auto& visit) {
    visit(sequence, is_open, rank_time, accept_index, arrival_time, has_peer_closed, is_unordered, writes);
  }

  uint64_t sequence = 0;  // These four are the rank.
  bool is_open = false;
  TimePoint rank_time;
  uint64_t accept_index = 0;
  TimePoint arrival_time;
  bool has_peer_closed = false;
  bool is_unordered = false;
  std::vector<SavedWrite> writes;
};

// See WriteSequencer.
struct SavedWrites {
  void visit_state(auto& visit) { visit(batches, has_peer_closed, may_be_abandoned); }

  std::vector<SavedWriteBatch> batches;
  bool has_peer_closed = false;
  bool may_be_abandoned = false;
};

struct SavedSession {
  void visit_state(auto& visit) {
    visit(decoder, credential, failed_authentication_count, upload, download, idle_time, dump, writes);
  }

  // True if the session has executed a part of the first request of its input.
  bool is_within_request() const {
    return upload || download || dump || decoder.key_list.remaining_bytes > 0 || decoder.key_list.is_long;
  }

  SavedDecoder decoder;
  std::optional<std::array<uint8_t, 32>> credential;
  uint8_t failed_authentication_count = 0;
  std::optional<SavedUpload> upload;
  std::optional<SavedDownload> download;
  std::optional<TimePoint> idle_time;  // Of its last request, if no part of another has arrived.
  std::optional<SavedDump> dump;
  std::optional<SavedWrites> writes;  // Only after TenantEndpoint::allow_saved_writes.
};

struct SavedConnection {
  void visit_state(auto& visit) {
    visit(descriptor, address, accept_index, session, input, output, arrival_time, activity_time, is_closing,
          has_unsent_limit, hops);
  }

  int descriptor = -1;
  IpAddress address{};
  uint64_t accept_index = 0;
  SavedSession session;
  std::string input;       // Received, and not executed.
  std::string output;      // Not sent.
  TimePoint arrival_time;  // Of `input`.
  TimePoint activity_time;
  bool is_closing = false;  // It ends after `output`.
  bool has_unsent_limit = true;
  std::vector<uint64_t> hops;  // The SavedRelay::hop of each relay on the way from the client.
};

struct SavedListener {
  void visit_state(auto& visit) { visit(descriptor, path, inode); }

  int descriptor = -1;
  std::string path;  // These two are of a Unix socket's file.
  uint64_t inode = 0;
};

// What the old address of a tenant tells the new home of a connection that it forwards.
struct ForwardedClient {
  void visit_state(auto& visit) { visit(address, session, input, hops); }

  IpAddress address{};
  SavedSession session;
  std::string input;  // Empty unless the session is_within_request.
  std::vector<uint64_t> hops;
};

// A forwarded connection. Its `client.input` and `client.output` precede the bytes in the two sockets.
struct SavedRelay {
  void visit_state(auto& visit) { visit(client, upstream_descriptor, hop); }

  SavedConnection client;
  int upstream_descriptor = -1;  // Negative until the new home has taken the connection.
  uint64_t hop = 0;              // Identifies the relay. Its upper half is a hash of its server's name.
};

struct SavedForwarder {
  void visit_state(auto& visit) { visit(tenant, shard, listeners, relays); }

  std::string tenant;
  std::string shard;
  std::vector<SavedListener> listeners;
  std::vector<SavedRelay> relays;
};

struct SavedEndpoint {
  void visit_state(auto& visit) {
    visit(listeners, connections, accepted_count, recent_deletes, flush_time, start_time, has_passed_cutover,
          warmer, ticket_keys);
  }

  std::vector<SavedListener> listeners;
  std::vector<SavedConnection> connections;
  uint64_t accepted_count = 0;
  std::string recent_deletes;  // These two are of RecentDeletes.
  TimePoint flush_time = TimePoint::min();
  std::optional<TimePoint> start_time;  // Of the tenant.
  bool has_passed_cutover = false;      // All that release 0.4.0 has of `warmer`.
  std::optional<SavedWarmer> warmer;    // See Warmer::save_state.
  std::string ticket_keys;              // Of its TlsServerContext. Empty without one, and from release 0.4.0.
};

}  // namespace memtide
