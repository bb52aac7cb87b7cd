#include "migration/move/move_source.h"

#include "base/log.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

using Outcome = MoveVerdict::Outcome;

// The pause takes about as long as the round before it. Rounds end once one is this short, or has gained
// little.
constexpr Duration kShortRoundTime = std::chrono::milliseconds(20);
constexpr int kMaxSlowRoundCount = 3;
constexpr int kMaxHoldAttempts = 20;
constexpr Duration kHoldRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kConfirmationPollInterval = std::chrono::milliseconds(10);

// The steps before the commit. The destructor undoes what they have done to the cache and the clients.
class Transfer {
 public:
  Transfer(MoveEnvironment& environment, PlacementHost& host, MoveChannel& channel, Move& move)
      : environment_(environment), host_(host), channel_(channel), move_(move) {}
  ~Transfer() {
    tenant_.reset();
    if (holds_clients_) host_.resume_clients(move_);
  }
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;

  // On success, the tenant is paused and the destination has restored it.
  Result<> transfer_tenant() {
    return offer_tenant()
        .and_then([&] { return send_round(); })
        .and_then([&] { return send_request(MoveFrameType::kPrepare, {}); })
        .and_then([&](std::string_view) { return host_.record_departure(move_); })
        .and_then([&] { return hold_clients(); })
        .and_then([&] { return send_snapshot(); });
  }

  // Returns the lease ticket.
  std::string commit_transfer() {
    holds_clients_ = false;
    return tenant_->commit_departure();
  }

  const MoveSummary& get_summary() const { return summary_; }
  TimePoint get_pause_start_time() const { return start_time_ + summary_.copy_time; }

 private:
  Result<> offer_tenant() {
    return environment_.start_departure(move_, channel_.get_peer_incarnation())
        .and_then([&](std::unique_ptr<DepartingTenant> tenant) {
          tenant_ = std::move(tenant);
          page_count_ = tenant_->start_round().page_count;
          return send_request(MoveFrameType::kOffer, {.move = move_, .state = tenant_->describe_tenant()});
        })
        .map([&](std::string_view endpoints) { move_.endpoints = endpoints; });
  }

  // Returns once the destination has applied the round.
  Result<> send_round() {
    const DepartingTenant::Round round = tenant_->start_round();
    Result<> result = reserve_pages(round.page_count);
    for (size_t step = 0; result && step < round.step_count; ++step)
      result = send_changes(tenant_->encode_changes(step));
    return result.and_then([&] { return send_request(MoveFrameType::kReserve, {}); })
        .map([](std::string_view) {});
  }

  Result<> send_further_rounds() {
    Duration min_time = Duration::max();
    for (int slow_count = 0;;) {
      const TimePoint start_time = environment_.get_time();
      if (Result<> sent = send_round(); !sent) return sent;
      const Duration time = environment_.get_time() - start_time;
      if (time <= kShortRoundTime) return {};
      // A round counts as slow only if the channel cannot send faster.
      if (time > min_time - (min_time / 4) && !channel_.raise_min_rate() &&
          ++slow_count == kMaxSlowRoundCount) {
        if (std::min(time, min_time) <= timeouts_.pause) return {};
        return make_error("it changes faster than it can be copied, and would pause for {:.1f} s",
                          to_seconds(time));
      }
      min_time = std::min(min_time, time);
    }
  }

  // The tenant serves between two attempts, so each follows rounds of its own.
  Result<> hold_clients() {
    for (int attempt = 1;; ++attempt) {
      if (Result<> sent = send_further_rounds(); !sent) return sent;
      summary_.copy_time = get_elapsed_time();
      Result<> held = host_.hold_clients(move_);
      holds_clients_ = held.has_value();
      if (held || attempt == kMaxHoldAttempts || !environment_.sleep_for(kHoldRetryDelay)) return held;
    }
  }

  Result<> send_snapshot() {
    const Duration hold_end_time = get_elapsed_time();
    const Result<DepartingTenant::Snapshot> snapshot = tenant_->take_snapshot();
    if (!snapshot) return tl::unexpected(snapshot.error());
    const Duration snapshot_end_time = get_elapsed_time();
    const uint64_t earlier_bytes = summary_.byte_count;
    pause_deadline_ = environment_.get_time() + timeouts_.pause;
    summary_.item_count = snapshot->item_count;
    Result<> result = reserve_pages(snapshot->page_count);
    for (const std::string& changes : snapshot->changes)
      result = result.and_then([&] { return send_changes(changes); });
    for (const size_t step : snapshot->remaining_steps)
      result = result.and_then([&] { return send_changes(tenant_->encode_changes(step)); });
    for (const std::string& part : snapshot->manifest_parts)
      result = result.and_then([&] { return send_frame({MoveFrameType::kManifestPart, part}); });
    return result.and_then([&] { return send_request(MoveFrameType::kRestore, {.state = snapshot->state}); })
        .map([&](std::string_view) {
          log_event(
              LogLevel::kInfo, "move_committing",
              "tenant={:?} hold_seconds={:.3f} snapshot_seconds={:.3f} restore_seconds={:.3f} final_bytes={}",
              move_.tenant, to_seconds(hold_end_time - summary_.copy_time),
              to_seconds(snapshot_end_time - hold_end_time),
              to_seconds(get_elapsed_time() - snapshot_end_time), summary_.byte_count - earlier_bytes);
        });
  }

  Result<> reserve_pages(uint32_t page_count) {
    if (page_count <= page_count_) return {};
    page_count_ = page_count;
    return send_request(MoveFrameType::kReserve, {}).map([](std::string_view) {});
  }

  Result<> send_changes(std::string_view changes) {
    return changes.empty() ? Result<>() : send_frame({MoveFrameType::kChanges, changes});
  }

  Result<> send_frame(MoveFrame frame) {
    summary_.byte_count += frame.payload.size();
    return channel_.send_frame(frame, get_deadline()).map_error([&](const std::string& error) {
      return describe_failure(error);
    });
  }

  // Returns the payload of the acceptance.
  Result<std::string_view> send_request(MoveFrameType type, MoveRequest request) {
    request.clock = tenant_->read_clock();
    request.page_count = page_count_;
    if (Result<> sent = send_frame({type, encode_state(request)}); !sent) return tl::unexpected(sent.error());
    const Result<MoveFrame> reply = channel_.receive_frame(get_deadline());
    if (!reply) return tl::unexpected(describe_failure(reply.error()));
    if (reply->type == MoveFrameType::kAcceptance) return reply->payload;
    return make_error("server {:?} refuses: {}", move_.destination_name, reply->payload);
  }

  std::string describe_failure(const std::string& error) const {
    if (pause_deadline_ && environment_.get_time() >= *pause_deadline_)
      return fmt::format(
          "server {:?} has not restored it within {:.2f} s, the longest pause that lease_term allows",
          move_.destination_name, to_seconds(timeouts_.pause));
    return fmt::format("the connection to server {:?} failed: {}", move_.destination_name, error);
  }

  Duration get_elapsed_time() const { return environment_.get_time() - start_time_; }
  TimePoint get_deadline() const {
    return pause_deadline_.value_or(environment_.get_time() + timeouts_.reply);
  }

  MoveEnvironment& environment_;
  PlacementHost& host_;
  MoveChannel& channel_;
  Move& move_;
  const MoveEnvironment::Timeouts timeouts_ = environment_.get_timeouts();
  const TimePoint start_time_ = environment_.get_time();
  std::unique_ptr<DepartingTenant> tenant_;
  uint32_t page_count_ = 0;  // That the destination has been asked for.
  bool holds_clients_ = false;
  std::optional<TimePoint> pause_deadline_;
  MoveSummary summary_;
};

}  // namespace

Result<MoveSummary> MoveSource::move_tenant(Move move) {
  const auto describe_abort = [&](const std::string& error) {
    return make_error("tenant {:?} stays on server {:?}: {}", move.tenant, move.source_name, error);
  };
  const Result<std::unique_ptr<MoveChannel>> channel = environment_.connect_peer(move.destination_address);
  if (!channel) return describe_abort(channel.error());
  std::unique_lock lock(mutex_);
  departures_[move.id] = {};
  lock.unlock();

  std::optional<Transfer> transfer(std::in_place, environment_, host_, **channel, move);
  if (const Result<> transferred = transfer->transfer_tenant(); !transferred) {
    transfer.reset();
    abort_move(**channel, move);
    return describe_abort(transferred.error());
  }
  MoveVerdict verdict{Outcome::kCommitted, transfer->commit_transfer()};
  host_.forward_clients(move);
  lock.lock();
  departures_.at(move.id).verdict = std::move(verdict);
  lock.unlock();

  const std::optional<TimePoint> serving_time = wait_for_confirmation(**channel, move.id);
  MoveSummary summary = transfer->get_summary();
  if (serving_time) summary.pause_time = *serving_time - transfer->get_pause_start_time();
  transfer.reset();
  host_.remove_tenant(move);
  if (serving_time) return summary;
  return make_error(
      "tenant {:?} has left server {:?}, but server {:?} has not confirmed its arrival. It serves the tenant "
      "once "
      "the two reach each other",
      move.tenant, move.source_name, move.destination_name);
}

void MoveSource::abort_move(MoveChannel& channel, const Move& move) {
  if (!retry_until_success(environment_, move, [&] { return host_.erase_departure(move); })) return;
  {
    const std::scoped_lock lock(mutex_);
    departures_.erase(move.id);
  }
  // The destination would ask, but a second attempt that follows at once must find it free.
  send_verdict(channel, move.id, environment_.get_time() + environment_.get_timeouts().reply);
}

std::optional<TimePoint> MoveSource::wait_for_confirmation(MoveChannel& channel, MoveId id) {
  // The destination needs as long to give up a silent connection, and then asks on another.
  const Duration timeout = environment_.get_timeouts().reply;
  const TimePoint deadline = environment_.get_time() + (2 * timeout);
  send_verdict(channel, id, deadline - timeout);
  do {
    const std::scoped_lock lock(mutex_);
    if (departures_.at(id).is_confirmed) return departures_.extract(id).mapped().serving_time;
  } while (environment_.get_time() < deadline && environment_.sleep_for(kConfirmationPollInterval));
  return std::nullopt;
}

void MoveSource::answer_query(MoveChannel& channel, std::string_view query) {
  if (MoveId id = 0; decode_state(query, id))
    send_verdict(channel, id, environment_.get_time() + environment_.get_timeouts().reply);
}

MoveVerdict MoveSource::get_verdict(MoveId id) {
  {
    const std::scoped_lock lock(mutex_);
    if (const auto found = departures_.find(id); found != departures_.end()) return found->second.verdict;
  }
  if (!host_.has_caught_up()) return {Outcome::kUndecided};
  return {host_.has_departure(id) ? Outcome::kAbandoned : Outcome::kAborted};
}

void MoveSource::send_verdict(MoveChannel& channel, MoveId id, TimePoint deadline) {
  if (!channel.send_frame({MoveFrameType::kVerdict, encode_state(get_verdict(id))}, deadline)) return;
  while (const Result<MoveFrame> reply = channel.receive_frame(deadline)) {
    const TimePoint now = environment_.get_time();
    const bool is_confirmed = reply->type == MoveFrameType::kConfirmed;
    const std::scoped_lock lock(mutex_);
    if (const auto found = departures_.find(id); found != departures_.end()) {
      found->second.serving_time = found->second.serving_time.value_or(now);
      found->second.is_confirmed |= is_confirmed;
    }
    if (is_confirmed) return;
  }
}

}  // namespace memtide
