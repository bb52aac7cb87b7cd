#include "migration/move/move_destination.h"

#include "base/log.h"
#include "serialization/state_codec.h"

namespace memtide {
namespace {

using Outcome = MoveVerdict::Outcome;

constexpr Duration kMinQueryInterval = std::chrono::milliseconds(10);
constexpr Duration kMaxQueryInterval = std::chrono::milliseconds(500);

std::optional<MoveVerdict> decode_verdict(MoveFrame frame) {
  MoveVerdict verdict;
  const bool is_decided = frame.type == MoveFrameType::kVerdict && decode_state(frame.payload, verdict) &&
                          verdict.outcome != Outcome::kUndecided && verdict.outcome <= Outcome::kAbandoned;
  return is_decided ? std::optional(verdict) : std::nullopt;
}

// The steps before the verdict.
class Reception {
 public:
  Reception(MoveEnvironment& environment, PlacementHost& host, MoveChannel& channel)
      : environment_(environment), host_(host), channel_(channel) {}

  // Returns the verdict, unless the connection fails first.
  std::optional<MoveVerdict> receive_frames(std::string_view offer) {
    for (Result<MoveFrame> frame = MoveFrame{MoveFrameType::kOffer, offer}; frame;
         frame = channel_.receive_frame(get_deadline())) {
      if (frame->type == MoveFrameType::kVerdict) return decode_verdict(*frame);
      if (frame->type == MoveFrameType::kChanges) {
        if (progress_) progress_ = apply_changes(frame->payload);
        continue;
      }
      if (frame->type == MoveFrameType::kManifestPart) {
        if (stage_ == Stage::kPrepared) manifest_parts_.emplace_back(frame->payload);
        continue;
      }
      if (progress_) progress_ = execute_request(*frame);
      const MoveFrame reply = progress_ ? MoveFrame{MoveFrameType::kAcceptance, move_.endpoints}
                                        : MoveFrame{MoveFrameType::kRefusal, progress_.error()};
      if (!is_admitted()) tenant_.reset();  // The source may repeat its offer as soon as it has the refusal.
      if (!channel_.send_frame(reply, get_deadline()) || !is_admitted()) break;
    }
    return std::nullopt;
  }

  const Move& get_move() const { return move_; }
  bool is_admitted() const { return stage_ >= Stage::kAdmitted; }
  // Until then the source cannot have recorded a departure.
  bool is_prepared() const { return stage_ >= Stage::kPrepared; }
  // Null unless it has the snapshot.
  std::unique_ptr<ArrivingTenant> take_restored_tenant() {
    if (!progress_ || stage_ != Stage::kRestored) tenant_.reset();
    return std::move(tenant_);
  }

 private:
  enum class Stage : uint8_t { kNew, kAdmitted, kPrepared, kRestored };

  Result<> apply_changes(std::string_view changes) {
    return stage_ == Stage::kRestored ? make_error("changes follow the snapshot")
                                      : tenant_->apply_changes(changes);
  }

  Result<> execute_request(MoveFrame frame) {
    const ClockReading clock = environment_.read_clock();
    MoveRequest request;
    if (Result<> decoded = decode_state(frame.payload, request); !decoded) return decoded;
    // A frame's delay only lowers a sample. So the maximum is the best, and no clock goes back with the move.
    clock_lead_ = {std::max(clock_lead_.steady_time, request.clock.steady_time - clock.steady_time),
                   std::max(clock_lead_.unix_time, request.clock.unix_time - clock.unix_time)};
    if (frame.type == MoveFrameType::kOffer && stage_ == Stage::kNew) {
      move_ = std::move(request.move);
      return environment_.expect_arrival(move_, request.state)
          .and_then([&](std::unique_ptr<ArrivingTenant> tenant) {
            tenant_ = std::move(tenant);
            return admit_tenant(request.page_count);
          });
    }
    if (frame.type == MoveFrameType::kReserve && stage_ != Stage::kRestored)
      return request.page_count > page_count_ ? admit_tenant(request.page_count) : Result<>();
    if (frame.type == MoveFrameType::kPrepare && stage_ == Stage::kAdmitted)
      return host_.record_arrival(move_).map([&] { stage_ = Stage::kPrepared; });
    if (frame.type == MoveFrameType::kRestore && stage_ == Stage::kPrepared)
      return tenant_->restore_snapshot(manifest_parts_, request.state, clock_lead_).map([&] {
        stage_ = Stage::kRestored;
      });
    return make_error("a frame of type {} is unknown or out of order", static_cast<int>(frame.type));
  }

  Result<> admit_tenant(uint32_t page_count) {
    return host_.admit_tenant(move_, page_count).and_then([&](std::string endpoints) {
      stage_ = std::max(stage_, Stage::kAdmitted);
      move_.endpoints = std::move(endpoints);
      page_count_ = page_count;
      return tenant_->wait_for_pages(page_count);
    });
  }

  TimePoint get_deadline() const { return environment_.get_time() + timeout_; }

  MoveEnvironment& environment_;
  PlacementHost& host_;
  MoveChannel& channel_;
  const Duration timeout_ = environment_.get_timeouts().reply;
  Move move_;
  std::unique_ptr<ArrivingTenant> tenant_;
  std::vector<std::string> manifest_parts_;
  Stage stage_ = Stage::kNew;
  Result<> progress_;  // After an error, every request is refused with it.
  uint32_t page_count_ = 0;
  ClockReading clock_lead_{Duration::min(), Duration::min()};
};

}  // namespace

void MoveDestination::receive_tenant(MoveChannel& channel, std::string_view offer) {
  Reception reception(environment_, host_, channel);
  std::optional<MoveVerdict> verdict = reception.receive_frames(offer);
  if (!reception.is_admitted()) return;
  if (!reception.is_prepared()) verdict = {Outcome::kAborted};
  apply_verdict(reception.get_move(), std::move(verdict), &channel, reception.take_restored_tenant());
}

void MoveDestination::apply_verdict(const Move& move, std::optional<MoveVerdict> verdict,
                                    MoveChannel* channel, std::unique_ptr<ArrivingTenant> restored) {
  std::unique_ptr<MoveChannel> query_channel;
  if (!verdict) {
    log_event(LogLevel::kWarning, "move_undecided", "tenant={:?} source={:?}", move.tenant, move.source_name);
    for (Duration interval = kMinQueryInterval; !(verdict = query_verdict(move, query_channel));
         interval = std::min(2 * interval, kMaxQueryInterval)) {
      if (!environment_.sleep_for(interval)) return;
    }
    channel = query_channel.get();
  }
  const auto send_reply = [&](MoveFrameType type) {
    if (channel != nullptr)
      std::ignore = channel->send_frame({type}, environment_.get_time() + environment_.get_timeouts().reply);
  };
  const bool is_aborted = verdict->outcome == Outcome::kAborted;
  const bool keeps_items = verdict->outcome == Outcome::kCommitted && restored != nullptr;
  if (keeps_items) {
    restored->finish_arrival(verdict->lease_ticket);
    host_.open_endpoint(move);
    send_reply(MoveFrameType::kServing);
  }
  restored.reset();
  if (!retry_until_success(environment_, move, [&] {
        return is_aborted ? host_.discard_arrival(move) : host_.confirm_arrival(move);
      }))
    return;
  send_reply(MoveFrameType::kConfirmed);
  log_event(is_aborted || keeps_items ? LogLevel::kInfo : LogLevel::kWarning,
            is_aborted ? "move_aborted" : "tenant_arrived", "tenant={:?} source={:?} keeps_items={}",
            move.tenant, move.source_name, keeps_items);
}

std::optional<MoveVerdict> MoveDestination::query_verdict(const Move& move,
                                                          std::unique_ptr<MoveChannel>& channel) {
  channel.reset();
  if (!host_.has_caught_up()) return std::nullopt;
  const std::optional<std::string> address = host_.find_source_address(move);
  Result<std::unique_ptr<MoveChannel>> connected =
      environment_.connect_peer(address.value_or(move.source_address));
  if (!connected && address) return std::nullopt;
  // A forgotten source may have kept the tenant and moved it elsewhere, so only its commit starts it here.
  if (!connected) return MoveVerdict{host_.has_departure(move.id) ? Outcome::kAbandoned : Outcome::kAborted};
  channel = std::move(*connected);
  const TimePoint deadline = environment_.get_time() + environment_.get_timeouts().reply;
  const Result<MoveFrame> reply =
      channel->send_frame({MoveFrameType::kQuery, encode_state(move.id)}, deadline).and_then([&] {
        return channel->receive_frame(deadline);
      });
  return reply ? decode_verdict(*reply) : std::nullopt;
}

}  // namespace memtide
