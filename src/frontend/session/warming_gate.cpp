#include "frontend/session/warming_gate.h"

#include "frontend/session/session_call.h"
#include "frontend/session/write_sequencer.h"

namespace memtide {
namespace {

using Need = WarmingPort::Need;

bool may_change_item(const Operation& operation) {
  return is_ordered_write(operation) || is_mutation(operation);
}

absl::string_view get_key(const Operation& operation) { return {operation.key.data(), operation.key.size()}; }

// A flush has a ticket of its own, since it would remove the keys of the requests before it.
std::shared_ptr<WarmingTicket> make_ticket(RequestBatch& batch, Need need, CacheAccess& access) {
  auto ticket = std::make_shared<WarmingTicket>();
  ticket->needs_flush = batch.get_requests().front().type == RequestType::kFlush;
  for (size_t index = 0; index < batch.size() && batch.get_requests()[index].type != RequestType::kFlush;
       ++index) {
    const Operation& operation = batch.get_operations()[index];
    if (operation.opcode == Opcode::kNone) continue;
    // A set copies the item too. Otherwise its key would be in neither cache until the set has executed.
    WarmingTicket::KeyNeeds& needs = ticket->keys[get_key(operation)];
    needs.needs_copy = need == Need::kAll || !has_item(access, operation);
    needs.needs_invalidation |= may_change_item(operation);
  }
  return ticket;
}

}  // namespace

size_t WarmingGate::admit_requests(const std::shared_ptr<WarmingPort>& port, RequestBatch& batch,
                                   CacheAccess& access, ClientChannel& channel) {
  if (ticket_ != nullptr && port_.lock() != port) reset();
  is_waiting_ = ticket_ != nullptr && !ticket_->is_done;
  if (is_waiting_) return 0;
  const Need need = port->get_need();
  if (need == Need::kNone) return batch.size();
  size_t count = 0;
  while (count < batch.size() &&
         is_admitted(batch.get_requests()[count], batch.get_operations()[count], need, access))
    ++count;
  if (count > 0 || batch.size() == 0) return count;
  ticket_ = make_ticket(batch, need, access);
  ticket_->on_done = channel.make_weak_callback();
  port_ = port;
  is_waiting_ = true;
  port->submit_ticket(ticket_);
  return 0;
}

bool WarmingGate::is_admitted(const Request& request, const Operation& operation, Need need,
                              CacheAccess& access) const {
  if (request.type == RequestType::kFlush) return ticket_ != nullptr && ticket_->needs_flush;
  if (operation.opcode == Opcode::kNone) return true;
  const bool is_write = may_change_item(operation);
  if (ticket_ != nullptr) {
    const auto entry = ticket_->keys.find(get_key(operation));
    if (entry != ticket_->keys.end() && (!is_write || entry->second.needs_invalidation)) return true;
  }
  return !is_write && (need == Need::kWrites || (need == Need::kMisses && has_item(access, operation)));
}

}  // namespace memtide
