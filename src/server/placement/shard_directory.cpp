#include "server/placement/shard_directory.h"

#include <absl/strings/match.h>

#include "base/hash.h"
#include "base/log.h"
#include "base/units.h"
#include "serialization/state_codec.h"
#include "server/placement/directory_file.h"

namespace memtide {
namespace {

// Below the limit of a PeerExchange's message.
constexpr uint64_t kMaxDirectoryBytes = 15 * kMiB;
// The rest is for the moves in progress, and for later changes of the entries.
constexpr uint64_t kMaxBytesBeforeMove = 10 * kMiB;
constexpr size_t kMaxExchangedAddressCount = 65'536;

}  // namespace

template <typename Key, typename Entry>
void ShardDirectory::merge_entry(std::map<Key, Entry>& entries, const Key& key, const Entry& entry) {
  const auto known = entries.find(key);
  if (!entry.supersedes(known == entries.end() ? Entry() : known->second)) return;
  const std::string bytes = encode_state(entry);
  const std::string known_bytes = known == entries.end() ? "" : encode_state(known->second);
  if (byte_count_ - known_bytes.size() + bytes.size() > kMaxDirectoryBytes) {
    log_event(LogLevel::kError, "placement_failed", "error={:?} tenant={:?} shard={:?}",
              "the shard directory is full, and drops an entry", entry.id.tenant, entry.id.shard);
    return;
  }
  byte_count_ = byte_count_ - known_bytes.size() + bytes.size();
  digest_ ^= hash_bytes(bytes, 0) ^ (known == entries.end() ? 0 : hash_bytes(known_bytes, 0));
  entries[key] = entry;
}

void ShardDirectory::merge_entries(const DirectoryEntries& entries) {
  const std::scoped_lock lock(mutex_);
  const uint64_t previous_digest = digest_;
  for (const ShardLocation& location : entries.locations) merge_entry(locations_, location.id, location);
  for (const PortAssignment& assignment : entries.ports)
    merge_entry(ports_, std::pair(assignment.node, assignment.port), assignment);
  if (file_ && digest_ != previous_digest) start_save();
}

ShardLocation ShardDirectory::find_location(const ShardId& id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = locations_.find(id);
  return entry == locations_.end() ? ShardLocation{.id = id} : entry->second;
}

PortAssignments ShardDirectory::find_ports(const NodeConfig& node) const {
  const std::string machine_address = get_machine_address(node);
  const auto get_rank = [&](const PortAssignment& assignment) {
    return std::pair(assignment.node == node.name, assignment.revision);
  };
  PortAssignments ports;
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, assignment] : ports_) {
    if (assignment.node != node.name &&
        (machine_address.empty() || assignment.machine_address != machine_address))
      continue;
    PortAssignment& best = ports.emplace(assignment.port, assignment).first->second;
    if (get_rank(assignment) > get_rank(best)) best = assignment;
  }
  return ports;
}

PortAssignments ShardDirectory::find_reserved_ports(const NodeConfig& node) const {
  const std::string machine_address = get_machine_address(node);
  const auto get_host = [](const std::string& address) { return address.substr(0, address.rfind(':')); };
  PortAssignments ports = find_ports(node);
  std::erase_if(ports, [](const auto& entry) { return entry.second.is_released; });
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, assignment] : ports_) {
    if (!assignment.is_released && assignment.node != node.name &&
        assignment.machine_address != machine_address &&
        get_host(assignment.machine_address) == get_host(machine_address))
      ports.emplace(assignment.port, assignment);
  }
  return ports;
}

DirectoryEntries ShardDirectory::list_entries() const {
  const std::scoped_lock lock(mutex_);
  return copy_entries();
}

DirectoryEntries ShardDirectory::copy_entries() const {
  DirectoryEntries entries;
  for (const auto& [id, location] : locations_) entries.locations.push_back(location);
  for (const auto& [key, assignment] : ports_) entries.ports.push_back(assignment);
  return entries;
}

uint64_t ShardDirectory::get_digest() const {
  const std::scoped_lock lock(mutex_);
  return digest_;
}

Result<> ShardDirectory::check_free_space() const {
  const std::scoped_lock lock(mutex_);
  if (byte_count_ < kMaxBytesBeforeMove) return {};
  return make_error("the directory of moved shards has reached its limit of {}, with {} shards",
                    format_size(kMaxBytesBeforeMove), locations_.size());
}

void ShardDirectory::record_exchange(const std::string& peer_address, const std::string& local_host,
                                     bool is_other_server) {
  const std::scoped_lock lock(mutex_);
  has_exchanged_ |= is_other_server;
  if (exchanged_addresses_.size() < kMaxExchangedAddressCount) exchanged_addresses_.insert(peer_address);
  if (local_host_.empty() && !is_loopback(local_host)) local_host_ = local_host;
}

bool ShardDirectory::has_exchanged() const {
  const std::scoped_lock lock(mutex_);
  return has_exchanged_;
}

bool ShardDirectory::has_exchanged_with(const std::string& peer_address) const {
  const std::scoped_lock lock(mutex_);
  return exchanged_addresses_.contains(peer_address);
}

std::string ShardDirectory::get_machine_address(const NodeConfig& node) const {
  // Both are the host name by default.
  if (!is_wildcard(node.peer_listen.host) || !absl::EqualsIgnoreCase(node.peer_advertise.host, node.name))
    return to_string(node.peer_advertise);
  const std::scoped_lock lock(mutex_);
  return local_host_.empty() ? "" : to_string(HostPort{local_host_, node.peer_advertise.port});
}

void ShardDirectory::start_saving(std::shared_ptr<ReplacedFile> file, const std::string& node) {
  const std::scoped_lock lock(mutex_);
  node_ = node;
  file_ = std::move(file);
  if (digest_ != 0) start_save();
}

std::shared_ptr<ReplacedFile> ShardDirectory::get_file() const {
  const std::scoped_lock lock(mutex_);
  return file_;
}

void ShardDirectory::start_save() {
  file_->start_save([entries = copy_entries(), node = node_] { return format_directory(entries, node); });
}

}  // namespace memtide
