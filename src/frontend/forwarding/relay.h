// One forwarded client connection, and its connection to the tenant's new home. It copies bytes without
// decoding them, so a client's TLS session ends at the new home.
//
// Bytes leave a socket only once the other socket has taken them. So a relay buffers nothing, apart from what
// the connection held when its tenant moved. Requests are first selected, then released, and then sent.
//
// Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "base/system/unique_descriptor.h"
#include "migration/handover/saved_endpoint.h"

namespace memtide {

// Ends the requests and the replies of a connection that returns. A server that crashes also closes its
// connections, so only this shows that no byte is missing.
std::string make_end_marker(uint64_t hop);

class Relay {
 public:
  struct Requests {
    size_t byte_count = 0;  // In the client's socket.
    bool has_end = false;   // The end of the stream follows them.
  };

  // The kernel's view of the upstream connection. A close counts as one byte.
  struct Transmission {
    uint64_t acknowledged_bytes = 0;
    uint64_t released_bytes = 0;  // From the start of the connection.
    Duration round_trip_time{};
    bool has_closed_window = false;  // The home does not read.

    bool is_complete() const { return acknowledged_bytes >= released_bytes; }
  };

  struct ClientTiming {
    // Of the last packet with data, or of the first if the window can have held the others back.
    Duration time_since_receive{};
    Duration min_round_trip_time{};
    bool is_single_packet = false;  // No other packet of the connection has had data.
  };

  // Takes the descriptors of `saved`.
  explicit Relay(SavedRelay saved);

  int get_client_descriptor() const { return client_.get(); }
  int get_upstream_descriptor() const { return upstream_.get(); }
  uint64_t get_hop() const { return saved_.hop; }
  bool is_connected() const { return static_cast<bool>(upstream_); }
  // True if another server forwards the client to this one.
  bool follows_other_relay() const { return !saved_.client.hops.empty(); }

  bool needs_connect() const;
  // True if the home has work to do once the relay is connected.
  bool has_requests() const;
  bool is_within_request() const { return saved_.client.session.is_within_request(); }
  // Returns what the new home must know of the client.
  ForwardedClient start_connect();
  // A failed connect has no `upstream`.
  void finish_connect(UniqueDescriptor upstream);

  // Call when the client's socket reports TCP urgent data.
  void record_urgent_data() { has_urgent_data_ = true; }
  bool has_urgent_data() const { return has_urgent_data_; }
  // Returns the requests that have arrived since the last call. After urgent data, call it again once those
  // have been sent.
  Requests select_requests(bool has_client_closed, std::span<char> scratch);
  // With the released ones that have not been sent.
  size_t count_selected_bytes() const { return selected_.byte_count; }
  // Input that a home has received without executing it. It precedes the selected requests.
  bool has_unreleased_input() const { return !saved_.client.input.empty() && !is_input_released_; }
  // Lets send_requests send that input, and further selected requests.
  void release_requests(Requests requests);
  // True if released bytes have not been sent, or have been returned.
  bool has_released_bytes() const;
  // Suspends the released requests until the next release_requests. Returns false if it has none, or has done
  // that already.
  bool withhold_requests();
  bool is_withheld() const { return is_withheld_; }
  // Returns the number of bytes that it has taken from the client's socket.
  size_t send_requests(std::span<char> scratch);
  // True if the upstream socket has not taken all released requests.
  bool has_blocked_requests() const { return is_connected() && has_unsent_requests(); }
  // Returns true if a further call can make progress without an event.
  bool send_replies(std::span<char> scratch);
  bool has_blocked_replies() const { return has_blocked_replies_; }

  // Requires is_connected().
  Transmission get_transmission() const;
  // Sends a delayed acknowledgment now, which the client's kernel may be waiting for.
  void acknowledge_requests() const;
  // A Unix socket has none.
  std::optional<ClientTiming> get_client_timing() const;

  // Sends nothing more upstream, and ends the relay after `last_reply`.
  void abort(std::string_view last_reply = {});
  // True if the relay is to be destroyed.
  bool has_ended() const;

  // Replaces the two send methods while the home returns the connection. It sends the end marker and a close
  // upstream, and collects the remaining replies. Returns true at their end.
  bool drain_upstream(std::span<char> scratch);
  // Follows that, and continues with the session and the input that the home has `returned`. The relay is
  // unconnected again, and ends unless all of its requests and replies have come back.
  void splice_upstream(std::optional<ForwardedClient> returned);
  // Requires an unconnected relay, which can then only be destroyed. The caller owns the descriptor.
  SavedConnection release_client();

  // The result refers to the relay's descriptors. It is empty if the new home may have executed a part of it.
  std::optional<SavedRelay> save_state() const;

 private:
  bool has_unsent_requests() const;

  SavedRelay saved_;
  UniqueDescriptor client_;
  UniqueDescriptor upstream_;
  Requests selected_;  // With the released ones.
  Requests released_;
  bool is_input_released_ = false;
  bool is_withheld_ = false;
  bool has_sent_end_ = false;
  bool is_connecting_ = false;
  bool has_urgent_data_ = false;
  std::optional<std::string> unsent_marker_;
  bool has_blocked_replies_ = false;
  std::optional<TimePoint> client_failure_time_;  // Replies are then discarded, and requests still execute.
};

}  // namespace memtide
