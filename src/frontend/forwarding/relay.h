// One forwarded client connection, and its connection to the tenant's new home. It copies bytes without
// decoding them, so a client's TLS session ends at the new home.
//
// Bytes leave a socket only once the other socket has taken them. So a relay buffers nothing, apart from what
// the connection held when its tenant moved.
//
// Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/system/unique_descriptor.h"
#include "migration/handover/saved_endpoint.h"

namespace memtide {

// Ends the requests and the replies of a relay that is reclaimed. A server that crashes also closes its
// connections, so only this shows that no byte is missing.
std::string make_end_marker(uint64_t hop);

// A client whose tenant has returned.
struct ReclaimedClient {
  // Continues with the session and the input that have come back from the upstream connection, if any. The
  // connection is closing unless all of its requests and replies have.
  void splice_upstream(std::optional<ForwardedClient> returned);

  SavedRelay relay;
  bool has_request_marker = false;  // False if the client's own close has ended the requests.
};

class Relay {
 public:
  // Takes the descriptors of `saved`.
  explicit Relay(SavedRelay saved);

  int get_client_descriptor() const { return client_.get(); }
  int get_upstream_descriptor() const { return upstream_.get(); }
  bool is_connected() const { return static_cast<bool>(upstream_); }

  // True if the new home has work to do, so that start_connect is due.
  bool needs_connect() const;
  // Returns what the new home must know of the client.
  ForwardedClient start_connect();
  // A failed connect has no `upstream`, and ends the relay.
  void finish_connect(UniqueDescriptor upstream);

  // Selects the requests that have arrived for send_requests, unless some are selected. Returns true if it
  // has selected any bytes, or the end of the stream.
  bool select_requests(bool has_client_closed);
  bool has_selected_requests() const { return has_selected_bytes() || selects_end_; }
  // These two use `scratch`. They return true if a further call can make progress without an event.
  bool send_requests(std::span<char> scratch);
  bool send_replies(std::span<char> scratch);

  // False if only the end of the stream is selected.
  bool has_selected_bytes() const { return selected_bytes_ > 0 || !saved_.client.input.empty(); }
  bool has_blocked_replies() const { return has_blocked_replies_; }
  // Returns true if replies have arrived since the last call.
  bool take_reply_flag() { return std::exchange(has_new_replies_, false); }
  // Ends the relay if its client takes no replies any more.
  void abort_if_unread() { saved_.client.is_closing |= has_client_failed_; }
  // True if another server forwards the client to this one.
  bool follows_other_relay() const { return !saved_.client.hops.empty(); }
  // True if the relay is to be destroyed.
  bool has_ended() const;

  // Replaces the two send methods once the tenant has returned. It sends the end marker and a close upstream,
  // and collects the remaining replies. At their end, it returns the client, and can then only be destroyed.
  std::optional<ReclaimedClient> drain_upstream(std::span<char> scratch);

  // The result refers to the relay's descriptors. It is empty if the new home may have executed a part of it.
  std::optional<SavedRelay> save_state() const;

 private:
  SavedRelay saved_;
  UniqueDescriptor client_;
  UniqueDescriptor upstream_;
  size_t selected_bytes_ = 0;  // In the client's socket.
  bool selects_end_ = false;   // The end of the stream follows them.
  bool has_sent_end_ = false;
  bool is_connecting_ = false;
  std::optional<std::string> unsent_marker_;
  bool has_blocked_replies_ = false;
  bool has_new_replies_ = false;
  bool has_client_failed_ = false;  // Its replies are discarded, and its requests still execute.
};

}  // namespace memtide
