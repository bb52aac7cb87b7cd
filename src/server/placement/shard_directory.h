// The latest location and the ports of each shard of the fleet that has ever moved. Every server has a copy,
// and saves it. Two servers that exchange their copies both keep the newer version of each entry, so a server
// learns what its own records lack. No entry is ever deleted.
//
// Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/random.h"
#include "config/config.h"
#include "server/placement/directory_entries.h"
#include "server/placement/peer_exchange.h"
#include "server/placement/replaced_file.h"

namespace memtide {

class ShardDirectory {
 public:
  void merge_entries(const DirectoryEntries& entries);
  void merge_location(const ShardLocation& location) { merge_entries({.locations = {location}}); }
  // One with a `move_count` of 0 if there is none.
  ShardLocation find_location(const ShardId& id) const;
  // Those of the server `node`, and for its other ports those of an earlier server on its machine.
  PortAssignments find_ports(const NodeConfig& node) const;
  // Those of find_ports that are not released, and those of the other servers on the same host.
  PortAssignments find_reserved_ports(const NodeConfig& node) const;
  DirectoryEntries list_entries() const;
  // Of the entries. It is 0 without any.
  uint64_t get_digest() const;
  // Fails well before the directory outgrows an exchange, so that a move can be refused in time.
  Result<> check_free_space() const;

  // Notes that this directory has the entries of the server at `peer_address`, from a connection with
  // `local_host` at this end.
  // `is_other_server` is false if that address is one of this server's.
  void record_exchange(const std::string& peer_address, const std::string& local_host, bool is_other_server);
  // Random, so that a server recognizes an exchange with itself.
  uint64_t get_id() const { return id_; }
  // With another server.
  bool has_exchanged() const;
  bool has_exchanged_with(const std::string& peer_address) const;
  // What a replacement of the server `node` has in common with it: its advertised peer address, but with an
  // IP address in place of the host name. Empty until an exchange has shown that IP address.
  std::string get_machine_address(const NodeConfig& node) const;

  // Saves the entries in `file` now, and after each change. `node` is this server's name.
  void start_saving(std::shared_ptr<ReplacedFile> file, const std::string& node);
  // Null before that.
  std::shared_ptr<ReplacedFile> get_file() const;

 private:
  // These require the mutex.
  template <typename Key, typename Entry>
  void merge_entry(std::map<Key, Entry>& entries, const Key& key, const Entry& entry);
  DirectoryEntries copy_entries() const;
  void start_save();

  const uint64_t id_ = generate_secret();
  mutable std::mutex mutex_;
  std::map<ShardId, ShardLocation> locations_;
  std::map<std::pair<std::string, uint16_t>, PortAssignment> ports_;
  uint64_t digest_ = 0;
  uint64_t byte_count_ = 0;  // Of the encoded entries.
  std::set<std::string> exchanged_addresses_;
  bool has_exchanged_ = false;
  std::string local_host_;
  std::string node_;
  std::shared_ptr<ReplacedFile> file_;
};

}  // namespace memtide
