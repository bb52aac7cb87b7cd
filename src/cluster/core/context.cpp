#include "cluster/core/context.h"

#include "cluster/core/wire.h"

namespace memtide {
namespace {

constexpr size_t kMaxRecentTrades = 256;
constexpr size_t kMaxLossRecords = 256;

}  // namespace

void TrackerContext::send_control(const std::string& address, wire::Control& message) {
  set_version(*message.mutable_version());
  message.set_sender_address(node.peer_address);
  message.set_sender_name(node.name);
  std::string bytes = message.SerializeAsString();
  ++counters.control_messages_sent;
  counters.control_bytes_sent += bytes.size();
  emit_effect(effect::SendControl{.address = address, .bytes = std::move(bytes)});
}

void TrackerContext::send_gossip(const std::string& address, wire::Gossip& message) {
  set_version(*message.mutable_version());
  std::string bytes = message.SerializeAsString();
  ++counters.gossip_messages_sent;
  counters.gossip_bytes_sent += bytes.size();
  emit_effect(effect::SendGossip{.address = address, .bytes = std::move(bytes)});
}

void TrackerContext::refuse_session(const wire::Control& received) {
  wire::Control reply;
  reply.set_lender(received.lender());
  reply.set_borrower(received.borrower());
  reply.set_session(received.session());
  if (received.has_heartbeat()) {
    reply.mutable_lender_close();
  } else {
    reply.mutable_borrower_close();
  }
  send_control(received.sender_address(), reply);
}

void TrackerContext::record_trade(Trade trade) {
  if (trade.page_count == 0) {
    return;
  }
  trade.sequence = trades.empty() ? 1 : trades.back().sequence + 1;
  trade.time = now;
  if (trades.size() == kMaxRecentTrades) {
    trades.pop_front();
  }
  trades.push_back(std::move(trade));
}

LossRecord& TrackerContext::open_loss_record(TenantId tenant, Incarnation lender) {
  const auto found = std::ranges::find_if(
      losses, [&](const LossRecord& record) { return record.tenant == tenant && record.lender == lender; });
  if (found != losses.end()) return *std::rotate(found, std::next(found), losses.end());
  if (losses.size() == kMaxLossRecords) losses.erase(losses.begin());
  return losses.emplace_back(LossRecord{.tenant = tenant, .lender = lender});
}

Duration TrackerContext::add_jitter(Duration interval) {
  return interval - (interval / 10) + Duration(draw_index((interval / 5).count() + 1));
}

}  // namespace memtide
