#include "cluster/core/wire.h"

#include <algorithm>
#include <cmath>

#include "base/hash.h"
#include "cluster/core/policy.h"

namespace memtide {
namespace {

constexpr uint32_t kMaxTicketPages = 8 * kMaxSessionPages;
constexpr size_t kMaxTicketBytes = 8 * kMaxControlMessageBytes;

template <typename Message>
Result<Message> parse_message(std::string_view bytes, size_t max_bytes) {
  Message message;
  if (bytes.size() > max_bytes || !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error("a tracker message of {} bytes is malformed, or above the limit of {}", bytes.size(),
                      max_bytes);
  }
  const wire::Version& version = message.version();
  if (version.current() < kOldestCompatibleVersion || version.oldest_compatible() > kProtocolVersion) {
    return make_error("the peer supports tracker protocol versions {} to {}, and this server {} to {}",
                      version.oldest_compatible(), version.current(), kOldestCompatibleVersion,
                      kProtocolVersion);
  }
  return message;
}

// Subtracts the page count from `page_budget`, which bounds the work that one message can cause.
bool are_extents_valid(const wire::Extents& extents, int64_t& page_budget) {
  if (extents.page_counts_size() != extents.first_pages_size() ||
      extents.generations_size() != extents.first_pages_size()) {
    return false;
  }
  for (int index = 0; index < extents.first_pages_size(); ++index) {
    if (uint64_t{extents.first_pages(index)} + extents.page_counts(index) > kUnlimitedPages) {
      return false;
    }
    page_budget -= extents.page_counts(index);
  }
  return page_budget >= 0;
}

bool is_heartbeat_valid(const wire::Heartbeat& heartbeat) {
  int64_t page_budget = int64_t{2} * kMaxSessionPages;
  const auto is_valid = [&](const wire::Extents& extents) { return are_extents_valid(extents, page_budget); };
  const auto is_bid_valid = [](const auto& entry) { return entry.bid().size() <= kMaxBidBytes; };
  return std::ranges::all_of(heartbeat.returns(), is_valid) &&
         std::ranges::all_of(heartbeat.inventory(), is_valid) &&
         std::ranges::all_of(heartbeat.empty_pages(), is_valid) &&
         std::ranges::all_of(heartbeat.cold_pages(), is_valid) &&
         std::ranges::all_of(heartbeat.requests(), is_valid, &wire::Request::promoted_pages) &&
         std::ranges::all_of(heartbeat.claims(), is_valid, &wire::TransferClaim::pages) &&
         std::ranges::all_of(heartbeat.bids(), is_bid_valid) &&
         std::ranges::all_of(heartbeat.requests(), is_bid_valid);
}

bool is_renewal_valid(const wire::Renewal& renewal) {
  int64_t page_budget = int64_t{4} * kMaxSessionPages;
  return renewal.last_sequence() >= static_cast<uint64_t>(renewal.changes_size()) &&
         std::ranges::all_of(renewal.changes(), [&](const wire::Change& change) {
           return are_extents_valid(change.grant().pages(), page_budget) &&
                  are_extents_valid(change.recall(), page_budget) &&
                  are_extents_valid(change.replica_grant().pages(), page_budget) &&
                  are_extents_valid(change.promotion().pages(), page_budget) &&
                  are_extents_valid(change.transfer().pages(), page_budget) &&
                  are_extents_valid(change.transfer().replica_pages(), page_budget) &&
                  static_cast<size_t>(change.notice().steps_size()) <= kMaxNoticeSteps;
         });
}

}  // namespace

uint32_t hash_tenant_name(std::string_view name) { return static_cast<uint32_t>(hash_bytes(name, 0)); }

bool is_member_valid(const wire::Member& member) {
  const size_t identity_bytes = member.peer_address().size() + member.admin_address().size() +
                                member.name().size() + member.zone().size() + member.rack().size();
  size_t summary_bytes = 0;
  for (const std::string& name : member.tenant_names()) summary_bytes += get_encoded_name_bytes(name);
  return member.incarnation() != 0 && summary_bytes <= kMaxSummaryBytes &&
         static_cast<size_t>(member.omitted_name_hashes_size()) <= kMaxSummaryHashes &&
         (!member.is_forgotten() || member.state() == wire::Member::STATE_LEFT) &&
         !member.peer_address().empty() && identity_bytes <= kMaxIdentityBytes &&
         wire::Member::State_IsValid(member.state());
}

Result<wire::Control> parse_control(std::string_view bytes) {
  auto message = parse_message<wire::Control>(bytes, kMaxControlMessageBytes);
  if (message && (message->lender() == 0 || message->borrower() == 0 ||
                  message->sender_address().size() + message->sender_name().size() > kMaxIdentityBytes ||
                  !is_heartbeat_valid(message->heartbeat()) || !is_renewal_valid(message->renewal()))) {
    return make_error("a control message has an invalid identity, extent or bid");
  }
  return message;
}

Result<wire::Gossip> parse_gossip(std::string_view bytes) {
  auto message = parse_message<wire::Gossip>(bytes, kMaxGossipBytes);
  if (message && ((message->has_probe() && !is_member_valid(message->probe().sender())) ||
                  !std::ranges::all_of(message->records().members(), is_member_valid))) {
    return make_error("a gossip message has an invalid member record");
  }
  return message;
}

Result<wire::TransferTicket> parse_ticket(std::string_view bytes) {
  auto ticket = parse_message<wire::TransferTicket>(bytes, kMaxTicketBytes);
  int64_t page_budget = kMaxTicketPages;
  const auto is_valid = [&](const wire::TransferTicket::Lease& lease) {
    int64_t session_budget = kMaxSessionPages;
    const bool are_pages_valid = are_extents_valid(lease.pages(), session_budget) &&
                                 are_extents_valid(lease.replica_pages(), session_budget);
    page_budget -= kMaxSessionPages - session_budget;
    return are_pages_valid && page_budget >= 0 && is_member_valid(lease.lender());
  };
  if (ticket && !std::ranges::all_of(ticket->leases(), is_valid)) {
    return make_error("a transfer ticket has an invalid lender or extent");
  }
  return ticket;
}

Result<> validate_identity(const NodeIdentity& node) {
  const size_t identity_bytes = node.peer_address.size() + node.admin_address.size() + node.name.size() +
                                node.zone.size() + node.rack.size();
  if (identity_bytes > kMaxIdentityBytes) {
    return make_error("the node's name, zone, rack and addresses have {} bytes together, and the limit is {}",
                      identity_bytes, kMaxIdentityBytes);
  }
  return {};
}

void set_version(wire::Version& version) {
  version.set_current(kProtocolVersion);
  version.set_oldest_compatible(kOldestCompatibleVersion);
}

wire::Extents encode_extents(TenantId tenant, std::vector<LeasedPage> pages) {
  std::ranges::sort(pages, {}, &LeasedPage::page);
  return encode_ordered_extents(tenant, pages);
}

wire::Extents encode_ordered_extents(TenantId tenant, std::span<const LeasedPage> pages) {
  wire::Extents extents;
  extents.set_tenant(tenant);
  for (size_t first = 0, end = 0; first < pages.size(); first = end) {
    do {
      ++end;
    } while (end < pages.size() && pages[end].page == pages[end - 1].page + 1 &&
             pages[end].generation == pages[first].generation);
    extents.add_first_pages(pages[first].page);
    extents.add_page_counts(end - first);
    extents.add_generations(pages[first].generation);
  }
  return extents;
}

std::vector<LeasedPage> decode_extents(const wire::Extents& extents) {
  std::vector<LeasedPage> pages;
  for (int index = 0; index < extents.first_pages_size(); ++index) {
    for (uint32_t offset = 0; offset < extents.page_counts(index); ++offset) {
      pages.push_back(
          {.page = extents.first_pages(index) + offset, .generation = extents.generations(index)});
    }
  }
  return pages;
}

wire::Supply encode_supply(const Supply& supply) {
  wire::Supply encoded;
  encoded.set_idle_pages(supply.idle_pages);
  encoded.set_lendable_pages(supply.lendable_pages);
  encoded.set_price(supply.price);
  encoded.set_refill_misses(supply.refill_misses);
  encoded.set_replica_pages(supply.replica_pages);
  return encoded;
}

Supply decode_supply(const wire::Supply& supply) {
  if (std::isnan(supply.price()) || supply.price() < 0 || std::isnan(supply.refill_misses()) ||
      supply.refill_misses() < 0) {
    return {};
  }
  return {.idle_pages = supply.idle_pages(),
          .lendable_pages = supply.lendable_pages(),
          .price = supply.price(),
          .refill_misses = supply.refill_misses(),
          .replica_pages = supply.replica_pages()};
}

uint32_t to_wire_milliseconds(Duration duration) {
  const int64_t milliseconds = std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
  return std::clamp<int64_t>(milliseconds, 0, std::numeric_limits<uint32_t>::max());
}

uint64_t hash_leased_page(TenantId tenant, const LeasedPage& page) {
  return hash_integer(page.generation, hash_integer(page.page, tenant));
}

}  // namespace memtide
