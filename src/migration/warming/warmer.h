// Takes a tenant's items over from its `warm_from` source. See journal/warm-from.md. One invariant keeps
// promise 1, through evictions and restarts and without a record of the written keys:
//
//   A write executes only after the source has confirmed the key's deletion, or the end of warming is
//   durable.
//
// So an item at the source is never outdated. All fetches and deletes share one connection, and a reply takes
// effect only once the values before it are in the cache. A copy in flight therefore lands before a later
// write executes, which then replaces it; or it is dropped with its connection.
//
// A server that has lost the record of that end must not begin again. So no key is requested before the
// source has this shard's markers with the record's id, or has refused to store them. Any other value ends
// warming.
//
// It has no I/O, clock or thread of its own. Not thread-safe.
#pragma once

#include <bitset>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "migration/handover/saved_warming.h"
#include "migration/warming/bulk_copier.h"
#include "migration/warming/source_marker.h"

namespace memtide {

class Warmer {
 public:
  enum class Start : uint8_t {
    kNew,      // It empties the cache, whose items may be older or newer than the source's.
    kResumed,  // After an upgrade: an earlier Warmer of this source has filled this cache.
    kEnding,   // The end is not durable yet.
    kEnded,
  };

  // No callback of `host` may run after the destructor. `saved` is for Start::kResumed.
  Warmer(WarmingHost& host, WarmingSettings settings, Start start, const SavedWarmer& saved);
  // Completes all tickets. Requires that the end is durable or that the tenant executes no further request,
  // and that no call of the host can still change the cache.
  ~Warmer();
  Warmer(const Warmer&) = delete;
  Warmer& operator=(const Warmer&) = delete;

  void submit_ticket(std::shared_ptr<WarmingTicket> ticket);
  // Call every kWarmingTickInterval, until is_end_marked.
  void on_tick();
  bool is_end_marked() const { return is_end_marked_; }
  // For the same tenant and source.
  void update_settings(WarmingSettings settings);
  WarmingStatus get_status() const;
  // Requires that the cache does not change any more.
  SavedWarmer save_state() const;

 private:
  // Until the first client's request, the source may be in use, so the copies are checked first.
  enum class Phase : uint8_t { kBeforeCutover, kServing, kEnding, kEnded };

  // A ticket in progress. It deletes only what it has copied, so that no failure loses both copies.
  struct Job {
    std::shared_ptr<WarmingTicket> ticket;
    bool is_bulk = false;
    bool has_writes = false;
    bool has_copied = false;
    size_t unanswered_count = 0;
  };

  struct SentRequest {
    enum class Type : uint8_t {
      kFetch,
      kInvalidation,
      kTokenRelease,
      kMarkerFetch,
      kMarkerStore,
      kStatistics,
      kCutoverStatistics
    };

    Type type = Type::kStatistics;
    std::shared_ptr<Job> job;
    const std::string* key = nullptr;  // Of a fetch, in the job's ticket.
    UnixSeconds send_time = 0;
    Marker marker = Marker::kShardName;
  };

  // What the replies of one read have brought.
  struct Replies {
    std::vector<CopiedItem> items;
    std::vector<std::shared_ptr<Job>> jobs;  // Those without an unanswered request.
    bool has_outdated_copies = false;
    bool completes_cutover = false;
    bool has_foreign_marker = false;
  };

  void open_link();
  // Also checks the markers.
  void request_statistics();
  void send_request(SentRequest::Type type, std::string_view bytes);
  // Sends the job's next requests, or queues it, or completes it.
  void advance_job(const std::shared_ptr<Job>& job);
  void advance_queued_jobs();
  void send_requests(const std::shared_ptr<Job>& job);
  void complete_job(const Job& job);

  void read_replies();
  void process_bytes(std::string_view bytes);
  // For the oldest request. Fails if `reply` does not answer it.
  Result<> record_reply(SourceReply reply, Replies& replies);
  // These three return false if `reply` does not answer the request.
  bool record_fetch(const SentRequest& request, SourceReply reply, Replies& replies);
  bool record_marker_fetch(Marker marker, const SourceReply& reply, Replies& replies);
  bool record_marker_store(Marker marker, const SourceReply& reply);
  void record_statistic(const SourceReply& reply);
  void compare_write_counts(Replies& replies);
  void apply_replies(Replies replies);
  void clear_cache(std::function<void()> on_cleared);

  void close_link();
  void fail_link(const std::string& error);
  void end_warming(const std::string& cause);
  void save_end();
  // Tries to make the markers stale, for a server with an outdated record or none.
  void mark_end();
  void set_phase(Phase phase);

  WarmingHost& host_;
  WarmingSettings settings_;
  WarmingStatus status_;
  BulkCopier copier_;
  Phase phase_ = Phase::kBeforeCutover;

  std::unique_ptr<SourceLink> link_;
  SourceReplyParser parser_{0};
  std::deque<SentRequest> sent_requests_;
  uint64_t reply_number_ = 0;                        // Of the reply to the oldest of them.
  std::vector<std::shared_ptr<Job>> queued_jobs_;    // They wait for the cutover, a link or the end.
  std::vector<std::shared_ptr<Job>> answered_jobs_;  // They wait for the cache.
  size_t write_job_count_ = 0;
  bool is_updating_cache_ = false;  // No reply is read and no timeout runs meanwhile.
  bool is_unreachable_ = false;     // From a failure until the next statistics.
  bool has_failed_writes_ = false;  // A link has failed since the last confirmed invalidation.

  std::bitset<kMarkers.size()> checked_markers_;  // The source has had those of this record, or refused them.
  bool is_end_marked_ = false;

  std::optional<SourceWriteCounts> write_counts_;  // Of the latest complete statistics.
  SourceWriteCounts partial_write_counts_;
  bool has_unchecked_copies_ = false;  // The source has not answered since the cutover.
  bool is_clearing_cache_ = false;
  bool is_copy_postponed_ = false;

  uint32_t silent_tick_count_ = 0;       // Since the last bytes, while requests are unanswered.
  uint32_t unconfirmed_tick_count_ = 0;  // Since the last progress of the writes that wait.
  uint32_t retry_tick_count_ = 0;        // Until the next link, statistics, or attempt to save the end.
};

}  // namespace memtide
