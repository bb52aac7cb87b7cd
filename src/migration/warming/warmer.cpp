#include "migration/warming/warmer.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"
#include "base/log.h"

namespace memtide {
namespace {

using std::chrono::milliseconds;
using Need = WarmingPort::Need;
using ReplyType = SourceReply::Type;

constexpr uint32_t count_ticks(Duration duration) { return duration / kWarmingTickInterval; }

constexpr uint32_t kReconnectTickCount = count_ticks(milliseconds(50));
constexpr uint32_t kStatisticsTickCount = count_ticks(milliseconds(200));
constexpr uint32_t kEndRetryTickCount = count_ticks(milliseconds(1000));

}  // namespace

Warmer::Warmer(WarmingHost& host, WarmingSettings settings, Start start, const SavedWarmer& saved)
    : host_(host),
      settings_(std::move(settings)),
      copier_(host, settings_, status_,
              [this](std::shared_ptr<WarmingTicket> ticket) {
                advance_job(std::make_shared<Job>(Job{.ticket = std::move(ticket), .is_bulk = true}));
              }),
      write_counts_(saved.copy_write_counts) {
  switch (start) {
    case Start::kNew:
      set_phase(Phase::kBeforeCutover);
      clear_cache([this] { open_link(); });
      break;
    case Start::kResumed:
      set_phase(saved.copy_write_counts ? Phase::kBeforeCutover : Phase::kServing);
      if (saved.is_copied) copier_.skip_copy();
      open_link();
      break;
    case Start::kEnding:
      set_phase(Phase::kEnding);
      save_end();
      break;
    case Start::kEnded:
      set_phase(Phase::kEnded);
      break;
  }
}

Warmer::~Warmer() {
  close_link();
  set_phase(Phase::kEnded);
  std::ranges::move(answered_jobs_, std::back_inserter(queued_jobs_));
  advance_queued_jobs();
}

void Warmer::update_settings(WarmingSettings settings) {
  if (settings.max_value_bytes > settings_.max_value_bytes) copier_.restart_copy();
  settings_ = std::move(settings);
  parser_.set_max_value_bytes(settings_.max_value_bytes);
}

SavedWarmer Warmer::save_state() const {
  const bool has_only_copies = phase_ == Phase::kBeforeCutover || has_unchecked_copies_;
  if (is_clearing_cache_ || (has_only_copies && (!write_counts_ || is_copy_postponed_)))
    return {.has_invalid_items = true};
  return {.copy_write_counts = has_only_copies ? write_counts_ : std::nullopt,
          .is_copied = copier_.has_copied_all()};
}

WarmingStatus Warmer::get_status() const {
  WarmingStatus status = status_;
  status.source = settings_.source;
  status.state = copier_.get_state();
  if (is_copy_postponed_ && phase_ == Phase::kBeforeCutover) status.state = WarmingState::kPostponed;
  if (is_unreachable_) status.state = WarmingState::kUnreachable;
  if (phase_ >= Phase::kEnding)
    status.state = phase_ == Phase::kEnding ? WarmingState::kEnding : WarmingState::kEnded;
  return status;
}

void Warmer::set_phase(Phase phase) {
  phase_ = phase;
  if (phase == Phase::kBeforeCutover) return host_.publish_need(Need::kAll);
  if (phase == Phase::kEnded) return host_.publish_need(Need::kNone);
  host_.publish_need(phase == Phase::kEnding || is_unreachable_ ? Need::kWrites : Need::kMisses);
}

void Warmer::submit_ticket(std::shared_ptr<WarmingTicket> ticket) {
  const bool has_writes = ticket->needs_flush || std::ranges::any_of(ticket->keys, [](const auto& entry) {
                            return entry.second.needs_invalidation;
                          });
  write_job_count_ += has_writes ? 1 : 0;
  const bool starts_cutover = phase_ == Phase::kBeforeCutover && queued_jobs_.empty();
  advance_job(std::make_shared<Job>(Job{.ticket = std::move(ticket), .has_writes = has_writes}));
  if (starts_cutover && link_ != nullptr) request_statistics();
}

void Warmer::on_tick() {
  if (phase_ == Phase::kEnding && retry_tick_count_ > 0) {
    if (--retry_tick_count_ == 0) save_end();
  }
  if (phase_ == Phase::kEnded) return mark_end();
  if (phase_ == Phase::kEnding || is_updating_cache_) return;
  const uint32_t timeout_tick_count = count_ticks(settings_.timeout);
  if (!sent_requests_.empty() && ++silent_tick_count_ > timeout_tick_count)
    fail_link("the source has answered nothing for warm_timeout");
  if (write_job_count_ > 0 && ++unconfirmed_tick_count_ > timeout_tick_count)
    return end_warming("a write has waited for warm_timeout: " + status_.last_error);
  if (retry_tick_count_ > 0) --retry_tick_count_;
  if (retry_tick_count_ == 0) link_ == nullptr ? open_link() : request_statistics();
  const bool may_copy = phase_ == Phase::kServing || (phase_ == Phase::kBeforeCutover && !is_copy_postponed_);
  if (may_copy && write_counts_ && checked_markers_.all() && !is_unreachable_) copier_.on_tick();
}

void Warmer::open_link() {
  link_ = host_.open_link();
  parser_ = SourceReplyParser(settings_.max_value_bytes);
  silent_tick_count_ = 0;
  request_statistics();
  read_replies();
  advance_queued_jobs();
}

void Warmer::request_statistics() {
  const bool has_client = phase_ == Phase::kBeforeCutover && !queued_jobs_.empty();
  for (const Marker marker : kMarkers) {
    sent_requests_.push_back({.type = SentRequest::Type::kMarkerFetch, .marker = marker});
    send_marker_fetch(*link_, settings_, marker);
  }
  send_request(has_client ? SentRequest::Type::kCutoverStatistics : SentRequest::Type::kStatistics,
               kSourceStatisticsRequest);
  retry_tick_count_ = kStatisticsTickCount;
}

void Warmer::send_request(SentRequest::Type type, std::string_view bytes) {
  sent_requests_.push_back({type});
  link_->write_bytes(bytes);
}

void Warmer::advance_job(const std::shared_ptr<Job>& job) {
  const bool has_link = link_ != nullptr;
  if (phase_ == Phase::kBeforeCutover && !job->is_bulk) return queued_jobs_.push_back(job);
  if (phase_ == Phase::kEnded || (!job->has_writes && (job->has_copied || !has_link || is_unreachable_)))
    return complete_job(*job);
  if (!has_link || !checked_markers_.all() || has_unchecked_copies_) return queued_jobs_.push_back(job);
  send_requests(job);
}

void Warmer::advance_queued_jobs() {
  for (const std::shared_ptr<Job>& job : std::exchange(queued_jobs_, {})) advance_job(job);
}

void Warmer::send_requests(const std::shared_ptr<Job>& job) {
  using Type = SentRequest::Type;
  const WarmingTicket& ticket = *job->ticket;
  if (job->has_copied && std::ranges::any_of(ticket.keys, [](const auto& entry) {
        return entry.second.needs_invalidation && !is_addressable_at_source(entry.first);
      })) {
    queued_jobs_.push_back(job);
    if (!is_updating_cache_)
      end_warming("a written key is binary and too long for the source's meta commands");
    return;
  }
  std::string requests;
  const size_t initial_count = sent_requests_.size();
  for (const auto& [key, needs] : ticket.keys) {
    if (job->has_copied ? !needs.needs_invalidation : !needs.needs_copy || !is_addressable_at_source(key))
      continue;
    requests += job->has_copied ? format_source_delete(key) : format_source_fetch(key);
    sent_requests_.push_back(
        {job->has_copied ? Type::kInvalidation : Type::kFetch, job, &key, host_.get_unix_time()});
  }
  // Also for a delayed flush, since the source's clock could let its items outlast the tenant's.
  if (job->has_copied && ticket.needs_flush) {
    requests += kSourceFlushRequest;
    sent_requests_.push_back({Type::kInvalidation, job});
  }
  job->unanswered_count = sent_requests_.size() - initial_count;
  if (job->unanswered_count > 0) return link_->write_bytes(requests);
  job->has_copied = true;
  advance_job(job);
}

void Warmer::complete_job(const Job& job) {
  if (job.has_writes && --write_job_count_ == 0) {
    unconfirmed_tick_count_ = 0;
    has_failed_writes_ = false;
  }
  job.ticket->is_done = true;
  job.ticket->on_done();
}

void Warmer::read_replies() {
  link_->read_bytes([this](const Result<std::string_view>& bytes) {
    bytes ? process_bytes(*bytes) : fail_link(bytes.error());
  });
}

void Warmer::process_bytes(std::string_view bytes) {
  silent_tick_count_ = 0;
  // A source that answers, but closes each link before it confirms, must not hold writes back forever.
  if (!has_failed_writes_) unconfirmed_tick_count_ = 0;
  parser_.append_bytes(bytes);
  Replies replies;
  while (std::optional<SourceReply> reply = parser_.take_reply()) {
    const Result<> recorded = record_reply(std::move(*reply), replies);
    if (recorded && !replies.has_foreign_marker) continue;
    // The values of this read are dropped, so its jobs repeat their requests.
    std::ranges::move(replies.jobs, std::back_inserter(queued_jobs_));
    const auto handle_error = [this, recorded] {
      if (recorded)
        return end_warming(
            "the source's marker shows an earlier attempt of this shard, so it may be outdated");
      const std::string& error = recorded.error();
      if (!sent_requests_.empty() && sent_requests_.front().type == SentRequest::Type::kInvalidation)
        return end_warming("an invalidation has failed: " + error);
      fail_link(error);
    };
    // Later statistics would not show those writes again.
    return replies.has_outdated_copies ? clear_cache(handle_error) : handle_error();
  }
  answered_jobs_ = std::move(replies.jobs);
  apply_replies(std::move(replies));
}

Result<> Warmer::record_reply(SourceReply reply, Replies& replies) {
  using Type = SentRequest::Type;
  if (reply.type == ReplyType::kError) return tl::unexpected(std::move(reply.text));
  if (sent_requests_.empty()) return make_error("the source has sent a reply without a request");
  const SentRequest request = sent_requests_.front();
  const bool is_piece = reply.type == ReplyType::kValuePiece;
  // Before release 1.6.10, memcached refuses a key in base64.
  const bool is_refused_key =
      reply.type == ReplyType::kRefusal && request.type == Type::kFetch && needs_base64(*request.key);
  if (reply.is_error() && !is_refused_key && request.type != Type::kMarkerStore)
    return tl::unexpected(std::move(reply.text));
  if (request.type >= Type::kStatistics && reply.type == ReplyType::kStatistic) {
    record_statistic(reply);
    return {};
  }
  if (request.type >= Type::kStatistics && reply.type == ReplyType::kEnd) {
    compare_write_counts(replies);
    replies.completes_cutover |= request.type == Type::kCutoverStatistics;
  } else if (request.type == Type::kInvalidation && reply.type == ReplyType::kConfirmation) {
    ++status_.invalidations;
    unconfirmed_tick_count_ = 0;
    has_failed_writes_ = false;
  } else if (request.type == Type::kMarkerStore && reply.type == ReplyType::kExists &&
             !checked_markers_[static_cast<size_t>(request.marker)]) {
    return make_error("the source has a marker, but does not return it");
  } else if (!(request.type == Type::kTokenRelease && reply.type == ReplyType::kConfirmation) &&
             !(request.type == Type::kMarkerFetch && record_marker_fetch(request.marker, reply, replies)) &&
             !(request.type == Type::kMarkerStore && record_marker_store(request.marker, reply)) &&
             !(request.type == Type::kFetch && record_fetch(request, std::move(reply), replies))) {
    return make_error("the source's reply does not match its request");
  }
  if (is_piece) return {};
  ++reply_number_;
  if (request.job != nullptr && --request.job->unanswered_count == 0) replies.jobs.push_back(request.job);
  sent_requests_.pop_front();
  return {};
}

bool Warmer::record_fetch(const SentRequest& request, SourceReply reply, Replies& replies) {
  const bool is_bulk = request.job->is_bulk;
  switch (reply.type) {
    case ReplyType::kValue:
      ++(is_bulk ? status_.copied_items : status_.read_through_hits);
      [[fallthrough]];
    case ReplyType::kValuePiece:
      replies.items.push_back({.key = *request.key,
                               .value = std::move(reply.text),
                               .cas = reply.number,
                               .client_flags = reply.client_flags,
                               .expiry = reply.ttl_seconds ? request.send_time + *reply.ttl_seconds : 0,
                               .preceding_bytes = reply.preceding_bytes,
                               .following_bytes = reply.following_bytes,
                               .fetch_number = reply_number_});
      return true;
    case ReplyType::kMiss:
      if (is_bulk) copier_.record_miss(*request.key);
      break;
    case ReplyType::kWonToken:
      // Otherwise no client would refresh the item after the way back.
      send_request(SentRequest::Type::kTokenRelease, format_source_token_release(*request.key));
      break;
    case ReplyType::kRefusal:
      status_.last_error = "a binary key is not copied: " + reply.text;
      break;
    case ReplyType::kSkipped:
      break;
    default:
      return false;
  }
  if (!is_bulk) ++status_.read_through_misses;
  return true;
}

// A flush, an eviction or a restart removes a marker.
bool Warmer::record_marker_fetch(Marker marker, const SourceReply& reply, Replies& replies) {
  if (reply.type == ReplyType::kMiss) {
    sent_requests_.push_back({.type = SentRequest::Type::kMarkerStore, .marker = marker});
    send_marker_store(*link_, settings_, marker);
  } else if (reply.type == ReplyType::kValue && reply.text == std::to_string(settings_.id)) {
    checked_markers_.set(static_cast<size_t>(marker));
  } else if (reply.type != ReplyType::kValue && reply.type != ReplyType::kWonToken &&
             reply.type != ReplyType::kSkipped) {
    return false;
  } else if (!checked_markers_.all()) {  // Afterwards, it is that of a server that has come later.
    replies.has_foreign_marker = true;
    replies.has_outdated_copies |= phase_ == Phase::kBeforeCutover || has_unchecked_copies_;
  }
  return true;
}

// A full source can refuse the marker. It has none of an earlier attempt, so its items are used.
bool Warmer::record_marker_store(Marker marker, const SourceReply& reply) {
  if (reply.type == ReplyType::kConfirmation) {
    ++status_.source_items;
  } else if (reply.is_error()) {
    if (!checked_markers_.all())
      status_.last_error = "cannot store a marker for a replacement of this server: " + reply.text;
  } else if (reply.type != ReplyType::kExists) {
    return false;
  }
  checked_markers_.set(static_cast<size_t>(marker));
  return true;
}

void Warmer::record_statistic(const SourceReply& reply) {
  const std::string& name = reply.text;
  if (name == "curr_items") status_.source_items = reply.number;
  if (name == "cmd_set" || name == "cmd_touch" || name == "incr_hits" || name == "decr_hits")
    partial_write_counts_.store_count += reply.number;
  // A refused set removes the key.
  if (name == "store_too_large" || name == "store_no_memory")
    partial_write_counts_.store_count += reply.number;
  if (name == "delete_hits" || name == "cmd_flush") partial_write_counts_.removal_count += reply.number;
}

void Warmer::compare_write_counts(Replies& replies) {
  if (std::exchange(is_unreachable_, false)) {
    log_event(LogLevel::kInfo, "warming_source_reachable", "tenant={:?}", settings_.tenant);
    set_phase(phase_);
  }
  const SourceWriteCounts counts = std::exchange(partial_write_counts_, {});
  const SourceWriteCounts previous = std::exchange(write_counts_, counts).value_or(counts);
  const bool has_only_copies = std::exchange(has_unchecked_copies_, false) || phase_ == Phase::kBeforeCutover;
  if (counts == previous || counts == SourceWriteCounts()) return;  // A restart resets them.
  if (has_only_copies) {
    replies.has_outdated_copies = true;
    if (phase_ == Phase::kBeforeCutover && previous != SourceWriteCounts() &&
        !std::exchange(is_copy_postponed_, true))
      log_event(LogLevel::kInfo, "warming_postponed", "tenant={:?} cause={:?}", settings_.tenant,
                "clients write to the source, so the copy starts with the first request here");
    copier_.restart_copy();
    return;
  }
  const uint64_t write_count = subtract_saturating(counts.store_count, previous.store_count);
  if (write_count > 0 && status_.foreign_writes == 0)
    log_event(
        LogLevel::kWarning, "warming_source_written", "tenant={:?} action={:?}", settings_.tenant,
        "move the remaining clients, and flush this tenant if it must not serve values that they replaced");
  status_.foreign_writes += write_count;
}

void Warmer::apply_replies(Replies replies) {
  const auto resume = [this, completes_cutover = replies.completes_cutover] {
    is_updating_cache_ = false;
    if (completes_cutover && phase_ == Phase::kBeforeCutover) set_phase(Phase::kServing);
    read_replies();
    for (const std::shared_ptr<Job>& job : std::exchange(answered_jobs_, {}))
      std::exchange(job->has_copied, true) ? complete_job(*job) : advance_job(job);
    advance_queued_jobs();
  };
  if (replies.has_outdated_copies) return clear_cache(resume);
  is_updating_cache_ = true;
  const bool drops_items =
      is_copy_postponed_ && phase_ == Phase::kBeforeCutover && !replies.completes_cutover;
  if (!replies.items.empty() && !drops_items) return host_.add_items(std::move(replies.items), resume);
  resume();
}

void Warmer::clear_cache(std::function<void()> on_cleared) {
  is_updating_cache_ = is_clearing_cache_ = true;
  host_.clear_cache([this, on_cleared = std::move(on_cleared)] {
    is_updating_cache_ = is_clearing_cache_ = false;
    on_cleared();
  });
}

void Warmer::close_link() {
  link_.reset();
  ++reply_number_;
  copier_.cancel_pass();
  partial_write_counts_ = {};
  for (const SentRequest& request : std::exchange(sent_requests_, {})) {
    if (request.job != nullptr && std::exchange(request.job->unanswered_count, 0) > 0)
      queued_jobs_.push_back(request.job);
  }
}

void Warmer::fail_link(const std::string& error) {
  status_.last_error = error;
  has_failed_writes_ = write_job_count_ > 0;
  if (!std::exchange(is_unreachable_, true))
    log_event(LogLevel::kWarning, "warming_source_unreachable", "tenant={:?} source={:?} error={:?}",
              settings_.tenant, settings_.source, error);
  const bool has_client = std::ranges::count(queued_jobs_, false, &Job::is_bulk) > 0;
  close_link();
  host_.discard_pieces();
  retry_tick_count_ = kReconnectTickCount;
  // A source that cannot tell counts as unchanged until its next statistics.
  has_unchecked_copies_ |= has_client && phase_ == Phase::kBeforeCutover;
  set_phase(has_client ? Phase::kServing : phase_);
  advance_queued_jobs();
}

void Warmer::end_warming(const std::string& cause) {
  status_.last_error = cause;
  log_event(LogLevel::kWarning, "warming_ended", "tenant={:?} source={:?} cause={:?} action={:?}",
            settings_.tenant, settings_.source, cause, "flush the source before any client returns to it");
  close_link();
  host_.discard_pieces();
  has_unchecked_copies_ = false;
  set_phase(Phase::kEnding);
  advance_queued_jobs();
  retry_tick_count_ = 0;
  save_end();
}

void Warmer::save_end() {
  host_.save_end([this](const Result<>& saved) {
    if (saved) {
      set_phase(Phase::kEnded);
      return advance_queued_jobs();
    }
    log_event(LogLevel::kError, "warming_end_not_saved", "tenant={:?} error={:?} effect={:?}",
              settings_.tenant, saved.error(), "writes wait until it is saved");
    retry_tick_count_ = kEndRetryTickCount;
  });
}

void Warmer::mark_end() {
  if (retry_tick_count_ > 0) --retry_tick_count_;
  if (is_end_marked_ || retry_tick_count_ > 0) return;
  retry_tick_count_ = std::max(kEndRetryTickCount, count_ticks(settings_.timeout));
  link_ = host_.open_link();
  send_end_markers(*link_, settings_, [this](bool is_marked) {
    is_end_marked_ = is_marked;
    retry_tick_count_ = kEndRetryTickCount;
    link_.reset();
  });
}

}  // namespace memtide
