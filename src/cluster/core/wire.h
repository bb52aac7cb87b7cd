// Validation of received messages, and conversions between their fields and the tracker's types.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "cluster/core/effects.h"
#include "cluster/core/messages.pb.h"

namespace memtide {

inline constexpr uint32_t kProtocolVersion = 2;
inline constexpr uint32_t kOldestCompatibleVersion = 1;
inline constexpr uint32_t kMinLeaseTransferVersion = 2;  // An earlier lender ignores a TransferClaim.
// The most pages in one session. Its inventory then fits kMaxControlMessageBytes.
inline constexpr uint32_t kMaxSessionPages = 1U << 19;
// Periodic heartbeats arrive at multiples of this on the lender's clock. Waking the lender's thread costs
// several times as much as answering a heartbeat.
inline constexpr Duration kHeartbeatSlot = std::chrono::milliseconds(100);
inline constexpr size_t kMaxNoticeSteps = 16;

// After these succeed, every count and length in the message is within its limit.
Result<wire::Control> parse_control(std::string_view bytes);
Result<wire::Gossip> parse_gossip(std::string_view bytes);
Result<wire::TransferTicket> parse_ticket(std::string_view bytes);
bool is_member_valid(const wire::Member& member);
Result<> validate_identity(const NodeIdentity& node);

// What `name` counts towards kMaxSummaryBytes.
inline size_t get_encoded_name_bytes(std::string_view name) { return name.size() + 3; }

uint32_t hash_tenant_name(std::string_view name);

void set_version(wire::Version& version);

wire::Extents encode_extents(TenantId tenant, std::vector<LeasedPage> pages);
// Keeps the order of `pages`, and so may need more extents.
wire::Extents encode_ordered_extents(TenantId tenant, std::span<const LeasedPage> pages);
std::vector<LeasedPage> decode_extents(const wire::Extents& extents);

wire::Supply encode_supply(const Supply& supply);
Supply decode_supply(const wire::Supply& supply);

// Saturates at 0 and at the largest uint32_t.
uint32_t to_wire_milliseconds(Duration duration);

// A session's digest is the sum of these over its pages.
uint64_t hash_leased_page(TenantId tenant, const LeasedPage& page);

}  // namespace memtide
