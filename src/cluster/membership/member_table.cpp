#include "cluster/membership/member_table.h"

#include <numeric>
#include <tuple>

#include "base/hash.h"
#include "serialization/state_error.h"

namespace memtide {
namespace {

// Long enough for a report to reach its subject and for the refutation to come back, at 1,000 servers.
constexpr Duration kSuspicionTimeout = std::chrono::seconds(6);
constexpr int kRandomDrawAttempts = 16;

size_t get_bucket_index(const std::string& address) {
  return hash_bytes(address, 0) % MemberTable::kBucketCount;
}

}  // namespace

bool can_trade(const NodeIdentity& left, const NodeIdentity& right) {
  return left.zone == right.zone && left.page_bytes == right.page_bytes;
}

wire::Member MemberTable::Record::encode_member(TimePoint now) const {
  wire::Member member;
  member.set_peer_address(node.peer_address);
  member.set_incarnation(node.incarnation);
  member.set_version(version);
  member.set_state(state);
  member.set_name(node.name);
  member.set_admin_address(node.admin_address);
  member.set_zone(node.zone);
  member.set_rack(node.rack);
  member.set_page_bytes(node.page_bytes);
  member.set_is_forgotten(is_forgotten);
  if (!is_alive()) member.set_departure_age_s((now - departure_time) / std::chrono::seconds(1));
  member.set_pool_pages(summary.pool_pages);
  member.set_tenant_count(summary.tenant_count);
  for (const std::string& name : summary.tenant_names) member.add_tenant_names(name);
  for (const uint32_t name_hash : summary.omitted_name_hashes) member.add_omitted_name_hashes(name_hash);
  return member;
}

MemberSnapshot MemberTable::Record::make_snapshot() const {
  const MemberState member_state = is_member ? (is_alive() ? MemberState::kAlive : MemberState::kSuspect)
                                   : state == wire::Member::STATE_DOWN ? MemberState::kDead
                                                                       : MemberState::kStopped;
  return {.node = node, .state = member_state, .departure_time = departure_time, .summary = summary};
}

MemberTable::MemberTable(TrackerContext& context) : context_(context) {
  store_record(*allocate_record(context.node.peer_address), {.node = context.node, .version = 1});
}

const MemberTable::Record* MemberTable::merge_record(const wire::Member& member) {
  const auto entry = records_by_address_.find(member.peer_address());
  Record* record = entry == records_by_address_.end() ? nullptr : entry->second;
  if (record != nullptr) {
    const auto order =
        std::tuple(member.version(), member.state(), member.is_forgotten(), member.incarnation()) <=>
        std::tuple(record->version, record->state, record->is_forgotten, record->node.incarnation);
    if (order <= 0) {
      return order < 0 ? record : nullptr;
    }
    if (record == &get_self()) {
      store_record(*record,
                   {.node = context_.node, .version = member.version() + 1, .summary = record->summary});
      return record;
    }
  } else if (record = allocate_record(member.peer_address()); record == nullptr) {
    return nullptr;
  }
  const bool is_new_incarnation = record->node.incarnation != member.incarnation();
  store_record(*record,
               {.node = {.incarnation = member.incarnation(),
                         .name = member.name(),
                         .peer_address = member.peer_address(),
                         .admin_address = member.admin_address(),
                         .zone = member.zone(),
                         .page_bytes = member.page_bytes(),
                         .rack = member.rack()},
                .version = member.version(),
                .state = member.state(),
                .is_forgotten = member.is_forgotten(),
                .departure_time = context_.now - std::chrono::seconds(member.departure_age_s()),
                .summary = {.pool_pages = member.pool_pages(),
                            .tenant_count = member.tenant_count(),
                            .tenant_names = {member.tenant_names().begin(), member.tenant_names().end()},
                            .omitted_name_hashes = {member.omitted_name_hashes().begin(),
                                                    member.omitted_name_hashes().end()}}});
  if (is_new_incarnation && record->is_alive() && member.page_bytes() != context_.node.page_bytes) {
    context_.log_warning(
        fmt::format("page_size differs: {1} bytes at '{0}' and {2} at this server, so they cannot trade",
                    member.name(), member.page_bytes(), context_.node.page_bytes));
  }
  return nullptr;
}

void MemberTable::set_state(const Record& record, wire::Member::State state) {
  store_record(*records_by_address_.at(record.node.peer_address), {.node = record.node,
                                                                   .version = record.version,
                                                                   .state = state,
                                                                   .departure_time = context_.now,
                                                                   .summary = record.summary});
}

void MemberTable::set_own_summary(ServerSummary summary) {
  Record& self = records_.front();
  if (summary != self.summary)
    store_record(self, {.node = self.node, .version = self.version + 1, .summary = std::move(summary)});
}

bool MemberTable::forget_server(std::string_view name) {
  bool is_found = false;
  for (Record& record : records_) {
    if (&record != &get_self() && !record.is_forgotten && record.node.name == name) {
      forget_record(record);
      is_found = true;
    }
  }
  return is_found;
}

void MemberTable::forget_record(Record& record) {
  store_record(record, {.node = record.node,
                        .version = record.version,
                        .state = wire::Member::STATE_LEFT,
                        .is_forgotten = true,
                        .departure_time = context_.now});
}

void MemberTable::check_names() {
  if (!std::exchange(is_name_check_due_, false)) return;
  absl::flat_hash_map<std::string, const Record*> live_records;
  std::vector<std::string> duplicates;
  for (const Record& record : records_) {
    if (!record.is_alive()) continue;
    const auto [first, is_new] = live_records.emplace(record.node.name, &record);
    if (is_new || std::ranges::count(duplicates, record.node.name) > 0) continue;
    duplicates.push_back(record.node.name);
    if (std::ranges::count(duplicate_names_, record.node.name) == 0) {
      context_.log_warning(fmt::format("the servers at {} and {} are both named '{}'",
                                       first->second->node.peer_address, record.node.peer_address,
                                       record.node.name));
    }
  }
  duplicate_names_ = std::move(duplicates);
  for (Record& record : records_) {
    if (!record.is_member && !record.is_forgotten && live_records.contains(record.node.name))
      forget_record(record);
  }
}

MembershipStatus MemberTable::get_status() const {
  const uint32_t dead_count = std::ranges::count_if(records_, [](const Record& record) {
    return !record.is_member && record.state == wire::Member::STATE_DOWN;
  });
  return {.dead_count = dead_count,
          .stopped_count = get_former_member_count() - dead_count,
          .duplicate_names = duplicate_names_,
          .digest = std::accumulate(bucket_digests_.begin(), bucket_digests_.end(), former_digest_)};
}

MemberTable::Record* MemberTable::allocate_record(const std::string& address) {
  Record* record = nullptr;
  if (records_.size() < kMaxRecords) {
    record = &records_.emplace_back();
  } else {
    record = &*std::ranges::min_element(records_, {}, [](const Record& entry) {
      return std::tuple(entry.is_member, !entry.is_forgotten, entry.change_time);
    });
    if (record->is_member) {
      return nullptr;
    }
    former_digest_ -= record->hash;
    forgotten_count_ -= record->is_forgotten ? 1 : 0;
    records_by_address_.erase(record->node.peer_address);
    std::erase(buckets_.at(get_bucket_index(record->node.peer_address)), record);
  }
  *record = {.state = wire::Member::STATE_LEFT};
  records_by_address_[address] = record;
  buckets_.at(get_bucket_index(address)).push_back(record);
  return record;
}

void MemberTable::store_record(Record& record, Record value) {
  const bool is_suspect = value.state == wire::Member::STATE_DOWN && record.is_member &&
                          record.node.incarnation == value.node.incarnation;
  if (is_suspect && record.is_alive()) {
    suspects_.push_back(&record);
  }
  value.hash =
      hash_integer(value.node.incarnation, (value.version * wire::Member::State_ARRAYSIZE) + value.state) +
      (value.is_forgotten ? 1 : 0);
  value.change_time = context_.now;
  bucket_digests_.at(get_bucket_index(value.node.peer_address)) +=
      (value.is_alive() ? value.hash : 0) - (record.is_alive() ? record.hash : 0);
  former_digest_ += (value.is_alive() ? 0 : value.hash) - (record.is_alive() ? 0 : record.hash);
  forgotten_count_ += (value.is_forgotten ? 1 : 0) - (record.is_forgotten ? 1 : 0);
  is_name_check_due_ = true;
  set_membership(record, false);
  record = std::move(value);
  set_membership(record, record.is_alive() || is_suspect);
}

void MemberTable::set_membership(Record& record, bool is_member) {
  if (record.is_member == is_member) {
    return;
  }
  record.is_member = is_member;
  if (is_member) {
    ++member_count_;
    members_by_incarnation_[record.node.incarnation] = &record;
  } else {
    --member_count_;
    members_by_incarnation_.erase(record.node.incarnation);
  }
}

void MemberTable::expire_suspects() {
  std::erase_if(suspects_, [&](Record* record) {
    if (record->is_member && !record->is_alive() && context_.now - record->change_time >= kSuspicionTimeout) {
      set_membership(*record, false);
      is_name_check_due_ = true;
      context_.log_warning(fmt::format("member '{}' is unreachable and counts as dead", record->node.name));
    }
    return record->is_alive() || !record->is_member;
  });
}

const MemberTable::Record* MemberTable::find_member(Incarnation incarnation) const {
  const auto entry = members_by_incarnation_.find(incarnation);
  return entry == members_by_incarnation_.end() || entry->second == &get_self() ? nullptr : entry->second;
}

const MemberTable::Record* MemberTable::find_record(const std::string& address) const {
  const auto entry = records_by_address_.find(address);
  return entry == records_by_address_.end() ? nullptr : entry->second;
}

bool MemberTable::has_departed(const std::string& address, Incarnation incarnation) const {
  const Record* record = find_record(address);
  return record != nullptr && (record->node.incarnation != incarnation || !record->is_alive());
}

const MemberTable::Record* MemberTable::draw_record(
    const std::function<bool(const Record&)>& predicate) const {
  const size_t peer_count = records_.size() - 1;
  size_t index = 0;
  // Random draws are uniform. The scan that follows them finds a rare match.
  for (size_t attempt = 0; peer_count > 0 && attempt < kRandomDrawAttempts + peer_count; ++attempt) {
    index = attempt < kRandomDrawAttempts ? context_.draw_index(peer_count) : (index + 1) % peer_count;
    if (predicate(records_[index + 1])) {
      return &records_[index + 1];
    }
  }
  return nullptr;
}

void MemberTable::finish_restore() {
  require_state(!records_.empty() && get_self().node.incarnation == context_.node.incarnation,
                "the state is not that of incarnation {:x}", context_.node.incarnation);
  records_by_address_.clear();
  members_by_incarnation_.clear();
  buckets_ = {};
  for (Record& record : records_) {
    records_by_address_[record.node.peer_address] = &record;
    buckets_.at(get_bucket_index(record.node.peer_address)).push_back(&record);
    if (record.is_member) members_by_incarnation_[record.node.incarnation] = &record;
    if (record.is_member && !record.is_alive()) suspects_.push_back(&record);
  }
}

}  // namespace memtide
