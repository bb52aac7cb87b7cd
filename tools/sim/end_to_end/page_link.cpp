#include "tools/sim/end_to_end/page_link.h"

#include <utility>

namespace memtide::sim {
namespace {

// Of a request or a reply, with the headers of TCP and TLS.
constexpr size_t kFrameBytes = 100;
constexpr Duration kServiceTime = std::chrono::microseconds(20);
constexpr int kUnreachableTimeouts = 10;

}  // namespace

PageLink::PageLink(const PageEndpoint& borrower, const PageEndpoint& peer, std::shared_ptr<Lender> lender,
                   const PageIoSettings& settings, std::function<void(LenderEvent)> on_event)
    : borrower_(borrower),
      peer_(peer),
      lender_(std::move(lender)),
      settings_(settings),
      on_event_(std::move(on_event)),
      controller_(*lender_, settings, on_event_) {}

void PageLink::send_request(Request request, std::function<void(const Reply&)> on_reply) {
  struct Exchange {
    Request request;
    std::function<void(const Reply&)> on_reply;
    TimePoint send_time;
    uint64_t sequence = 0;
    Reply reply;
  };
  const auto exchange = std::make_shared<Exchange>(
      Exchange{std::move(request), std::move(on_reply), get_machine().get_time(), ++request_count_});
  const auto receive_reply = [exchange](TimePoint arrival_time) {
    exchange->reply.round_trip.arrival_time = arrival_time;
    exchange->on_reply(exchange->reply);
  };
  const auto serve_request = [this, exchange, receive_reply](TimePoint arrival_time) {
    Reply& reply = exchange->reply = execute_request(exchange->request, exchange->sequence);
    reply.round_trip = {.send_time = exchange->send_time,
                        .hold_time = peer_.machine.get_time() - arrival_time};
    peer_.machine.send_bytes(get_machine(), kFrameBytes + reply.read_bytes.size(), receive_reply);
  };
  get_machine().send_bytes(peer_.machine, kFrameBytes + exchange->request.written_bytes.size(),
                           [this, serve_request](TimePoint arrival_time) {
                             peer_.machine.schedule_after(kServiceTime,
                                                          std::bind_front(serve_request, arrival_time));
                           });
}

PageLink::Reply PageLink::execute_request(const Request& request, uint64_t write_sequence) const {
  const PageCapability capability{borrower_.incarnation, request.page, request.generation};
  PageFence& fence = peer_.fence;
  if (!request.written_bytes.empty()) {
    return {.has_succeeded =
                fence.begin_write(capability, write_sequence, request.offset, request.length) &&
                fence.write_bytes(capability, write_sequence, request.offset, request.written_bytes) &&
                fence.finish_write(capability, write_sequence, request.offset, request.length)};
  }
  Reply reply{.read_bytes = std::string(request.length, '\0')};
  reply.has_succeeded = fence.read_bytes(capability, request.offset, reply.read_bytes);
  return reply;
}

void PageLink::report_failure() {
  const TimePoint now = get_machine().get_time();
  if (!lender_->is_usable(now)) return;
  lender_->set_suspect(true);
  get_machine().schedule_after(
      kUnreachableTimeouts * settings_.get_read_timeout(), [this, suspicion = ++suspicion_count_] {
        if (suspicion == suspicion_count_ && lender_->is_suspect() && !lender_->is_removed())
          on_event_(LenderEvent::kUnreachable);
      });
  send_probe(now);
}

void PageLink::send_probe(TimePoint suspicion_time) {
  send_request({}, [this, suspicion_time](const Reply& reply) {
    if (lender_->is_removed()) return lender_->get_outage_wait().end_period();
    if (reply.round_trip.arrival_time - reply.round_trip.send_time > settings_.get_read_timeout())
      return send_probe(suspicion_time);
    lender_->set_suspect(false);
    on_event_(LenderEvent::kReachable);
    const TimePoint now = get_machine().get_time();
    controller_.record_suspicion(now - suspicion_time, now);
  });
}

}  // namespace memtide::sim
