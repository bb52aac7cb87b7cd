#include "cluster/membership/gossip.h"

#include <absl/container/flat_hash_set.h>

#include <span>

#include "cluster/core/wire.h"

namespace memtide {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRoundInterval = 500ms;
constexpr Duration kFastRoundInterval = 200ms;  // After an exchange that found a difference.
constexpr Duration kProbeTimeout = 400ms;
constexpr int kProbeAttempts = 5;
// In each such interval, the whole fleet sends about this many probes to the seeds and to each former member.
constexpr Duration kOutsideProbeInterval = 1s;
constexpr size_t kOutsideProbeCount = 8;
// A report that a member is down reaches the whole fleet in about this time, unless its author was cut off.
constexpr uint32_t kMaxReportAgeSeconds = 3;
// Summaries and records are limited to 400 datagrams a second, and to a burst that a socket buffer holds.
constexpr Duration kBudgetInterval = 2500us;
constexpr int kBudgetBurst = 128;
constexpr int kMaxRecordDatagrams = 16;  // In answer to one summary.
// Leaves space for the protocol version and for the tag and length of each enclosing field.
constexpr size_t kMaxPayloadBytes = kMaxGossipBytes - 32;
constexpr size_t kFieldOverheadBytes = 10;

ServerSummary summarize_tenants(std::vector<TenantSettings> tenants) {
  std::ranges::stable_sort(tenants, std::greater(), &TenantSettings::size_pages);
  ServerSummary summary{.tenant_count = static_cast<uint32_t>(tenants.size())};
  size_t name_bytes = 0;
  for (const TenantSettings& tenant : tenants) {
    summary.pool_pages += tenant.size_pages;
    name_bytes += get_encoded_name_bytes(tenant.name);
    if (name_bytes <= kMaxSummaryBytes) {
      summary.tenant_names.push_back(tenant.name);
    } else if (summary.omitted_name_hashes.size() < kMaxSummaryHashes) {
      summary.omitted_name_hashes.push_back(hash_tenant_name(tenant.name));
    }
  }
  return summary;
}

}  // namespace

Gossip::Gossip(TrackerContext& context)
    : context_(context),
      members_(context),
      offers_(context, members_),
      seeds_(context, members_),
      next_round_(context.now),
      next_outside_probe_(context.now),
      budget_time_(context.now - (kBudgetBurst * kBudgetInterval)) {}

void Gossip::apply_settings(const TrackerSettings& settings) {
  seeds_.set_addresses(settings.seeds);
  members_.set_own_summary(summarize_tenants(settings.tenants));
}

void Gossip::restore_member(const MemberSnapshot& member, bool is_forgotten) {
  const MemberTable::Record record{
      .node = member.node,
      .version = 0,
      .state = member.state == MemberState::kStopped ? wire::Member::STATE_LEFT : wire::Member::STATE_DOWN,
      .is_forgotten = is_forgotten,
      .departure_time = member.is_member() ? context_.now : std::min(member.departure_time, context_.now),
      .summary = member.summary};
  if (const wire::Member encoded = record.encode_member(context_.now); is_member_valid(encoded))
    members_.merge_record(encoded);
}

MembershipStatus Gossip::get_status() const {
  MembershipStatus status = members_.get_status();
  status.unreachable_seeds = seeds_.list_unreachable();
  status.digest += seeds_.get_digest();
  return status;
}

void Gossip::run_round() {
  if (context_.now < next_round_) {
    return;
  }
  const bool is_joining = members_.get_member_count() == 1 && seeds_.draw_seed() != nullptr;
  next_round_ = context_.now + context_.add_jitter(is_joining ? kFastRoundInterval : kRoundInterval);
  members_.expire_suspects();
  members_.check_names();
  seeds_.log_reachability();
  retry_probes();
  probe_random_member();
  if (is_joining || context_.now >= next_outside_probe_) {
    next_outside_probe_ = context_.now + kOutsideProbeInterval;
    probe_outside_fleet();
  }
}

void Gossip::retry_probes() {
  // Attempts are counted instead of time, so that a pause of this server makes no member suspect.
  std::erase_if(pending_probes_, [&](PendingProbe& probe) {
    const MemberTable::Record* member = members_.find_member(probe.target);
    if (member == nullptr || !member->is_alive()) {
      return true;
    }
    if (context_.now - probe.send_time < kProbeTimeout) {
      return false;
    }
    if (probe.attempt_count++ == kProbeAttempts) {
      members_.set_state(*member, wire::Member::STATE_DOWN);
      return true;
    }
    probe.send_time = context_.now;
    send_probe(member->node.peer_address, false);
    return false;
  });
}

void Gossip::probe_random_member() {
  const MemberTable::Record* target = nullptr;
  if (context_.draw_index(2) == 0) {  // Offers spread only among servers that can trade.
    target = members_.draw_record(
        [&](const auto& record) { return record.is_alive() && can_trade(record.node, context_.node); });
  }
  if (target == nullptr) {
    target = members_.draw_record([](const auto& record) { return record.is_member; });
  }
  if (target != nullptr) probe_member(*target);
}

void Gossip::probe_member(const MemberTable::Record& member) {
  if (std::ranges::count(pending_probes_, member.node.incarnation, &PendingProbe::target) == 0) {
    pending_probes_.push_back(
        {.target = member.node.incarnation, .attempt_count = 1, .send_time = context_.now});
  }
  send_probe(member.node.peer_address, false);
}

void Gossip::probe_outside_fleet() {
  const size_t member_count = members_.get_member_count();
  if (context_.draw_index(member_count) < kOutsideProbeCount || !seeds_.list_unreachable().empty()) {
    if (const SeedList::Seed* seed = seeds_.draw_seed()) send_probe(seed->address, false, seed->hash);
  }
  if (context_.draw_index(member_count) < kOutsideProbeCount * members_.get_former_member_count()) {
    const auto* former =
        members_.draw_record([](const auto& record) { return !record.is_member && !record.is_forgotten; });
    send_probe(former->node.peer_address, false);
  }
}

void Gossip::send_probe(const std::string& address, bool is_reply, uint32_t seed_hash) {
  wire::Gossip message;
  wire::Probe& probe = *message.mutable_probe();
  probe.set_is_reply(is_reply);
  probe.set_seed_hash(seed_hash);
  probe.set_former_digest(members_.get_former_digest());
  *probe.mutable_sender() = members_.get_self().encode_member(context_.now);
  probe.mutable_bucket_digests()->Add(members_.get_bucket_digests().begin(),
                                      members_.get_bucket_digests().end());
  offers_.encode_offers(probe);
  while (probe.ByteSizeLong() > kMaxPayloadBytes && probe.offers_size() > 0) {
    probe.mutable_offers()->RemoveLast();
  }
  context_.send_gossip(address, message);
}

void Gossip::on_message(const wire::Gossip& message) {
  if (message.has_probe()) {
    on_probe(message.probe());
  } else if (message.has_summary()) {
    on_summary(message.summary());
  }
  for (const wire::Member& member : message.records().members()) {
    if (!verify_old_report(member)) members_.merge_record(member);
  }
}

bool Gossip::verify_old_report(const wire::Member& report) {
  const MemberTable::Record* member = members_.find_member(report.incarnation());
  if (report.state() != wire::Member::STATE_DOWN || report.departure_age_s() < kMaxReportAgeSeconds ||
      member == nullptr || !member->is_alive() || member->version > report.version()) {
    return false;
  }
  if (std::ranges::count(pending_probes_, report.incarnation(), &PendingProbe::target) == 0) {
    wire::Gossip message;
    *message.mutable_records()->add_members() = report;
    context_.send_gossip(member->node.peer_address, message);
    probe_member(*member);
  }
  return true;
}

void Gossip::on_probe(const wire::Probe& probe) {
  const wire::Member& sender = probe.sender();
  if (sender.peer_address() == context_.node.peer_address) {
    seeds_.record_answer(probe.seed_hash(), sender.peer_address());
    return;  // A seed is another name of this server.
  }
  if (const MemberTable::Record* newer = members_.merge_record(sender)) {
    send_record(sender.peer_address(), *newer);  // The sender will refute it.
  }
  std::erase_if(pending_probes_, [&](const auto& pending) { return pending.target == sender.incarnation(); });
  if (probe.is_reply()) {
    seeds_.record_answer(probe.seed_hash(), sender.peer_address());
  } else {
    send_probe(sender.peer_address(), true, probe.seed_hash());
  }
  offers_.merge_offers(probe);
  if (static_cast<size_t>(probe.bucket_digests_size()) != MemberTable::kBucketCount) {
    return;
  }
  const bool are_live_records_equal =
      std::ranges::equal(probe.bucket_digests(), members_.get_bucket_digests());
  if (!are_live_records_equal ||
      (probe.has_former_digest() && probe.former_digest() != members_.get_former_digest())) {
    send_summaries(probe, /*includes_all_buckets=*/are_live_records_equal);
    next_round_ = std::min(next_round_, context_.now + kFastRoundInterval);
  }
}

void Gossip::send_summaries(const wire::Probe& probe, bool includes_all_buckets) {
  wire::Gossip message;
  wire::Summary& summary = *message.mutable_summary();
  summary.set_sender_address(context_.node.peer_address);
  const size_t max_hash_count =
      (kMaxPayloadBytes - summary.ByteSizeLong() - kFieldOverheadBytes) / sizeof(uint32_t);
  const auto flush_summary = [&] {
    if (summary.buckets_size() > 0 && consume_budget()) {
      context_.send_gossip(probe.sender().peer_address(), message);
    }
    summary.clear_buckets();
  };
  // A random start keeps the limits from always omitting the same buckets.
  const size_t first_index = context_.draw_index(MemberTable::kBucketCount);
  for (size_t offset = 0; offset < MemberTable::kBucketCount; ++offset) {
    const size_t index = (first_index + offset) % MemberTable::kBucketCount;
    const uint32_t peer_digest = probe.bucket_digests(static_cast<int>(index));
    if (!includes_all_buckets && peer_digest == members_.get_bucket_digests().at(index)) {
      continue;
    }
    const auto& records = members_.get_bucket(index);
    const size_t hash_count = std::min(records.size(), max_hash_count);
    if (summary.ByteSizeLong() + (hash_count * sizeof(uint32_t)) + kFieldOverheadBytes > kMaxPayloadBytes) {
      flush_summary();
    }
    wire::Summary::Bucket& bucket = *summary.add_buckets();
    bucket.set_index(index);
    for (const MemberTable::Record* record : std::span(records).first(hash_count)) {
      bucket.add_record_hashes(record->hash);
    }
  }
  flush_summary();
}

void Gossip::on_summary(const wire::Summary& summary) {
  wire::Gossip message;
  wire::Records& records = *message.mutable_records();
  size_t payload_bytes = 0;
  int datagram_count = 0;
  for (const wire::Summary::Bucket& bucket : summary.buckets()) {
    const absl::flat_hash_set<uint32_t> known(bucket.record_hashes().begin(), bucket.record_hashes().end());
    for (const MemberTable::Record* record :
         members_.get_bucket(bucket.index() % MemberTable::kBucketCount)) {
      if (known.contains(record->hash)) {
        continue;
      }
      wire::Member member = record->encode_member(context_.now);
      const size_t member_bytes = member.ByteSizeLong() + 3;
      if (payload_bytes + member_bytes > kMaxPayloadBytes) {
        // The first datagram is outside the budget, so that a busy seed still names peers to each new member.
        context_.send_gossip(summary.sender_address(), message);
        if (++datagram_count == kMaxRecordDatagrams || !consume_budget()) {
          return;
        }
        records.clear_members();
        payload_bytes = 0;
      }
      payload_bytes += member_bytes;
      *records.add_members() = std::move(member);
    }
  }
  if (records.members_size() > 0) {
    context_.send_gossip(summary.sender_address(), message);
  }
}

void Gossip::send_record(const std::string& address, const MemberTable::Record& record) {
  wire::Gossip message;
  *message.mutable_records()->add_members() = record.encode_member(context_.now);
  context_.send_gossip(address, message);
}

bool Gossip::consume_budget() {
  budget_time_ = std::max(budget_time_, context_.now - (kBudgetBurst * kBudgetInterval));
  if (budget_time_ + kBudgetInterval > context_.now) {
    return false;
  }
  budget_time_ += kBudgetInterval;
  return true;
}

void Gossip::leave_fleet() {
  members_.set_state(members_.get_self(), wire::Member::STATE_LEFT);
  for (const MemberTable::Record& record : members_.get_records()) {
    if (record.is_member) send_record(record.node.peer_address, members_.get_self());
  }
}

}  // namespace memtide
