#include "cluster/lease/lease_transfers.h"

#include "cluster/lease/lease_timing.h"

namespace memtide {

Result<> LeaseTransfers::check_transfer(TenantId tenant) const {
  for (const auto& [lender, session] : borrowing_.get_sessions()) {
    if (session.has_pages(tenant) && session.get_lender_version() < kMinLeaseTransferVersion) {
      return make_error(
          "its lender {:?} runs a program that cannot transfer leases; upgrade that server first",
          session.get_lender().name);
    }
  }
  return {};
}

std::vector<NodeIdentity> LeaseTransfers::list_lenders(TenantId tenant) const {
  std::vector<NodeIdentity> lenders;
  for (const auto& [lender, session] : borrowing_.get_sessions()) {
    if (session.has_pages(tenant)) lenders.push_back(session.get_lender());
  }
  return lenders;
}

const NodeIdentity* LeaseTransfers::poll_lenders(std::span<const NodeIdentity> lenders,
                                                 TimePoint start_time) {
  const NodeIdentity* silent = nullptr;
  for (const NodeIdentity& lender : lenders) {
    if (!borrowing_.open_session(lender).poll_renewal(start_time)) silent = &lender;
  }
  return silent;
}

void LeaseTransfers::authorize_transfer(TenantId tenant, Incarnation destination) {
  if (commit_deadlines_.contains(tenant)) return;
  wire::TransferAuthorization& authorization = context_.transfer_authorizations[tenant];
  authorization.set_tenant(tenant);
  authorization.set_destination(destination);
  authorization.set_token(context_.random());
  for (auto& [lender, session] : borrowing_.get_sessions()) session.expedite_heartbeat();
}

void LeaseTransfers::cancel_transfer(TenantId tenant) {
  if (!commit_deadlines_.contains(tenant)) context_.transfer_authorizations.erase(tenant);
}

std::string LeaseTransfers::commit_transfer(TenantId tenant) {
  wire::TransferTicket ticket;
  set_version(*ticket.mutable_version());
  ticket.set_source(context_.node.incarnation);
  *ticket.mutable_authorization() = context_.transfer_authorizations.at(tenant);
  for (auto& [lender, session] : borrowing_.get_sessions()) {
    if (session.has_pages(tenant)) *ticket.add_leases() = session.detach_pages(tenant);
  }
  context_.transferring_tenants.insert(tenant);
  commit_deadlines_[tenant] = context_.now + get_lease_validity(context_.lease_term);
  return ticket.SerializeAsString();
}

Result<> LeaseTransfers::claim_leases(TenantId tenant, std::string_view ticket_bytes, Duration timeout) {
  const Result<wire::TransferTicket> ticket = parse_ticket(ticket_bytes);
  if (!ticket) return tl::unexpected(ticket.error());
  const wire::TransferAuthorization& authorization = ticket->authorization();
  if (authorization.destination() != context_.node.incarnation) {
    return make_error("the transfer ticket is for incarnation {:016x}, and this server is {:016x}",
                      authorization.destination(), context_.node.incarnation);
  }
  if (const auto claimed = claimed_tokens_.find(tenant);
      claimed != claimed_tokens_.end() && claimed->second == authorization.token()) {
    return {};
  }
  if (!context_.transferring_tenants.insert(tenant).second)
    return make_error("the leases of tenant {} are already in transit", tenant);
  borrowing_.remove_tenant(tenant);
  claimed_tokens_[tenant] = authorization.token();
  claim_deadlines_[tenant] = context_.now + timeout;
  for (const wire::TransferTicket::Lease& lease : ticket->leases()) {
    // A lender in another zone, or with another page size, refuses the claim.
    const NodeIdentity lender{.incarnation = lease.lender().incarnation(),
                              .name = lease.lender().name(),
                              .peer_address = lease.lender().peer_address(),
                              .zone = context_.node.zone,
                              .page_bytes = context_.node.page_bytes,
                              .rack = lease.lender().rack()};
    borrowing_.open_session(lender).claim_pages(tenant, *ticket, lease);
  }
  return {};
}

void LeaseTransfers::remove_tenant(TenantId tenant) {
  cancel_transfer(tenant);
  claimed_tokens_.erase(tenant);
  if (claim_deadlines_.erase(tenant) > 0) return_transit_pages(tenant);
}

void LeaseTransfers::return_transit_pages(TenantId tenant) {
  for (auto& [lender, session] : borrowing_.get_sessions()) session.return_transit_pages(tenant);
  context_.transferring_tenants.erase(tenant);
}

void LeaseTransfers::advance_transfers() {
  for (auto next = commit_deadlines_.begin(); next != commit_deadlines_.end();) {
    const auto [tenant, deadline] = *next++;
    if (context_.now < deadline) continue;
    commit_deadlines_.erase(tenant);
    context_.transfer_authorizations.erase(tenant);
    return_transit_pages(tenant);
  }
  for (auto next = claim_deadlines_.begin(); next != claim_deadlines_.end();) {
    const auto [tenant, deadline] = *next++;
    const auto is_open = [&](const auto& entry) { return entry.second.has_open_claim(tenant); };
    if (context_.now < deadline && std::ranges::any_of(borrowing_.get_sessions(), is_open)) continue;
    claim_deadlines_.erase(tenant);
    adopt_pages(tenant);
  }
}

void LeaseTransfers::adopt_pages(TenantId tenant) {
  effect::AdoptRemotePages adoption{.tenant = tenant};
  PagesByLender promotions;
  for (auto& [lender, session] : borrowing_.get_sessions()) {
    if (std::vector<TransferredPage> pages = session.attach_pages(tenant, promotions[lender]); !pages.empty())
      adoption.pages[lender] = std::move(pages);
  }
  context_.emit_effect(std::move(adoption));
  for (auto& [lender, pages] : promotions) {
    if (!pages.empty()) context_.emit_effect(effect::PromoteReplicaPages{tenant, lender, std::move(pages)});
  }
  context_.transferring_tenants.erase(tenant);
  borrowing_.notice_excess_pages();
  context_.is_plan_due = true;
}

TimePoint LeaseTransfers::get_next_deadline() const {
  TimePoint next_deadline = TimePoint::max();
  for (const auto* deadlines : {&commit_deadlines_, &claim_deadlines_}) {
    for (const auto& [tenant, deadline] : *deadlines) next_deadline = std::min(next_deadline, deadline);
  }
  return next_deadline;
}

}  // namespace memtide
